"""`mosaic load` against a stand-in peer that breaks one promise at a time. It must notice each."""

import json
import subprocess

import pytest
from stand_in import serving

from local_network import PROGRAM, mosaic, running_network, wait_for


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


def test_a_complete_answer_without_the_famous_picture_fails_the_run():
    code, summary = load(None, "--famous", 20)
    assert code == 1
    assert "among its copies" in summary["first_problems"][0]


def test_a_takedown_that_leaves_an_image_fails_its_check():
    with serving("ignores removals") as url:
        mosaic("load", "preload", "--peer", url, "--images", 4)
        done = mosaic("load", "takedown", "--peer", url, "--images", 4, "--verify", check=False)
    assert done.returncode == 1
    assert "removed image" in done.stdout


def test_a_crowd_is_published_searched_and_taken_down():
    def search_for_famous():
        rates = ("--famous", 10, "--searches", 0, "--publishes", 0, "--removals", 0)
        summary = network.load(*rates, "--duration", 2, "--run", 1)
        assert summary["checked"]["found"] > 0
        return summary["peers"]["records_per_search"]

    images = ("--images", 20, "--sharing", 0.5)
    with running_network(3) as network:
        network.load("preload", *images)
        assert network.load("crowd", "--copies", 40)["publish"]["complete"] == 41
        assert 20 < search_for_famous() <= 30
        assert network.load("takedown", "--copies", 40, "--verify")["checked"]["gone"] == 40
        assert network.load("takedown", *images, "--from", 15, "--verify")["checked"]["gone"] == 5
        assert network.load("verify", "--images", 15, "--sharing", 0.5)["checked"]["audited"] == 15
        wait_for(lambda: network.peers[0].status()["stored"]["postings"] == 16 * 300, "the clean-up")
        assert search_for_famous() < 5


def generator(url, report):
    """A run that outlasts any test."""
    mix = ("--searches", 20, "--publishes", 40, "--removals", 10, "--duration", 100_000, "--out", report)
    return subprocess.Popen([PROGRAM, *map(str, ("load", "--peer", url, *mix))], stdout=subprocess.DEVNULL)


def merged(report):
    return json.loads(mosaic("load", "merge", report, "--json").stdout)


def test_a_run_saves_its_report_as_it_goes_and_its_images_when_it_is_stopped(tmp_path):
    report = tmp_path / "report.json"
    with serving(None) as url, serving(None) as empty_url:
        running = generator(url, report)
        try:
            wait_for(lambda: report.exists() and merged(report)["remove"]["complete"] > 20, "a report on the way")
        finally:
            running.terminate()
        assert running.wait() == 1
        images = json.loads(report.read_text())
        assert images["published"]
        checked = json.loads(mosaic("load", "verify", "--peer", url, "--of-run", report, "--json").stdout)["checked"]
        assert (checked["audited"], checked["gone"]) == (len(images["published"]), len(images["removed"]))
        forgetful = mosaic("load", "verify", "--peer", empty_url, "--of-run", report, check=False)
        assert forgetful.returncode == 1
        assert "is not top for itself" in forgetful.stdout

        report.write_text(json.dumps(images | {"published": [], "removed": images["published"]}))
        assert "removed image" in mosaic("load", "verify", "--peer", url, "--of-run", report, check=False).stdout


def test_a_preload_keeps_below_its_rate():
    with serving(None) as url:
        summary = json.loads(mosaic("load", "preload", "--peer", url, "--images", 12, "--rate", 10, "--json").stdout)
    assert summary["publish"]["complete"] == 12
    assert summary["seconds"] >= 1.1
