"""Copies and links hold one picture, and each has its own texts and its own removal."""

import json
import os
import shutil
from pathlib import Path

import pytest
from end_to_end.advice import UNANSWERED, YES, settle

from .marks import require
from .pictures import picture, rescan, save
from .syncs import (
    LINKS,
    cache,  # noqa: F401
    listed,
    make,
    sync,
)


@pytest.mark.parametrize("other", [1, 2], ids=["bug", "control"])
def test_two_files_of_one_picture_keep_their_own_texts_when_their_folder_is_renamed(site, other):
    peer, *_ = site.found(3)
    save("scans/box/1.jpg", picture(1)), save("scans/box/2.jpg", picture(other))
    Path("rows.csv").write_text("file,title\n1.jpg,One\n2.jpg,Two\n")
    sync(peer, "scans", "--manifest", "rows.csv")
    Path("scans/box").rename("scans/case")
    if other == 1:
        settle(peer, {"scans/case/1.jpg": "=One", "scans/case/2.jpg": "=Two"}, "scans")
    sync(peer, "scans")
    assert listed(peer) == [("case/1.jpg", "One"), ("case/2.jpg", "Two")]


@pytest.mark.parametrize("other", [1, 2], ids=["bug", "control"])
def test_two_files_of_one_picture_keep_their_own_texts_when_they_are_renumbered(site, other):
    peer, *_ = site.found(3)
    save("scans/1.jpg", picture(1)), save("scans/3.jpg", picture(other))
    Path("rows.csv").write_text("file,title\n1.jpg,One\n3.jpg,Two\n")
    sync(peer, "scans", "--manifest", "rows.csv")
    Path("scans/3.jpg").rename("scans/4.jpg"), Path("scans/1.jpg").rename("scans/2.jpg")
    save("scans/1.jpg", picture(3)), save("scans/3.jpg", picture(4))
    if other == 1:
        settle(
            peer,
            {"scans/1.jpg": UNANSWERED, "scans/2.jpg": "=One", "scans/3.jpg": UNANSWERED, "scans/4.jpg": "=Two"},
            "scans",
            "--replace",
        )
    sync(peer, "scans", "--replace")
    assert listed(peer) == [("1.jpg", ""), ("2.jpg", "One"), ("3.jpg", ""), ("4.jpg", "Two")]


def test_twins_that_take_each_others_names_leave_the_texts_with_the_names(site):
    peer, *_ = site.found(3)
    save("scans/1.jpg", picture(1)), save("scans/2.jpg", picture(1))
    Path("rows.csv").write_text("file,title\n1.jpg,One\n2.jpg,Two\n")
    sync(peer, "scans", "--manifest", "rows.csv")
    Path("scans/2.jpg").rename("scans/3.jpg"), Path("scans/1.jpg").rename("scans/2.jpg")
    sync(peer, "scans")
    assert listed(peer) == [("2.jpg", "Two"), ("3.jpg", "One")]


def test_a_twin_that_was_removed_by_name_stays_removed_when_it_is_renamed_and_rescanned(site):
    peer, *_ = site.found(3)
    save("scans/a.jpg", picture(1)), save("scans/twin.jpg", picture(1))
    sync(peer, "scans")
    peer.must("remove", "--name", "a.jpg")
    save("scans/a.jpg", rescan(picture(1))).rename("scans/b.jpg")
    settle(peer, {"scans/b.jpg": UNANSWERED}, "scans")
    assert listed(peer) == [("twin.jpg", "")]


@pytest.mark.parametrize("promise", ["title", "withdrawal"])
@pytest.mark.parametrize("other", [9, 8], ids=["bug", "control"])
def test_a_file_keeps_its_texts_although_another_file_has_always_had_the_same_picture(site, other, promise):
    """Picture 9 is a placeholder. Nothing moves, and 2.jpg never changes."""
    peer, *_ = site.found(3)
    save("scans/1.jpg", picture(9)), save("scans/2.jpg", picture(other))
    first = sync(peer, "scans")["1.jpg"]
    require(peer.edit(first, name="1.jpg", title="Wave", thumbnail=False).status == 200, "the edit failed")
    save("scans/1.jpg", picture(1))
    settle(peer, {"scans/1.jpg": YES}, "scans", "--replace")
    new = sync(peer, "scans", "--replace")["1.jpg"]
    if promise == "title":
        assert listed(peer) == [("1.jpg", "Wave"), ("2.jpg", "")]
    else:
        assert peer.get(new, "/thumbnail").status == 404


