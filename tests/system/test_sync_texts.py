"""Texts belong to a picture, through any history of renames, rescans and syncs."""

import os
import shutil
import time
from pathlib import Path

import numpy as np
import pytest
from end_to_end.advice import YES, follow, in_doubt
from end_to_end.proxy import proxying

from .images import descriptors
from .marks import require
from .peers import command, start, stop, wait_until_ready
from .pictures import picture, rescan, save
from .syncs import (
    cache,  # noqa: F401
    lay_out,
    listed,
    publish_with_titles,
    sync,
)


def titled(peer):
    return {listing["id"]: listing["title"] for listing in peer.catalogue() if listing["title"]}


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


def test_a_sync_after_a_restore_keeps_the_texts_of_the_backup(site):
    peer, *_ = peers = site.found(3)
    save("scans/1.jpg", picture(1))
    peer.must("publish", "scans", "--title", "The Great Wave")
    stop(peers)
    for one in peers:
        shutil.copytree(one.data, f"{one.data}.backup")
    start(peers)
    wait_until_ready(peers)

    Path("scans/1.jpg").rename("scans/2.jpg")
    save("scans/1.jpg", picture(0))
    peer.must("publish", "scans", "--replace")
    save("scans/2.jpg", rescan(picture(1)))
    peer.must("publish", "scans", "--replace")
    titles = {one["name"]: one["title"] for one in peer.catalogue()}
    require(titles == {"1.jpg": "", "2.jpg": "The Great Wave"}, titles)

    stop(peers)
    for one in peers:
        shutil.rmtree(one.data)
        shutil.copytree(f"{one.data}.backup", one.data)
    start(peers)
    wait_until_ready(peers)
    peer.run("publish", "scans", "--replace")
    titled = [one["name"] for one in peer.catalogue() if one["title"] == "The Great Wave"]
    assert titled


def test_an_edit_during_a_move_is_not_lost(site):
    peer, *_ = site.found(3)
    save("scans/a.jpg", picture(1))
    image = sync(peer, "scans", "--title", "Old")["a.jpg"]
    Path("scans/a.jpg").rename("scans/b.jpg")

    def edit_before_the_old_name_ends(request):
        if request.method == "DELETE":
            require(peer.edit(image, name="a.jpg", title="Edited", thumbnail=False).status == 200, "the edit failed")
        return request.send_to(peer)

    with proxying(edit_before_the_old_name_ends) as url:
        assert f"keeps {image}  a.jpg" in command("publish", "scans", "--peer", url).stdout
    assert listed(peer) == [("a.jpg", "Edited"), ("b.jpg", "Old")]
    assert peer.get(image, "/thumbnail").status == 404


@pytest.mark.parametrize("writes", range(5))
def test_a_move_that_broke_off_is_finished_by_the_next_sync(site, writes):
    peer, *_ = site.found(3)
    save("scans/a.tif", picture(1), picture(2))
    first = sync(peer, "scans", "--title", "Book")["a.tif"]
    require(peer.edit(first, name="a.tif", title="Cover").status == 200, "the edit failed")
    Path("scans/a.tif").rename("scans/b.tif")
    allowed, refusal = iter(range(writes)), (401, b'{"error": "unauthorized", "message": "no"}')
    with proxying(lambda one: refusal if one.is_write() and next(allowed, None) is None else one.send_to(peer)) as url:
        require(command("publish", "scans", "--peer", url).returncode == 1, "it did not break off")
    sync(peer, "scans")
    assert listed(peer) == [("b.tif", "Book"), ("b.tif", "Cover")]


def test_renumbered_descriptors_keep_their_texts(site):
    peer, *_ = site.found(3)
    Path("scans").mkdir()
    np.save("scans/1.npy", descriptors(1)), np.save("scans/2.npy", descriptors(2))
    sync(peer, "scans"), sync(peer, "scans/1.npy", "--title", "One")
    Path("scans/2.npy").rename("scans/3.npy"), Path("scans/1.npy").rename("scans/2.npy")
    np.save("scans/1.npy", descriptors(3))
    sync(peer, "scans", "--replace")
    assert listed(peer) == [("1.npy", ""), ("2.npy", "One"), ("3.npy", "")]


