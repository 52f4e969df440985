"""A sync loses no picture that its folder still shows, and brings back none that was removed."""

import shutil
from pathlib import Path

import pytest

from .pictures import picture, rescan, save


def cache():
    return Path.home() / ".cache/mosaic"


def renumber(peer, seeds, *options):
    files = [save(f"scans/{place}.jpg", picture(seed)) for place, seed in enumerate(seeds)]
    peer.must("publish", "scans", "--replace", *options)
    return files


def names_of(peer, files):
    return [[listing["name"] for listing in peer.listings_of(file)] for file in files]


@pytest.mark.parametrize("at_once", [True, False])
def test_a_picture_that_was_put_back_survives_renumbering(site, at_once):
    peer, other, *_ = site.found(4)
    (file,) = renumber(peer, [1])
    peer.must("remove", file)
    peer.must("publish", file)
    if not at_once:
        renumber(peer, [2])
    assert names_of(other, renumber(peer, [2, 1])) == [["0.jpg"], ["1.jpg"]]
    peer.must("remove", "scans/1.jpg")
    assert not other.listings_of(renumber(peer, [2, 3, 1])[2])


def test_a_folder_that_was_put_back_is_synced_under_a_new_prefix(site):
    peer, *_ = site.found(4)
    save("scans/1.jpg", picture(1))
    peer.must("publish", "scans")
    peer.must("remove", "scans")
    peer.must("publish", "scans", "--force")
    peer.must("publish", "scans", "--name-prefix", "2026/")
    assert peer.catalogue(name="2026/1.jpg")


@pytest.mark.parametrize("has_cache", [True, False])
def test_every_picture_of_the_folder_is_found_after_renumbering_back(site, has_cache):
    peer, other, *_ = site.found(4)
    prefix = "" if has_cache else "x/"
    for seeds in ([1, 2, 3], [4, 1, 2, 3], [1, 2, 3, 5], [6, 1, 2, 3]):
        if not has_cache:
            shutil.rmtree(cache(), ignore_errors=True)
        files = renumber(peer, seeds, "--name-prefix", prefix)
        assert names_of(other, files) == [[prefix + file.name] for file in files]


def test_a_picture_that_two_files_held_moves_to_a_third(site):
    peer, other, *_ = site.found(4)
    renumber(peer, [1, 1])
    renumber(peer, [2, 3])
    assert other.listings_of(renumber(peer, [2, 3, 1])[2])


def test_a_removed_name_stays_removed_while_its_picture_has_another(site):
    peer, other, *_ = site.found(4)
    renumber(peer, [1, 1])
    peer.must("remove", "--name", "1.jpg")
    assert names_of(other, renumber(peer, [1, 1])) == [["0.jpg"], ["0.jpg"]]


def test_a_removed_page_stays_removed_when_the_sync_is_repeated(site):
    peer, other, *_ = site.found(4)
    album = save("albums/a.tif", picture(1), picture(2), picture(3))
    peer.must("remove", peer.ask("publish", "albums")["files"][0]["page_ids"][1])
    save(album, *(rescan(picture(n)) for n in (1, 2, 3)))
    for _ in range(2):
        peer.must("publish", "albums")
    assert not other.listings_of(album, "--page", 2)


def test_a_removed_document_stays_removed_when_rescanned_with_a_page_more(site):
    peer, other, *_ = site.found(4)
    album = save("albums/a.tif", picture(1), picture(2))
    peer.must("publish", "albums")
    peer.must("remove", album)
    save(album, *(rescan(picture(n)) for n in (1, 2, 3)))
    for _ in range(2):
        peer.must("publish", "albums")
        assert not other.listings_of(album, "--page", 2)


def test_a_rescan_stays_removed_with_the_cache_of_the_last_release(site):
    peer, other, *_ = site.found(4)
    (file,) = renumber(peer, [1])
    # That release wrote only the image's origin, and the file's fingerprint with the id.
    (log,) = cache().iterdir()
    _, origin, *_, acknowledged = log.read_text().splitlines(keepends=True)
    log.write_text(origin + acknowledged)
    peer.must("remove", file)
    save(file, rescan(picture(1)))
    peer.must("publish", "scans")
    assert not other.listings_of(file)


def test_a_sync_without_the_cache_keeps_the_pages_that_a_file_has_lost(site):
    peer, *_ = site.found(4)
    album = save("albums/a.tif", picture(1), picture(2), picture(3))
    peer.must("publish", "albums", "--name-prefix", "x/")
    shutil.rmtree(cache())
    save(album, picture(1))
    for _ in range(2):
        peer.must("publish", "albums", "--name-prefix", "x/", "--replace")
        assert len(peer.catalogue(name="x/a.tif")) == 3


def test_removing_a_folder_removes_what_was_published_from_its_bins(site):
    peer, other, *_ = site.found(4)
    save("share/1.jpg", picture(1))
    preview = "@eaDir/1.jpg/SYNOPHOTO_THUMB_XL.jpg"
    peer.must("publish", save(f"share/{preview}", rescan(picture(1))), "--name", preview)
    save("share/#recycle/moved.jpg", picture(2))
    Path("share/#recycle/broken.jpg").write_text("no picture")
    peer.must("publish", "share", save("elsewhere/moved.jpg", picture(2)))
    peer.must("remove", "share")
    assert [listing["name"] for listing in other.catalogue()] == ["moved.jpg"]


def test_a_folder_that_is_taken_for_a_bin_is_named(site):
    peer, *_ = site.found(4)
    save("share/1.jpg", picture(1))
    save("share/Recycler/2.jpg", picture(2))
    assert "share/Recycler is left out" in peer.run("publish", "share").stderr
