"""Files with several directories or planes are read as a viewer shows them, or refused."""

import io
import json
import struct
from functools import partial
from pathlib import Path

import numpy as np
import pytest
from PIL import Image, ImageDraw

from .marks import open_bug, require
from .peers import patiently
from .pictures import detailed, encoded, picture, rescan, save

# A camera's raw file is read by its preview or refused with its cause, and is not called damaged.


PREVIEW = encoded(picture(1))
PIXELS = bytes(range(256)) * 48


def raw_file(make, *, has_jpeg_directory, mask=None):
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
    if make == "small sony":
        lossless = b"\xff\xd8\xff\xc3" + struct.pack(">HBHHB", 17, 16, 96, 128, 3) + PIXELS
        sensor = directory({**pixels, 254: 0, 258: 15, 259: 7, 262: 6, 273: add(lossless), 277: 3})
    if not has_jpeg_directory:
        first = directory({**small, 330: sensor})
    elif make == "nikon":
        below = [directory(jpeg), sensor]
        if mask:
            data = encoded(mask)
            strip = {256: mask.width, 257: mask.height, 273: add(data), 278: mask.height, 279: len(data)}
            below.append(directory({**pixels, **strip, 254: 0x10004, 259: 34892, 262: 52527}))
        first = directory({**small, 330: (len(below), add(struct.pack(f"<{len(below)}I", *below)))})
    else:
        first = directory({**jpeg, 330: sensor})
    file[4:8] = struct.pack("<I", first)
    return bytes(file)


@pytest.mark.parametrize("make", ["nikon", "sony", "small sony"])
def test_a_raw_file_is_read_by_its_preview(site, make):
    peer, *_ = site.found(3)
    assert peer.save(raw_file(make, has_jpeg_directory=True), name="raw") == peer.save(PREVIEW, name="preview")


def test_a_larger_semantic_mask_is_not_taken_for_the_preview(site):
    peer, *_ = site.found(3)
    file = raw_file("nikon", has_jpeg_directory=True, mask=picture(2).convert("L").resize((2016, 1512)))
    assert peer.save(file, name="raw") == peer.save(PREVIEW, name="preview")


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


# A grey TIFF in planes is indexed as a viewer shows it, or refused.


PICTURE = detailed(1, (300, 220)).convert("L")
GREY = np.array(PICTURE)[..., None] / 255
BANDS = np.dstack([GREY, GREY[::-1], GREY[:, ::-1]])
# The pixels, whether in tiles, and tags.
KINDS = {
    "float-bands": (BANDS.astype("f4"), False, {262: [1], 338: [0, 0]}),
    "signed-bands": ((BANDS * 32767).astype("i2"), False, {262: [1], 338: [0, 0]}),
    "white-is-zero-with-alpha": ((np.dstack([1 - GREY, GREY * 0 + 1]) * 255).astype("u1"), False, {262: [0], 338: [2]}),
    "one-band-of-16-bits-in-tiles": ((GREY * 65535).astype("u2"), True, {262: [1]}),
}


def tiff(pixels, in_tiles, tags):
    file, (height, width, channels), offsets, sizes = bytearray(b"II*\0\0\0\0\0"), pixels.shape, [], []
    padded = np.pad(pixels, ((0, -height % 128), (0, -width % 128), (0, 0))) if in_tiles else pixels
    across = 128 if in_tiles else width
    for plane in np.split(padded, channels, axis=2):
        for top in range(0, height, 128):
            for left in range(0, width, across):
                offsets.append(len(file))
                file += plane[top : top + 128, left : left + across].tobytes()
                sizes.append(len(file) - offsets[-1])
    fields = {256: [width], 257: [height], 258: [8 * pixels.itemsize] * channels, 259: [1], 277: [channels]}
    fields |= {284: [2], 339: [{"u": 1, "i": 2, "f": 3}[pixels.dtype.kind]] * channels, **tags}
    fields |= {322: [128], 323: [128], 324: offsets, 325: sizes} if in_tiles else {278: [128], 273: offsets, 279: sizes}
    entries = b""
    for tag, values in sorted(fields.items()):
        is_long = tag in (256, 257, 273, 279, 324, 325)
        data = struct.pack(f"<{len(values)}{'I' if is_long else 'H'}", *values)
        if len(data) > 4:
            file += data
            data = struct.pack("<I", len(file) - len(data))
        entries += struct.pack("<HHI4s", tag, 4 if is_long else 3, len(values), data)
    struct.pack_into("<I", file, 4, len(file))
    return bytes(file + struct.pack("<H", len(fields)) + entries + bytes(4))