@pytest.mark.parametrize("is_touched", [True, False], ids=["bug", "control"])
def test_a_file_keeps_its_title_when_its_twin_gets_another_picture(site, is_touched):
    peer, *_ = site.found(3)
    for number in (1, 2):
        sync(peer, save(f"scans/{number}.jpg", picture(9)), "--title", f"Work {number}")
    save("scans/2.jpg", picture(1))
    if is_touched:
        os.utime("scans/1.jpg")
    sync(peer, "scans")
    assert ("1.jpg", "Work 1") in listed(peer)


def test_a_twin_keeps_its_texts_when_it_is_replaced_in_a_later_sync(site):
    peer, *_ = site.found(3)
    for number in (1, 2):
        sync(peer, save(f"scans/{number}.jpg", picture(9)), "--title", f"Work {number}")
    save("scans/1.jpg", picture(1))
    sync(peer, "scans")
    settle(peer, {"scans/1.jpg": YES}, "scans", "--replace")
    sync(peer, "scans", "--replace")
    assert listed(peer) == [("1.jpg", "Work 1"), ("2.jpg", "Work 2")]


def twins(site, kind="copy"):
    peer, *_ = site.found(3)
    save("scans/1.jpg", picture(1))
    make(kind, "scans/1.jpg", "scans/2.jpg")
    Path("rows.csv").write_text("file,title\n1.jpg,One\n2.jpg,Two\n")
    sync(peer, "scans", "--manifest", "rows.csv", "--jobs", 1)
    return peer


def move(*steps):
    for old, new in steps:
        Path(f"scans/{old}.jpg").rename(f"scans/{new}.jpg")


def failures(peer):
    files = json.loads(peer.run("publish", "scans", "--replace", "--json").stdout)["files"]
    return [file["file"] for file in files if file["status"] == "failed"]


def test_renumbered_twins_leave_the_texts_with_the_name_that_stays(site):
    peer = twins(site)
    move("23", "12")
    assert (failures(peer), listed(peer)) == ([], [("2.jpg", "Two"), ("3.jpg", "One")])


@pytest.mark.parametrize("kind", ["copy", "hard"])
@pytest.mark.parametrize(("steps", "wanted"), [(("13", "21"), ("1.jpg", "Two")), (("23", "12"), ("2.jpg", "One"))])
def test_a_twin_brings_its_texts_to_a_name_that_the_other_has_left(site, kind, steps, wanted):
    peer = twins(site, kind)
    for step in steps:
        move(step)
        sync(peer, "scans")
    assert wanted in listed(peer)


def test_a_link_that_may_be_either_is_refused_at_a_leftover_name_too(site):
    peer = twins(site, "hard")
    move("13")
    sync(peer, "scans")
    save("new.jpg", rescan(picture(1))).rename("scans/3.jpg")
    move("21")
    assert "scans/1.jpg" in failures(peer)


def test_the_skipped_rescan_of_a_removed_twin_stays_out_when_it_is_renamed(site):
    peer = twins(site)
    peer.must("remove", "--name", "2.jpg")
    save("scans/2.jpg", rescan(picture(1)))
    sync(peer, "scans")
    move("23")
    for _ in range(2):
        settle(peer, {"scans/3.jpg": UNANSWERED}, "scans")
        assert listed(peer) == [("1.jpg", "One")]
    sync(peer, "scans/3.jpg", "--title", "Two")
    save("scans/3.jpg", rescan(rescan(picture(1))))
    image = sync(peer, "scans", "--replace")["3.jpg"]
    assert [one["id"] for one in peer.catalogue(name="3.jpg")] == [image]


def test_a_removed_twin_that_was_renamed_stays_out_when_the_other_is_rescanned(site):
    peer = twins(site)
    peer.must("remove", "--name", "2.jpg")
    move("23")
    sync(peer, "scans")
    require(listed(peer) == [("1.jpg", "One")], "the rename alone has brought it back")
    save("scans/1.jpg", rescan(picture(1)))
    settle(peer, {"scans/1.jpg": YES, "scans/3.jpg": UNANSWERED}, "scans", "--replace")
    sync(peer, "scans", "--replace")
    assert listed(peer) == [("1.jpg", "One")]


