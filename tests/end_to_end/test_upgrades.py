"""Real peers of successive releases. `mosaic-later` is this program, made to speak later levels."""

import json
import os
import signal
import subprocess
import time
from contextlib import ExitStack, contextmanager

import pytest

from local_network import PROGRAM, running_network, wait_for

THIS = [PROGRAM]
NEXT = ["env", "MOSAIC_LEVELS_AHEAD=1", PROGRAM.with_name("mosaic-later")]
AFTER_NEXT = ["env", "MOSAIC_LEVELS_AHEAD=2", PROGRAM.with_name("mosaic-later")]
TOO_OLD = 5
IMAGES = 200


class Operator:
    """Restarts a network's peers with other programs, and ends those when its stack closes."""

    def __init__(self, stack):
        self.stack = stack
        self.processes = {}

    def stop(self, peer):
        if process := self.processes.get(peer.name):
            process.terminate()
            process.wait()
        else:
            os.kill(peer.pid, signal.SIGTERM)
            wait_for(lambda: not peer.is_running(), f"{peer.name} to stop")

    def start(self, peer, release):
        with peer.data.with_suffix(".log").open("a") as log:
            process = subprocess.Popen([*release, *peer.command[1:]], stdout=log, stderr=log)
        self.stack.enter_context(process)
        self.stack.callback(process.kill)
        self.processes[peer.name] = process
        return process

    def roll(self, peers, release):
        for peer in peers:
            self.stop(peer)
            self.start(peer, release)
            wait_until_whole(peer)


@contextmanager
def operated_network(size):
    with running_network(size) as network, ExitStack() as stack:
        yield network, Operator(stack)


def status_if_up(peer):
    try:
        return peer.status()
    except ConnectionError:
        return {}


def wait_until_whole(peer):
    def is_whole():
        status = status_if_up(peer)
        return status.get("ready") and status["repairs_in_progress"] == 0

    wait_for(is_whole, f"{peer.name} to serve again", 60)


def last_words(peer):
    return peer.data.with_suffix(".log").read_text().splitlines()[-1]


def open_next_level(peers):
    wait_for(lambda: "obstacle" not in peers[0].ask("upgrade"), "the obstacles to go", 60)
    level = peers[0].ask("upgrade")["level"] + 1
    assert peers[0].ask("upgrade", "--now")["level"] == level
    wait_for(lambda: all(peer.ask("upgrade")["level"] == level for peer in peers), "the level to spread", 5)
    return level


@pytest.mark.needs_prompt_cores
def test_twelve_peers_roll_forward_back_and_forward_under_load(tmp_path):
    with operated_network(12) as (network, operator):
        peers = network.peers
        network.load("preload", "--images", IMAGES)
        mix = ("--images", IMAGES, "--searches", 50, "--publishes", 2, "--removals", 0.5, "--duration", 1000)
        command = (PROGRAM, "load", "--dir", network.folder, *mix, "--out", tmp_path / "run.json", "--json")
        with subprocess.Popen(map(str, command), stdout=subprocess.PIPE) as load:
            try:
                # A quick machine rolls more often, so that there are enough searches to show one failure in 1,000.
                enough_searches_at = time.monotonic() + 30
                while time.monotonic() < enough_searches_at:
                    operator.roll(peers, NEXT)
                    operator.roll(peers, THIS)
                operator.roll(peers, NEXT)
                open_next_level(peers)
                operator.roll(peers[:2], AFTER_NEXT)
            finally:
                load.terminate()
            summary = json.load(load.stdout)
        print(json.dumps({kind: summary[kind] for kind in ("seconds", "search", "publish", "remove")}))
        assert (summary["wrong_answers"], summary["first_problems"]) == (0, [])
        assert summary["search"]["sent"] > 1000
        assert summary["search"]["complete"] >= 0.999 * summary["search"]["sent"]
        assert network.load("verify", "--of-run", tmp_path / "run.json")["checked"]["audited"] > 0
        network.load("verify", "--images", IMAGES)


def test_a_peer_that_is_behind_is_named_and_told_which_version_it_needs():
    with operated_network(5) as (network, operator):
        *others, straggler = network.peers
        assert "none is behind" in others[0].run("upgrade").stdout
        operator.roll(others, NEXT)

        shown = others[0].run("upgrade").stdout
        assert "4 of 5 running holders" in shown
        assert shown.splitlines()[-1].split()[1:3] == [straggler.address, straggler.status()["version"]]
        refusal = others[0].run("upgrade", "--now", check=False)
        assert refusal.returncode == 1 and "5 of the 5" in refusal.stderr

        operator.stop(straggler)
        operator.start(straggler, AFTER_NEXT)
        wait_for(lambda: "too new" in str(status_if_up(straggler).get("health")), "its health to say why", 20)
        assert "such as 99.1.0" in straggler.run("status", check=False).stdout
        operator.stop(straggler)

        level = open_next_level(others)
        operator.stop(others[0])
        # The first is told by the network, and the second by its own folder.
        for peer in (straggler, others[0]):
            assert operator.start(peer, THIS).wait(20) == TOO_OLD
            assert f"speaks level {level}, such as 99.1.0" in last_words(peer)
            operator.start(peer, NEXT)
            wait_until_whole(peer)
            assert peer.ask("upgrade", "--now")["level"] == level
