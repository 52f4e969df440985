"""A row that a line break has cut in two is not published with half of its texts."""

from pathlib import Path

import pytest

from .marks import open_bug
from .pictures import picture, save


@pytest.mark.parametrize(
    ("table", "rights"),
    [
        ("file\ttitle\trights\n1.jpg\tA view\nof Delft\tReserved\n", []),
        ("file\ttitle\trights\n1.jpg\tA view\tFree\nfor schools only\n", []),
        ("title\tfile\trights\nA view\nof Delft\t1.jpg\tReserved\n", []),
        ("file,title,rights\n1.jpg,A view\nfirst state, 1831,Reserved\n", []),
        ('file\ttitle\trights\n1.jpg\t"A view\nof Delft"\tReserved\n', ["Reserved"]),
        ("file\ttitle\trights\n1.jpg\tA view\n2.jpg\n", ["CC0", "CC0"]),
    ],
    ids=["middle", "last", "first", "with a comma", "quoted", "short rows"],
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


@open_bug("manifest-row-cut-by-a-line-break")
def test_a_mistyped_row_after_a_short_one_fails_alone(site):
    peer, *_ = site.found(3)
    save("scans/1.jpg", picture(1)), save("scans/2.jpg", picture(2))
    Path("list.csv").write_text("file,title,url,rights\n1.jpg,A\n2.jgp,B,,CC0\n")
    peer.run("publish", "scans", "--manifest", "list.csv")
    assert [listing["title"] for listing in peer.catalogue()] == ["A"]
