"""A withdrawn thumbnail stays away, and other pictures keep theirs."""

import shutil
from pathlib import Path

import pytest

from .marks import require
from .pictures import picture, rescan, save
from .syncs import (
    LINKS,
    cache,  # noqa: F401
    lay_out,
    listed,
    make,
    sync,
)


def test_a_thumbnail_is_withdrawn_under_the_old_name_too(site):
    peer, *_ = site.found(3)
    save("scans/a.jpg", picture(1))
    sync(peer, "scans")
    Path("scans/a.jpg").rename("scans/b.jpg")
    sync(peer, "scans")
    assert peer.get(sync(peer, "scans", "--no-thumbnails")["b.jpg"], "/thumbnail").status == 404


def test_a_withdrawn_thumbnail_stays_away_if_the_rescan_is_saved_elsewhere(site):
    peer, *_ = site.found(3)
    lay_out(picture(1))
    peer.must("publish", "scans", "--no-thumbnails")
    lay_out(picture(2), rescan(picture(1)))
    peer.run("publish", "scans", "--replace")
    rescans = [listing["id"] for listing in peer.catalogue() if listing["name"] == "2.jpg"]
    assert all(peer.get(image_id, "/thumbnail").status == 404 for image_id in rescans)


@pytest.mark.parametrize(
    "options",
    [["--no-thumbnails"], []],
    ids=["bug", "control"],
)
def test_new_pictures_at_the_old_path_have_thumbnails(site, options):
    peer, *_ = site.found(3)
    save("inbox/1.jpg", picture(1))
    sync(peer, "inbox")
    Path("private").mkdir(), Path("inbox/1.jpg").rename("private/1.jpg")
    sync(peer, "private", *options)
    statuses = []
    for seed in (2, 3):
        save("inbox/1.jpg", picture(seed))
        statuses.append(peer.get(sync(peer, "inbox", "--replace")["1.jpg"], "/thumbnail").status)
    assert statuses == [200, 200]


def test_a_withdrawn_thumbnail_stays_away_from_a_rescan(site):
    peer, other, *_ = site.found(4)
    file = save("scans/0042.jpg", picture(1))
    peer.must("publish", "scans")
    peer.must("publish", "scans", "--no-thumbnails")
    save(file, rescan(picture(1)))
    for options in ([], ["--replace"]):
        peer.must("publish", "scans", *options)
        assert other.run("get", file, "--thumbnail", "small.jpg").returncode != 0


def served(peer):
    """The names of the listings through which anybody gets a thumbnail."""
    return sorted(
        one["name"] for one in peer.catalogue() if peer.get(one["id"], "/thumbnail", anonymous=True).status == 200
    )


def renamed(site):
    peer, *_ = site.found(3)
    save("scans/a.jpg", picture(1))
    sync(peer, "scans", "--replace")
    Path("scans/a.jpg").rename("scans/b.jpg")
    return peer, sync(peer, "scans", "--replace")["b.jpg"]


@pytest.mark.parametrize("is_rescanned", [True, False], ids=["bug", "control"])
def test_no_thumbnail_is_left_of_a_file_that_was_renamed_and_later_rescanned(site, is_rescanned):
    peer, _ = renamed(site)
    if is_rescanned:
        save("scans/b.jpg", rescan(picture(1)))
        sync(peer, "scans", "--replace")
    sync(peer, "scans", "--replace", "--no-thumbnails")
    assert served(peer) == []


@pytest.mark.parametrize("is_edited_first", [True, False], ids=["bug", "control"])
def test_no_thumbnail_is_left_although_the_new_name_had_already_lost_its_own(site, is_edited_first):
    peer, image = renamed(site)
    if is_edited_first:
        require(peer.edit(image, name="b.jpg", thumbnail=False).status == 200, "the edit failed")
    sync(peer, "scans", "--replace", "--no-thumbnails")
    assert served(peer) == []


def test_no_thumbnail_is_left_after_several_renames_and_rescans(site):
    peer, _ = renamed(site)
    scan = picture(1)
    for old, new in ("bc", "cd"):
        scan = rescan(scan)
        save("new.jpg", scan).rename(f"scans/{old}.jpg")
        sync(peer, "scans")
        Path(f"scans/{old}.jpg").rename(f"scans/{new}.jpg")
        sync(peer, "scans")
    sync(peer, "scans/d.jpg", "--no-thumbnails")
    assert served(peer) == []


def test_no_thumbnail_is_left_of_a_file_that_was_renamed_and_rescanned_at_once(site):
    peer, _ = renamed(site)
    save("scans/b.jpg", rescan(picture(1))).rename("scans/c.jpg")
    sync(peer, "scans")
    sync(peer, "scans", "--no-thumbnails")
    assert served(peer) == []


