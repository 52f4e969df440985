"""A network that has had three machines that stay up saves no write on one alone."""

import time

import pytest

from .clocks import Clocks
from .faults import cut, heal
from .images import descriptors
from .marks import require, takes_minutes
from .peers import found, kill, settle, start, stop, wait_until_ready
from .timing import until

OPTION = "--allow-one-machine"


def advice(peer):
    return " ".join(peer.status()["health"]["reasons"])


def saves(peer, number):
    return peer.publish(descriptors(number), deadline_ms=2000).status == 200


@takes_minutes(2)
def test_a_machine_that_is_cut_off_answers_searches_and_saves_nothing(site):
    peers = site.found(["large"] * 5 + ["b", "c"])
    large, small = peers[:5], peers[5:]
    saved = large[0].save_numbered(range(10))
    client = site.client(large[0])
    for one in [*large, client]:
        for other in small:
            cut(one, other)
    assert not until(lambda: saves(large[0], 100), 50)
    assert large[0].remove(saved.pop(0), deadline_ms=2000).status == 503
    assert large[0].sure_tally(saved) == {"found": 9}
    for peer in (large[0], client):
        assert peer.health() == "unavailable"
        assert OPTION in advice(peer) and "quorum" not in advice(peer)
    heal()
    assert until(lambda: saves(large[0], 101), 30)


@takes_minutes(2)
def test_one_start_with_the_option_lets_the_last_machine_go_on(site):
    peers = site.found(["large"] * 5 + ["b", "c"])
    first, small = peers[0], peers[5:]
    kill(small)
    assert until(lambda: OPTION in advice(first), 30)
    for number, options in enumerate([[OPTION], []]):
        first.stop()
        wait_until_ready([first.start(*options)])
        assert until(lambda number=number: saves(first, number), 30)
    start(small)
    settle(peers)
    kill(small)
    assert not until(lambda: saves(first, 2), 20), "the option has outlasted its run"


@takes_minutes(1)
def test_the_last_peer_outside_one_machine_leaves_only_with_the_option(site):
    first, *_, b, c = site.found(["large"] * 4 + ["b", "c"])
    first.save_numbered(range(5))
    b.must("leave")
    refused = c.run("leave")
    assert refused.returncode != 0 and OPTION in refused.stderr
    c.stop()
    wait_until_ready([c.start(OPTION)])
    c.must("leave")
    assert until(lambda: saves(first, 100), 20)


@takes_minutes(1)
@pytest.mark.parametrize("known_by", ["their sleep", "an option"])
def test_a_server_goes_on_without_its_two_laptops(site, known_by):
    server, laptops = site.new_peers(["server"] * 5), site.new_peers(2, *["--part-time"] * (known_by == "an option"))
    if known_by == "their sleep":
        Clocks(laptops).sleep(round(time.monotonic() / 2))
    settle(found(server + laptops))
    require(saves(server[0], 0), "a first publish")
    stop(laptops)
    assert until(lambda: saves(server[0], 1), 30)
