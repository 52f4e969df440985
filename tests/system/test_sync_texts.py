"""Texts belong to a picture, through any history of renames, rescans and syncs."""

import os
import shutil
import time
from pathlib import Path

import numpy as np
import pytest
from end_to_end.advice import NO, UNANSWERED, YES, follow, in_doubt, settle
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


@pytest.mark.parametrize("taken", ["INV-1", "INV-0"], ids=["bug", "control"])
def test_a_work_keeps_its_texts_when_the_manifest_gives_its_number_to_another(site, taken):
    """No file moves."""
    peer, *_ = site.found(3)
    save("scans/wave.jpg", picture(1))
    Path("rows.csv").write_text("file,listing name\nwave.jpg,INV-1\n")
    sync(peer, "scans", "--manifest", "rows.csv", "--title", "Wave")
    save("scans/new.jpg", picture(2))
    Path("rows.csv").write_text(f"file,listing name\nnew.jpg,{taken}\nwave.jpg,INV-2\n")
    sync(peer, "scans", "--manifest", "rows.csv", "--replace")
    assert {(taken, ""), ("INV-2", "Wave")} <= set(listed(peer))


@pytest.mark.parametrize("numbers", [(2, 1), (3, 4)], ids=["bug", "control"])
def test_two_works_keep_their_texts_when_their_numbers_are_swapped(site, numbers):
    peer, *_ = site.found(3)
    save("scans/a.jpg", picture(1)), save("scans/b.jpg", picture(2))
    Path("rows.csv").write_text("file,listing name,title\na.jpg,INV-1,A\nb.jpg,INV-2,B\n")
    sync(peer, "scans", "--manifest", "rows.csv")
    Path("rows.csv").write_text("file,listing name\na.jpg,INV-{}\nb.jpg,INV-{}\n".format(*numbers))
    sync(peer, "scans", "--manifest", "rows.csv", "--replace", "--jobs", 1)
    assert {(f"INV-{numbers[0]}", "A"), (f"INV-{numbers[1]}", "B")} <= set(listed(peer))


