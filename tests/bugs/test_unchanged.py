"""A file that `mosaic publish` calls unchanged is in the network, whole, and stays there."""

import time
from functools import partial
from pathlib import Path

import numpy as np

from .images import descriptors
from .marks import require, takes_minutes
from .peers import kill, running, settle, sure
from .timing import each, together


def save_arrays(count):
    Path("scans").mkdir()
    for number in range(count):
        np.save(f"scans/{number}.npy", descriptors(number))


@takes_minutes(1)
def test_a_sync_right_after_recover_puts_back_lost_postings(site):
    peers = site.found(7)
    save_arrays(60)
    saved = [file["id"] for file in peers[0].ask("publish", "scans")["files"]]
    time.sleep(8)
    settle(peers)
    word = sure(lambda: peers[0].call("GET", "/v1/words"))["largest"][0]
    kill([site.at(holder) for holder in word["holders"]])
    operator, publisher, _ = running(peers)
    time.sleep(15)
    operator.must("recover", "--accept-data-loss")
    publisher.must("publish", "scans")
    audits = each(lambda image_id: sure(partial(operator.get, image_id, "/audit")), saved)
    assert [audit["min_copies"] for audit in audits] == [3] * 60
    assert publisher.ask("publish", "scans")["counts"] == {"unchanged": 60}


def test_a_file_that_is_given_alone_outlasts_a_removal_that_is_still_on_its_way(site):
    peer, *_ = site.found(4)
    distant = site.distant_client(peer, 400)
    save_arrays(12)
    files = peer.ask("publish", "scans")["files"]

    def give_up_and_publish(place):
        """For some of these limits, the tombstone has been sent and has not arrived."""
        if distant.remove(files[place]["id"], deadline_ms=700 + 100 * place).status != 200:
            peer.must("publish", files[place]["file"], "--name", Path(files[place]["file"]).name)
            return files[place]["id"]

    published = [one for one in together(*(partial(give_up_and_publish, n) for n in range(12))) if one]
    require(len(published) > 3, "too few removals were broken off")
    time.sleep(3)
    assert each(peer.has, published) == [True] * len(published)
