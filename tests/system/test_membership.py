"""Founding, joining, moving and leaving."""

import base64
import http.client
import json
import time
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

from local_network import wait_for

from .faults import on_own_lines, shell
from .images import descriptors
from .marks import needs_many_cores, needs_prompt_cores, require, takes_minutes
from .peers import begin_founding, command, found, kill, ranges, running, settle, stop, succeeded, sure
from .pictures import encoded, picture
from .timing import each, meanwhile, until


@takes_minutes(2)
@pytest.mark.parametrize(("count", "deaths"), [(7, 3), (5, 2)])
def test_a_leave_just_after_deaths_costs_no_quorum(site, count, deaths):
    peers = site.found(count)
    saved = peers[0].save_numbered(range(32))
    time.sleep(5)
    settle(peers)
    kill(peers[:deaths])
    time.sleep(2)
    peers[deaths].leave(30)
    time.sleep(20)
    assert until(lambda: peers[-1].health() != "unavailable" and peers[-1].tally(saved) == {"found": 32}, 70)


def test_of_two_leaves_at_once_among_four_each_succeeds_or_is_refused(site):
    for _ in range(3):
        peers = site.found(4)
        peers[0].save_numbered(range(20))
        settle(peers)
        assert set(each(lambda peer: peer.leave(20).status, peers[2:])) <= {200, 403}
        stop(peers)


@needs_many_cores
@takes_minutes(1)
def test_half_of_96_peers_can_leave_at_once(site):
    peers = site.found([f"m{number % 6}" for number in range(96)])
    peers[0].save_numbered(range(20))
    leavers = [peer for peer in peers if peer.machine >= "m3"]
    assert each(lambda peer: peer.leave(45).status, leavers, 48) == [200] * 48


@takes_minutes(3)
def test_a_peer_that_stopped_long_ago_does_not_count_at_the_founding(site):
    founder, trial, second, third = peers = site.new_peers(4)
    init = succeeded(command("init", "--data", founder.data, "--listen", founder.address))
    for peer in peers:
        peer.invite = init.stdout.strip()
    founder.start()
    trial.start()
    wait_for(lambda: founder.status().get("peers") == 2, "the first to join")
    trial.stop()
    time.sleep(60)
    second.start()
    time.sleep(30)
    second.stop()
    second.start()
    third.start()
    assert until(lambda: founder.publish(descriptors(1), deadline_ms=2000).status == 200, 60)


def test_a_repeated_init_leaves_one_steward_after_the_key_was_put_away(site):
    founder, early, late = peers = site.new_peers(3)
    init = ("init", "--data", founder.data, "--listen", founder.address)
    founder.invite = early.invite = late.invite = succeeded(command(*init)).stdout.strip()
    (Path.home() / ".config/mosaic/steward.key").rename("safe.key")
    founder.start()
    early.start()
    first_order = base64.b64decode(json.loads((founder.data / "membership.json").read_text())["first_order"])
    orders = early.data / "orders"
    require(until(lambda: orders.exists() and first_order in orders.read_bytes(), 60), "the order at the early peer")
    founder.stop()
    succeeded(command(*init))
    founder.start()
    late.start()
    settle(peers)
    stewards = each(lambda peer: sure(lambda: peer.call("GET", "/v1/members"))["stewards"], peers)
    assert stewards[0] == stewards[1] == stewards[2]


def test_a_stopped_peer_starts_after_its_machine_got_another_address(site):
    peers = site.new_peers(4)
    for number, peer in enumerate(peers, 1):
        peer.host = f"10.77.0.{number}"
        shell(f"ip address add {peer.host}/32 dev lo")
    *others, moved = found(peers)
    time.sleep(5)
    moved.stop()
    shell(f"ip address add 10.77.0.9/32 dev lo && ip address del {moved.host}/32 dev lo")
    # As on a machine of its own, its packets come from its address.
    for other in others:
        shell(f"ip route replace local {other.host} dev lo src 10.77.0.9 table local")
    moved.start_with_only("--data", moved.data)

    def is_back():
        status = moved.status()
        return status.get("ready") and status["address"].startswith("10.77.0.9:")

    until(lambda: is_back() or not moved.is_running(), 45)
    assert is_back(), moved.log()


@pytest.mark.parametrize("options", [[], ["--reset-options"]])
def test_deleting_the_line_undoes_advertise(site, options):
    invite = site.found(3)[0].new_invite()
    peer, config = site.new_peer(), Path("peer.conf")
    lines = f'data = "{peer.data}"\nlisten = "{peer.address}"\nhttp = "{peer.address}"\njoin = "{invite}"\n'
    config.write_text(lines + f'advertise = "127.0.0.9:{peer.port}"\n')
    wait_for(peer.start_with_only("--config", config).status, "the peer")
    peer.stop()
    config.write_text(lines)
    peer.start_with_only("--config", config, *options)
    assert until(lambda: peer.status().get("ready"), 10)


