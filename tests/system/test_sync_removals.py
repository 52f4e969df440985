"""What was removed stays removed through renames and rescans, and nothing else is skipped."""

import os
import shutil
import time
from pathlib import Path

import pytest
from end_to_end.advice import NO, UNANSWERED, YES, in_doubt, settle
from PIL import ImageOps

from .marks import open_bug, require
from .peers import finish, sure
from .pictures import detailed, picture, rescan, save
from .syncs import (
    cache,  # noqa: F401
    lay_out,
    listed,
    publish_with_titles,
    sync,
)


@pytest.mark.parametrize("other", [1, 2], ids=["bug", "control"])
def test_a_listing_removed_by_name_stays_removed_when_its_folder_is_renamed(site, other):
    """The picture is also in the yearbook, under a title that names nobody."""
    peer, *_ = site.found(3)
    save("club/members/anna.jpg", picture(1)), save("club/yearbook/7.jpg", picture(other))
    Path("rows.csv").write_text('file,title\nanna.jpg,"Anna Berg, 4 Mill Lane"\n7.jpg,A member\n')
    sync(peer, "club", "--manifest", "rows.csv")
    peer.must("remove", "--name", "members/anna.jpg")
    sync(peer, "club", "--manifest", "rows.csv")
    require(listed(peer) == [("yearbook/7.jpg", "A member")], "it did not stay removed even so")
    Path("club/members").rename("club/members-2026")
    sync(peer, "club", "--manifest", "rows.csv")
    assert listed(peer) == [("yearbook/7.jpg", "A member")]


@pytest.mark.parametrize("is_tidied", [True, False], ids=["bug", "control"])
def test_a_file_may_be_renamed_back_after_its_leftover_name_was_removed(site, is_tidied):
    peer, *_ = site.found(3)
    save("scans/a.jpg", picture(1))
    sync(peer, "scans", "--title", "Wave")
    Path("scans/a.jpg").rename("scans/b.jpg")
    sync(peer, "scans")
    if is_tidied:
        peer.must("remove", "--name", "a.jpg")
    Path("scans/b.jpg").rename("scans/a.jpg")
    sync(peer, "scans")
    peer.must("remove", "--name", "b.jpg")
    sync(peer, "scans")
    assert listed(peer) == [("a.jpg", "Wave")]


@pytest.mark.parametrize("has_earlier_scan", [True, False], ids=["bug", "control"])
def test_a_removed_listing_stays_removed_although_its_name_has_an_earlier_scan(site, has_earlier_scan):
    """No file changes after the removal, which is the request that the page's "Remove" sends."""
    peer, *_ = site.found(3)
    save("club/yearbook.jpg", rescan(picture(1)))
    if has_earlier_scan:
        save("club/anna.jpg", picture(1))
        sync(peer, "club")
    save("club/anna.jpg", rescan(picture(1)))
    Path("rows.csv").write_text('file,title\nanna.jpg,"Anna Berg, 4 Mill Lane"\nyearbook.jpg,A member\n')
    portrait = sync(peer, "club", "--manifest", "rows.csv")["anna.jpg"]
    require(peer.remove(portrait, name="anna.jpg").body["removed"] == 1, "the removal failed")
    sync(peer, "club", "--manifest", "rows.csv")
    assert [one["title"] for one in peer.get(portrait).body["listings"]] == ["A member"]


@pytest.mark.parametrize("answer", ["publish", "remove"])
def test_the_rescan_of_a_removed_picture_is_skipped_until_it_is_given_alone(site, answer):
    peer, *_ = site.found(3)
    peer.must("remove", *publish_with_titles(peer, picture(1)))
    lay_out(rescan(picture(1)))
    for _ in range(2):
        assert peer.ask("publish", "scans")["counts"] == {"skipped": 1}
        assert not peer.catalogue()
    peer.run(answer, "scans/1.jpg")
    peer.must("publish", "scans")
    assert len(peer.catalogue()) == (answer == "publish")


def test_another_folder_may_use_the_names_of_a_removed_one(site):
    peer, *_ = site.found(3)
    peer.must("remove", *publish_with_titles(peer, picture(1)))
    save("others/1.jpg", picture(2))
    assert peer.ask("publish", "others")["counts"] == {"published": 1}


