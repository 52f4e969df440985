"""Disks that are full, unreadable, stalled or gone."""

import functools
import itertools
import json
import os
import re
import shutil
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from local_network import PROGRAM, wait_for

from .faults import on_own_disks, shell
from .images import clustered, descriptors, features, one_changed
from .marks import needs_prompt_cores, open_bug, require, takes_minutes
from .peers import Peer, calm_down, found, is_calm, kill, patiently, ranges, settle, start, stop, sure
from .timing import each, meanwhile, steadily, timed, until

# Disks that are full, unreadable or gone.


NOBODY = 65534


def fill(peers, threads, quiet_seconds, at_least=0):
    """Publishes until nothing has been saved for that long, and returns the ids.

    Before `at_least` are saved, a quiet spell is taken for a pause of the machine.
    """
    ids, seeds, last_saved = [], itertools.count(), time.monotonic()

    def publish(thread):
        nonlocal last_saved
        while time.monotonic() < last_saved + (quiet_seconds if len(ids) >= at_least else 90):
            answer = peers[thread % len(peers)].publish(clustered(next(seeds)), deadline_ms=2000)
            if answer.status == 200:
                ids.append(answer.body["id"])
                last_saved = time.monotonic()
            else:
                time.sleep(0.1)

    each(publish, range(threads), threads)
    require(len(ids) >= at_least, "the stores were not filled")
    return ids


def test_one_start_by_root_costs_a_users_peers_nothing(site):
    peers = site.found(4)
    ids = peers[0].save_numbered(range(300))
    stop(peers)
    program = shutil.copy(PROGRAM, site.folder)
    for peer in peers:
        peer.program = program

    def give_files_to_the_user():
        for path in [site.folder, *site.folder.rglob("*")]:
            os.chown(path, NOBODY, NOBODY)

    def run_for_a_while(seconds, **who):
        start(peers, **who)
        until(lambda: is_calm(peers), seconds)
        time.sleep(3)

    user = {"user": NOBODY, "group": NOBODY, "extra_groups": []}
    give_files_to_the_user()
    run_for_a_while(60, **user)
    require(peers[1].sure_tally(ids) == {"found": 300}, "the peers do not work for the user")
    for seconds, who in ((60, {}), (10, user)):
        stop(peers)
        run_for_a_while(seconds, **who)
    stop(peers)
    give_files_to_the_user()
    run_for_a_while(30, **user)
    assert peers[1].tally(dict(list(ids.items())[::5])) == {"found": 60}


def test_a_peer_whose_folder_was_deleted_is_no_copy(site):
    peers = site.found(3)
    for peer in peers[1:]:
        while peer.data.exists():
            shutil.rmtree(peer.data, ignore_errors=True)
    time.sleep(20)
    answer = peers[0].publish(descriptors(1), name="a")
    if answer.status == 200:
        part_of_id = bytes.fromhex(answer.body["id"])[8:]
        assert all(any(part_of_id in file.read_bytes() for file in peer.data.glob("store-*")) for peer in peers)
    else:
        assert peers[0].health() != "healthy"


@open_bug("deleted-data-folder-counts-as-a-copy", sometimes=True)
def test_a_peer_whose_segments_were_deleted_is_no_copy_from_that_moment(site):
    asked, *others = peers = site.found(5)
    ids = asked.save_numbered(range(20))
    # A restart puts the entries into segments.
    for peer in others:
        peer.stop()
        peer.start()
        settle(peers)
    segments = [file for peer in others for file in peer.data.glob("store-*") if file.suffix != ".log"]
    require(segments, "segments")
    for file in segments:
        file.unlink()
    audits = each(lambda image_id: asked.get(image_id, "/audit", deadline_ms=2000), ids.values(), 20)
    assert not any(audit.status == 200 and audit.body["min_copies"] > 1 for audit in audits)


@takes_minutes(1)
@pytest.mark.parametrize(("roomy", "small"), [(2, 1), (0, 4)])
def test_removals_go_on_after_full_peers_restart(site, roomy, small):
    peers = found(site.new_peers(roomy) + site.new_peers(small, "--max-disk", "10MB"))
    ids = fill(peers, 32, 8)

    def remove(some):
        return set(each(lambda image_id: patiently(lambda: peers[0].remove(image_id), 40).status, some, 20))

    assert remove(ids[:2]) == {200}
    stop(peers[roomy:])
    start(peers[roomy:])
    time.sleep(15)
    assert remove(ids[2:22]) == {200}


