"""Only a peer that strangers can reach holds copies."""

import time

import numpy as np
import pytest
from internet import is_possible
from system.marks import open_bug, require

from local_network import wait_for

pytestmark = pytest.mark.skipif(not is_possible(), reason="network namespaces need root, with the right to make them")

# The longest pause between two checks, and the time for which they must fail.
SECONDS_TO_A_VERDICT = 45 + 30 + 10


@pytest.fixture
def picture(tmp_path):
    np.save(tmp_path / "picture.npy", np.random.default_rng(1).integers(0, 120, (300, 128), np.uint8))
    return tmp_path / "picture.npy"


def volunteer(home, invite):
    home.start_peer("--join", invite, "--listen", "0.0.0.0:7100", "--advertise", f"{home.router.address}:7100")


def wait_until_standing_by(home):
    def stands_by():
        status = home.status()
        return status.get("client_only") and status["ready"]

    wait_for(stands_by, "the peer to work as a client", 150)
    status = home.status()
    assert status["reachability"]["reachable"] is False
    assert "forward that UDP port to 192.168.1.2:7100" in status["reachability"]["explanation"]
    assert status["health"]["state"] == "degraded"
    assert status["reachability"]["explanation"] in status["health"]["reasons"]


def wait_for_copies(server, copies, peers):
    def is_so():
        status = server.status()
        return (status["health"]["state"], status["health"]["copies"], status["peers"]) == ("healthy", copies, peers)

    wait_for(is_so, f"{copies} copies among {peers} peers")


def expect_found(machine, picture):
    answer = machine.ask("search", picture)
    assert not answer["partial"] and answer["results"][0]["match"] == "identical"


@pytest.mark.parametrize("trusts_whole_hosts", [False, True])
def test_a_peer_holds_nothing_until_its_port_is_forwarded(internet, picture, trusts_whole_hosts):
    servers, invite = internet.found(3)
    home = internet.home(keeps_ports=True)
    if trusts_whole_hosts:
        home.router.let_in_hosts_called_from(7100)
    volunteer(home, invite)
    wait_until_standing_by(home)
    home.ask("publish", picture)
    expect_found(home, picture)
    assert len(servers[0].get("/v1/peers")["peers"]) == 3, "it was listed for a while"

    home.router.forward(7100)
    wait_for_copies(servers[0], 4, peers=4)
    assert home.status()["reachability"]["reachable"]
    assert home.status()["stored"]["postings"] == 300


def test_a_network_is_not_founded_on_peers_that_strangers_cannot_reach(internet):
    founder, homes = internet.server(), [internet.home(keeps_ports=True) for _ in range(2)]
    invite = founder.ask("init", "--data", founder.folder / "data", "--listen", f"{founder.address}:7100")["invite"]
    for home in homes:
        volunteer(home, invite)
        wait_for(home.status, "the peer to listen")
    founder.start_peer()
    wait_for(lambda: all(home.status().get("client_only") for home in homes), "their verdicts", 60)
    assert founder.status()["state"].endswith("1 so far")

    for home in homes:
        home.router.forward(7100)
    wait_for_copies(founder, 3, peers=3)


@pytest.mark.parametrize("keeps_ports", [True, False])
@pytest.mark.takes_minutes(1.5)
def test_a_holder_whose_forwarding_ends_hands_over_its_copies(internet, picture, keeps_ports):
    servers, invite = internet.found(4)
    servers[0].ask("publish", picture)
    home = internet.home(forwarded_port=7100, keeps_ports=keeps_ports)
    volunteer(home, invite)
    home.wait_until_ready()
    wait_for(lambda: all(peer.get("ranges") for peer in home.get("/v1/peers")["peers"]), "every peer to hold ranges")

    # The router goes on letting in the peers that it knows.
    home.router.forward(None)
    wait_until_standing_by(home)
    wait_for_copies(servers[0], 4, peers=4)
    assert servers[0].ask("audit", picture)["min_copies"] == 4
    expect_found(home, picture)

    home.peer.terminate()
    home.peer.wait()
    volunteer(home, invite)
    wait_for(lambda: home.status().get("client_only"), "a newcomer's quick verdict", 25)
    assert servers[0].status()["peers"] == 4
    wait_for(lambda: home.status()["stored"]["postings"] == 0, "its folder to be empty", 20)


@pytest.mark.takes_minutes(1.5)
def test_one_of_three_whose_forwarding_ends_keeps_serving_but_counts_as_no_copy(internet, picture):
    founder, other, home = internet.server(), internet.server(), internet.home(forwarded_port=7100, keeps_ports=True)
    invite = founder.ask("init", "--data", founder.folder / "data", "--listen", f"{founder.address}:7100")["invite"]
    founder.start_peer()
    other.start_peer("--join", invite, "--listen", f"{other.address}:7100")
    volunteer(home, invite)
    founder.wait_until_ready()
    wait_for_copies(founder, 3, peers=3)

    home.router.forward(None)
    wait_for(lambda: founder.status()["health"]["copies"] == 2, "the count to leave it out")
    health = founder.status()["health"]
    assert health["state"] == "degraded" and f"{home.router.address}:7100" in " ".join(health["reasons"])
    assert "at least 3 peers" in home.status()["reachability"]["explanation"]
    founder.ask("publish", picture)
    expect_found(other, picture)

    home.router.forward(7100)
    wait_for_copies(founder, 3, peers=3)


@open_bug("closed-port-counts-as-a-copy")
def test_a_holder_counts_as_no_copy_once_its_forwarding_has_ended(internet):
    founder, other, home = internet.server(), internet.server(), internet.home(forwarded_port=7100, keeps_ports=True)
    invite = founder.ask("init", "--data", founder.folder / "data", "--listen", f"{founder.address}:7100")["invite"]
    founder.start_peer()
    other.start_peer("--join", invite, "--listen", f"{other.address}:7100")
    volunteer(home, invite)
    founder.wait_until_ready()
    wait_for_copies(founder, 3, peers=3)

    home.router.forward(None)
    counts = []
    for _ in range(10):
        time.sleep(1)
        counts.append(founder.status()["health"]["copies"])
    require(min(counts) >= 2, counts)
    assert counts == [2] * 10


@pytest.mark.takes_minutes(1.6)
def test_no_peer_takes_a_partition_or_a_lossy_line_for_a_closed_port(internet, picture):
    servers, _ = internet.found(7)
    servers[0].ask("publish", picture)
    cut_off, lossy = servers[-2:]
    cut_off.drop_incoming("")
    lossy.drop_incoming("numgen random mod 100 < 50")
    time.sleep(SECONDS_TO_A_VERDICT)
    for server in (cut_off, lossy):
        server.run("nft flush ruleset")

    wait_for(lambda: all(server.status()["peers"] == 7 for server in servers), "all to be listed")
    for server in servers:
        assert "stopping" not in (server.folder / "log").read_text()


def test_an_emptied_peer_whose_invite_leads_nowhere_is_tested_by_those_who_call_it(internet):
    servers, invite = internet.found(5)
    founder, emptied = servers[:2]
    for server in (founder, emptied):
        server.peer.kill()
        server.peer.wait()
    emptied.run(f"rm -r {emptied.folder}/data")
    emptied.start_peer("--listen", f"{emptied.address}:7100", "--join", invite)
    emptied.wait_until_ready()
    assert not emptied.status()["client_only"]
