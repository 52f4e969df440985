"""A path that held another work before: what is done to the new work must leave that one alone."""

import shutil
from pathlib import Path

import pytest

from .marks import require
from .pictures import picture, save


def served(peer):
    return sorted(one["name"] for one in peer.catalogue() if peer.get(one["id"], "/thumbnail").status == 200)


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