@pytest.mark.parametrize("syncs_between", [True, False], ids=["bug", "control"])
def test_a_removal_holds_although_the_other_name_was_synced(site, syncs_between):
    peer, *_ = site.found(3)
    save("club/members/anna.jpg", picture(1))
    album = ["club/members", "--name-prefix", "album/", "--title", "A member"]
    sync(peer, *album)
    sync(peer, "club", "--title", "Anna Berg")
    peer.must("remove", "--name", "members/anna.jpg")
    if syncs_between:
        sync(peer, *album)
    Path("club/members").rename("club/members-2026")
    sync(peer, "club", "--title", "Anna Berg")
    assert listed(peer) == [("album/anna.jpg", "A member")]
    sync(peer, "club/members-2026", *album[1:])
    sync(peer, "club", "--title", "Anna Berg")
    assert listed(peer) == [("album/anna.jpg", "A member")]
    sync(peer, "club/members-2026/anna.jpg", "--folder", "club", "--title", "Anna Berg")
    assert ("members-2026/anna.jpg", "Anna Berg") in listed(peer)


def test_a_removal_holds_although_the_other_name_was_synced_after_the_rename(site):
    peer, *_ = site.found(3)
    save("club/members/anna.jpg", picture(1))
    sync(peer, "club/members", "--name-prefix", "album/", "--title", "A member")
    sync(peer, "club", "--title", "Anna Berg")
    peer.must("remove", "--name", "members/anna.jpg")
    Path("club/members").rename("club/members-2026")
    sync(peer, "club/members-2026", "--name-prefix", "album/", "--title", "A member")
    sync(peer, "club", "--title", "Anna Berg")
    assert listed(peer) == [("album/anna.jpg", "A member")]


def test_a_file_may_be_renamed_straight_after_another_name_of_it_was_removed(site):
    peer, *_ = site.found(3)
    save("scans/box/1.jpg", picture(1))
    sync(peer, "scans", "--title", "Wave")
    sync(peer, "scans", "--name-prefix", "test/")
    peer.must("remove", "--name", "test/box/1.jpg")
    Path("scans/box").rename("scans/case")
    sync(peer, "scans")
    assert listed(peer) == [("case/1.jpg", "Wave")]


def test_a_removed_page_stays_removed_when_another_is_rescanned(site):
    peer, other, *_ = site.found(4)
    album = save("albums/album.tif", picture(1), picture(2), picture(3))
    peer.must("remove", peer.ask("publish", "albums")["files"][0]["page_ids"][1])
    save(album, picture(1), picture(2), rescan(picture(3)))
    peer.must("publish", "albums", "--replace")
    assert not other.listings_of(album, "--page", 2)


def test_a_removed_rescan_stays_removed_without_the_cache(site):
    peer, other, *_ = site.found(4)
    file = save("scans/0042.jpg", picture(4))
    first = peer.ask("publish", "scans")["files"][0]["id"]
    save(file, rescan(picture(4)))
    peer.must("publish", "scans")
    peer.must("remove", file)
    peer.must("publish", "scans", "--replace")
    peer.must("publish", "scans", "--replace")
    assert not other.listings_of(file)
    assert other.has(first)


def test_a_renamed_folder_brings_nothing_back(site):
    peer, other, *_ = site.found(4)
    for number in range(3):
        save(f"scans/new/{number}.jpg", picture(number))
    ids = [file["id"] for file in peer.ask("publish", "scans")["files"]]
    peer.must("remove", "scans/new/0.jpg")
    sure(lambda: peer.edit(ids[1], name="new/1.jpg", thumbnail=False))
    Path("scans/new").rename("scans/2026")
    peer.must("publish", "scans")
    assert not other.listings_of("scans/2026/0.jpg")
    assert other.get(ids[1], "/thumbnail").status != 200


