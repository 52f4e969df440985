"""Serves FOLDER/picture, and /redirect, /manifest and /collection, which point to the URL in their query."""

import json
import sys
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path


class Website(BaseHTTPRequestHandler):
    def do_GET(self):
        path, _, target = self.path.partition("?")
        with (folder / "requests").open("a") as log:
            print(path, file=log)
        documents = {
            "/manifest": {"type": "Manifest", "items": [{"images": [{"resource": {"id": target}}]}]},
            "/collection": {"type": "Collection", "items": [{"id": target}]},
        }
        self.send_response_only(302 if path == "/redirect" else 200)
        if path == "/redirect":
            self.send_header("Location", target)
        self.end_headers()
        is_picture = path == "/picture"
        self.wfile.write((folder / "picture").read_bytes() if is_picture else json.dumps(documents.get(path)).encode())


folder = Path(sys.argv[1])
server = ThreadingHTTPServer(("", 80), Website)
(folder / "requests").touch()
server.serve_forever()
