"""Replacements of one name that race must all succeed, also if their images have other listings."""

from collections import Counter

import pytest

from .images import descriptors, features
from .marks import needs_prompt_cores, open_bug, require
from .timing import each, together

pytestmark = needs_prompt_cores
RACERS = 24
SMALL, LARGE = (640, 480), (1280, 960)
BUSY = open_bug("racers-with-listed-images-are-busy", sometimes=True)


@pytest.mark.parametrize(
    ("by_a_stranger", "listed_size"),
    [
        pytest.param(False, LARGE, id="own_listing", marks=BUSY),
        pytest.param(True, LARGE, id="anothers_listing", marks=BUSY),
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