def test_a_running_sync_does_not_undo_a_removal(site):
    peer, other, *_ = site.found(4)
    for number in range(60):
        save(f"scans/{number:04}.jpg", picture(number).resize((3000, 2250)))
    last = peer.ask("publish", "scans", "--rights", "CC BY")["files"][-1]
    sync = peer.begin("publish", "scans", "--rights", "CC0", "--json")
    time.sleep(0.3)
    other.must("remove", last["id"])
    finish(sync)
    assert not other.listings_of(last["file"])


def renamed(site, name="wave.jpg"):
    peer, *_ = site.found(3)
    save("scans/scan1.jpg", picture(1)), save("scans/z.jpg", picture(9))
    sync(peer, "scans", "--replace")
    Path("scans/scan1.jpg").rename(f"scans/{name}")
    sync(peer, "scans", "--replace")
    return peer


def names(peer):
    return [name for name, _ in listed(peer)]


@pytest.mark.parametrize("is_tidied_late", [True, False], ids=["bug", "control"])
def test_a_new_picture_is_published_under_a_leftover_name_that_was_tidied(site, is_tidied_late):
    peer = renamed(site)
    if not is_tidied_late:
        peer.must("remove", "--name", "scan1.jpg")
    save("scans/wave.jpg", rescan(picture(1)))
    sync(peer, "scans", "--replace")
    if is_tidied_late:
        peer.must("remove", "--name", "scan1.jpg")
    save("scans/scan1.jpg", picture(2))
    sync(peer, "scans", "--replace")
    Path("scans/scan1.jpg").rename("scans/bridge.jpg")
    sync(peer, "scans", "--replace")
    assert "bridge.jpg" in names(peer)


@pytest.mark.parametrize("name", ["scan1.jpg", "scan2.jpg"], ids=["bug", "control"])
def test_a_new_picture_is_published_at_a_path_that_a_removed_one_had_left_before(site, name):
    peer = renamed(site)
    peer.must("remove", "scans/wave.jpg")
    save(f"scans/{name}", picture(2))
    sync(peer, "scans", "--replace")
    assert name in names(peer)


@pytest.mark.parametrize("is_tidied", [False, True], ids=["bug", "control"])
def test_a_renamed_file_is_published_although_a_newcomer_was_given_alone_first(site, is_tidied):
    peer = renamed(site, "1.jpg")
    if is_tidied:
        peer.must("remove", "--name", "scan1.jpg")
    Path("scans/1.jpg").rename("scans/2.jpg"), save("scans/1.jpg", picture(2))
    sync(peer, "scans/1.jpg", "--replace")
    sync(peer, "scans", "--replace")
    assert "2.jpg" in names(peer)


def test_a_new_picture_is_published_there_although_the_folder_was_renamed(site):
    peer, *_ = site.found(3)
    save("scans/box/1.jpg", picture(1))
    sync(peer, "scans")
    for old, new in ("box/1.jpg", "box/wave.jpg"), ("box", "case"):
        Path("scans", old).rename(f"scans/{new}")
        sync(peer, "scans")
    peer.must("remove", "scans/case/wave.jpg")
    save("scans/case/1.jpg", picture(2))
    sync(peer, "scans")
    assert names(peer) == ["case/1.jpg"]


@pytest.mark.parametrize("is_seen_first", [False, True])
def test_the_rescan_of_a_removed_file_stays_out_when_it_gets_its_old_name_back(site, is_seen_first):
    peer = renamed(site)
    peer.must("remove", "scans/wave.jpg")
    save("scans/wave.jpg", rescan(picture(1)))
    if is_seen_first:
        sync(peer, "scans", "--replace")
    Path("scans/wave.jpg").rename("scans/scan1.jpg")
    settle(peer, {"scans/scan1.jpg": UNANSWERED}, "scans", "--replace")
    assert names(peer) == ["z.jpg"]


def test_a_name_that_was_replaced_once_can_still_be_removed_for_good(site):
    peer = renamed(site)
    for image in (2, 1):
        save("scans/wave.jpg", picture(image))
        sync(peer, "scans/wave.jpg", "--replace")
    peer.must("remove", "--name", "wave.jpg")
    Path("scans/wave.jpg").rename("scans/sea.jpg")
    sync(peer, "scans")
    assert names(peer) == ["z.jpg"]


