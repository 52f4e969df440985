"""Replacements of one name that overlap."""

import itertools
import time
from collections import Counter
from functools import partial

import pytest

from .images import descriptors, features, id_of
from .marks import needs_prompt_cores, open_bug, require
from .timing import each, meanwhile, together

# A few clients send the listed image again at once, with `replace` and `unless_removed`. All must succeed.


@needs_prompt_cores
@open_bug("few-distant-racers-are-busy", sometimes=True)
def test_four_careful_ones_with_the_image_that_the_name_has_all_succeed(site):
    peer, *_ = site.found(4)
    far = [site.distant_client(peer, 200) for _ in range(2)]

    def race(n):
        rows, query = descriptors(n, 8), {"name": f"n{n}", "replace": True, "unless_removed": True}
        peer.save(rows, name=f"n{n}")
        return [one.status for one in together(*[partial(far[i % 2].publish, rows, **query) for i in range(4)])]

    assert each(race, range(10), 10) == [[200] * 4] * 10


# The listed image is sent again with `unless_removed` while a new one replaces it. The new one should remain.


def test_a_careful_republish_does_not_undo_a_replacement(site):
    peer, *others = site.found(4)

    def outcome(n):
        name, old, new = f"n{n}", descriptors(2 * n, 20), descriptors(2 * n + 1, 20)
        peer.save(old, name=name)
        time.sleep(0.3)
        replaced, again = together(
            lambda: peer.publish(new, name=name, replace=True),
            lambda: others[0].publish(old, name=name, replace=True, unless_removed=True),
            delays=[0, n % 10 * 0.003],
        )
        require(replaced.status in (200, 503), replaced)
        if replaced.status == 200 and again.status != 503:
            return peer.has(id_of(new)), peer.has(id_of(old)), again.status

    wrong = [one for one in each(outcome, range(40), 6) if one and one[:2] != (True, False)]
    assert not wrong, f"{len(wrong)} of 40: (new listed, old listed, careful answer) = {set(wrong)}"


# A few replacements of one name race, from far away. All must succeed.


@needs_prompt_cores
def test_four_with_the_image_that_the_name_has_all_succeed(site):
    peer, *_ = site.found(4)
    far = [site.distant_client(peer, 200) for _ in range(2)]

    def race(n):
        rows = descriptors(n, 8)
        peer.save(rows, name=f"n{n}")
        calls = [partial(far[i % 2].publish, rows, name=f"n{n}", replace=True, title=f"t{i}") for i in range(4)]
        return [answer.status for answer in together(*calls)]

    assert each(race, range(10), 10) == [[200] * 4] * 10


@needs_prompt_cores
def test_two_with_new_images_and_unless_removed_both_succeed(site):
    peer, *_ = site.found(4)
    far = [site.distant_client(peer, 40) for _ in range(2)]

    def race(n):
        peer.save(descriptors(100 * n, 8), name=f"n{n}")
        careful = {"name": f"n{n}", "replace": True, "unless_removed": True}
        answers = together(
            partial(far[0].publish, descriptors(100 * n + 1, 8), title="t", **careful),
            partial(far[1].publish, descriptors(100 * n + 2, 8), url="u", **careful),
        )
        require(len(peer.catalogue(name=f"n{n}")) == 1, "exactly one remains")
        return [answer.status for answer in answers]

    assert each(race, range(20), 5) == [[200, 200]] * 20


@needs_prompt_cores
def test_two_with_unless_removed_and_no_texts_both_succeed(site):
    peers = site.found(4)
    for n in range(40):
        peers[0].save(descriptors(3 * n), name=f"n{n}")
        careful = {"name": f"n{n}", "replace": True, "unless_removed": True}
        racers = [partial(peers[place].publish, descriptors(3 * n + place), **careful) for place in (1, 2)]
        assert [answer.status for answer in together(*racers, delays=[0, n / 2000])] == [200, 200]
        assert len(peers[0].catalogue(name=f"n{n}")) == 1


# Replacements of one name that race must all succeed, also if their images have other listings.


RACERS = 24
SMALL, LARGE = (640, 480), (1280, 960)
BUSY = open_bug("racers-with-listed-images-are-busy", sometimes=True)


@needs_prompt_cores
@pytest.mark.parametrize(
    ("by_a_stranger", "listed_size"),
    [
        pytest.param(False, LARGE, id="own_listing", marks=BUSY),
        pytest.param(True, LARGE, id="anothers_listing"),
        pytest.param(True, SMALL, id="control_same_size"),
    ],
)
def test_racing_replacements_with_images_that_are_listed_elsewhere_all_succeed(site, by_a_stranger, listed_size):
    peer, *_ = site.found(4)
    lister = site.client(peer, own_key=True) if by_a_stranger else peer
    far = [site.distant_client(peer, 40) for _ in range(2)]

    def race(name, numbers):
        def list_elsewhere(n):
            lister.save(features(descriptors(n, 20), size=listed_size), name=f"other{n}")

        def replace(n):
            return far[n % 2].publish(features(descriptors(n, 20), size=SMALL), name=name, replace=True).status

        each(list_elsewhere, numbers)
        return Counter(together(*[lambda n=n: replace(n) for n in numbers]))

    races = [race(f"n{first}", range(first, first + RACERS)) for first in (0, 100)]
    print(races)
    statuses = sum(races, Counter())
    require(set(statuses) <= {200, 503}, races)
    assert not statuses[503]


# What a replacement or a removal by name has ended stays ended, whichever replacements overlap it.


@needs_prompt_cores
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


@needs_prompt_cores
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


# Two replacements of one image overlap. What only one of them brings is saved, whichever counts as the later.


OLD, NEW = b"\xff\xd8\xffold", b"\xff\xd8\xffnew"


@needs_prompt_cores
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


@needs_prompt_cores
@open_bug("replacements-of-one-listed-image-all-busy", sometimes=True)
def test_64_racing_replacements_of_an_image_that_is_listed_all_succeed(site):
    peers = site.found(5, "--impair-delay-ms", 10)
    rows = descriptors(1, 20)
    image = peers[0].save(features(rows, 1, OLD, (640, 480)), name="n")
    answers = together(*(partial(peers[n % 5].publish, rows, name="n", title=str(n), replace=True) for n in range(64)))
    statuses = [answer.status for answer in answers]
    require(set(statuses) <= {200, 503} and peers[0].get(image, "/thumbnail").body == OLD, statuses)
    assert statuses.count(200) == 64


@open_bug("two-replacements-take-over-one-listing", sometimes=True)
def test_only_one_of_two_that_spare_each_other_takes_over_the_title(site):
    peer, *_ = site.found(3)
    far = site.distant_client(peer, 40)
    for n in range(10):
        listing = {"name": f"n{n}", "replaces": peer.save(descriptors(3 * n, 8), name=f"n{n}", title="old")}
        together(
            partial(far.publish, descriptors(3 * n + 1, 8), **listing),
            partial(peer.publish, descriptors(3 * n + 2, 8), **listing),
            delays=[0, 0.3 + 0.06 * n],
        )
        assert [found["title"] for found in peer.catalogue(name=f"n{n}")].count("old") <= 1
