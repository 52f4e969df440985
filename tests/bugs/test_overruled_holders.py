"""A `recover` of under half of the ring, whose missing peers were only asleep."""

import time

from .marks import needs_many_cores, require, takes_minutes
from .peers import ranges, settle
from .timing import until


@takes_minutes(2)
@needs_many_cores
def test_holders_that_a_recover_took_for_dead_hand_in_their_copies(site):
    peers = site.found(16)
    saved = peers[0].save_numbered(range(200))
    time.sleep(5)
    settle(peers)
    views = ranges(peers)

    def stuck_without(holders):
        return sum({*holders} <= {*view["serving"], *view["witnesses"]} for view in views)

    def holders_of(image):
        key = int.from_bytes(bytes.fromhex(image)[:8], "little")
        return [view for view in views if int(view["range"].split("/")[0], 16) <= key][-1]["serving"]

    holders = [site.at(address) for address in min(map(holders_of, saved.values()), key=stuck_without)]
    survivor = next(peer for peer in peers if peer not in holders)
    for peer in holders:
        peer.pause()
    time.sleep(12)
    survivor.must("recover", "--accept-data-loss")
    require("the network goes on with" not in survivor.log(), "half of the ring was stuck")
    require(survivor.sure_tally(saved) != {"found": 200}, "the recovery has lost nothing")
    for peer in holders:
        peer.resume()
    assert until(lambda: survivor.sure_tally(saved) == {"found": 200}, 60, 2)
