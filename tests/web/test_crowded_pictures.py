"""The page searches, publishes, edits and removes a picture on which another publisher has filled its room.

One of the five holders is dead meanwhile.
"""

from browsing import Page
from paintings import paint, village
from selenium.webdriver.common.keys import Keys
from writing import publish_by_page, remove_by_page, saved_titles, type_title

from local_network import another_publisher, running_network, wait_for


def test_the_owner_is_shown_and_can_write(browser, tmp_path):
    path = paint(tmp_path / "mine.jpg", village(121))
    with running_network(5) as network, another_publisher(network.peers[0]) as squatter:
        network.peers[4].kill()

        def squat(number):
            target = f"/v1/images?name={number:02}&title={'t' * 2048}&url={'u' * 2048}&rights={'r' * 115}"
            return squatter.request("POST", target, path.read_bytes()).status

        for number in range(23):
            wait_for(lambda number=number: squat(number) == 200, "the publish")
        page = Page(browser, network.peers[1])
        page.enter_token()
        publish_by_page(page, path, "Mine " * 30)
        page.until_it_says("Published 1 of 1 picture.")
        page.until(lambda: page.all("#listings .card"))
        type_title(page, "Edited " * 30, Keys.ENTER, opening=path.name)
        page.until_it_says("Saved mine.jpg.")

        page = Page(browser, network.peers[0])
        page.search(path)
        page.until_it_says("And more listings")
        page.until_it_says("Edited")
        page.enter_token()
        page.until(lambda: page.all("#listings .card"))
        remove_by_page(page, path.name)
        page.until_it_says("Removed mine.jpg. It can still be found by")
        assert saved_titles(network, path.name) == []
