"""Copies lie on several machines and in several regions, so that losing one loses nothing."""

import random
import time
from contextlib import ExitStack

from .images import descriptors
from .marks import needs_many_cores, needs_prompt_cores, require, takes_minutes
from .peers import found, kill, ranges, running, settle, start, wait_until_ready
from .timing import each, meanwhile, until


def machines_of(site, view):
    return [site.at(holder).machine for holder in view["serving"]]


@takes_minutes(3)
def test_machines_that_are_20_ms_away_get_copies(site):
    museum = site.found(["museum"] * 24)
    site.join(museum[0], 3, "--impair-delay-ms", 20)
    # A badly placed range looks for a better place at least once a minute.
    assert until(lambda: all(len(set(machines_of(site, view))) >= 3 for view in ranges(site.peers)), 150, pause=5)
    for image_id in museum[0].save_numbered(range(40)).values():
        audit = museum[0].get(image_id, "/audit")
        assert audit.status != 200 or audit.body["min_machines"] >= 2


@takes_minutes(2)
def test_a_healthy_network_survives_its_largest_machine_after_the_others_were_off(site):
    peers = found(site.new_peers(["big"] * 5 + ["left"]) + site.new_peers(["right"], "--part-time"))
    big, small = peers[:5], peers[5:]
    time.sleep(5)
    kill(small)
    saved = []

    def publish_next():
        if (answer := big[0].publish(descriptors(len(saved)))).status == 200:
            saved.append(answer.body["id"])
        return len(saved) == 20

    until(publish_next, 60, pause=0)
    require(saved, "no publish was acknowledged")
    time.sleep(30)
    start(small)
    settle(peers)
    kill(big)
    third = site.new_peer()
    third.start("--join", small[0].new_invite())
    time.sleep(10)
    for peer in small:
        peer.run("recover", "--accept-data-loss")
        time.sleep(10)
    assert [image_id for image_id in saved if small[0].get(image_id, deadline_ms=1000).status != 200] == []


def range_of(image_id, peers):
    key = int.from_bytes(bytes.fromhex(image_id[:16]), "little")
    return next(view for view in reversed(ranges(peers)) if int(view["range"].split("/")[0], 16) <= key)


def steady_range_of(image_id, peers):
    """A range that is gaining or losing holders has a new epoch every second or so."""
    views = []

    def is_steady():
        views.append(range_of(image_id, peers))
        return len(views) > 1 and views[-2]["epoch"] == views[-1]["epoch"] and not views[-1]["filling"]

    require(until(is_steady, 120, pause=8), "the range keeps changing")
    return views[-1]


@needs_many_cores
@takes_minutes(4)
@needs_prompt_cores
def test_a_hot_range_that_cools_keeps_all_three_machines(site):
    peers = site.found(["ABC"[number % 3] for number in range(102)])
    popular = peers[0].save_numbered(range(20))[0]
    reads_per_second, readers, askers = 1000, 4, peers

    def reader():
        due = time.monotonic()

        def read():
            nonlocal due
            due = max(due + readers / reads_per_second, time.monotonic() - 0.1)
            time.sleep(max(0, due - time.monotonic()))
            random.choice(askers).get(popular, deadline_ms=100)

        return meanwhile(read)

    def holders():
        return machines_of(site, range_of(popular, peers))

    with ExitStack() as stack:
        for _ in range(readers):
            stack.enter_context(reader())
        until(lambda: len(holders()) >= 28, 45, pause=8)
        for machine in "BC":
            settle(peers)
            rebooting = [peer for peer in peers if peer.machine == machine]
            # Reads at peers that are starting would use up the readers' time, and let the range cool too soon.
            askers = [peer for peer in peers if peer.machine != machine]
            kill(rebooting)
            time.sleep(8)
            start(rebooting)
            wait_until_ready(rebooting)
        settle(peers)
        askers = peers
        most = len(steady_range_of(popular, peers)["serving"])
        require(most > 4, "the range has not become hot")
        # Cool enough to lose most of its extra holders, but not all. Among 102 peers, that is under 4.4 at each.
        reads_per_second = round(3.2 * most)
        assert until(lambda: len(holders()) <= max(4, most // 2), 120, pause=8), f"{len(holders())} of {most} are left"
        assert until(lambda: set(holders()) == set("ABC"), 70, pause=8)
        settle(peers)
        kill([peer for peer in peers if peer.machine == "A"])
        assert until(lambda: {peer.get(popular).status for peer in random.sample(running(peers), 3)} == {200}, 21, 7)


def assert_copies_reach(second_region, site, seconds):
    def is_in_both(view):
        return {site.at(holder) in second_region for holder in view["serving"]} == {False, True}

    assert until(lambda: all(map(is_in_both, ranges(site.peers))), seconds, pause=10)


@takes_minutes(3)
def test_copies_spread_to_a_new_region(site):
    first = site.found(8, "--region", "eu")
    each(lambda seed: first[seed % 8].save(descriptors(seed, 24)), range(300))
    assert_copies_reach(site.join(first[0], 4, "--region", "us"), site, 150)


@needs_many_cores
@takes_minutes(3)
def test_teams_spread_to_a_new_region(site):
    east = found(site.new_peers([f"east{number % 8}" for number in range(96)], "--region", "east"))
    assert_copies_reach(
        site.join(east[0], [f"west{number % 4}" for number in range(24)], "--region", "west"), site, 180
    )