def misread(site):
    """The kinds that are accepted, and whose thumbnail is not the picture."""
    peer, *_ = site.found(3)
    wrong = {}
    for name, kind in KINDS.items():
        answer = patiently(partial(peer.publish, tiff(*kind), name=name))
        if answer.status == 200:
            thumbnail = Image.open(io.BytesIO(peer.get(answer.body["id"], "/thumbnail").body))
            one, other = (np.array(i.convert("L").resize((24, 24), Image.BOX)).ravel() for i in (thumbnail, PICTURE))
            likeness = np.corrcoef(one, other)[0, 1]
            print(name, likeness, "found:", answer.body["id"] in peer.search(encoded(PICTURE, "PNG")).ids)
            wrong |= {name: round(likeness, 2)} if likeness < 0.9 else {}
    return wrong


def test_a_grey_tiff_in_planes_is_read_rightly_or_refused(site):
    assert not misread(site)


# A TIFF with an EXIF thumbnail, as exiv2 writes it, or with a last directory of metadata, is read as one picture.


UNCROPPED = detailed(1, (800, 600))
CROPPED = UNCROPPED.crop((0, 0, 400, 600))
THUMBNAIL = encoded(UNCROPPED.resize((256, 192)), quality=90)
SHORT, LONG, UNDEFINED = 3, 4, 7


def last_link_in(file):
    link = 4
    while directory := struct.unpack_from("<I", file, link)[0]:
        link = directory + 2 + 12 * struct.unpack_from("<H", file, directory)[0]
    return link


def tiff_with(kind, before=None):
    file = bytearray(before or encoded(CROPPED, "TIFF"))
    if kind == "control":
        return file
    data = len(file)
    file += THUMBNAIL + b"\0" * ((data + len(THUMBNAIL)) % 2)
    exif = [(259, SHORT, 1, 6), (513, LONG, 1, data), (514, LONG, 1, len(THUMBNAIL))]
    sized = [(256, LONG, 1, 256), (257, LONG, 1, 192), (258, SHORT, 1, 8), (262, SHORT, 1, 6), (277, SHORT, 1, 3)]
    tags = {
        "exiv2": exif,  # exiv2 -it FILE, or -ie with the EXIF of a camera's JPEG
        "marked": [(254, LONG, 1, 1), *exif],
        "metadata": [(0xCD41, UNDEFINED, 100, data)],  # The tag of a C2PA manifest.
        "sized": exif + sized,
    }[kind]
    struct.pack_into("<I", file, last_link_in(file), len(file))
    return file + struct.pack("<H", len(tags)) + b"".join(struct.pack("<HHII", *t) for t in sorted(tags)) + bytes(4)


@pytest.mark.parametrize("kind", ["exiv2", "marked", "metadata", "sized", "control"])
def test_only_the_picture_is_published(site, kind):
    peer = site.found(3)[0]
    Path("scan.tif").write_bytes(tiff_with(kind))
    done = peer.run("publish", "scan.tif")
    images = [peer.get(listing["id"]).body for listing in peer.catalogue()]
    assert (done.returncode, [(image["width"], image["height"]) for image in images]) == (0, [CROPPED.size])


@pytest.mark.parametrize("damage", ["cut off", "zeros", "no JPEG"])
def test_a_last_directory_that_may_be_a_damaged_page_is_refused(site, damage):
    peer = site.found(3)[0]
    file = bytes(tiff_with("exiv2"))
    damaged = {
        "cut off": file[:-10],
        "zeros": file[:-40] + bytes(40),
        "no JPEG": file.replace(THUMBNAIL, bytes(len(THUMBNAIL))),
    }
    assert "damaged" in peer.publish(damaged[damage]).body.get("message", "")


