"""Networks whose copies are nearly all on one machine."""

import resource
import time

import pytest

from local_network import wait_for

from .aiming import aim, until_it_hits
from .clocks import Clocks
from .faults import cut, heal
from .images import descriptors, id_of, one_changed
from .marks import takes_minutes
from .peers import calm_down, found, is_settled, kill, ranges, settle, start, statuses, stop, wait_until_ready
from .timing import each, until

# A network that has had three machines that stay up saves no write on one alone.


OPTION = "--allow-one-machine"


def advice(peer):
    return " ".join(peer.status()["health"]["reasons"])


def saves(peer, number):
    return peer.publish(descriptors(number), deadline_ms=2000).status == 200


@takes_minutes(2)
def test_a_machine_that_is_cut_off_answers_searches_and_saves_nothing(site):
    peers = site.found(["large"] * 5 + ["b", "c"])
    large, small = peers[:5], peers[5:]
    saved = large[0].save_numbered(range(10))
    client = site.client(large[0])
    for one in [*large, client]:
        for other in small:
            cut(one, other)
    assert not until(lambda: saves(large[0], 100), 50)
    assert large[0].remove(saved.pop(0), deadline_ms=2000).status == 503
    assert large[0].sure_tally(saved) == {"found": 9}
    for peer in (large[0], client):
        assert peer.health() == "unavailable"
        assert OPTION in advice(peer) and "quorum" not in advice(peer)
    heal()
    assert until(lambda: saves(large[0], 101), 30)


@takes_minutes(3)
def test_one_start_with_the_option_lets_the_last_machine_go_on(site):
    peers = site.found(["large"] * 5 + ["b", "c"])
    first, small = peers[0], peers[5:]
    kill(small)
    assert until(lambda: OPTION in advice(first), 30)
    for number, options in enumerate([[OPTION], []]):
        first.stop()
        wait_until_ready([first.start(*options)])
        assert until(lambda number=number: saves(first, number), 30)
    start(small)
    settle(peers)
    kill(small)
    assert not until(lambda: saves(first, 2), 20), "the floor has not returned"
    # Three machines end the option in any run, so only a start without them shows whether it is remembered.
    assert until(lambda: OPTION in advice(first), 30)
    first.stop()
    first.start()
    wait_for(lambda: all(statuses([first])), "the restarted peer")
    assert not until(lambda: saves(peers[1], 3), 20), "the option has outlasted its run"
    assert until(lambda: OPTION in advice(first), 30)


@takes_minutes(1)
def test_the_last_peer_outside_one_machine_leaves_only_with_the_option(site):
    first, *_, b, c = site.found(["large"] * 4 + ["b", "c"])
    first.save_numbered(range(5))
    b.must("leave")
    refused = c.run("leave")
    assert refused.returncode != 0 and OPTION in refused.stderr
    c.stop()
    wait_until_ready([c.start(OPTION)])
    c.must("leave")
    assert until(lambda: saves(first, 100), 20)


@takes_minutes(1)
@pytest.mark.parametrize("known_by", ["their sleep", "an option"])
def test_a_server_goes_on_without_its_two_laptops(site, known_by):
    server, laptops = site.new_peers(["server"] * 5), site.new_peers(2, *["--part-time"] * (known_by == "an option"))
    if known_by == "their sleep":
        Clocks(laptops).sleep(round(time.monotonic() / 2))
    settle(found(server + laptops))
    server[0].save(descriptors(0))
    stop(laptops)
    assert until(lambda: saves(server[0], 1), 30)


# The only copies outside one machine, which come back after the other holders have forgotten their deletions.


POSTINGS_EACH = 300
KEPT, REMOVED = 200, 100


def are_only_holders(peers):
    addresses = {peer.address for peer in peers}
    return is_ready(peers) and all(set(view["serving"]) == addresses for view in ranges(peers))


def is_ready(peers):
    return all(status.get("ready") for status in statuses(peers))


def forget_deletions(clocks, peers):
    # A restart puts the tombstones into segments, as an hour of use would.
    for peer in peers:
        peer.stop()
        peer.start()
        wait_for(lambda: are_only_holders(peers), "the restarted holder")
    calm_down(peers)
    clocks.sleep(7200)
    # No status shows when the tombstones are gone.
    time.sleep(10)
    calm_down(peers)


