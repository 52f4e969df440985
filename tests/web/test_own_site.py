"""A museum's public port, which shows its own collection alone."""

from dataclasses import replace
from pathlib import Path

import pytest
from browsing import Page
from paintings import mirrored, paint, village
from website import manuals_nginx, write_manuals_page

from local_network import another_publisher
from mosaic_client import Client


@pytest.fixture(scope="module")
def collection(network, tmp_path_factory):
    """A stranger lists the museum's picture first, and a better copy of the visitor's photograph."""
    folder = tmp_path_factory.mktemp("collection")
    ours, photograph = paint(folder / "a.jpg", village(401)), paint(folder / "b.jpg", mirrored(village(401)))
    with another_publisher(network.peers[0]) as peer:
        stranger = Client(peer.url, peer.token)
        stranger.set_profile(name="Stock agency")
        shared_id, their_id = (stranger.publish(path, title="Stock photo") for path in (ours, photograph))
        key = stranger.publisher
    museum = Client(network.peers[0].url, network.peers[0].token)
    museum.set_profile(name="Harbour Museum")
    museum.publish(ours, title="Our village", thumbnail=False)
    return {"photograph": photograph, "shared": shared_id, "theirs": their_id, "stranger": key, "museum": museum}


@pytest.fixture
def public(network, site, collection):
    address = network.peers[1].address
    options = ("--allow-origin", site, "--public-publisher", collection["museum"].publisher, "--public-rate", "4")
    with another_publisher(network.peers[0], "--public-http", address, *options) as peer:
        yield replace(peer, url=f"http://{address}")


def test_no_route_shows_a_strangers_text_or_thumbnail(public, collection):
    shared, theirs, stranger = (collection[name] for name in ("shared", "theirs", "stranger"))
    for method, target, status in [
        ("POST", f"/v1/search?id={theirs}&k=1&profiles=true", 200),
        ("POST", f"/v1/search?id={theirs}&related=true", 200),
        ("GET", f"/v1/images/{shared}", 200),
        ("GET", f"/v1/images/{shared}?after=", 200),
        ("GET", f"/v1/images/{theirs}", 404),
        ("GET", f"/v1/images/{theirs}?after=", 404),
        ("GET", f"/v1/images/{theirs}?after={'0' * 32}", 404),
        ("GET", f"/v1/images/{theirs}/thumbnail", 404),
        ("GET", f"/v1/images/{shared}/thumbnail", 404),
        ("GET", f"/v1/images/{shared}/thumbnail?name=a.jpg", 404),
        ("GET", f"/v1/images/{shared}/thumbnail?publisher={stranger}", 403),
        ("GET", f"/v1/profile?publisher={stranger}", 403),
        ("GET", f"/v1/profiles?publisher={collection['museum'].publisher},{stranger}", 403),
        ("POST", f"/v1/search?id={theirs}&publisher={stranger}", 403),
    ]:
        response = public.request(method, target)
        assert response.status == status, target
        assert b"Stock" not in response.body and stranger.encode() not in response.body, target
        assert status != 200 or b"Our village" in response.body, target
    for narrowing in ({"text": "stock"}, {"exclude_publisher": collection["museum"].publisher}):
        assert Client(public.url).search(theirs, **narrowing).results == []
    assert collection["museum"].thumbnail(shared)


def test_the_command_names_the_museum_there(public, collection):
    done = public.run("search", collection["theirs"])
    assert "Harbour Museum" in done.stdout and done.stderr == ""


def test_the_rate_is_that_which_was_given(public):
    statuses = [public.request("POST", "/v1/search?id=0").status for _ in range(400)]
    assert statuses[:120] == [400] * 120 and 503 in statuses


def test_its_page_says_that_it_shows_no_other_publisher(browser, public, collection):
    page = Page(browser, public)
    page.search(collection["photograph"])
    page.until_it_says("Found 1 copy")
    page.one("#filters summary").click()
    assert not page.one("[name=mine]").is_displayed()
    page.one("[name=publisher]").send_keys(collection["stranger"])
    page.click("Apply the filters")
    page.until_it_says("This site does not show that publisher.")


@pytest.mark.skipif(not Path("/usr/sbin/nginx").exists(), reason="needs nginx, which the system tests install")
def test_the_manuals_page_works_behind_the_manuals_nginx(browser, network, public, collection, site, tmp_path):
    def padded(megabytes):
        path = tmp_path / f"{megabytes}.jpg"
        path.write_bytes(collection["photograph"].read_bytes() + bytes(megabytes << 20))
        return str(path)

    browser.execute_cdp_cmd("Security.setIgnoreCertificateErrors", {"ignore": True})
    with manuals_nginx(tmp_path, network.peers[2].address, public.url.removeprefix("http://")) as url:
        write_manuals_page(tmp_path, url)
        page = Page(browser, replace(public, url=site))
        page.one("#picture").send_keys(padded(12))
        page.until_it_says("Found 1.")
        assert page.one("#results").text.strip() == "Our village"
        page.one("#picture").send_keys(padded(40))
        page.until_it_says("send a smaller copy")

        page = Page(browser, replace(public, url=url))
        page.search(collection["photograph"])
        page.until_it_says("Our village")
