"""Filters, profiles and dates on the page."""

from datetime import date, timedelta

import pytest
from paintings import mirrored, paint, village

from local_network import another_publisher
from mosaic_client import Client

MARKUP = '<img src=x onerror="document.title=1">'


@pytest.fixture(scope="module")
def listed(network, tmp_path_factory):
    """A picture, and the key of a stranger who lists it later, with a copy."""
    folder = tmp_path_factory.mktemp("listed")
    path = paint(folder / "village.jpg", village(411))
    Client(network.peers[0].url, network.peers[0].token).publish(path, title="Dürer's village", rights="CC0")
    with another_publisher(network.peers[0]) as peer:
        stranger = Client(peer.url, peer.token)
        stranger.set_profile(name=MARKUP, url="javascript:alert(1)", contact="sales@stock.example")
        stranger.publish(path, title="Stock photo")
        stranger.publish(paint(folder / "poster.jpg", mirrored(village(411))), title="Poster")
        return path, stranger.publisher


def until_it_lists(page, *titles):
    page.until(lambda: tuple(page.texts("#results strong")) == titles)


def test_results_say_who_and_when_and_a_profile_stays_text(page, listed):
    page.search(listed[0])
    until_it_lists(page, "Dürer's village", "Stock photo", "Poster")
    page.until_it_says(f"unchecked: {MARKUP} · javascript:alert(1) · sales@stock.example")
    assert page.all(".claim :is(img, a)") == []
    assert page.texts(".key")[1] == listed[1]
    assert page.one("main").text.count("Published ") == 3
    page.photograph("publishers")

    page.open("copies")
    page.click("Find copies")
    page.until_it_says(MARKUP)
    assert "Published " in page.one("#pairs figcaption").text


def test_results_do_not_wait_for_profiles(page, listed):
    page.browser.execute_script("""
        const realFetch = fetch;
        window.fetch = (url, how) => (url.includes("profile") ? new Promise(() => {}) : realFetch(url, how));""")
    page.search(listed[0])
    until_it_lists(page, "Dürer's village", "Stock photo", "Poster")


def test_each_filter_narrows_the_results(page, listed):
    def apply(name, value):
        page.click("Clear the filters")
        until_it_lists(page, "Dürer's village", "Stock photo", "Poster")
        page.browser.execute_script("arguments[0].value = arguments[1]", page.one(f"#filters [name={name}]"), value)
        page.click("Apply the filters")

    page.one("#filters summary").click()
    page.one("[name=mine]").click()
    page.search(listed[0])
    until_it_lists(page, "Dürer's village")
    page.until_it_says("Only listings that pass the filters count.")
    for name, value in (("text", "village DURER"), ("rights", "cc0")):
        apply(name, value)
        until_it_lists(page, "Dürer's village")
    apply("since", str(date.today() + timedelta(2)))
    page.until_it_says("Nothing was found")
    apply("since", str(date.today() - timedelta(2)))
    until_it_lists(page, "Dürer's village", "Stock photo", "Poster")
    page.all(".in-text")[1].click()
    until_it_lists(page, "Stock photo", "Poster")
    page.photograph("filters")

    apply("publisher", "1fad0b58")
    assert "64 digits" in page.one("[name=publisher]").get_property("validationMessage")
    page.search(listed[0])
    page.until_it_says("Correct the filters")


def test_a_profile_is_saved_and_read_again(page, network):
    def open_dialog():
        page.enter_token()
        page.click("My profile")
        page.until(page.one("#profile [name=name]").is_enabled)

    open_dialog()
    page.one("#profile [name=name]").send_keys(MARKUP)
    page.one("#profile [name=url]").send_keys("https://museum.example/")
    page.click("Save my profile")
    page.until_it_says("Your profile is saved.")
    page.photograph("profile")
    assert Client(network.peers[0].url).profile().name == MARKUP
    page.click("Close")
    page.click("Forget the token")
    open_dialog()
    assert page.one("#profile [name=url]").get_property("value") == "https://museum.example/"
