"""No request takes a peer down, or holds up other clients, with or without a token."""

import fcntl
import http.client
import itertools
import json
import select
import socket
import struct
import termios
import threading
import time
from collections import Counter
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path

import pytest

from . import vocabularies
from .faults import on_own_disks
from .images import descriptors, id_of, near_copy
from .marks import needs_many_cores, needs_prompt_cores, require, takes_minutes
from .peers import (
    Answer,
    calm_down,
    command,
    finish,
    found,
    running,
    settle,
    start,
    start_command,
    stop,
    succeeded,
    sure,
    wait_until_ready,
)
from .pictures import detailed, encoded
from .timing import meanwhile, steadily, timed, together, until
from .vocabularies import FIRST_WORD, merge


def connect(peer):
    connection = peer.site.enter_context(socket.create_connection((peer.http_host, peer.http_port), timeout=60))
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection


def raw_search(body):
    return b"POST /v1/search HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n" % len(body) + body


def peak_mib(peer):
    lines = Path(f"/proc/{peer.process.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("VmHWM:")) // 1024


def test_headers_that_arrive_line_by_line_count_against_the_limit(site):
    peer, *_ = site.found(3)
    before, connection = peak_mib(peer), connect(peer)
    # As much as the peer reads at once: whole lines, and the first letter of the next.
    piece = b": xx\r\n" + b"a:\r\n" * 510 + b"a"

    def is_answered():
        return select.select([connection], [], [], 0)[0]

    connection.sendall(b"GET /v1/status HTTP/1.1\r\nHost: localhost\r\na")
    time.sleep(0.3)
    status_line = b""
    with suppress(OSError):
        for _ in range((60 << 20) // (4 * len(piece))):
            if is_answered():
                break
            connection.sendall(4 * piece)
            while any(fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4))) and not is_answered():
                time.sleep(0)
        else:
            connection.sendall(b": end\r\n\r\n")
        status_line = connection.recv(100).split(b"\r\n")[0]
    assert b" 200 " not in status_line
    assert peak_mib(peer) - before <= 100


def test_an_array_with_a_huge_header_holds_up_nobody(site):
    peer, *_ = site.found(5)
    peer.save(descriptors(1))
    header = b"{'descr':'|u1','fortran_order':False,'shape':(" + b"1," * (125 << 20) + b")}"
    body = b"\x93NUMPY\x02\x00" + struct.pack("<I", len(header)) + header
    with meanwhile(lambda: timed(lambda: peer.search(descriptors(1)))[0], pause=0.05) as seconds:
        peer.search(body, anonymous=True, timeout=200)
        time.sleep(1)
    assert max(seconds) <= 3
    assert peak_mib(peer) <= 1000


def test_150_unread_exports_of_the_vocabulary_hold_up_nobody(site):
    peers = site.found(4)
    peer = peers[0]
    sure(lambda: peer.call("POST", "/v1/vocabulary", vocabularies.file_of(vocabularies.four_way_splits(20_000))))
    calm_down(peers)
    before = peak_mib(peer)
    for _ in range(150):
        connect(peer).sendall(b"GET /v1/vocabulary HTTP/1.1\r\nHost: localhost\r\n\r\n")
    waited, _ = timed(lambda: peer.call("GET", "/v1/status"))
    time.sleep(3)
    assert peak_mib(peer) - before <= 640
    assert waited <= 3


@needs_prompt_cores
def test_a_client_that_pipelines_does_not_make_an_idle_peer_busy(site):
    peer, *_ = site.found(5)
    peer.save(descriptors(1))
    request, connection, seeds = raw_search(encoded(detailed(1))), connect(peer), itertools.count(100)
    answers = connection.makefile("rb")

    def ten_searches():
        threading.Thread(target=connection.sendall, args=(request * 10,)).start()
        for _ in range(10):
            answers.readline()
            head = dict(line.lower().split(b":", 1) for line in iter(answers.readline, b"\r\n"))
            answers.read(int(head[b"content-length"]))

    cpu_before = peer.status()["process"]["cpu_seconds"]
    with (
        meanwhile(ten_searches),
        meanwhile(lambda: peer.search(descriptors(1)).status, pause=0.1) as searches,
        meanwhile(lambda: peer.publish(descriptors(next(seeds), 20)).status, pause=0.5) as publishes,
    ):
        time.sleep(15)
        require(peer.status()["process"]["cpu_seconds"] - cpu_before < 15 / 2, "the peer was not idle")
    assert searches.count(503) <= len(searches) / 10
    assert publishes.count(503) <= len(publishes) / 2


@pytest.mark.parametrize(
    ("path", "most"),
    [(f"/v1/images/{'0' * 32}/audit", 96), ("/v1/listings", 128), ("/v1/peers", 32), ("/v1/words", 32)],
)
def test_requests_past_a_routes_limit_are_refused(site, path, most):
    peer, *_ = site.found(3)
    # Each request then lasts long enough for all to be under way at once.
    distant = site.distant_client(peer, 700)
    sure(partial(distant.call, "GET", "/v1/peers"))
    connections = [connect(distant) for _ in range(most + 5)]
    for connection in connections:
        connection.sendall(f"GET {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n".encode())
    answers = [connection.makefile("rb").read() for connection in connections]
    assert sum(b"as many such requests as it can" in answer for answer in answers) == 5
    assert "as many such" not in str(distant.call("GET", path).body)


