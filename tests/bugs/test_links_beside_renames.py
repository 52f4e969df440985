"""A link counts as a copy, whichever is published first, and also once the original has left its path."""

import os
import shutil
from pathlib import Path

import pytest

from .marks import open_bug
from .pictures import picture, rescan, save
from .test_copies_and_links import make
from .test_histories_of_files import listed, sync

HARD_LINK = pytest.param("hard", marks=open_bug("a-hard-link-inherits-the-originals-past"))
HARD = pytest.mark.parametrize("kind", [HARD_LINK, "copy"], ids=["bug", "control"])
SOFT = pytest.mark.parametrize("kind", ["soft", "copy"], ids=["bug", "control"])
EITHER = pytest.mark.parametrize("kind", [HARD_LINK, "soft", "copy"], ids=["bug-hard", "bug-soft", "control"])


def album_first(site, kind):
    peer, *_ = site.found(3)
    save("scans/box/1.jpg", picture(1))
    make(kind, "scans/box/1.jpg", "album/7.jpg")
    sync(peer, "album", "--title", "Album")
    sync(peer, "scans", "--title", "Wave")
    return peer


@SOFT
def test_a_renamed_folder_keeps_its_texts(site, kind):
    peer = album_first(site, kind)
    Path("scans/box").rename("scans/case")
    sync(peer, "scans")
    assert ("case/1.jpg", "Wave") in listed(peer)


@SOFT
def test_so_it_does_with_the_links_in_the_same_folder(site, kind):
    peer, *_ = site.found(3)
    save("scans/box/1.jpg", picture(1))
    make(kind, "scans/box/1.jpg", "scans/selection/7.jpg")
    Path("rows.csv").write_text("file,title\nbox/1.jpg,Wave\nselection/7.jpg,Album\n")
    sync(peer, "scans", "--manifest", "rows.csv", "--jobs", "1")
    Path("scans/box").rename("scans/case")
    Path("scans/selection/7.jpg").unlink(), make(kind, "scans/case/1.jpg", "scans/selection/8.jpg")
    sync(peer, "scans")
    assert ("case/1.jpg", "Wave") in listed(peer)


@EITHER
def test_a_removal_by_name_follows_a_renamed_file(site, kind):
    peer = album_first(site, kind)
    peer.must("remove", "--name", "box/1.jpg")
    Path("scans/box/1.jpg").rename("scans/box/2.jpg")
    sync(peer, "scans", "--title", "Wave")
    assert listed(peer) == [("7.jpg", "Album")]


@EITHER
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
