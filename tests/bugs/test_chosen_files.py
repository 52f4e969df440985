"""The right files are published, each with its own row of the manifest."""

from pathlib import Path

import pytest

from .marks import open_bug
from .pictures import picture, save


@open_bug("manifest-row-given-to-another-file")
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


@open_bug("manifest-misread-silently")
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


@open_bug("recycle-bins-are-published")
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
