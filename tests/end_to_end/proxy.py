"""A proxy in front of a peer, which lets a test step in at any request."""

import http.client
import threading
from contextlib import contextmanager
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import cycle

BUSY = 503, b'{"error": "busy", "message": "try again"}'


@dataclass
class Request:
    method: str
    target: str
    headers: dict
    body: bytes

    def send_to(self, peer):
        """Returns the status, the body and the peer's clock."""
        connection = http.client.HTTPConnection(peer.url.removeprefix("http://"))
        connection.request(self.method, self.target, self.body, self.headers)
        response = connection.getresponse()
        answer = response.status, response.read(), response.getheader("Mosaic-Clock")
        connection.close()
        return answer

    def is_write(self):
        return self.method != "GET" and not self.target.startswith("/v1/search")


@contextmanager
def proxying(answer):
    """Yields its URL. `answer(request)` returns what `send_to` does, with or without the clock, or None to hang up."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def respond(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            answered = answer(Request(self.command, self.path, dict(self.headers), body))
            if answered is None:
                self.close_connection = True
                return
            status, body, *clock = answered
            self.send_response_only(status)
            if clock:
                self.send_header("Mosaic-Clock", clock[0])
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_POST = do_PUT = do_PATCH = do_DELETE = respond

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def before_first_write(peer, act):
    """An `answer` that passes everything on, and calls `act` once. Writes that come meanwhile wait for it too."""
    waiting, acting = [act], threading.Lock()

    def answer(request):
        if request.is_write():
            with acting:
                if waiting:
                    waiting.pop()()
        return request.send_to(peer)

    return answer


def in_rotation(peer, count):
    """An `answer` that imitates the clocks of so many peers, and takes them in turn."""
    runs = cycle([f"{number:016x}" for number in range(count)])

    def answer(request):
        run = next(runs)
        is_refused = run not in request.headers.pop("Mosaic-Not-After", run)
        return *(BUSY if is_refused else request.send_to(peer)[:2]), f"{run}.0"

    return answer
