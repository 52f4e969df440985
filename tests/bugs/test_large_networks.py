"""No size of network makes a message too large. Each test needs 4 GB of memory."""

import time

from .marks import needs_many_cores, takes_minutes
from .peers import begin_founding, ranges, running, settle
from .timing import until

pytestmark = needs_many_cores


@takes_minutes(4)
def test_a_peer_that_wakes_among_366_aborts_nobody(site):
    peers = site.found([f"m{number % 4}" for number in range(364)])
    lone = site.join(peers[0], 2)
    everything = len(ranges(peers))

    def shared_ranges():
        return set.intersection(*({view["range"] for view in peer.status(detail=True)["ranges"]} for peer in lone))

    until(lambda: len(shared_ranges()) > 0.9 * everything, 120, pause=8)
    settle(site.peers)
    lone[0].pause()
    time.sleep(45)
    lone[0].resume()
    time.sleep(15)
    assert set(site.peers) - set(running(site.peers)) == set()


@takes_minutes(1)
def test_a_founder_that_is_alone_on_its_machine_founds_a_network_of_367(site):
    peers = site.new_peers(["laptop"] + [f"m{number % 6}" for number in range(366)])
    begin_founding(peers)
    are_ready = until(lambda: running(peers) != peers or all(peer.status().get("ready") for peer in peers), 120, 1)
    assert set(peers) - set(running(peers)) == set()
    assert are_ready
