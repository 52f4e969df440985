"""The public port, as a museum's website and its visitors use it, and the page's report of copies."""

import http.client
import json
import re
import threading
from contextlib import closing
from dataclasses import replace
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

import pytest
from browsing import Page
from paintings import mirrored, paint, village
from selenium.webdriver.support.select import Select

from local_network import REPOSITORY, another_publisher, mosaic

MARKUP = "<b>Village</b>"


@pytest.fixture
def site(tmp_path):
    with ThreadingHTTPServer(("127.0.0.1", 0), partial(SimpleHTTPRequestHandler, directory=tmp_path)) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


@pytest.fixture
def public(network, site):
    address = network.peers[1].address
    origins = ("--allow-origin", f"{site}/collection/", "--allow-origin", "HTTPS://Museum.example:443")
    with another_publisher(network.peers[0], "--public-http", address, *origins) as peer:
        yield replace(peer, url=f"http://{address}")


@pytest.fixture
def published(network, tmp_path):
    path = paint(tmp_path / "village.jpg", village(201))
    return path, network.peers[0].request("POST", f"/v1/images?name=v&title={MARKUP}", path.read_bytes()).json()["id"]


def ask(peer, method, target, **headers):
    with closing(http.client.HTTPConnection(peer.url.removeprefix("http://"))) as connection:
        connection.request(method, target, headers={name.replace("_", "-"): text for name, text in headers.items()})
        response = connection.getresponse()
        return response.status, response.getheader("Access-Control-Allow-Origin")


def test_the_manuals_page_searches_from_another_origin(browser, public, site, published, tmp_path):
    example = re.search(r"```html\n(.*?)```", (REPOSITORY / "docs/website.md").read_text(), re.DOTALL)[1]
    (tmp_path / "index.html").write_text(f"<main>{example.replace('https://search.museum.example', public.url)}</main>")
    page = Page(browser, replace(public, url=site))
    page.one("#picture").send_keys(str(published[0]))
    page.until_it_says("Found 1.")
    page.until_it_says(MARKUP)
    page.until(lambda: page.one("#results img").get_property("naturalWidth"))
    page.one("#picture").send_keys(str(tmp_path / "index.html"))
    page.until(lambda: not page.one("#news").text.startswith(("Found", "Searching")))
    assert "cannot be reached" not in page.one("#news").text


def test_a_link_opens_the_results_for_one_image(browser, public, published):
    page = Page(browser, replace(public, url=f"{public.url}/#search?id={published[1]}"))
    page.until_it_says(MARKUP)
    assert not page.one("nav").is_displayed()
    browser.get(f"{public.url}/#search?id={published[1][:-1]}")
    page.until_it_says("the link is incomplete")
    page.search(published[0])
    page.until_it_says("village.jpg: Found 1 copy")


def test_no_other_route_is_served_even_with_the_token(public, published):
    routes = json.loads((REPOSITORY / "docs/openapi.json").read_text())["paths"]
    served = {
        (method, path)
        for path in routes
        for method in routes[path].keys() - {"parameters"}
        if public.request(method.upper(), path.replace("{id}", published[1])).status != 404
    }
    assert served == {("post", "/v1/search"), ("get", "/v1/images/{id}"), ("get", "/v1/images/{id}/thumbnail")}
    assert public.request("POST", f"/v1/search?id={published[1]}&exhaustive=true").status == 400
    assert public.request("POST", "/v1/search", bytes(33 << 20), "image/jpeg").status == 413


def test_only_the_named_sites_may_use_it(public, published):
    search = f"/v1/search?id={published[1]}"
    assert ask(public, "POST", search, Origin="https://museum.example", Host="search.example") == (
        200,
        "https://museum.example",
    )
    for origin in ("https://museum.example.org", "http://museum.example", "null"):
        assert ask(public, "POST", search, Origin=origin) == (403, None)


@pytest.mark.parametrize(
    ("flooder", "other"), [("192.0.2.{}, 198.51.100.7", "198.51.100.8"), ("2001:db8::{}", "2001:db8:0:1::1")]
)
def test_a_visitor_who_floods_it_stops_no_other(public, flooder, other):
    statuses = [ask(public, "POST", "/v1/search?id=0", X_Forwarded_For=flooder.format(n))[0] for n in range(100)]
    assert statuses[:30] == [400] * 30 and statuses.count(503) > 50
    assert ask(public, "POST", "/v1/search?id=0", X_Forwarded_For=other)[0] == 400


def test_a_visitors_slow_uploads_take_only_four_places(public):
    uploads = [http.client.HTTPConnection(public.url.removeprefix("http://")) for _ in range(4)]
    for upload in uploads:
        upload.request("POST", "/v1/search", headers={"Content-Length": 1000, "Expect": "100-continue"})
        assert upload.sock.recv(100).startswith(b"HTTP/1.1 100")
    assert ask(public, "POST", "/v1/search?id=0")[0] == 503
    assert ask(public, "POST", "/v1/search?id=0", X_Forwarded_For="198.51.100.8")[0] == 400


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        (["--allow-origin", "https://museum.example"], "needs --public-http"),
        (["--allow-origin", "museum.example", "--public-http", "127.0.0.1:0"], "such as https://"),
    ],
)
def test_a_mistaken_option_is_named(network, tmp_path, options, cause):
    place = ("--data", tmp_path / "data", "--token-file", tmp_path / "token", "--publisher-key", tmp_path / "key")
    addresses = ("--listen", network.peers[0].url.removeprefix("http://"), "--http", "127.0.0.1:0")
    invite = network.peers[0].ask("invite")["invite"]
    assert cause in mosaic("peer", "--client-only", "--join", invite, *place, *addresses, *options, check=False).stderr


def test_the_page_shows_each_pair_of_copies_once(page, network, tmp_path):
    def publish(peer, name, art):
        assert peer.request("POST", f"/v1/images?name={name}", paint(tmp_path / name, art).read_bytes()).status == 200

    publish(page.peer, "one.jpg", village(202))
    publish(page.peer, "one-mirrored.jpg", mirrored(village(202)))
    publish(page.peer, "two.jpg", village(203))
    with another_publisher(network.peers[0]) as stranger:
        publish(stranger, "poster.jpg", mirrored(village(203)))
    page.open("copies")
    for whose, summary in (("", "2 pairs"), ("mine", "1 pair"), ("others", "1 pair")):
        Select(page.one("#whose")).select_by_value(whose)
        page.click("Find copies")
        page.until_it_says(f"Done. {summary} found")
    (pair,) = page.texts("#pairs .result")
    assert "two.jpg" in pair and "poster.jpg" in pair
    page.until(lambda: all(image.get_property("naturalWidth") for image in page.all("#pairs img")))
    page.photograph("copies")
    page.one("#pairs figcaption a").click()
    page.until_it_says("The linked picture: Found 2 copies")
