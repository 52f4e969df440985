"""The right files are published, each with its own row of the manifest."""

from pathlib import Path

import pytest

from .marks import open_bug
from .pictures import picture, save


def test_an_argument_in_square_brackets_is_taken_as_it_is(site):
    peer, *_ = site.found(4)
    peer.must("publish", save("a.jpg", picture(1)), "--name", "[Untitled]")
    peer.must("publish", save("b.jpg", picture(2)), "--name", "Untitled")
    peer.must("remove", "--name", "[Untitled]")
    assert [listing["name"] for listing in peer.catalogue()] == ["Untitled"]
    save("[2019]/public.jpg", picture(3))
    peer.run("publish", "[2019]")
    assert peer.listings_of("[2019]/public.jpg")


def test_rows_for_a_linked_subfolder_are_published_or_reported(site):
    peer, *_ = site.found(4)
    save("scans/1.jpg", picture(1))
    linked = save("nas/prints/2.jpg", picture(2))
    Path("scans/prints").symlink_to("../nas/prints")
    Path("scans/catalogue.csv").write_text("file,title\n1.jpg,One\nprints/2.jpg,Two\n")
    sync = peer.run("publish", "scans", "--manifest", "scans/catalogue.csv")
    assert sync.returncode != 0 or peer.listings_of(linked) or "prints" in sync.stdout + sync.stderr


# However a manifest and the names of its files are encoded, each file gets its own texts, whole.


def titles(peer):
    return sorted(listing["title"] for listing in peer.catalogue())


def sheet_with(encoding, title, added, added_as):
    """The words of the command that publishes it."""
    save("scans/a.jpg", picture(1)), save("scans/b.jpg", picture(2))
    rows = f"file,title\r\na.jpg,{title}\r\n".encode(encoding) + f'b.jpg,"{added}"\r\n'.encode(added_as)
    Path("m.csv").write_bytes(rows)
    return "publish", "scans", "--manifest", "m.csv", "--encoding", encoding


@open_bug("manifest-in-two-encodings")
def test_rows_in_two_older_encodings_are_not_garbled(site):
    peer, *_ = site.found(3)
    peer.run(*sheet_with("windows-1252", "Étude", "Dvořák", "windows-1250"))
    assert set(titles(peer)) <= {"Étude", "Dvořák"}


@pytest.mark.parametrize(
    ("encoding", "title", "added"),
    [
        ("windows-1252", "Étude", "JOSÉ\u2019S BAR"),
        ("windows-1250", "Léto", "RÓŻA"),
        ("windows-1250", "Léto", "PĂŞUNE"),
        ("cp874", "ภาพถ่าย", "แดง"),
        ("gbk", "风景", "图1"),
    ],
)
def test_a_sound_row_that_is_also_utf8_is_read_once_confirmed(site, encoding, title, added):
    peer, *_ = site.found(3)
    command = sheet_with(encoding, title, added, encoding)
    done = peer.run(*command)
    assert (titles(peer), added in done.stderr, "--only-encoding" in done.stderr) == ([], True, True)
    peer.must(*command, "--only-encoding")
    assert titles(peer) == sorted([title, added])
