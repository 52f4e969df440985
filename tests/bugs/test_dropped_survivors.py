"""`recover` beside a running survivor that was away for so long that its ranges had dropped it."""

import time
from collections import Counter

import pytest

from .marks import require, takes_minutes
from .peers import kill, ranges, settle, start
from .timing import each, until


def statuses(peer, ids):
    def ask():
        return Counter(each(lambda image_id: peer.get(image_id, deadline_ms=1000).status, ids.values(), 32))

    until(lambda: 503 not in ask(), 30)
    return ask()


def held_by(peer, views, saved):
    def view_of(image):
        key = int.from_bytes(bytes.fromhex(image)[:8], "little")
        return [view for view in views if int(view["range"].split("/")[0], 16) <= key][-1]

    return {number for number, image in saved.items() if peer.address in view_of(image)["serving"]}


@takes_minutes(1)
@pytest.mark.parametrize("case", ["dropped", "control"])
def test_recover_keeps_what_a_running_survivor_holds(site, case):
    *others, away = peers = site.found(7)
    saved = away.save_numbered(range(60))
    settle(peers)
    on_disks = held_by(away, ranges(peers), saved)
    away.kill()
    if case != "control":
        require(until(lambda: away.address not in str(ranges(others)), 90), "it was never dropped")
        time.sleep(3)
    newer = others[-1]
    on_disks |= held_by(newer, ranges(others), saved)
    kill(others)
    start([newer, away])
    time.sleep(12)
    newer.must("recover", "--accept-data-loss")
    seen = statuses(newer, saved)
    assert seen[200] >= len(on_disks)
