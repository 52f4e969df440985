"""A restore that misses one member, after the network has shrunk."""

import shutil
import time
from collections import Counter

from .marks import takes_minutes
from .peers import settle, start, stop
from .timing import each


@takes_minutes(2)
def test_one_missed_member_does_not_undo_a_restore(site):
    missed, *restored = peers = site.found(4)
    saved = missed.save_numbered(range(20))
    stop(peers)
    for peer in peers:
        shutil.copytree(peer.data, f"{peer.data}.backup")
    start(peers)
    # The mistake that the restore is to undo.
    each(missed.erase, saved.values())
    settle(peers)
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
