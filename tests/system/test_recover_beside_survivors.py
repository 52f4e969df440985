"""`recover` does without no peer that runs."""

import itertools
import re
import shutil
import time
from collections import Counter
from itertools import combinations

import pytest

from .faults import cut, heal
from .images import descriptors
from .marks import require, takes_minutes
from .peers import finish, kill, ranges, settle, start, stop
from .timing import each, until

# `recover` beside a running survivor that was away for so long that its ranges had dropped it.


def statuses(peer, ids):
    def ask():
        return Counter(each(lambda image_id: peer.get(image_id, deadline_ms=1000).status, ids.values(), 32))

    until(lambda: 503 not in ask(), 30)
    return ask()


def held_by(peer, views, saved):
    def view_of(image):
        key = int.from_bytes(bytes.fromhex(image)[:8], "little")
        return [view for view in views if int(view["range"].split("/")[0], 16) <= key][-1]

    return {number for number, image in saved.items() if peer.address in view_of(image)["serving"]}


@takes_minutes(1)
@pytest.mark.parametrize("case", ["dropped", "control"])
def test_recover_keeps_what_a_running_survivor_holds(site, case):
    *others, away = peers = site.found(7)
    saved = away.save_numbered(range(60))
    settle(peers)
    on_disks = held_by(away, ranges(peers), saved)
    away.kill()
    if case != "control":
        require(until(lambda: away.address not in str(ranges(others)), 90), "it was never dropped")
        time.sleep(3)
    newer = others[-1]
    on_disks |= held_by(newer, ranges(others), saved)
    kill(others)
    start([newer, away])
    time.sleep(12)
    newer.must("recover", "--accept-data-loss")
    seen = statuses(newer, saved)
    assert seen[200] >= len(on_disks)


# `recover` among running survivors of which one has missed the last restart of all.


def three_that_serve_every_range(peers):
    """REQUIRES: six peers. Each of the 16 ranges then rules out at most one of the 20 choices."""
    holders = []

    def all_have_three():
        holders[:] = [{peer for peer in peers if peer.address in view["serving"]} for view in ranges(peers)]
        return all(len(serving) >= 3 for serving in holders)

    require(until(all_have_three, 30), "a range lacks holders")
    return next(three for three in combinations(peers, 3) if all(serving & {*three} for serving in holders))


@takes_minutes(1)
@pytest.mark.parametrize("is_late", [True, False], ids=["late", "control"])
def test_recover_at_a_peer_that_missed_a_restart_reads_the_other_disks(site, is_late):
    *others, last = peers = site.found(7)
    removed = last.save_numbered(range(20))
    settle(peers)
    kill(peers)
    start(others if is_late else peers)
    saved = others[0].save_numbered(range(20, 60))
    each(others[0].erase, removed.values())
    # A second power cut, which three peers do not survive. Every range has a holder among the others.
    survivors = three_that_serve_every_range(others)
    kill(others if is_late else peers)
    start([*survivors, last])
    time.sleep(12)
    if last.run("recover", "--accept-data-loss").returncode != 0:
        survivors[0].must("recover", "--accept-data-loss")
    time.sleep(5)
    seen = statuses(last, saved), statuses(last, removed)
    assert "with the 1 peers" not in last.log() and seen == ({200: 40}, {404: 20}), seen


@takes_minutes(1)
@pytest.mark.parametrize("is_late", [True, False], ids=["late", "control"])
def test_recover_reads_the_disk_of_a_peer_that_missed_a_restart(site, is_late):
    peers = site.found(7)
    saved = peers[0].save_numbered(range(200))
    settle(peers)
    last, *dead = map(site.at, ranges(peers)[-1]["serving"])
    others = [peer for peer in peers if peer is not last]
    alive = [peer for peer in others if peer not in dead]
    kill(peers)
    start(others if is_late else peers)
    alive[0].save_numbered([1000])
    kill(others if is_late else peers)
    start([*alive, last])
    time.sleep(12)
    require(len(dead) == 3, "a range may have lost all four copies")
    alive[0].must("recover", "--accept-data-loss")
    assert statuses(alive[0], saved) == {200: 200}


