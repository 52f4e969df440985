"""No client gives up on an upload only because it takes long."""

import json
import socket
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

from end_to_end.proxy import proxying

import mosaic_client

from .peers import command
from .pictures import picture, save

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
