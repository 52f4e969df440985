"""Backups and restores succeed whole, or say that they did not."""

import functools
import itertools
import json
import os
import re
import shutil
import struct
import threading
import time
from collections import Counter
from pathlib import Path

import pytest
from end_to_end.proxy import proxying

from local_network import wait_for

from .clocks import Clocks
from .faults import shell
from .images import descriptors, near_copy
from .marks import open_bug, require, takes_minutes
from .peers import (
    command,
    join,
    kill,
    patiently,
    ranges,
    running,
    settle,
    start,
    stop,
    succeeded,
    sure,
    wait_until_ready,
)
from .pictures import picture, rescan, save
from .timing import each, together

# `mosaic backup` and `mosaic restore`, on networks that keep running.


def thumbnail_status(peer, image):
    return patiently(lambda: peer.get(image, "/thumbnail")).status


def lose_widest_range(site, peers):
    """Returns the survivor that has run `recover`."""
    widest = min(ranges(peers), key=lambda view: int(view["range"].split("/")[1]))
    kill([site.at(address) for address in widest["serving"]])
    first = running(peers)[0]
    time.sleep(15)
    first.must("recover", "--accept-data-loss")
    return first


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
        wait_for(lambda: peers[3].address not in str(ranges(peers)), "the dead peer to lose its votes")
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
    first = lose_widest_range(site, peers)
    lost = [number for number in saved if not first.has(saved[number])]
    assert lost

    first.erase(removed := saved.pop(next(number for number in saved if number not in lost)))
    saved |= first.save_numbered(range(200, 210))
    first.must("restore", "all.backup")
    assert first.sure_tally(saved, near_copy) == {"found": 209}
    assert {listing["id"] for listing in first.catalogue()} == set(saved.values())
    assert not first.has(removed)


@takes_minutes(1)
@open_bug("slow-calendar-lets-a-restore-undo-writes", sometimes=True)
def test_a_restore_undoes_no_removal_by_id_of_a_lost_listing_whatever_the_calendars(site):
    peers = site.found(8)
    ahead = site.new_peer("--client-only")
    Clocks([ahead]).sleep(600)
    join(peers[0], [ahead])
    saved = ahead.save_numbered(range(60))
    ahead.must("backup", "all.backup")
    ahead.kill()
    first = lose_widest_range(site, peers)
    each(first.erase, saved.values())
    first.must("restore", "all.backup")
    assert not any(each(first.has, saved.values()))


def test_listings_that_are_brought_back_past_the_room_are_all_shown_as_ones_own(site):
    peer, *_ = site.found(3)

    def fill_the_room(prefix):
        texts = {"title": "t" * 2000, "url": "u" * 2000, "rights": "r" * 1000}
        return [peer.save(descriptors(1), name=f"{prefix}{number}", **texts) for number in range(15)]

    image_id, *_ = fill_the_room("old")
    peer.must("backup", "my.backup", "--mine")
    peer.erase(image_id)
    fill_the_room("new")
    peer.must("restore", "my.backup", "--bring-back")
    names = sorted(listing["name"] for listing in peer.catalogue())
    assert len(names) == 30
    for asked in [{}, *({"name": name} for name in names)]:
        mine = sure(functools.partial(peer.get, image_id, "/mine", **asked))
        assert sorted(listing["name"] for listing in mine["listings"]) == names and mine["other_listings"] == 0
    removal = sure(lambda: peer.remove(image_id))
    assert (removal["removed"], removal["other_listings"]) == (30, 0)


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


@pytest.mark.parametrize("which", [[], ["--mine"]])
def test_a_backup_has_every_name_that_is_replaced_while_it_runs(site, which):
    old, *_ = peers = site.found(3)
    saved = old.save_numbered(range(40))
    replace_all = functools.cache(
        lambda: each(lambda n: old.save(descriptors(100 + n), name=f"n{n}", replace=True), saved)
    )
    lock = threading.Lock()

    def answer(request):
        if re.search(r"part=([89]|1\d)", request.target):
            with lock:
                replace_all()
        return request.send_to(old)

    with proxying(answer) as url:
        succeeded(command("backup", "all", *which, "--peer", url))
    require(replace_all.cache_info().currsize, "replacements")
    kill(peers)
    new, *_ = site.found(3)
    new.must("restore", "all")
    assert {one["name"] for one in new.catalogue() if new.has(one["id"])} == {f"n{n}" for n in saved}


