"""P3, R10: a broken-off download is refused, and does not take the sound picture's place."""

import os
import random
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
        assert peer.run("publish", "folder", "--replace").returncode == 1
        assert file.name in names_of(peer, sound)
    save(file, rescan(detailed(1)))
    peer.must("publish", "folder", "--replace")
    assert [listing["name"] for listing in peer.catalogue()].count(file.name) == 1


def test_a_rotten_file_that_is_given_alone_keeps_the_sound_picture(site):
    peer, *_ = site.found(3)
    file = save("a.jpg", detailed(1))
    peer.must("publish", file)
    sound = rot(peer, file)
    require(file.name in names_of(peer, sound), "the command published another image")
    assert "--force" in peer.run("publish", file, "--replace").stderr
    assert file.name in names_of(peer, sound)
    peer.must("publish", file, "--replace", "--force")
    assert file.name not in names_of(peer, sound)


def lose_a_stretch(peer, file):
    whole, sound = file.read_bytes(), peer.save(file.read_bytes(), name="sound")
    file.write_bytes(whole[:100_000] + random.Random(1).randbytes(65_536) + whole[165_536:])
    return sound


def lose_a_stretch_on_the_disk(peer, file):
    return keeping_the_time(lose_a_stretch, peer, file)


def rot_on_the_disk(peer, file):
    return keeping_the_time(rot, peer, file)


def keeping_the_time(damage, peer, file):
    before = file.stat()
    sound = damage(peer, file)
    os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
    return sound


def keep_only_what_the_last_release_noted(image):
    """Of the one file that was published: its path and its fingerprint, in a cache of features 2."""
    (log,) = Path.home().glob(".cache/mosaic/published-files-*")
    fingerprint, path = (line.split()[0] for line in log.read_text().splitlines()[:2])
    require(f"{fingerprint} 1 {image}\n" in log.read_text(), "the cache has another layout")
    log.rename(log.with_name("published-files-2")).write_text(f"{path} 0\n{fingerprint} 1 {image}\n")


OPEN = open_bug("unseen-damage-replaces-the-sound-picture")


@pytest.mark.parametrize(
    ("ending", "damage", "meanwhile"),
    [
        ("bmp", rot_on_the_disk, "nothing"),
        ("jp2", rot_on_the_disk, "nothing"),
        ("tif", rot_on_the_disk, "plain sync"),
        ("tif", lose_a_stretch_on_the_disk, "nothing"),
        pytest.param("bmp", rot, "nothing", marks=OPEN),
        pytest.param("jp2", rot, "nothing", marks=OPEN),
        pytest.param("tif", rot, "plain sync", marks=OPEN),
        pytest.param("tif", lose_a_stretch, "nothing", marks=OPEN),
        pytest.param("jpg", rot, "lost cache", marks=OPEN),
        pytest.param("jpg", rot, "upgrade", marks=OPEN),
    ],
)
def test_a_sync_keeps_the_sound_picture_where_the_length_tells_nothing(site, ending, damage, meanwhile):
    peer, *_ = site.found(3)
    file = save(f"folder/a.{ending}", detailed(1))
    peer.must("publish", "folder", "--name-prefix", "ours/")
    sound = damage(peer, file)
    require(f"ours/{file.name}" in names_of(peer, sound), "the command published another image")
    if meanwhile == "lost cache":
        shutil.rmtree(Path.home() / ".cache")
    elif meanwhile == "upgrade":
        keep_only_what_the_last_release_noted(sound)
    elif meanwhile == "plain sync":
        peer.must("publish", "folder", "--name-prefix", "ours/")
    peer.run("publish", "folder", "--name-prefix", "ours/", "--replace")
    assert f"ours/{file.name}" in names_of(peer, sound)
