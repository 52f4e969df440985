"""Peers that come back on full disks, and are the only holders outside one machine."""

import time
from collections import Counter
from contextlib import ExitStack

import pytest

from local_network import wait_for

from .clocks import Clocks
from .faults import drop, heal, on_own_disks
from .images import descriptors
from .marks import takes_minutes
from .peers import found, kill, ranges, settle, start, stop
from .timing import each, until


def statuses(peer, ids):
    def ask():
        return Counter(each(lambda image_id: peer.get(image_id, deadline_ms=1000).status, ids.values(), 32))

    until(lambda: 503 not in ask(), 30)
    return ask()


def with_clocks(site):
    """The peers of the large machine, on which hours can pass at once."""
    peers = site.new_peers(["a"] * 4, "--part-time=false")
    return peers, Clocks(peers)


def holders(view):
    return {*view["serving"], *view["filling"]}


def count_held_by(peer):
    return sum(peer.address in holders(view) for view in ranges([peer]))


def pause(peers):
    for peer in peers:
        peer.pause()


def resume(peers):
    for peer in peers:
        peer.resume()


@takes_minutes(1)
@pytest.mark.parametrize("restarts", ["two", "all"])
def test_losing_one_machine_of_three_loses_nothing_after_the_others_restart_full(site, restarts):
    large, small = site.new_peers(["a"] * 4), on_own_disks(site.new_peers(["b", "c"]))
    peers = found(large + small)
    saved = large[0].save_numbered(range(60))
    settle(peers)
    # Until the last writes that follow a publish are over.
    time.sleep(10)
    restarted = small if restarts == "two" else peers
    stop(restarted)
    with ExitStack() as stack:
        for peer in small:
            stack.enter_context(peer.disk.full())
        start(restarted)
        time.sleep(20)
        views = ranges(large)
        print("HELD", [sum(peer.address in view["serving"] + view["filling"] for view in views) for peer in small])
        kill(large)
    # The large machine is gone for good, and the operator has made room on the others.
    time.sleep(12)
    small[0].must("recover", "--accept-data-loss")
    assert statuses(small[0], saved) == {200: 60}


@takes_minutes(1)
@pytest.mark.parametrize("absence, crowd", [("stopped", 4), ("paused", 4), ("stopped", 8)])
def test_losing_one_machine_of_three_loses_nothing_after_the_others_return_full(site, absence, crowd):
    """Beside eight peers they also lose their votes."""
    large, small = site.new_peers(["a"] * crowd), on_own_disks(site.new_peers(["b", "c"]))
    peers = found(large + small)
    saved = large[0].save_numbered(range(60))
    settle(peers)
    time.sleep(8)
    with ExitStack() as stack:
        (stop if absence == "stopped" else pause)(small)
        for peer in small:
            stack.enter_context(peer.disk.full())
        time.sleep(15)
        (start if absence == "stopped" else resume)(small)
        time.sleep(20)
        kill(large)
    time.sleep(12)
    small[0].must("recover", "--accept-data-loss")
    assert statuses(small[0], saved) == {200: 60}


@takes_minutes(2)
@pytest.mark.parametrize("disks", ["full", "roomy"])
def test_losing_one_machine_of_three_loses_nothing_after_a_long_absence(site, disks):
    (large, clocks), small = with_clocks(site), on_own_disks(site.new_peers(["b", "c"]))
    peers = found(large + small)
    saved = large[0].save_numbered(range(60))
    settle(peers)
    time.sleep(8)
    with ExitStack() as stack:
        stop(small)
        for peer in small:
            if disks == "full":
                stack.enter_context(peer.disk.full())
        time.sleep(15)
        clocks.sleep(7200)
        start(small)
        # Somebody goes on publishing, so the ranges look for a holder on another machine.
        for first in range(100, 220, 4):
            each(lambda n: large[0].publish(descriptors(n), deadline_ms=1000), range(first, first + 4))
            time.sleep(0.3)
        kill(large)
    time.sleep(12)
    small[0].must("recover", "--accept-data-loss")
    assert statuses(small[0], saved) == {200: 60}


@takes_minutes(2)
def test_losing_one_machine_of_three_loses_nothing_while_old_copies_are_filled(site):
    (large, clocks), small = with_clocks(site), site.new_peers(["b", "c"])
    peers = found(large + small)
    saved = large[0].save_numbered(range(60))
    settle(peers)
    # A holder dates its copy within a second of its first lease, and shows that nowhere.
    time.sleep(8)
    stop(small)
    lone = small[0]
    wait_for(lambda: all(holders(view) == {peer.address for peer in large} for view in ranges(large)), "new holders")
    clocks.sleep(7200)
    # Votes pass, and the pages of a fill do not.
    for sender in large:
        drop(sender, lone, "meta length gt 1200")
    lone.start()
    # Its bad line can keep it out of some ranges. Those copies must stay all the same.
    until(lambda: count_held_by(lone) >= 8, 20)
    kill(large)
    heal()
    wait_for(lambda: lone.run("recover", "--accept-data-loss").returncode == 0, "a recovery")
    assert statuses(lone, saved) == {200: 60}
