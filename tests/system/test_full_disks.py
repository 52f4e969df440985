"""Networks in which some peers have no room."""

import itertools
import re
import time
from collections import Counter
from contextlib import ExitStack

import pytest

from local_network import wait_for

from .clocks import Clocks
from .faults import drop, heal, on_own_disks
from .images import clustered, descriptors
from .marks import open_bug, require, takes_minutes
from .peers import found, join, kill, ranges, running, settle, start, statuses, stop, sure
from .test_disks import fill
from .timing import each, meanwhile, until
from .vocabularies import FIRST_WORD, file_of, stripe

# Stores at --max-disk, while they split a list or mend damage.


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
    ids = fill(site.peers, 16, 4, at_least=101)
    each(peer.erase, ids[::3], 32)
    time.sleep(10)
    is_freed = until(lambda: peer.status()["stored"]["room_bytes"] > 0, 60, pause=2)
    saved = sum(peer.publish(clustered(10**6 + n), deadline_ms=2000).status == 200 for n in range(10))
    assert is_freed and saved == 10, (saved, peer.status()["stored"])


@takes_minutes(2)
def test_removals_make_room_if_all_but_two_peers_are_full(site):
    sizes = ["20MB"] * 3 + ["200MB"] * 2
    peer, *_ = peers = found([site.new_peer("--max-disk", size, "--split-at", 85000) for size in sizes])
    ids = fill(peers, 16, 4, at_least=101)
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
    saved = set()

    def is_filled():
        """A pause of the machine can end a fill early."""
        saved.update(fill(site.peers, 8, 4))
        return len(saved) > 200

    require(not is_full or until(is_filled, 120), "the stores were not filled")
    count = len(saved)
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


# Peers that come back on full disks, and are the only holders outside one machine.


def codes_of_reads(peer, ids):
    def ask():
        return Counter(each(lambda image_id: peer.get(image_id, deadline_ms=1000).status, ids.values(), 32))

    until(lambda: 503 not in ask(), 30)
    return ask()


def with_clocks(site):
    """The peers of the large machine, on which hours can pass at once."""
    peers = site.new_peers(["a"] * 4, "--part-time=false")
    return peers, Clocks(peers)


def holders(view):
    return {*view["serving"], *view["filling"]}


def count_held_by(peer):
    return sum(peer.address in holders(view) for view in ranges([peer]))


def pause(peers):
    for peer in peers:
        peer.pause()


def resume(peers):
    for peer in peers:
        peer.resume()


@takes_minutes(1)
@pytest.mark.parametrize("restarts", ["two", "all"])
def test_losing_one_machine_of_three_loses_nothing_after_the_others_restart_full(site, restarts):
    large, small = site.new_peers(["a"] * 4), on_own_disks(site.new_peers(["b", "c"]))
    peers = found(large + small)
    saved = large[0].save_numbered(range(60))
    settle(peers)
    # Until the last writes that follow a publish are over.
    time.sleep(10)
    restarted = small if restarts == "two" else peers
    stop(restarted)
    with ExitStack() as stack:
        for peer in small:
            stack.enter_context(peer.disk.full())
        start(restarted)
        time.sleep(20)
        views = ranges(large)
        print("HELD", [sum(peer.address in view["serving"] + view["filling"] for view in views) for peer in small])
        kill(large)
    # The large machine is gone for good, and the operator has made room on the others.
    time.sleep(12)
    small[0].must("recover", "--accept-data-loss")
    assert codes_of_reads(small[0], saved) == {200: 60}


@takes_minutes(1)
@pytest.mark.parametrize("absence, crowd", [("stopped", 4), ("paused", 4), ("stopped", 8)])
def test_losing_one_machine_of_three_loses_nothing_after_the_others_return_full(site, absence, crowd):
    """Beside eight peers they also lose their votes."""
    large, small = site.new_peers(["a"] * crowd), on_own_disks(site.new_peers(["b", "c"]))
    peers = found(large + small)
    saved = large[0].save_numbered(range(60))
    settle(peers)
    time.sleep(8)
    with ExitStack() as stack:
        (stop if absence == "stopped" else pause)(small)
        for peer in small:
            stack.enter_context(peer.disk.full())
        time.sleep(15)
        (start if absence == "stopped" else resume)(small)
        time.sleep(20)
        kill(large)
    time.sleep(12)
    small[0].must("recover", "--accept-data-loss")
    assert codes_of_reads(small[0], saved) == {200: 60}


@takes_minutes(2)
@pytest.mark.parametrize("disks", ["full", "roomy"])
def test_losing_one_machine_of_three_loses_nothing_after_a_long_absence(site, disks):
    (large, clocks), small = with_clocks(site), on_own_disks(site.new_peers(["b", "c"]))
    peers = found(large + small)
    saved = large[0].save_numbered(range(60))
    settle(peers)
    time.sleep(8)
    with ExitStack() as stack:
        stop(small)
        for peer in small:
            if disks == "full":
                stack.enter_context(peer.disk.full())
        time.sleep(15)
        clocks.sleep(7200)
        start(small)
        # Somebody goes on publishing, so the ranges look for a holder on another machine.
        for first in range(100, 220, 4):
            each(lambda n: large[0].publish(descriptors(n), deadline_ms=1000), range(first, first + 4))
            time.sleep(0.3)
        kill(large)
    time.sleep(12)
    small[0].must("recover", "--accept-data-loss")
    assert codes_of_reads(small[0], saved) == {200: 60}


