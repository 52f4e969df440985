import threading
import zlib
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

import numpy as np
import pytest
from browsing import Page
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from local_network import running_network


@pytest.fixture(scope="module")
def browser():
    options = webdriver.ChromeOptions()
    # Chromium's sandbox does not start as root, and this browser opens only our own page.
    for flag in ("--headless", "--no-sandbox", "--disable-dev-shm-usage", "--hide-scrollbars"):
        options.add_argument(flag)
    options.add_argument("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
    with webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options) as chromium:
        yield chromium


@pytest.fixture(scope="module")
def network():
    with running_network(5) as running:
        yield running


@pytest.fixture
def page(browser, network):
    yield Page(browser, network.peers[1])
    # An error status is logged as "network". Anything else is a fault in a script, or a breach of the policy.
    assert [entry for entry in browser.get_log("browser") if entry["source"] != "network"] == []


@pytest.fixture
def site(tmp_path):
    """Another origin, which serves the test's folder."""
    with ThreadingHTTPServer(("127.0.0.1", 0), partial(SimpleHTTPRequestHandler, directory=tmp_path)) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


@pytest.fixture
def pair(page, network, request):
    """The names of two listings with the title "Old", which the page shows."""
    names = [f"{zlib.crc32(request.node.name.encode())}-{letter}" for letter in "ab"]
    for name in names:
        body = np.random.default_rng(list(name.encode())).integers(0, 120, (5, 128), np.uint8).tobytes()
        network.peers[0].request("POST", f"/v1/images?name={name}&title=Old", body, "application/x-descriptors")
    page.enter_token()
    page.one("#filter").send_keys(names[0][:-2])
    page.until(lambda: len(page.all("#listings .card")) == 2)
    return names
