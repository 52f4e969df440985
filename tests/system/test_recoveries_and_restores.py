"""Restores and recoveries beside an earlier recovery, or a client that keeps running."""

import itertools
import os
import shutil
import time
from collections import Counter

import pytest

from .faults import cut, heal, on_own_disks, shell
from .images import descriptors, near_copy
from .marks import needs_many_cores, require, takes_minutes
from .peers import (
    finish,
    found,
    is_settled,
    join,
    kill,
    ranges,
    running,
    settle,
    start,
    stop,
    succeeded,
    wait_until_ready,
)
from .timing import each, until


def two_voters_of_key_zero(site, peers):
    """The two that share the fewest other ranges."""
    views = ranges(peers)

    def share(pair):
        both = [view for view in views if set(pair) <= {*view["serving"], *view["witnesses"]}]
        return sum(2 ** -int(view["range"].split("/")[1]) for view in both)

    pair = min(itertools.combinations(views[0]["serving"] + views[0]["witnesses"], 2), key=share)
    require(share(pair) < 0.5, "half of the ring would be stuck")
    return [site.at(address) for address in pair]


@takes_minutes(3)
@needs_many_cores
def test_peers_that_joined_after_a_backup_and_a_recover_are_turned_away(site):
    peers = site.found(16)
    saved = peers[0].save_numbered(range(30))
    time.sleep(5)
    settle(peers)
    broken = two_voters_of_key_zero(site, peers)
    others = [peer for peer in peers if peer not in broken]
    stop(peers)
    for peer in peers:
        shutil.copytree(peer.data, f"{peer.data}.backup")

    # Two machines do not come up again.
    start(others)
    time.sleep(15)
    require(others[0].health() == "unavailable", "no range is stuck")
    others[0].must("recover", "--accept-data-loss")
    late = site.join(others[0], 4)
    others[0].save_numbered(range(1000, 1120))
    time.sleep(30)
    settle(others + late)
    # The mistake that the restore is to undo.
    each(others[0].erase, saved.values())

    stop(others + late)
    for peer in peers:
        shutil.rmtree(peer.data)
        shutil.copytree(f"{peer.data}.backup", peer.data)
    start(peers)
    settle(peers)
    fresh = others[0].save_numbered(range(200, 230))
    removed = {number: saved.pop(number) for number in range(10)}
    each(others[0].erase, removed.values())
    kept = saved | fresh
    require(others[0].sure_tally(kept, near_copy) == {"found": 50}, "the restore failed")

    start(late)
    time.sleep(20)
    until(lambda: is_settled(running(peers + late)), 45)
    tallies = [others[0].tally(kept, query) for query in (descriptors, near_copy)]
    assert tallies == [{"found": 50}] * 2, tallies
    assert not others[0].tally(removed)["found"]


@takes_minutes(3)
def test_an_unfinished_recover_does_not_take_over_a_later_one(site):
    absentee, *others, _ = peers = site.found(5)
    saved = others[0].save_numbered(range(30))
    # A power cut that one peer does not survive. The README prescribes `recover`.
    kill(peers)
    start([absentee, *others])
    time.sleep(10)
    first_try = absentee.begin("recover", "--accept-data-loss")
    # It takes 6 s, most of them waiting for the dead peer.
    time.sleep(2)
    for peer in others:
        cut(absentee, peer)
    finish(first_try)
    absentee.stop()
    heal()

    require(others[0].health() == "unavailable", "the first try has worked")
    others[0].must("recover", "--accept-data-loss")
    new = site.join(others[0], 5)
    saved |= others[0].save_numbered(range(30, 200))
    time.sleep(40)
    settle(others + new)
    saved |= others[0].save_numbered(range(200, 260))

    removed = {number: saved.pop(number) for number in range(30)}
    each(others[0].erase, removed.values())

    absentee.start()
    time.sleep(30)

    def statuses(peer, ids):
        return Counter(each(lambda image_id: peer.get(image_id, deadline_ms=1000).status, ids.values(), 32))

    seen = [(statuses(peer, saved), statuses(peer, removed)) for peer in (others[0], new[0])]
    assert seen == [({200: 230}, {404: 30})] * 2, (seen, [peer.health() for peer in site.peers])


