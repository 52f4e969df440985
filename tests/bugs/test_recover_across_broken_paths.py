"""`recover` at a peer that reaches only some of the others, which are all alive."""

import time

from .faults import cut, heal
from .marks import takes_minutes
from .peers import settle


@takes_minutes(1)
def test_recover_shuts_out_no_peer_that_a_survivor_hears(site):
    recoverer, *others = peers = site.found(7)
    saved = recoverer.save_numbered(range(30))
    settle(peers)
    for peer in others[2:]:
        cut(recoverer, peer)
    time.sleep(10)
    done = recoverer.run("recover", "--accept-data-loss")
    assert done.returncode != 0
    assert "hears it" in done.stderr
    heal()
    settle(peers)
    assert all(peer.has(image) for peer in peers for image in saved.values())
