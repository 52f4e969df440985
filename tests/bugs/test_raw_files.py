"""A camera's raw file is refused with its cause, and is not called damaged."""

import struct

import pytest

from .pictures import encoded, picture

PREVIEW = encoded(picture(1))
PIXELS = bytes(range(256)) * 48


def raw_file(make, *, has_jpeg_directory):
    """Laid out as Nikon's NEF and Sony's ARW are: the directory of the JPEG preview states no width or height."""
    file = bytearray(b"II*\0\0\0\0\0" + PIXELS + PREVIEW + b"\0" * (len(PREVIEW) % 2))

    def add(data):
        file.extend(data)
        return len(file) - len(data)

    def directory(tags):
        entries = (
            struct.pack("<HHII", tag, 4, *(v if isinstance(v, tuple) else (1, v))) for tag, v in sorted(tags.items())
        )
        return add(struct.pack("<H", len(tags)) + b"".join(entries) + bytes(4))

    pixels = {256: 128, 257: 96, 258: 8, 259: 1, 273: 8, 277: 1, 278: 96, 279: len(PIXELS)}
    jpeg = {254: 1, 259: 6, 513: 8 + len(PIXELS), 514: len(PREVIEW)}
    small = {**pixels, 254: 1, 262: 1}
    sensor = directory({**pixels, 254: 0, 262: 32803})
    if not has_jpeg_directory:
        first = directory({**small, 330: sensor})
    elif make == "nikon":
        first = directory({**small, 330: (2, add(struct.pack("<II", directory(jpeg), sensor)))})
    else:
        first = directory({**jpeg, 330: sensor})
    file[4:8] = struct.pack("<I", first)
    return bytes(file)


@pytest.mark.parametrize("make", ["nikon", "sony"])
def test_a_raw_file_is_named_as_one(site, make):
    peer, *_ = site.found(3)
    assert "raw" in peer.publish(raw_file(make, has_jpeg_directory=True)).body["message"]


def test_control_without_the_jpeg_preview(site):
    peer, *_ = site.found(3)
    assert "raw" in peer.publish(raw_file("nikon", has_jpeg_directory=False)).body["message"]


def test_a_ring_of_directories_without_sensor_data_is_still_damaged(site):
    peer, *_ = site.found(3)
    ring = b"MM\0*" + struct.pack(">IHHHIII", 8, 1, 330, 4, 1, 8, 8)
    assert "damaged" in peer.publish(ring).body["message"]
