"""A few clients send the listed image again at once, with `replace` and `unless_removed`. All must succeed."""

from functools import partial

from .images import descriptors
from .marks import needs_prompt_cores, open_bug
from .timing import each, together

pytestmark = needs_prompt_cores


@open_bug("few-distant-racers-are-busy", sometimes=True)
def test_four_with_the_image_that_the_name_has_all_succeed(site):
    peer, *_ = site.found(4)
    far = [site.distant_client(peer, 200) for _ in range(2)]

    def race(n):
        rows, query = descriptors(n, 8), {"name": f"n{n}", "replace": True, "unless_removed": True}
        peer.save(rows, name=f"n{n}")
        return [one.status for one in together(*[partial(far[i % 2].publish, rows, **query) for i in range(4)])]

    assert each(race, range(10), 10) == [[200] * 4] * 10