def test_a_new_picture_is_published_where_one_was_moved_and_removed_between_two_syncs(site):
    peer, *_ = site.found(3)
    save("scans/scan1.jpg", picture(1)), save("scans/z.jpg", picture(9))
    sync(peer, "scans", "--replace")
    Path("scans/scan1.jpg").rename("wave.jpg")
    peer.must("remove", "wave.jpg")
    save("scans/scan1.jpg", picture(2))
    settle(peer, {"scans/scan1.jpg": YES}, "scans", "--replace")
    sync(peer, "scans", "--replace")
    assert "scan1.jpg" in names(peer)


def renumber(peer, seeds, *options):
    files = [save(f"scans/{place}.jpg", picture(seed)) for place, seed in enumerate(seeds)]
    peer.must("publish", "scans", "--replace", *options)
    return files


def names_of(peer, files):
    return [[listing["name"] for listing in peer.listings_of(file)] for file in files]


@pytest.mark.parametrize("at_once", [True, False])
def test_a_picture_that_was_put_back_survives_renumbering(site, at_once):
    peer, other, *_ = site.found(4)
    (file,) = renumber(peer, [1])
    peer.must("remove", file)
    peer.must("publish", file)
    if not at_once:
        renumber(peer, [2])
    assert names_of(other, renumber(peer, [2, 1])) == [["0.jpg"], ["1.jpg"]]
    peer.must("remove", "scans/1.jpg")
    assert not other.listings_of(renumber(peer, [2, 3, 1])[2])


def test_a_folder_that_was_put_back_is_synced_under_a_new_prefix(site):
    peer, *_ = site.found(4)
    save("scans/1.jpg", picture(1))
    peer.must("publish", "scans")
    peer.must("remove", "scans")
    peer.must("publish", "scans", "--force")
    peer.must("publish", "scans", "--name-prefix", "2026/")
    assert peer.catalogue(name="2026/1.jpg")


@pytest.mark.parametrize("prefix", ["", "x/"])
def test_every_picture_of_the_folder_is_found_after_renumbering_back(site, prefix):
    peer, other, *_ = site.found(4)
    for seeds in ([1, 2, 3], [4, 1, 2, 3], [1, 2, 3, 5], [6, 1, 2, 3]):
        files = renumber(peer, seeds, "--name-prefix", prefix)
        assert names_of(other, files) == [[prefix + file.name] for file in files]


def test_a_picture_that_two_files_held_moves_to_a_third(site):
    peer, other, *_ = site.found(4)
    renumber(peer, [1, 1])
    renumber(peer, [2, 3])
    assert other.listings_of(renumber(peer, [2, 3, 1])[2])


def test_a_removed_name_stays_removed_while_its_picture_has_another(site):
    peer, other, *_ = site.found(4)
    renumber(peer, [1, 1])
    peer.must("remove", "--name", "1.jpg")
    assert names_of(other, renumber(peer, [1, 1])) == [["0.jpg"], ["0.jpg"]]


def test_a_removed_page_stays_removed_when_the_sync_is_repeated(site):
    peer, other, *_ = site.found(4)
    album = save("albums/a.tif", picture(1), picture(2), picture(3))
    peer.must("remove", peer.ask("publish", "albums")["files"][0]["page_ids"][1])
    save(album, *(rescan(picture(n)) for n in (1, 2, 3)))
    for _ in range(2):
        peer.must("publish", "albums")
    assert not other.listings_of(album, "--page", 2)


def test_a_removed_document_stays_removed_when_rescanned_with_a_page_more(site):
    peer, other, *_ = site.found(4)
    album = save("albums/a.tif", picture(1), picture(2))
    peer.must("publish", "albums")
    peer.must("remove", album)
    save(album, *(rescan(picture(n)) for n in (1, 2, 3)))
    for _ in range(2):
        in_doubt(peer, "albums")
        assert not other.listings_of(album, "--page", 2)


