"""Two peers behind one bad line must not put out the sound holders of their ranges, even just after a death."""

import itertools
import time
from contextlib import ExitStack

import pytest

from .faults import on_own_lines
from .images import descriptors, near_copy
from .marks import open_bug, require, takes_minutes
from .peers import found, settle
from .timing import meanwhile, steadily, until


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
