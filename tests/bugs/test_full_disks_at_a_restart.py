"""Disks that have no free byte when all peers start."""

import time

from .faults import on_own_disks
from .images import descriptors
from .marks import takes_minutes
from .peers import found, settle, start, stop, wait_until_ready


@takes_minutes(2)
def test_three_sound_peers_take_writes_beside_two_whose_disks_are_full(site):
    sound, full = site.new_peers(3), on_own_disks(site.new_peers(2))
    peers = found(sound + full)
    saved = sound[0].save_numbered(range(40))
    settle(peers)
    stop(peers)
    with full[0].disk.full(), full[1].disk.full():
        start(peers)
        wait_until_ready(sound)
        # From this one, first holders learn who is full.
        sound[0].publish(descriptors(50), deadline_ms=1000)
        time.sleep(15)
        for number in range(100, 120):
            assert sound[0].publish(descriptors(number), deadline_ms=5000).status == 200
        assert sound[1].sure_tally(saved) == {"found": 40}
