"""A write succeeds behind a proxy that takes its peers in turn."""

import pytest
from end_to_end.proxy import in_rotation, proxying

from mosaic_client import Busy, Client

from .images import descriptors
from .peers import TOKEN, command
from .pictures import picture, save


@pytest.mark.parametrize("count", [256, 18, 4])
def test_a_lone_write_is_saved(site, count):
    peer, *_ = site.found(3)
    with proxying(in_rotation(peer, count)) as url:
        Client(url, TOKEN, patience_s=30).publish(descriptors(1), name="a")
        assert len(peer.catalogue()) == 1
        assert command("publish", save("b.jpg", picture(1)), "--peer", url).returncode == 0
    assert len(peer.catalogue()) == 2


def test_more_peers_than_clocks_are_busy(site):
    peer, *_ = site.found(3)
    with proxying(in_rotation(peer, 300)) as url, pytest.raises(Busy):
        Client(url, TOKEN, patience_s=0).publish(descriptors(1), name="a")
    assert not peer.catalogue()
