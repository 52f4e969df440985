"""Two files hold one picture, and each keeps its own texts and its own removal."""

import json
from pathlib import Path

import pytest

from .marks import open_bug, require
from .pictures import picture, rescan, save
from .test_copies_and_links import make
from .test_histories_of_files import listed, sync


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


def test_renumbered_twins_have_their_texts_once_the_advice_is_followed(site):
    peer = twins(site)
    move("23", "12")
    assert failures(peer) == ["scans/2.jpg"]
    sync(peer, "scans/2.jpg", "--title", "One")
    assert failures(peer) == []
    assert listed(peer)[1:] == [("2.jpg", "One"), ("3.jpg", "Two")]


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
        sync(peer, "scans")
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
    sync(peer, "scans", "--replace")
    sync(peer, "scans", "--replace")
    assert listed(peer) == [("1.jpg", "One")]


@open_bug("twins-that-swap-paths")
def test_hard_links_that_swap_names_keep_their_own_texts(site):
    peer = twins(site, "hard")
    move("13", "21", "32")
    assert failures(peer) or listed(peer) == [("1.jpg", "Two"), ("2.jpg", "One")]


@open_bug("twins-that-swap-paths")
def test_twins_may_swap_names_after_one_was_removed(site):
    peer = twins(site)
    peer.must("remove", "--name", "2.jpg")
    move("13", "21", "32")
    assert failures(peer) or ("2.jpg", "One") in listed(peer)
