"""Where a sync cannot tell which picture a text or a removal belongs to, it fails, and hands nothing on."""

import shutil
from pathlib import Path

import pytest

from .marks import open_bug, require
from .pictures import picture, rescan, save


def number(*pictures):
    shutil.rmtree("scans", ignore_errors=True)
    for place, image in enumerate(pictures, 1):
        save(f"scans/{place}.jpg", image)


def publish_with_titles(peer, *pictures):
    number(*pictures)
    ids = [file["id"] for file in peer.ask("publish", "scans")["files"]]
    for place, image_id in enumerate(ids, 1):
        require(peer.edit(image_id, name=f"{place}.jpg", title=f"Picture {place}").status == 200, "the edit failed")
    return ids


def titled(peer):
    return {listing["id"]: listing["title"] for listing in peer.catalogue() if listing["title"]}


@pytest.mark.parametrize("now", [[3, 1.1, 2.1], [2.1], [2, 1.1]], ids=["all", "onto a deleted one", "one"])
def test_a_picture_that_is_rescanned_and_renumbered_gets_no_neighbours_title(site, now):
    peer, *_ = site.found(3)
    first, second = publish_with_titles(peer, picture(1), picture(2))
    number(*(rescan(picture(int(seed))) if seed % 1 else picture(seed) for seed in now))
    for _ in range(2):
        done = peer.run("publish", "scans", "--replace")
        assert titled(peer) == {first: "Picture 1", second: "Picture 2"}
        assert done.returncode == 1 and "scans/1.jpg" in done.stderr and first in done.stderr


def test_a_picture_may_be_deleted_and_another_rescanned_in_one_sync(site):
    peer, *_ = site.found(3)
    publish_with_titles(peer, picture(1), picture(2), picture(3))
    number(rescan(picture(1)), picture(3))
    peer.must("publish", "scans", "--replace")
    assert sorted(listing["title"] for listing in peer.catalogue()) == ["Picture 1", "Picture 3", "Picture 3"]


@pytest.mark.parametrize("answer", ["publish", "remove"])
def test_the_rescan_of_a_removed_picture_is_refused_without_the_cache(site, answer):
    peer, *_ = site.found(3)
    peer.must("remove", *publish_with_titles(peer, picture(1)))
    number(rescan(picture(1)))
    shutil.rmtree(Path.home() / ".cache")
    for _ in range(2):
        assert peer.run("publish", "scans").returncode == 1
        assert not peer.catalogue()
    peer.run(answer, "scans/1.jpg")
    peer.must("publish", "scans")
    assert len(peer.catalogue()) == (answer == "publish")


def test_another_folder_may_use_the_names_of_a_removed_one(site):
    peer, *_ = site.found(3)
    peer.must("remove", *publish_with_titles(peer, picture(1)))
    save("others/1.jpg", picture(2))
    assert peer.ask("publish", "others")["counts"] == {"published": 1}


@open_bug("removed-file-changed-and-moved")
def test_a_withdrawn_thumbnail_stays_away_if_the_rescan_is_saved_elsewhere(site):
    peer, *_ = site.found(3)
    number(picture(1))
    peer.must("publish", "scans", "--no-thumbnails")
    number(picture(2), rescan(picture(1)))
    peer.run("publish", "scans", "--replace")
    rescans = [listing["id"] for listing in peer.catalogue() if listing["name"] == "2.jpg"]
    assert all(peer.get(image_id, "/thumbnail").status == 404 for image_id in rescans)