def published_as_two_pages(peer):
    """Leaves the listings as 9d7d5af did, which took the thumbnail for a page. Returns its id."""
    Path("scans").mkdir()
    Path("scans/scan.tif").write_bytes(tiff_with("sized"))
    peer.save(encoded(CROPPED, "TIFF"), name="scan.tif")
    # Before another page it is still read as one.
    file = tiff_with("sized")
    first = struct.unpack_from("<I", file, 4)[0]
    page = file[first : first + 2 + 12 * struct.unpack_from("<H", file, first)[0]]
    struct.pack_into("<I", file, last_link_in(file), len(file))
    return peer.save(bytes(file + page + bytes(4)), name="scan.tif", page=2)


def behind_two_pages():
    return tiff_with("sized", save("two.tif", CROPPED, detailed(2)).read_bytes())


def test_a_picture_whose_thumbnail_was_a_page_can_be_retouched(site):
    peer = site.found(3)[0]
    published_as_two_pages(peer)
    peer.must("publish", "scans")
    Path("scans/scan.tif").write_bytes(tiff_with("sized", encoded(rescan(CROPPED), "TIFF")))
    peer.must("publish", "scans", "--replace")
    assert peer.listings_of("scans/scan.tif")


def test_a_thumbnail_that_was_a_page_goes_with_its_file(site):
    peer = site.found(3)[0]
    thumbnail = published_as_two_pages(peer)
    peer.must("publish", "scans", "--replace")
    peer.run("remove", "scans")
    assert not peer.has(thumbnail)


def test_a_thumbnail_behind_two_pages_is_no_page(site):
    peer = site.found(3)[0]
    Path("scan.tif").write_bytes(behind_two_pages())
    peer.must("publish", "scan.tif")
    assert len(peer.catalogue()) == 2


def test_a_thumbnail_and_metadata_are_no_damage(site):
    peer = site.found(3)[0]
    Path("scan.tif").write_bytes(tiff_with("metadata", tiff_with("exiv2")))
    assert peer.run("publish", "scan.tif").returncode == 0


def test_a_document_that_is_cut_off_in_its_second_page_is_refused_over_http(site):
    peer = site.found(3)[0]
    whole = save("letter.tif", detailed(1), detailed(2)).read_bytes()
    answer = patiently(lambda: peer.publish(whole[: len(whole) * 6 // 10]))
    require(answer.status in (200, 400), answer)
    assert answer.status == 400


def test_different_pages_that_halve_in_size_are_all_published(site):
    peer = site.found(3)[0]
    save("album.tif", *(detailed(page, (300, 220)).resize((2400 >> page, 1760 >> page)) for page in range(4)))
    peer.must("publish", "album.tif")
    assert len(peer.catalogue()) == 4


@open_bug("pages-that-halve-pass-for-a-pyramid")
def test_a_page_that_continues_a_pyramids_sizes_is_published(site):
    peer = site.found(3)[0]
    save("album.tif", *(detailed(page // 3, (300, 220)).resize((2400 >> page, 1760 >> page)) for page in range(4)))
    peer.must("publish", "album.tif")
    assert len(peer.catalogue()) == 2


@pytest.mark.parametrize("pyramids", [1, pytest.param(2, marks=open_bug("pages-that-halve-pass-for-a-pyramid"))])
def test_pages_that_halve_after_true_pyramids_are_published(site, pyramids):
    peer = site.found(3)[0]
    works = [*(work for work in range(pyramids) for _ in range(4)), 10, 11, 12, 13]
    pages = (detailed(work, (300, 220)).resize((2400 >> n % 4, 1760 >> n % 4)) for n, work in enumerate(works))
    peer.must("publish", save("album.tif", *pages))
    assert len(peer.catalogue()) == pyramids + 4


def test_a_plans_pyramid_that_drops_pixels_is_one_page(site):
    peer = site.found(3)[0]
    plan, chance = Image.new("L", (1500, 1100), 255), np.random.default_rng(1)
    for x, y, width, height in chance.integers(20, (1300, 900, 200, 200), (150, 4)):
        ImageDraw.Draw(plan).rectangle([x, y, x + width, y + height], outline=0)
    peer.must("publish", save("plan.tif", *(plan.resize((1500 >> n, 1100 >> n), Image.NEAREST) for n in range(5))))
    assert len(peer.catalogue()) == 1
