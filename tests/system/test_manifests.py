"""The right files are published, each with its own row of the manifest."""

import os
from functools import partial
from pathlib import Path
from unicodedata import normalize

import pytest

from .marks import open_bug
from .pictures import picture, save


def test_a_row_does_not_go_to_a_namesake_in_a_subfolder(site):
    peer, *_ = site.found(4)
    for number, name in enumerate(("0001.jpg", "0002.jpg", "loans/0001.jpg", "loans/0007.jpg", "prints/0002.jpg")):
        save(f"scans/{name}", picture(number))
    Path("scans/catalogue.csv").write_text(
        "file,title,rights\n0001.jpg,The Great Wave,CC0\n0002.jpg,Red Fuji,CC0\n"
        "loans/0007.jpg,A loan,All rights reserved\nprints/0002.jpg,A print,CC BY-NC\n"
    )
    for folder in ("loans", "prints"):
        peer.run("publish", f"scans/{folder}", "--name-prefix", f"{folder}/", "--manifest", "scans/catalogue.csv")
    assert not peer.listings_of("scans/loans/0001.jpg")
    assert [listing["title"] for listing in peer.listings_of("scans/prints/0002.jpg")] == ["A print"]


@pytest.mark.parametrize(
    ("rows", "options", "meant"),
    [
        (
            "1.jpg,Café Müller,,© Museum\n2.jpg,Two,,CC0",
            ["--encoding", "windows-1252"],
            ("Café Müller", "", "© Museum"),
        ),
        (
            "1.jpg,The Wave, first state,https://example.org/1,\n2.jpg,Two,,CC0",
            [],
            ("The Wave, first state", "https://example.org/1", ""),
        ),
        (
            '1.jpg,"The Wave,https://example.org/1,All rights reserved\n2.jpg,Print 12",https://example.org/2,CC0',
            [],
            ("The Wave", "https://example.org/1", "All rights reserved"),
        ),
    ],
    ids=["UTF-8 said to be windows-1252", "an empty fifth cell", "an unclosed quote before an inch mark"],
)
def test_a_faulty_manifest_is_refused_or_read_as_meant(site, rows, options, meant):
    peer, *_ = site.found(3)
    for number in (1, 2):
        save(f"scans/{number}.jpg", picture(number))
    Path("catalogue.csv").write_text(f"file,title,url,rights\n{rows}\n", "utf-8")
    sync = peer.run("publish", "scans", "--manifest", "catalogue.csv", *options)
    texts = [(listing["title"], listing["url"], listing["rights"]) for listing in peer.listings_of("scans/1.jpg")]
    assert texts == [meant] or (not texts and sync.returncode != 0)


def test_recycle_bins_are_left_out_unless_they_are_named(site):
    peer, *_ = site.found(4)
    kept = ["kept.jpg", "#1 box/kept.jpg", "@home/kept.jpg", "recycle/kept.jpg"]
    for number, name in enumerate(kept, 10):
        save(f"share/{name}", picture(number))
    for number, folder in enumerate(["#recycle", "@Recycle", "$RECYCLE.BIN/S-1-5-21", "@eaDir/deleted.jpg"], 1):
        save(f"share/{folder}/deleted.jpg", picture(number))
    peer.must("publish", "share")
    assert sorted(listing["name"] for listing in peer.catalogue()) == sorted(kept)
    peer.must("publish", "share/#recycle")
    assert peer.catalogue(name="deleted.jpg")


def test_an_argument_in_square_brackets_is_taken_as_it_is(site):
    peer, *_ = site.found(4)
    peer.must("publish", save("a.jpg", picture(1)), "--name", "[Untitled]")
    peer.must("publish", save("b.jpg", picture(2)), "--name", "Untitled")
    peer.must("remove", "--name", "[Untitled]")
    assert [listing["name"] for listing in peer.catalogue()] == ["Untitled"]
    save("[2019]/public.jpg", picture(3))
    peer.run("publish", "[2019]")
    assert peer.listings_of("[2019]/public.jpg")


def test_two_exports_in_one_manifest_do_not_swap_columns(site):
    peer, *_ = site.found(4)
    for number in (1, 2):
        save(f"scans/{number}.jpg", picture(number))
    peer.must("publish", "scans/2.jpg", "--title", "Red Fuji", "--rights", "Reserved")
    Path("scans/all.csv").write_text("file,title,rights\n1.jpg,Wave,CC0\nfile,rights,title\n2.jpg,Reserved,Red Fuji\n")
    peer.run("publish", "scans", "--manifest", "scans/all.csv")
    assert [(one["title"], one["rights"]) for one in peer.listings_of("scans/2.jpg")] == [("Red Fuji", "Reserved")]


def test_the_row_of_a_deleted_file_does_not_go_to_a_namesake(site):
    peer, *_ = site.found(4)
    deleted, loan = save("scans/0001.jpg", picture(1)), save("scans/loans/0001.jpg", picture(2))
    Path("scans/catalogue.csv").write_text("file,title\n0001.jpg,The Wave\nloans/0001.jpg,A loan\n")
    peer.must("publish", "scans", "--manifest", "scans/catalogue.csv")
    deleted.unlink()
    peer.run("publish", "scans", "--manifest", "scans/catalogue.csv")
    assert [listing["title"] for listing in peer.listings_of(loan)] == ["A loan"]


