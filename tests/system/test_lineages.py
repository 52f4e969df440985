"""Recoveries and restores that meet an upgrade, a reused address or leftover voters."""

import json
import shutil
import tarfile
import time
from pathlib import Path

import pytest

from .images import descriptors, near_copy
from .marks import require, takes_minutes
from .peers import found, is_settled, join, kill, ranges, running, settle, start, stop, sure, wait_until_ready
from .timing import each, meanwhile, until


def released_peers(site):
    """On the folders of a version without lineages, and at their old addresses."""
    folder = site.folder / "released"
    with tarfile.open(Path(__file__).parents[1] / "released/9d7d5af.tar.xz") as packed:
        packed.extractall(folder)
    peers = site.new_peers(3)
    for number, peer in enumerate(peers):
        peer.data, peer.publisher_key = folder / f"peer{number}", folder / "publisher.key"
        peer.port = int(json.loads((peer.data / "membership.json").read_text())["listen"].split(":")[1])
    return peers, json.loads((folder / "facts.json").read_text())["ids"]


def test_recover_at_the_first_upgraded_peer_changes_nothing_at_the_others(site):
    (early, *others), ids = released_peers(site)
    early.start()
    require(until(early.status, 30), "a status")
    early.must("recover", "--accept-data-loss")
    start(others)
    assert until(lambda: all("turns this one away" in str(peer.status()) for peer in others), 30)

    early.stop()
    shutil.rmtree(early.data)
    join(others[0], [early])
    sure(lambda: early.call("GET", f"/v1/images/{ids[0]}"))


@takes_minutes(2)
def test_a_latecomer_at_a_dead_peers_address_does_not_spoil_a_restore(site):
    *peers, dead, latecomer = site.new_peers(6)
    found([*peers, dead])
    saved = peers[0].save_numbered(range(30))
    dead.kill()
    time.sleep(30)
    stop(peers)
    for peer in peers:
        shutil.copytree(peer.data, f"{peer.data}.backup")
    start(peers)
    wait_until_ready(peers)

    latecomer.port = dead.port
    join(peers[0], [latecomer])
    time.sleep(15)
    peers[0].save_numbered(range(30, 150))
    # The mistake that the restore is to undo.
    each(peers[0].erase, saved.values())
    time.sleep(5)

    stop([*peers, latecomer])
    for peer in peers:
        shutil.rmtree(peer.data)
        shutil.copytree(f"{peer.data}.backup", peer.data)
    start([latecomer, *peers])
    wait_until_ready(peers)
    time.sleep(10)
    assert peers[0].tally(saved) == peers[0].tally(saved, near_copy) == {"found": 30}


@takes_minutes(2)
def test_recover_rebuilds_ranges_that_still_answer_reads_but_can_decide_nothing(site):
    everybody = site.new_peers(6)
    first, second, third, fourth = found(everybody[:4])
    saved = first.save_numbered(range(20))
    fourth.kill()
    # Until three voters are left.
    time.sleep(60)
    third.kill()
    time.sleep(5)
    join(first, everybody[4:])
    time.sleep(10)

    def takes_publishes():
        answers = each(lambda number: first.publish(descriptors(number), deadline_ms=3000), range(100, 110), 10)
        return {answer.status for answer in answers} == {200}

    # A rebuilt range may answer `partial` meanwhile.
    with meanwhile(lambda: first.tally(saved) + second.tally(saved, near_copy)) as tallies:
        second.run("recover", "--accept-data-loss")
        assert until(takes_publishes, 30)
        assert until(lambda: is_settled([first, second, *everybody[4:]]), 60)
    assert tallies and not any(tally["missing"] for tally in tallies)
    assert first.tally(saved) == first.tally(saved, near_copy) == {"found": 20}


@takes_minutes(2)
def test_a_peer_that_rejoined_after_the_backup_does_not_spoil_a_restore(site):
    *peers, former = site.found(5)
    saved = peers[0].save_numbered(range(30))
    # Growth takes seats from the first peers. They keep their last note of each such range.
    peers += site.join(peers[0], 7)
    time.sleep(30)
    settle([*peers, former])
    former.must("leave")
    former.process.wait(30)
    time.sleep(5)
    settle(peers)
    require(former.address not in json.dumps(ranges(peers)), "a range still names the peer that has left")

    stop(peers)
    for peer in peers:
        shutil.copytree(peer.data, f"{peer.data}.backup")
    start(peers)
    settle(peers)

    former.start("--rejoin")
    wait_until_ready([former])
    time.sleep(15)
    peers[0].save_numbered(range(30, 150))
    # The mistake that the restore is to undo.
    each(peers[0].erase, saved.values())
    time.sleep(5)

    stop([*peers, former])
    for peer in peers:
        shutil.rmtree(peer.data)
        shutil.copytree(f"{peer.data}.backup", peer.data)
    start([former, *peers])
    until(lambda: is_settled(running([*peers, former])), 60)
    time.sleep(10)
    assert peers[0].tally(saved) == peers[0].tally(saved, near_copy) == {"found": 30}


@takes_minutes(2)
@pytest.mark.parametrize("latecomers_are", ["restarted", "left running"])
def test_an_emptied_member_does_not_spoil_a_restore(site, latecomers_are):
    *copied, emptied = peers = site.found(4)
    saved = peers[0].save_numbered(range(30))
    settle(peers)
    stop(peers)
    for peer in copied:
        shutil.copytree(peer.data, f"{peer.data}.backup")
    start(peers)
    settle(peers)
    late = site.join(peers[0], 2)
    time.sleep(20)
    peers[0].save_numbered(range(30, 150))
    # The mistake that the restore is to undo.
    each(peers[0].erase, saved.values())
    time.sleep(5)
    emptied.invite = late[0].new_invite()

    restarted = late if latecomers_are == "restarted" else []
    stop(peers + restarted)
    for peer in peers:
        shutil.rmtree(peer.data)
    for peer in copied:
        shutil.copytree(f"{peer.data}.backup", peer.data)
    # The machine with nothing to unpack is up first.
    start([*restarted, emptied])
    time.sleep(5)
    start(copied)
    assert until(lambda: is_settled(peers), 60), peers[0].status()["health"]
    time.sleep(5)
    assert peers[0].tally(saved) == peers[0].tally(saved, near_copy) == {"found": 30}


def test_empty_folders_join_just_after_recover(site):
    dead, survivors = site.new_peers(4), site.new_peers(3, "--impair-delay-ms", 50)
    found(dead + survivors)
    kill(dead)
    time.sleep(15)
    invite, newcomers = survivors[1].new_invite(), site.new_peers(4)
    survivors[0].must("recover", "--accept-data-loss")
    for peer in newcomers:
        peer.start("--join", invite)
    assert until(lambda: all(peer.status().get("ready") for peer in newcomers), 20), [p.log() for p in newcomers]
