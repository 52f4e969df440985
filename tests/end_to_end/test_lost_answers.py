"""What the commands and the Python client report when answers are lost, late, or not the peer's."""

import http.client
import json
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import numpy as np
import pytest
from proxy import BUSY, Request, proxying
from system.marks import open_bug

from local_network import PROGRAM, mosaic, running_network
from mosaic_client import Busy, Client, MosaicError, Removal


@pytest.fixture
def peer(network):
    return network.peers[0]


@pytest.fixture
def client(peer):
    return Client(peer.url, peer.token)


@pytest.fixture
def own_peer():
    """Of a network in which no other test has published."""
    with running_network(3) as network:
        yield network.peers[0]


def spoiling_first_write(peer, answer, takes_effect):
    """The first write is answered so. Also returns a list that then holds it."""
    spoiled = []

    def respond(request):
        if not request.is_write() or spoiled:
            return request.send_to(peer)
        spoiled.append(request)
        if takes_effect:
            request.send_to(peer)
        if answer is BUSY:
            return *BUSY, Request("GET", "/v1/status", {}, b"").send_to(peer)[2]
        return answer

    return respond, spoiled


@pytest.mark.parametrize("by", ["command", "python"])
def test_a_write_that_a_proxy_passes_on_late_overrides_nothing(peer, client, new_descriptors, by):
    descriptors = new_descriptors()
    image_id = client.publish(descriptors, name="kept")
    respond, held = spoiling_first_write(peer, (504, b"<html>"), takes_effect=False)
    with proxying(respond) as url:
        if by == "command":
            assert mosaic("remove", image_id, "--peer", url, token=peer.token, check=False).returncode == 1
        else:
            with pytest.raises(OSError):
                Client(url, peer.token).remove(image_id)
    client.publish(descriptors, name="kept", title="Later")
    assert held[0].send_to(peer)[0] == 503
    assert [listing.title for listing in client.get(image_id)] == ["Later"]


@pytest.mark.parametrize("by", ["command", "python"])
def test_a_removal_that_a_balancer_has_repeated_overrides_nothing(network, client, new_descriptors, by):
    first, second = network.peers[:2]
    descriptors = new_descriptors()
    image_id = client.publish(descriptors)
    held = []

    def fail_over(request):
        if request.is_write() and not held:
            held.append(request)
            time.sleep(1)
        return request.send_to(second if held else first)

    with proxying(fail_over) as url:
        if by == "command":
            mosaic("remove", image_id, "--peer", url, token=first.token)
        else:
            Client(url, first.token).remove(image_id)
    client.publish(descriptors, title="Later")
    assert held[0].send_to(first)[0] == 503
    assert [listing.title for listing in client.get(image_id)] == ["Later"]


@pytest.mark.parametrize("repeats_at", [0, 1], ids=["the same peer", "another"])
@pytest.mark.parametrize("by", ["command", "remove", "edit", "publish"])
def test_a_write_that_a_proxy_has_repeated_at_once_overrides_nothing(network, client, new_descriptors, by, repeats_at):
    first, descriptors = network.peers[0], new_descriptors()
    image_id = client.publish(descriptors)
    held = []

    def fail_over(request):
        request.headers["X-Forwarded-For"] = "127.0.0.1"
        if request.is_write() and not held:
            held.append(request)
        return request.send_to(network.peers[repeats_at] if held else first)

    with proxying(fail_over) as url:
        behind_proxy = Client(url, first.token)
        {
            "command": lambda: mosaic("remove", image_id, "--peer", url, token=first.token),
            "remove": lambda: behind_proxy.remove(image_id),
            "edit": lambda: behind_proxy.edit(image_id, title="Earlier"),
            "publish": lambda: behind_proxy.publish(descriptors, title="Earlier"),
        }[by]()
    client.publish(descriptors, title="Later")
    assert held[0].send_to(first)[0] == 503
    assert [listing.title for listing in client.get(image_id)] == ["Later"]


@open_bug("write-that-was-sent-twice")
def test_a_write_that_an_unannounced_balancer_has_repeated_overrides_nothing(network, client, new_descriptors):
    first, second = network.peers[:2]
    held = []

    def fail_over(request):
        if request.is_write() and not held:
            held.append(request)
        return request.send_to(second if held else first)

    # A client notices the repeat if its answer happens to be slow.
    for _ in range(5):
        held.clear()
        image_id = client.publish(new_descriptors())
        with proxying(fail_over) as url:
            Client(url, first.token).edit(image_id, title="Earlier")
        client.edit(image_id, title="Later")
        held[0].send_to(first)
        assert [listing.title for listing in client.get(image_id)] == ["Later"]


