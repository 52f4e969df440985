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


def only_ipv6(internet, home, servers):
    internet.give_ipv6(home, servers)
    home.run("ip -4 address flush dev eth0")


def only_tcp(_internet, home, _servers):
    home.router.block_udp()


def wait_until_told(machine, words):
    def is_told():
        status = machine.status()
        return status.get("ready") and status["client_only"] and words in status["reachability"]["explanation"]

    wait_for(is_told, f"a client that is told '{words}'")


@pytest.mark.parametrize(("confine", "way"), [(only_ipv6, "IPv6"), (only_tcp, "TCP")])
def test_a_newcomer_without_udp_over_ipv4_asks_through_one_relay_after_another(internet, picture, confine, way):
    servers, home = [internet.server() for _ in range(4)], internet.home()
    confine(internet, home, servers)
    _, invite = internet.found(servers)
    # Only a relay gets through to this one.
    holder = internet.home(forwarded_port=7100)
    holder.start_peer("--join", invite)
    home.start_peer("--join", invite)
    wait_until_told(home, f"only over {way}")
    wait_for(lambda: home.status()["peers"] == 5, "all holders")
    home.ask("publish", picture)
    assert finds(home, picture)
    assert all(peer["answered"] for peer in home.get("/v1/peers")["peers"])

    first = relay_of(home, servers)
    first.peer.kill()
    wait_for(lambda: relay_of(home, servers) not in (first, None), "another relay")
    assert finds(home, picture)


@pytest.mark.parametrize("confine", [only_ipv6, only_tcp])
def test_a_guest_without_udp_over_ipv4_redeems_an_invite_from_a_home(internet, picture, confine):
    servers, home = [internet.server() for _ in range(3)], internet.home()
    confine(internet, home, servers)
    _, invite = internet.found(servers)
    servers[0].ask("publish", picture)
    sponsor, key = internet.home(forwarded_port=7100), servers[0].folder / ".config/mosaic/steward.key"
    sponsor.start_peer("--join", invite)
    wait_for(lambda: sponsor.status().get("ready"), "the sponsor")
    home.start_peer("--join", sponsor.ask("invite", "--role", "search", "--steward-key", key)["invite"])
    home.wait_until_ready()
    assert finds(home, picture)
    assert relay_of(home, servers)


@pytest.mark.takes_minutes(0.6)
def test_a_holder_whose_router_is_full_stands_by_and_says_why(internet, tmp_path, picture):
    servers, invite = found_wide(internet, tmp_path, 20)
    servers[0].ask("publish", picture)
    home = internet.home(forwarded_port=7100)
    home.start_peer("--join", invite)
    home.wait_until_ready()
    wait_for(lambda: any(one["role"] == "serving" for one in home.get("/v1/status?detail=true")["ranges"]), "a range")
    home.router.limit_flows(12)
    wait_until_told(home, "its table has no room")
    assert all(finds(server, picture) for server in servers[:3])
