"""An empty folder whose invite leads to nobody, after a restart of all or beside another empty one."""

import shutil

import pytest

from .images import descriptors
from .marks import require
from .peers import found, join, kill, settle, start, stop
from .timing import until


def network(site, count):
    peers = site.found(count)
    saved = peers[0].save_numbered(range(20))
    settle(peers)
    return peers, saved


def assert_serves(peers, saved):
    works = until(lambda: peers[1].publish(descriptors(99), deadline_ms=2000).status == 200, 90, 2)
    assert works, [peer.health() for peer in peers]
    assert peers[1].sure_tally(saved) == {"found": 20}


# Control: the peer that is emptied is not the founder, so the same invite names a running peer.
@pytest.mark.parametrize("emptied", ["founder", "control"])
@pytest.mark.parametrize("count", [3, 5])
def test_a_power_cut_may_cost_one_disk(site, count, emptied):
    """All peers keep the invite that `mosaic init` printed."""
    peers, saved = network(site, count)
    kill(peers)
    shutil.rmtree(peers[0 if emptied == "founder" else -1].data)
    start(peers)
    assert_serves(peers, saved)


@pytest.mark.parametrize("invite", ["first", "control"])
def test_a_member_without_a_backup_is_restored_on_an_empty_folder(site, invite):
    """The founder has left long ago, and peer.conf still has the first invite."""
    (founder, *peers), saved = network(site, 5)
    founder.must("leave")
    settle(peers)
    if invite == "control":
        peers[-1].invite = peers[0].new_invite()
    stop(peers)
    for peer in peers[:-1]:
        shutil.copytree(peer.data, f"{peer.data}.backup")
    start(peers)
    settle(peers)
    stop(peers)
    for peer in peers:
        shutil.rmtree(peer.data)
    for peer in peers[:-1]:
        shutil.copytree(f"{peer.data}.backup", peer.data)
    start(peers)
    require(until(peers[-1].status, 20), "a status")
    assert_serves(peers, saved)


@pytest.mark.parametrize("emptied", [2, 1], ids=["both", "control"])
def test_two_peers_that_lose_their_disks_join_again(site, emptied):
    *founders, first, second, a, b, c = everybody = site.new_peers(8)
    found(founders)
    join(founders[0], [first])
    join(founders[0], [second])
    # It names `first`, and otherwise only peers that will leave.
    second.invite = first.new_invite()
    join(first, [a, b, c])
    settle(everybody)
    for peer in founders:
        peer.must("leave")
    settle([first, second, a, b, c])

    lost = [first, second][:emptied]
    kill(lost)
    for peer in lost:
        shutil.rmtree(peer.data)
    start(lost)
    assert until(lambda: all(peer.status().get("ready") for peer in lost), 90), [p.status()["health"] for p in lost]