def test_an_outage_behind_a_proxy_is_not_blamed_on_a_second_copy():
    with running_network(3) as network:
        survivor, *others = network.peers

        def forward(request):
            request.headers["X-Forwarded-For"] = "127.0.0.1"
            return request.send_to(survivor)

        def refusal(url):
            with pytest.raises(Busy) as refused:
                Client(url, survivor.token, patience_s=0).remove("0" * 32)
            return str(refused.value)

        for peer in others:
            peer.kill()
        with proxying(forward) as url, ThreadPoolExecutor(4) as pool:
            assert not [message for message in pool.map(refusal, [url] * 4) if "another copy" in message]


@pytest.mark.parametrize(("limit_ms", "repeated"), [(0, "true"), (10**12, None)], ids=["too late", "in time"])
def test_a_busy_peer_that_has_not_noted_a_try_says_so(peer, limit_ms, repeated):
    run = Request("GET", "/v1/status", {}, b"").send_to(peer)[2].partition(".")[0]
    headers = {
        "Authorization": f"Bearer {peer.token}",
        "X-Forwarded-For": "127.0.0.1",
        "Mosaic-Not-After": f"{run}.{limit_ms}",
        "Mosaic-Try": f"try{limit_ms}",
    }
    with closing(http.client.HTTPConnection(peer.url.removeprefix("http://"))) as connection:
        connection.request("DELETE", "/v1/listings?name=never-listed", headers=headers)
        response = connection.getresponse()
    assert (response.status, response.getheader("Mosaic-Repeated")) == (503 if repeated else 404, repeated)


@pytest.mark.parametrize(("by", "status"), [("command", 503), ("python", 502), ("python", 503)])
def test_a_late_write_overrides_nothing_after_a_proxys_own_error(peer, client, new_descriptors, by, status):
    descriptors = new_descriptors()
    image_id = client.publish(descriptors)
    respond, held = spoiling_first_write(peer, (504, b"<html>"), takes_effect=False)
    errors = [(status, b"<html>")]
    with proxying(lambda request: errors.pop() if errors else respond(request)) as url:
        if by == "command":
            # No read comes before this write.
            assert mosaic("remove", "--name", "", "--peer", url, token=peer.token, check=False).returncode == 1
        else:
            behind_proxy = Client(url, peer.token)
            if status == 502:
                with pytest.raises(OSError):
                    behind_proxy.status()
            with pytest.raises(OSError):
                behind_proxy.remove(image_id)
    client.publish(descriptors, title="Later")
    assert held[0].send_to(peer)[0] == 503
    assert [listing.title for listing in client.get(image_id)] == ["Later"]


@pytest.mark.parametrize("target", [["0" * 32], ["--name", "no such name"]])
def test_a_removal_of_nothing_fails_after_busy_too(peer, target):
    with proxying(spoiling_first_write(peer, BUSY, takes_effect=False)[0]) as url:
        done = mosaic("remove", *target, "--peer", url, token=peer.token, check=False)
    assert done.returncode == 1 and "nothing was removed" in done.stderr


@pytest.mark.parametrize(("answer", "by_name"), [(BUSY, True), (BUSY, False), (None, False)])
def test_a_removal_whose_first_answer_is_lost_succeeds(peer, client, new_descriptors, answer, by_name):
    image_id = client.publish(new_descriptors(), name="once")
    with proxying(spoiling_first_write(peer, answer, takes_effect=True)[0]) as url:
        target = ["--name", "once"] if by_name else [image_id]
        (result,) = json.loads(mosaic("remove", *target, "--peer", url, "--json", token=peer.token).stdout)["files"]
    assert (result["status"], result["removed"], result["at_least"]) == ("removed", 1, True)


def test_a_restore_counts_what_its_busy_tries_saved(own_peer, new_descriptors, tmp_path):
    peer, client = own_peer, Client(own_peer.url, own_peer.token)
    ids = [client.publish(new_descriptors(), name=f"restored {number}") for number in range(6)]
    client.remove_named("restored 5")
    peer.run("backup", tmp_path / "backup")
    tried = set()

    def restore(target, *options):
        def spoil_each_first_try(request):
            status, body, clock = request.send_to(target)
            if status != 200 or not request.is_write() or (request.target, request.body) in tried:
                return status, body, clock
            tried.add((request.target, request.body))
            return *BUSY, clock

        tried.clear()
        with proxying(spoil_each_first_try) as url:
            done = mosaic("restore", tmp_path / "backup", *options, "--peer", url, "--json", token=target.token)
        return json.loads(done.stdout)

    for image_id in ids[:3]:
        client.remove(image_id)
    assert restore(peer, "--bring-back")["brought_back"] == 3
    assert restore(peer, "--bring-back")["brought_back"] == 0
    with running_network(3) as fresh:
        assert restore(fresh.peers[0])["restored"] == 6
        assert restore(fresh.peers[0])["restored"] == 0


