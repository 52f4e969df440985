"""Two small peers that join a network of one machine do not stop its removals."""

import time
from collections import Counter

from .marks import takes_minutes
from .peers import found
from .timing import each


def test_removals_work_although_the_only_other_machines_are_full(site):
    peers, small = site.new_peers(["server"] * 4), site.new_peers(2, "--max-disk", "1MiB")
    first, *_ = found(peers)
    saved = first.save_numbered(range(300))
    invite = first.new_invite()
    for peer in small:
        peer.start("--join", invite)
    time.sleep(45)
    assert Counter(each(lambda n: first.remove(saved[n]).status, range(20), 20)) == {200: 20}
    assert max(peer.store_bytes() for peer in small) <= 1 << 20


def test_no_removal_is_acknowledged_while_the_full_machines_cannot_save_it(site):
    peers, small = site.new_peers(["server"] * 4), site.new_peers(2, "--max-disk", "1MiB")
    first, *_ = found(peers)
    saved = first.save_numbered(range(300))
    invite = first.new_invite()
    for peer in small:
        peer.start("--join", invite)
    time.sleep(45)
    for peer in small:
        peer.pause()
    assert Counter(each(lambda n: first.remove(saved[n], deadline_ms=1500).status, range(20), 20)) == {503: 20}


@takes_minutes(3)
def test_a_peer_can_leave_beside_full_machines(site):
    peers, small = site.new_peers(["server"] * 4), site.new_peers(3, "--max-disk", "1MiB")
    first, *_ = found(peers)
    first.save_numbered(range(400))
    invite = first.new_invite()
    for peer in small:
        peer.start("--join", invite)
    time.sleep(50)
    answer = peers[-1].leave(60)
    assert answer.status == 200, answer
