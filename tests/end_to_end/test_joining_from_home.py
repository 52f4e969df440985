"""`mosaic peer --join INVITE` alone, behind routers that run a real miniupnpd, or none."""

import json
import sys
from pathlib import Path

import numpy as np
import pytest
from internet import HOME_ADDRESS, is_possible

from local_network import PROGRAM, wait_for

pytestmark = pytest.mark.skipif(not is_possible(), reason="network namespaces need root, with the right to make them")

OWN_PORT = {7100: f"{HOME_ADDRESS}:7100"}
# miniupnpd grants whatever time is asked for. This answers NAT-PMP with two seconds, and forwards nothing.
STINGY_ROUTER = """
import socket, struct
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(("192.168.1.1", 5351))
while True:
    request, client = server.recvfrom(12)
    server.sendto(struct.pack("!BBHI4sI", 0, 129, 0, 1, request[4:8], 2), client)
"""


@pytest.fixture
def picture(tmp_path):
    np.save(tmp_path / "picture.npy", np.random.default_rng(1).integers(0, 120, (300, 128), np.uint8))
    return tmp_path / "picture.npy"


def start(machine, *options):
    machine.peer = machine.start(PROGRAM, "peer", *options)


def wait_until_holding(machine, host):
    def holds():
        status = machine.status()
        is_holder = status.get("ready") and not status["client_only"]
        return is_holder and status["reachability"]["reachable"] and status["address"].startswith(f"{host}:")

    wait_for(holds, f"a holder at {host}")


def wait_for_advice(machine, words):
    def is_advised():
        status = machine.status()
        return status.get("ready") and status["client_only"] and words in status["reachability"]["explanation"]

    wait_for(is_advised, f"a client that is told '{words}'")


def seccomp_filters(process):
    return int(Path(f"/proc/{process}/status").read_text().split("Seccomp_filters:")[1].split()[0])


def wait_until_found(machine, picture):
    def is_found():
        answer = json.loads(machine.mosaic("search", picture, "--json").stdout)
        is_complete = answer.get("partial") is False
        assert not is_complete or answer["results"][0]["match"] == "identical"
        return is_complete

    wait_for(is_found, "a complete answer")


@pytest.mark.parametrize(("protocol", "end"), [("upnp", "terminate"), ("natpmp", "kill")])
def test_a_volunteer_gets_a_port_holds_copies_and_gives_the_port_back(internet, picture, protocol, end):
    servers, invite = internet.found(3)
    servers[0].ask("publish", picture)
    home = internet.home(keeps_ports=True)
    home.router.serve_mappings(protocol)
    start(home, "--join", invite)
    wait_until_holding(home, home.router.address)
    assert home.router.mappings() == OWN_PORT
    (mapper,) = Path(f"/proc/{home.peer.pid}/task/{home.peer.pid}/children").read_text().split()
    assert seccomp_filters(mapper) == seccomp_filters(home.peer.pid) + 1
    assert (home.folder / ".local/share/mosaic/data/membership.json").exists()
    wait_for(lambda: home.status()["stored"]["postings"] == 300, "its copy")

    getattr(home.peer, end)()
    home.peer.wait()
    wait_for(lambda: not home.router.mappings(), "the port to be given back")

    internet.renumber(home.router)
    start(home)
    wait_until_holding(home, home.router.address)
    wait_until_found(home, picture)


@pytest.mark.takes_minutes(0.8)
def test_a_holder_asks_again_when_its_router_has_forgotten(internet):
    _, invite = internet.found(3)
    home = internet.home(keeps_ports=True)
    home.router.serve_mappings("upnp")
    start(home, "--join", invite)
    wait_until_holding(home, home.router.address)
    home.router.serve_mappings("upnp")
    wait_for(lambda: home.router.mappings() == OWN_PORT, "a new mapping")
    wait_until_holding(home, home.router.address)


def test_a_mapping_is_renewed_without_a_word_from_other_peers(internet):
    servers, invite = internet.found(3)
    home = internet.home(keeps_ports=True)
    requests = home.count_requests_for_mappings()
    home.router.start(sys.executable, "-c", STINGY_ROUTER)
    start(home, "--join", invite)
    wait_for_advice(home, "your router forwards the port")
    for server in servers:
        server.peer.kill()
        server.peer.wait()
    before = requests()
    wait_for(lambda: requests() >= before + 3, "renewals")


