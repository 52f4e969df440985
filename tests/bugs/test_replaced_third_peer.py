"""A network of three is `healthy` again once its dead peer has been replaced."""

import pytest

from .marks import open_bug, require, takes_minutes
from .peers import found, join, settle
from .timing import until


@takes_minutes(2)
@pytest.mark.parametrize("address", [pytest.param("another", marks=open_bug("three-stay-degraded")), "the same"])
def test_three_peers_are_healthy_once_a_dead_one_is_replaced(site, address):
    *peers, dead, newcomer = site.new_peers(4)
    saved = found([*peers, dead])[0].save_numbered(range(20))
    settle([*peers, dead])
    dead.kill()
    if address == "the same":
        newcomer.port = dead.port
    peers += join(peers[0], [newcomer])
    require(until(lambda: peers[0].get(saved[0], "/audit").body.get("min_copies") == 3, 60), "three copies")
    assert until(lambda: all(peer.health() == "healthy" for peer in peers), 90)
