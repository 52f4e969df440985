"""Stores at --max-disk, while they split a list or mend damage."""

import re
import time

import pytest

from .images import clustered
from .marks import require, takes_minutes
from .peers import found, join, running, statuses, sure
from .test_disks import fill
from .timing import each, meanwhile, until
from .vocabularies import FIRST_WORD, file_of, stripe


def first_word_if_it_alone_lacks_room(peer):
    """Its row of /v1/words, if its holders are the only full peers and its range the only full one. Otherwise empty."""
    words = sure(lambda: peer.call("GET", "/v1/words"))["largest"]
    word = next((word for word in words if word["word"] == f"{FIRST_WORD:016x}"), None)
    health = peer.status()["health"]
    is_one_range = any(
        re.match(r"1 of \d+ ranges has fewer than 3 holders with room", why) for why in health["reasons"]
    )
    return word if word and is_one_range and set(health["full"]) == set(word["holders"]) else {}


@takes_minutes(2)
def test_removals_make_room_in_peers_that_filled_during_a_split(site):
    """R17, R18, D8: removing a third of the images from full peers deletes their postings, and makes room again."""
    # With no option a split is under way in about two runs of three. The stores are full at about 96,000 postings.
    peer, *_ = site.found(3, "--max-disk", "20MB", "--split-at", "85000")
    ids = fill(site.peers, 16, 4)
    require(len(ids) > 100, "the stores were not filled")
    each(peer.erase, ids[::3], 32)
    time.sleep(10)
    is_freed = until(lambda: peer.status()["stored"]["room_bytes"] > 0, 60, pause=2)
    saved = sum(peer.publish(clustered(10**6 + n), deadline_ms=2000).status == 200 for n in range(10))
    assert is_freed and saved == 10, (saved, peer.status()["stored"])


@takes_minutes(2)
def test_removals_make_room_if_all_but_two_peers_are_full(site):
    sizes = ["20MB"] * 3 + ["200MB"] * 2
    peer, *_ = peers = found([site.new_peer("--max-disk", size, "--split-at", 85000) for size in sizes])
    ids = fill(peers, 16, 4)
    require(len(ids) > 100, "the stores were not filled")
    each(peer.erase, ids[::3], 32)
    # One publish can get through before a split has taken the room.
    time.sleep(10)
    is_saved = until(
        lambda: all(peer.publish(clustered(10**6 + n), deadline_ms=2000).status == 200 for n in range(10)), 35
    )
    require(running(peers) == peers, "a peer has died")
    assert is_saved


@takes_minutes(3)
@pytest.mark.parametrize(
    "newcomers", [["20MB"] * 8, ["20MB", "20MB", "60MB", "200MB", "200MB"]], ids=["even", "uneven"]
)
@pytest.mark.parametrize("is_full", [True, False], ids=["joined_when_full", "joined_when_empty"])
def test_a_list_that_fills_its_holders_splits_into_the_peers_that_join(site, is_full, newcomers):
    """B9, B16. --split-at only makes it certain that the list gets so long. A quick load with no option does too."""
    peer, *_ = site.found(4, "--max-disk", "20MB", "--split-at", 85000)
    count = len(fill(site.peers, 8, 4)) if is_full else 0
    require(count > 200 or not is_full, "the stores were not filled")
    join(peer, [site.new_peer("--max-disk", size, "--split-at", 85000) for size in newcomers])
    if not is_full:
        count = len(each(lambda n: time.sleep(0.05) or peer.save(clustered(n)), range(320), 1))

    def is_saved(number):
        return until(lambda: peer.publish(clustered(10**6 + number), deadline_ms=2000).status == 200, 60)

    # Four peers hold about 320 images, and a list that is alone on its holders has 500.
    while count < 600 and all(each(is_saved, range(count, count + 4))):
        count += 4
    assert count >= 600, [(status["stored"], status["vocabulary"]["words"]) for status in statuses(site.peers)]


@takes_minutes(2)
def test_a_list_that_fills_its_holders_is_handed_over_though_a_successor_lies_in_its_range(site):
    options = ["--max-disk", "20MB", "--freeze-vocabulary"]
    peer, *_ = site.found(4, *options)
    join(peer, [site.new_peer(*options) for _ in range(8)])

    def is_filled():
        fill(site.peers, 4, 10)
        return first_word_if_it_alone_lacks_room(peer)

    require(until(is_filled, 120), "the list did not come to fill its holders alone")
    # So many successors fall into every range.
    sure(lambda: peer.call("POST", "/v1/vocabulary", file_of([stripe(FIRST_WORD, 64)])))
    has_retired = until(lambda: peer.status()["vocabulary"]["words"] > 1, 20)
    assert has_retired


def test_a_store_keeps_within_max_disk_after_a_flipped_bit_in_a_tree(site):
    """Z8. The excess is brief, so the samples may miss it."""
    # One long list, as a large network has.
    peers = site.found(3, "--max-disk", "20MB", "--freeze-vocabulary")
    fill(peers, 8, 4)
    time.sleep(3)
    peer = peers[2]
    peer.stop()
    require(peer.store_bytes() < 20_000_000, "too large already")
    tree = max(peer.data.glob("*.cells"))
    data = bytearray(tree.read_bytes())
    data[100] ^= 1
    tree.write_bytes(data)
    with meanwhile(lambda: min(peer.store_bytes(), peer.store_bytes()), 0.002) as sizes:
        peer.start()
        time.sleep(8)
    assert max(sizes) <= 20_000_000
