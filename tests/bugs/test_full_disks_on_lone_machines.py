"""Peers that come back on full disks, and are the only holders outside one machine."""

import time
from collections import Counter
from contextlib import ExitStack

import pytest

from .faults import on_own_disks
from .marks import takes_minutes
from .peers import found, kill, ranges, settle, start, stop
from .timing import each, until


def statuses(peer, ids):
    def ask():
        return Counter(each(lambda image_id: peer.get(image_id, deadline_ms=1000).status, ids.values(), 32))

    until(lambda: 503 not in ask(), 30)
    return ask()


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
