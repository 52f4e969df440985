"""The packaged alerts fire on what real peers report."""

import re
import time

from local_network import REPOSITORY, wait_for

from .marks import require
from .test_damage import flip_bit, key_of


def fires_on_a_steady_value(alert, peer):
    """Only a comparison of the metric itself can. A rate or an increase of a value that never changes is zero."""
    rules = (REPOSITORY / "packaging/alerts.yml").read_text()
    expression = re.search(rf"alert: {alert}\n\s*expr: (.*)", rules)[1]
    comparison = re.fullmatch(r"(\w+) > (\d+)", expression)
    metrics = peer.call("GET", "/metrics").body.decode()
    return bool(comparison) and float(re.search(rf"^{comparison[1]} (\S+)$", metrics, re.MULTILINE)[1]) > int(
        comparison[2]
    )


def test_the_damage_alert_fires_for_damage_that_a_peer_finds_as_it_starts(site):
    first, *_, peer = site.found(4)
    ids = first.save_numbered(range(20))
    time.sleep(1)
    assert not fires_on_a_steady_value("MosaicDiskDamage", peer)
    peer.kill()
    flip_bit(peer, "*.log", key_of(ids[0]), 0)
    wait_for(peer.start().status, "a status")
    require("The store is damaged" in peer.log(), "the peer has found no damage")
    assert fires_on_a_steady_value("MosaicDiskDamage", peer)
