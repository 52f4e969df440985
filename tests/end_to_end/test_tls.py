"""The commands and the Python client, through a TLS proxy."""

import http.client
import ssl
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import numpy as np
import pytest

from local_network import mosaic
from mosaic_client import Client


@pytest.fixture
def proxy(network, certified):
    """The URL of a proxy that serves the first peer under /mosaic, with a certificate for localhost."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def forward(self):
            assert self.path.startswith("/mosaic/") and self.headers["Host"].startswith("localhost:")
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            peer = http.client.HTTPConnection(network.peers[0].url.removeprefix("http://"))
            peer.request(self.command, self.path.removeprefix("/mosaic"), body, dict(self.headers))
            answer = peer.getresponse()
            text = answer.read()
            peer.close()
            self.send_response_only(answer.status)
            self.send_header("Content-Length", len(text))
            self.end_headers()
            self.wfile.write(text)

        do_GET = do_POST = do_PUT = do_DELETE = forward

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.socket = certified.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield f"https://localhost:{server.server_port}/mosaic/"
        server.shutdown()


def test_a_proxy_is_used_only_with_a_trusted_certificate_for_its_name(
    network, proxy, tmp_path, new_descriptors, monkeypatch
):
    token = network.peers[0].token
    np.save(tmp_path / "a.npy", new_descriptors())
    assert "certificate is refused" in mosaic("status", "--peer", proxy, check=False).stderr
    with pytest.raises(ssl.SSLCertVerificationError):
        Client(proxy).status()

    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "certificate.pem"))
    assert "mismatch" in mosaic("status", "--peer", proxy.replace("localhost", "127.0.0.1"), check=False).stderr
    mosaic("publish", tmp_path / "a.npy", "--peer", proxy, token=token)
    assert mosaic("search", tmp_path / "a.npy", "--peer", proxy).stdout.startswith("identical")
    assert Client(proxy, token).remove_named("a.npy").removed == 1
