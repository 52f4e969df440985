"""What was removed or withdrawn stays so through renames, rescans and syncs."""

import shutil
import time
from pathlib import Path

from .peers import finish, sure
from .pictures import picture, rescan, save


def test_a_removed_page_stays_removed_when_another_is_rescanned(site):
    peer, other, *_ = site.found(4)
    album = save("albums/album.tif", picture(1), picture(2), picture(3))
    peer.must("remove", peer.ask("publish", "albums")["files"][0]["page_ids"][1])
    save(album, picture(1), picture(2), rescan(picture(3)))
    peer.must("publish", "albums", "--replace")
    assert not other.listings_of(album, "--page", 2)


def test_a_removed_rescan_stays_removed_without_the_cache(site):
    peer, other, *_ = site.found(4)
    file = save("scans/0042.jpg", picture(4))
    first = peer.ask("publish", "scans")["files"][0]["id"]
    save(file, rescan(picture(4)))
    peer.must("publish", "scans")
    peer.must("remove", file)
    peer.must("publish", "scans", "--replace")
    shutil.rmtree(Path.home() / ".cache/mosaic")
    peer.must("publish", "scans", "--replace")
    assert not other.listings_of(file)
    assert other.has(first)


def test_a_renamed_folder_brings_nothing_back(site):
    peer, other, *_ = site.found(4)
    for number in range(3):
        save(f"scans/new/{number}.jpg", picture(number))
    ids = [file["id"] for file in peer.ask("publish", "scans")["files"]]
    peer.must("remove", "scans/new/0.jpg")
    sure(lambda: peer.edit(ids[1], name="new/1.jpg", thumbnail=False))
    Path("scans/new").rename("scans/2026")
    peer.must("publish", "scans")
    assert not other.listings_of("scans/2026/0.jpg")
    assert other.get(ids[1], "/thumbnail").status != 200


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


def test_a_withdrawn_thumbnail_stays_away_from_a_rescan(site):
    peer, other, *_ = site.found(4)
    file = save("scans/0042.jpg", picture(1))
    peer.must("publish", "scans")
    peer.must("publish", "scans", "--no-thumbnails")
    save(file, rescan(picture(1)))
    for options in ([], ["--replace"]):
        peer.must("publish", "scans", *options)
        assert other.run("get", file, "--thumbnail", "small.jpg").returncode != 0
