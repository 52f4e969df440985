"""Peers follow their machines to new addresses, also to ones that other peers had."""

import pytest

from local_network import wait_for

from .faults import on_own_lines, shell
from .images import descriptors
from .marks import takes_minutes
from .peers import found, settle, stop
from .timing import until


def found_on_one_port(site, count):
    """As on real machines. Returns once each peer has saved the others' addresses, as its only way to ask them."""
    peers = site.new_peers(count)
    on_own_lines(peers)
    for peer in peers:
        peer.port = peer.http_port = 7100
    settle(found(peers))
    peers[0].save_numbered(range(8))
    least_bytes = 12 + 8 * (count - 1)
    for peer in peers:
        book = peer.data / "addresses"
        wait_for(lambda book=book: book.exists() and book.stat().st_size >= least_bytes, "its addresses")
    return peers


def renumber(peers, new_hosts):
    for machine, host in new_hosts.items():
        shell(f"ip -n m{machine} address flush dev eth0 && ip -n m{machine} address add {host}/24 dev eth0")
        peers[machine].host = peers[machine].http_host = host
    for machine in range(len(peers)):
        shell(f"ip -n m{machine} neigh flush all")
    shell("ip neigh flush all")


@takes_minutes(1)
@pytest.mark.parametrize("count", [4, 5])
@pytest.mark.parametrize("addresses", ["fresh", "swapped"])
def test_two_stopped_peers_come_back_at_other_addresses(site, addresses, count):
    peers = found_on_one_port(site, count)
    stop(moved := peers[1:3])
    hosts = [moved[1].host, moved[0].host] if addresses == "swapped" else ["10.213.0.101", "10.213.0.102"]
    renumber(peers, dict(zip((1, 2), hosts, strict=True)))
    for peer in moved:
        peer.start_with_only("--data", peer.data, "--http", "0.0.0.0:7100")

    def are_back():
        return all(peer.status().get("address") == peer.address and peer.health() == "healthy" for peer in moved)

    assert until(are_back, 120), [(peer.publish(descriptors(99)).status, peer.status()["health"]) for peer in peers]


@takes_minutes(1)
@pytest.mark.parametrize("meanwhile", ["stopped", "running"])
def test_a_peer_follows_its_machine_though_its_http_address_is_gone(site, meanwhile):
    peers = found_on_one_port(site, 4)
    moved, old_host = peers[1], peers[1].host
    if meanwhile == "stopped":
        moved.stop()
    renumber(peers, {1: "10.213.0.101"})
    if meanwhile == "stopped":
        moved.start_with_only("--data", moved.data)

    def is_back():
        listed = peers[0].call("GET", "/v1/peers").body.get("peers", [])
        return moved.address in [one["address"] for one in listed] and peers[0].health() == "healthy"

    assert until(lambda: is_back() or not moved.is_running(), 120) and moved.is_running()
    assert not moved.status(), "HTTP was opened at an address that nobody gave"
    shell(f"ip -n m1 address add {old_host}/24 dev eth0")
    moved.http_host = old_host
    assert until(moved.status, 30)
