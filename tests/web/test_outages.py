"""The web page while real peers are stopped or paused."""

import os
import signal
from contextlib import contextmanager

from browsing import Page
from paintings import paint, village
from selenium.webdriver.common.keys import Keys
from writing import remove_by_page, saved_titles

from local_network import running_network, wait_for


@contextmanager
def paused(peers):
    for peer in peers:
        os.kill(peer.pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for peer in peers:
            os.kill(peer.pid, signal.SIGCONT)


def test_a_removal_that_waits_says_so_and_is_sent_once(page, network, pair):
    with paused([page.peer]):
        remove_by_page(page, pair[0])
        assert page.one("#mine-status").text == f"Removing {pair[0]}…"
        page.press(Keys.ENTER)
    page.until(lambda: len(page.all("#listings .card")) == 1)
    assert page.one("#mine-status").text == f"Removed {pair[0]}."
    assert saved_titles(network, pair[0]) == []


def test_thumbnails_say_that_the_network_is_busy_and_then_appear(browser, tmp_path):
    with running_network(5) as network:
        peer = network.peers[0]
        picture = paint(tmp_path / "a.jpg", village(110)).read_bytes()
        # The gallery shows 60 at first.
        for query in [*(f"name={number}" for number in range(60)), "name=z1", "name=z2&thumbnail=false"]:
            body = (picture, "image/jpeg") if "z" in query else (bytes(range(128)), "application/x-descriptors")
            image = peer.request("POST", f"/v1/images?{query}", *body).json()["id"]
        page = Page(browser, peer)
        page.enter_token()
        page.until_it_says("62 pictures")
        with paused(network.peers[2:]):
            page.until(lambda: peer.request("GET", f"/v1/images/{image}/thumbnail?deadline_ms=200").status == 503)
            page.one("#filter").send_keys("z")
            browser.execute_script("scrollTo(0, document.body.scrollHeight)")
            page.until(lambda: len(set(page.texts("#listings .missing")) - {"…"}) > 0)
            assert set(page.texts("#listings .missing")) == {"Network busy…"}
        page.until(lambda: page.texts("#listings .missing") == ["No preview"])
        page.until(lambda: page.one("#listings img").get_property("naturalWidth"))


def test_a_search_that_misses_a_range_is_called_partial(browser, tmp_path):
    with running_network(16, ["--split-at", 500]) as network:
        network.load("preload", "--images", 100)
        wait_for(lambda: network.peers[0].status()["vocabulary"]["words"] > 60, "words in many ranges")
        network.settle()
        path = paint(tmp_path / "a.jpg", village(111))
        peers = {peer.address: peer for peer in network.peers}
        holders = network.peers[0].request("GET", "/v1/words").json()["largest"][0]["holders"]
        page = Page(browser, next(peer for address, peer in peers.items() if address not in holders))
        with paused([peers[address] for address in holders]):
            page.search(path)
            page.until_it_says("Nothing was found in the part of the network that answered.")
            assert page.one("#search-status").text.startswith("This answer is partial: only ")
        page.until(lambda: page.peer.request("POST", "/v1/search", path.read_bytes()).json().get("partial") is False)
        page.click("Try again")
        page.until_it_says("a.jpg: Nothing was found.")


def test_the_count_of_details_is_unknown_while_a_range_has_no_first_holder(browser):
    with running_network(5, ["--split-at", 1_000_000]) as network:
        for number in range(5):
            body = bytes(range(number, number + 128))
            assert network.peers[0].request("POST", "/v1/images", body, "application/x-descriptors").status == 200
        holders = network.peers[0].request("GET", "/v1/words").json()["largest"][0]["holders"]
        page = Page(browser, next(peer for peer in network.peers if peer.address not in holders[:3]))
        page.open("network")
        page.until(lambda: "Details indexed5" in page.texts("#figures .card"))
        with paused([peer for peer in network.peers if peer.address in holders[:3]]):
            page.until(lambda: "Details indexedunknown" in page.texts("#figures .card"))