def test_a_rescan_stays_removed_though_no_sync_has_noted_the_picture(site):
    peer, other, *_ = site.found(4)
    file = save("scans/0.jpg", picture(1))
    peer.save(file.read_bytes(), name=file.name)
    peer.must("remove", file)
    save(file, rescan(picture(1)))
    in_doubt(peer, "scans")
    assert not other.listings_of(file)


def test_a_sync_keeps_the_pages_that_a_file_has_lost(site):
    peer, *_ = site.found(4)
    album = save("albums/a.tif", picture(1), picture(2), picture(3))
    peer.must("publish", "albums", "--name-prefix", "x/")
    save(album, picture(1))
    for _ in range(2):
        in_doubt(peer, "albums", "--name-prefix", "x/", "--replace")
        assert len(peer.catalogue(name="x/a.tif")) == 3


def test_a_folder_that_is_taken_for_a_bin_is_named(site):
    peer, *_ = site.found(4)
    save("share/1.jpg", picture(1))
    save("share/Recycler/2.jpg", picture(2))
    assert "share/Recycler is left out" in peer.run("publish", "share").stderr


def test_a_damaged_cache_still_keeps_out_the_rescan_of_a_removed_picture(site):
    peer, *_ = site.found(3)
    files = [save("scans/box/withdrawn.jpg", picture(1)), save("scans/kept.jpg", picture(2))]
    peer.must("publish", "scans", "--title", "A title")
    peer.must("remove", files[0])
    for log in Path.home().glob(".cache/mosaic/*"):
        log.write_text(log.read_text().replace("a", "b")[:-9])
    assert peer.ask("publish", "scans")["counts"] == {"skipped": 1, "unchanged": 1}
    for seed, file in enumerate(files, 1):
        save(file, rescan(picture(seed)))
    Path("scans/box").rename("scans/box 1")
    settle(peer, {"scans/box 1/withdrawn.jpg": UNANSWERED}, "scans", "--replace")
    assert [(one["name"], one["title"]) for one in peer.catalogue()] == [("kept.jpg", "A title")]


def names_after_a_rename(site, removed):
    peer, *_ = site.found(3)
    save("scans/1.jpg", picture(1))
    Path("rows.csv").write_text("file,listing name\n1.jpg,INV-1\n")
    sync(peer, "scans", "--manifest", "rows.csv")
    sync(peer, "scans", "--name-prefix", "album/")
    peer.must("remove", "--name", removed)
    Path("scans/1.jpg").rename("scans/2.jpg")
    Path("rows.csv").write_text("file,listing name\n2.jpg,INV-2\n")
    peer.run("publish", "scans", "--manifest", "rows.csv")
    return dict(listed(peer))


@pytest.mark.parametrize(("removed", "is_listed"), [("INV-1", False), ("album/1.jpg", True)])
def test_only_the_removed_name_stays_away(site, removed, is_listed):
    assert ("INV-2" in names_after_a_rename(site, removed)) == is_listed


@pytest.mark.parametrize("change", ["chmod", "saved anew", "nothing"])
def test_a_removal_holds_although_a_copy_was_published_alone(site, change):
    peer, *_ = site.found(3)
    file = save("club/anna.jpg", picture(1))
    Path("rows.csv").write_text('file,title\nanna.jpg,"Anna Berg, 4 Mill Lane"\n')
    sync(peer, "club", "--manifest", "rows.csv")
    if change == "chmod":
        file.chmod(0o664)
    if change == "saved anew":
        shutil.copy(file.rename("club/7.jpg"), file)
    else:
        shutil.copy(file, "club/7.jpg")
    sync(peer, "club/7.jpg", "--title", "A member")
    peer.must("remove", "--name", "anna.jpg")
    sync(peer, "club", "--manifest", "rows.csv")
    assert listed(peer) == [("7.jpg", "A member")]