@takes_minutes(4)
def test_a_full_peer_empties_once_everything_is_removed(site):
    peer, *_, small = found(site.new_peers(3) + site.new_peers(1, "--max-disk", "30MB"))
    each(peer.erase, each(lambda seed: peer.save(clustered(seed)), range(700)), 32)

    def is_empty_and_in_use():
        stored = small.status()["stored"]
        return stored["images"] == stored["postings"] == 0 and peer.status()["health"]["copies"] == 4

    assert until(is_empty_and_in_use, 200, pause=2)


def test_a_store_keeps_within_max_disk(site):
    peers = site.found(3, "--max-disk", "10MB")
    # The lesser of two looks, since files come and go during one.
    with meanwhile(lambda: max(min(peer.store_bytes(), peer.store_bytes()) for peer in peers), 0.002) as sizes:
        ids = fill(peers, 8, 6)
        for some, threads in ((ids[::10], 8), (ids, 32)):
            each(peers[0].erase, some, threads)
            time.sleep(8)
    assert max(sizes) <= 10_000_000


@takes_minutes(4)
def test_a_small_collection_fits_where_a_larger_one_was_removed(site):
    peers = site.found(4, "--max-disk", "100MB")
    ids = each(lambda seed: peers[seed % 4].save(clustered(seed)), range(1100))
    time.sleep(3)
    calm_down(peers)
    each(peers[0].erase, ids, 32)
    until(lambda: peers[0].status()["vocabulary"]["words"] == 1, 130)
    for seed in range(1100, 1600):
        assert patiently(lambda seed=seed: peers[seed % 4].publish(clustered(seed)), 45).status == 200
        assert max(peer.store_bytes() for peer in peers) <= 100_000_000


def test_a_peer_starts_on_a_disk_that_is_mounted_on_squashfs(site):
    for name in ("source/data", "root", "disk"):
        Path(name).mkdir(parents=True)
    shell("mksquashfs source image -quiet && mount -o loop,ro image root && mount --bind disk root/data")
    peer = site.new_peer()
    peer.data = Path("root/data").resolve()
    shell(f"{PROGRAM} init --data {peer.data} --listen {peer.address}")
    peer.start()
    until(lambda: peer.status() or not peer.is_running(), 30)
    assert peer.status(), peer.log()


@takes_minutes(1)
def test_a_clean_restart_works_beside_a_disk_without_a_free_byte(site):
    peers = site.new_peers(5)
    disk = site.folder / "disk"
    disk.mkdir()
    shell(f"mount -t tmpfs -o size=300M tmpfs {disk}")
    site.callback(shell, f"umount {disk}")
    peers[-1].data = disk / "data"
    ids = found(peers)[0].save_numbered(range(8))

    def take_all_room():
        with suppress(OSError), (disk / "ballast").open("ab", buffering=0) as ballast:
            ballast.write(bytes(shutil.disk_usage(disk).free))

    # Again and again, as a runaway log would, since the peer gives back the room of the ranges that it sheds.
    with meanwhile(take_all_room, 0.05):
        peers[0].save_numbered(range(100, 200))
        time.sleep(15)
        wait_for(lambda: peers[0].status()["health"]["full"], "the peer to be named as full")
        peers[0].save(descriptors(200))
        stop(peers)
        start(peers)
        assert until(lambda: peers[1].remove(ids[0], deadline_ms=2000).status == 200, 40)


@takes_minutes(2)
def test_service_returns_after_two_crashes_once_a_full_disk_has_room_again(site):
    peers = found(site.new_peers(4) + on_own_disks(site.new_peers(1)))
    ids = peers[0].save_numbered(range(20))
    with peers[4].disk.full():
        for number in range(100, 120):
            peers[0].publish(descriptors(number), deadline_ms=1000)
            time.sleep(1)
        kill(peers[1:3])
        time.sleep(6)
    assert until(lambda: peers[0].publish(descriptors(999)).status == 200 and peers[0].tally(ids) == {"found": 20}, 70)


@takes_minutes(2)
def test_a_publish_that_a_full_first_holder_refuses_leaves_the_thumbnail(site):
    peers = found([site.new_peer("--max-disk", size) for size in ("10MB", "500MB", "500MB")])
    small, peer, _ = peers

    def image(number, letter):
        """Its body is small enough for a full store, and its thumbnail is not."""
        return features(descriptors(9000 + number, 12), thumbnail=b"\xff\xd8\xff" + letter * 4000)

    def publish_again(letter, number):
        return peer.publish(image(number, letter), name=f"p{number}", deadline_ms=1500).status

    ids = [peer.save(image(number, b"a"), name=f"p{number}") for number in range(24)]
    # A pause of the machine can end a fill early, and a store that merges its files finds room again.
    for letter in b"bcdefghi":
        fill(peers, 16, 2)
        is_full = small.status()["stored"]["room_bytes"] == 0
        answers = each(functools.partial(publish_again, bytes([letter])), range(24), 16)
        if is_full and set(answers) == {503}:
            break
    require(is_full and set(answers) == {503}, (is_full, answers))
    small.stop()
    small.options = ["--max-disk", "500MB"]
    small.start()
    settle(peers)
    time.sleep(60)
    assert [image_id for image_id in ids if all(one.get(image_id, "/thumbnail").status == 404 for one in peers)] == []