@pytest.mark.parametrize("gap", ["half copied", "no row", "none"], ids=["bug-half-copied", "bug-no-row", "control"])
def test_a_new_picture_takes_no_texts_from_the_one_that_moved_away(site, gap):
    peer, *_ = site.found(3)
    save("scans/1.jpg", picture(1))
    sync(peer, "scans", "--title", "Wave", "--rights", "CC0")
    Path("scans/1.jpg").rename("scans/2.jpg")
    whole = save("scans/1.jpg", picture(2)).read_bytes()
    if gap == "half copied":
        Path("scans/1.jpg").write_bytes(whole[: len(whole) // 2])
    Path("rows.csv").write_text("file,url\n2.jpg,https://example.org/2\n")
    peer.run("publish", "scans", "--replace", *["--manifest", "rows.csv"] * (gap == "no row"))
    require(("2.jpg", "Wave") in listed(peer), "the move was not seen")
    Path("scans/1.jpg").write_bytes(whole)
    sync(peer, "scans", "--replace")
    assert listed(peer) == [("1.jpg", ""), ("2.jpg", "Wave")]


@pytest.mark.parametrize("is_given_alone", [True, False], ids=["bug", "control"])
def test_a_renamed_file_keeps_its_texts_although_it_was_first_published_alone(site, is_given_alone):
    peer, *_ = site.found(3)
    save("scans/1.jpg", picture(1))
    sync(peer, "scans", "--title", "Wave")
    Path("scans/1.jpg").rename("scans/2.jpg")
    if is_given_alone:
        sync(peer, "scans/2.jpg")
    save("scans/1.jpg", picture(2))
    sync(peer, "scans", "--replace")
    assert listed(peer) == [("1.jpg", ""), ("2.jpg", "Wave")]


@pytest.mark.parametrize("newcomer", ["1.jpg", "9.jpg"], ids=["bug", "control"])
def test_a_picture_that_is_renamed_again_brings_its_latest_texts(site, newcomer):
    peer, *_ = site.found(3)
    save("scans/1.jpg", picture(1))
    sync(peer, "scans", "--title", "Wrong")
    Path("scans/1.jpg").rename("scans/2.jpg")
    moved = sync(peer, "scans", "--replace")["2.jpg"]
    require(peer.edit(moved, name="2.jpg", title="Corrected").status == 200, "the edit failed")
    Path("scans/2.jpg").rename("scans/3.jpg"), save(f"scans/{newcomer}", picture(2))
    sync(peer, "scans", "--replace")
    save("scans/2.jpg", picture(3))
    sync(peer, "scans", "--replace")
    assert [one for one in listed(peer) if one[1] and one[0] != "1.jpg"] == [("3.jpg", "Corrected")]


@pytest.mark.parametrize("is_rescanned", [True, False], ids=["bug", "control"])
def test_a_new_picture_takes_no_texts_from_a_name_that_another_left_long_ago(site, is_rescanned):
    """Each step is synced, as the manual asks."""
    peer, *_ = site.found(3)
    save("scans/1.jpg", picture(1))
    sync(peer, "scans", "--title", "Wave", "--rights", "CC0")
    Path("scans/1.jpg").rename("scans/wave.jpg")
    sync(peer, "scans", "--replace")
    if is_rescanned:
        save("scans/wave.jpg", rescan(picture(1)))
        sync(peer, "scans", "--replace")
    save("scans/1.jpg", picture(2))
    sync(peer, "scans", "--replace")
    assert [one for one in listed(peer) if one[1]] == [("wave.jpg", "Wave")]


@pytest.mark.parametrize("is_replaced_at_once", [False, True], ids=["bug", "control"])
def test_a_rescan_that_is_renumbered_before_it_replaces_gives_no_texts_away(site, is_replaced_at_once):
    """Each step is synced, as the manual asks."""
    peer, *_ = site.found(3)
    save("scans/1.jpg", picture(1))
    first = sync(peer, "scans", "--title", "Wave")["1.jpg"]
    save("scans/1.jpg", rescan(picture(1)))
    sync(peer, "scans", *["--replace"] * is_replaced_at_once)
    Path("scans/1.jpg").rename("scans/2.jpg"), save("scans/1.jpg", picture(2))
    if not is_replaced_at_once:
        failed = settle(peer, {"scans/1.jpg": UNANSWERED}, "scans", "--replace")
        assert [one["id"] for one in peer.catalogue() if one["title"] == "Wave"] == [first]
        sync(peer, "scans/2.jpg", "--title", "Wave")
        follow(peer, failed["scans/1.jpg"], NO)
    sync(peer, "scans", "--replace")
    assert listed(peer) == [("1.jpg", ""), ("2.jpg", "Wave")]


@pytest.mark.parametrize("name", ["1.jpg", "2.jpg"], ids=["bug", "control"])
def test_a_replacement_spares_what_has_since_been_published_from_another_folder(site, name):
    peer, *_ = site.found(3)
    save("inbox/1.jpg", picture(1))
    sync(peer, "inbox", "--replace", "--title", "Keep")
    os.renames("inbox/1.jpg", "archive/1.jpg")
    kept = sync(peer, "archive", "--replace")["1.jpg"]
    save(f"inbox/{name}", picture(2))
    sync(peer, "inbox", "--replace")
    sync_again = peer.must("publish", "archive", "--replace")
    assert [one["id"] for one in peer.catalogue() if one["title"] == "Keep"] == [kept], sync_again.stdout


@pytest.mark.parametrize("order", ["ba", "ab"])
def test_a_picture_takes_its_texts_to_a_folder_that_is_synced_separately(site, order):
    peer, *_ = site.found(3)
    save("a/1.jpg", picture(1))
    sync(peer, "a", "--name-prefix", "a/", "--title", "Wave")
    os.renames("a/1.jpg", "b/1.jpg"), save("a/1.jpg", picture(2))
    if order == "ab":
        failed = settle(peer, {"a/1.jpg": UNANSWERED}, "a", "--name-prefix", "a/", "--replace")
        assert "another folder, sync that first" in failed["a/1.jpg"]["message"]
    for folder in "ba":
        sync(peer, folder, "--name-prefix", f"{folder}/", "--replace")
    require([name for name, _ in listed(peer)] == ["a/1.jpg", "b/1.jpg"], "a picture is unlisted, or listed twice")
    require("Wave" in dict(listed(peer)).values(), "the title is lost")
    assert listed(peer) == [("a/1.jpg", ""), ("b/1.jpg", "Wave")]


@pytest.mark.parametrize("synced_between", [True, False], ids=["bug", "control"])
def test_a_rescan_that_first_lay_beside_its_original_takes_over_its_texts(site, synced_between):
    peer, *_ = site.found(3)
    save("scans/1.jpg", picture(1))
    sync(peer, "scans", "--title", "Wave", "--rights", "CC BY 4.0")
    save("scans/1-new.jpg", rescan(picture(1)))
    if synced_between:
        sync(peer, "scans")
    Path("scans/1-new.jpg").replace("scans/1.jpg")
    sync(peer, "scans", "--replace")
    assert ("1.jpg", "Wave") in listed(peer)


@pytest.mark.parametrize("is_cut", [True, False], ids=["bug", "control"])
def test_a_moved_picture_whose_file_fails_keeps_its_listing_and_texts(site, is_cut):
    peer, *_ = site.found(3)
    whole = save("scans/1.jpg", picture(1)).read_bytes()
    sync(peer, "scans", "--title", "Wave")
    save("scans/1.jpg", picture(2))
    Path("scans/2.jpg").write_bytes(whole[: len(whole) // 2] if is_cut else whole)
    peer.run("publish", "scans", "--replace")
    Path("scans/2.jpg").write_bytes(whole)
    sync(peer, "scans", "--replace")
    assert listed(peer) == [("1.jpg", ""), ("2.jpg", "Wave")]


@pytest.mark.parametrize("has_row", [False, True], ids=["bug", "control"])
def test_a_moved_picture_whose_file_is_skipped_stays_listed(site, has_row):
    peer, *_ = site.found(3)
    save("scans/1.jpg", picture(1))
    moved = sync(peer, "scans", "--title", "Wave")["1.jpg"]
    save("scans/1.jpg", picture(2)), save("scans/2.jpg", picture(1))
    Path("rows.csv").write_text("file,rights\n1.jpg,CC0\n" + "2.jpg,CC0\n" * has_row)
    (sync if has_row else in_doubt)(peer, "scans", "--manifest", "rows.csv", "--replace")
    assert [listing["id"] for listing in peer.catalogue() if listing["title"] == "Wave"] == [moved]


@pytest.mark.parametrize("promise", ["title", "withdrawal"])
@pytest.mark.parametrize("is_touched", [False, True], ids=["bug", "control"])
def test_folders_may_be_renumbered_back_again(site, is_touched, promise):
    peer, *_ = site.found(3)
    save("scans/1/p.jpg", picture(1)), save("scans/2/p.jpg", picture(2))
    moved = sync(peer, "scans", "--title", "Old")["2/p.jpg"]
    Path("scans/1").rename("away"), Path("scans/2").rename("scans/1")
    sync(peer, "scans", "--replace")
    require(peer.edit(moved, name="1/p.jpg", title="Edited", thumbnail=False).status == 200, "the edit failed")
    Path("scans/1").rename("scans/2"), save("scans/1/p.jpg", picture(3))
    if is_touched:
        os.utime("scans/2/p.jpg")
    sync(peer, "scans", "--replace")
    if promise == "title":
        assert listed(peer) == [("1/p.jpg", ""), ("2/p.jpg", "Edited")]
    else:
        assert peer.get(moved, "/thumbnail").status == 404


@pytest.mark.parametrize("synced_between", [True, False], ids=["bug", "control"])
def test_a_file_may_be_renamed_back_again(site, synced_between):
    peer, *_ = site.found(3)
    save("scans/a.jpg", picture(1))
    moved = sync(peer, "scans", "--title", "Old")["a.jpg"]
    Path("scans/a.jpg").rename("scans/b.jpg")
    sync(peer, "scans", "--replace")
    require(peer.edit(moved, name="b.jpg", title="Edited").status == 200, "the edit failed")
    Path("scans/b.jpg").rename("scans/a.jpg")
    if synced_between:
        sync(peer, "scans", "--replace")
    save("scans/b.jpg", picture(2))
    sync(peer, "scans", "--replace")
    assert listed(peer) == [("a.jpg", "Edited"), ("b.jpg", "")]


@pytest.mark.parametrize("stray", ["1.jpg", "3.jpg"], ids=["bug", "control"])
def test_a_file_above_the_folder_does_not_take_a_row_of_its_manifest(site, stray):
    peer, *_ = site.found(3)
    save("scans/box/1.jpg", picture(1)), save("scans/box/2.jpg", picture(2)), save(stray, picture(3))
    Path("scans/rows.csv").write_text("file,title\n1.jpg,A\n2.jpg,B\n")
    peer.must("publish", "scans", "--manifest", "scans/rows.csv")
    assert listed(peer) == [("box/1.jpg", "A"), ("box/2.jpg", "B")]


@pytest.mark.parametrize("cover", [9, 8], ids=["bug", "control"])
def test_a_first_publish_takes_no_texts_from_a_document_in_another_folder(site, cover):
    peer, *_ = site.found(3)
    save("free/x.tif", picture(9), picture(1)), save("other/y.tif", picture(cover), picture(2))
    sync(peer, "free", "--title", "X", "--rights", "CC0")
    sync(peer, "other")
    assert [(one["title"], one["rights"]) for one in peer.catalogue() if one["name"] == "y.tif"] == [("", "")] * 2


def test_renumbered_documents_that_share_a_page_keep_their_titles(site):
    peer, *_ = site.found(3)
    for number in (1, 2):
        sync(peer, save(f"scans/{number}.tif", picture(9), picture(number)), "--title", f"Work {number}")
    Path("scans/2.tif").rename("scans/3.tif"), Path("scans/1.tif").rename("scans/2.tif")
    settle(peer, {"scans/2.tif": "Work 1"}, "scans", "--replace")
    sync(peer, "scans", "--replace")
    assert listed(peer) == [("2.tif", "Work 1")] * 2 + [("3.tif", "Work 2")] * 2


def titled(peer):
    return {listing["id"]: listing["title"] for listing in peer.catalogue() if listing["title"]}


@pytest.mark.parametrize("now", [[3, 1.1, 2.1], [2.1], [2, 1.1]], ids=["all", "onto a deleted one", "one"])
def test_a_picture_that_is_rescanned_and_renumbered_gets_no_neighbours_title(site, now):
    peer, *_ = site.found(3)
    first, second = publish_with_titles(peer, picture(1), picture(2))
    lay_out(*(rescan(picture(int(seed))) if seed % 1 else picture(seed) for seed in now))
    for _ in range(2):
        done = peer.run("publish", "scans", "--replace")
        assert titled(peer) == {first: "Picture 1", second: "Picture 2"}
        assert done.returncode == 1 and "scans/1.jpg" in done.stderr and first in done.stderr


def test_a_picture_may_be_deleted_and_another_rescanned_in_one_sync(site):
    peer, *_ = site.found(3)
    publish_with_titles(peer, picture(1), picture(2), picture(3))
    lay_out(rescan(picture(1)), picture(3))
    settle(peer, {"scans/2.jpg": NO}, "scans", "--replace")
    sync(peer, "scans", "--replace")
    assert listed(peer) == [("1.jpg", "Picture 1"), ("2.jpg", "Picture 3")]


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


def test_an_added_page_takes_the_texts_that_all_the_others_have(site):
    peer, *_ = site.found(3)
    save("scans/a.tif", picture(1), picture(2))
    first = sync(peer, "scans", "--rights", "CC0")["a.tif"]
    require(peer.edit(first, name="a.tif", title="Cover").status == 200, "the edit failed")
    save("scans/a.tif", picture(1), rescan(picture(2)), picture(3))
    sync(peer, "scans", "--replace")
    assert sorted((one["title"], one["rights"]) for one in peer.catalogue()) == [("", "CC0")] * 2 + [("Cover", "CC0")]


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
