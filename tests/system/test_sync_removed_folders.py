"""Removing a folder takes what was published from its files, and no more. In doubt, it fails and says so."""

import os
import shutil
from pathlib import Path

import pytest
from end_to_end.advice import NO, follow, in_doubt, settle
from end_to_end.proxy import BUSY, proxying

from .marks import require
from .peers import command
from .pictures import picture, rescan, save
from .syncs import (
    cache,  # noqa: F401
    listed,
    sync,
)


@pytest.mark.parametrize("last_name", ["c.jpg", "b.jpg"], ids=["bug", "control"])
def test_removing_a_folder_takes_the_earlier_scan_of_a_file_that_was_renamed_since(site, last_name):
    peer, *_ = site.found(3)
    save("scans/a.jpg", picture(1))
    sync(peer, "scans")
    Path("scans/a.jpg").rename("scans/b.jpg")
    sync(peer, "scans", "--replace")
    save("scans/b.jpg", rescan(picture(1)))
    sync(peer, "scans", "--replace")
    Path("scans/b.jpg").rename(f"scans/{last_name}")
    sync(peer, "scans", "--replace")
    peer.must("remove", "scans")
    assert listed(peer) == []


@pytest.mark.parametrize("folder", ["done", "scans"], ids=["bug", "control"])
def test_removing_a_folder_that_was_renamed_takes_its_earlier_scans(site, folder):
    peer, *_ = site.found(3)
    save("scans/a.jpg", picture(1))
    sync(peer, "scans")
    save("scans/a.jpg", rescan(picture(1)))
    sync(peer, "scans")
    Path("scans").rename(folder)
    sync(peer, folder)
    if folder == "done":
        settle(peer, {"done/a.jpg": NO}, folder, command="remove")
    else:
        peer.must("remove", folder)
    assert listed(peer) == []


@pytest.mark.parametrize("now", [1, 3], ids=["bug", "control"])
def test_removing_a_folder_takes_the_earlier_scan_of_a_file_that_now_has_a_twin(site, now):
    peer, *_ = site.found(3)
    save("scans/1.jpg", picture(1)), save("scans/2.jpg", picture(2))
    sync(peer, "scans")
    save("scans/2.jpg", picture(now))
    sync(peer, "scans")
    settle(peer, {"scans/2.jpg": NO}, "scans", "--jobs", 1, command="remove")
    assert listed(peer) == []


@pytest.mark.parametrize("name", ["1.jpg", "2.jpg"], ids=["bug", "control"])
def test_removing_a_folder_spares_what_has_since_been_published_from_another(site, name):
    peer, *_ = site.found(3)
    save("inbox/1.jpg", picture(1))
    sync(peer, "inbox", "--title", "Keep")
    os.renames("inbox/1.jpg", "archive/1.jpg")
    sync(peer, "archive")
    save(f"inbox/{name}", picture(2))
    sync(peer, "inbox")
    peer.must("remove", "inbox")
    sync_again = peer.must("publish", "archive")
    assert listed(peer) == [("1.jpg", "Keep")], sync_again.stdout


@pytest.mark.parametrize("is_rescanned", [True, False], ids=["bug", "control"])
def test_removing_a_folder_takes_the_earlier_scan_of_a_renamed_file(site, is_rescanned):
    peer, *_ = site.found(3)
    save("scans/a.jpg", picture(1))
    sync(peer, "scans")
    Path("scans/a.jpg").rename("scans/b.jpg")
    sync(peer, "scans", "--replace")
    if is_rescanned:
        save("scans/b.jpg", rescan(picture(1)))
    sync(peer, "scans", "--replace")
    peer.must("remove", "scans")
    assert listed(peer) == []


def test_removing_a_folder_removes_what_was_published_from_its_bins(site):
    peer, other, *_ = site.found(4)
    save("share/1.jpg", picture(1))
    preview = "@eaDir/1.jpg/SYNOPHOTO_THUMB_XL.jpg"
    peer.must("publish", save(f"share/{preview}", rescan(picture(1))), "--name", preview)
    save("share/#recycle/moved.jpg", picture(2))
    Path("share/#recycle/broken.jpg").write_text("no picture")
    peer.must("publish", "share", save("elsewhere/moved.jpg", picture(2)))
    peer.must("remove", "share")
    assert [listing["name"] for listing in other.catalogue()] == ["moved.jpg"]


@pytest.mark.parametrize("is_renumbered", [True, False], ids=["bug", "control"])
def test_removing_a_box_spares_the_picture_that_was_taken_out_of_it(site, is_renumbered):
    peer, *_ = site.found(3)
    save("scans/box/1.jpg", picture(1)), save("scans/box/2.jpg", picture(2)), save("scans/box/3.jpg", picture(3))
    peer.must("publish", "scans", "--title", "mine")
    Path("scans/box/1.jpg").rename("scans/keep.jpg")
    if is_renumbered:
        Path("scans/box/2.jpg").rename("scans/box/1.jpg"), Path("scans/box/3.jpg").rename("scans/box/2.jpg")
    peer.run("remove", "scans/box")
    peer.must("publish", "scans")
    assert ("keep.jpg", "mine") in [(one["name"], one["title"]) for one in peer.catalogue()]


