"""The health says `unavailable` when a range cannot serve, and not otherwise, and names the right peers."""

import shutil
import time

import pytest

from .faults import cut
from .images import descriptors, id_of
from .marks import needs_many_cores, needs_prompt_cores, takes_minutes
from .peers import kill, ranges, running, settle, start, statuses
from .timing import meanwhile, steadily, until


@takes_minutes(1)
@pytest.mark.parametrize("lost", ["holder", "witness"])
def test_no_quorum_after_a_power_cut_is_unavailable(site, lost):
    peers = site.found(5 if lost == "holder" else 4)
    clients = [site.client(peers[0])] if lost == "witness" else []
    if lost == "witness":
        peers += site.join(peers[0], 1, "--capacity", 0.01)
    saved = peers[0].save_numbered(range(16))
    time.sleep(5)
    settle(peers)
    kill(peers + clients)
    start(back := clients + peers[:-1])
    time.sleep(45)
    # Requests go to another peer, since a peer also goes by its own answers of the last 12 s.
    works = back[1].tally(saved) == {"found": 16} and back[1].publish(descriptors(99)).status == 200
    assert works or back[0].run("status").returncode == 3


@needs_many_cores
@takes_minutes(1)
def test_a_lost_quorum_among_160_peers_is_reported_everywhere(site):
    peers = site.found([f"m{number % 16}" for number in range(160)])
    time.sleep(20)
    views = ranges(peers)

    def machines(addresses):
        return {site.at(address).machine for address in addresses}

    # Four machines with two holders and two witnesses of one range, and with all four holders of none.
    choices = (machines(view["serving"][2:] + view["witnesses"][:2]) for view in views)
    lost = next(four for four in choices if len(four) == 4 and all(machines(v["serving"]) != four for v in views))
    kill([peer for peer in peers if peer.machine in lost])

    def states():
        return {status["health"]["state"] for status in statuses(running(peers)) if status}

    # The manual says 15 s.
    assert until(lambda: states() == {"unavailable"}, 25, pause=3)


@takes_minutes(1)
@needs_prompt_cores
def test_one_broken_path_is_not_unavailable(site):
    peers = site.found(5)
    cut(*map(site.at, ranges(peers)[0]["serving"][:2]))
    time.sleep(15)
    for turn in range(20):
        for place, peer in enumerate(peers):
            rows = descriptors(turn * 5 + place, 24)
            assert (peer.publish(rows).status, peers[place - 1].get(id_of(rows)).status) == (200, 200)
            assert peer.health() != "unavailable"
        time.sleep(1)


def come_back_empty(peer, others):
    peer.kill()
    shutil.rmtree(peer.data)
    peer.start("--join", others[0].new_invite())
    time.sleep(10)
    settle([*others, peer])


@takes_minutes(2)
def test_a_peer_that_once_lost_its_disk_and_has_left_is_not_named(site):
    *others, peer = site.found(4)
    others[0].save_numbered(range(10))
    come_back_empty(peer, others)
    peer.must("leave")
    time.sleep(60)
    health = others[0].status()["health"]
    assert (health["state"], health["gone"]) == ("healthy", [])


def test_a_peer_that_once_lost_its_disk_and_dies_is_named_once(site):
    *others, peer = site.found(5)
    others[0].save_numbered(range(8))
    come_back_empty(peer, others)
    peer.kill()
    with meanwhile(lambda: [status["health"]["gone"] for status in statuses(others)], pause=0.2) as looks:
        steadily(lambda number: others[0].publish(descriptors(100 + number, 48)), 60, per_second=4)
    assert max(len(gone) for look in looks for gone in look) <= 1
