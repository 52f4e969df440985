"""Longer round trips are no overload. They slow the clean-up of removals, but must turn nothing away."""

import heapq
import itertools
import json
import select
import socket
import time
from collections import Counter

import pytest

from .images import descriptors, near_copy
from .marks import needs_prompt_cores, takes_minutes
from .peers import command, settle, succeeded, sure, wait_until_ready
from .timing import each, meanwhile, steadily, together

pytestmark = needs_prompt_cores
OFFSET = 1000


class Relay:
    """The peers advertise its ports. It loses nothing, and delays a datagram by `delay(from_port, to_port)` seconds."""

    def __init__(self, site, peers):
        self.delay = lambda *_: 0
        self.lines, self.held, self.order = {}, [], itertools.count()
        for peer in peers:
            self.lines[peer.port] = line = site.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            line.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 23)
            line.bind(("127.0.0.1", peer.port + OFFSET))
            peer.options += ["--advertise", f"127.0.0.1:{peer.port + OFFSET}"]
        site.enter_context(meanwhile(self.step))

    def step(self):
        wait = max(0, self.held[0][0] - time.monotonic()) if self.held else 0.05
        for line in select.select(list(self.lines.values()), [], [], wait)[0]:
            data, (_, sender) = line.recvfrom(2048)
            to = line.getsockname()[1] - OFFSET
            heapq.heappush(self.held, (time.monotonic() + self.delay(sender, to), next(self.order), sender, to, data))
        while self.held and self.held[0][0] <= time.monotonic():
            *_, sender, to, data = heapq.heappop(self.held)
            self.lines[sender].sendto(data, ("127.0.0.1", to))


def found_through_relay(site, before=0, *, all_paths=False):
    """Four peers, and a function that sets the delay of the first one's path, or of all paths."""
    far, near, *_ = peers = site.new_peers(4)
    relay = Relay(site, peers)

    def set_delay(seconds):
        relay.delay = lambda *ends: seconds if all_paths or far.port in ends else 0

    set_delay(before)
    init = command("init", "--data", far.data, "--listen", far.address, *far.options, "--peers", 4, "--json")
    for peer in peers:
        peer.invite = json.loads(succeeded(init).stdout)["invite"]
        peer.start()
    wait_until_ready(peers)
    return peers, set_delay


@takes_minutes(2)
def test_publishes_pass_after_removals_while_one_peers_path_is_longer(site):
    peers, set_delay = found_through_relay(site)
    near = peers[1]
    ids = list(near.save_numbered(range(100)).values())
    settle(peers)
    time.sleep(3)
    set_delay(0.1)
    time.sleep(2)
    each(near.erase, ids, 16)
    answers = steadily(lambda n: near.publish(descriptors(1000 + n, 10)), 120, per_second=2)
    refused = {n // 2: answer.body["message"][:50] for n, answer in enumerate(answers) if answer.status != 200}
    print(Counter(answer.status for answer in answers), list(refused), set(refused.values()))
    assert not refused


@takes_minutes(2)
@pytest.mark.parametrize(
    ("before", "after"),
    [(0, 0.11), (0.11, 0.11), (0, 0.06)],
    ids=["longer", "control_long_from_the_start", "control_a_little_longer"],
)
def test_a_peer_whose_path_has_become_longer_refuses_nothing(site, before, after):
    (far, near, *_), set_delay = found_through_relay(site, before)
    near.save_numbered(range(10))
    time.sleep(5)
    set_delay(after)
    time.sleep(2)
    publishes, searches = together(
        lambda: steadily(lambda n: far.publish(descriptors(1000 + n, 10)).status, 140, per_second=2),
        lambda: steadily(lambda n: far.search(near_copy(n % 10)).status, 70, per_second=1),
    )
    print("publishes", Counter(publishes), "searches", Counter(searches))
    assert set(publishes + searches) == {200}


@takes_minutes(2)
@pytest.mark.parametrize(
    ("all_paths", "before", "after"),
    [
        pytest.param(False, 0, 0.135, id="one_longer"),
        pytest.param(True, 0, 0.12, id="all_longer"),
        pytest.param(False, 0.135, 0.135, id="control_one_long_from_the_start"),
        pytest.param(True, 0.12, 0.12, id="control_all_long_from_the_start"),
    ],
)
def test_peers_that_all_publish_refuse_nothing_after_paths_have_grown(site, all_paths, before, after):
    peers, set_delay = found_through_relay(site, before, all_paths=all_paths)
    peers[1].save_numbered(range(10))
    time.sleep(5)
    set_delay(after)
    time.sleep(2)

    def publish(place):
        return steadily(lambda n: peers[place].publish(descriptors(1000 * (place + 1) + n, 10)), 80, per_second=2)

    by_peer = [Counter(answer.status for answer in answers) for answers in each(publish, range(4))]
    print(by_peer)
    assert set(sum(by_peer, Counter())) == {200}


@takes_minutes(2)
def test_publishes_pass_beside_renames_while_one_peers_path_is_longer(site):
    peers, set_delay = found_through_relay(site)
    near = peers[1]
    near.save_numbered(range(300))
    settle(peers)
    time.sleep(3)
    set_delay(0.11)
    time.sleep(2)

    def rename(n):
        sure(lambda: near.remove_named(f"n{n}"))
        return near.publish(descriptors(n), name=f"m{n}")

    answers = steadily(rename, 300, per_second=10)
    answers += steadily(lambda n: near.publish(descriptors(1000 + n, 10)), 40, per_second=2)
    assert not Counter(answer.body["message"][:50] for answer in answers if answer.status != 200)
