"""A nightly sync skips, as removed, a picture that nobody has removed. It exits with 0."""

from pathlib import Path

import pytest

from .marks import open_bug
from .pictures import picture, rescan, save
from .test_histories_of_files import listed, sync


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
def test_the_rescan_of_a_removed_file_is_skipped_when_it_gets_its_old_name_back(site, is_seen_first):
    peer = renamed(site)
    peer.must("remove", "scans/wave.jpg")
    save("scans/wave.jpg", rescan(picture(1)))
    if is_seen_first:
        sync(peer, "scans", "--replace")
    Path("scans/wave.jpg").rename("scans/scan1.jpg")
    sync(peer, "scans", "--replace")
    assert names(peer) == ["z.jpg"]


def test_a_name_that_was_replaced_once_can_still_be_removed_for_good(site):
    peer = renamed(site)
    for image in (2, 1):
        save("scans/wave.jpg", picture(image))
        sync(peer, "scans/wave.jpg", "--replace")
    peer.must("remove", "--name", "wave.jpg")
    Path("scans/wave.jpg").rename("scans/sea.jpg")
    sync(peer, "scans")
    assert names(peer) == ["scan1.jpg", "z.jpg"]


@open_bug("a-sync-skips-what-nobody-removed")
def test_a_new_picture_is_published_where_one_was_moved_and_removed_between_two_syncs(site):
    peer, *_ = site.found(3)
    save("scans/scan1.jpg", picture(1)), save("scans/z.jpg", picture(9))
    sync(peer, "scans", "--replace")
    Path("scans/scan1.jpg").rename("wave.jpg")
    peer.must("remove", "wave.jpg")
    save("scans/scan1.jpg", picture(2))
    sync(peer, "scans", "--replace")
    assert "scan1.jpg" in names(peer)
