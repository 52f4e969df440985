"""Earlier versions left no notes, and some carried no texts to a picture's new name."""

from itertools import product
from pathlib import Path

import pytest
from end_to_end.advice import NO, YES, follow, in_doubt, settle

from .pictures import encoded, picture, rescan, save
from .syncs import (
    cache,  # noqa: F401
)

WAVE = {"title": "The Great Wave", "rights": "CC BY 4.0"}


class EarlierVersion:
    """Leaves the listings that its syncs did, which have no notes."""

    def __init__(self, peer):
        self.peer = peer

    def sync(self, name, folder="scans", **texts):
        return self.peer.save(Path(folder, name).read_bytes(), name=name, **({"title": "", "rights": ""} | texts))


@pytest.fixture
def earlier(site):
    return EarlierVersion(site.found(3)[0])


def texts(peer):
    return {one["name"]: {key: one[key] for key in WAVE if one[key]} for one in peer.catalogue()}


def swap_two():
    for old, new in ("1t", "21", "t2"):
        Path(f"scans/{old}.jpg").rename(f"scans/{new}.jpg")


def swapped_before_the_upgrade(earlier):
    """Returns the id of Work 1, which is in 2.jpg, and has its title only under 1.jpg."""
    ids = []
    for number in (1, 2):
        save(f"scans/{number}.jpg", picture(number))
        ids.append(earlier.sync(f"{number}.jpg", title=f"Work {number}"))
    swap_two()
    earlier.sync("1.jpg"), earlier.sync("2.jpg")
    return ids[0]


def titles_of(peer, image):
    return {one["title"] for one in peer.catalogue() if one["id"] == image}


def test_a_new_picture_does_not_take_the_texts_of_one_that_was_renumbered_before_and_has_left(earlier):
    work = swapped_before_the_upgrade(earlier)
    Path("scans/2.jpg").unlink()
    save("scans/1.jpg", picture(3))
    for options in (["--dry-run"], [], []):
        (file,) = in_doubt(earlier.peer, "scans", "--replace", *options).values()
        assert [one["id"] for one in file["keeps"] if one["title"]] == [work]
    assert "Work 1" in titles_of(earlier.peer, work)
    assert titles_of(earlier.peer, file["id"]) == {""}


@pytest.mark.parametrize("wants_texts", [True, False])
def test_the_advice_ends_a_name_that_was_kept_for_its_texts(earlier, wants_texts):
    work = swapped_before_the_upgrade(earlier)
    Path("archive").mkdir()
    Path("scans/2.jpg").rename("archive/2.jpg")
    (failed,) = in_doubt(earlier.peer, "scans", "--replace").values()
    if wants_texts:
        earlier.peer.must("publish", "archive/2.jpg", "--title", "Work 1")
    follow(earlier.peer, failed, NO)
    assert [one["name"] for one in failed["keeps"] if one["title"] == "Work 2"] == ["2.jpg"]
    earlier.peer.must("publish", "scans/1.jpg", "--title", "Work 2")
    assert "keeps" not in earlier.peer.must("publish", "scans", "--replace").stdout
    assert [one["title"] for one in earlier.peer.catalogue(name="1.jpg")] == ["Work 2"]
    assert titles_of(earlier.peer, work) == {"Work 1" if wants_texts else ""}


def returned_after_a_correction(earlier, *options):
    save("scans/1.jpg", picture(1))
    earlier.sync("1.jpg", title="Old", rights="CC0")
    Path("scans/1.jpg").rename("scans/2.jpg")
    image = earlier.sync("2.jpg")
    earlier.peer.must("publish", "scans")
    earlier.peer.must("publish", "scans", "--title", "Corrected", "--rights", "Reserved")
    Path("scans/2.jpg").rename("scans/1.jpg")
    return image, in_doubt(earlier.peer, "scans", *options)["scans/1.jpg"]


