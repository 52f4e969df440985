"""What the page says to a publisher one of whose pictures is blocked."""

from browsing import Page
from paintings import paint, village

from local_network import running_network, wait_for
from mosaic_client import Client


def test_the_report_of_copies_is_partial_beside_a_blocked_picture(browser, tmp_path):
    with running_network(3) as network:
        peer = network.peers[0]
        image = Client(peer.url, peer.token).publish(paint(tmp_path / "blocked.jpg", village(207)))
        peer.run("block", "--image", image, "--reason", "a complaint", "--steward-key", network.folder / "steward.key")
        wait_for(lambda: peer.request("GET", f"/v1/images/{image}").status == 404, "the block", 30)
        page = Page(browser, peer)
        page.open("copies")
        page.click("Find copies")
        page.until_it_says("Done.")
        assert "1 picture may have further copies" in page.one("#copies-status").text
