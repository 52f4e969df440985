"""A sync after `recover` puts a lost image back with the texts that its catalogue entry has kept."""

import time
from pathlib import Path

import numpy as np

from .images import descriptors
from .marks import takes_minutes
from .peers import kill, ranges, running, settle, sure
from .timing import each


@takes_minutes(2)
def test_a_sync_after_recover_keeps_the_texts_that_survived(site):
    peers = site.found(7)
    Path("scans").mkdir()
    for number in range(100):
        np.save(f"scans/{number}.npy", descriptors(number, 40))
    peers[0].must("publish", "scans")
    before = peers[0].catalogue()
    each(lambda one: sure(lambda: peers[0].edit(one["id"], name=one["name"], title="typed", rights="CC-BY")), before)
    time.sleep(8)
    settle(peers)
    kill([site.at(holder) for holder in ranges(peers)[0]["serving"]])
    survivor = running(peers)[0]
    time.sleep(15)
    survivor.must("recover", "--accept-data-loss")
    settle([*running(peers), *site.join(survivor, 2)])
    # Time for the repair to do harm.
    time.sleep(20)
    lost = {one["id"] for one in before if not survivor.has(one["id"])}
    survivor.must("publish", "scans")
    kept = {one["id"] for one in survivor.catalogue() if one.get("rights") == "CC-BY"}
    assert {one["id"] for one in before} - lost <= kept
    print(f"{len(lost & kept)} of {len(lost)} lost images have their texts")
    # About 13 are lost. A few of them lose their entries too, and among very few that can be all.
    assert lost & kept or len(lost) < 8
