"""`mosaic backup` and `mosaic restore`, on networks that keep running."""

import json
import shutil
import time
from pathlib import Path

import pytest

from .images import near_copy
from .marks import takes_minutes
from .peers import kill, ranges, running, start, stop, wait_until_ready
from .pictures import picture, rescan, save
from .timing import each


def put_back(peers):
    for peer in peers:
        shutil.rmtree(peer.data)
        shutil.copytree(f"{peer.data}.copy", peer.data)


@takes_minutes(2)
@pytest.mark.parametrize("since", ["two old folders", "a death"])
def test_a_restore_undoes_a_mistake_and_no_later_write(site, since):
    first, *_ = peers = site.found(4)
    saved = first.save_numbered(range(30))
    meant = first.save_numbered(range(30, 35))
    each(first.erase, meant.values())
    first.must("backup", "all.backup")
    stop(peers)
    for peer in peers:
        shutil.copytree(peer.data, f"{peer.data}.copy")
    start(peers)
    wait_until_ready(peers)
    later = first.save_numbered(range(35, 45))
    # The mistake that the restore is to undo.
    each(first.erase, saved.values())
    if since == "a death":
        peers[3].kill()
        time.sleep(60)
    stop(peers)
    put_back(peers[1:] if since == "a death" else peers[2:])
    start(peers)
    wait_until_ready(peers)

    assert peers[2].ask("restore", "all.backup")["restored"] == 0
    assert peers[2].ask("restore", "all.backup", "--bring-back")["brought_back"] == 30
    assert first.sure_tally(saved | later) == first.sure_tally(saved | later, near_copy) == {"found": 40}
    assert not any(each(first.has, meant.values()))


@takes_minutes(1)
def test_a_restore_puts_back_what_dead_peers_held(site):
    peers = site.found(8)
    saved = peers[0].save_numbered(range(200))
    assert peers[0].ask("backup", "all.backup")["listings"] == 200
    widest = min(ranges(peers), key=lambda view: int(view["range"].split("/")[1]))
    kill([site.at(address) for address in widest["serving"]])
    first = running(peers)[0]
    time.sleep(15)
    first.must("recover", "--accept-data-loss")
    lost = [number for number in saved if not first.has(saved[number])]
    assert lost

    first.erase(removed := saved.pop(next(number for number in saved if number not in lost)))
    saved |= first.save_numbered(range(200, 210))
    first.must("restore", "all.backup")
    assert first.sure_tally(saved, near_copy) == {"found": 209}
    assert {listing["id"] for listing in first.catalogue()} == set(saved.values())
    assert not first.has(removed)


@pytest.mark.parametrize("which", [[], ["--mine"]])
def test_a_sync_goes_on_in_a_new_network_as_in_the_old(site, which):
    old, *_ = peers = site.found(3)
    for number in range(3):
        save(f"scans/{number}.jpg", picture(number))
    old.must("publish", "scans", "--title", "Views of Fuji")
    ids = {listing["name"]: listing["id"] for listing in old.catalogue()}
    old.must("remove", ids["0.jpg"])
    assert old.edit(ids["1.jpg"], name="1.jpg", thumbnail=False).status == 200
    theirs = site.client(old, own_key=True).save_numbered([0])[0]
    old.must("backup", "old.backup", *which)
    kill(peers)

    new, *_ = site.found(3)
    new.must("restore", "old.backup")
    new.must("publish", "scans")
    # Only its note tells that this is the removed picture.
    Path("scans/0.jpg").unlink()
    save("scans/again.jpg", rescan(picture(0)))
    new.run("publish", "scans")
    assert {(one["name"], one["title"]) for one in new.catalogue()} == {(f"{n}.jpg", "Views of Fuji") for n in (1, 2)}
    assert [new.get(ids[f"{n}.jpg"], "/thumbnail").status for n in range(3)] == [404, 404, 200]
    assert new.has(theirs) == (not which)


def test_a_copied_folder_is_restored_with_what_it_had_set_aside(site):
    old, other = site.found(3)[0], site.found(3)[0]
    saved = old.save_numbered(range(5)) | other.save_numbered(range(5, 10))
    other.must("backup", "other.backup")
    kill(site.peers)
    shutil.copy("other.backup", old.data / f"set-aside-{0:016}-0-{0:016}.records")
    new, *_ = site.found(3)
    new.must("restore", old.data)
    assert new.sure_tally(saved, near_copy) == {"found": 10}


def test_a_copied_folder_whose_log_is_cut_short_is_named(site):
    old, *_ = site.found(3)
    saved = old.save_numbered(range(20))
    stop(site.peers)
    shutil.copytree(old.data, "cut")
    log = max(Path("cut").glob("store-*.log"))
    log.write_bytes(log.read_bytes().rstrip(b"\0")[:-1])
    new, *_ = site.found(3)
    done = new.run("restore", "cut")
    assert done.returncode == 1 and "cut is cut off" in done.stderr
    new.must("restore", old.data)
    assert new.sure_tally(saved, near_copy) == {"found": 20}


def test_a_backup_that_fails_leaves_the_last_one(site):
    first, *others = site.found(3)
    first.save_numbered(range(5))
    Path("backups").mkdir()
    first.must("backup", "backups/all")
    before = Path("backups/all").read_bytes()
    kill(others)
    done = first.run("backup", "backups/all", "--patience", 1)
    assert done.returncode == 1 and "no backup was written" in done.stderr
    assert {file.name: file.read_bytes() for file in Path("backups").iterdir()} == {"all": before}


def test_flawed_files_are_named_and_their_whole_parts_restored(site):
    old, *_ = peers = site.found(3)
    saved = old.save_numbered(range(20))
    old.must("backup", "whole")
    kill(peers)
    whole = Path("whole").read_bytes()
    middle = len(whole) // 2
    Path("folder").mkdir()
    new, *_ = site.found(3)

    def fails(command, name, cause, content=None):
        if content is not None:
            Path(name).write_bytes(content)
        done = new.run(command, name)
        assert done.returncode == 1 and name in done.stderr and cause in done.stderr
        return sum(each(new.has, saved.values()))

    assert fails("restore", "missing", "No such file") == 0
    assert fails("restore", "folder", "not a peer's data folder") == 0
    assert fails("restore", "letter", "not written by `mosaic backup`", b"Dear reader") == 0
    assert fails("backup", "letter", "is no backup") == 0 and Path("letter").read_bytes() == b"Dear reader"
    assert fails("backup", "missing/file", "No such file") == 0
    assert fails("restore", "empty", "cut off", b"") == 0
    assert 5 < fails("restore", "half", "cut off", whole[:middle]) < 15
    assert (
        fails("restore", "rotten", "damaged", whole[:middle] + bytes([whole[middle] ^ 1]) + whole[middle + 1 :]) >= 19
    )
    assert json.loads(new.run("restore", "rotten", "--json").stdout)["problems"]
    assert new.call("POST", "/v1/restore", whole[:1000]).status == 400
    assert new.call("POST", "/v1/restore", whole[:1000], anonymous=True).status == 401
    assert new.call("GET", "/v1/backup", part=0, anonymous=True).status == 401
    assert new.call("GET", "/v1/backup", part=0, after="ff" * 8).status == 400