def test_no_thumbnail_is_left_of_a_file_that_is_skipped(site):
    peer, _ = renamed(site)
    peer.must("remove", "--name", "b.jpg")
    sync(peer, "scans", "--no-thumbnails", "--dry-run")
    assert peer.catalogue() == []
    sync(peer, "scans", "--no-thumbnails")
    assert served(peer) == []


def test_other_files_keep_their_thumbnails(site):
    """One is a twin of the earlier scan, and one was at this path before."""
    peer, _ = renamed(site)
    save("scans/a.jpg", picture(2)), save("scans/twin.jpg", picture(2))
    sync(peer, "scans")
    save("scans/a.jpg", rescan(picture(2)))
    sync(peer, "scans/a.jpg", "--no-thumbnails")
    Path("scans/b.jpg").rename("scans/c.jpg")
    sync(peer, "scans")
    assert {"c.jpg", "twin.jpg"} <= set(served(peer))


def test_no_thumbnail_is_left_of_a_scan_that_the_cache_has_forgotten(site):
    peer, _ = renamed(site)
    save("scans/b.jpg", rescan(picture(1)))
    sync(peer, "scans", "--replace")
    sync(peer, "scans", "--replace", "--no-thumbnails")
    assert served(peer) == []


def test_no_thumbnail_is_left_of_the_scan_before_a_removed_rescan(site):
    peer, *_ = site.found(3)
    for scan in (picture(1), rescan(picture(1))):
        save("scans/a.jpg", scan)
        sync(peer, "scans")
    peer.must("remove", "scans/a.jpg")
    sync(peer, "scans", "--no-thumbnails", "--dry-run")
    assert served(peer) == ["a.jpg"]
    sync(peer, "scans", "--no-thumbnails")
    assert served(peer) == []


@pytest.mark.parametrize("second", ["latest.jpg", "other.jpg"], ids=["bug", "control"])
def test_no_thumbnail_for_one_work_spares_the_one_before(site, second):
    peer, *_ = site.found(3)
    peer.must("publish", save("latest.jpg", picture(1)), "--name", "work 1")
    peer.must("publish", save(second, picture(2)), "--name", "work 2", "--no-thumbnails")
    assert served(peer) == ["work 1"]


@pytest.mark.parametrize("first", [1, 11], ids=["bug", "control"])
def test_no_thumbnails_for_one_batch_spares_the_one_before(site, first):
    peer, *_ = site.found(3)
    for number in (1, 2):
        save(f"scans/{number}.jpg", picture(number))
    peer.must("publish", "scans", "--name-prefix", "box1/")
    Path("done").mkdir()
    for number in (1, 2):
        shutil.move(f"scans/{number}.jpg", "done")
    for number in (first, first + 1):
        save(f"scans/{number}.jpg", picture(100 + number))
    peer.must("publish", "scans", "--name-prefix", "box2/", "--no-thumbnails")
    assert served(peer) == ["box1/1.jpg", "box1/2.jpg"]


@pytest.mark.parametrize("newcomer", ["1.jpg", "0.jpg"], ids=["bug", "control"])
def test_no_thumbnail_for_a_newcomer_spares_a_renumbered_picture(site, newcomer):
    peer, *_ = site.found(3)
    save("scans/1.jpg", picture(1))
    peer.must("publish", "scans")
    Path("scans/1.jpg").rename("scans/2.jpg")
    peer.must("publish", save(f"scans/{newcomer}", picture(2)), "--no-thumbnails")
    peer.must("publish", "scans", "--replace")
    assert "2.jpg" in served(peer)


@pytest.mark.parametrize("has_copy", [True, False], ids=["bug", "control"])
def test_a_withdrawn_thumbnail_stays_away_although_a_copy_of_the_folder_was_synced(site, has_copy):
    peer, *_ = site.found(3)
    save("scans/1.jpg", picture(1))
    sync(peer, "scans", "--no-thumbnails", "--title", "Wave")
    if has_copy:
        shutil.copytree("scans", "backup")
        sync(peer, "backup")
    save("scans/1.jpg", rescan(picture(1)))
    new = sync(peer, "scans", "--replace")["1.jpg"]
    assert peer.get(new, "/thumbnail").status == 404, listed(peer)


@LINKS
def test_a_link_without_a_thumbnail_leaves_the_original_its_own(site, kind):
    peer, *_ = site.found(3)
    save("scans/a.jpg", picture(1))
    image = sync(peer, "scans")["a.jpg"]
    make(kind, "scans/a.jpg", "album/7.jpg")
    sync(peer, "album", "--no-thumbnails")
    peer.must("remove", "--name", "7.jpg")
    sync(peer, "scans")
    assert peer.get(image, "/thumbnail").status == 200
