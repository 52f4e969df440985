"""Publishes give way to searches only where there is a queue or a surge."""

import itertools
import time
from collections import Counter
from contextlib import ExitStack

from .images import descriptors, near_copy
from .marks import needs_prompt_cores, takes_minutes
from .timing import meanwhile, timed, together

pytestmark = needs_prompt_cores


@takes_minutes(1)
def test_publishes_pass_beside_steady_batches_of_four_searches(site):
    """Four searches run all the time, and the network is all but idle."""
    peer, *_ = site.found(4, "--impair-delay-ms", 75)
    peer.save(descriptors(1))
    numbers = itertools.count(100)

    def search():
        return peer.search(near_copy(1)).status

    def publish():
        return timed(lambda: peer.publish(descriptors(next(numbers), 20)).status)

    with ExitStack() as stack:
        stack.enter_context(meanwhile(lambda: together(*[search] * 4)))
        time.sleep(10)
        publishers = [stack.enter_context(meanwhile(publish)) for _ in range(12)]
        time.sleep(25)
    publishes = sorted(sum(publishers, []))
    statuses = Counter(status for _, status in publishes)
    print(f"{statuses}, median {publishes[len(publishes) // 2][0]:.1f} s, longest {publishes[-1][0]:.1f} s")
    assert set(statuses) == {200}
