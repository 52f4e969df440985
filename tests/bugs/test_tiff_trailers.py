"""A TIFF with an EXIF thumbnail, as exiv2 writes it, or with a last directory of metadata, is read as one picture."""

import struct
from pathlib import Path

import pytest

from .pictures import detailed, encoded, rescan, save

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