@pytest.mark.parametrize("column", ["listing name", "remark"])
def test_the_undo_file_puts_back_what_a_sync_has_overwritten(site, column):
    peer, *_ = site.found(3)
    lay_out(picture(1), picture(2), picture(3))
    Path("rows.csv").write_text(f'file,{column},title\n1.jpg,A,=1+1\n2.jpg,B,"Two, ""2"""\n3.jpg,C,Drei Bäume\n')
    arguments = "scans", "--name-prefix", "x/", "--replace", "--manifest"
    sync(peer, *arguments, "rows.csv", "--rights", "CC0")
    titles = sorted(title for _, title in listed(peer))
    Path("scans/2.jpg").rename("scans/4.jpg"), save("scans/3.jpg", rescan(picture(3)))
    Path("rows.csv").write_text(f"file,{column},title\n1.jpg,A,\n4.jpg,D,Wrong\n3.jpg,C,Wrong\n")
    sync(peer, *arguments, "rows.csv", "--dry-run"), sync(peer, *arguments, "rows.csv")
    (undo,) = Path.home().glob(".local/state/mosaic/undo/*")
    assert '"=' not in undo.read_text() and undo.stat().st_mode & 0o077 == 0
    sync(peer, *arguments, undo)
    assert sorted((one["title"], one["rights"]) for one in peer.catalogue()) == [(title, "CC0") for title in titles]


def test_a_text_that_cannot_be_saved_is_not_overwritten(site, monkeypatch):
    peer, *_ = site.found(3)
    publish_with_titles(peer, picture(1), picture(2))
    Path("scans/2.jpg").rename("scans/4.jpg"), save("scans/3.jpg", picture(3))
    monkeypatch.setenv("XDG_STATE_HOME", os.devnull)
    done = peer.run("publish", "scans", "--title", "New")
    assert (done.returncode, done.stderr.count("XDG_STATE_HOME")) == (1, 2)
    assert listed(peer) == [("1.jpg", "Picture 1"), ("2.jpg", "Picture 2"), ("3.jpg", "New")]


def test_the_undo_file_gives_no_page_the_texts_of_another(site):
    peer, *_ = site.found(3)
    publish_with_titles(peer, picture(1))
    save("scans/album.tif", picture(2), picture(3))
    page = peer.ask("publish", "scans")["files"][1]["page_ids"][1]
    require(peer.edit(page, name="album.tif", title="Verso").status == 200, "the edit failed")
    sync(peer, "scans", "--title", "Wrong")
    (undo,) = Path.home().glob(".local/state/mosaic/undo/*")
    assert f'"Verso","","",{page}' in undo.read_text()
    assert peer.run("publish", "scans", "--manifest", undo).returncode == 1
    assert listed(peer) == [("1.jpg", "Picture 1"), ("album.tif", "Wrong"), ("album.tif", "Wrong")]


def test_a_dry_run_needs_the_token_only_where_it_needs_notes(site, monkeypatch):
    peer, *_ = site.found(3)
    publish_with_titles(peer, picture(1), picture(2))
    save("scans/2.jpg", rescan(picture(2))), save("scans/3.jpg", picture(3))
    words = "publish", "scans", "--title", "", "--dry-run"
    plan = peer.ask(*words)
    monkeypatch.delenv("MOSAIC_TOKEN")
    assert peer.ask(*words) == plan
    done = peer.run(*words, "--replace")
    assert "1 failed, 2 planned" in done.stdout and "MOSAIC_TOKEN" in done.stderr


@pytest.mark.parametrize("name", ['-a "b" $HOME\'s *.jpg', "two\nlines.jpg", os.fsdecode(b"caf\xe9.jpg")], ids=range(3))
def test_the_advice_of_a_sync_can_be_pasted_into_a_shell(site, name):
    peer, *_ = site.found(3)
    save(f"[my scans]/box/{name}", picture(1))
    (listed_as,) = sync(peer, "[my scans]", "--title", "Wave")
    save(f"[my scans]/box/{name}", picture(2))
    (failed,) = in_doubt(peer, "[my scans]", "--replace", "--rights", "[it's $free]").values()
    follow(peer, failed, YES)
    assert [(one["name"], one["title"], one["rights"]) for one in peer.catalogue()] == [
        (listed_as, "Wave", "[it's $free]")
    ]
