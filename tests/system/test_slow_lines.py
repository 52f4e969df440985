"""Long paths and thin lines slow things down, and turn nothing away."""

import heapq
import itertools
import json
import re
import select
import socket
import threading
import time
from collections import Counter
from contextlib import ExitStack
from functools import partial
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest
from end_to_end.proxy import proxying

import mosaic_client

from .images import descriptors, near_copy
from .marks import needs_many_cores, needs_prompt_cores, open_bug, require, takes_minutes
from .peers import command, settle, succeeded, sure, wait_until_ready
from .pictures import picture, save
from .timing import each, meanwhile, steadily, together

# Longer round trips are no overload. They slow the clean-up of removals, but must turn nothing away.


OFFSET = 1000


class Relay:
    """The peers advertise its ports. It loses nothing, and delays a datagram by `delay(from_port, to_port)` seconds."""

    def __init__(self, site, peers):
        self.delay = lambda *_: 0
        self.lines, self.held, self.order = {}, [], itertools.count()
        for peer in peers:
            self.lines[peer.port] = line = site.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            line.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 23)
            line.bind(("127.0.0.1", peer.port + OFFSET))
            peer.options += ["--advertise", f"127.0.0.1:{peer.port + OFFSET}"]
        site.enter_context(meanwhile(self.step))

    def step(self):
        wait = max(0, self.held[0][0] - time.monotonic()) if self.held else 0.05
        for line in select.select(list(self.lines.values()), [], [], wait)[0]:
            data, (_, sender) = line.recvfrom(2048)
            to = line.getsockname()[1] - OFFSET
            heapq.heappush(self.held, (time.monotonic() + self.delay(sender, to), next(self.order), sender, to, data))
        while self.held and self.held[0][0] <= time.monotonic():
            *_, sender, to, data = heapq.heappop(self.held)
            self.lines[sender].sendto(data, ("127.0.0.1", to))


def found_through_relay(site, before=0, *, all_paths=False):
    """Four peers, and a function that sets the delay of the first one's path, or of all paths."""
    far, near, *_ = peers = site.new_peers(4)
    relay = Relay(site, peers)

    def set_delay(seconds):
        relay.delay = lambda *ends: seconds if all_paths or far.port in ends else 0

    set_delay(before)
    init = command("init", "--data", far.data, "--listen", far.address, *far.options, "--peers", 4, "--json")
    for peer in peers:
        peer.invite = json.loads(succeeded(init).stdout)["invite"]
        peer.start()
    wait_until_ready(peers)
    return peers, set_delay