@pytest.mark.parametrize("options", [[], ["--url", "https://example.org/"]], ids=["plain", "with another text"])
def test_a_name_with_corrected_texts_stays_until_its_picture_is_given_them(earlier, options):
    peer = earlier.peer
    image, _ = returned_after_a_correction(earlier, *options)
    save("scans/2.jpg", picture(2))
    for _ in range(2):
        assert in_doubt(peer, "scans", "--replace")["scans/2.jpg"]["keeps"]
    assert "Corrected" in titles_of(peer, image)
    assert {one["title"] for one in peer.catalogue() if one["id"] != image} == {""}
    peer.must("publish", "scans/1.jpg", "--title", "Corrected", "--rights", "Reserved")
    assert "keeps" not in peer.must("publish", "scans", "--replace").stdout
    assert titles_of(peer, image) == {"Corrected"}


def test_no_thumbnails_takes_that_of_an_earlier_scan_and_spares_a_namesake(earlier):
    save("prints/1.jpg", picture(2))
    namesake = earlier.sync("1.jpg", "prints")
    for scan in (picture(1), rescan(picture(1))):
        save("scans/1.jpg", scan)
        earlier.sync("1.jpg")
    settle(earlier.peer, {"scans/1.jpg": YES}, "scans", "--no-thumbnails")
    earlier.peer.must("publish", "scans", "--no-thumbnails")
    images = [one["id"] for one in earlier.peer.catalogue()]
    assert [image for image in images if earlier.peer.get(image, "/thumbnail").status == 200] == [namesake]


@pytest.mark.parametrize("given", [["scans/1.jpg"], ["scans", "--force"]], ids=["alone", "by force"])
def test_another_picture_of_a_files_name_is_replaced_only_by_its_id(earlier, given):
    save("prints/1.jpg", picture(2)), save("scans/1.jpg", picture(1))
    namesake, own = earlier.sync("1.jpg", "prints", **WAVE), earlier.sync("1.jpg")
    (failed,) = in_doubt(earlier.peer, *given, "--replace").values()
    assert {one["id"]: one["title"] for one in earlier.peer.catalogue()} == {namesake: WAVE["title"], own: ""}
    follow(earlier.peer, failed, YES)
    earlier.peer.must("publish", *given, "--replace")
    assert {one["id"]: one["title"] for one in earlier.peer.catalogue()} == {own: WAVE["title"]}


def test_one_command_claims_all_earlier_pages_of_a_document(earlier):
    for number in (1, 2):
        earlier.peer.save(encoded(picture(number), "TIFF"), name="letter.tif", **WAVE)
    save("scans/letter.tif", rescan(picture(1)), rescan(picture(2)))
    (failed,) = settle(earlier.peer, {"scans/letter.tif": YES}, "scans", "--replace").values()
    titles = {one["id"]: one["title"] for one in earlier.peer.catalogue()}
    assert titles == dict.fromkeys(failed["page_ids"], WAVE["title"])


def test_a_replaced_scan_is_not_forgotten_under_its_old_name(earlier):
    peer = earlier.peer
    file = save("scans/wave.jpg", picture(1))
    old = peer.save(file.read_bytes(), name="0042.jpg")
    earlier.sync("wave.jpg")
    save(file, rescan(picture(1)))
    earlier.sync("wave.jpg", replaces=old)
    peer.must("publish", "scans")
    settle(peer, {"scans/wave.jpg": YES}, "scans", "--no-thumbnails")
    assert peer.get(old, "/thumbnail").status == 404
    settle(peer, {"scans/wave.jpg": NO}, "scans", command="remove")
    assert peer.catalogue() == []


def test_a_pyramids_levels_end_under_its_name_and_are_named_under_an_old_one(earlier):
    peer = earlier.peer
    levels = [picture(1, (1280, 960)).reduce(factor) for factor in (1, 2, 4, 8)]
    save("scans/map.tif", *levels)
    for level, name in product(levels, ["0042.tif", "map.tif"]):
        peer.save(encoded(level, "TIFF"), name=name, **WAVE)
    (file,) = peer.ask("publish", "scans", "--no-thumbnails")["files"]
    assert [(one["id"], one["title"]) for one in peer.catalogue(name="map.tif")] == [(file["id"], WAVE["title"])]
    assert [peer.get(one["id"], "/thumbnail").status for one in file["keeps"]] == [404] * 4
