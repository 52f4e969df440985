"""The commands and the Python client behind proxies, and towards other machines."""

import http.client
import socket
import subprocess
import sys
import threading
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from end_to_end.proxy import in_rotation, proxying
from promises.hosts import Namespaces

from local_network import PROGRAM, REPOSITORY
from mosaic_client import Busy, Client, MosaicError

from .faults import shell
from .images import descriptors
from .marks import open_bug, require, takes_minutes
from .peers import TOKEN, command, sure
from .pictures import encoded, picture, save

# A proxy's own page, or a body that it has cut off, passes neither for data nor for an acknowledgement.


PAGE = 200, b"<html>Please sign in</html>"
OWN_JSON = 200, b'{"login": "required"}'


@pytest.mark.parametrize("fault", ["page", "cut", "none"])
@pytest.mark.parametrize("wanted", ["vocabulary", "thumbnail"])
def test_a_download_is_whole_or_leaves_the_earlier_file(site, wanted, fault):
    peer, *_ = site.found(3)
    image = peer.save(encoded(picture(1)))
    sent = []

    def answer(request):
        status, body, clock = request.send_to(peer)
        if request.target.endswith(wanted) and status == 200:
            sent.append(body)
            return {"page": PAGE, "cut": (status, body[:-9], clock), "none": (status, body)}[fault]
        return status, body, clock

    Path("saved").write_bytes(b"earlier")
    words = ("words", "--export") if wanted == "vocabulary" else ("get", image, "--thumbnail")
    with proxying(answer) as url:
        done = command(*words, "saved", "--peer", url)
    assert (done.returncode, Path("saved").read_bytes()) == ((0, sent[0]) if fault == "none" else (1, b"earlier"))


def test_a_vocabulary_that_may_be_cut_between_two_records_is_refused():
    def answer_without_a_length():
        connection, _ = server.accept()
        with connection:
            connection.recv(65536)
            connection.sendall(b"HTTP/1.1 200 OK\r\nConnection: close\r\n\r\nmosaic vocabulary 1\n")

    with socket.create_server(("127.0.0.1", 0)) as server:
        threading.Thread(target=answer_without_a_length, daemon=True).start()
        done = command("words", "--export", "saved", "--peer", f"http://127.0.0.1:{server.getsockname()[1]}")
    assert "no length" in done.stderr and not Path("saved").exists()


def answering_writes_itself(peer):
    return proxying(lambda request: OWN_JSON if request.is_write() else request.send_to(peer))


@pytest.mark.parametrize("words", [("publish", "a.jpg"), ("leave",)], ids=["publish", "leave"])
def test_a_command_takes_no_json_of_a_proxy_for_success(site, words):
    peer, *_ = site.found(3)
    save("a.jpg", picture(1))
    with answering_writes_itself(peer) as url:
        done = command(*words, "--peer", url)
    assert done.returncode == 1 and "as a Mosaic peer does" in done.stderr


def test_python_takes_no_json_of_a_proxy_for_success(site):
    peer, *_ = site.found(3)
    image = sure(lambda: peer.publish(encoded(picture(1)), name="a"))["id"]
    with answering_writes_itself(peer) as url, pytest.raises(OSError, match="not as a Mosaic peer"):
        Client(url, TOKEN).edit(image, name="a", thumbnail=False)


def test_the_id_of_a_request_is_no_acknowledgement(site):
    peer, *_ = site.found(3)
    file = save("a.jpg", picture(1))
    accepted = 200, b'{"id": "req-81", "message": "accepted"}'
    with proxying(lambda request: accepted if request.is_write() else request.send_to(peer)) as url:
        assert command("publish", file, "--peer", url).returncode == 1
        with pytest.raises(OSError, match="not as a Mosaic peer"):
            Client(url, TOKEN).publish(file, name="a")


def test_the_id_of_a_request_is_no_acknowledgement_though_it_looks_like_that_of_an_image(site):
    peer, *_ = site.found(3)
    accepted = 200, b'{"id": "444535f9378a3dfa1b8604bc9e05a303"}'
    with proxying(lambda request: accepted if request.is_write() else request.send_to(peer)) as url:
        assert command("publish", save("a.jpg", picture(1)), "--peer", url).returncode == 1
        with pytest.raises(OSError, match="not as a Mosaic peer"):
            Client(url, TOKEN).publish("a.jpg")


