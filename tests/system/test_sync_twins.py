"""Copies and links hold one picture, and each has its own texts and its own removal."""

from pathlib import Path

import pytest
from end_to_end.advice import UNANSWERED, settle

from .pictures import picture, save
from .syncs import (
    LINKS,
    cache,  # noqa: F401
    listed,
    make,
    sync,
)


@pytest.mark.parametrize("other", [1, 2], ids=["bug", "control"])
def test_two_files_of_one_picture_keep_their_own_texts_when_they_are_renumbered(site, other):
    peer, *_ = site.found(3)
    save("scans/1.jpg", picture(1)), save("scans/3.jpg", picture(other))
    Path("rows.csv").write_text("file,title\n1.jpg,One\n3.jpg,Two\n")
    sync(peer, "scans", "--manifest", "rows.csv")
    Path("scans/3.jpg").rename("scans/4.jpg"), Path("scans/1.jpg").rename("scans/2.jpg")
    save("scans/1.jpg", picture(3)), save("scans/3.jpg", picture(4))
    if other == 1:
        settle(
            peer,
            {"scans/1.jpg": UNANSWERED, "scans/2.jpg": "=One", "scans/3.jpg": UNANSWERED, "scans/4.jpg": "=Two"},
            "scans",
            "--replace",
        )
    sync(peer, "scans", "--replace")
    assert listed(peer) == [("1.jpg", ""), ("2.jpg", "One"), ("3.jpg", ""), ("4.jpg", "Two")]


@LINKS
def test_a_removal_holds_although_a_link_to_the_file_was_published(site, kind):
    peer, *_ = site.found(3)
    save("members/anna.jpg", picture(1))
    Path("rows.csv").write_text('file,title\nanna.jpg,"Anna Berg, 4 Mill Lane"\n')
    sync(peer, "members", "--manifest", "rows.csv")
    make(kind, "members/anna.jpg", "album/7.jpg")
    sync(peer, "album", "--title", "A member")
    peer.must("remove", "--name", "anna.jpg")
    sync(peer, "members", "--manifest", "rows.csv")
    assert listed(peer) == [("7.jpg", "A member")]


def album_first(site, kind):
    peer, *_ = site.found(3)
    save("scans/box/1.jpg", picture(1))
    make(kind, "scans/box/1.jpg", "album/7.jpg")
    sync(peer, "album", "--title", "Album")
    sync(peer, "scans", "--title", "Wave")
    return peer


@LINKS
def test_a_renamed_folder_keeps_its_texts(site, kind):
    peer = album_first(site, kind)
    Path("scans/box").rename("scans/case")
    sync(peer, "scans")
    assert ("case/1.jpg", "Wave") in listed(peer)


@LINKS
def test_a_removal_by_name_follows_a_renamed_file(site, kind):
    peer = album_first(site, kind)
    peer.must("remove", "--name", "box/1.jpg")
    Path("scans/box/1.jpg").rename("scans/box/2.jpg")
    sync(peer, "scans", "--title", "Wave")
    assert listed(peer) == [("7.jpg", "Album")]
