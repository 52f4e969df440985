"""Networks of four, in which every vote counts."""

import shutil
import time

import pytest

from .images import descriptors
from .marks import open_bug, require, takes_minutes
from .peers import kill, settle, start, stop, wait_until_ready
from .timing import each, until


@takes_minutes(2)
@pytest.mark.parametrize("seconds", [35, pytest.param(60, marks=open_bug("second-of-four-stops"))])
def test_three_of_four_take_writes_whichever_was_off(site, seconds):
    first, _, third, fourth = site.found(4)
    saved = first.save_numbered(range(20))
    fourth.stop()
    time.sleep(seconds)
    third.stop()
    fourth.start()
    assert until(lambda: first.publish(descriptors(100), deadline_ms=3000).status == 200, 30)
    require(first.sure_tally(saved) == {"found": 20}, "images are lost")


@takes_minutes(3)
def test_a_recovery_loses_nothing_after_two_of_four_have_died_in_turn(site):
    first, second, third, fourth = site.found(4)
    fourth.kill()
    time.sleep(60)
    saved = first.save_numbered(range(20))
    third.kill()
    assert until(lambda: "has lost its quorum" in first.run("status").stdout, 60, pause=1)
    newcomer = site.new_peer()
    newcomer.invite = first.new_invite()
    newcomer.start()
    time.sleep(10)
    second.must("recover", "--accept-data-loss")
    assert until(lambda: newcomer.publish(descriptors(100), deadline_ms=3000).status == 200, 60)
    assert newcomer.sure_tally(saved) == {"found": 20}


@takes_minutes(3)
@open_bug("second-of-four-stops")
def test_a_newcomer_restores_writes_after_two_of_four_have_died_in_turn(site):
    first, _, third, fourth = site.found(4)
    fourth.kill()
    time.sleep(60)
    saved = first.save_numbered(range(20))
    newcomer = site.new_peer()
    newcomer.invite = first.new_invite()
    third.kill()
    newcomer.start()
    takes_writes = until(lambda: first.publish(descriptors(100), deadline_ms=3000).status == 200, 60)
    require(takes_writes or "has lost its quorum" in first.run("status").stdout, "writes wait for another reason")
    assert takes_writes
    require(first.sure_tally(saved) == {"found": 20}, "images are lost")


def put_back(peers):
    for peer in peers:
        shutil.rmtree(peer.data)
        shutil.copytree(f"{peer.data}.backup", peer.data)


@takes_minutes(1)
def test_a_restore_is_not_undone_by_a_member_that_it_missed(site):
    peers = site.found(4)
    saved = peers[0].save_numbered(range(30))
    stop(peers)
    for peer in peers:
        shutil.copytree(peer.data, f"{peer.data}.backup")
    start(peers)
    wait_until_ready(peers)
    # The mistake that the restore is to undo.
    each(peers[0].erase, saved.values())

    stop(peers)
    missed, restored = peers[:1], peers[1:]
    put_back(restored)
    start(peers)
    was_told = until(lambda: "has a later past" in str(restored[0].status()), 20)

    stop(missed)
    put_back(missed)
    start(missed)
    wait_until_ready(peers)
    tally = peers[0].sure_tally(saved)
    require(tally["missing"] or not tally["unsure"], "searches stay busy")
    assert tally == {"found": 30}
    require(was_told, "the health does not name the later past")


@takes_minutes(2)
@pytest.mark.parametrize("folder", ["empty", "old"])
def test_two_of_four_rejoin_after_a_restart_of_all(site, folder):
    peers = site.found(4)
    first, lost = peers[0], peers[2:]
    saved = first.save_numbered(range(20))
    # About every second try meets the bug.
    for attempt in range(6):
        stop(peers)
        for peer in lost:
            shutil.rmtree(f"{peer.data}.backup", ignore_errors=True)
            shutil.copytree(peer.data, f"{peer.data}.backup")
        start(peers)
        wait_until_ready(peers)
        settle(peers)

        kill(lost)
        for peer in lost:
            shutil.rmtree(peer.data)
            if folder == "old":
                shutil.copytree(f"{peer.data}.backup", peer.data)
        time.sleep(8)
        start(lost)
        assert until(lambda n=100 + attempt: first.publish(descriptors(n), deadline_ms=2000).status == 200, 60)
        settle(peers)
    assert first.sure_tally(saved) == {"found": 20}