@pytest.mark.parametrize("order", [["1", "2"], ["2", "1"]])
def test_the_latest_copy_of_several_is_brought_back(site, order):
    peer, *_ = site.found(3)
    for name in ("shown", "withdrawn"):
        save(f"scans/{name}.jpg", picture(len(name)))
    peer.must("publish", "scans", "--title", "Wrong")
    ids = {listing["name"]: listing["id"] for listing in peer.catalogue()}
    peer.must("backup", "1")
    for name, image in ids.items():
        sure(functools.partial(peer.edit, image, name=name, title="Right", thumbnail=name == "shown.jpg"))
    peer.must("backup", "2")
    each(peer.erase, ids.values())
    assert peer.ask("restore", *order, "--bring-back")["brought_back"] == 2
    assert [listing["title"] for listing in peer.catalogue()] == ["Right"] * 2
    assert [thumbnail_status(peer, ids[name]) for name in sorted(ids)] == [200, 404]


@pytest.mark.parametrize("which", [[], ["--mine"]])
def test_what_a_sync_deleted_is_brought_back_unless_it_had_a_successor(site, which):
    peer, *_ = site.found(3)
    for number, name in enumerate(["kept", "deleted", "renamed", "replaced", "replaced-and-removed", "also-kept"]):
        save(f"scans/{name}.jpg", picture(number))
    shutil.copy("scans/kept.jpg", "scans/twin.jpg")
    peer.must("publish", "scans")
    peer.must("backup", "all", *which)
    Path("scans/deleted.jpg").unlink()
    Path("scans/twin.jpg").unlink()
    Path("scans/renamed.jpg").rename("scans/moved.jpg")
    save("scans/replaced.jpg", rescan(picture(3)))
    save("scans/replaced-and-removed.jpg", rescan(picture(4)))
    peer.must("publish", "scans", "--delete", "--replace")
    peer.erase(next(one["id"] for one in peer.catalogue() if one["name"] == "replaced-and-removed.jpg"))
    before = [listing["name"] for listing in peer.catalogue()]
    peer.must("restore", "all", "--bring-back")
    assert sorted(listing["name"] for listing in peer.catalogue()) == sorted([*before, "deleted.jpg", "twin.jpg"])


def test_the_pages_of_a_deleted_document_are_brought_back_and_no_scan_that_a_namesake_replaced(site):
    old, new = site.found(3)[0], site.found(3)[0]
    for number in range(4):
        save(f"scans/{number}.jpg", picture(number))
    document = save("scans/letter.tif", *map(picture, range(4, 7)))
    old.must("publish", "scans")
    save("scans/0.jpg", rescan(picture(0)))
    old.must("publish", "scans")
    old.must("backup", "before")
    document.unlink()
    old.must("publish", "scans", "--delete", "--replace")
    old.must("backup", "after")
    new.must("restore", "after")
    for peer in (old, new):
        answer = peer.ask("restore", "before", "--bring-back")
        assert (answer["brought_back"], answer["replaced"]) == (3, 1)
        names = [listing["name"] for listing in peer.catalogue()]
        assert (names.count("letter.tif"), names.count("0.jpg")) == (3, 1)


def test_a_publishers_own_backup_has_what_was_kept_out(site):
    old, new = site.found(3)[0], site.found(3)[0]
    for number, name in enumerate(["public", "private"]):
        save(f"scans/{name}.jpg", picture(number))
    old.must("remove", "scans/private.jpg", "--keep-out")
    old.must("backup", "mine", "--mine")
    new.must("restore", "mine")
    for peer in (old, new):
        peer.must("publish", "scans")
        assert [listing["name"] for listing in peer.catalogue()] == ["public.jpg"]


def test_a_peer_without_thumbnails_brings_back_none(site):
    peer, *_ = peers = site.found(3)
    save("scans/fuji.jpg", picture(0))
    peer.must("publish", "scans")
    (listing,) = peer.catalogue()
    peer.must("backup", "all")
    peer.erase(listing["id"])
    peer.stop()
    peer.start("--no-thumbnails")
    wait_until_ready(peers)
    assert peer.ask("restore", "all", "--bring-back")["brought_back"] == 1
    assert thumbnail_status(peer, listing["id"]) == 404


