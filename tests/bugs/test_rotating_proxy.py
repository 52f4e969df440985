"""A write succeeds behind a proxy that takes its peers in turn."""

from contextlib import suppress
from itertools import cycle

import pytest
from end_to_end.proxy import BUSY, proxying

from mosaic_client import Busy, Client

from .images import descriptors
from .marks import open_bug
from .peers import TOKEN


@pytest.mark.parametrize("count", [pytest.param(18, marks=open_bug("proxy-that-rotates-over-many-peers")), 4])
def test_a_lone_write_is_saved(site, count):
    peer, *_ = site.found(3)
    runs = cycle(f"{number:016x}" for number in range(count))

    def as_the_next_peer(request):
        run = next(runs)
        is_refused = run not in request.headers.pop("Mosaic-Not-After", run)
        return *(BUSY if is_refused else request.send_to(peer)[:2]), f"{run}.0"

    with proxying(as_the_next_peer) as url, suppress(Busy):
        Client(url, TOKEN, patience_s=30).publish(descriptors(1), name="a")
    assert len(peer.catalogue()) == 1
