"""When a restart of all waits for one peer, the health names that peer."""

import pytest

from local_network import wait_for

from .marks import takes_minutes
from .peers import ranges, settle, start, stop
from .timing import until


@takes_minutes(1)
@pytest.mark.parametrize("missing", ["holder", "witness"])
def test_the_peer_that_a_restart_of_all_waits_for_is_named(site, missing):
    peers = site.found(5 if missing == "holder" else 4)
    if missing == "witness":
        peers += site.join(peers[0], 1, "--capacity", 0.01)
    peers[0].save_numbered(range(16))
    *back, last = peers
    role = "serving" if missing == "holder" else "witnesses"
    has_role = any if missing == "holder" else all
    wait_for(lambda: has_role(last.address in view[role] for view in ranges(peers)), "its role")
    settle(peers)
    stop(peers)
    start(back)

    def is_named():
        health = back[0].status().get("health", {})
        return health.get("state") == "unavailable" and health["gone"] == [last.address]

    assert until(is_named, 60)
    last.start()
    settle(peers)