def test_a_restore_leaves_a_blocked_image_without_its_thumbnail(site):
    old, new = site.found(3)[0], site.found(3)[0]
    save("scans/fuji.jpg", picture(0))
    old.must("publish", "scans")
    (listing,) = old.catalogue()
    old.must("backup", "all")
    new.must("block", "--image", listing["id"], "--reason", "court order")
    new.must("restore", "all")
    new.must("unblock", "--image", listing["id"])
    assert new.has(listing["id"]) and thumbnail_status(new, listing["id"]) == 404

    new.erase(listing["id"])
    new.must("block", "--image", listing["id"], "--reason", "court order")
    assert new.ask("restore", "all", "--bring-back")["brought_back"] == 0


@pytest.mark.parametrize("from_folders", [False, True])
def test_a_new_network_shows_nothing_that_the_old_one_had_blocked(site, from_folders):
    (old, *_), new = (peers := site.found(3)), site.found(3)[0]
    spammer = site.client(old, own_key=True)
    illegal, shared = (old.save(descriptors(number), name="ours") for number in (1, 2))
    _, advert = (spammer.save(descriptors(number), name="spam") for number in (2, 3))
    old.must("backup", "before")
    subjects = ["--image", illegal, "--publisher", spammer.status()["publisher"]]
    old.must("block", *subjects, "--reason", "court order")
    old.must("backup", "after")
    old.must("restore", "after")
    stop(peers)
    sources = ["before", *([peer.data for peer in peers] if from_folders else ["after"])]

    def shown():
        answers = [patiently(lambda image=image: new.get(image)).body for image in (illegal, shared, advert)]
        return [sorted(listing["name"] for listing in answer.get("listings", [])) for answer in answers]

    in_part = new.run("restore", *sources)
    assert shown() == [[], ["ours"], []]
    assert in_part.returncode == 1 and " ".join(subjects) in in_part.stderr
    new.must("block", *subjects, "--reason", "court order")
    new.must("unblock", *subjects[2:])
    new.must("restore", *sources)
    assert shown() == [[], ["ours", "spam"], ["spam"]]
    new.must("unblock", *subjects[:2])
    assert new.has(illegal)


def test_one_publishers_images_are_restored_side_by_side(site):
    peer, *_ = site.found(3)
    peer.save_numbered(range(8))
    peer.must("backup", "all")
    records, second_came, waits = itertools.count(), threading.Event(), []

    def answer(request):
        if len(request.body) > 1000:
            if next(records) == 0:
                waits.append(second_came.wait(8))
            second_came.set()
        return request.send_to(peer)

    with proxying(answer) as url:
        succeeded(command("restore", "all", "--peer", url))
    assert waits == [True]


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


def test_a_copied_folder_whose_log_is_cut_between_two_frames_is_named(site):
    old, *_ = site.found(3)
    saved = old.save_numbered(range(20))
    kill(site.peers)
    shutil.copytree(old.data, "cut")
    log = max(Path("cut").glob("store-*.log"))
    whole, ends, header = log.read_bytes(), [16], struct.Struct("<4xBI8x")
    while whole[ends[-1] :].strip(b"\0"):
        _, payload_bytes = header.unpack_from(whole, ends[-1])
        ends.append(ends[-1] + header.size + payload_bytes)
    new, *_ = site.found(3)
    for end in (ends[5], ends[len(ends) // 2], ends[-2]):
        log.write_bytes(whole[:end])
        done = new.run("restore", "cut")
        assert done.returncode == 1 and "cut is" in done.stderr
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
    assert fails("restore", "headless", "damaged", bytes(16) + whole[16:]) == 20
    assert fails("backup", "headless", "is no backup") == 20
    assert json.loads(new.run("restore", "rotten", "--json").stdout)["problems"]
    assert new.call("POST", "/v1/restore", whole[:1000]).status == 400
    assert new.call("POST", "/v1/restore", whole[:1000], anonymous=True).status == 401
    assert new.call("GET", "/v1/backup", part=0, anonymous=True).status == 401
    assert new.call("GET", "/v1/backup", part=0, after="ff" * 8).status == 400


def test_a_backup_whose_pages_fail_while_it_is_read_is_named(site):
    old, *_ = peers = site.found(3)
    saved = old.save_numbered(range(20))
    old.must("backup", "failing")
    kill(peers)
    new, *_ = site.found(3)
    half = Path("failing").stat().st_size // 2

    # The kernel reports a page past a file's end as it does a bad sector.
    def answer(request):
        if request.is_write():
            os.truncate("failing", half)
        return request.send_to(new)

    with proxying(answer) as url:
        done = command("restore", "failing", "--jobs", 1, "--peer", url)
    assert done.returncode == 1 and "failing is cut off" in done.stderr
    assert 5 < sum(each(new.has, saved.values())) < 15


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
