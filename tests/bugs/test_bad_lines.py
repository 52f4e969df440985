"""Holders whose lines drop large datagrams, in networks that have no peer to replace them."""

from contextlib import ExitStack

import pytest

from .faults import on_own_lines
from .images import descriptors, near_copy
from .marks import open_bug, require, takes_minutes
from .peers import found
from .test_recovery import LARGE_DATAGRAMS
from .timing import steadily, until


@takes_minutes(1)
@pytest.mark.parametrize("size", [3, 4])
def test_publishes_wait_while_only_two_peers_have_sound_lines(site, size):
    """A write needs three copies, so going on without the slow peers would break promise 1."""
    peers = site.new_peers(size)
    lines = on_own_lines(peers)
    sound, *_ = found(peers)
    saved = sound.save_numbered(range(20))
    with ExitStack() as stack:
        for machine in range(2, size):
            stack.enter_context(lines.spoiled_line(machine, LARGE_DATAGRAMS))
        statuses = steadily(lambda n: sound.publish(descriptors(100 + n), deadline_ms=3000).status, 25, per_second=1)
        meanwhile = sound.tally(saved, near_copy)
    assert set(statuses) == {503}
    assert not meanwhile["missing"]
    assert until(lambda: sound.publish(descriptors(200)).status == 200, 60)
    assert sound.sure_tally(saved, near_copy) == {"found": 20}


@open_bug("K7-removed-data-on-suspended-holder", sometimes=True)
@takes_minutes(1)
def test_removed_images_leave_a_holder_on_a_bad_line(site):
    peers = site.new_peers(4)
    lines = on_own_lines(peers)
    *sound, slow = found(peers)
    ids = [sound[0].save(descriptors(seed, 300)) for seed in range(20)]

    def postings(peer):
        return peer.status()["stored"]["postings"]

    require(until(lambda: postings(slow) == 6000, 10), "the holder lacks postings")
    with lines.spoiled_line(3, LARGE_DATAGRAMS):
        for image_id in ids:
            sound[0].erase(image_id)
        is_empty = until(lambda: not any(map(postings, peers)), 60)
        require(not any(map(postings, sound)), "a holder on a sound line keeps postings")
        require(
            not any(slow.search(descriptors(seed, 300), deadline_ms=300).ids for seed in range(20)), "one is served"
        )
    require(until(lambda: postings(slow) == 0, 60), "the holder keeps postings even on a sound line")
    assert is_empty
