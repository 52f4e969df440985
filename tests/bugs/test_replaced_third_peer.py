"""A network of three is `healthy` again once its dead peer has been replaced."""

import pytest

from .marks import require, takes_minutes
from .peers import found, join, settle
from .timing import until


@takes_minutes(2)
@pytest.mark.parametrize("address", ["another", "the same"])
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


@takes_minutes(2)
def test_so_is_a_client_that_saw_the_death(site):
    peers = site.found(3)
    client = site.client(peers[0])
    peers.pop().kill()
    require(until(lambda: client.status()["health"]["gone"], 90), "news of the death")
    settle(peers + site.join(peers[0], 1))
    assert until(lambda: client.health() == "healthy", 15)
