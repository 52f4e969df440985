"""Once a publish and a removal that overlap are both answered, the catalogue and GET agree on which came last."""

import time

import pytest

from .faults import cut
from .images import descriptors, id_of
from .marks import require, takes_minutes
from .peers import settle
from .timing import each, together


def seconds_of_disagreement(peer, rows, name):
    began, seconds = time.monotonic(), 0
    while not peer.has(id_of(rows)) and peer.catalogue(name=name) and seconds < 60:
        time.sleep(0.1)
        seconds = round(time.monotonic() - began, 1)
    return seconds


@pytest.mark.parametrize("gives_name", [False, True])
def test_the_catalogue_agrees_with_get_after_a_removal_by_id_overlaps_a_publish(site, gives_name):
    peer, *_ = site.found(4)
    far = site.distant_client(peer, 40)

    def race(n):
        name, rows = f"n{n}", descriptors(n, 20)
        answers = together(
            lambda: far.publish(rows, name=name),
            lambda: peer.remove(id_of(rows), **({"name": name} if gives_name else {})),
            delays=[0, 0.03 + n * 0.004],
        )
        require([answer.status for answer in answers] == [200, 200], answers)
        return seconds_of_disagreement(peer, rows, name)

    wrong = [seconds for seconds in each(race, range(30), 6) if seconds]
    assert not wrong, f"{len(wrong)} of 30 were 404 but in the catalogue, for {wrong} s"


@takes_minutes(2)
def test_the_catalogue_agrees_with_get_on_lossy_lines(site):
    peer, *_ = site.found(4, "--impair-loss", 10)
    far = site.distant_client(peer, 10)

    def race(n):
        name, rows = f"n{n}", descriptors(n, 200)
        answers = together(
            lambda: far.publish(rows, name=name), lambda: peer.remove(id_of(rows)), delays=[0, 0.02 + n % 50 * 0.0012]
        )
        return seconds_of_disagreement(peer, rows, name) if [answer.status for answer in answers] == [200, 200] else 0

    wrong = [seconds for seconds in each(race, range(1500), 8) if seconds]
    require(all(seconds < 60 for seconds in wrong), "the catalogue stays wrong")
    assert not wrong, f"{len(wrong)} of 1500 were 404 but in the catalogue, for {wrong} s"


def test_a_hurried_removal_by_id_passes_beside_a_broken_path(site):
    peers = site.found(5)
    peer = peers[0]
    ids = list(peer.save_numbered(range(20)).values())
    settle(peers)
    cut(peer, peers[1])
    time.sleep(10)
    # These teach the peer its detours.
    require([peer.remove(one).status for one in ids[:10]] == [200] * 10, "patient removals pass")
    assert [peer.remove(one, deadline_ms=1400).status for one in ids[10:]] == [200] * 10
