"""Holders are cut off in the middle of a split, `recover` does without them, and they return after new publishes."""

import time

import pytest

from .faults import heal, shell
from .images import descriptors, near_copy
from .marks import needs_many_cores, require, takes_minutes
from .peers import calm_down, sure
from .timing import until


def cut_off(peers):
    ports = ", ".join(str(peer.port) for peer in peers)
    shell(f"""nft 'add table ip cut; add chain ip cut input {{ type filter hook input priority 0; }};
        add rule ip cut input udp sport {{ {ports} }} drop; add rule ip cut input udp dport {{ {ports} }} drop'""")


@takes_minutes(2)
@needs_many_cores
def test_what_is_published_after_a_recover_stays_found(site):
    # The rate makes a small list take as long to move as a large one. --no-adapt: the searches split nothing.
    peers = site.found(16, "--handover-rate", 400, "--no-adapt")
    began = time.monotonic()

    def words(peer):
        return sure(lambda: peer.call("GET", "/v1/words"))

    peers[0].save(descriptors(0))
    holders = [site.at(address) for address in words(peers[0])["largest"][0]["holders"]]
    others = [peer for peer in peers if peer not in holders]
    survivor = others[0]
    # The first word splits at 4,000 postings.
    survivor.save_numbered(range(1, 39))
    survivor.save(descriptors(39, 500))
    require(until(lambda: words(survivor)["handovers"], 30), "a handover")
    time.sleep(7)
    cut_off(holders)
    time.sleep(12)
    survivor.must("recover", "--accept-data-loss")
    if "the network goes on with" in survivor.log():
        pytest.skip("these holders vote in half of the ring, so the recovery shuts them out")

    later = survivor.save_numbered(range(100, 130))
    require(survivor.sure_tally(later, near_copy) == {"found": 30}, "found at first")
    # The holders offer their plan every 30 s for 10 s. One that came at once would hide a loss.
    time.sleep(max(0, began + 50 - time.monotonic()))
    heal()
    time.sleep(15)
    calm_down(others)
    assert survivor.sure_tally(later, near_copy) == {"found": 30}
