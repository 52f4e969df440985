"""The health and the alerts say what is wrong, and nothing else."""

import re
import shutil
import time

import pytest

from local_network import REPOSITORY, wait_for

from .faults import cut
from .images import descriptors, id_of
from .marks import needs_many_cores, needs_prompt_cores, require, takes_minutes
from .peers import found, join, kill, ranges, running, settle, start, statuses
from .test_damage import flip_bit, key_of
from .timing import meanwhile, steadily, together, until

# The health says `unavailable` when a range cannot serve, and not otherwise, and names the right peers.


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


def test_a_peer_that_dies_as_it_leaves_is_named_while_it_has_a_vote(site):
    *others, peer = site.found(4)
    peer.stop()
    # Its first word then gets out, and no more.
    peer.start("--impair-delay-ms", 100)
    settle([*others, peer])

    def is_listed_as_left():
        return any(row["left"] for row in others[0].call("GET", "/v1/peers").body["peers"])

    together(lambda: peer.leave(30), lambda: until(is_listed_as_left, 10, pause=0.005) and peer.kill())
    is_named = until(lambda: any(status["health"]["gone"] == [peer.address] for status in statuses(others)), 15)
    require(any(peer.address in view["serving"] + view["witnesses"] for view in ranges(others)), "it has left")
    assert is_named
    assert until(lambda: "healthy" not in [other.health() for other in others], 5)


# The packaged alerts fire on what real peers report.


def fires_on_a_steady_value(alert, peer):
    """Only a comparison of the metric itself can. A rate or an increase of a value that never changes is zero."""
    rules = (REPOSITORY / "packaging/alerts.yml").read_text()
    expression = re.search(rf"alert: {alert}\n\s*expr: (.*)", rules)[1]
    comparison = re.fullmatch(r"(\w+) > (\d+)", expression)
    metrics = peer.call("GET", "/metrics").body.decode()
    return bool(comparison) and float(re.search(rf"^{comparison[1]} (\S+)$", metrics, re.MULTILINE)[1]) > int(
        comparison[2]
    )


def test_the_damage_alert_fires_for_damage_that_a_peer_finds_as_it_starts(site):
    first, *_, peer = site.found(4)
    ids = first.save_numbered(range(20))
    time.sleep(1)
    assert not fires_on_a_steady_value("MosaicDiskDamage", peer)
    peer.kill()
    flip_bit(peer, "*.log", key_of(ids[0]), 0)
    wait_for(peer.start().status, "a status")
    require("The store is damaged" in peer.log(), "the peer has found no damage")
    assert fires_on_a_steady_value("MosaicDiskDamage", peer)


# The health says when a range would stop without one of three regions.


def needs_one_region(peer):
    return any("votes in one region" in reason for reason in peer.status()["health"]["reasons"])


@takes_minutes(1)
def test_a_network_that_follows_the_advice_outlasts_its_largest_region(site):
    large = site.new_peers(5, "--region", "a")
    small = [site.new_peer("--region", region) for region in "bc"]
    found(large + small)
    saved = small[0].save_numbered(range(10))
    assert all(map(needs_one_region, large + small))
    assert until(lambda: small[0].health() == "healthy", 20)

    small += [peer for region in "bc" for peer in site.join(small[0], 1, "--region", region)]
    assert until(lambda: all(peer.health() == "healthy" and not needs_one_region(peer) for peer in large + small), 30)
    kill(large)
    saved |= small[0].save_numbered(range(10, 15))
    assert small[0].sure_tally(saved) == {"found": 15}


# A network of three is `healthy` again once its dead peer has been replaced.


@takes_minutes(2)
@pytest.mark.parametrize("address", ["another", "the same"])
def test_three_peers_are_healthy_once_a_dead_one_is_replaced(site, address):
    *peers, dead, newcomer = site.new_peers(4)
    saved = found([*peers, dead])[0].save_numbered(range(20))
    settle([*peers, dead])
    dead.kill()
    if address == "the same":
        newcomer.port = dead.port
    peers += join(peers[0], [newcomer])
    require(until(lambda: peers[0].get(saved[0], "/audit").body.get("min_copies") == 3, 60), "three copies")
    assert until(lambda: all(peer.health() == "healthy" for peer in peers), 90)


@takes_minutes(2)
def test_so_is_a_client_that_saw_the_death(site):
    peers = site.found(3)
    client = site.client(peers[0])
    peers.pop().kill()
    require(until(lambda: client.status()["health"]["gone"], 90), "news of the death")
    settle(peers + site.join(peers[0], 1))
    assert until(lambda: client.health() == "healthy", 15)
