"""A picture is read as a viewer shows it, from its own bytes alone."""

import io
import os
import signal
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest
from PIL import Image, ImageCms

from .faults import shell
from .marks import require, takes_minutes
from .peers import patiently, sure
from .pictures import detailed, encoded, save
from .timing import until

SUBFILE_TYPE, PHOTOMETRIC, ORIENTATION, EXTRA_SAMPLES = 254, 262, 274, 338
RGB = {PHOTOMETRIC: [2]}


def tiff(*directories):
    """Uncompressed, in tiles. A directory is an array of height x width x channels, whether in planes, and tags."""
    file, link = bytearray(b"II*\0\0\0\0\0"), 4
    for pixels, in_planes, tags in directories:
        height, width, channels = pixels.shape
        padded = np.pad(pixels, ((0, -height % 128), (0, -width % 128), (0, 0)))
        offsets, sizes = [], []
        for plane in np.split(padded, channels, axis=2) if in_planes else [padded]:
            for top in range(0, height, 128):
                for left in range(0, width, 128):
                    offsets.append(len(file))
                    file += plane[top : top + 128, left : left + 128].tobytes()
                    sizes.append(len(file) - offsets[-1])
        fields = {256: [width], 257: [height], 258: [8 * pixels.itemsize] * channels, 259: [1], 277: [channels]}
        fields |= {284: [2 if in_planes else 1], 322: [128], 323: [128], 324: offsets, 325: sizes}
        fields |= {339: [{"u": 1, "f": 3}[pixels.dtype.kind]] * channels, **tags}
        entries = b""
        for tag, values in sorted(fields.items()):
            is_long = tag in (SUBFILE_TYPE, 256, 257, 324, 325)
            data = struct.pack(f"<{len(values)}{'I' if is_long else 'H'}", *values)
            if len(data) > 4:
                file += data
                data = struct.pack("<I", len(file) - len(data))
            entries += struct.pack("<HHI4s", tag, 4 if is_long else 3, len(values), data)
        struct.pack_into("<I", file, link, len(file))
        file += struct.pack("<H", len(fields)) + entries + bytes(4)
        link = len(file) - 4
    return bytes(file)


def unlikeness(peer, image_id, picture):
    """How far the image's thumbnail is from the picture: the mean difference of 16 x 16 greys, out of 255."""
    thumbnail = Image.open(io.BytesIO(sure(lambda: peer.get(image_id, "/thumbnail"))))
    one, other = (np.array(image.convert("L").resize((16, 16), Image.BOX), float) for image in (thumbnail, picture))
    return np.abs(one - other).mean()


def test_a_pyramid_has_the_orientation_of_its_first_directory(site):
    peer, *_ = site.found(3)
    upright = detailed(1, (2400, 1600))
    stored = upright.transpose(Image.ROTATE_90)
    levels = [(np.array(stored.reduce(step)), False, RGB | {SUBFILE_TYPE: [1]}) for step in (2, 4)]
    image_id = peer.save(tiff((np.array(stored), False, RGB | {ORIENTATION: [6]}), *levels))
    image = sure(lambda: peer.get(image_id))
    assert (image["width"], image["height"]) == upright.size
    assert unlikeness(peer, image_id, upright) <= 10


def planes_with_a_selection(picture):
    selection = np.zeros(picture.size[::-1], np.uint8)
    selection[150:210, 200:280] = 255
    return tiff((np.dstack([np.array(picture), selection]), True, RGB | {EXTRA_SAMPLES: [0]}))


def floats_where_zero_is_white(picture):
    grey = 255 - np.array(picture.convert("L"))[:, :, None]
    return tiff(((grey / 255).astype(np.float32), False, {PHOTOMETRIC: [0]}))


def opaque_lab(picture):
    linear = ((np.array(picture.convert("L")) / 255 + 0.055) / 1.055) ** 2.4
    lightness = np.clip(2.55 * (116 * np.cbrt(linear) - 16), 0, 255).astype(np.uint8)
    channels = [lightness, 0 * lightness, 0 * lightness, 0 * lightness + 255]
    return tiff((np.dstack(channels), False, {PHOTOMETRIC: [8], EXTRA_SAMPLES: [2]}))


@pytest.mark.parametrize("kind", [planes_with_a_selection, floats_where_zero_is_white, opaque_lab])
def test_a_rare_kind_of_tiff_is_read_as_it_looks_or_refused(site, kind):
    peer, *_ = site.found(3)
    picture = detailed(1)
    answer = peer.publish(kind(picture))
    # Refusing the kind is sound. Calling the picture blank is not.
    assert answer.status in (200, 400), answer
    if answer.status == 200:
        results = sure(lambda: peer.search(encoded(picture, quality=90)))["results"]
        assert (answer.body["id"], "copy") in [(result["id"], result["match"]) for result in results]
        assert unlikeness(peer, answer.body["id"], picture) <= 15


