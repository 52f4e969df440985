"""A damaged file does not take the sound picture's place."""

import os
import random
import shutil
import subprocess
from pathlib import Path

import pytest
from end_to_end.advice import in_doubt, settle

from .marks import require
from .pictures import detailed, rescan, save
from .syncs import (
    LINKS,
    cache,  # noqa: F401
    make,
    sync,
)


@pytest.mark.parametrize("name", ["inv-1.tif", "a.tif"], ids=["bug", "control"])
def test_a_rotten_tiff_fails_although_it_was_renamed(site, name):
    peer, *_ = site.found(3)
    file = save("scans/a.tif", detailed(1))
    Path("rows.csv").write_text("file,listing name\na.tif,INV-1\n")
    sound = sync(peer, "scans", "--manifest", "rows.csv")["INV-1"]
    before, whole = file.stat(), file.read_bytes()
    file.write_bytes(whole[:200_000] + bytes(4096) + whole[204_096:])
    os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
    file.rename(f"scans/{name}")
    Path("rows.csv").write_text(f"file,listing name\n{name},INV-1\n")
    done = peer.run("publish", "scans", "--manifest", "rows.csv", "--replace")
    assert (done.returncode, [one["id"] for one in peer.catalogue()]) == (1, [sound])


@LINKS
def test_a_rotten_file_fails_although_a_link_to_it_was_published(site, kind):
    peer, *_ = site.found(3)
    file = save("scans/a.jpg", detailed(1))
    sync(peer, "scans", "--title", "Wave")
    make(kind, file, "album/7.jpg")
    sync(peer, "album")
    sound = rot(peer, file)
    done = peer.run("publish", "scans", "--replace")
    assert (done.returncode, [one["id"] for one in peer.catalogue(name="a.jpg")]) == (1, [sound])


@pytest.mark.parametrize("how", ["renamed", "copied", "none"], ids=["bug-renamed", "bug-copied", "control"])
def test_a_rotten_file_fails_although_its_folder_has_moved(site, how):
    peer, *_ = site.found(3)
    file = save("scans/a.jpg", detailed(1))
    sync(peer, "scans", "--name-prefix", "ours/")
    sound = rot(peer, file)
    if how != "none":
        (os.rename if how == "renamed" else shutil.copytree)("scans", "moved")
    done = peer.run("publish", "scans" if how == "none" else "moved", "--name-prefix", "ours/", "--replace")
    assert (done.returncode, [one["id"] for one in peer.catalogue() if one["name"] == "ours/a.jpg"]) == (1, [sound])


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
    whole, sound = file.read_bytes(), peer.search(file.read_bytes()).ids[0]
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
    whole, sound = file.read_bytes(), peer.search(file.read_bytes()).ids[0]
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


@pytest.mark.parametrize(
    ("ending", "damage", "meanwhile"),
    [
        ("bmp", rot_on_the_disk, "nothing"),
        ("jp2", rot_on_the_disk, "nothing"),
        ("tif", rot_on_the_disk, "plain sync"),
        ("tif", lose_a_stretch_on_the_disk, "nothing"),
        ("bmp", rot, "nothing"),
        ("jp2", rot, "nothing"),
        ("tif", rot, "plain sync"),
        ("tif", lose_a_stretch, "nothing"),
        ("jpg", rot, "upgrade"),
    ],
)
def test_a_sync_keeps_the_sound_picture_where_the_length_tells_nothing(site, ending, damage, meanwhile):
    peer, *_ = site.found(3)
    file = save(f"folder/a.{ending}", detailed(1))
    if meanwhile == "upgrade":
        peer.save(file.read_bytes(), name=f"ours/{file.name}")
    else:
        peer.must("publish", "folder", "--name-prefix", "ours/")
    sound = damage(peer, file)
    require(f"ours/{file.name}" in names_of(peer, sound), "the command published another image")
    if meanwhile == "plain sync":
        peer.must("publish", "folder", "--name-prefix", "ours/")
    in_doubt(peer, "folder", "--name-prefix", "ours/", "--replace")
    assert f"ours/{file.name}" in names_of(peer, sound)


@pytest.mark.parametrize("keeps_time", [True, False])
@pytest.mark.parametrize("withdrawn", [1, 0], ids=["bug", "control"])
def test_the_advice_for_a_retouched_document_keeps_a_thumbnail_withdrawn(site, withdrawn, keeps_time):
    peer, *_ = site.found(3)
    file = save("scans/a.tif", detailed(1), detailed(2))
    pages = peer.ask("publish", "scans")["files"][0]["page_ids"]
    require(peer.edit(pages[withdrawn], name="a.tif", thumbnail=False).status == 200, "the edit failed")
    first = detailed(1)
    first.paste((0, 0, 0), (200, 200, 205, 205))
    before = file.stat()
    save(file, first, detailed(2))
    if keeps_time:
        os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
    settle(peer, {"scans/a.tif": "--force"}, "scans", "--replace")
    pages = [one["id"] for one in peer.catalogue()]
    assert sorted(peer.get(page, "/thumbnail").status for page in pages) == [200, 404]


@pytest.mark.parametrize("was_synced", [True, False], ids=["bug", "control"])
def test_the_sound_file_may_be_put_back_from_a_backup(site, was_synced):
    peer, *_ = site.found(3)
    file = save("scans/a.jpg", detailed(1))
    whole = file.read_bytes()
    sync(peer, "scans")
    rot(peer, file)
    if was_synced:
        sync(peer, "scans")
    file.write_bytes(whole)
    assert peer.run("publish", "scans", "--replace").returncode == 0


@pytest.mark.parametrize("width", [2540, 2500], ids=["bug", "control"])
def test_a_scratch_of_60_kb_replaces_only_by_force(site, width):
    peer, *_ = site.found(3)
    image = detailed(1, (width, 1500)).convert("CMYK")
    save("scans/a.tif", image)
    sound = sync(peer, "scans")["a.tif"]
    image.paste((0, 0, 0, 255), (900, 0, 910, 1500))
    save("scans/a.tif", image)
    settle(peer, {"scans/a.tif": "--force"}, "scans", "--replace")
    assert [one["id"] for one in peer.catalogue()] == [sync(peer, "scans", "--replace")["a.tif"]] != [sound]


def test_a_file_that_was_copied_as_text_does_not_replace_the_sound_one(site):
    peer, *_ = site.found(3)
    file = save("scans/a.bmp", detailed(1))
    sound = sync(peer, "scans")["a.bmp"]
    whole = file.read_bytes()
    file.write_bytes(whole[:54] + whole[54:].replace(b"\n", b"\r\n"))
    require(file.stat().st_size > len(whole), "it has grown")
    peer.run("publish", "scans", "--replace")
    assert peer.has(sound)
