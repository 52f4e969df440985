"""The page's view of the network."""

import pytest

from local_network import running_network


@pytest.fixture
def network():
    """An empty one, whose only word must split. Words that earlier pictures have made may share a load evenly."""
    with running_network(5) as running:
        yield running


def test_the_network_view_shows_peers_and_splits(page, network):
    page.one('nav a[href="#network"]').click()
    page.until_it_says("(this one)")
    assert len(page.all("#peers tbody tr")) == 5
    page.until(lambda: page.one("#health").text.startswith("Healthy"))
    network.load("preload", "--images", 200)
    page.until_it_says(" split.")
    page.photograph("network")
