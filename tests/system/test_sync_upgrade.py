"""Earlier versions left no notes, and some carried no texts to a picture's new name."""

import shutil
from itertools import product
from pathlib import Path

import pytest
from end_to_end.advice import NO, YES, follow, in_doubt, settle

from .peers import sure
from .pictures import encoded, picture, rescan, save
from .syncs import (
    cache,  # noqa: F401
    sync,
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


@pytest.mark.parametrize("of_copy", [{}, {"title": "a duplicate", "rights": "unknown"}], ids=["none", "its own"])
def test_a_file_whose_copy_was_deleted_keeps_its_texts(earlier, of_copy):
    save("scans/wave.jpg", picture(1))
    earlier.sync("wave.jpg", **WAVE)
    shutil.copy("scans/wave.jpg", "scans/wave - Copy.jpg")
    earlier.sync("wave - Copy.jpg", **of_copy)
    Path("scans/wave - Copy.jpg").unlink()
    earlier.peer.must("publish", "scans")
    assert texts(earlier.peer)["wave.jpg"] == WAVE


def test_a_renamed_file_keeps_its_texts_though_its_old_name_was_edited_last(earlier):
    save("scans/0042.jpg", picture(1))
    image = earlier.sync("0042.jpg", title="untitled")
    Path("scans/0042.jpg").rename("scans/wave.jpg")
    earlier.sync("wave.jpg", **WAVE)
    sure(lambda: earlier.peer.edit(image, name="0042.jpg", title="see wave.jpg"))
    earlier.peer.must("publish", "scans")
    assert texts(earlier.peer)["wave.jpg"] == WAVE


@pytest.mark.parametrize("plain_syncs", [0, 1])
@pytest.mark.parametrize("of_all", [{}, {"rights": "CC0"}], ids=["none", "rights"])
def test_pictures_that_were_renumbered_before_get_their_texts(earlier, of_all, plain_syncs):
    for number in (1, 2, 3):
        save(f"scans/{number}.jpg", picture(number))
        earlier.sync(f"{number}.jpg", title=f"Work {number}", **of_all)
    for number in (3, 2, 1):
        Path(f"scans/{number}.jpg").rename(f"scans/{number + 1}.jpg")
    save("scans/1.jpg", picture(0))
    for number in (1, 2, 3, 4):
        earlier.sync(f"{number}.jpg", **of_all)
    for _ in range(plain_syncs):
        earlier.peer.must("publish", "scans")
    settle(earlier.peer, {f"scans/{number}.jpg": "--title" for number in (1, 2, 3)}, "scans", "--replace")
    earlier.peer.must("publish", "scans", "--replace")
    assert len(earlier.peer.catalogue()) == 4
    assert texts(earlier.peer) == {"1.jpg": of_all} | {
        f"{n + 1}.jpg": {"title": f"Work {n}"} | of_all for n in (1, 2, 3)
    }


@pytest.mark.parametrize("command", [("publish", "scans", "--replace"), ("remove", "scans")], ids=["replace", "remove"])
@pytest.mark.parametrize("first_name", ["0.jpg", "1.jpg"])
def test_a_picture_that_had_moved_to_another_folder_is_spared(earlier, command, first_name):
    save(f"scans/{first_name}", picture(1))
    earlier.sync(first_name)
    Path("scans", first_name).rename("scans/1.jpg")
    image = earlier.sync("1.jpg", **WAVE)
    Path("archive").mkdir()
    Path("scans/1.jpg").rename("archive/1.jpg")
    earlier.sync("1.jpg", "archive", **WAVE)
    save("scans/1.jpg", picture(2))
    earlier.sync("1.jpg")
    in_doubt(earlier.peer, *command[1:], command=command[0])
    earlier.peer.must("publish", "archive")
    assert [one["title"] for one in earlier.peer.catalogue(name="1.jpg") if one["id"] == image] == [WAVE["title"]]


def test_removing_a_folder_takes_its_earlier_scans(earlier):
    for scan in (picture(1), rescan(picture(1))):
        save("scans/1.jpg", scan)
        earlier.sync("1.jpg")
    settle(earlier.peer, {"scans/1.jpg": NO}, "scans", command="remove")
    assert earlier.peer.catalogue() == []


def test_pictures_that_are_renumbered_both_before_and_after_the_upgrade_keep_their_texts(earlier):
    def insert_first(seed, *numbers):
        for number in numbers:
            Path(f"scans/{number}.jpg").rename(f"scans/{number + 1}.jpg")
        save("scans/1.jpg", picture(seed))

    for number in (1, 2):
        save(f"scans/{number}.jpg", picture(number))
        earlier.sync(f"{number}.jpg", title=f"Work {number}")
    insert_first(3, 2, 1)
    for number in (1, 2, 3):
        earlier.sync(f"{number}.jpg")
    insert_first(4, 3, 2, 1)
    earlier.peer.run("publish", "scans", "--replace")
    assert {"Work 1", "Work 2"} <= {one["title"] for one in earlier.peer.catalogue()}


def test_a_picture_that_goes_back_to_its_first_name_brings_its_texts(earlier):
    save("scans/1.jpg", picture(1))
    earlier.sync("1.jpg", title="untitled")
    Path("scans/1.jpg").rename("scans/2.jpg")
    earlier.sync("2.jpg", **WAVE)
    Path("scans/2.jpg").rename("scans/1.jpg")
    save("scans/2.jpg", picture(2))
    settle(earlier.peer, {"scans/2.jpg": "--title"}, "scans", "--replace")
    earlier.peer.must("publish", "scans", "--replace")
    assert texts(earlier.peer)["1.jpg"] == WAVE


def test_a_picture_that_goes_back_to_a_name_that_another_has_had_keeps_its_texts(earlier):
    save("scans/1.jpg", picture(1))
    earlier.sync("1.jpg", **WAVE)
    Path("scans/1.jpg").rename("scans/2.jpg")
    earlier.sync("2.jpg")
    save("scans/1.jpg", picture(2))
    earlier.sync("1.jpg")
    Path("scans/1.jpg").rename("scans/0.jpg")
    earlier.sync("0.jpg")
    Path("scans/2.jpg").rename("scans/1.jpg")
    earlier.peer.must("publish", "scans")
    assert WAVE["title"] in [one["title"] for one in earlier.peer.catalogue()]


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


def test_a_picture_that_was_renumbered_before_keeps_its_texts_in_another_folder(earlier):
    swapped_before_the_upgrade(earlier)
    Path("archive").mkdir()
    Path("scans/2.jpg").rename("archive/2.jpg")
    earlier.peer.must("publish", "archive")
    earlier.peer.run("publish", "scans", "--replace")
    assert "Work 1" in [one["title"] for one in earlier.peer.catalogue()]


@pytest.mark.parametrize("options", [[], ["--replace"]], ids=["plain", "replace"])
def test_a_picture_that_returns_to_the_only_name_with_its_title_keeps_it(earlier, options):
    work = swapped_before_the_upgrade(earlier)
    Path("scans/2.jpg").rename("scans/3.jpg")
    (in_doubt if options else sync)(earlier.peer, "scans", *options)
    Path("scans/1.jpg").rename("scans/2.jpg")
    Path("scans/3.jpg").rename("scans/1.jpg")
    in_doubt(earlier.peer, "scans", *options)
    assert "Work 1" in titles_of(earlier.peer, work)


def test_pictures_that_are_swapped_back_keep_their_texts_without_the_cache(earlier):
    swapped_before_the_upgrade(earlier)
    swap_two()
    Path("m.csv").write_text("file,listing name\n1.jpg,1.jpg\n2.jpg,2.jpg\n")
    earlier.peer.must("publish", "scans", "--manifest", "m.csv", "--replace")
    assert texts(earlier.peer) == {"1.jpg": {"title": "Work 1"}, "2.jpg": {"title": "Work 2"}}


@pytest.mark.parametrize(
    ("moved_by", "cleared_by", "is_name_reused"),
    [
        *product(["earlier version", "this version"], ["command", "request"], [True]),
        ("this version", "command", False),
    ],
)
def test_a_cleared_title_does_not_return_with_an_old_name(earlier, moved_by, cleared_by, is_name_reused):
    peer = earlier.peer
    save("scans/1.jpg", picture(1))
    image = earlier.sync("1.jpg", **WAVE)
    Path("scans/1.jpg").rename("scans/2.jpg")
    if moved_by == "earlier version":
        earlier.sync("2.jpg", **WAVE)
    if is_name_reused:
        save("scans/1.jpg", picture(2))
    if cleared_by == "command":
        peer.must("publish", "scans", "--title", "")
    else:
        peer.must("publish", "scans")
        sure(lambda: peer.edit(image, name="2.jpg", title=""))
    for old, new in ("23", "31"):
        Path(f"scans/{old}.jpg").rename(f"scans/{new}.jpg")
        if new == "1":
            settle(peer, {"scans/1.jpg": "--title=''"}, "scans")
        peer.must("publish", "scans")
    assert [one["title"] for one in peer.catalogue(name="1.jpg") if one["id"] == image] == [""]


def test_a_cleared_title_does_not_return_without_the_cache(earlier):
    peer = earlier.peer
    save("scans/1.jpg", picture(1)), save("scans/2.jpg", picture(2))
    sync = ("publish", "scans", "--name-prefix", "p/")
    peer.must(*sync, "--title", "Wrong")
    swap_two()
    peer.must(*sync, "--title", "")
    swap_two()
    peer.must(*sync, "--replace")
    assert {one["title"] for one in peer.catalogue()} == {""}


def test_a_new_picture_does_not_take_the_texts_of_one_that_was_renumbered_before_and_has_left(earlier):
    work = swapped_before_the_upgrade(earlier)
    Path("scans/2.jpg").unlink()
    save("scans/1.jpg", picture(3))
    for options in (["--dry-run"], [], []):
        (file,) = in_doubt(earlier.peer, "scans", "--replace", *options).values()
        assert [one["id"] for one in file["keeps"] if one["title"]] == [work]
    assert "Work 1" in titles_of(earlier.peer, work)
    assert titles_of(earlier.peer, file["id"]) == {""}


@pytest.mark.parametrize("syncs_before", [0, 1])
def test_a_picture_that_was_renumbered_before_keeps_its_texts_through_a_rescan(earlier, syncs_before):
    work = swapped_before_the_upgrade(earlier)
    Path("scans/2.jpg").rename("scans/3.jpg")
    for _ in range(syncs_before):
        earlier.peer.run("publish", "scans", "--replace")
    save("scans/3.jpg", rescan(picture(1)))
    for _ in range(2):
        earlier.peer.run("publish", "scans", "--replace")
    titled = [(one["id"], one["name"]) for one in earlier.peer.catalogue() if one["title"] == "Work 1"]
    assert (work, "1.jpg") in titled or [name for _, name in titled] == ["3.jpg"]


def test_pictures_that_were_renumbered_before_keep_their_texts_without_the_cache(earlier):
    swapped_before_the_upgrade(earlier)
    Path("m.csv").write_text("file,listing name\n1.jpg,1.jpg\n2.jpg,2.jpg\n")
    for _ in range(2):
        earlier.peer.run("publish", "scans", "--manifest", "m.csv", "--replace")
    assert {"Work 1", "Work 2"} <= {one["title"] for one in earlier.peer.catalogue()}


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


def test_a_rescan_takes_the_texts_of_a_picture_that_had_another_name_before(earlier):
    save("scans/0042.jpg", picture(1))
    earlier.sync("0042.jpg")
    Path("scans/0042.jpg").rename("scans/wave.jpg")
    earlier.sync("wave.jpg", **WAVE)
    save("scans/wave.jpg", rescan(picture(1)))
    settle(earlier.peer, {"scans/wave.jpg": YES}, "scans", "--replace")
    earlier.peer.must("publish", "scans", "--replace")
    assert [one["title"] for one in earlier.peer.catalogue(name="wave.jpg")] == [WAVE["title"]]


def test_a_replacement_that_clears_a_text_ends_the_old_names(earlier):
    for number in (1, 2):
        save(f"scans/{number}.jpg", picture(number))
        earlier.sync(f"{number}.jpg", **WAVE)
    earlier.peer.must("publish", "scans")
    swap_two()
    earlier.peer.must("publish", "scans", "--replace", "--rights", "")
    assert len(earlier.peer.catalogue()) == 2


def test_removing_a_folder_tells_of_what_an_overwritten_file_held(earlier):
    for number in (1, 2):
        save(f"scans/{number}.jpg", picture(number))
        earlier.sync(f"{number}.jpg")
    Path("scans/2.jpg").rename("scans/1.jpg")
    assert earlier.peer.run("remove", "scans").returncode == 1 or earlier.peer.catalogue() == []


def test_the_advice_ends_a_kept_name_that_the_user_chose(earlier):
    peer = earlier.peer
    file = save("scans/a.jpg", picture(1))
    peer.save(file.read_bytes(), name="typo")
    old = peer.save(file.read_bytes(), name="prints/a.jpg", title="Old")
    save(file, picture(2))
    settle(peer, {"scans/a.jpg": YES}, "scans", "--name-prefix", "prints/", "--replace")
    assert [(one["name"], one["id"] == old) for one in peer.catalogue() if one["name"] != "typo"] == [
        ("prints/a.jpg", False)
    ]


def test_a_new_picture_at_a_name_that_was_left_before_the_cache_was_lost_takes_no_texts(earlier):
    peer = earlier.peer
    sync = ("publish", "scans", "--name-prefix", "p/", "--replace")
    save("scans/1.jpg", picture(1))
    peer.must(*sync, "--title", "Work 1")
    Path("scans/1.jpg").rename("scans/2.jpg")
    peer.must(*sync)
    peer.must(*sync)
    save("scans/1.jpg", picture(2))
    peer.must(*sync)
    assert [one["title"] for one in peer.catalogue(name="p/1.jpg")] == [""]


def test_a_new_picture_takes_no_texts_of_one_that_left_the_folder_before_the_first_sync(earlier):
    peer = earlier.peer
    save("scans/1.jpg", picture(1))
    earlier.sync("1.jpg", **WAVE)
    Path("archive").mkdir()
    Path("scans/1.jpg").rename("archive/wave.jpg")
    peer.must("publish", "archive")
    image = in_doubt(peer, save("scans/1.jpg", picture(2)).parent, "--replace")["scans/1.jpg"]["id"]
    assert titles_of(peer, image) == {""}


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


def test_corrected_texts_return_with_their_picture(earlier):
    follow(earlier.peer, returned_after_a_correction(earlier)[1], "Corrected")
    assert texts(earlier.peer)["1.jpg"] == {"title": "Corrected", "rights": "Reserved"}


def test_corrected_texts_outlast_a_second_return(earlier):
    image, _ = returned_after_a_correction(earlier)
    Path("scans/1.jpg").rename("scans/2.jpg")
    earlier.peer.must("publish", "scans")
    assert "Corrected" in titles_of(earlier.peer, image)


def test_a_twins_own_title_is_no_correction(earlier):
    peer = earlier.peer
    save("scans/a.jpg", picture(1)), save("scans/z.jpg", picture(1))
    earlier.sync("a.jpg", title="A")
    earlier.sync("z.jpg", title="B")
    # So the sync is done with one before it looks at the other.
    peer.must("publish", "scans/a.jpg")
    peer.must("publish", "scans")
    save("scans/a.jpg", picture(2))
    settle(peer, {"scans/a.jpg": "scans/a.jpg"}, "scans", "--replace")
    peer.must("publish", "scans", "--replace")
    assert len(peer.catalogue(name="a.jpg")) == 1
    assert [one["title"] for one in peer.catalogue(name="z.jpg")] == ["B"]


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


@pytest.mark.parametrize(
    "given",
    [["small", "--no-thumbnails"], ["small/1.jpg", "--replace"], ["small", "--replace", "--force", "--no-thumbnails"]],
    ids=["no thumbnails", "alone", "by force"],
)
def test_another_folders_version_of_a_work_is_no_earlier_scan(earlier, given):
    peer = earlier.peer
    save("masters/1.jpg", picture(1)), save("small/1.jpg", rescan(picture(1)))
    master, small = earlier.sync("1.jpg", "masters", **WAVE), earlier.sync("1.jpg", "small")
    (failed,) = in_doubt(peer, *given).values()
    assert master in failed["message"] and "sync that first" in failed["message"]
    peer.must("publish", "masters")
    peer.must("publish", *given)
    assert {one["id"]: one["title"] for one in peer.catalogue()} == {master: WAVE["title"], small: ""}
    assert peer.get(master, "/thumbnail").status == 200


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