@takes_minutes(1)
@pytest.mark.parametrize("ahead", [1, 2])
def test_recover_sends_the_operator_to_a_peer_with_the_later_past(site, ahead):
    *others, last = peers = site.found(7)
    settle(peers)
    kill(peers)
    start(others)
    others[0].save_numbered([0])
    kill(others)
    start([*others[:ahead], last])
    time.sleep(12)
    refused = last.run("recover", "--accept-data-loss")
    named = [peer for peer in others[:ahead] if f"{peer.address} has a later past" in refused.stderr]
    assert refused.returncode != 0 and named, refused
    named[0].must("recover", "--accept-data-loss")
    assert f"goes on with the {ahead + 1} peers" in named[0].log()


@takes_minutes(1)
@pytest.mark.parametrize("old_disks", [2, 1], ids=["two", "control"])
def test_recover_at_an_old_disk_of_six_reads_the_other_disks(site, old_disks):
    *survivors, _ = peers = site.found(6)
    removed = peers[0].save_numbered(range(20))
    stop(peers)
    for peer in peers[:old_disks]:
        shutil.copytree(peer.data, f"{peer.data}.backup")
    start(peers)
    saved = peers[0].save_numbered(range(20, 60))
    each(peers[0].erase, removed.values())
    settle(peers)
    # A power cut that one peer does not survive. The README prescribes `recover`.
    kill(peers)
    for peer in peers[:old_disks]:
        shutil.rmtree(peer.data)
        shutil.copytree(f"{peer.data}.backup", peer.data)
    start(survivors)
    time.sleep(12)
    if peers[0].run("recover", "--accept-data-loss").returncode != 0:
        survivors[-1].must("recover", "--accept-data-loss")
    assert (statuses(peers[0], saved), statuses(peers[0], removed)) == ({200: 40}, {404: 20})


def recover_as_advised(site, peer):
    """Does what each refusal says, and returns the peer at which the command succeeds."""
    named_before = set()
    for _ in range(8):
        done = peer.run("recover", "--accept-data-loss")
        if done.returncode == 0:
            return peer
        named = site.at(re.search(r"127\.0\.0\.1:\d+", done.stderr)[0])
        if "Run this at that peer" in done.stderr:
            peer = named
        elif named in named_before:
            named.stop()
        else:
            named_before.add(named)
    raise AssertionError("it is refused for good")


@takes_minutes(1)
@pytest.mark.parametrize("old_disks", [1, 2])
@pytest.mark.parametrize("is_latecomer", [True, False], ids=["latecomer", "control"])
def test_the_advice_of_recover_keeps_what_running_disks_hold(site, is_latecomer, old_disks):
    founders = site.found(4)
    saved = founders[0].save_numbered(range(60))
    stop(founders)
    old = founders[:old_disks]
    for peer in old:
        shutil.copytree(peer.data, f"{peer.data}.backup")
    start(founders)
    settle(founders)
    peers = [*founders, *site.join(founders[2], 1)]
    # Time for the latecomer to get its votes.
    time.sleep(15)
    settle(peers)
    newer = peers[4] if is_latecomer else peers[3]

    # A power cut. Some machines come back from their snapshots, one as it was, and the rest never.
    kill(peers)
    for peer in old:
        shutil.rmtree(peer.data)
        shutil.copytree(f"{peer.data}.backup", peer.data)
    start([*old, newer])
    time.sleep(12)
    seen = statuses(recover_as_advised(site, old[0]), saved)
    assert seen == {200: 60}


@takes_minutes(1)
def test_the_advice_of_recover_keeps_what_a_peer_that_missed_a_restart_holds(site):
    *others, last = peers = site.found(7)
    saved = last.save_numbered(range(60))
    settle(peers)
    held = sum(last.address in view["serving"] for view in ranges(peers))
    kill(peers)
    start(others)
    others[0].save_numbered([1000])
    (latecomer,) = site.join(others[0], 1)
    others.append(latecomer)
    until(lambda: sum(latecomer.address in view["serving"] for view in ranges(others)) >= 2, 40)
    kill(others)
    start([latecomer, last])
    time.sleep(12)
    seen = statuses(recover_as_advised(site, last), saved)
    # It ran with `held` of the 16 ranges, which is half or more.
    assert seen[200] >= 20, (seen, held)


