"""No publisher can use up another's room on an image, and every client can get all its listings."""

import json

from mosaic_client import Client

from .images import descriptors
from .peers import TOKEN, command, sure


def test_all_listings_of_a_crowded_image_can_be_read(site):
    squatter, *_ = site.found(3)
    owner = site.client(squatter, own_key=True)
    image, texts = descriptors(1), {"title": "t" * 2048, "url": "u" * 2048}
    names = [f"{number:02}" for number in range(23)]
    for name in names:
        Client(squatter.url, TOKEN).publish(image, name=name, **texts)
    assert squatter.publish(image, name="one too many", **texts).status == 413
    image_id = sure(lambda: owner.publish(image, name="own", **texts))["id"]

    client = Client(owner.url, TOKEN)
    [found] = client.search(image).results
    assert found.more_listings and [listing.name == "own" for listing in found.listings] == [False, True]
    assert sorted(listing.name for listing in client.get(image_id)) == [*names, "own"]
    shown = json.loads(command("get", image_id, "--json", "--peer", owner.url).stdout)
    assert sorted(listing["name"] for listing in shown["listings"]) == [*names, "own"]
    assert "more_listings" not in shown
    assert client.remove(image_id).other_listings == len(names)