@takes_minutes(2)
def test_a_running_client_does_not_let_a_latecomer_spoil_a_restore(site):
    *peers, dead, latecomer = site.new_peers(6)
    found([*peers, dead])
    saved = peers[0].save_numbered(range(30))
    dead.kill()
    time.sleep(30)
    stop(peers)
    for peer in peers:
        shutil.copytree(peer.data, f"{peer.data}.backup")
    start(peers)
    wait_until_ready(peers)

    latecomer.port = dead.port
    join(peers[0], [latecomer])
    site.client(peers[0])
    time.sleep(15)
    peers[0].save_numbered(range(30, 150))
    # The mistake that the restore is to undo.
    each(peers[0].erase, saved.values())
    time.sleep(5)

    stop([*peers, latecomer])
    for peer in peers:
        shutil.rmtree(peer.data)
        shutil.copytree(f"{peer.data}.backup", peer.data)
    # It has nothing to unpack, and is up first.
    latecomer.start()
    time.sleep(15)
    start(peers)
    until(lambda: is_settled(peers), 60)
    time.sleep(10)
    assert peers[0].tally(saved) == peers[0].tally(saved, near_copy) == {"found": 30}


@takes_minutes(2)
def test_a_survivor_may_restart_during_a_recovery(site):
    peers = site.found(5)
    first, second, *dead = peers
    saved = first.save_numbered(range(40))
    settle(peers)
    kill(dead)
    time.sleep(12)
    recovery = first.begin("recover", "--accept-data-loss")
    # The command takes 6 s.
    time.sleep(4.5)
    second.kill()
    second.start()
    succeeded(finish(recovery))
    if not until(lambda: first.tally(saved) == {"found": 40}, 40):
        first.must("recover", "--accept-data-loss")
    assert [number for number, image in saved.items() if not first.has(image)] == []


@takes_minutes(2)
@pytest.mark.parametrize("fault", ["restart", "pause"])
@pytest.mark.parametrize("seconds", [1.5, 4.5])  # Before the second round of calls, and before the invitation.
def test_a_survivor_may_be_away_for_a_while_during_a_recovery(site, seconds, fault):
    peers = site.found(5)
    first, second, *dead = peers
    saved = first.save_numbered(range(40))
    settle(peers)
    kill(dead)
    time.sleep(12)
    recovery = first.begin("recover", "--accept-data-loss")
    time.sleep(seconds)
    second.kill() if fault == "restart" else second.pause()
    time.sleep(7)
    second.start() if fault == "restart" else second.resume()
    succeeded(finish(recovery))
    if not until(lambda: first.tally(saved) == {"found": 40}, 40):
        first.must("recover", "--accept-data-loss")
    assert [number for number, image in saved.items() if not first.has(image)] == []


@takes_minutes(2)
def test_a_recovery_fails_and_loses_nothing_if_a_survivor_stays_away(site):
    peers = site.found(5)
    first, second, *dead = peers
    saved = first.save_numbered(range(40))
    settle(peers)
    kill(dead)
    time.sleep(12)
    recovery = first.begin("recover", "--accept-data-loss")
    time.sleep(1.5)
    second.kill()
    done = finish(recovery)
    assert done.returncode != 0 and "nothing was rebuilt" in done.stderr
    second.start()
    time.sleep(10)
    first.must("recover", "--accept-data-loss")
    assert until(lambda: first.tally(saved) == {"found": 40}, 40)


@takes_minutes(2)
def test_a_recovery_fails_and_loses_nothing_while_a_survivors_disk_is_full(site):
    first, _, *dead = peers = site.new_peers(5)
    on_own_disks([first])
    found(peers)
    saved = first.save_numbered(range(40))
    settle(peers)
    # Its log has zeros written ahead. If it saw the full disk before it had used those up, a recovery would fit there.
    first.pause()
    os.waitpid(first.process.pid, os.WUNTRACED)
    for log in first.data.glob("store-*.log"):
        shell(f"fallocate --dig-holes {log}")
    with first.disk.full():
        first.resume()
        for batch in range(1000, 1400, 20):
            each(lambda n: first.publish(descriptors(n, 300), deadline_ms=1000), range(batch, batch + 20), 20)
            if "is full or failing" in first.log():
                break
        require("is full or failing" in first.log(), "no write has failed")
        kill(dead)
        time.sleep(12)
        done = first.run("recover", "--accept-data-loss")
        assert done.returncode != 0 and "nothing was rebuilt" in done.stderr
        first.stop()
    first.start()
    time.sleep(10)
    first.must("recover", "--accept-data-loss")
    assert until(lambda: first.tally(saved) == {"found": 40}, 40)


