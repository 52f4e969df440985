"""Files with several pages, and files whose id has changed since version 0.4.0."""

import re
import struct
import subprocess
import zlib

import numpy as np
import pytest
from advice import YES, settle

UNSPECIFIED, ALPHA = 0, 2
SIDE = 320


def tiles(seed):
    return np.kron(np.random.default_rng(seed).integers(0, 256, (20, 20), np.uint8), np.ones((16, 16), np.uint8))


def tiff(pages, extra=ALPHA, second_channel=255):
    """Grey pages with a second channel of that kind."""
    file = b"II*\0"
    for page in pages:
        pixels = np.dstack([page, np.broadcast_to(second_channel, page.shape)]).astype(np.uint8).tobytes()
        start = len(file) + 4
        tags = {
            256: page.shape[1],
            257: page.shape[0],
            258: 8,
            262: 1,
            273: start,
            277: 2,
            279: len(pixels),
            338: extra,
        }
        file += struct.pack("<I", start + len(pixels)) + pixels + struct.pack("<H", len(tags))
        file += b"".join(struct.pack("<HHII", tag, 4, 1, value) for tag, value in tags.items())
    return file + bytes(4)


@pytest.fixture
def peer(network):
    yield network.peers[0]
    if ids := listed(network.peers[0]):
        network.peers[0].run("remove", *ids)


@pytest.fixture
def scan(tmp_path, request):
    (tmp_path / "scans").mkdir()
    return tmp_path / "scans" / (re.sub(r"\W", "", request.node.name) + ".tif")


def listed(peer):
    return {listing["id"]: listing["title"] for listing in peer.ask("list")["listings"]}


def sync(peer, scan, *options):
    (result,) = peer.ask("publish", scan.parent, *options)["files"]
    return result


@pytest.fixture
def picture(request):
    """One that no other test has, since what one test removes stays removed in the next one's syncs."""
    return tiles(zlib.crc32(request.node.name.encode()))


