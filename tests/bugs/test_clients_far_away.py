"""The commands and the Python client behind proxies, and towards other machines."""

import http.client
import socket
import subprocess
import sys
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from promises.hosts import Namespaces

from local_network import PROGRAM, REPOSITORY
from mosaic_client import Client, MosaicError

from .faults import shell
from .marks import require, takes_minutes
from .peers import TOKEN, command
from .pictures import picture, save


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