@needs_prompt_cores
@takes_minutes(2)
def test_publishes_pass_after_removals_while_one_peers_path_is_longer(site):
    peers, set_delay = found_through_relay(site)
    near = peers[1]
    ids = list(near.save_numbered(range(100)).values())
    settle(peers)
    time.sleep(3)
    set_delay(0.1)
    time.sleep(2)
    each(near.erase, ids, 16)
    answers = steadily(lambda n: near.publish(descriptors(1000 + n, 10)), 120, per_second=2)
    refused = {n // 2: answer.body["message"][:50] for n, answer in enumerate(answers) if answer.status != 200}
    print(Counter(answer.status for answer in answers), list(refused), set(refused.values()))
    assert not refused


@needs_prompt_cores
@takes_minutes(2)
@pytest.mark.parametrize(
    ("before", "after"),
    [(0, 0.11), (0.11, 0.11), (0, 0.06)],
    ids=["longer", "control_long_from_the_start", "control_a_little_longer"],
)
def test_a_peer_whose_path_has_become_longer_refuses_nothing(site, before, after):
    (far, near, *_), set_delay = found_through_relay(site, before)
    near.save_numbered(range(10))
    time.sleep(5)
    set_delay(after)
    time.sleep(2)
    publishes, searches = together(
        lambda: steadily(lambda n: far.publish(descriptors(1000 + n, 10)).status, 140, per_second=2),
        lambda: steadily(lambda n: far.search(near_copy(n % 10)).status, 70, per_second=1),
    )
    print("publishes", Counter(publishes), "searches", Counter(searches))
    assert set(publishes + searches) == {200}


@needs_prompt_cores
@takes_minutes(2)
@pytest.mark.parametrize(
    ("all_paths", "before", "after"),
    [
        pytest.param(False, 0, 0.135, id="one_longer"),
        pytest.param(True, 0, 0.12, id="all_longer"),
        pytest.param(False, 0.135, 0.135, id="control_one_long_from_the_start"),
        pytest.param(True, 0.12, 0.12, id="control_all_long_from_the_start"),
    ],
)
def test_peers_that_all_publish_refuse_nothing_after_paths_have_grown(site, all_paths, before, after):
    peers, set_delay = found_through_relay(site, before, all_paths=all_paths)
    peers[1].save_numbered(range(10))
    time.sleep(5)
    set_delay(after)
    time.sleep(2)

    def publish(place):
        return steadily(lambda n: peers[place].publish(descriptors(1000 * (place + 1) + n, 10)), 80, per_second=2)

    by_peer = [Counter(answer.status for answer in answers) for answers in each(publish, range(4))]
    print(by_peer)
    assert set(sum(by_peer, Counter())) == {200}


@needs_prompt_cores
@takes_minutes(2)
def test_publishes_pass_beside_renames_while_one_peers_path_is_longer(site):
    peers, set_delay = found_through_relay(site)
    near = peers[1]
    near.save_numbered(range(300))
    settle(peers)
    time.sleep(3)
    set_delay(0.11)
    time.sleep(2)

    def rename(n):
        sure(lambda: near.remove_named(f"n{n}"))
        return near.publish(descriptors(n), name=f"m{n}")

    answers = steadily(rename, 300, per_second=10)
    answers += steadily(lambda n: near.publish(descriptors(1000 + n, 10)), 40, per_second=2)
    assert not Counter(answer.body["message"][:50] for answer in answers if answer.status != 200)


# A peer sends no more than its --max-upload, and a little for heartbeats.


LIMIT = 50_000
HEARTBEATS = 15_000
IP_AND_UDP_HEADERS = 28


def bytes_sent(peer):
    metrics = dict(re.findall(r"^(\w+) (\S+)$", peer.call("GET", "/metrics").body.decode(), re.MULTILINE))
    return float(metrics["mosaic_bytes_sent_total"]) + IP_AND_UDP_HEADERS * float(
        metrics["mosaic_datagrams_sent_total"]
    )


@needs_prompt_cores
@open_bug("confirmations-pass-max-upload", sometimes=True)
def test_searches_keep_to_the_upload_limit(site):
    peers = site.found(4, "--max-upload", LIMIT)
    image = descriptors(1, 10)
    peers[0].save(image)
    began, before = time.monotonic(), [bytes_sent(peer) for peer in peers]
    with ExitStack() as stack:
        answers = [stack.enter_context(meanwhile(partial(peer.search, image), 0.002)) for peer in peers]
        time.sleep(5)
    sent = [bytes_sent(peer) - earlier for peer, earlier in zip(peers, before, strict=True)]
    seconds = time.monotonic() - began
    for_each_search = (sum(sent) - len(peers) * HEARTBEATS * seconds) / sum(map(len, answers))
    print(f"{max(sent) / seconds:.0f} bytes a second at most, and {for_each_search:.0f} for each search")
    require(for_each_search < 2000, "a search costs more than its confirmations")
    assert max(sent) / seconds <= LIMIT + HEARTBEATS


@needs_prompt_cores
@needs_many_cores
@pytest.mark.parametrize(
    ("limited", "dead", "rate"), [(1, 1, 200), (2, 0, 250)], ids=["one_limited_and_one_dead", "two_limited"]
)
def test_limited_voters_that_a_majority_needs_spoil_no_search_at_other_peers(site, limited, dead, rate):
    peers = site.found(4)
    load = ("--images", 200, *(word for peer in peers[:2] for word in ("--peer", peer.url)))
    succeeded(command("load", "preload", *load))
    settle(peers)
    for peer in peers[-limited:]:
        peer.stop()
        peer.start("--max-upload", 100_000)
        settle(peers)
    for peer in peers[2 : 2 + dead]:
        peer.kill()
    time.sleep(4)

    def percent_complete(searches, seconds):
        mix = ("--searches", searches, "--publishes", 0, "--removals", 0, "--duration", seconds)
        return float(re.search(r"search +\d+ +[\d.]+ +([\d.]+)%", command("load", *load, *mix).stdout)[1])

    percent_complete(100, 4)  # The askers learn which holders are quick.
    assert percent_complete(rate, 8) >= 98


# No client gives up on an upload only because it takes long.


TIMEOUT_S = 8
PIECE = 1 << 20
PIECES = 128


class SlowReader(BaseHTTPRequestHandler):
    def do_POST(self):
        for _ in range(PIECES):
            time.sleep(1.5 * TIMEOUT_S / PIECES)
            self.rfile.read(PIECE)
        answer = json.dumps({"results": [], "partial": False, "coverage": 1}).encode()
        self.send_response_only(200)
        self.send_header("Content-Length", len(answer))
        self.end_headers()
        self.wfile.write(answer)


def test_an_upload_may_take_longer_than_the_timeout(monkeypatch):
    monkeypatch.setattr(mosaic_client._connection, "_TIMEOUT_S", TIMEOUT_S)
    with HTTPServer(("127.0.0.1", 0), SlowReader) as server:
        server.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, PIECE)
        threading.Thread(target=server.handle_request, daemon=True).start()
        client = mosaic_client.Client(f"http://127.0.0.1:{server.server_port}", "")
        assert client.search(bytes(PIECE * PIECES)).results == []


def test_a_write_that_the_line_made_late_does_not_use_up_the_patience(site):
    peer, *_ = site.found(3)
    save("scans/a.jpg", picture(1))

    def over_a_slow_line(request):
        # Longer than both the first limit of a write and the patience.
        time.sleep(14 if request.is_write() else 0)
        return request.send_to(peer)

    with proxying(over_a_slow_line) as url:
        done = command("publish", "scans", "--patience", 12, "--peer", url)
    assert (done.returncode, len(peer.catalogue())) == (0, 1)
