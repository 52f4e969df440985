"""Publishing and searching on networks of real processes."""

import subprocess
import sys

import pytest

from local_network import REPOSITORY, mosaic, running_network


def splits(network):
    return network.peers[0].status()["vocabulary"]["splits"]


def test_demo_finds_every_edited_photograph_and_not_the_removed_one(tmp_path):
    try:
        demo = subprocess.run(
            [sys.executable, REPOSITORY / "scripts/demo.py", "--dir", tmp_path], capture_output=True, text=True
        )
    finally:
        mosaic("cluster", "down", "--dir", tmp_path / "network", check=False)
    assert demo.returncode == 0, demo.stdout + demo.stderr
    assert demo.stdout.count("  found ") >= 10
    assert "it is no longer found" in demo.stdout
    assert "http://127.0.0.1:" in demo.stdout


# By default one wide split may make room for them all.
@pytest.mark.parametrize(("options", "least_splits"), [([], 1), (["--split-at", 30_000], 5)], ids=["default", "low"])
@pytest.mark.takes_minutes(2.5)
@pytest.mark.fills_its_cores
def test_sixteen_peers_take_ten_thousand_images_while_words_split(options, least_splits):
    with running_network(16, options) as network:
        network.load("preload", "--images", 10_000)
        assert splits(network) >= least_splits
        verified = network.load("verify", "--images", 10_000)
        assert verified["checked"] == {"found": 20_000, "gone": 0, "audited": 10_000}


def test_promises_hold_under_a_mixed_load_while_words_split():
    with running_network(6, ["--split-at", 2000]) as network:
        network.load("preload", "--images", 50)
        splits_before = splits(network)
        rates = ("--searches", 60, "--publishes", 20, "--removals", 6)
        summary = network.load("--images", 50, *rates, "--duration", 6, "--run", 1, "--verify")
        assert summary["checked"]["found"] > 50
        assert summary["checked"]["gone"] > 5
        assert summary["recall"]["easy"]["share"] > 0.95
        assert splits(network) > splits_before


def test_promises_hold_when_publishes_go_through_hubs():
    with running_network(6, ["--split-at", 2000, "--hubs-from", 1]) as network:
        network.load("preload", "--images", 50)
        rates = ("--searches", 30, "--publishes", 20, "--removals", 6)
        summary = network.load("--images", 50, *rates, "--duration", 3, "--run", 1, "--verify")
        assert summary["checked"]["found"] > 25
        assert splits(network) > 0
        metrics = [line.split() for peer in network.peers for line in peer.request("GET", "/metrics").body.splitlines()]
        assert sum(float(line[1]) for line in metrics if line[0] == b"mosaic_hub_shares_saved_total") > 0
