"""What a replacement or a removal by name has ended stays ended, whichever replacements overlap it."""

import itertools
import time

import pytest

from .images import descriptors, id_of
from .marks import needs_prompt_cores, require
from .timing import each, meanwhile, together

pytestmark = needs_prompt_cores


@pytest.mark.parametrize("overlaps", [True, False])
def test_the_loser_of_a_race_stays_replaced(site, overlaps):
    peer, *_ = site.found(4)
    far = site.distant_client(peer, 40)

    def outcome(n):
        name, images = f"n{n}", [descriptors(2 * n + i)[:20] for i in range(2)]
        answers = together(
            lambda: far.publish(images[0], name=name, replace=True),
            lambda: peer.publish(images[1], name=name, replace=True),
            delays=[0, 0.1 + n * 0.005 if overlaps else 3],
        )
        require([answer.status for answer in answers] == [200, 200], answers)
        (winner,) = peer.catalogue(name=name)
        (loser,) = (rows for rows in images if id_of(rows) != winner["id"])
        noted = id_of(loser) in [item["id"] for item in peer.catalogue(name=name, removed=True)]
        return noted, peer.publish(loser, name=name, unless_removed=True).status, len(peer.catalogue(name=name))

    outcomes = each(outcome, range(30), 6)
    wrong = [one for one in outcomes if one != (True, 404, 1)]
    assert not wrong, f"{len(wrong)} of {len(outcomes)}: (noted as removed, status, listings) = {wrong[0]}"


@pytest.mark.parametrize("images", [2, 1])
def test_a_removal_by_name_ends_the_texts_of_images_that_take_turns(site, images):
    peer, *_ = site.found(4)
    far = site.distant_client(peer, 50)

    def title_afterwards(n):
        name, turns = f"n{n}", itertools.cycle([descriptors(2 * n + i, 20) for i in range(images)])
        peer.save(next(turns), name=name, title="secret")
        with meanwhile(lambda: peer.save(next(turns), name=name, replace=True), pause=0.25 + n * 0.01):
            time.sleep(n * 0.037 % 0.4)
            require(far.remove_named(name).status == 200, "the removal")
        return [listing["title"] for listing in peer.catalogue(name=name)]

    kept = [titles for titles in each(title_afterwards, range(30), 6) if "secret" in titles]
    assert not kept, f"{len(kept)} of 30 kept the title"
