"""A row that a line break has cut in two is not published with half of its texts."""

from pathlib import Path

import pytest

from .pictures import picture, save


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
