"""`--no-thumbnails` "withdraws an earlier one, also under the file's old names" (docs/commands.md)."""

import shutil
from pathlib import Path

import pytest

from .marks import open_bug, require
from .pictures import picture, rescan, save
from .test_histories_of_files import sync


def served(peer):
    """The names of the listings through which anybody gets a thumbnail."""
    return [one["name"] for one in peer.catalogue() if peer.get(one["id"], "/thumbnail", anonymous=True).status == 200]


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
    assert served(peer) == ["a.jpg"]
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


@open_bug("old-names-keep-serving-a-thumbnail")
def test_no_thumbnail_is_left_of_a_scan_that_the_cache_has_forgotten(site):
    peer, _ = renamed(site)
    save("scans/b.jpg", rescan(picture(1)))
    sync(peer, "scans", "--replace")
    shutil.rmtree(Path.home() / ".cache/mosaic")
    sync(peer, "scans", "--replace", "--no-thumbnails")
    assert served(peer) == []


@open_bug("old-names-keep-serving-a-thumbnail")
def test_no_thumbnail_is_left_of_the_scan_before_a_removed_rescan(site):
    peer, *_ = site.found(3)
    for scan in (picture(1), rescan(picture(1))):
        save("scans/a.jpg", scan)
        sync(peer, "scans")
    peer.must("remove", "scans/a.jpg")
    sync(peer, "scans", "--no-thumbnails")
    assert served(peer) == []
