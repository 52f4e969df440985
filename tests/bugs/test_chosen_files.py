"""The right files are published, each with its own row of the manifest."""

from pathlib import Path

import pytest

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
