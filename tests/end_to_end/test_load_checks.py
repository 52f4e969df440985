"""`mosaic load` against a stand-in peer that breaks one promise at a time. It must notice each."""

import json

import pytest
from stand_in import serving

from local_network import mosaic, running_network, wait_for


def load(fault, *options):
    with serving(fault) as url:
        mix = ("--searches", 400, "--publishes", 40, "--removals", 20, "--duration", 1.5, "--run", 1)
        done = mosaic("load", "--peer", url, *mix, "--json", *options, check=False)
    return done.returncode, json.loads(done.stdout)


def test_a_faultless_peer_passes():
    code, summary = load(None, "--verify")
    assert (code, summary["first_problems"]) == (0, [])
    assert min(summary["checked"].values()) > 5


@pytest.mark.parametrize(
    ("fault", "options", "problem"),
    [
        ("forgets publishes", [], "is not top for itself"),
        ("has no index", [], "is not top for itself with one descriptor changed"),
        ("ignores removals", [], "removed image"),
        ("fails removals", [], "got 500"),
        ("hides failed lookups", [], "is partial"),
        ("keeps two copies", ["--verify"], "audits at 2 copies"),
    ],
)
def test_a_broken_promise_fails_the_run(fault, options, problem):
    code, summary = load(fault, *options)
    assert code == 1
    assert summary["wrong_answers"] > 0
    assert problem in summary["first_problems"][0]


def test_a_stall_delays_every_request_that_was_due_during_it():
    """A generator that waited for each answer would see one slow search, and leave it out of the p99."""
    _, summary = load("stalls once")
    assert summary["search"]["p99_ms"] > 400


def test_a_trained_seed_gives_a_network_its_words(tmp_path):
    words = int(mosaic("load", "seed", tmp_path / "seed", "--images", 20, "--split-at", 500).stdout.split()[0])
    assert words > 20 * 300 / 500
    with running_network(3) as network:
        network.peers[0].run("words", "--import", tmp_path / "seed")
        wait_for(lambda: network.peers[1].status()["vocabulary"]["words"] == words, "the seed's words")
