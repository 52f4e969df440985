"""Removed images come back, by `recover`, from the copy of a holder that was dropped before their removal."""

import time

from .images import descriptors
from .marks import require, takes_minutes
from .peers import kill, patiently, ranges, settle, start
from .timing import each, until


def found(peer, saved):
    def is_found(number):
        return saved[number] in patiently(lambda: peer.search(descriptors(number))).ids

    return [number for number, hit in zip(saved, each(is_found, saved), strict=True) if hit]


def remove_by_name(peer, numbers):
    return {answer.status for answer in each(lambda n: patiently(lambda: peer.remove_named(f"n{n}")), numbers)}


@takes_minutes(2)
def test_a_removal_by_name_can_be_repeated_after_recover(site):
    *others, away = peers = site.found(7)
    saved = away.save_numbered(range(100))
    settle(peers)
    away.kill()
    require(until(lambda: away.address not in str(ranges(others)), 90), "it was never dropped")
    time.sleep(3)
    newer = others[-1]
    require(remove_by_name(newer, saved) == {200}, "removed")
    time.sleep(5)
    kill(others)
    start([newer, away])
    time.sleep(12)
    newer.must("recover", "--accept-data-loss")
    settle([newer, away, *site.join(newer, 2)])
    assert remove_by_name(newer, saved) <= {200, 404}
    assert not found(newer, saved)
