"""What was removed stays removed through renames and rescans, and nothing else is skipped."""

import time
from pathlib import Path

import pytest
from end_to_end.advice import NO, UNANSWERED, in_doubt, settle
from PIL import ImageOps

from .marks import open_bug, require
from .peers import finish
from .pictures import detailed, picture, rescan, save
from .syncs import (
    cache,  # noqa: F401
    lay_out,
    listed,
    publish_with_titles,
    sync,
)


@pytest.mark.parametrize("answer", ["publish", "remove"])
def test_the_rescan_of_a_removed_picture_is_skipped_until_it_is_given_alone(site, answer):
    peer, *_ = site.found(3)
    peer.must("remove", *publish_with_titles(peer, picture(1)))
    lay_out(rescan(picture(1)))
    for _ in range(2):
        assert peer.ask("publish", "scans")["counts"] == {"skipped": 1}
        assert not peer.catalogue()
    peer.run(answer, "scans/1.jpg")
    peer.must("publish", "scans")
    assert len(peer.catalogue()) == (answer == "publish")


def test_a_running_sync_does_not_undo_a_removal(site):
    peer, other, *_ = site.found(4)
    for number in range(60):
        save(f"scans/{number:04}.jpg", picture(number).resize((3000, 2250)))
    last = peer.ask("publish", "scans", "--rights", "CC BY")["files"][-1]
    sync = peer.begin("publish", "scans", "--rights", "CC0", "--json")
    time.sleep(0.3)
    other.must("remove", last["id"])
    finish(sync)
    assert not other.listings_of(last["file"])


def test_a_folder_that_is_taken_for_a_bin_is_named(site):
    peer, *_ = site.found(4)
    save("share/1.jpg", picture(1))
    save("share/Recycler/2.jpg", picture(2))
    assert "share/Recycler is left out" in peer.run("publish", "share").stderr


def test_a_damaged_cache_still_keeps_out_the_rescan_of_a_removed_picture(site):
    peer, *_ = site.found(3)
    files = [save("scans/box/withdrawn.jpg", picture(1)), save("scans/kept.jpg", picture(2))]
    peer.must("publish", "scans", "--title", "A title")
    peer.must("remove", files[0])
    for log in Path.home().glob(".cache/mosaic/*"):
        log.write_text(log.read_text().replace("a", "b")[:-9])
    assert peer.ask("publish", "scans")["counts"] == {"skipped": 1, "unchanged": 1}
    for seed, file in enumerate(files, 1):
        save(file, rescan(picture(seed)))
    Path("scans/box").rename("scans/box 1")
    settle(peer, {"scans/box 1/withdrawn.jpg": UNANSWERED}, "scans", "--replace")
    assert [(one["name"], one["title"]) for one in peer.catalogue()] == [("kept.jpg", "A title")]


def test_removing_the_file_as_advised_succeeds(site):
    peer, *_ = site.found(3)
    save("scans/1.jpg", picture(1))
    sync(peer, "scans")
    peer.must("remove", "scans")
    save("scans/1.jpg", rescan(picture(1)))
    assert peer.ask("publish", "scans")["counts"] == {"skipped": 1}
    save("scans/1.jpg", picture(2))
    settle(peer, {"scans/1.jpg": NO}, "scans")
    assert (peer.ask("publish", "scans")["counts"], listed(peer)) == ({"skipped": 1}, [])


@pytest.mark.parametrize("moves", ["folder", "manifest"])
def test_a_removed_name_stays_guarded_after_a_move(site, moves):
    peer, *_ = site.found(3)
    folder, options = save("scans/1.jpg", picture(1)).parent, ["--manifest", "may.csv"] * (moves == "manifest")
    Path("may.csv").write_text("file,listing name\n1.jpg,INV-1\n")
    peer.must("remove", *sync(peer, folder, *options).values())
    if options:
        options[1] = Path("may.csv").rename("june.csv")
    else:
        sync(peer, folder := folder.rename("archive"))
    save(folder / "1.jpg", picture(2))
    in_doubt(peer, folder, *options)
    assert peer.catalogue() == []


@open_bug("unlike-rescan-of-a-removed-picture")
def test_a_removed_pictures_mirrored_detail_is_not_published_under_a_new_name(site):
    peer, *_ = site.found(3)
    file = save("scans/a.jpg", detailed(1))
    sync(peer, "scans")
    whole = detailed(1)
    detail = save("b.jpg", ImageOps.mirror(whole.crop((0, 0, whole.width // 2, whole.height // 2))))
    require(peer.ask("search", detail)["results"][0]["match"] == "copy", "a search knows it")
    peer.must("remove", file)
    file.unlink()
    detail.rename("scans/b.jpg")
    peer.run("publish", "scans")
    assert not peer.catalogue()