@pytest.mark.parametrize("last", ["2.jpg", "3.jpg"], ids=["bug", "control"])
def test_removing_a_batch_spares_the_batch_before(site, last):
    """One file of the second batch has no row, and so was never published."""
    peer, *_ = site.found(3)
    save("scans/1.jpg", picture(1)), save("scans/2.jpg", picture(2))
    peer.must("publish", "scans", "--name-prefix", "box1/")
    Path("scans").rename("box1")
    save("scans/1.jpg", picture(11)), save(f"scans/{last}", picture(12))
    Path("m.csv").write_text("file,title\n1.jpg,Eleven\n")
    peer.must("publish", "scans", "--name-prefix", "box2/", "--manifest", "m.csv")
    require(len(peer.catalogue()) == 3, "three listings")
    peer.run("remove", "scans")
    assert sorted(one["name"] for one in peer.catalogue()) == ["box1/1.jpg", "box1/2.jpg"]


def synced(site, *options):
    peer, *_ = site.found(3)
    save("scans/a.jpg", picture(1))
    save("scans/b.jpg", picture(2))
    peer.must("publish", "scans", *options)
    return peer


def left_after_removal(peer, folder="scans"):
    peer.must("remove", folder)
    return sorted(listing["name"] for listing in peer.catalogue())


def left_after_refusal(peer, name, folder="scans"):
    """It follows the advice."""
    (failed,) = in_doubt(peer, folder, command="remove").values()
    assert f'stays as "{name}"' in failed["message"]
    follow(peer, failed)
    return sorted(listing["name"] for listing in peer.catalogue())


def retouch():
    save("scans/b.jpg", rescan(picture(2)))


def overwrite():
    shutil.copy("scans/a.jpg", "scans/b.jpg")


def renumber():
    shutil.move("scans/b.jpg", "scans/a.jpg")


def swap():
    for old, new in ("ac", "ba", "cb"):
        shutil.move(f"scans/{old}.jpg", f"scans/{new}.jpg")


@pytest.mark.parametrize(("change", "name"), [(retouch, "x/b.jpg"), (overwrite, "x/b.jpg"), (renumber, "x/a.jpg")])
def test_a_file_has_changed_since_the_last_sync(site, change, name):
    peer = synced(site, "--name-prefix", "x/")
    change()
    assert left_after_refusal(peer, name) == []


def test_two_files_have_swapped_names_since_the_last_sync(site):
    peer = synced(site, "--name-prefix", "x/")
    swap()
    assert left_after_removal(peer) == []


def test_a_file_has_changed_and_its_folder_has_moved(site):
    peer = synced(site)
    retouch()
    Path("scans").rename("done")
    assert left_after_refusal(peer, "b.jpg", "done") == []


def test_a_bad_rescan_was_removed_alone(site):
    peer = synced(site, "--name-prefix", "x/")
    retouch()
    peer.must("publish", "scans", "--name-prefix", "x/")
    peer.must("remove", "scans/b.jpg")
    assert left_after_removal(peer) == []


def test_a_removal_that_was_cut_off_is_finished_by_repeating_it(site):
    peer = synced(site)
    retouch()
    peer.must("publish", "scans")
    with proxying(lambda request: BUSY if request.target.startswith("/v1/listings") else request.send_to(peer)) as url:
        command("remove", "scans", "--patience", 1, "--peer", url)
    require(len(peer.catalogue(name="b.jpg")) == 1, "only the earlier scan is left")
    peer.run("remove", "scans")
    assert peer.catalogue() == []


def test_a_changed_file_that_is_given_alone_takes_nothing(site):
    peer = synced(site)
    retouch()
    assert peer.run("remove", "scans/b.jpg").returncode == 1
    assert len(peer.catalogue()) == 2


def test_a_changed_file_spares_a_copy_from_elsewhere(site):
    peer, *_ = site.found(3)
    for file in ("archive/kept.jpg", "scans/b.jpg"):
        peer.must("publish", save(file, picture(2)))
    retouch()
    assert peer.run("remove", "scans").returncode == 1
    assert sorted(listing["name"] for listing in peer.catalogue()) == ["b.jpg", "kept.jpg"]
    assert left_after_refusal(peer, "b.jpg") == ["kept.jpg"]


@pytest.mark.parametrize("name", ['-a "b" $HOME\'s *.jpg', "two\nlines.jpg"], ids=["quotes", "line break"])
def test_the_advice_can_be_pasted_into_a_shell(site, name):
    peer, *_ = site.found(3)
    for file in ("archive/kept.jpg", f"scans/{name}"):
        peer.must("publish", save(file, picture(2)))
    save(f"scans/{name}", rescan(picture(2)))
    assert left_after_refusal(peer, name) == ["kept.jpg"]


def test_the_advice_spares_both_a_copy_and_a_namesake(site):
    peer, *_ = site.found(3)
    for file, seed in (("archive/kept.jpg", 2), ("archive/b.jpg", 3), ("scans/b.jpg", 2)):
        peer.must("publish", save(file, picture(seed)))
    retouch()
    assert left_after_refusal(peer, "b.jpg") == ["b.jpg", "kept.jpg"]
    assert peer.listings_of("archive/b.jpg")


def test_the_advice_spares_a_namesake_from_another_folder(site):
    peer = synced(site)
    save("archive/b.jpg", picture(3))
    peer.must("publish", "archive")
    retouch()
    assert left_after_refusal(peer, "b.jpg") == ["b.jpg"]


def test_a_changed_file_spares_what_has_been_published_from_another_path_since(site):
    peer = synced(site)
    Path("archive").mkdir()
    shutil.move("scans/b.jpg", "archive/b.jpg")
    peer.must("publish", "archive")
    overwrite()
    assert left_after_removal(peer) == ["b.jpg"]


def test_a_path_that_served_for_many_works_takes_only_the_last(site):
    peer, *_ = site.found(3)
    for seed in (1, 2, 3):
        peer.must("publish", save("scans/latest.jpg", picture(seed)), "--name", f"work {seed}")
    assert left_after_removal(peer) == ["work 1", "work 2"]
