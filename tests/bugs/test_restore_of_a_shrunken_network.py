"""A restore that misses one member, after the network has shrunk."""

import shutil
import time
from collections import Counter

import pytest

from .marks import open_bug, takes_minutes
from .peers import settle, start, stop
from .timing import each


@takes_minutes(2)
@pytest.mark.parametrize(
    "since", [pytest.param("a death", marks=open_bug("missed-member-undoes-a-restore")), "a leave"]
)
def test_one_missed_member_does_not_undo_a_restore(site, since):
    missed, *restored = peers = site.found(4)
    saved = missed.save_numbered(range(20))
    stop(peers)
    for peer in peers:
        shutil.copytree(peer.data, f"{peer.data}.backup")
    start(peers)
    # The mistake that the restore is to undo.
    each(missed.erase, saved.values())
    settle(peers)
    if since == "a death":
        peers[3].kill()
        time.sleep(60)
    else:
        peers[3].must("leave")

    stop(peers)
    for peer in restored:
        shutil.rmtree(peer.data)
        shutil.copytree(f"{peer.data}.backup", peer.data)
    start(peers)
    time.sleep(20)
    # The missed one should be turned away, and the others should wait for this.
    missed.stop()
    shutil.rmtree(missed.data)
    shutil.copytree(f"{missed.data}.backup", missed.data)
    missed.start()
    settle(peers)
    assert Counter(each(lambda image_id: restored[0].has(image_id), saved.values())) == {True: 20}
