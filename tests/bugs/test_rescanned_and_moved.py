"""Texts follow a picture that is both rescanned and renumbered between two syncs."""

from .marks import open_bug, require
from .pictures import picture, rescan, save


@open_bug("renumbering-gives-each-picture-its-neighbours-texts")
def test_a_picture_that_is_rescanned_and_renumbered_gets_no_neighbours_title(site):
    peer, *_ = site.found(3)

    def sync(*pictures):
        for place, image in enumerate(pictures, 1):
            save(f"scans/{place}.jpg", image)
        return [file["id"] for file in peer.ask("publish", "scans", "--replace")["files"]]

    for place, image_id in enumerate(sync(picture(1), picture(2)), 1):
        require(peer.edit(image_id, name=f"{place}.jpg", title=f"Picture {place}").status == 200, "the edit failed")
    _, first, _ = sync(picture(3), rescan(picture(1)), rescan(picture(2)))
    assert "Picture 2" not in [listing["title"] for listing in peer.catalogue() if listing["id"] == first]