@takes_minutes(1)
def test_a_large_scan_that_was_published_can_be_searched_for(site):
    width, height = 17_000 // 6, 14_000 // 6
    sheet = Image.new("RGB", (17_000, 14_000), "white")
    for place in range(36):
        panel = detailed(place).resize((width * 9 // 10, height * 9 // 10), Image.NEAREST)
        sheet.paste(panel, (place // 6 * width + width // 20, place % 6 * height + height // 20))
    file = encoded(sheet, progressive=True, subsampling=0, quality=60)
    peer, *_ = site.found(3)
    published = peer.publish(file)
    require(published.status in (200, 413), published)
    assert published.status == 413 or peer.search(file, timeout=120).ids[:1] == [published.body["id"]]


def pause_extractor_at_work(peer):
    """The id of a process below the peer that has a picture open and is now paused, if there is one."""

    def descendants(pid):
        for children in Path(f"/proc/{pid}/task").glob("*/children"):
            for child in children.read_text().split():
                yield from descendants(child)
                yield int(child)

    def is_at_work(pid):
        has_picture = any("picture" in str(file.readlink()) for file in Path(f"/proc/{pid}/fd").iterdir())
        return has_picture and "mosaic-extract" in str(Path(f"/proc/{pid}/exe").readlink())

    with suppress(OSError):
        for pid in filter(is_at_work, descendants(peer.process.pid)):
            os.kill(pid, signal.SIGSTOP)
            if until(lambda pid=pid: "T (stopped)" in Path(f"/proc/{pid}/status").read_text(), 5) and is_at_work(pid):
                return pid
            os.kill(pid, signal.SIGCONT)


def pause_both(peer, extractor):
    peer.pause()
    time.sleep(65)
    os.kill(extractor, signal.SIGCONT)
    peer.resume()


def end_extractor(_peer, extractor):
    os.kill(extractor, signal.SIGTERM)
    with suppress(ProcessLookupError):
        os.kill(extractor, signal.SIGCONT)


@takes_minutes(1)
@pytest.mark.parametrize("fault", [pause_both, end_extractor])
def test_a_fault_of_the_peer_is_not_blamed_on_the_picture(site, fault):
    peer, *_ = site.found(5)
    file = encoded(detailed(1, (4000, 3000)))
    with ThreadPoolExecutor() as pool:
        search, end = None, time.monotonic() + 60
        while not (extractor := search and pause_extractor_at_work(peer)):
            require(time.monotonic() < end, "no extractor")
            if not search or search.done():
                search = pool.submit(peer.search, file, exhaustive=True, timeout=200)
        fault(peer, extractor)
    assert search.result().status in (200, 503), search.result()


def heic(picture):
    subprocess.run(["vips", "copy", save("a.png", picture), "a.heic[Q=40,strip]"], check=True)
    return Path("a.heic").read_bytes()


def heic_that_ends_early():
    """The headers of a tall picture, and the coded slice of a short one."""

    def grey(height):
        picture = Image.new("RGB", (480, height), (128, 128, 128))
        picture.paste(detailed(9).crop((0, 0, 64, 64)))
        return heic(picture)

    tall, short = grey(640), grey(128)
    start = tall.find(b"mdat") + 8
    return tall[:start] + short[short.find(b"mdat") + 8 :].ljust(len(tall) - start, b"\0")


def test_a_damaged_heic_shows_nothing_of_the_previous_users_picture(site):
    peer, elsewhere, _ = site.found(3)
    damaged, ids = heic_that_ends_early(), set()
    for seed in range(10):
        public = detailed(100 + seed, (480, 640))
        public_id = elsewhere.save(encoded(public))
        require(public_id in peer.search(heic(public), min_score=0.5).ids, "the picture is not found")
        assert public_id not in peer.search(damaged, min_score=0.5, anonymous=True).ids
    for seed in range(10):
        private = detailed(200 + seed, (480, 640))
        peer.search(heic(private))
        if (answer := peer.publish(damaged)).status == 200:
            ids.add(answer.body["id"])
            assert answer.body["id"] not in elsewhere.search(encoded(private), min_score=0.5).ids
    assert len(ids) <= 1


def test_lab_in_planes_is_read_as_it_looks(site):
    peer, *_ = site.found(3)
    picture = detailed(1)
    to_lab = ImageCms.buildTransform(ImageCms.createProfile("sRGB"), ImageCms.createProfile("LAB"), "RGB", "LAB")
    pixels = np.frombuffer(ImageCms.applyTransform(picture, to_lab).tobytes(), np.uint8).reshape(360, 480, 3)
    answer = peer.publish(tiff((pixels, True, {PHOTOMETRIC: [8]})))
    assert answer.status == 200, answer
    results = sure(lambda: peer.search(encoded(picture, quality=90)))["results"]
    assert (answer.body["id"], "copy") in [(result["id"], result["match"]) for result in results]


def test_the_levels_of_imagemagicks_pyramid_are_no_pages(site):
    peer, *_ = site.found(3)
    save("scan.png", detailed(1).resize((2400, 1800)))
    shell("convert scan.png -define tiff:tile-geometry=256x256 ptif:scan.tif")
    peer.must("publish", "scan.tif")
    assert len(peer.catalogue()) == 1


def grainy(seed):
    size = (900, 700)
    return Image.blend(
        detailed(seed, size), Image.frombytes("RGB", size, np.random.default_rng(seed).bytes(1890000)), 0.03
    )


def test_a_deflate_tiff_with_a_zeroed_block_is_refused(site):
    peer, *_ = site.found(3)
    shell(f"convert {save('a.png', grainy(1))} -compress zip a.tif")
    sound, block = Path("a.tif").read_bytes(), 4096
    require(peer.search(sound).status == 200, "the sound file is refused")
    places = range(block, len(sound) - 2 * block, len(sound) // 20 // block * block)
    assert [at for at in places if peer.search(sound[:at] + bytes(block) + sound[at + block :]).status == 200] == []


def test_ink_on_a_clear_photoshop_ground_can_be_published(site):
    peer = site.found(3)[0]
    ink = detailed(1).convert("L")
    header = b"8BPS" + struct.pack(">H6xHIIHHII", 1, 2, ink.height, ink.width, 8, 1, 0, 0)
    # A negative count of layers makes the second channel the transparency.
    layers = struct.pack(">IIh", 6, 2, -1)
    file = header + layers + bytes(2 + ink.width * ink.height) + ink.tobytes()
    answer = patiently(lambda: peer.publish(file))
    require(answer.status == 200 or "transparency" in answer.body["message"], answer)
    assert answer.status == 200
