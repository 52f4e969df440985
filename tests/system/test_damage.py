"""Damage on one disk, or in different places on several, is mended from the other copies."""

import random
import time
from functools import partial

import pytest

from local_network import wait_for

from .images import descriptors, features, one_changed
from .marks import require, takes_minutes
from .peers import ranges, settle, sure
from .timing import each


def flip_bit(peer, files, text, offset):
    """In the largest of those files that has the text, so many bytes after its start."""
    for path in sorted(peer.data.glob(files), key=lambda file: -file.stat().st_size):
        if (at := path.read_bytes().find(text)) >= 0:
            with path.open("r+b") as file:
                file.seek(at + offset)
                byte = file.read(1)[0]
                file.seek(at + offset)
                file.write(bytes([byte ^ 1]))
            return
    require(False, f"{peer} has no {text} in {files}")


def key_of(image_id):
    return bytes.fromhex(image_id)[:8]


@pytest.mark.parametrize("change", ["edit", "publish"])
def test_a_flipped_bit_in_the_first_holders_thumbnail_does_not_spread(site, change):
    def thumbnail(number):
        return b"\xff\xd8\xffthumbnail %04d" % number + random.Random(number).randbytes(12000)

    peers = site.found(4)
    # Over 4 MiB, so that the first ones are in value files.
    image_id, *_ = [peers[0].save(features(descriptors(n, 48), thumbnail=thumbnail(n)), name="a") for n in range(400)]
    time.sleep(3)
    key = int.from_bytes(key_of(image_id), "little")
    first_holder = [view for view in ranges(peers) if int(view["range"][:16], 16) <= key][-1]["serving"][0]
    flip_bit(site.at(first_holder), "*.values", thumbnail(0)[:17], 100)
    if change == "edit":
        sure(lambda: peers[0].edit(image_id, name="a", title="new"))
    else:
        peers[0].save(features(descriptors(0, 48)), name="a", title="new")
    time.sleep(5)
    settle(peers)
    assert all(peer.get(image_id, "/thumbnail").body == thumbnail(0) for peer in peers)


@takes_minutes(1)
def test_a_flipped_bit_in_another_posting_at_each_holder_loses_nothing(site):
    # One long list, as a large network has.
    peers = site.found(4, "--freeze-vocabulary")
    ids = {number: peers[0].save(descriptors(number, 300)) for number in range(200)}
    time.sleep(4)
    for number, peer in enumerate(peers):
        flip_bit(peer, "*.postings", key_of(ids[number]), 30)
    peers[0].stop()
    peers[0].start()
    settle(peers)
    # An audit reads an image's postings at every holder, so all four meet their damage at once.
    each(lambda number: peers[1].get(ids[number], "/audit"), range(len(peers)))
    time.sleep(25)
    settle(peers)
    assert all(b"\nmosaic_disk_damage_total 0\n" not in peer.call("GET", "/metrics").body for peer in peers)
    assert [sure(partial(peers[1].get, ids[number], "/audit"))["min_copies"] for number in range(4)] == [4] * 4
    assert peers[1].sure_tally(ids, lambda number: one_changed(descriptors(number, 300))) == {"found": 200}


@pytest.mark.parametrize("before", [b'"publisher":{"id":"', b'"format":'])
def test_join_mends_a_membership_with_a_flipped_bit(site, before):
    sponsor, *_, peer = site.found(4)
    peer.stop()
    file = peer.data / "membership.json"
    content = bytearray(file.read_bytes())
    content[content.index(before) + len(before)] ^= 2
    file.write_bytes(content)
    peer.start("--join", sponsor.new_invite())
    wait_for(lambda: peer.status() or not peer.is_running(), "a start or an exit")
    assert peer.is_running(), peer.log()