@pytest.fixture
def former_id(peer, scan, picture):
    """`scan` has a saved selection, and is listed as 0.4.0 read it: with that selection for transparency."""
    selection = np.where(np.arange(SIDE) < SIDE // 2, 255, 0)
    scan.write_bytes(tiff([picture], UNSPECIFIED, selection))
    misread = tiff([picture], ALPHA, selection)
    return peer.request("POST", f"/v1/images?name={scan.name}&title=Kept", misread, "image/tiff").json()["id"]


def test_removing_a_file_removes_its_former_id(peer, scan, former_id):
    peer.run("publish", scan, "--name", "again")
    assert len(listed(peer)) == 2
    assert peer.ask("remove", scan)["files"][0]["removed"] == 2
    assert listed(peer) == {}


@pytest.mark.parametrize("command", ["remove", "publish"])
def test_the_levels_that_version_2_took_for_pages_go_with_the_file(peer, scan, picture, command):
    levels = [picture[::step, ::step] for step in (1, 2, 4, 8)]
    scan.write_bytes(tiff(levels))
    path = f"/v1/images?name={scan.name}"
    ids = [peer.request("POST", path, tiff([level]), "image/tiff").json()["id"] for level in levels[:3]]
    peer.run(command, scan.parent, *["--replace"] * (command == "publish"))
    assert list(listed(peer)) == ([] if command == "remove" else ids[:1])


def test_removing_two_files_that_now_have_one_id_is_no_failure(peer, scan, picture, former_id):
    scan.with_name("plain.tif").write_bytes(tiff([picture], UNSPECIFIED))
    peer.run("publish", scan.parent)
    assert peer.ask("remove", scan.parent, "--jobs", 1)["counts"] == {"removed": 1, "duplicate": 1}


@pytest.mark.parametrize("options", [[], ["--replace"]])
def test_a_sync_moves_a_listing_to_the_new_id(peer, scan, former_id, options):
    assert sync(peer, scan, "--dry-run", *options)["former_id"] == former_id
    assert listed(peer) == {former_id: "Kept"}
    result = sync(peer, scan, *options)
    assert result["id"] != former_id
    assert listed(peer) == {result["id"]: "Kept"}
    assert sync(peer, scan, *options)["status"] == "unchanged"


@pytest.mark.parametrize("synced_first", [True, False])
def test_a_file_that_was_removed_under_its_former_id_stays_removed_when_renamed(peer, scan, former_id, synced_first):
    peer.run("remove", former_id)
    if synced_first:
        assert sync(peer, scan)["status"] == "skipped"
    scan.rename(scan.with_name("renamed.tif"))
    assert sync(peer, scan)["status"] == "skipped"


def test_a_thumbnail_that_was_withdrawn_under_a_former_id_stays_away_after_a_rename(peer, scan, former_id):
    peer.request("PATCH", f"/v1/images/{former_id}?name={scan.name}&thumbnail=false")
    scan.rename(scan.with_name("renamed.tif"))
    assert peer.request("GET", f"/v1/images/{sync(peer, scan)['id']}/thumbnail").status == 404


def test_a_file_under_two_names_moves_both_listings(peer, scan, picture, former_id):
    misread = tiff([picture], ALPHA, np.where(np.arange(SIDE) < SIDE // 2, 255, 0))
    peer.request("POST", "/v1/images?name=again&title=Too", misread, "image/tiff")
    new_id = sync(peer, scan)["id"]
    peer.run("publish", scan, "--name", "again")
    found = {(listing["id"], listing["title"]) for listing in peer.ask("list")["listings"]}
    assert found == {(new_id, "Kept"), (new_id, "Too")}


def test_a_withdrawn_thumbnail_stays_away_over_http_until_it_is_asked_for(peer):
    def has_thumbnail(seed, query):
        image_id = peer.request("POST", f"/v1/images?name=a{query}", tiff([tiles(seed)]), "image/tiff").json()["id"]
        return peer.request("GET", f"/v1/images/{image_id}/thumbnail").status == 200

    assert has_thumbnail(8, "")
    assert not has_thumbnail(8, "&thumbnail=false")
    assert not has_thumbnail(8, "&title=New")
    assert not has_thumbnail(9, "&replace=true")
    assert not has_thumbnail(9, "")
    assert has_thumbnail(9, "&thumbnail=true")
    assert has_thumbnail(9, "")


def test_a_withdrawn_thumbnail_returns_only_by_force(peer, scan, former_id):
    def has_thumbnail(*options):
        return peer.request("GET", f"/v1/images/{sync(peer, scan, *options)['id']}/thumbnail").status == 200

    peer.request("PATCH", f"/v1/images/{former_id}?name={scan.name}&thumbnail=false")
    assert not has_thumbnail()
    assert not has_thumbnail("--title", "New")
    scan.write_bytes(tiff([tiles(6)]))
    settle(peer, {str(scan): YES}, scan.parent, "--replace")
    assert not has_thumbnail("--replace")
    assert has_thumbnail("--force")
    scan.write_bytes(tiff([tiles(7)]))
    settle(peer, {str(scan): YES}, scan.parent, "--replace")
    assert has_thumbnail("--replace")


def test_a_file_removed_under_its_former_id_stays_removed(peer, scan, former_id):
    peer.run("remove", former_id)
    assert sync(peer, scan)["status"] == "skipped"
    assert listed(peer) == {}


def test_a_damaged_file_that_was_once_taken_can_be_removed(peer, scan, tmp_path):
    scan.write_bytes(tiff([tiles(2)]))
    subprocess.run(["vips", "copy", scan, tmp_path / "whole.jpg"], check=True)
    whole = (tmp_path / "whole.jpg").read_bytes()
    # So much data after the last block is a sign of damage, which 0.4.0 did not see.
    scan.write_bytes(whole[:-2] + b"x" * 1000 + whole[-2:])
    peer.request("POST", "/v1/images", whole, "image/jpeg")
    assert "damaged" in peer.run("publish", scan, check=False).stderr
    assert peer.ask("remove", scan)["files"][0]["removed"] == 1


def test_each_page_of_a_document_is_published_found_and_removed(peer, scan):
    blank = np.full((SIDE, SIDE), 255)
    scan.write_bytes(tiff([blank, tiles(3), blank, tiles(4), tiles(5)]))
    first, second, third = sync(peer, scan, "--title", "Book")["page_ids"]
    assert listed(peer) == dict.fromkeys([first, second, third], "Book")
    assert peer.ask("search", scan, "--page", 4)["results"][0]["id"] == second
    assert "page 2 of 5" in peer.run("search", scan).stderr
    answer = peer.request("POST", "/v1/search?page=5", scan.read_bytes(), "image/tiff").json()
    assert (answer["results"][0]["id"], answer["page"], answer["pages"]) == (third, 5, 5)
    answer = peer.request("POST", "/v1/images", scan.read_bytes(), "image/tiff").json()
    assert answer == {"saved": True, "id": first, "page": 2, "pages": 5}

    peer.run("remove", third)
    assert sync(peer, scan)["status"] == "unchanged"
    assert sync(peer, scan, "--title", "Album")["status"] == "published"
    assert third not in listed(peer)
    peer.run("remove", scan)
    assert listed(peer) == {}


def test_replacing_a_document_keeps_all_its_new_pages(peer, scan):
    scan.write_bytes(tiff([tiles(16), tiles(17)]))
    sync(peer, scan, "--title", "Book")
    scan.write_bytes(tiff([tiles(18), tiles(17), tiles(19)]))
    settle(peer, {str(scan): YES}, scan.parent, "--replace")
    result = sync(peer, scan, "--replace")
    assert listed(peer) == dict.fromkeys(result["page_ids"], "Book")
