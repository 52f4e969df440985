"""Texts and removals belong to a picture, through any history of renames, rescans and syncs."""

import os
from pathlib import Path

import pytest

from .marks import open_bug, require
from .pictures import picture, rescan, save


def listed(peer):
    return sorted((listing["name"], listing["title"]) for listing in peer.catalogue())


def sync(peer, *arguments):
    return {file["name"]: file["id"] for file in peer.ask("publish", *arguments)["files"] if "name" in file}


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


@pytest.mark.parametrize("other", [1, 2], ids=["bug", "control"])
def test_two_files_of_one_picture_keep_their_own_texts_when_their_folder_is_renamed(site, other):
    peer, *_ = site.found(3)
    save("scans/box/1.jpg", picture(1)), save("scans/box/2.jpg", picture(other))
    Path("rows.csv").write_text("file,title\n1.jpg,One\n2.jpg,Two\n")
    sync(peer, "scans", "--manifest", "rows.csv")
    Path("scans/box").rename("scans/case")
    sync(peer, "scans")
    assert listed(peer)[2:] == [("case/1.jpg", "One"), ("case/2.jpg", "Two")]


@pytest.mark.parametrize("other", [1, 2], ids=["bug", "control"])
def test_two_files_of_one_picture_keep_their_own_texts_when_they_are_renumbered(site, other):
    peer, *_ = site.found(3)
    save("scans/1.jpg", picture(1)), save("scans/3.jpg", picture(other))
    Path("rows.csv").write_text("file,title\n1.jpg,One\n3.jpg,Two\n")
    sync(peer, "scans", "--manifest", "rows.csv")
    Path("scans/3.jpg").rename("scans/4.jpg"), Path("scans/1.jpg").rename("scans/2.jpg")
    save("scans/1.jpg", picture(3)), save("scans/3.jpg", picture(4))
    sync(peer, "scans", "--replace")
    assert listed(peer) == [("1.jpg", ""), ("2.jpg", "One"), ("3.jpg", ""), ("4.jpg", "Two")]


@pytest.mark.parametrize("other", [1, 2], ids=["bug", "control"])
def test_a_listing_removed_by_name_stays_removed_when_its_folder_is_renamed(site, other):
    """The picture is also in the yearbook, under a title that names nobody."""
    peer, *_ = site.found(3)
    save("club/members/anna.jpg", picture(1)), save("club/yearbook/7.jpg", picture(other))
    Path("rows.csv").write_text('file,title\nanna.jpg,"Anna Berg, 4 Mill Lane"\n7.jpg,A member\n')
    sync(peer, "club", "--manifest", "rows.csv")
    peer.must("remove", "--name", "members/anna.jpg")
    sync(peer, "club", "--manifest", "rows.csv")
    require(listed(peer) == [("yearbook/7.jpg", "A member")], "it did not stay removed even so")
    Path("club/members").rename("club/members-2026")
    sync(peer, "club", "--manifest", "rows.csv")
    assert listed(peer) == [("yearbook/7.jpg", "A member")]


@pytest.mark.parametrize("is_tidied", [True, False], ids=["bug", "control"])
def test_a_file_may_be_renamed_back_after_its_leftover_name_was_removed(site, is_tidied):
    peer, *_ = site.found(3)
    save("scans/a.jpg", picture(1))
    sync(peer, "scans", "--title", "Wave")
    Path("scans/a.jpg").rename("scans/b.jpg")
    sync(peer, "scans")
    if is_tidied:
        peer.must("remove", "--name", "a.jpg")
    Path("scans/b.jpg").rename("scans/a.jpg")
    sync(peer, "scans")
    peer.must("remove", "--name", "b.jpg")
    sync(peer, "scans")
    assert listed(peer) == [("a.jpg", "Wave")]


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
    done = peer.run("publish", "scans", "--replace")
    if is_replaced_at_once:
        assert (done.returncode, listed(peer)) == (0, [("1.jpg", ""), ("2.jpg", "Wave")])
    else:
        assert done.returncode == 1 and "scans/1.jpg" in done.stderr and "2.jpg" in done.stderr
        assert [one["id"] for one in peer.catalogue() if one["title"] == "Wave"] == [first]


@pytest.mark.parametrize("last_name", ["c.jpg", "b.jpg"], ids=["bug", "control"])
def test_removing_a_folder_takes_the_earlier_scan_of_a_file_that_was_renamed_since(site, last_name):
    peer, *_ = site.found(3)
    save("scans/a.jpg", picture(1))
    sync(peer, "scans")
    Path("scans/a.jpg").rename("scans/b.jpg")
    sync(peer, "scans", "--replace")
    save("scans/b.jpg", rescan(picture(1)))
    sync(peer, "scans", "--replace")
    Path("scans/b.jpg").rename(f"scans/{last_name}")
    sync(peer, "scans", "--replace")
    peer.must("remove", "scans")
    assert listed(peer) == []


