"""Postings whose records were lost for good."""

import time
from pathlib import Path

import numpy as np

from .images import clustered
from .marks import require, takes_minutes
from .peers import kill, settle, statuses
from .timing import until


@takes_minutes(3)
def test_a_removal_after_recover_and_sync_deletes_all_postings(site):
    survivor, *others = peers = site.found(9, "--split-at", 600)
    Path("scans").mkdir()
    for number in range(80):
        np.save(f"scans/{number}.npy", clustered(number, 60))
    survivor.must("publish", "scans")
    time.sleep(10)
    settle(peers)
    kill(others)
    time.sleep(6)
    survivor.must("recover", "--accept-data-loss")
    settle(peers := [survivor, *site.join(survivor, 4)])
    survivor.must("publish", "scans")
    survivor.must("remove", "scans")
    require(not survivor.catalogue(), "an empty catalogue")

    def postings():
        return [status["stored"]["postings"] for status in statuses(peers)]

    assert until(lambda: not any(postings()), 75), postings()
