"""Holders and machines whose lines drop large datagrams."""

import itertools
import time
from contextlib import ExitStack

import pytest

from .faults import on_own_lines
from .images import descriptors, near_copy
from .marks import open_bug, require, takes_minutes
from .peers import found, settle
from .test_recovery import LARGE_DATAGRAMS
from .timing import meanwhile, steadily, until

# Holders whose lines drop large datagrams, in networks that have no peer to replace them.


@takes_minutes(1)
@pytest.mark.parametrize("size", [3, 4])
def test_publishes_wait_while_only_two_peers_have_sound_lines(site, size):
    """A write needs three copies, so going on without the slow peers would break promise 1."""
    peers = site.new_peers(size)
    lines = on_own_lines(peers)
    sound, *_ = found(peers)
    saved = sound.save_numbered(range(20))
    with ExitStack() as stack:
        for machine in range(2, size):
            stack.enter_context(lines.spoiled_line(machine, LARGE_DATAGRAMS))
        statuses = steadily(lambda n: sound.publish(descriptors(100 + n), deadline_ms=3000).status, 25, per_second=1)
        meanwhile = sound.tally(saved, near_copy)
    assert set(statuses) == {503}
    assert not meanwhile["missing"]
    assert until(lambda: sound.publish(descriptors(200)).status == 200, 60)
    assert sound.sure_tally(saved, near_copy) == {"found": 20}


@open_bug("K7-removed-data-on-suspended-holder", sometimes=True)
@takes_minutes(1)
def test_removed_images_leave_a_holder_on_a_bad_line(site):
    peers = site.new_peers(4)
    lines = on_own_lines(peers)
    *sound, slow = found(peers)
    ids = [sound[0].save(descriptors(seed, 300)) for seed in range(20)]

    def postings(peer):
        return peer.status()["stored"]["postings"]

    require(until(lambda: postings(slow) == 6000, 10), "the holder lacks postings")
    with lines.spoiled_line(3, LARGE_DATAGRAMS):
        for image_id in ids:
            sound[0].erase(image_id)
        is_empty = until(lambda: not any(map(postings, peers)), 60)
        require(not any(map(postings, sound)), "a holder on a sound line keeps postings")
        require(
            not any(slow.search(descriptors(seed, 300), deadline_ms=300).ids for seed in range(20)), "one is served"
        )
    require(until(lambda: postings(slow) == 0, 60), "the holder keeps postings even on a sound line")
    assert is_empty


# Two peers behind one bad line must not put out the sound holders of their ranges, even just after a death.


@takes_minutes(2)
@pytest.mark.parametrize(
    "case",
    [
        pytest.param("both", marks=open_bug("bad-machine-after-a-death", sometimes=True)),
        "control_no_death",
        "control_sound_line",
    ],
)
def test_searches_at_sound_peers_are_complete_beside_a_bad_machine_after_a_death(site, case):
    peers = site.new_peers(list("aabbcc"))
    lines = on_own_lines(peers)
    for peer in peers:
        machine = "abc".index(peer.machine)
        peer.host = peer.http_host = lines.host(machine)
        peer.launcher = lines.launcher(machine)
    *sound, last = found(peers)[2:]
    sound[0].save_numbered(range(150))
    settle(peers)
    numbers = itertools.count(1000)

    def is_complete(number):
        return sound[number % 3].search(near_copy(number)).is_complete

    with ExitStack() as stack:
        for peer in sound * 2:
            stack.enter_context(meanwhile(lambda peer=peer: peer.publish(descriptors(next(numbers))), 0.2))
        if case != "control_no_death":
            last.kill()
        time.sleep(5)
        if case != "control_sound_line":
            stack.enter_context(lines.spoiled_line(0, "meta length > 831"))
        complete = steadily(is_complete, 140, per_second=4)
    require(until(lambda: all(map(is_complete, range(12))), 60), "searches stay partial on sound lines")
    assert complete[60:].count(False) == 0


# Two peers are behind a line that loses large datagrams, and no third machine has a live peer.


LARGE = "meta length > 1100"


def found_on_own_lines(site, machines):
    peers = site.new_peers(list(machines))
    lines = on_own_lines(peers)
    for peer in peers:
        machine = "abc".index(peer.machine)
        peer.host = peer.http_host = lines.host(machine)
        peer.launcher = lines.launcher(machine)
    found(peers)[0].save_numbered(range(30))
    settle(peers)
    return peers, lines


def keep_publishing(stack, peers):
    numbers = itertools.count(1000)
    for peer in peers:
        stack.enter_context(meanwhile(lambda peer=peer: peer.publish(descriptors(next(numbers))), 0.3))
    time.sleep(3)


@takes_minutes(1)
def test_searches_at_sound_peers_are_complete_after_the_third_machine_has_died(site):
    peers, lines = found_on_own_lines(site, "aabbc")
    with ExitStack() as stack:
        keep_publishing(stack, peers[:2])
        peers[-1].kill()
        time.sleep(5)
        with lines.spoiled_line(1, LARGE):
            complete = steadily(lambda n: peers[n % 2].search(near_copy(n % 30)).is_complete, 60, per_second=2)
    assert complete[40:].count(False) == 0


@takes_minutes(1)
def test_publishes_go_on_when_one_of_two_machines_has_a_bad_line(site):
    peers, lines = found_on_own_lines(site, "aaabb")
    with ExitStack() as stack:
        keep_publishing(stack, peers[:2])
        with lines.spoiled_line(1, LARGE):
            time.sleep(20)
            statuses = steadily(lambda n: peers[0].publish(descriptors(100 + n)).status, 5, per_second=1)
    assert statuses == [200] * 5
