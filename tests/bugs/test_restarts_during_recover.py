"""A rolling restart of two survivors while `recover` runs, in a network where some ranges still work."""

import itertools
import time
from collections import Counter

import pytest

from .marks import require, takes_minutes
from .peers import finish, kill, ranges, settle
from .timing import each, until


def choose(peers, views):
    """Six survivors that leave most of the ring stuck but not all, and one of them that holds some range alone."""

    def share(some):
        return sum(2 ** -int(view["range"].split("/")[1]) for view in some)

    for alive in itertools.combinations(peers, 6):
        addresses = {peer.address for peer in alive}
        working = [view for view in views if len(addresses & {*view["serving"], *view["witnesses"]}) >= 4]
        if share(working) < 0.5 and any(len(addresses & {*view["serving"]}) >= 2 for view in working):
            for peer in alive:
                yield share(view for view in views if addresses & {*view["serving"]} == {peer.address}), alive, peer


@takes_minutes(2)
@pytest.mark.parametrize("restarts", [True, False], ids=["restart", "control"])
def test_a_survivor_that_restarts_once_invited_is_not_shut_out(site, restarts):
    peers = site.found(12)
    saved = peers[0].save_numbered(range(200))
    time.sleep(5)
    settle(peers)
    views = ranges(peers)
    choice = max(choose(peers, views), key=lambda one: one[0], default=None)
    require(choice, "no such survivors")
    _, alive, quick = choice
    orphaned = sum(not {*view["serving"]} & {peer.address for peer in alive} for view in views) / len(views)
    first, slow, *_ = (peer for peer in alive if peer is not quick)
    kill([peer for peer in peers if peer not in alive])
    time.sleep(15)
    everybody = {peer.address for peer in alive}
    require(
        until(lambda: any(everybody <= {*view["serving"], *view["witnesses"]} for view in ranges(alive)), 90),
        "no range that works has all survivors for voters",
    )

    recovery = first.begin("recover", "--accept-data-loss")
    # The invitations go out after 6 s, and the root once all have replied. Each may be silent for 15 s.
    time.sleep(4.5)
    slow.stop()
    time.sleep(3)
    if restarts:
        quick.stop()
        quick.start()
    time.sleep(10.5)
    slow.start()
    done = finish(recovery)
    if done.returncode != 0:
        time.sleep(10)
        first.run("recover", "--accept-data-loss")

    def statuses():
        return Counter(each(lambda image_id: first.get(image_id, deadline_ms=1000).status, saved.values(), 32))

    until(lambda: 503 not in statuses(), 30)
    seen = statuses()
    assert "turns this one away" not in quick.log() and (orphaned or seen == {200: 200}), (seen, done.stderr)
