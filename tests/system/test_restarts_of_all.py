"""Peers start again on folders that were copied, emptied or filled, or stay away."""

import json
import shutil
import time

import pytest

from local_network import wait_for

from .faults import cut, on_own_disks
from .images import descriptors
from .marks import open_bug, require, takes_minutes
from .peers import command, found, join, kill, ranges, settle, start, stop, succeeded, wait_until_ready
from .timing import until

# Data folders that were copied, put back or emptied.


@takes_minutes(1)
def test_a_founder_put_back_to_before_its_first_start_founds_no_second_network(site):
    peers = site.new_peers(4)
    founder = peers[0]
    init = command("init", "--data", founder.data, "--listen", founder.address, "--json")
    shutil.copytree(founder.data, f"{founder.data}.unused")
    for peer in peers:
        peer.invite = json.loads(succeeded(init).stdout)["invite"]
    wait_for(founder.start().status, "the founder")
    for peer in peers[1:]:
        peer.start()
    wait_until_ready(peers)
    settle(peers)
    saved = peers[1].save_numbered(range(30))
    founder.stop()
    shutil.rmtree(founder.data)
    shutil.copytree(f"{founder.data}.unused", founder.data)
    founder.start()
    newcomers = site.new_peers(2)
    for peer in newcomers:
        peer.invite = founder.invite
        peer.start()
    time.sleep(20)
    for peer in peers + newcomers:
        assert peer.sure_tally(saved) == {"found": 30}


@takes_minutes(1)
@pytest.mark.parametrize(
    ("kind", "starts_first"),
    [([], False), (["--client-only"], False), (["--client-only"], True)],
    ids=["holder", "client", "client first"],
)
def test_a_copy_of_a_running_folder_says_so_and_stops(site, kind, starts_first):
    peers = site.found(4)
    saved = peers[1].save_numbered(range(30))
    copy = site.new_peer(*kind)
    peers[0].stop()
    shutil.copytree(peers[0].data, copy.data)
    first, second = (copy, peers[0]) if starts_first else (peers[0], copy)
    wait_until_ready([first.start()])
    time.sleep(2)
    second.start()
    assert until(lambda: not copy.is_running(), 20)
    assert copy.process.returncode == 4
    assert f"is running at {peers[0].address}" in copy.log()
    settle(peers)
    assert peers[0].sure_tally(saved) == {"found": 30}


@open_bug("copied-folder-never-stops")
@takes_minutes(1)
def test_a_copy_that_cannot_reach_its_original_stops_too(site):
    *_, original = site.found(7)
    copy = site.new_peer()
    original.stop()
    shutil.copytree(original.data, copy.data)
    wait_until_ready([original.start()])
    cut(original, copy)
    require(until(copy.start().status, 60), "the copy starts")
    assert until(lambda: not (copy.is_running() and original.is_running()), 30)


@takes_minutes(1)
@pytest.mark.parametrize("emptied", [0, 1], ids=["founder", "after the founder's death"])
def test_an_emptied_peer_whose_invite_leads_to_nobody_is_found_by_the_others(site, emptied):
    peers = site.found(5)
    saved = peers[0].save_numbered(range(30))
    stop(peers[: emptied + 1])
    shutil.rmtree(peers[emptied].data)
    peers[emptied].start()
    assert peers[emptied].sure_tally(saved) == {"found": 30}


# An empty folder whose invite leads to nobody, after a restart of all or beside another empty one.


def network(site, count):
    peers = site.found(count)
    saved = peers[0].save_numbered(range(20))
    settle(peers)
    return peers, saved


def assert_serves(peers, saved):
    works = until(lambda: peers[1].publish(descriptors(99), deadline_ms=2000).status == 200, 90, 2)
    assert works, [peer.health() for peer in peers]
    assert peers[1].sure_tally(saved) == {"found": 20}


# Control: the peer that is emptied is not the founder, so the same invite names a running peer.
@pytest.mark.parametrize("emptied", ["founder", "control"])
@pytest.mark.parametrize("count", [3, 5])
def test_a_power_cut_may_cost_one_disk(site, count, emptied):
    """All peers keep the invite that `mosaic init` printed."""
    peers, saved = network(site, count)
    kill(peers)
    shutil.rmtree(peers[0 if emptied == "founder" else -1].data)
    start(peers)
    assert_serves(peers, saved)


@pytest.mark.parametrize("invite", ["first", "control"])
def test_a_member_without_a_backup_is_restored_on_an_empty_folder(site, invite):
    """The founder has left long ago, and peer.conf still has the first invite."""
    (founder, *peers), saved = network(site, 5)
    founder.must("leave")
    settle(peers)
    if invite == "control":
        peers[-1].invite = peers[0].new_invite()
    stop(peers)
    for peer in peers[:-1]:
        shutil.copytree(peer.data, f"{peer.data}.backup")
    start(peers)
    settle(peers)
    stop(peers)
    for peer in peers:
        shutil.rmtree(peer.data)
    for peer in peers[:-1]:
        shutil.copytree(f"{peer.data}.backup", peer.data)
    start(peers)
    require(until(peers[-1].status, 20), "a status")
    assert_serves(peers, saved)


@pytest.mark.parametrize("emptied", [2, 1], ids=["both", "control"])
def test_two_peers_that_lose_their_disks_join_again(site, emptied):
    *founders, first, second, a, b, c = everybody = site.new_peers(8)
    found(founders)
    join(founders[0], [first])
    join(founders[0], [second])
    # It names `first`, and otherwise only peers that will leave.
    second.invite = first.new_invite()
    join(first, [a, b, c])
    settle(everybody)
    for peer in founders:
        peer.must("leave")
    settle([first, second, a, b, c])

    lost = [first, second][:emptied]
    kill(lost)
    for peer in lost:
        shutil.rmtree(peer.data)
    start(lost)
    assert until(lambda: all(peer.status().get("ready") for peer in lost), 90), [p.status()["health"] for p in lost]


# Disks that have no free byte when all peers start.


@takes_minutes(2)
def test_three_sound_peers_take_writes_beside_two_whose_disks_are_full(site):
    sound, full = site.new_peers(3), on_own_disks(site.new_peers(2))
    peers = found(sound + full)
    saved = sound[0].save_numbered(range(40))
    settle(peers)
    stop(peers)
    with full[0].disk.full(), full[1].disk.full():
        start(peers)
        wait_until_ready(sound)
        # From this one, first holders learn who is full.
        sound[0].publish(descriptors(50), deadline_ms=1000)
        time.sleep(15)
        for number in range(100, 120):
            assert sound[0].publish(descriptors(number), deadline_ms=5000).status == 200
        assert sound[1].sure_tally(saved) == {"found": 40}


# When a restart of all waits for one peer, the health names that peer.


@takes_minutes(1)
@pytest.mark.parametrize("missing", ["holder", "witness"])
def test_the_peer_that_a_restart_of_all_waits_for_is_named(site, missing):
    peers = site.found(5 if missing == "holder" else 4)
    if missing == "witness":
        peers += site.join(peers[0], 1, "--capacity", 0.01)
    peers[0].save_numbered(range(16))
    *back, last = peers
    role = "serving" if missing == "holder" else "witnesses"
    has_role = any if missing == "holder" else all
    wait_for(lambda: has_role(last.address in view[role] for view in ranges(peers)), "its role")
    settle(peers)
    stop(peers)
    start(back)

    def is_named():
        health = back[0].status().get("health", {})
        return health.get("state") == "unavailable" and health["gone"] == [last.address]

    assert until(is_named, 60)
    last.start()
    settle(peers)
