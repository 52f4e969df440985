"""Backups and restores succeed whole, or say that they did not."""

import itertools
import json
import shutil
import time
from collections import Counter
from pathlib import Path

import pytest
from end_to_end.proxy import proxying

from .faults import shell
from .images import descriptors, near_copy
from .marks import require, takes_minutes
from .peers import command, kill, ranges, running, settle, start, stop, succeeded, wait_until_ready
from .pictures import picture, rescan, save
from .timing import each, together

# `mosaic backup` and `mosaic restore`, on networks that keep running.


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


# Beside full disks, damage and deaths, a backup or a restore succeeds whole, or says that it did not.


def test_a_backup_onto_a_full_disk_leaves_the_last_one(site):
    first, *_ = site.found(3)
    disk = Path("small").absolute()
    disk.mkdir()
    shell(f"mount -t tmpfs -o size=512k none {disk}")
    site.callback(shell, f"umount {disk}")
    first.save_numbered(range(3))
    first.must("backup", disk / "all")
    before = (disk / "all").read_bytes()
    first.save_numbered(range(3, 100))
    done = first.run("backup", disk / "all")
    assert done.returncode == 1 and "No space left" in done.stderr
    assert {file.name: file.read_bytes() for file in disk.iterdir()} == {"all": before}


@takes_minutes(1)
def test_two_publishers_move_whole_though_peers_die_during_both_commands(site):
    def names(peer):
        return {(listing["id"], listing["name"], listing.get("lost", False)) for listing in peer.catalogue()}

    def run_beside_a_death(peers, verb, *words, fatal_request, delay):
        """The last peer dies so many seconds into that request, whose answer waits for the death."""
        requests = itertools.count(1)

        def answer(request):
            if request.target.startswith(f"/v1/{verb}") and next(requests) == fatal_request:
                return together(lambda: request.send_to(peers[0]), peers[-1].kill, delays=[0, delay])[0]
            return request.send_to(peers[0])

        with proxying(answer) as url:
            succeeded(command(verb, *words, "--peer", url))
        require(not peers[-1].is_running(), "a death")

    old = site.found(5)
    other = site.client(old[0], own_key=True)
    saved = old[0].save_numbered(range(300))
    for number in range(20):
        other.save(descriptors(number), name="theirs")
    each(old[0].erase, [saved[number] for number in range(10, 30)])
    removed = [saved.pop(number) for number in range(20, 30)]
    catalogues = [names(old[0]), names(other)]
    # Pages that are asked of it keep the command waiting.
    old[-1].pause()
    run_beside_a_death(old, "backup", "all", fatal_request=2, delay=0.25)
    kill([*old[:-1], other])

    new = site.found(5)
    run_beside_a_death(new, "restore", "all", "--jobs", 4, fatal_request=100, delay=0)
    assert new[0].sure_tally(saved, near_copy) == {"found": len(saved)}
    assert not any(each(new[0].has, removed))
    shutil.copy(other.publisher_key, site.folder / f"peer{len(site.peers)}.key")
    assert [names(new[0]), names(site.client(new[0], own_key=True))] == catalogues


def test_a_damaged_folder_is_named_and_another_completes_it(site):
    damaged, whole, _ = old = site.found(3)
    saved = damaged.save_numbered(range(30))
    stop(old)
    for file in damaged.data.glob("store-*"):
        file.write_bytes(file.read_bytes().replace(b"\x03n17", b"\x03n71"))
    new, *_ = site.found(3)
    done = new.run("restore", damaged.data)
    assert done.returncode == 1 and f"{damaged.data} is damaged" in done.stderr
    assert not new.has(saved[17])
    new.must("restore", whole.data)
    assert new.sure_tally(saved, near_copy) == {"found": 30}
    assert {listing["name"] for listing in new.catalogue()} == {f"n{number}" for number in saved}


def test_a_sync_puts_back_the_texts_of_records_that_a_backup_lacks(site):
    old, *_ = peers = site.found(3)
    save("scans/fuji.jpg", picture(0))
    old.must("publish", "scans")
    (listing,) = old.catalogue()
    assert old.edit(listing["id"], name="fuji.jpg", title="Typed once").status == 200
    thumbnail = old.get(listing["id"], "/thumbnail").body
    old.must("backup", "all")
    kill(peers)
    Path("all").write_bytes(Path("all").read_bytes().replace(thumbnail, bytes(len(thumbnail))))

    new, *_ = site.found(3)
    assert new.run("restore", "all").returncode == 1
    assert [(one["title"], one.get("lost")) for one in new.catalogue()] == [("Typed once", True)]
    new.must("publish", "scans")
    assert [one["title"] for one in new.listings_of("scans/fuji.jpg")] == ["Typed once"]
    assert [one.get("lost") for one in new.catalogue()] == [None]


# A restore that misses one member, after the network has shrunk.


@takes_minutes(2)
def test_one_missed_member_does_not_undo_a_restore(site):
    missed, *restored = peers = site.found(4)
    saved = missed.save_numbered(range(20))
    stop(peers)
    for peer in peers:
        shutil.copytree(peer.data, f"{peer.data}.backup")
    start(peers)
    # The mistake that the restore is to undo.
    each(missed.erase, saved.values())
    settle(peers)
    peers[3].must("leave")

    stop(peers)
    for peer in restored:
        shutil.rmtree(peer.data)
        shutil.copytree(f"{peer.data}.backup", peer.data)
    start(peers)
    time.sleep(20)
    # The missed one should be turned away, and the others should wait for this.
    missed.stop()
    shutil.rmtree(missed.data)
    shutil.copytree(f"{missed.data}.backup", missed.data)
    missed.start()
    settle(peers)
    assert Counter(each(lambda image_id: restored[0].has(image_id), saved.values())) == {True: 20}