def test_python_marks_a_count_after_busy(peer, client, new_descriptors):
    def after_busy(call, takes_effect=True):
        with proxying(spoiling_first_write(peer, BUSY, takes_effect)[0]) as url:
            return call(Client(url, peer.token))

    image_id = client.publish(new_descriptors())
    assert after_busy(lambda proxied: proxied.remove(image_id)) == Removal(0, 0, at_least=True)
    client.publish(new_descriptors(), name="twice")
    assert after_busy(lambda proxied: proxied.remove_named("twice")) == Removal(1, 0, at_least=True)
    with pytest.raises(MosaicError, match="no listing"):
        after_busy(lambda proxied: proxied.remove_named("twice"), takes_effect=False)


@pytest.mark.parametrize(
    ("answer", "error"),
    [
        ((502, b'{"message": "Bad Gateway"}'), OSError),
        ((502, b"<html>"), OSError),
        ((413, b"<html>"), OSError),
        ((200, b"<html>"), OSError),
        (None, OSError),
        ((503, b"<html>"), Busy),
    ],
)
def test_python_takes_no_answer_of_a_proxy_for_success(answer, error):
    with proxying(lambda _: answer) as url, pytest.raises(error):
        Client(url, "token", patience_s=0).edit("0" * 32, title="New")


def test_python_reads_a_refusal_that_cuts_its_upload_short():
    refusal = b'{"error": "too_large", "message": "send less"}'

    def refuse():
        with server.accept()[0] as connection:
            connection.recv(1000)
            connection.sendall(b"HTTP/1.1 413 \r\nContent-Length: %d\r\n\r\n%s" % (len(refusal), refusal))

    with socket.create_server(("127.0.0.1", 0)) as server, pytest.raises(MosaicError, match="send less"):
        threading.Thread(target=refuse).start()
        Client(f"http://127.0.0.1:{server.getsockname()[1]}", "token").search(bytes(50_000_000))


def test_a_proxy_is_told_the_name_in_the_url(peer):
    hosts = []
    with proxying(lambda request: hosts.append(request.headers["Host"]) or request.send_to(peer)) as url:
        mosaic("list", "--peer", url.replace("127.0.0.1", "localhost"))
    assert hosts[0].startswith("localhost:")


@pytest.mark.parametrize(("site", "succeeds"), [(0, True), (1, False)])
def test_a_name_that_the_peer_refuses_gives_way_to_the_address_only_at_that_peer(network, site, succeeds):
    def respond(request):
        if request.headers["Host"].startswith("127."):
            return request.send_to(network.peers[site])
        request.headers["Host"] = "mosaic.example"
        return request.send_to(network.peers[0])

    with proxying(respond) as url:
        done = mosaic("list", "--peer", url.replace("127.0.0.1", "localhost"), check=False)
    assert (done.returncode == 0, "--http-name" not in done.stderr) == (succeeds, succeeds)


def test_json_is_printed_for_every_error(peer, tmp_path, new_descriptors):
    def error_of(*arguments, url=peer.url, token=peer.token):
        done = mosaic(*arguments, "--peer", url, "--json", "--patience", 0, token=token, check=False)
        assert done.returncode != 0
        return json.loads(done.stdout)["error"]

    np.save(file := tmp_path / "a.npy", new_descriptors())
    assert error_of("publish", file, token="wrong") == "unauthorized"
    for manifest in (file, tmp_path / "missing.csv"):
        assert error_of("publish", file, "--manifest", manifest) == "bad_request"
    for answer, code in ((BUSY, "busy"), (None, "no_answer")):
        with proxying(lambda _, answer=answer: answer) as url:
            assert error_of("list", url=url) == error_of("publish", file, url=url) == code


def test_output_that_cannot_be_written_is_a_failure(peer):
    done = subprocess.run(f"{PROGRAM} list --json --peer {peer.url} > /dev/full", shell=True, capture_output=True)
    assert done.returncode == 1 and done.stderr
