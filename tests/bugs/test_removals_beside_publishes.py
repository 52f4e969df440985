"""A removal by name passes at full peers, also while a client keeps trying to publish under that name."""

import itertools
import time

from .images import descriptors
from .marks import needs_prompt_cores, open_bug, require
from .test_backing_out import are_refused_for_room
from .timing import each, meanwhile, until

pytestmark = needs_prompt_cores


def test_a_removal_by_name_passes_beside_a_publish_that_full_peers_refuse(site):
    peer, *_ = site.found(3, "--max-disk", "4MiB")
    far = site.distant_client(peer, 120)
    for n in range(6):
        peer.save(descriptors(n, 20), name=f"n{n}")
    numbers = itertools.count(100)
    is_full = until(lambda: are_refused_for_room(peer, [next(numbers) for _ in range(4)]), 120, pause=0)
    require(is_full, "the stores do not fill")

    def removal(n):
        name = f"n{n}"
        with meanwhile(lambda: peer.publish(descriptors(50 + n, 300), name=name, deadline_ms=300).status) as tries:
            time.sleep(1)
            status = far.remove_named(name).status
        require(set(tries) == {503}, tries)
        return status

    statuses = each(removal, range(6))
    assert statuses == [200] * 6, statuses


@open_bug("removal-by-name-never-ends", sometimes=True)
def test_a_removal_by_name_ends_beside_two_images_that_take_turns(site):
    peer, *_ = site.found(4)
    far = site.distant_client(peer, 150)

    def removal(n):
        turns = itertools.cycle([(descriptors(2 * n + i, 8), {text: "x"}) for i, text in enumerate(["url", "rights"])])

        def replace():
            rows, text = next(turns)
            return peer.publish(rows, name=f"n{n}", replace=True, **text)

        with meanwhile(replace):
            time.sleep(0.5)
            return far.remove_named(f"n{n}").status

    statuses = each(removal, range(4))
    require(set(statuses) <= {200, 503}, statuses)
    require(all(far.remove_named(f"n{n}").status in (200, 404) for n in range(4)), "it is busy once the images rest")
    assert statuses == [200] * 4