# A peer whose disk stalls goes on answering searches, and takes only so much memory.


@needs_prompt_cores
def test_a_peer_answers_if_its_disk_stalls_just_after_the_founding(site):
    *_, stalled = found(on_own_disks(site.new_peers(4)))
    with stalled.disk.stalled():
        time.sleep(3)
        answer = stalled.call("GET", "/v1/status", timeout=5)
    assert answer.status == 200


@needs_prompt_cores
def test_a_peer_answers_if_its_disk_stalls_as_it_joins(site):
    """It saves that it has joined once the others answer, and they wait for the stall."""
    others = site.found(3)
    (stalled,) = on_own_disks(site.new_peers(1))
    stalled.invite = others[0].new_invite()

    def is_saved():
        return json.loads((stalled.data / "membership.json").read_text())["joined"]

    each(Peer.pause, others)
    require(until(stalled.start().status, 30) and not is_saved(), "the peer is not waiting to join")
    with stalled.disk.stalled():
        each(Peer.resume, others)
        require(until(lambda: stalled.status().get("peers") != 1, 30), "the peer has met nobody")
        time.sleep(2)
        answer = stalled.call("GET", "/v1/status", timeout=5)
    assert answer.status == 200
    assert until(is_saved, 30)


@needs_prompt_cores
@takes_minutes(1)
def test_searches_at_a_peer_with_a_stalled_disk_stay_complete(site):
    peer, *_, stalled = found(on_own_disks(site.new_peers(4)))
    first = peer.save(descriptors(1))
    with stalled.disk.stalled():
        with meanwhile(lambda: stalled.search(one_changed(descriptors(1))), pause=0.2) as answers:
            took, second = timed(lambda: peer.save(descriptors(2)))
            time.sleep(25)
        peer.erase(first)
        found_later = stalled.search(one_changed(descriptors(2))), stalled.search(descriptors(1))
    assert took < 10
    assert all(answer.status == 200 and not answer.body["partial"] and answer.ids == [first] for answer in answers)
    assert [answer.ids for answer in found_later] == [[second], []]


@needs_prompt_cores
@takes_minutes(1)
def test_publishes_at_a_peer_with_a_stalled_disk_take_only_so_much_memory(site):
    peers = found(on_own_disks(site.new_peers(4)))
    stalled, numbers = peers[-1], itertools.count()

    def publish():
        return stalled.publish(descriptors(next(numbers), 1000), deadline_ms=100, timeout=5).status

    def megabytes():
        return int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{stalled.process.pid}/status").read_text())[1]) / 1024

    with stalled.disk.stalled(), ExitStack() as publishers:
        statuses = [publishers.enter_context(meanwhile(publish)) for _ in range(8)]
        time.sleep(12)
        before = megabytes()
        time.sleep(20)
        grown = megabytes() - before
    assert all(each[-1] == 503 for each in statuses)
    assert grown < 4
    sure(lambda: stalled.publish(descriptors(10**6)))


@needs_prompt_cores
@takes_minutes(1)
def test_three_peers_take_writes_soon_after_a_stall_that_refused_some(site):
    """A suspended holder returns within 12 s. A write must reach the stalled peer's store, which is likely."""
    peers = found(on_own_disks(site.new_peers(3)))
    time.sleep(6)
    first_holders = [view["serving"][0] for view in ranges(peers)]
    other, _, stalled = sorted(peers, key=lambda peer: first_holders.count(peer.address))
    numbers = itertools.count()

    def publish(peer):
        return peer.publish(descriptors(next(numbers), 60), deadline_ms=1000).status

    with meanwhile(lambda: publish(other), 0.15):
        time.sleep(2)
        with stalled.disk.stalled():
            time.sleep(5)
            steadily(lambda _: publish(stalled), 40, per_second=10)
            time.sleep(1)
    took, _ = timed(lambda: each(lambda _: other.save(descriptors(next(numbers), 60)), range(8)))
    assert took < 18, f"writes were busy for {took:.0f} s after the stall"
