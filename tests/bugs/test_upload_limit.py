"""A peer sends no more than its --max-upload, and a little for heartbeats."""

import re
import time
from contextlib import ExitStack
from functools import partial

import pytest

from .images import descriptors
from .marks import needs_many_cores, needs_prompt_cores, open_bug, require
from .peers import command, settle, succeeded
from .timing import meanwhile

pytestmark = needs_prompt_cores
LIMIT = 50_000
HEARTBEATS = 15_000
IP_AND_UDP_HEADERS = 28


def bytes_sent(peer):
    metrics = dict(re.findall(r"^(\w+) (\S+)$", peer.call("GET", "/metrics").body.decode(), re.MULTILINE))
    return float(metrics["mosaic_bytes_sent_total"]) + IP_AND_UDP_HEADERS * float(
        metrics["mosaic_datagrams_sent_total"]
    )


@open_bug("confirmations-pass-max-upload", sometimes=True)
def test_searches_keep_to_the_upload_limit(site):
    peers = site.found(4, "--max-upload", LIMIT)
    image = descriptors(1, 10)
    peers[0].save(image)
    began, before = time.monotonic(), [bytes_sent(peer) for peer in peers]
    with ExitStack() as stack:
        answers = [stack.enter_context(meanwhile(partial(peer.search, image), 0.002)) for peer in peers]
        time.sleep(5)
    sent = [bytes_sent(peer) - earlier for peer, earlier in zip(peers, before, strict=True)]
    seconds = time.monotonic() - began
    for_each_search = (sum(sent) - len(peers) * HEARTBEATS * seconds) / sum(map(len, answers))
    print(f"{max(sent) / seconds:.0f} bytes a second at most, and {for_each_search:.0f} for each search")
    require(for_each_search < 2000, "a search costs more than its confirmations")
    assert max(sent) / seconds <= LIMIT + HEARTBEATS


@needs_many_cores
@pytest.mark.parametrize(
    ("limited", "dead", "rate"), [(1, 1, 200), (2, 0, 250)], ids=["one_limited_and_one_dead", "two_limited"]
)
def test_limited_voters_that_a_majority_needs_spoil_no_search_at_other_peers(site, limited, dead, rate):
    peers = site.found(4)
    load = ("--images", 200, *(word for peer in peers[:2] for word in ("--peer", peer.url)))
    succeeded(command("load", "preload", *load))
    settle(peers)
    for peer in peers[-limited:]:
        peer.stop()
        peer.start("--max-upload", 100_000)
        settle(peers)
    for peer in peers[2 : 2 + dead]:
        peer.kill()
    time.sleep(4)

    def percent_complete(searches, seconds):
        mix = ("--searches", searches, "--publishes", 0, "--removals", 0, "--duration", seconds)
        return float(re.search(r"search +\d+ +[\d.]+ +([\d.]+)%", command("load", *load, *mix).stdout)[1])

    percent_complete(100, 4)  # The askers learn which holders are quick.
    assert percent_complete(rate, 8) >= 98
