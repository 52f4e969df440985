"""Two peers are behind a line that loses large datagrams, and no third machine has a live peer."""

import itertools
import time
from contextlib import ExitStack

from .faults import on_own_lines
from .images import descriptors, near_copy
from .marks import takes_minutes
from .peers import found, settle
from .timing import meanwhile, steadily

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
