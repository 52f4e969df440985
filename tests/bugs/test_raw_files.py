"""A camera's raw file is read by its preview or refused with its cause, and is not called damaged."""

import json
import struct
from pathlib import Path

import pytest

from .pictures import encoded, picture, save

PREVIEW = encoded(picture(1))
PIXELS = bytes(range(256)) * 48


def raw_file(make, *, has_jpeg_directory):
    """Laid out as Nikon's NEF and Sony's ARW are: the directory of the JPEG preview states no width or height."""
    preview = PREVIEW if has_jpeg_directory else bytes(len(PREVIEW))
    file = bytearray(b"II*\0\0\0\0\0" + PIXELS + preview + b"\0" * (len(PREVIEW) % 2))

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
def test_a_raw_file_is_read_by_its_preview(site, make):
    peer, *_ = site.found(3)
    assert peer.save(raw_file(make, has_jpeg_directory=True), name="raw") == peer.save(PREVIEW, name="preview")


def test_one_without_a_jpeg_preview_is_named_as_a_raw_file(site):
    peer, *_ = site.found(3)
    assert "raw" in peer.publish(raw_file("nikon", has_jpeg_directory=False)).body["message"]


def test_a_ring_of_directories_without_sensor_data_is_still_damaged(site):
    peer, *_ = site.found(3)
    ring = b"MM\0*" + struct.pack(">IHHHIII", 8, 1, 330, 4, 1, 8, 8)
    assert "damaged" in peer.publish(ring).body["message"]


def phase_one_file():
    """Laid out as an IIQ is: the maker's header follows the TIFF's, and the only directory is the preview's."""
    preview = picture(1).convert("L")
    data = b"IIIICwaR" + PIXELS
    tags = {254: 1, 256: preview.width, 257: preview.height, 258: 8, 259: 1, 262: 1, 273: 8 + len(data), 277: 1}
    tags |= {278: preview.height, 279: preview.width * preview.height}
    entries = b"".join(struct.pack("<HHII", tag, 4, 1, value) for tag, value in tags.items())
    data += preview.tobytes()
    return b"II*\0" + struct.pack("<I", 8 + len(data)) + data + struct.pack("<H", len(tags)) + entries + bytes(4)


def test_a_phase_one_file_is_not_taken_for_its_preview(site):
    peer, *_ = site.found(3)
    whole = phase_one_file()
    for file in (whole, whole[:-20]):
        assert "raw" in peer.publish(file).body.get("message", "")


def test_a_phase_one_file_still_removes_the_preview_that_was_published_from_it(site):
    peer, *_ = site.found(3)
    Path("a.iiq").write_bytes(phase_one_file())
    preview = peer.save(phase_one_file().replace(b"IIIICwaR", bytes(8)), name="a.iiq")
    peer.must("remove", "a.iiq")
    assert not peer.has(preview)


def test_a_picture_that_cannot_be_read_fails_and_other_files_are_ignored(site):
    peer, *_ = site.found(3)
    save("scans/a.jpg", picture(1))
    Path("scans/notes.txt").write_text("Box 4")
    peer.must("publish", "scans")
    pictures = {
        "plate.psd": b"8BPS\0\1",
        "no ending": b"8BPS\0\1",
        "letter.pdf": b"%PDF-1.4\n",
        "canon.CR2": b"II*\0\x10\0\0\0CR",
        "fuji.001": b"FUJIFILMCCD-RAW 0201",
        "unmarked.tga": bytes(18),
    }
    for name, start in pictures.items():
        Path("scans", name).write_bytes(start + PIXELS)
    done = peer.run("publish", "scans", "--json")
    statuses = {Path(entry["file"]).name: entry["status"] for entry in json.loads(done.stdout)["files"]}
    assert statuses == dict.fromkeys(pictures, "failed") | {"a.jpg": "unchanged", "notes.txt": "ignored"}
    assert done.returncode == 1