@contextmanager
def proxy(peer_for, *, own_error=b"", loses_answer=lambda request: False):
    """Yields its port. If the peer is down, it answers 502 with `own_error`."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def forward(self):
            peer = peer_for(self)
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            upstream = http.client.HTTPConnection(peer.http_host, peer.http_port)
            try:
                upstream.request(self.command, self.path, body, dict(self.headers))
                response = upstream.getresponse()
                status, headers, answer = response.status, response.getheaders(), response.read()
            except OSError:
                status, headers, answer = 502, [("Content-Length", len(own_error))], own_error
            finally:
                upstream.close()
            if loses_answer(self):
                self.close_connection = True
                return
            self.send_response_only(status)
            for header in headers:
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(answer)

        do_GET = do_POST = do_PATCH = do_DELETE = forward

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield server.server_port
        finally:
            server.shutdown()


def raised_by(call):
    try:
        call()
    except Exception as error:
        return error


@pytest.mark.parametrize("page", [b"<html><h1>502 Bad Gateway</h1></html>", b'{"message": "Bad Gateway"}'])
def test_python_raises_a_documented_error_for_a_proxys_502(site, page):
    *_, peer = site.found(4)
    with proxy(lambda _: peer, own_error=page) as port:
        client = Client(f"http://127.0.0.1:{port}", peer.token, patience_s=2)
        image_id = client.publish(save("a.jpg", picture(1)), rights="CC0")
        peer.kill()
        raised = raised_by(lambda: client.edit(image_id, name="a.jpg", rights="All rights reserved", thumbnail=False))
    assert isinstance(raised, OSError | MosaicError)


def test_a_removal_whose_answer_is_lost_does_not_say_that_it_found_nothing(site):
    peer, *_ = site.found(3)
    ids = peer.save_numbered(range(2))
    methods = []

    def is_second_removal(request):
        methods.append(request.command)
        return request.command == "DELETE" and methods.count("DELETE") == 2

    with proxy(lambda _: peer, loses_answer=is_second_removal) as port:
        removal = command("remove", *ids.values(), "--jobs", 1, "--peer", f"http://127.0.0.1:{port}")
    require(not peer.has(ids[1]), "the second image is still there")
    assert "nothing was removed" not in removal.stderr


def test_a_proxy_that_chooses_by_name_gets_the_name(site):
    named, default = site.found(3)[0], site.found(3)[0]
    file = save("a.jpg", picture(1))
    named.must("publish", file)
    with proxy(lambda request: named if request.headers["Host"].startswith("localhost") else default) as port:
        search = command("search", file, "--peer", f"http://localhost:{port}")
    assert search.returncode != 0 or "identical" in search.stdout


@pytest.mark.parametrize("client", ["command", "python"])
def test_the_own_token_stays_on_a_machine_that_may_bind_any_address(monkeypatch, client):
    # The user is in the namespace, and this test is the other machine.
    launcher = Namespaces(1).launcher(0)
    subprocess.run([*launcher, "sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_nonlocal_bind"], check=True)
    monkeypatch.delenv("MOSAIC_TOKEN")
    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY / "python"))
    (Path.home() / ".config/mosaic").mkdir(parents=True)
    (Path.home() / ".config/mosaic/token").write_text(TOKEN + "\n")
    url = "http://10.213.0.254:7101"
    words = {
        "command": [PROGRAM, "status", "--peer", url],
        "python": [sys.executable, "-c", f"from mosaic_client import Client; Client({url!r}).status()"],
    }[client]
    with socket.create_server(("10.213.0.254", 7101)) as server, subprocess.Popen([*launcher, *words]) as user:
        server.settimeout(30)
        with server.accept()[0] as connection:
            request = connection.recv(9999).decode()
            user.kill()
    require("/v1/status" in request, request)
    assert TOKEN not in request


@takes_minutes(1)
def test_python_hears_a_refusal_of_an_upload_on_a_slow_line(site):
    peer, *_ = site.found(4)
    scan = save("scan.tif", picture(1).resize((4000, 3000)))
    shell(f"""tc qdisc add dev lo root handle 1: htb &&
        tc class add dev lo parent 1: classid 1:1 htb rate 8mbit burst 128k quantum 65536 &&
        tc filter add dev lo parent 1: protocol ip u32 match ip protocol 6 0xff \
          match ip dport {peer.http_port} 0xffff flowid 1:1""")
    assert isinstance(raised_by(lambda: Client(peer.url, "wrong").publish(scan)), MosaicError)
    # Another upload is under way for 3 s, which leaves no room for this one, so the first answer is `busy`.
    other = socket.create_connection((peer.http_host, peer.http_port))
    other.sendall(b"POST /v1/search HTTP/1.1\r\nHost: localhost\r\nContent-Length: 260000000\r\n\r\nII*\0")
    threading.Timer(3, other.close).start()
    peer.status()
    assert raised_by(lambda: Client(peer.url, peer.token).publish(scan)) is None


# A write succeeds behind a proxy that takes its peers in turn.


@pytest.mark.parametrize("count", [256, 18, 4])
def test_a_lone_write_is_saved(site, count):
    peer, *_ = site.found(3)
    with proxying(in_rotation(peer, count)) as url:
        Client(url, TOKEN, patience_s=30).publish(descriptors(1), name="a")
        assert len(peer.catalogue()) == 1
        assert command("publish", save("b.jpg", picture(1)), "--peer", url).returncode == 0
    assert len(peer.catalogue()) == 2


def test_more_peers_than_clocks_are_busy(site):
    peer, *_ = site.found(3)
    with proxying(in_rotation(peer, 300)) as url, pytest.raises(Busy):
        Client(url, TOKEN, patience_s=0).publish(descriptors(1), name="a")
    assert not peer.catalogue()


@open_bug("proxy-that-rotates-over-many-peers")
def test_a_patient_write_is_saved_among_more_peers_than_clocks(site):
    peer, *_ = site.found(3)
    with proxying(in_rotation(peer, 300)) as url, suppress(Busy):
        Client(url, TOKEN, patience_s=10).publish(descriptors(1), name="a")
    assert peer.catalogue()