# `recover` at a peer that reaches only some of the others, which are all alive.


@takes_minutes(1)
def test_recover_shuts_out_no_peer_that_a_survivor_hears(site):
    recoverer, *others = peers = site.found(7)
    saved = recoverer.save_numbered(range(30))
    settle(peers)
    for peer in others[2:]:
        cut(recoverer, peer)
    time.sleep(10)
    done = recoverer.run("recover", "--accept-data-loss")
    assert done.returncode != 0
    assert "hears it" in done.stderr
    heal()
    settle(peers)
    assert all(peer.has(image) for peer in peers for image in saved.values())


# `recover` so soon after the deaths that the survivors still have leases.


@pytest.mark.parametrize("seconds", [0, 1.5, 6], ids=["at_once", "soon", "control"])
def test_a_recover_that_succeeds_has_rebuilt_every_stuck_range(site, seconds):
    peers = site.found(5)
    saved = peers[0].save_numbered(range(20))
    settle(peers)
    kill(peers[2:])
    time.sleep(seconds)
    if peers[0].run("recover", "--accept-data-loss").returncode != 0:
        peers[0].must("recover", "--accept-data-loss")
    for peer in site.new_peers(2):
        peer.invite = peers[0].new_invite()
        peer.start()
    assert until(lambda: peers[0].publish(descriptors(99), deadline_ms=2000).status == 200, 45, 1), peers[0].health()
    assert peers[0].sure_tally(saved) == {"found": 20}


# A rolling restart of two survivors while `recover` runs, in a network where some ranges still work.


def choose(peers, views):
    """Six survivors that leave most of the ring stuck but not all, and one of them that holds some range alone."""

    def share(some):
        return sum(2 ** -int(view["range"].split("/")[1]) for view in some)

    for alive in itertools.combinations(peers, 6):
        addresses = {peer.address for peer in alive}
        working = [view for view in views if len(addresses & {*view["serving"], *view["witnesses"]}) >= 4]
        if share(working) < 0.5 and any(len(addresses & {*view["serving"]}) >= 2 for view in working):
            for peer in alive:
                yield share(view for view in views if addresses & {*view["serving"]} == {peer.address}), alive, peer


@takes_minutes(2)
@pytest.mark.parametrize("restarts", [True, False], ids=["restart", "control"])
def test_a_survivor_that_restarts_once_invited_is_not_shut_out(site, restarts):
    peers = site.found(12)
    saved = peers[0].save_numbered(range(200))
    time.sleep(5)
    settle(peers)
    views = ranges(peers)
    choice = max(choose(peers, views), key=lambda one: one[0], default=None)
    require(choice, "no such survivors")
    _, alive, quick = choice
    orphaned = sum(not {*view["serving"]} & {peer.address for peer in alive} for view in views) / len(views)
    first, slow, *_ = (peer for peer in alive if peer is not quick)
    kill([peer for peer in peers if peer not in alive])
    time.sleep(15)
    everybody = {peer.address for peer in alive}
    require(
        until(lambda: any(everybody <= {*view["serving"], *view["witnesses"]} for view in ranges(alive)), 90),
        "no range that works has all survivors for voters",
    )

    recovery = first.begin("recover", "--accept-data-loss")
    # The invitations go out after 6 s, and the root once all have replied. Each may be silent for 15 s.
    time.sleep(4.5)
    slow.stop()
    time.sleep(3)
    if restarts:
        quick.stop()
        quick.start()
    time.sleep(10.5)
    slow.start()
    done = finish(recovery)
    if done.returncode != 0:
        time.sleep(10)
        first.run("recover", "--accept-data-loss")

    def statuses():
        return Counter(each(lambda image_id: first.get(image_id, deadline_ms=1000).status, saved.values(), 32))

    until(lambda: 503 not in statuses(), 30)
    seen = statuses()
    assert "turns this one away" not in quick.log() and (orphaned or seen == {200: 200}), (seen, done.stderr)
