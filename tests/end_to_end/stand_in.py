"""An HTTP server that passes for a peer, and has one fault of your choice."""

import hashlib
import json
import threading
import time
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


def split(body):
    return [body[start : start + 128] for start in range(0, len(body), 128)]


def id_of(descriptors):
    return hashlib.blake2b(b"".join(sorted(descriptors)), digest_size=16).hexdigest()


class StandIn:
    def __init__(self, fault):
        self.fault = fault
        self.images = {}
        self.requests = 0
        self.lock = threading.Lock()

    def answer(self, method, path, body):
        self.requests += 1
        if self.fault == "is often busy" and self.requests % 3 != 0:
            return 503, {"error": "busy", "message": "try again"}
        if path.startswith("/v1/listings"):
            return 200, {"listings": [], "next": ""}
        if path.startswith("/v1/notes"):
            return 200, {"saved": True} if method == "PUT" else {"notes": [], "next": ""}
        if "/mine" in path:
            return 200, {"listings": [], "ended": [], "removed": False, "any_name_removed": False}
        if path.startswith("/v1/search"):
            return 200, self.search(split(body))
        if method == "POST":
            if self.fault != "forgets publishes":
                self.images[id_of(split(body))] = set(split(body))
            return 200, {"saved": True, "id": id_of(split(body))}
        if method == "DELETE":
            if self.fault != "ignores removals":
                self.images.pop(path.split("/")[3], None)
            removal = {"saved": True, "removed": 1, "other_listings": 0}
            return (500, {}) if self.fault == "fails removals" else (200, removal)
        if path.endswith("/audit"):
            return 200, {"min_copies": 2 if self.fault == "keeps two copies" else 3}
        return 200, {"ready": True}

    def search(self, descriptors):
        if self.fault == "stalls once":
            self.fault = None
            time.sleep(0.5)
        query, own = set(descriptors), id_of(descriptors)
        found = [id for id, image in self.images.items() if len(image & query) > 200]
        if self.fault == "has no index":
            found = [id for id in found if id == own]
        verdicts = {True: {"score": 1, "match": "identical"}, False: {"score": 0.9, "match": "copy"}}
        failed = 1 if self.fault == "hides failed lookups" else 0
        return {
            "results": [{"id": id, "listings": [{"name": ""}], **verdicts[id == own]} for id in found],
            "partial": False,
            "coverage": 1 - failed / 10,
            "words": {"total": 10, "answered": 10 - failed, "pruned": 0, "failed": failed},
            "unverified": 0,
        }


@contextmanager
def serving(fault):
    stand_in = StandIn(fault)

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def respond(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            with stand_in.lock:
                status, answer = stand_in.answer(self.command, self.path, body)
            text = json.dumps(answer).encode()
            self.send_response_only(status)
            self.send_header("Content-Length", len(text))
            self.end_headers()
            self.wfile.write(text)

        do_GET = do_POST = do_PUT = do_DELETE = respond

    class Server(ThreadingHTTPServer):
        request_queue_size = 1024

    with Server(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
