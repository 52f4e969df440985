"""A14: a peer whose disk stalls goes on answering searches, and takes only so much memory."""

import itertools
import json
import re
import time
from contextlib import ExitStack
from pathlib import Path

from .faults import on_own_disks
from .images import descriptors, one_changed
from .marks import needs_prompt_cores, require, takes_minutes
from .peers import Peer, found, ranges, sure
from .timing import each, meanwhile, steadily, timed, until

pytestmark = needs_prompt_cores


def test_a_peer_answers_if_its_disk_stalls_just_after_the_founding(site):
    *_, stalled = found(on_own_disks(site.new_peers(4)))
    with stalled.disk.stalled():
        time.sleep(3)
        answer = stalled.call("GET", "/v1/status", timeout=5)
    assert answer.status == 200


def test_a_peer_answers_if_its_disk_stalls_as_it_joins(site):
    """It saves that it has joined once the others answer, and they wait for the stall."""
    others = site.found(3)
    (stalled,) = on_own_disks(site.new_peers(1))
    stalled.invite = others[0].new_invite()

    def is_saved():
        return json.loads((stalled.data / "membership.json").read_text())["joined"]

    each(Peer.pause, others)
    require(until(stalled.start().status, 30) and not is_saved(), "the peer is not waiting to join")
    with stalled.disk.stalled():
        each(Peer.resume, others)
        require(until(lambda: stalled.status().get("peers") != 1, 30), "the peer has met nobody")
        time.sleep(2)
        answer = stalled.call("GET", "/v1/status", timeout=5)
    assert answer.status == 200
    assert until(is_saved, 30)


@takes_minutes(1)
def test_searches_at_a_peer_with_a_stalled_disk_stay_complete(site):
    peer, *_, stalled = found(on_own_disks(site.new_peers(4)))
    first = peer.save(descriptors(1))
    with stalled.disk.stalled():
        with meanwhile(lambda: stalled.search(one_changed(descriptors(1))), pause=0.2) as answers:
            took, second = timed(lambda: peer.save(descriptors(2)))
            time.sleep(25)
        peer.erase(first)
        found_later = stalled.search(one_changed(descriptors(2))), stalled.search(descriptors(1))
    assert took < 10
    assert all(answer.status == 200 and not answer.body["partial"] and answer.ids == [first] for answer in answers)
    assert [answer.ids for answer in found_later] == [[second], []]


@takes_minutes(1)
def test_publishes_at_a_peer_with_a_stalled_disk_take_only_so_much_memory(site):
    peers = found(on_own_disks(site.new_peers(4)))
    stalled, numbers = peers[-1], itertools.count()

    def publish():
        return stalled.publish(descriptors(next(numbers), 1000), deadline_ms=100, timeout=5).status

    def megabytes():
        return int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{stalled.process.pid}/status").read_text())[1]) / 1024

    with stalled.disk.stalled(), ExitStack() as publishers:
        statuses = [publishers.enter_context(meanwhile(publish)) for _ in range(8)]
        time.sleep(12)
        before = megabytes()
        time.sleep(20)
        grown = megabytes() - before
    assert all(each[-1] == 503 for each in statuses)
    assert grown < 4
    sure(lambda: stalled.publish(descriptors(10**6)))


@takes_minutes(1)
def test_three_peers_take_writes_soon_after_a_stall_that_refused_some(site):
    """A suspended holder returns within 12 s. A write must reach the stalled peer's store, which is likely."""
    peers = found(on_own_disks(site.new_peers(3)))
    time.sleep(6)
    first_holders = [view["serving"][0] for view in ranges(peers)]
    other, _, stalled = sorted(peers, key=lambda peer: first_holders.count(peer.address))
    numbers = itertools.count()

    def publish(peer):
        return peer.publish(descriptors(next(numbers), 60), deadline_ms=1000).status

    with meanwhile(lambda: publish(other), 0.15):
        time.sleep(2)
        with stalled.disk.stalled():
            time.sleep(5)
            steadily(lambda _: publish(stalled), 40, per_second=10)
            time.sleep(1)
    took, _ = timed(lambda: each(lambda _: other.save(descriptors(next(numbers), 60)), range(8)))
    assert took < 18, f"writes were busy for {took:.0f} s after the stall"
