"""The public port, as a museum's website and its visitors use it."""

import http.client
import json
from contextlib import closing
from dataclasses import replace

import pytest
from browsing import Page
from paintings import paint, village
from website import write_manuals_page
from writing import release_write

from local_network import REPOSITORY, another_publisher, mosaic
from mosaic_client import Client

MARKUP = "<b>Village</b>"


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


@pytest.fixture
def manuals_page(browser, public, site, tmp_path):
    write_manuals_page(tmp_path, public.url)
    return Page(browser, replace(public, url=site))


def test_the_python_client_searches_at_the_public_port(public, published):
    path, image_id = published
    assert Client(public.url).search(path).results[0].id == image_id


def test_the_manuals_page_shows_only_the_latest_files_results(manuals_page, published, tmp_path):
    page = manuals_page
    page.browser.execute_script("""
        const realFetch = fetch;
        window.fetch = async (...request) => {
          window.fetch = realFetch;
          const answer = await (await realFetch(...request)).json();
          await new Promise((resolve) => (window.release = resolve));
          return {json: () => answer};
        };""")
    page.one("#picture").send_keys(str(published[0]))
    assert page.one("#news").text == "Searching…"
    page.one("#picture").send_keys(str(tmp_path / "index.html"))
    page.until(lambda: page.one("#news").text != "Searching…")
    refusal = page.one("#news").text
    release_write(page)
    assert page.one("main").text == refusal and not refusal.startswith("Found")
    assert page.one("#picture").get_property("value") == ""


def test_a_visitor_is_told_that_a_text_is_no_picture(browser, public, tmp_path):
    (tmp_path / "letter.txt").write_text("Dear reader")
    page = Page(browser, public)
    page.search(tmp_path / "letter.txt")
    page.until_it_says("letter.txt: This")
    assert "not a kind of picture" in page.one("main").text


def test_the_manuals_page_searches_from_another_origin(manuals_page, published, tmp_path):
    page = manuals_page
    page.one("#picture").send_keys(str(published[0]))
    page.until_it_says(MARKUP)
    best, *others = page.texts("#results p")
    assert best.strip() == MARKUP and page.one("#news").text == f"Found {1 + len(others)}."
    page.until(lambda: page.one("#results img").get_property("naturalWidth"))
    page.one("#picture").send_keys(str(tmp_path / "index.html"))
    page.until(lambda: not page.one("#news").text.startswith(("Found", "Searching")))
    assert "cannot be reached" not in page.one("#news").text


def test_a_link_opens_the_results_for_one_image(browser, public, published):
    page = Page(browser, replace(public, url=f"{public.url}/#search?id={published[1]}&utm_source=x"))
    page.until_it_says(MARKUP)
    assert "Found 1 copy" not in page.one("main").text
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
    assert served == {
        ("post", "/v1/search"),
        ("get", "/v1/images/{id}"),
        ("get", "/v1/images/{id}/thumbnail"),
        ("get", "/v1/profile"),
        ("get", "/v1/profiles"),
    }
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
    ("flooder", "other"),
    [
        ("192.0.2.{}, 198.51.100.7", "198.51.100.8"),
        ("2001:db8::{}", "2001:db8:0:1::1"),
        ("[2001:db8::{}]:5000", "[2001:db8:0:1::1]:5000"),
    ],
)
def test_a_visitor_who_floods_it_stops_no_other(public, flooder, other):
    statuses = [ask(public, "POST", "/v1/search?id=0", X_Forwarded_For=flooder.format(n))[0] for n in range(100)]
    assert statuses[:30] == [400] * 30 and statuses.count(503) > 50
    assert ask(public, "POST", "/v1/search?id=0", X_Forwarded_For=other)[0] == 400


def test_the_metrics_count_the_searches_that_visitors_are_refused(network):
    address = network.peers[1].address
    with another_publisher(network.peers[0], "--public-http", address) as peer:
        statuses = [ask(replace(peer, url=f"http://{address}"), "POST", "/v1/search?id=0")[0] for _ in range(100)]
        metrics = peer.request("GET", "/metrics").body.decode().splitlines()
    assert statuses.count(503) > 50
    assert f'mosaic_http_requests_total{{method="POST",route="/v1/search",code="503"}} {statuses.count(503)}' in metrics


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
        (["--public-rate", "5"], "need --public-http"),
        (["--public-rate", "0", "--public-http", "127.0.0.1:0"], "--public-rate"),
        (["--public-rate", "nan", "--public-http", "127.0.0.1:0"], "--public-rate"),
        (["--public-publisher", "1fad0b58", "--public-http", "127.0.0.1:0"], "64 hexadecimal digits"),
        (["--public-publisher", "", "--public-http", "127.0.0.1:0"], "64 hexadecimal digits"),
    ],
)
def test_a_mistaken_option_is_named(network, tmp_path, options, cause):
    place = ("--data", tmp_path / "data", "--token-file", tmp_path / "token", "--publisher-key", tmp_path / "key")
    addresses = ("--listen", network.peers[0].url.removeprefix("http://"), "--http", "127.0.0.1:0")
    invite = network.peers[0].ask("invite")["invite"]
    assert cause in mosaic("peer", "--client-only", "--join", invite, *place, *addresses, *options, check=False).stderr


@pytest.mark.parametrize("port", ["own", "public"])
def test_more_like_this_leads_to_the_source_of_a_motif_and_back(browser, network, public, tmp_path, port):
    seed = 300 if port == "own" else 310
    source = village(seed)
    motif = f'<svg x="430" y="60" width="300" height="220" viewBox="250 280 300 220">{source}</svg>'
    client = Client(network.peers[0].url, network.peers[0].token)
    for name, shapes in (("source", source), ("poster", village(seed + 1) + motif), ("stranger", village(seed + 2))):
        client.publish(paint(tmp_path / f"{name}.jpg", shapes), title=f"{name} {port}")
    page = Page(browser, public if port == "public" else network.peers[1])

    def shows_the_source():
        return page.texts(".result:nth-child(2) :is(.verdict, strong)") == ["Related", f"source {port}"]

    page.search(tmp_path / "poster.jpg")
    page.until_it_says("poster.jpg: Found 1 copy.")
    page.one(".more-like").click()
    page.until(shows_the_source)
    assert "related picture" in page.one("#search-status").text
    page.until(lambda: len(page.all(".result:nth-child(2) .area")) == 2)
    page.photograph("related")

    browser.back()
    page.until_it_says("poster.jpg: Found 1 copy.")
    page.click("Show related pictures too")
    page.until(shows_the_source)
    page.click("Leave out related pictures")
    page.until_it_says("poster.jpg: Found 1 copy.")