def test_hard_links_that_swap_names_leave_the_texts_with_the_names(site):
    peer = twins(site, "hard")
    move("13", "21", "32")
    assert (failures(peer), listed(peer)) == ([], [("1.jpg", "One"), ("2.jpg", "Two")])


def test_a_removed_name_stays_away_when_twins_swap_names(site):
    peer = twins(site)
    peer.must("remove", "--name", "2.jpg")
    move("13", "21", "32")
    assert (failures(peer), listed(peer)) == ([], [("1.jpg", "One")])


@LINKS
def test_a_removal_holds_although_a_link_to_the_file_was_published(site, kind):
    peer, *_ = site.found(3)
    save("members/anna.jpg", picture(1))
    Path("rows.csv").write_text('file,title\nanna.jpg,"Anna Berg, 4 Mill Lane"\n')
    sync(peer, "members", "--manifest", "rows.csv")
    make(kind, "members/anna.jpg", "album/7.jpg")
    sync(peer, "album", "--title", "A member")
    peer.must("remove", "--name", "anna.jpg")
    sync(peer, "members", "--manifest", "rows.csv")
    assert listed(peer) == [("7.jpg", "A member")]


@LINKS
def test_a_new_photograph_takes_the_texts_although_a_link_to_the_file_was_published(site, kind):
    peer, *_ = site.found(3)
    save("scans/a.jpg", picture(1))
    sync(peer, "scans", "--title", "Wave")
    make(kind, "scans/a.jpg", "album/7.jpg")
    sync(peer, "album", "--title", "Album")
    save("scans/a.jpg", picture(2))
    settle(peer, {"scans/a.jpg": YES}, "scans", "--replace")
    sync(peer, "scans", "--replace")
    assert listed(peer) == [("7.jpg", "Album"), ("a.jpg", "Wave")]


HARD = pytest.mark.parametrize("kind", ["hard", "copy"], ids=["bug", "control"])


def album_first(site, kind):
    peer, *_ = site.found(3)
    save("scans/box/1.jpg", picture(1))
    make(kind, "scans/box/1.jpg", "album/7.jpg")
    sync(peer, "album", "--title", "Album")
    sync(peer, "scans", "--title", "Wave")
    return peer


@LINKS
def test_a_renamed_folder_keeps_its_texts(site, kind):
    peer = album_first(site, kind)
    Path("scans/box").rename("scans/case")
    sync(peer, "scans")
    assert ("case/1.jpg", "Wave") in listed(peer)


@LINKS
def test_renamed_links_in_one_folder_keep_their_texts(site, kind):
    peer, *_ = site.found(3)
    save("scans/box/1.jpg", picture(1))
    make(kind, "scans/box/1.jpg", "scans/selection/7.jpg")
    Path("rows.csv").write_text("file,title\nbox/1.jpg,Wave\nselection/7.jpg,Album\n")
    sync(peer, "scans", "--manifest", "rows.csv", "--jobs", "1")
    Path("scans/box").rename("scans/case")
    Path("scans/selection/7.jpg").unlink(), make(kind, "scans/case/1.jpg", "scans/selection/8.jpg")
    settle(peer, {"scans/case/1.jpg": "=Wave", "scans/selection/8.jpg": UNANSWERED}, "scans")
    sync(peer, "scans")
    assert listed(peer) == [("case/1.jpg", "Wave"), ("selection/8.jpg", "Album")]


@LINKS
def test_a_removal_by_name_follows_a_renamed_file(site, kind):
    peer = album_first(site, kind)
    peer.must("remove", "--name", "box/1.jpg")
    Path("scans/box/1.jpg").rename("scans/box/2.jpg")
    sync(peer, "scans", "--title", "Wave")
    assert listed(peer) == [("7.jpg", "Album")]


@LINKS
def test_a_file_may_be_renamed_after_the_album_was_given_up(site, kind):
    peer = album_first(site, kind)
    peer.must("remove", "--name", "7.jpg")
    Path("album/7.jpg").unlink()
    Path("scans/box").rename("scans/case")
    sync(peer, "scans")
    assert ("case/1.jpg", "Wave") in listed(peer)