def test_rows_for_a_linked_subfolder_are_published_or_reported(site):
    peer, *_ = site.found(4)
    save("scans/1.jpg", picture(1))
    linked = save("nas/prints/2.jpg", picture(2))
    Path("scans/prints").symlink_to("../nas/prints")
    Path("scans/catalogue.csv").write_text("file,title\n1.jpg,One\nprints/2.jpg,Two\n")
    sync = peer.run("publish", "scans", "--manifest", "scans/catalogue.csv")
    assert sync.returncode != 0 or peer.listings_of(linked) or "prints" in sync.stdout + sync.stderr


@pytest.mark.parametrize("manifest", ["catalogue.csv", "Downloads/catalogue.csv"])
@pytest.mark.parametrize("given", ["scans", "scans/loans/0001.jpg"])
def test_the_row_of_a_deleted_file_yields_wherever_the_manifest_is(site, manifest, given):
    peer, *_ = site.found(3)
    loan = save("scans/loans/0001.jpg", picture(2))
    Path("Downloads").mkdir()
    Path(manifest).write_text("file,title\n0001.jpg,The Wave\nloans/0001.jpg,A loan\n")
    peer.run("publish", given, "--manifest", manifest)
    assert [listing["title"] for listing in peer.listings_of(loan)] == ["A loan"]


# A row that a line break has cut in two is not published with half of its texts.


@pytest.mark.parametrize(
    ("table", "rights"),
    [
        ("file\ttitle\trights\n1.jpg\tA view\nof Delft\tReserved\n", []),
        ("file\ttitle\trights\n1.jpg\tA view\tFree\nfor schools only\n", []),
        ("title\tfile\trights\nA view\nof Delft\t1.jpg\tReserved\n", []),
        ("file,title,rights\n1.jpg,A view\nfirst state, 1831,Reserved\n", []),
        ("file,title,rights\n1.jpg,A view,Free\nfor schools, clubs, museums\n", []),
        ('file\ttitle\trights\n1.jpg\t"A view\nof Delft"\tReserved\n', ["Reserved"]),
        ("file\ttitle\trights\n1.jpg\tA view\n2.jpg\n", ["CC0", "CC0"]),
    ],
    ids=["middle", "last", "first", "with a comma", "last with commas", "quoted", "short rows"],
)
def test_a_line_break_in_a_text(site, table, rights):
    peer, *_ = site.found(3)
    save("scans/1.jpg", picture(1)), save("scans/2.jpg", picture(2))
    Path("list.tsv").write_text(table)
    done = peer.run("publish", "scans", "--manifest", "list.tsv", "--rights", "CC0")
    assert [listing["rights"] for listing in peer.catalogue()] == rights
    assert ("lines 2 and 3" in done.stderr) == (not rights)


def test_a_short_row_may_name_a_picture_without_an_ending(site):
    peer, *_ = site.found(3)
    save("scans/1.jpg", picture(1)), save("scans/2.jpg", picture(2)).rename("scans/scan0002")
    Path("list.csv").write_text("file,title,url,rights\n1.jpg,A\nscan0002,B\n")
    peer.run("publish", "scans", "--manifest", "list.csv")
    assert sorted(listing["title"] for listing in peer.catalogue()) == ["A", "B"]


@pytest.mark.parametrize(
    ("rows", "titles"),
    [
        ("1.jpg,A\n2.jgp,B,,CC0", ["C"]),
        ("1.jpg,A,,\n,No picture,,CC0", ["A", "C"]),
        ("1.jpg,A,,\nBox 2,,,", ["A", "C"]),
        ("1.jpg,A,,\nmissing.pdf,B,,CC0", ["A", "C"]),
    ],
    ids=["mistyped after a short row", "empty", "subheading", "missing document"],
)
def test_a_row_without_a_file_stops_only_the_row_that_it_may_belong_to(site, rows, titles):
    peer, *_ = site.found(3)
    for number in (1, 2, 3):
        save(f"scans/{number}.jpg", picture(number))
    Path("list.csv").write_text(f"file,title,url,rights\n{rows}\n3.jpg,C,,\n")
    done = peer.run("publish", "scans", "--manifest", "list.csv")
    assert (done.returncode, sorted(listing["title"] for listing in peer.catalogue())) == (1, titles)
    assert ("lines 2 and 3" in done.stderr) == ("A" not in titles)


# However a manifest and the names of its files are encoded, each file gets its own texts, whole.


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


def test_a_row_that_is_only_in_part_utf8_is_read(site):
    peer, *_ = site.found(3)
    peer.must(*sheet_with("windows-1252", "Étude", "„Hand, Fuß“", "windows-1252"))
    assert titles(peer) == ["Étude", "„Hand, Fuß“"]
