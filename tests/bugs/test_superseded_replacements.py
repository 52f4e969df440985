"""Two replacements of one image overlap. What only one of them brings is saved, whichever counts as the later."""

from functools import partial

import pytest

from .images import descriptors, features
from .marks import needs_prompt_cores, open_bug, require
from .timing import each, together

pytestmark = needs_prompt_cores
OLD, NEW = b"\xff\xd8\xffold", b"\xff\xd8\xffnew"


@pytest.mark.parametrize("rival", ["overlaps", "before", "after"])
def test_a_replacement_saves_its_thumbnail_and_size_beside_a_rival_that_brings_none(site, rival):
    peer, *_ = site.found(4)
    far = site.distant_client(peer, 40)

    def outcome(n):
        name, rows = f"n{n}", descriptors(n, 20)
        image = peer.save(features(rows, 1, OLD, (640, 480)), name=name)
        answers = together(
            lambda: far.publish(features(rows, 2, NEW, (800, 600)), name=name, replace=True),
            lambda: peer.publish(rows, name=name, replace=True),
            delays={"overlaps": [0, 0.1 + n * 0.005], "before": [1, 0], "after": [0, 3]}[rival],
        )
        require([answer.status for answer in answers] == [200, 200], answers)
        return peer.get(image, "/thumbnail").body, peer.get(image).body["width"]

    wrong = [one for one in each(outcome, range(30), 6) if one != (NEW, 800)]
    assert not wrong, f"{len(wrong)} of 30: (thumbnail, width) = {set(wrong)}"


@open_bug("replacements-of-one-listed-image-all-busy", sometimes=True)
def test_64_racing_replacements_of_an_image_that_is_listed_all_succeed(site):
    peers = site.found(5, "--impair-delay-ms", 10)
    rows = descriptors(1, 20)
    image = peers[0].save(features(rows, 1, OLD, (640, 480)), name="n")
    answers = together(*(partial(peers[n % 5].publish, rows, name="n", title=str(n), replace=True) for n in range(64)))
    statuses = [answer.status for answer in answers]
    require(set(statuses) <= {200, 503} and peers[0].get(image, "/thumbnail").body == OLD, statuses)
    assert statuses.count(200) == 64