@takes_minutes(2)
def test_losing_one_machine_of_three_loses_nothing_while_old_copies_are_filled(site):
    (large, clocks), small = with_clocks(site), site.new_peers(["b", "c"])
    peers = found(large + small)
    saved = large[0].save_numbered(range(60))
    settle(peers)
    # A holder dates its copy within a second of its first lease, and shows that nowhere.
    time.sleep(8)
    stop(small)
    lone = small[0]
    wait_for(lambda: all(holders(view) == {peer.address for peer in large} for view in ranges(large)), "new holders")
    clocks.sleep(7200)
    # Votes pass, and the pages of a fill do not.
    for sender in large:
        drop(sender, lone, "meta length gt 1200")
    lone.start()
    # Its bad line can keep it out of some ranges. Those copies must stay all the same.
    until(lambda: count_held_by(lone) >= 8, 20)
    kill(large)
    heal()
    wait_for(lambda: lone.run("recover", "--accept-data-loss").returncode == 0, "a recovery")
    assert codes_of_reads(lone, saved) == {200: 60}


# Two small peers that join a network of one machine do not stop its removals.


def test_removals_work_although_the_only_other_machines_are_full(site):
    peers, small = site.new_peers(["server"] * 4), site.new_peers(2, "--max-disk", "1MiB")
    first, *_ = found(peers)
    saved = first.save_numbered(range(300))
    invite = first.new_invite()
    for peer in small:
        peer.start("--join", invite)
    time.sleep(45)
    assert Counter(each(lambda n: first.remove(saved[n]).status, range(20), 20)) == {200: 20}
    assert max(peer.store_bytes() for peer in small) <= 1 << 20


def test_no_removal_is_acknowledged_while_the_full_machines_cannot_save_it(site):
    peers, small = site.new_peers(["server"] * 4), site.new_peers(2, "--max-disk", "1MiB")
    first, *_ = found(peers)
    saved = first.save_numbered(range(300))
    invite = first.new_invite()
    for peer in small:
        peer.start("--join", invite)
    time.sleep(45)
    for peer in small:
        peer.pause()
    assert Counter(each(lambda n: first.remove(saved[n], deadline_ms=1500).status, range(20), 20)) == {503: 20}


@takes_minutes(3)
def test_a_peer_can_leave_beside_full_machines(site):
    peers, small = site.new_peers(["server"] * 4), site.new_peers(3, "--max-disk", "1MiB")
    first, *_ = found(peers)
    first.save_numbered(range(400))
    invite = first.new_invite()
    for peer in small:
        peer.start("--join", invite)
    time.sleep(50)
    answer = peers[-1].leave(60)
    assert answer.status == 200, answer


@open_bug("import-fills-a-healthy-network")
@takes_minutes(1)
def test_an_import_leaves_room_in_stores_that_cannot_copy_their_list(site):
    peer, *_ = peers = site.found(4, "--max-disk", "20MB", "--freeze-vocabulary")
    saved = 0
    while peer.status()["stored"]["room_bytes"] > 2_000_000:
        saved += len(each(lambda n: peer.save(clustered(n)), range(saved, saved + 4)))

    def is_one_full():
        return any(status["stored"]["room_bytes"] == 0 for status in statuses(peers))

    require(until(lambda: not is_one_full(), 30), "room")
    peer.call("POST", "/v1/vocabulary", file_of([stripe(FIRST_WORD, 4)]), deadline_ms=5000)
    assert not until(is_one_full, 60)


# What the health and `leave` say beside full peers.


def test_the_health_is_unavailable_only_once_full_peers_refuse_publishes(site):
    peers = site.found(3, "--max-disk", "16MB", "--freeze-vocabulary")
    numbers = itertools.count()
    while not all(status["stored"]["room_bytes"] == 0 for status in statuses(peers)):
        peers[0].save(descriptors(next(numbers)))
    wait_for(lambda: len(peers[0].status()["health"]["full"]) == 3, "news of the full peers")
    assert until(lambda: peers[0].health() == "degraded", 3)
    assert any("will soon fail" in reason for reason in peers[0].status()["health"]["reasons"])
    peers[0].save(descriptors(next(numbers)))

    fill(peers, 4, 3)
    assert until(lambda: any("so publishes fail" in why for why in peers[0].status()["health"]["reasons"]), 15)
    assert peers[0].health() == "unavailable"


def test_leave_is_refused_until_three_others_have_room(site):
    sizes = ["200MB"] * 3 + ["1MiB"] * 2
    first, _, leaver, *_ = peers = found([site.new_peer("--max-disk", size, "--freeze-vocabulary") for size in sizes])
    first.save_numbered(range(400))
    wait_for(lambda: len(leaver.status()["health"]["full"]) == 2, "two full peers")
    wait_for(lambda: any(len(view["serving"] + view["filling"]) == 3 for view in ranges(peers)), "a short range")
    answer = leaver.leave(10)
    assert answer.status == 403 and "have room" in answer.body["message"]

    site.join(first, 1)
    wait_for(lambda: leaver.status()["peers"] == 6, "news of the newcomer")
    assert leaver.leave(60).status == 200
