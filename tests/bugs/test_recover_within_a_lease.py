"""`recover` so soon after the deaths that the survivors still have leases."""

import time

import pytest

from .images import descriptors
from .peers import kill, settle
from .timing import until


@pytest.mark.parametrize("seconds", [0, 1.5, 6], ids=["at_once", "soon", "control"])
def test_a_recover_that_succeeds_has_rebuilt_every_stuck_range(site, seconds):
    peers = site.found(5)
    saved = peers[0].save_numbered(range(20))
    settle(peers)
    kill(peers[2:])
    time.sleep(seconds)
    if peers[0].run("recover", "--accept-data-loss").returncode != 0:
        peers[0].must("recover", "--accept-data-loss")
    for peer in site.new_peers(2):
        peer.invite = peers[0].new_invite()
        peer.start()
    assert until(lambda: peers[0].publish(descriptors(99), deadline_ms=2000).status == 200, 45, 1), peers[0].health()
    assert peers[0].sure_tally(saved) == {"found": 20}
