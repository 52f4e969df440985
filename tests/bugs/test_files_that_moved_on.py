"""What a sync knows of a file that has another name or place by now, and of the one that follows it."""

import os
import time
from pathlib import Path

import pytest

from .marks import open_bug, require
from .pictures import detailed, picture, save
from .test_histories_of_files import listed, sync

PAGES = 24


def seconds(action):
    start = time.monotonic()
    action()
    return time.monotonic() - start


@pytest.mark.parametrize("place", ["inbox/scan.tif", "inbox/other.tif"], ids=["bug", "control"])
def test_a_moved_document_is_published_soon(site, place):
    peer, *_ = site.found(3)
    save("inbox/scan.tif", *map(picture, range(PAGES)))
    first = seconds(lambda: sync(peer, "inbox", "--title", "Book"))
    Path("archive").mkdir(), Path("inbox/scan.tif").rename("archive/book.tif")
    save(place, *map(picture, range(100, 100 + PAGES)))
    again = seconds(lambda: sync(peer, "archive"))
    assert again < 5 * first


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
    sync(peer, "club/members-2026/anna.jpg", "--title", "Anna Berg")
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
    require(("box/1.jpg", "Wave") in listed(peer), "the old name was lost")
    assert ("case/1.jpg", "Wave") in listed(peer)


@pytest.mark.parametrize(
    "options",
    [pytest.param(["--no-thumbnails"], marks=open_bug("later-pictures-at-a-path-lose-their-thumbnails")), []],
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


@pytest.mark.parametrize("name", ["inv-1.tif", "a.tif"], ids=["bug", "control"])
def test_a_rotten_tiff_fails_although_it_was_renamed(site, name):
    peer, *_ = site.found(3)
    file = save("scans/a.tif", detailed(1))
    Path("rows.csv").write_text("file,listing name\na.tif,INV-1\n")
    sound = sync(peer, "scans", "--manifest", "rows.csv")["INV-1"]
    before, whole = file.stat(), file.read_bytes()
    file.write_bytes(whole[:200_000] + bytes(4096) + whole[204_096:])
    os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
    file.rename(f"scans/{name}")
    Path("rows.csv").write_text(f"file,listing name\n{name},INV-1\n")
    done = peer.run("publish", "scans", "--manifest", "rows.csv", "--replace")
    assert (done.returncode, [one["id"] for one in peer.catalogue()]) == (1, [sound])