@takes_minutes(3)
def test_a_restart_does_not_revive_an_unfinished_recover(site):
    peers = site.found(7)
    *invited, absentee = peers[:3]
    missing = peers[3:]
    saved = peers[0].save_numbered(range(30))
    kill(missing)
    time.sleep(12)
    first_try = absentee.begin("recover", "--accept-data-loss")
    # It has heard them twice after 3 s, and the command takes 6.
    time.sleep(4.5)
    for peer in invited:
        cut(absentee, peer)
    finish(first_try)
    absentee.stop()
    heal()
    time.sleep(35)
    require(invited[0].health() == "unavailable", "the first try has worked")

    # The missing machines have been repaired, so the operator does without the recovery.
    stop(invited)
    start(invited + missing)
    first = invited[0]
    saved |= first.save_numbered(range(30, 90))
    removed = {number: saved.pop(number) for number in range(30)}
    each(first.erase, removed.values())
    time.sleep(5)
    absentee.start()
    time.sleep(20)

    def statuses(ids):
        return Counter(each(lambda image_id: first.get(image_id, deadline_ms=1000).status, ids.values(), 32))

    until(lambda: 503 not in statuses(saved), 30)
    seen = statuses(saved), statuses(removed)
    assert seen == ({200: 60}, {404: 30}), (seen, [peer.health() for peer in peers])
    # Even if the three happen to hold every range, they must still be one network with the others.
    (latest,) = missing[0].save_numbered([100]).values()
    assert first.has(latest)


@takes_minutes(2)
def test_a_restart_does_not_revive_an_invitation(site):
    recoverer, follower, invited, *missing = site.found(7)
    saved = invited.save_numbered(range(30))
    for peer in missing:
        peer.pause()
    time.sleep(12)
    recovery = recoverer.begin("recover", "--accept-data-loss")
    # The invitations go out after 6 s, and the new root once all have replied.
    time.sleep(4.5)
    follower.pause()
    # A round of 3 s or more would be repeated, and then fail before the root is taken.
    time.sleep(3)
    invited.kill()
    follower.resume()
    done = finish(recovery)
    require("the network goes on with the 3 peers" in recoverer.log(), "the recovery has not taken its root")
    stop([recoverer, follower])

    for peer in missing:
        peer.resume()
    invited.start()
    saved |= invited.save_numbered(range(30, 60))
    start([recoverer, follower])
    time.sleep(10)
    saved |= missing[0].save_numbered(range(60, 70))
    assert invited.sure_tally(saved) == {"found": 70}
    assert done.returncode != 0 and "unfinished" in done.stderr and invited.address in done.stderr


@takes_minutes(3)
@pytest.mark.parametrize("seconds", [0, 10])  # The last is the control.
def test_a_recovery_soon_after_a_start_asks_every_running_peer(site, seconds):
    returner, survivor, *dead = peers = site.found(5)
    saved = returner.save_numbered(range(40))
    settle(peers)
    returner.stop()
    newer = site.join(survivor, 2)
    time.sleep(40)
    settle([survivor, *dead, *newer])
    saved |= survivor.save_numbered(range(100, 160))
    # A power cut that three machines do not survive.
    kill([survivor, *dead, *newer])
    start([survivor, *newer])
    time.sleep(10)

    # As in `systemctl start mosaic; mosaic recover …`, on a line with a round trip of 50 ms.
    returner.start("--impair-delay-ms", 50)
    until(returner.status, 5, 0.02)
    time.sleep(seconds)
    if returner.run("recover", "--accept-data-loss").returncode != 0:
        time.sleep(10)
        returner.must("recover", "--accept-data-loss")
    tallies = []

    def is_sure():
        tallies.append(returner.tally(saved))
        return not tallies[-1]["unsure"]

    until(is_sure, 30)
    assert tallies[-1] == {"found": 100}, [peer.status()["health"] for peer in newer]
    assert not any(tally["missing"] for tally in tallies)