def test_a_replacement_names_at_most_256_images(site):
    peer, *_ = site.found(3)
    ids = [f"{number:032x}" for number in range(1, 258)]
    assert peer.publish(descriptors(1), name="a", replaces=",".join(ids)).status == 400
    assert sure(lambda: peer.publish(descriptors(1), name="a", replaces=",".join(ids[:256])))["replaced"] == 0


@takes_minutes(2)
def test_slow_pictures_of_a_client_that_has_gone_are_not_read(site):
    peer, *_ = site.found(3)
    one_black_pixel = b"," + struct.pack("<4HB", 0, 0, 1, 1, 0) + b"\x02\x02\x44\x01\x00"
    animation = b"GIF89a" + struct.pack("<2H3B", 2000, 2000, 0x80, 0, 0) + bytes(6) + one_black_pixel * 3000 + b";"
    for _ in range(6):
        with connect(peer) as connection:
            connection.sendall(raw_search(animation))
    time.sleep(1)
    # The two pictures that were being read may use up their 60 s.
    assert until(lambda: peer.search(encoded(detailed(1)), timeout=75).status == 200, 65)


@takes_minutes(1)
def test_a_peer_whose_disk_stalls_still_answers(site):
    peer, *_, stalled = found(on_own_disks(site.new_peers(4)))
    peer.save(descriptors(1))
    with (
        meanwhile(lambda: timed(lambda: stalled.search(descriptors(1), deadline_ms=1000))[0], pause=0.2) as seconds,
        stalled.disk.stalled(),
    ):
        took, _ = timed(lambda: peer.save(descriptors(2)))
        time.sleep(max(0, 30 - took))
    assert max(seconds) <= 8


LOOPS = {
    "of two merges": [merge(FIRST_WORD, 5), merge(5, FIRST_WORD)],
    "through a stripe": [
        vocabularies.stripe_in_two(FIRST_WORD),
        merge(vocabularies.first_successor(FIRST_WORD, 2), FIRST_WORD),
    ],
}


@pytest.mark.parametrize(("loop", "images"), [("of two merges", 1), ("through a stripe", 0)])
def test_a_vocabulary_with_a_loop_does_not_end_the_network(site, loop, images):
    peers = site.found(4)
    peers[0].save_numbered(range(images))
    Path("loop.words").write_bytes(vocabularies.file_of(LOOPS[loop]))
    peers[0].run("words", "--import", "loop.words")
    time.sleep(5)
    for peer in peers:
        peer.search(descriptors(0), timeout=10)
    time.sleep(1)
    assert running(peers) == peers
    stop(peers)
    start(peers)
    wait_until_ready(peers)
    time.sleep(15)
    assert [peer.search(descriptors(0), timeout=10).status for peer in peers] == [200] * 4
    assert peers[1].publish(descriptors(2)).status == 200


# Publishes give way to searches only where there is a queue or a surge.


@needs_prompt_cores
@takes_minutes(1)
def test_publishes_pass_beside_steady_batches_of_four_searches(site):
    """Four searches run all the time, and the network is all but idle."""
    peer, *_ = site.found(4, "--impair-delay-ms", 75)
    peer.save(descriptors(1))
    numbers = itertools.count(100)

    def search():
        return peer.search(near_copy(1)).status

    def publish():
        return timed(lambda: peer.publish(descriptors(next(numbers), 20)).status)

    with ExitStack() as stack:
        stack.enter_context(meanwhile(lambda: together(*[search] * 4)))
        time.sleep(10)
        publishers = [stack.enter_context(meanwhile(publish)) for _ in range(12)]
        time.sleep(25)
    publishes = sorted(sum(publishers, []))
    statuses = Counter(status for _, status in publishes)
    print(f"{statuses}, median {publishes[len(publishes) // 2][0]:.1f} s, longest {publishes[-1][0]:.1f} s")
    assert set(statuses) == {200}


# One client floods a peer, and its other users are still served.


def post_from_another_address(peer, path, rows):
    headers = {"Authorization": f"Bearer {peer.token}", "Content-Type": "application/x-descriptors"}
    with closing(http.client.HTTPConnection(peer.http_host, peer.http_port, 30, ("127.0.0.77", 0))) as connection:
        connection.request("POST", path, rows.tobytes(), headers)
        response = connection.getresponse()
        return Answer(response.status, json.loads(response.read()))


@needs_many_cores
@needs_prompt_cores
@pytest.mark.parametrize(("kind", "searches", "publishes"), [("search", 6000, 0), ("publish", 0, 1500)])
def test_the_other_users_get_99_percent(site, kind, searches, publishes):
    peers = site.found(4, "--max-cores", 1)
    flooded = peers[0]
    load = ("--images", 100, "--peer", flooded.url)
    succeeded(command("load", "preload", *load))
    flooded.save(descriptors(0))
    settle(peers)

    def is_served(number):
        if number % 10 == 9:
            return post_from_another_address(flooded, "/v1/images", descriptors(number)).status == 200
        answer = post_from_another_address(flooded, "/v1/search", near_copy(0))
        return answer.is_complete and answer.ids[0] == id_of(descriptors(0))

    rates = ("--searches", searches, "--publishes", publishes, "--removals", 0)
    flood = start_command("load", *load, *rates, "--duration", 12, "--json")
    time.sleep(2)
    served = Counter(steadily(is_served, 100, 10))
    share_of_flood = json.loads(succeeded(finish(flood)).stdout)[kind]["complete_share"]
    print(f"the flood got {share_of_flood:.1%}, and the other user {served[True]}%")
    require(share_of_flood < 0.9, "the flood was none")
    assert served[True] >= 99