def test_without_help_from_its_router_a_volunteer_is_a_client_until_the_advice_is_followed(internet, picture):
    servers, invite = internet.found(3)
    home = internet.home(keeps_ports=True)
    start(home, "--join", invite)
    advice = (
        f"Strangers cannot reach this peer at {home.router.address}:7100, so it works as a client and serves no "
        f"copies: at your router, turn on UPnP or forward that UDP port to {HOME_ADDRESS}:7100, or else run this peer "
        "with --client-only."
    )
    wait_for_advice(home, advice)
    assert (home.folder / "log").read_text().count(f"warning: {advice}") == 1
    home.ask("publish", picture)
    wait_until_found(home, picture)
    assert len(servers[0].get("/v1/peers")["peers"]) == 3

    home.drop_incoming("udp dport 7100")
    home.router.serve_mappings("upnp")
    wait_for_advice(home, "open UDP port 7100 in this machine's firewall")
    home.run("nft flush ruleset")
    wait_until_holding(home, home.router.address)


def test_only_a_holder_that_has_found_a_router_and_may_ask_it_does(internet):
    _, invite = internet.found(3)
    server, forbidden, client, asking = internet.server(), internet.home(), internet.home(), internet.home()
    # An office whose peers all have private addresses, behind a router that is none of their business.
    founder = internet.home()
    office = [internet.machine_behind(founder.router, f"192.168.1.{host}") for host in (3, 4)]
    server.run("ip route add default via 198.51.100.254")
    quiet = [machine.count_requests_for_mappings() for machine in (server, forbidden, client, founder, *office)]
    asked = asking.count_requests_for_mappings()

    start(server, "--join", invite)
    start(forbidden, "--join", invite, "--no-port-mapping")
    start(client, "--join", invite, "--client-only")
    private_invite = founder.ask("init", "--listen", f"{HOME_ADDRESS}:7100")["invite"]
    for machine in (founder, *office):
        start(machine, "--join", private_invite)
    wait_until_holding(server, server.address)
    wait_until_holding(office[0], "192.168.1.3")
    wait_for_advice(forbidden, "at your router, forward that UDP port")
    client.wait_until_ready()

    start(asking, "--join", invite)
    wait_for(asked, "a request, which shows that they are counted")
    assert [requests() for requests in quiet] == [0] * len(quiet)


@pytest.mark.parametrize("protocol", ["upnp", "natpmp"])
def test_a_second_volunteer_in_one_home_holds_only_if_the_two_can_reach_each_other(internet, protocol):
    servers, invite = internet.found(3)
    first = internet.home(keeps_ports=True)
    router, second = first.router, internet.machine_behind(first.router, "192.168.1.3")
    router.serve_mappings(protocol)
    start(first, "--join", invite)
    wait_until_holding(first, router.address)
    start(second, "--join", invite)
    wait_for_advice(second, "stop the other peer that answers there")

    router.loop_back({"7100": HOME_ADDRESS, "!= 7100": "192.168.1.3"})
    wait_until_holding(second, router.address)
    port = int(second.status()["address"].split(":")[1])
    assert router.mappings() == {**OWN_PORT, port: "192.168.1.3:7100"}
    wait_for(lambda: servers[0].status()["peers"] == 5, "both to be listed")


@pytest.mark.takes_minutes(0.7)
def test_a_holder_that_starts_behind_a_closed_router_is_a_client_until_it_opens(internet, picture):
    """As a laptop that is taken to a hotel and back."""
    servers, invite = internet.found(3)
    servers[0].ask("publish", picture)
    laptop = internet.home(forwarded_port=7100)
    start(laptop, "--join", invite)
    wait_until_holding(laptop, laptop.router.address)
    wait_for(lambda: laptop.status()["stored"]["postings"] == 300, "its copy")
    laptop.peer.terminate()
    laptop.peer.wait()

    laptop.router.forward(None)
    internet.renumber(laptop.router)
    start(laptop)
    wait_for_advice(laptop, f"cannot reach this peer at {laptop.router.address}:7100")
    wait_until_found(laptop, picture)

    laptop.router.forward(7100)
    wait_until_holding(laptop, laptop.router.address)
    wait_for(lambda: servers[0].status()["health"]["copies"] == 4, "a fourth copy")