@pytest.mark.parametrize("folder", ["done", "scans"], ids=["bug", "control"])
def test_removing_a_folder_that_was_renamed_takes_its_earlier_scans(site, folder):
    peer, *_ = site.found(3)
    save("scans/a.jpg", picture(1))
    sync(peer, "scans")
    save("scans/a.jpg", rescan(picture(1)))
    sync(peer, "scans")
    Path("scans").rename(folder)
    sync(peer, folder)
    peer.must("remove", folder)
    assert listed(peer) == []


@pytest.mark.parametrize("now", [1, 3], ids=["bug", "control"])
def test_removing_a_folder_takes_the_earlier_scan_of_a_file_that_now_has_a_twin(site, now):
    peer, *_ = site.found(3)
    save("scans/1.jpg", picture(1)), save("scans/2.jpg", picture(2))
    sync(peer, "scans")
    save("scans/2.jpg", picture(now))
    sync(peer, "scans")
    peer.must("remove", "scans", "--jobs", 1)
    assert listed(peer) == []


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


@pytest.mark.parametrize("has_earlier_scan", [True, False], ids=["bug", "control"])
def test_a_removed_listing_stays_removed_although_its_name_has_an_earlier_scan(site, has_earlier_scan):
    """No file changes after the removal, which is the request that the page's "Remove" sends."""
    peer, *_ = site.found(3)
    save("club/yearbook.jpg", rescan(picture(1)))
    if has_earlier_scan:
        save("club/anna.jpg", picture(1))
        sync(peer, "club")
    save("club/anna.jpg", rescan(picture(1)))
    Path("rows.csv").write_text('file,title\nanna.jpg,"Anna Berg, 4 Mill Lane"\nyearbook.jpg,A member\n')
    portrait = sync(peer, "club", "--manifest", "rows.csv")["anna.jpg"]
    require(peer.remove(portrait, name="anna.jpg").body["removed"] == 1, "the removal failed")
    sync(peer, "club", "--manifest", "rows.csv")
    assert [one["title"] for one in peer.get(portrait).body["listings"]] == ["A member"]


def test_twins_that_take_each_others_names_keep_their_own_texts(site):
    peer, *_ = site.found(3)
    save("scans/1.jpg", picture(1)), save("scans/2.jpg", picture(1))
    Path("rows.csv").write_text("file,title\n1.jpg,One\n2.jpg,Two\n")
    sync(peer, "scans", "--manifest", "rows.csv")
    Path("scans/2.jpg").rename("scans/3.jpg"), Path("scans/1.jpg").rename("scans/2.jpg")
    done = peer.run("publish", "scans")
    require({title for _, title in listed(peer)} == {"One", "Two"}, "a title is lost, or a listing has none")
    assert done.returncode == 1 or listed(peer)[1:] == [("2.jpg", "One"), ("3.jpg", "Two")]


def test_a_thumbnail_is_withdrawn_under_the_old_name_too(site):
    peer, *_ = site.found(3)
    save("scans/a.jpg", picture(1))
    sync(peer, "scans")
    Path("scans/a.jpg").rename("scans/b.jpg")
    sync(peer, "scans")
    assert peer.get(sync(peer, "scans", "--no-thumbnails")["b.jpg"], "/thumbnail").status == 404


def test_a_twin_that_was_removed_by_name_stays_removed_when_it_is_renamed_and_rescanned(site):
    peer, *_ = site.found(3)
    save("scans/a.jpg", picture(1)), save("scans/twin.jpg", picture(1))
    sync(peer, "scans")
    peer.must("remove", "--name", "a.jpg")
    save("scans/a.jpg", rescan(picture(1))).rename("scans/b.jpg")
    sync(peer, "scans")
    assert listed(peer) == [("twin.jpg", "")]


@pytest.mark.parametrize(
    "order", ["ba", pytest.param("ab", marks=open_bug("renumbering-gives-each-picture-its-neighbours-texts"))]
)
def test_a_picture_takes_its_texts_to_a_folder_that_is_synced_separately(site, order):
    peer, *_ = site.found(3)
    save("a/1.jpg", picture(1))
    sync(peer, "a", "--name-prefix", "a/", "--title", "Wave")
    os.renames("a/1.jpg", "b/1.jpg"), save("a/1.jpg", picture(2))
    for folder in order:
        sync(peer, folder, "--name-prefix", f"{folder}/", "--replace")
    require([name for name, _ in listed(peer)] == ["a/1.jpg", "b/1.jpg"], "a picture is unlisted, or listed twice")
    require("Wave" in dict(listed(peer)).values(), "the title is lost")
    assert listed(peer) == [("a/1.jpg", ""), ("b/1.jpg", "Wave")]
