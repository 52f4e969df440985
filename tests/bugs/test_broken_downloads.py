"""P3, R10: a broken-off download is refused, and does not take the sound picture's place."""

import shutil
import subprocess
from pathlib import Path

import pytest

from .marks import open_bug, require
from .pictures import detailed, rescan, save


def sync_after_a_broken_download(site, ending):
    peer, *_ = site.found(3)
    file = Path(f"folder/a.{ending}")
    file.parent.mkdir()
    subprocess.run(["vips", "copy", save("a.png", detailed(1, (640, 480))), file], check=True)
    peer.must("publish", "folder")
    (sound,) = peer.catalogue()
    whole = file.read_bytes()
    kept = len(whole) * 3 // 10
    file.write_bytes(whole[:kept] + bytes(len(whole) - kept))
    peer.run("publish", "folder", "--replace")
    return peer.has(sound["id"])


@pytest.mark.parametrize("ending", ["heic", "avif"])
def test_a_file_whose_last_70_percent_are_zeros_removes_nothing(site, ending):
    assert sync_after_a_broken_download(site, ending)


def rot(peer, file):
    """Flips a bit that changes the picture, and that the decoder cannot see."""
    whole, sound = file.read_bytes(), peer.save(file.read_bytes(), name="sound")
    for place in range(len(whole) // 3, len(whole)):
        rotten = whole[:place] + bytes([whole[place] ^ 4]) + whole[place + 1 :]
        answer = peer.search(rotten)
        if answer.status == 200 and answer.body["results"][0]["match"] != "identical":
            file.write_bytes(rotten)
            return sound
    return require(False, "all damage was seen")


def names_of(peer, image):
    return {listing["name"] for listing in peer.catalogue() if listing["id"] == image}


@pytest.mark.parametrize("ending", ["jpg", "webp"])
def test_a_sync_keeps_the_sound_picture_of_a_file_that_has_rotted(site, ending):
    peer, *_ = site.found(3)
    file = save(f"folder/a.{ending}", detailed(1))
    peer.must("publish", "folder")
    sound = rot(peer, file)
    for _ in range(2):
        peer.must("publish", "folder", "--replace")
        assert file.name in names_of(peer, sound)
    save(file, rescan(detailed(1)))
    peer.must("publish", "folder", "--replace")
    assert [listing["name"] for listing in peer.catalogue()].count(file.name) == 1


@open_bug("unseen-damage-replaces-the-sound-picture")
def test_a_rotten_file_that_is_given_alone_keeps_the_sound_picture(site):
    peer, *_ = site.found(3)
    file = save("a.jpg", detailed(1))
    peer.must("publish", file)
    sound = rot(peer, file)
    require(file.name in names_of(peer, sound), "the command published another image")
    peer.run("publish", file, "--replace")
    assert file.name in names_of(peer, sound)


@open_bug("unseen-damage-replaces-the-sound-picture")
@pytest.mark.parametrize(("ending", "loses_cache"), [("jpg", True), ("bmp", False)])
def test_a_sync_keeps_the_sound_picture_where_the_length_tells_nothing(site, ending, loses_cache):
    peer, *_ = site.found(3)
    file = save(f"folder/a.{ending}", detailed(1))
    peer.must("publish", "folder", "--name-prefix", "ours/")
    sound = rot(peer, file)
    require(f"ours/{file.name}" in names_of(peer, sound), "the command published another image")
    if loses_cache:
        shutil.rmtree(Path.home() / ".cache")
    peer.run("publish", "folder", "--name-prefix", "ours/", "--replace")
    assert f"ours/{file.name}" in names_of(peer, sound)
