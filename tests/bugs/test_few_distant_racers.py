"""A few replacements of one name race, from far away. All must succeed."""

from functools import partial

from .images import descriptors
from .marks import needs_prompt_cores, open_bug, require
from .timing import each, together

pytestmark = needs_prompt_cores


def test_four_with_the_image_that_the_name_has_all_succeed(site):
    peer, *_ = site.found(4)
    far = [site.distant_client(peer, 200) for _ in range(2)]

    def race(n):
        rows = descriptors(n, 8)
        peer.save(rows, name=f"n{n}")
        calls = [partial(far[i % 2].publish, rows, name=f"n{n}", replace=True, title=f"t{i}") for i in range(4)]
        return [answer.status for answer in together(*calls)]

    assert each(race, range(10), 10) == [[200] * 4] * 10


@open_bug("careful-loser-of-a-race-is-refused", sometimes=True)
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


def test_two_with_unless_removed_and_no_texts_both_succeed(site):
    peers = site.found(4)
    for n in range(40):
        peers[0].save(descriptors(3 * n), name=f"n{n}")
        careful = {"name": f"n{n}", "replace": True, "unless_removed": True}
        racers = [partial(peers[place].publish, descriptors(3 * n + place), **careful) for place in (1, 2)]
        assert [answer.status for answer in together(*racers, delays=[0, n / 2000])] == [200, 200]
        assert len(peers[0].catalogue(name=f"n{n}")) == 1