def original_first(site, kind):
    peer, *_ = site.found(3)
    save("scans/1.jpg", picture(1))
    sync(peer, "scans", "--title", "Wave")
    make(kind, "scans/1.jpg", "album/box.jpg")
    os.renames("album/box.jpg", "album/box/7.jpg")
    sync(peer, "album", "--title", "Album")
    return peer


@HARD
@pytest.mark.parametrize("fate", ["deleted", "rescanned"])
def test_a_link_may_be_renamed_after_its_original_has_gone(site, kind, fate):
    peer = original_first(site, kind)
    if fate == "deleted":
        shutil.rmtree("scans")
        peer.must("remove", "--name", "1.jpg")
    else:
        save("new.jpg", rescan(picture(1))).rename("scans/1.jpg")
        sync(peer, "scans", "--replace")
    Path("album/box").rename("album/case")
    sync(peer, "album")
    assert ("case/7.jpg", "Album") in listed(peer)


@HARD
def test_a_removal_follows_a_rename_although_the_album_is_synced_first(site, kind):
    peer = original_first(site, kind)
    peer.must("remove", "--name", "1.jpg")
    Path("scans/1.jpg").rename("scans/2.jpg")
    sync(peer, "album")
    sync(peer, "scans", "--title", "Wave")
    assert listed(peer) == [("box/7.jpg", "Album")]


def test_links_that_are_both_renamed_keep_their_own_removals(site):
    peer = original_first(site, "hard")
    peer.must("remove", "--name", "1.jpg")
    Path("scans/1.jpg").rename("scans/2.jpg"), Path("album/box/7.jpg").rename("album/box/8.jpg")
    sync(peer, "scans", "album")
    assert listed(peer) == [("box/8.jpg", "Album")]


@pytest.mark.parametrize("title", ["Wave", "Album"])
def test_links_that_are_both_renamed_keep_their_own_texts(site, title):
    peer = original_first(site, "hard")
    sync(peer, "album", "--title", title)
    Path("scans/1.jpg").rename("scans/2.jpg"), Path("album/box/7.jpg").rename("album/box/8.jpg")
    save("scans/1.jpg", picture(2)), shutil.copy("scans/2.jpg", "scans/copy.jpg")
    sync(peer, "scans", "--replace")
    assert listed(peer) == [("1.jpg", ""), ("2.jpg", "Wave"), ("box/7.jpg", title), ("copy.jpg", "Wave")]


def test_a_link_that_a_sync_has_found_deleted_raises_no_doubt(site):
    peer = original_first(site, "hard")
    shutil.rmtree("scans")
    peer.must("remove", "--name", "1.jpg")
    sync(peer, "album")
    Path("album/box/7.jpg").rename("album/8.jpg")
    sync(peer, "album")
    assert ("8.jpg", "Album") in listed(peer)


def test_a_removal_holds_although_a_new_link_was_taken_for_the_renamed_file(site):
    peer = original_first(site, "hard")
    peer.must("remove", "--name", "1.jpg")
    Path("scans/1.jpg").rename("scans/2.jpg")
    make("hard", "scans/2.jpg", "album/9.jpg")
    settle(peer, {"album/9.jpg": UNANSWERED}, "album")
    assert peer.ask("publish", "scans")["counts"] == {"skipped": 1}
    assert listed(peer) == [("box/7.jpg", "Album")]


def test_a_backup_by_links_does_not_hinder_renames(site):
    peer, *_ = site.found(3)
    save("scans/1.jpg", picture(1))
    sync(peer, "scans", "--title", "Wave")
    make("hard", "scans/1.jpg", "backup/1.jpg")
    for number in (1, 2):
        Path(f"scans/{number}.jpg").rename(f"scans/{number + 1}.jpg")
        sync(peer, "scans")
        peer.must("remove", "--name", f"{number}.jpg")
    assert listed(peer) == [("3.jpg", "Wave")]


@pytest.mark.parametrize("options", [[], ["--title", "Two"]], ids=["plain", "with a title"])
def test_deleting_a_twin_removes_nothing(site, options):
    peer = twins(site)
    Path("scans/2.jpg").unlink()
    sync(peer, "scans", "--replace", *options)
    assert ("2.jpg", "Two") in listed(peer)