def leave_one_machine(site, miss_removals=0):
    """Returns the peers of the large machine, and the two others, which are stopped, so many before the removals.

    Two hours then pass, but not by the calendars of those two.
    """
    # All postings stay in one list.
    options = ("--split-at", "1000000", "--part-time=false")
    large, small = site.new_peers(["a"] * 4, *options), site.new_peers(["b", "c"], *options)
    clocks = Clocks(large)
    found(large + small)
    ids = each(lambda n: large[0].save(descriptors(n, POSTINGS_EACH), name=f"n{n}"), range(KEPT + REMOVED))
    settle(large + small)
    # A holder dates its copy within a second of its first lease, and shows that nowhere.
    time.sleep(8)
    stop(small[:miss_removals])
    each(large[0].erase, ids[:REMOVED])
    present = large + small[miss_removals:]
    wait_for(lambda: all(postings(peer) in (0, KEPT * POSTINGS_EACH) for peer in present), "the removals")
    stop(small[miss_removals:])
    wait_for(lambda: are_only_holders(large), "new holders")
    forget_deletions(clocks, large)
    return large, small


def postings(peer):
    return peer.status().get("stored", {}).get("postings")


@takes_minutes(2)
def test_old_copies_lose_no_posting_as_they_come_to_serve(site):
    large, small = leave_one_machine(site)
    counts = []

    def is_over():
        counts.append([postings(peer) or 0 for peer in small])
        return is_settled(large + small) and counts[-1] == [KEPT * POSTINGS_EACH] * 2

    start(small)
    wait_for(lambda: all(statuses(small)), "the returning peers")
    wait_for(is_over, "two whole copies")
    # Once one of them serves, the other may erase its copy.
    assert min(map(max, counts)) == KEPT * POSTINGS_EACH


@takes_minutes(2)
def test_an_old_copy_brings_back_no_posting_though_its_calendar_is_behind(site):
    large, (early, late) = leave_one_machine(site, miss_removals=1)
    settle([*large, late.start()])
    early.start()
    wait_for(lambda: all(early.address in view["serving"] for view in ranges([late])), "copies on the third machine")
    assert postings(early) == KEPT * POSTINGS_EACH


@takes_minutes(2)
def test_old_copies_come_to_serve_without_room_to_rewrite_a_list(site):
    large, small = leave_one_machine(site, miss_removals=1)
    for peer in small:
        peer.start("--max-disk", 2 * peer.store_bytes())
    addresses = {peer.address for peer in small}
    wait_for(lambda: all(addresses & set(view["serving"]) for view in ranges(large)), "copies on a second machine")
    large[0].save(descriptors(1000, POSTINGS_EACH))


def tally(peer, numbers):
    ids = {n: id_of(descriptors(n, POSTINGS_EACH)) for n in numbers}
    return peer.sure_tally(ids, lambda n: one_changed(descriptors(n, POSTINGS_EACH), seed=n))


@takes_minutes(2)
def test_a_lone_copy_that_missed_removals_brings_back_no_image(site):
    large, (early, _) = leave_one_machine(site, miss_removals=1)
    settle([*large, early.start()])
    assert tally(early, range(REMOVED)) == {"missing": REMOVED}
    assert tally(early, range(REMOVED, REMOVED + KEPT)) == {"found": KEPT}


@takes_minutes(2)
@until_it_hits
def test_a_passing_disk_error_erases_no_lone_copy(site):
    large, (lone, _) = leave_one_machine(site, miss_removals=1)
    for peer in large:
        peer.stop()
        peer.start("--max-upload", "500KB")
        wait_for(lambda: are_only_holders(large), "the restarted holder")
    lone.start(restore_signals=False)

    def is_filling():
        return any(view.get("role") == "filling" for view in lone.status(True).get("ranges", []))

    aim(until(is_filling, 60, 0.05), "the fill")
    time.sleep(0.2)
    resource.prlimit(lone.process.pid, resource.RLIMIT_FSIZE, (1, -1))
    time.sleep(3)
    resource.prlimit(lone.process.pid, resource.RLIMIT_FSIZE, (-1, -1))

    def is_erased():
        stored = lone.status()["stored"]
        return stored["postings"] < KEPT * POSTINGS_EACH or stored["images"] < KEPT - 10

    # The large machine is lost at the worst moment, if there is one.
    until(is_erased, 25, 0.05)
    kill(large)
    time.sleep(8)
    wait_for(lambda: lone.run("recover", "--accept-data-loss").returncode == 0, "a recovery")
    assert tally(lone, range(REMOVED, REMOVED + KEPT)) == {"found": KEPT}
