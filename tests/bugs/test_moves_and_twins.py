"""A sync tells a picture that has moved from a twin, a rescan and a namesake, and keeps a listing when it cannot."""

import os
from pathlib import Path

import pytest

from .marks import require
from .pictures import picture, rescan, save


def listed(peer):
    return sorted((listing["name"], listing["title"]) for listing in peer.catalogue())


def sync(peer, *arguments):
    return {file["name"]: file["id"] for file in peer.ask("publish", *arguments)["files"]}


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


@pytest.mark.parametrize("promise", ["title", "withdrawal"])
@pytest.mark.parametrize("other", [9, 8], ids=["bug", "control"])
def test_a_file_keeps_its_texts_although_another_file_has_always_had_the_same_picture(site, other, promise):
    """Picture 9 is a placeholder. Nothing moves, and 2.jpg never changes."""
    peer, *_ = site.found(3)
    save("scans/1.jpg", picture(9)), save("scans/2.jpg", picture(other))
    first = sync(peer, "scans")["1.jpg"]
    require(peer.edit(first, name="1.jpg", title="Wave", thumbnail=False).status == 200, "the edit failed")
    save("scans/1.jpg", picture(1))
    new = sync(peer, "scans", "--replace")["1.jpg"]
    if promise == "title":
        assert listed(peer) == [("1.jpg", "Wave"), ("2.jpg", "")]
    else:
        assert peer.get(new, "/thumbnail").status == 404


@pytest.mark.parametrize("name", ["1.jpg", "2.jpg"], ids=["bug", "control"])
def test_removing_a_folder_spares_what_has_since_been_published_from_another(site, name):
    peer, *_ = site.found(3)
    save("inbox/1.jpg", picture(1))
    sync(peer, "inbox", "--title", "Keep")
    os.renames("inbox/1.jpg", "archive/1.jpg")
    sync(peer, "archive")
    save(f"inbox/{name}", picture(2))
    sync(peer, "inbox")
    peer.must("remove", "inbox")
    sync_again = peer.must("publish", "archive")
    assert listed(peer) == [("1.jpg", "Keep")], sync_again.stdout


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
    peer.must("publish", "scans", "--manifest", "rows.csv", "--replace")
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


@pytest.mark.parametrize("is_touched", [True, False], ids=["bug", "control"])
def test_a_file_keeps_its_title_when_its_twin_gets_another_picture(site, is_touched):
    peer, *_ = site.found(3)
    for number in (1, 2):
        sync(peer, save(f"scans/{number}.jpg", picture(9)), "--title", f"Work {number}")
    save("scans/2.jpg", picture(1))
    if is_touched:
        os.utime("scans/1.jpg")
    sync(peer, "scans")
    assert ("1.jpg", "Work 1") in listed(peer)


@pytest.mark.parametrize("cover", [9, 8], ids=["bug", "control"])
def test_a_first_publish_takes_no_texts_from_a_document_in_another_folder(site, cover):
    peer, *_ = site.found(3)
    save("free/x.tif", picture(9), picture(1)), save("other/y.tif", picture(cover), picture(2))
    sync(peer, "free", "--title", "X", "--rights", "CC0")
    sync(peer, "other")
    assert [(one["title"], one["rights"]) for one in peer.catalogue() if one["name"] == "y.tif"] == [("", "")] * 2


@pytest.mark.parametrize("is_rescanned", [True, False], ids=["bug", "control"])
def test_removing_a_folder_takes_the_earlier_scan_of_a_renamed_file(site, is_rescanned):
    peer, *_ = site.found(3)
    save("scans/a.jpg", picture(1))
    sync(peer, "scans")
    Path("scans/a.jpg").rename("scans/b.jpg")
    sync(peer, "scans", "--replace")
    if is_rescanned:
        save("scans/b.jpg", rescan(picture(1)))
    sync(peer, "scans", "--replace")
    peer.must("remove", "scans")
    assert listed(peer) == []


def test_a_twin_keeps_its_texts_when_it_is_replaced_in_a_later_sync(site):
    peer, *_ = site.found(3)
    for number in (1, 2):
        sync(peer, save(f"scans/{number}.jpg", picture(9)), "--title", f"Work {number}")
    save("scans/1.jpg", picture(1))
    sync(peer, "scans")
    sync(peer, "scans", "--replace")
    assert listed(peer) == [("1.jpg", "Work 1"), ("2.jpg", "Work 2")]


def test_renumbered_documents_that_share_a_page_keep_their_titles(site):
    peer, *_ = site.found(3)
    for number in (1, 2):
        sync(peer, save(f"scans/{number}.tif", picture(9), picture(number)), "--title", f"Work {number}")
    Path("scans/2.tif").rename("scans/3.tif"), Path("scans/1.tif").rename("scans/2.tif")
    sync(peer, "scans", "--replace")
    assert listed(peer)[2:] == [("2.tif", "Work 1")] * 2 + [("3.tif", "Work 2")] * 2