@pytest.mark.parametrize("slip", ["prefix", "parent", "none"], ids=["bug-prefix", "bug-parent", "control"])
def test_a_file_may_be_renamed_after_another_name_of_it_was_removed(site, slip):
    peer, *_ = site.found(3)
    save("all/scans/box/1.jpg", picture(1))
    sync(peer, "all/scans", "--title", "Wave")
    if slip != "none":
        (name,) = sync(peer, *{"prefix": ["all/scans", "--name-prefix", "test/"], "parent": ["all"]}[slip])
        peer.must("remove", "--name", name)
    sync(peer, "all/scans")
    require(listed(peer) == [("box/1.jpg", "Wave")], "the slip was not undone")
    Path("all/scans/box").rename("all/scans/case")
    peer.must("publish", "all/scans")
    peer.must("remove", "--name", "box/1.jpg")
    peer.must("publish", "all/scans")
    assert listed(peer) == [("case/1.jpg", "Wave")]


@pytest.mark.parametrize("slip", [True, False], ids=["bug", "control"])
def test_a_removal_by_name_follows_a_file_that_has_a_second_name(site, slip):
    peer, *_ = site.found(3)
    save("club/members/anna.jpg", picture(1))
    Path("rows.csv").write_text('file,title\nanna.jpg,"Anna Berg, 4 Mill Lane"\n')
    sync(peer, "club", "--manifest", "rows.csv")
    Path("album").mkdir(), (os.link if slip else shutil.copy)("club/members/anna.jpg", "album/7.jpg")
    sync(peer, "club", "--manifest", "rows.csv")
    sync(peer, "album", "--title", "A member")
    peer.must("remove", "--name", "members/anna.jpg")
    Path("club/members").rename("club/members-2026")
    sync(peer, "club", "--manifest", "rows.csv")
    assert listed(peer) == [("7.jpg", "A member")]


@pytest.mark.parametrize("folder", ["box/", ""], ids=["bug", "control"])
def test_a_refused_file_that_is_given_alone_gets_its_folders_name(site, folder):
    peer, *_ = site.found(3)
    save(f"scans/{folder}1.jpg", picture(1))
    sync(peer, "scans")
    peer.must("remove", "scans")
    save(f"scans/{folder}1.jpg", picture(2))
    settle(peer, {f"scans/{folder}1.jpg": UNANSWERED}, "scans")
    sync(peer, f"scans/{folder}1.jpg", "--title", "New")
    sync(peer, "scans")
    assert listed(peer) == [(f"{folder}1.jpg", "New")]


def test_removing_the_file_as_advised_succeeds(site):
    peer, *_ = site.found(3)
    save("scans/1.jpg", picture(1))
    sync(peer, "scans")
    peer.must("remove", "scans")
    save("scans/1.jpg", rescan(picture(1)))
    assert peer.ask("publish", "scans")["counts"] == {"skipped": 1}
    save("scans/1.jpg", picture(2))
    settle(peer, {"scans/1.jpg": NO}, "scans")
    assert (peer.ask("publish", "scans")["counts"], listed(peer)) == ({"skipped": 1}, [])


@pytest.mark.parametrize("moves", ["folder", "manifest"])
def test_a_removed_name_stays_guarded_after_a_move(site, moves):
    peer, *_ = site.found(3)
    folder, options = save("scans/1.jpg", picture(1)).parent, ["--manifest", "may.csv"] * (moves == "manifest")
    Path("may.csv").write_text("file,listing name\n1.jpg,INV-1\n")
    peer.must("remove", *sync(peer, folder, *options).values())
    if options:
        options[1] = Path("may.csv").rename("june.csv")
    else:
        sync(peer, folder := folder.rename("archive"))
    save(folder / "1.jpg", picture(2))
    in_doubt(peer, folder, *options)
    assert peer.catalogue() == []


@open_bug("unlike-rescan-of-a-removed-picture")
def test_a_removed_pictures_mirrored_detail_is_not_published_under_a_new_name(site):
    peer, *_ = site.found(3)
    file = save("scans/a.jpg", detailed(1))
    sync(peer, "scans")
    whole = detailed(1)
    detail = save("b.jpg", ImageOps.mirror(whole.crop((0, 0, whole.width // 2, whole.height // 2))))
    require(peer.ask("search", detail)["results"][0]["match"] == "copy", "a search knows it")
    peer.must("remove", file)
    file.unlink()
    detail.rename("scans/b.jpg")
    peer.run("publish", "scans")
    assert not peer.catalogue()