def test_cluster_up_does_not_take_another_clusters_peers_for_its_own(site):
    first, second = site.folder / "first", site.folder / "second"
    for folder in (first, second):
        site.callback(command, "cluster", "down", "--dir", folder)

    def first_peer():
        file, peer = json.loads((first / "cluster.json").read_text()), site.new_peer()
        peer.http_port, peer.token = int(file["peers"][0]["http"].rsplit(":", 1)[1]), file["token"]
        return peer

    succeeded(command("cluster", "up", "--dir", first, "--peers", 3))
    saved = first_peer().save_numbered(range(1))
    command("cluster", "down", "--dir", first)
    succeeded(command("cluster", "up", "--dir", second, "--peers", 3))
    up = command("cluster", "up", "--dir", first, "--timeout", 30)
    time.sleep(2)
    assert up.returncode != 0 or first_peer().tally(saved) == {"found": 1}


def move_to_three_new_peers(site, old):
    new = site.join(old[0], 3)
    for peer in old:
        settle(running(old + new))
        peer.must("leave")
        peer.process.wait(20)
    return new


@takes_minutes(2)
def test_peers_that_leave_one_by_one_are_not_named_as_gone(site):
    peers = site.found(3)
    for _ in range(12):
        old, peers = {peer.address for peer in peers}, move_to_three_new_peers(site, peers)

        def are_marked_as_left(old=old, peer=peers[0]):
            return all(row["left"] for row in peer.call("GET", "/v1/peers").body["peers"] if row["address"] in old)

        assert until(are_marked_as_left, 35) or peers[0].health() == "healthy"


@takes_minutes(1)
def test_a_restarted_client_finds_a_network_that_has_just_moved(site):
    old = site.found(3)
    ids, client = old[0].save_numbered(range(5)), site.client(old[0])
    # Much news in the directory, as in a network that has run for a while.
    for _ in range(11):
        old[2].stop()
        old[2].start()
        time.sleep(3)
    settle(old)
    move_to_three_new_peers(site, old)
    wait_for(lambda: client.tally(ids) == {"found": 5}, "the client to follow")
    client.stop()
    client.start_with_only("--data", client.data)
    assert until(lambda: client.tally(ids) == {"found": 5}, 30)


@needs_prompt_cores
def test_a_peer_that_leaves_answers_the_requests_that_it_has(site):
    *_, peer = site.found(5)
    file = encoded(picture(1).resize((3000, 2250)), "PNG", compress_level=1)

    def seconds_held_without_an_answer():
        with closing(http.client.HTTPConnection(peer.http_host, peer.http_port, timeout=60)) as connection:
            sent = None
            try:
                connection.request("POST", "/v1/search", file)
                sent = time.monotonic()
                connection.getresponse().read()
            except OSError:
                return time.monotonic() - sent if sent else 0
            return 0

    with ExitStack() as stack:
        clients = [stack.enter_context(meanwhile(seconds_held_without_an_answer, 0.001)) for _ in range(6)]
        time.sleep(1)
        peer.must("leave")
    assert max(map(max, clients)) <= 0.1


def test_a_hash_in_single_quotes_is_kept_or_refused(site):
    invite = site.found(3)[0].new_invite()
    peer, wanted, config = site.new_peer(), site.folder / "disk#2/mosaic", Path("peer.conf")
    config.write_text(f"data = '{wanted}'\nlisten = '{peer.address}'\nhttp = '{peer.address}'\njoin = '{invite}'\n")
    peer.start_with_only("--config", config)
    wait_for(lambda: not peer.is_running() or peer.status().get("ready"), "a start or an exit")
    assert not peer.is_running() or (wanted / "membership.json").exists()


# Peers follow their machines to new addresses, also to ones that other peers had.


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


# No size of network makes a message too large. Each test needs 4 GB of memory.


@needs_many_cores
@takes_minutes(4)
def test_a_peer_that_wakes_among_366_aborts_nobody(site):
    peers = site.found([f"m{number % 4}" for number in range(364)])
    lone = site.join(peers[0], 2)
    everything = len(ranges(peers))

    def shared_ranges():
        return set.intersection(*({view["range"] for view in peer.status(detail=True)["ranges"]} for peer in lone))

    until(lambda: len(shared_ranges()) > 0.9 * everything, 120, pause=8)
    settle(site.peers)
    lone[0].pause()
    time.sleep(45)
    lone[0].resume()
    time.sleep(15)
    assert set(site.peers) - set(running(site.peers)) == set()


@needs_many_cores
@takes_minutes(1)
def test_a_founder_that_is_alone_on_its_machine_founds_a_network_of_367(site):
    peers = site.new_peers(["laptop"] + [f"m{number % 6}" for number in range(366)])
    begin_founding(peers)
    are_ready = until(lambda: running(peers) != peers or all(peer.status().get("ready") for peer in peers), 120, 1)
    assert set(peers) - set(running(peers)) == set()
    assert are_ready
