"""A link counts as a copy, whichever is published first, and also once the original has left its path."""

import json
import os
import shutil
from pathlib import Path

import pytest

from .pictures import picture, rescan, save
from .test_copies_and_links import make
from .test_histories_of_files import listed, sync

HARD = pytest.mark.parametrize("kind", ["hard", "copy"], ids=["bug", "control"])
EITHER = pytest.mark.parametrize("kind", ["hard", "soft", "copy"], ids=["bug-hard", "bug-soft", "control"])


def album_first(site, kind):
    peer, *_ = site.found(3)
    save("scans/box/1.jpg", picture(1))
    make(kind, "scans/box/1.jpg", "album/7.jpg")
    sync(peer, "album", "--title", "Album")
    sync(peer, "scans", "--title", "Wave")
    return peer


@EITHER
def test_a_renamed_folder_keeps_its_texts(site, kind):
    peer = album_first(site, kind)
    Path("scans/box").rename("scans/case")
    sync(peer, "scans")
    assert ("case/1.jpg", "Wave") in listed(peer)


@EITHER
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


def failures(peer, *arguments):
    done = peer.run("publish", *arguments, "--json")
    return [file["file"] for file in json.loads(done.stdout)["files"] if file["status"] == "failed"]


def test_links_that_are_both_renamed_are_refused_if_one_was_removed(site):
    peer = original_first(site, "hard")
    peer.must("remove", "--name", "1.jpg")
    Path("scans/1.jpg").rename("scans/2.jpg"), Path("album/box/7.jpg").rename("album/box/8.jpg")
    assert failures(peer, "scans", "album") == ["scans/2.jpg", "album/box/8.jpg"]
    sync(peer, "album/box/8.jpg", "--name", "box/8.jpg", "--title", "Album")
    assert failures(peer, "scans", "album") == ["scans/2.jpg"]
    assert listed(peer) == [("box/7.jpg", "Album"), ("box/8.jpg", "Album")]


@pytest.mark.parametrize("title", ["Wave", "Album"])
def test_they_are_refused_only_if_it_matters_and_lose_no_texts(site, title):
    peer = original_first(site, "hard")
    sync(peer, "album", "--title", title)
    Path("scans/1.jpg").rename("scans/2.jpg"), Path("album/box/7.jpg").rename("album/box/8.jpg")
    save("scans/1.jpg", picture(2)), shutil.copy("scans/2.jpg", "scans/copy.jpg")
    assert failures(peer, "scans", "--replace") == ([] if title == "Wave" else ["scans/2.jpg"])
    assert ("2.jpg" if title == "Wave" else "1.jpg", "Wave") in listed(peer)


def test_a_link_that_a_sync_has_found_deleted_raises_no_doubt(site):
    peer = original_first(site, "hard")
    shutil.rmtree("scans")
    peer.must("remove", "--name", "1.jpg")
    sync(peer, "album")
    Path("album/box/7.jpg").rename("album/8.jpg")
    sync(peer, "album")
    assert ("8.jpg", "Album") in listed(peer)


def test_a_removal_holds_although_a_new_link_was_taken_for_the_renamed_file(site):
    peer = original_first(site, "hard")
    peer.must("remove", "--name", "1.jpg")
    Path("scans/1.jpg").rename("scans/2.jpg")
    make("hard", "scans/2.jpg", "album/9.jpg")
    sync(peer, "album")
    assert failures(peer, "scans") == ["scans/2.jpg"]
    assert listed(peer) == [("box/7.jpg", "Album")]


def test_a_backup_by_links_does_not_hinder_renames(site):
    peer, *_ = site.found(3)
    save("scans/1.jpg", picture(1))
    sync(peer, "scans", "--title", "Wave")
    make("hard", "scans/1.jpg", "backup/1.jpg")
    for number in (1, 2):
        Path(f"scans/{number}.jpg").rename(f"scans/{number + 1}.jpg")
        sync(peer, "scans")
        peer.must("remove", "--name", f"{number}.jpg")
    assert listed(peer) == [("3.jpg", "Wave")]
