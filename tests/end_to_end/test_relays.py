"""Clients that cannot call every peer themselves, with default settings."""

import math

import numpy as np
import pytest
from household import household
from internet import is_possible

from local_network import wait_for

pytestmark = pytest.mark.skipif(not is_possible(), reason="network namespaces need root, with the right to make them")


@pytest.fixture
def picture(tmp_path):
    np.save(tmp_path / "picture.npy", np.random.default_rng(1).integers(0, 120, (300, 128), np.uint8))
    return tmp_path / "picture.npy"


def found_wide(internet, tmp_path, peers, *more):
    """A network in which a publish or a search calls most peers."""
    servers, invite = internet.found([*internet.farm([f"198.18.{n}.1" for n in range(peers)]), *more])
    servers[0].mosaic("load", "seed", tmp_path / "words", "--images", 40, "--for-peers", 48).check_returncode()
    servers[0].mosaic("words", "--import", tmp_path / "words").check_returncode()
    return servers, invite


def finds(machine, picture):
    answer = machine.ask("search", picture)
    return not answer["partial"] and answer["results"][0]["match"] == "identical"


def relay_of(client, servers):
    return next((server for server in servers if client.status()["relay"] == f"{server.address}:7100"), None)


def test_a_client_leaves_room_in_a_small_table_of_flows_also_when_its_relay_dies(internet, tmp_path, picture):
    servers, invite = found_wide(internet, tmp_path, 24)
    home = internet.home()
    home.router.limit_flows(20)
    home.start_peer("--join", invite, "--client-only")
    home.wait_until_ready()
    with household(internet, home, every_s=2) as waits:
        home.ask("publish", picture)
        assert all(finds(home, picture) for _ in range(10))
        first = relay_of(home, servers)
        first.peer.kill()
        wait_for(lambda: relay_of(home, servers) not in (first, None), "another relay")
        assert all(finds(home, picture) for _ in range(10))
        wait_for(lambda: len(waits) >= 2, "the household's flows")
    assert math.inf not in waits
