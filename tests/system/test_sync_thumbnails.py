"""A withdrawn thumbnail stays away, and other pictures keep theirs."""

from pathlib import Path

from .pictures import picture, rescan, save
from .syncs import (
    cache,  # noqa: F401
    sync,
)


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


def test_no_thumbnail_is_left_of_a_file_that_is_skipped(site):
    peer, _ = renamed(site)
    peer.must("remove", "--name", "b.jpg")
    sync(peer, "scans", "--no-thumbnails", "--dry-run")
    assert peer.catalogue() == []
    sync(peer, "scans", "--no-thumbnails")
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
