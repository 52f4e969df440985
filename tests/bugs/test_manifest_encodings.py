"""However a manifest and the names of its files are encoded, each file gets its own texts, whole."""

import os
from functools import partial
from pathlib import Path
from unicodedata import normalize

import pytest

from .pictures import picture, save

composed = partial(normalize, "NFC")
decomposed = partial(normalize, "NFD")


def from_old_windows(name):
    return os.fsdecode(name.encode("windows-1252"))


def titles(peer):
    return sorted(listing["title"] for listing in peer.catalogue())


@pytest.mark.parametrize(("encoding", "title"), [("windows-1255", "ירושלים"), ("windows-1258", "Café in Hanoi")])
def test_the_last_letter_needs_no_line_break_after_it(site, encoding, title):
    peer, *_ = site.found(3)
    save("scans/a.jpg", picture(1))
    Path("m.csv").write_bytes(f"file,title\r\na.jpg,{title}".encode(encoding))
    peer.must("publish", "scans", "--manifest", "m.csv", "--encoding", encoding)
    assert titles(peer) == [title]


@pytest.mark.parametrize(
    ("saved_as", "given", "title", "is_read"),
    [
        ("cp1252", "latin1", "Monet\u2019s garden", False),
        ("cp1252", "latin1", "Étude à 5 £", True),
        ("cp932", "Shift_JIS", "神奈川沖浪裏 ~1831", True),
    ],
)
def test_an_everyday_name_of_an_encoding_changes_no_text(site, saved_as, given, title, is_read):
    peer, *_ = site.found(3)
    save("scans/a.jpg", picture(1))
    Path("m.csv").write_bytes(f"file,title\r\na.jpg,{title}\r\n".encode(saved_as))
    done = peer.run("publish", "scans", "--manifest", "m.csv", "--encoding", given)
    assert (titles(peer), "line 2" in done.stderr) == (([title], False) if is_read else ([], True))


@pytest.mark.parametrize("manifest", ["museum/all.csv", "all.csv"])
@pytest.mark.parametrize(
    ("on_disk", "in_rows"),
    [(decomposed, decomposed), (decomposed, composed), (composed, decomposed), (from_old_windows, composed)],
    ids=["mac", "typed", "copied from a mac", "old windows"],
)
def test_a_row_with_accents_does_not_go_to_a_namesake(site, on_disk, in_rows, manifest):
    peer, *_ = site.found(3)
    for seed, name in enumerate(["Café.jpg", "prints/Café.jpg", "prints/Noël.jpg", "Zürich/Plän.jpg"]):
        save(on_disk(f"museum/{name}"), picture(seed))
    rows = "file,title\nCafé.jpg,Not given\nprints/Noël.jpg,Snow\nZürich/Plän.jpg,Not given\n"
    Path(manifest).write_text(in_rows(rows))
    done = peer.run("publish", "museum/prints", "--manifest", manifest)
    assert (titles(peer), done.returncode) == (["Snow"], 0)


def test_a_row_does_not_go_to_a_file_whose_name_only_looks_the_same(site):
    peer, *_ = site.found(3)
    save(composed("scans/Café.jpg"), picture(1))
    other = save(decomposed("scans/Café.jpg"), picture(2))
    Path("scans/all.csv").write_text(composed("file,title\nCafé.jpg,Ours\n"))
    peer.run("publish", other, "--manifest", "scans/all.csv")
    assert titles(peer) == []


def test_a_row_that_fits_two_spellings_is_refused(site):
    peer, *_ = site.found(3)
    save(from_old_windows("scans/Café.jpg"), picture(1))
    save(decomposed("scans/Café.jpg"), picture(2))
    Path("scans/all.csv").write_text(composed("file,title\nCafé.jpg,Ours\n"))
    done = peer.run("publish", "scans", "--manifest", "scans/all.csv")
    assert titles(peer) == []
    assert "rename one" in done.stdout + done.stderr


def sheet_with(encoding, title, added, added_as):
    """The words of the command that publishes it."""
    save("scans/a.jpg", picture(1)), save("scans/b.jpg", picture(2))
    rows = f"file,title\r\na.jpg,{title}\r\n".encode(encoding) + f'b.jpg,"{added}"\r\n'.encode(added_as)
    Path("m.csv").write_bytes(rows)
    return "publish", "scans", "--manifest", "m.csv", "--encoding", encoding


@pytest.mark.parametrize(
    ("encoding", "title", "added"),
    [
        ("windows-1252", "Étude", "Café"),
        ("windows-1251", "Утро", "Вечер"),
        ("gbk", "风景", "北京"),
        ("gbk", "风景", "Москва"),
    ],
)
def test_rows_in_two_encodings_are_refused(site, encoding, title, added):
    peer, *_ = site.found(3)
    done = peer.run(*sheet_with(encoding, title, added, "utf-8"))
    assert (titles(peer), "line 3" in done.stderr, added in done.stderr) == ([], True, True)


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


def test_a_row_that_is_only_in_part_utf8_is_read(site):
    peer, *_ = site.found(3)
    peer.must(*sheet_with("windows-1252", "Étude", "„Hand, Fuß“", "windows-1252"))
    assert titles(peer) == ["Étude", "„Hand, Fuß“"]
