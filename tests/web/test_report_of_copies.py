"""The page's report of copies."""

import pytest
from browsing import Page
from paintings import mirrored, paint, village
from selenium.webdriver.support.select import Select

from local_network import another_publisher, running_network


@pytest.fixture
def network():
    """An empty one, since a report would show the pictures of other tests too."""
    with running_network(5) as running:
        yield running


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
    page.until_it_says("The linked picture: Found 1 copy")


def test_the_report_of_copies_goes_past_a_busy_picture_and_shows_no_listing_as_its_own_copy(browser, network, tmp_path):
    with another_publisher(network.peers[0]) as peer:
        ids = [
            peer.request("POST", f"/v1/images?name={name}", paint(tmp_path / name, village(seed)).read_bytes()).json()[
                "id"
            ]
            for name, seed in (("busy.jpg", 205), ("twin-a.jpg", 206), ("twin-b.jpg", 206))
        ]
        page = Page(browser, peer)
        browser.execute_script(f"""
            const realFetch = fetch, busy = () => Response.json({{error: "busy"}}, {{status: 503}});
            window.fetch = async (url, options) => (url.includes("{ids[0]}") ? busy() : realFetch(url, options));""")
        page.open("copies")
        page.click("Find copies")
        page.until(lambda: "Searching" not in page.one("#copies-status").text)
        assert "1 picture may have further copies" in page.one("#copies-status").text
        (pair,) = page.texts("#pairs .result")
        assert pair.count("twin-a.jpg") == pair.count("twin-b.jpg") == 1


@pytest.mark.parametrize("listings_a_page", [1, 1000])
def test_the_report_of_copies_shows_all_of_a_pictures_names(browser, network, tmp_path, listings_a_page):
    art, names = village(208 + listings_a_page), ["first.jpg", "second.jpg", "third.jpg"]
    network.peers[0].request("POST", "/v1/images?name=theirs", paint(tmp_path / "b.jpg", mirrored(art)).read_bytes())
    with another_publisher(network.peers[0]) as peer:
        for name in names:
            peer.request("POST", f"/v1/images?name={name}", paint(tmp_path / "a.jpg", art).read_bytes())
        page = Page(browser, peer)
        browser.execute_script(f"""
            const realFetch = fetch, paged = (url) => url.replace("listings?", "listings?limit={listings_a_page}&");
            window.fetch = (url, options) => realFetch(paged(url), options);""")
        page.open("copies")
        Select(page.one("#whose")).select_by_value("others")
        page.click("Find copies")
        page.until_it_says("Done. 1 pair found for 1 picture.")
        assert sorted(page.texts("#pairs figcaption a")) == names
