"""The read-back against made-up peers, on a clock that only their answers advance."""

import threading

import pytest

from .client import Endpoint
from .read_back import read_back
from .record import Call
from .sweep import EVENTUALLY_S, THREADS, sweep

PEERS = [Endpoint(name) for name in "pqrst"]
RESTORED = (200, {"min_copies": 4, "min_machines": 4})
THREE_COPIES = (200, {"min_copies": 3, "min_machines": 3})
NOT_FOUND = (404, {})
BUSY = (503, {})
COMPLETE = (200, {"partial": False})
PARTIAL = (200, {"partial": True})
LATE = 300  # When an image's turn comes in a slow sweep.


class Peers:
    """Each request takes a second. `audit` and `search` give the answer for a time and a peer."""

    def __init__(self, audit=lambda time, peer: RESTORED, search=lambda time, peer: COMPLETE):
        self.in_doubt = set()
        self.time = 0
        self.auditors = set()
        self._audit, self._search = audit, search

    def audit(self, at, number):
        self.auditors.add(at)
        return self._answer(self._audit, at)

    def search(self, at, number, one_changed):
        return self._answer(self._search, at)

    def _answer(self, rule, at):
        self.time += 1
        return Call("", self.time - 1, self.time, *rule(self.time - 1, at.address))

    def pass_read_back(self, first_asked_at):
        def wait():
            self.time = first_asked_at
            yield from read_back(self, PEERS, len(PEERS), 0)

        return not sweep({0: wait()}, lambda: self.time, pause_s=0)


def wrong_until(end, wrong, right=RESTORED):
    return lambda time, peer: wrong if time < end else right


@pytest.mark.parametrize("wrong", [BUSY, THREE_COPIES])
@pytest.mark.parametrize("first_asked_at", [0, 100])
def test_an_image_must_be_whole_when_the_limit_has_passed_however_late_it_was_first_asked(wrong, first_asked_at):
    assert Peers(wrong_until(EVENTUALLY_S - 40, wrong)).pass_read_back(first_asked_at)
    assert not Peers(wrong_until(EVENTUALLY_S + 1, wrong)).pass_read_back(first_asked_at)


def test_after_the_limit_a_refusal_fails_at_once():
    assert Peers().pass_read_back(LATE)
    assert not Peers(wrong_until(LATE + 1, BUSY)).pass_read_back(LATE)
    assert not Peers(search=wrong_until(LATE + 2, PARTIAL, COMPLETE)).pass_read_back(LATE)


def test_after_the_limit_a_missing_copy_fails_at_once():
    assert not Peers(wrong_until(LATE + 1, THREE_COPIES)).pass_read_back(LATE)


@pytest.mark.parametrize("first_asked_at", [0, LATE])
def test_short_refusals_must_come_to_an_end(first_asked_at):
    assert not Peers(lambda time, peer: RESTORED if time % 10 else BUSY).pass_read_back(first_asked_at)


def test_after_a_refusal_every_peer_must_answer_and_agree():
    peers = Peers(wrong_until(1, BUSY))
    assert peers.pass_read_back(0) and peers.auditors == set(PEERS)
    for at_q in (BUSY, NOT_FOUND):
        rule = lambda time, peer, at_q=at_q: BUSY if time == 0 else at_q if peer == "q" else RESTORED  # noqa: E731
        assert not Peers(rule).pass_read_back(0)


def test_a_setback_is_followed_up_while_the_first_tries_are_stuck():
    followed_up = threading.Event()

    def troubled():
        yield
        followed_up.set()

    def stuck():
        assert followed_up.wait(EVENTUALLY_S)
        yield from ()

    assert not sweep(dict(enumerate([troubled(), *(stuck() for _ in range(2 * THREADS))])), lambda: 0, pause_s=0)
