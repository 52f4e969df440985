"""The listed image is sent again with `unless_removed` while a new one replaces it. The new one should remain."""

import time

from .images import descriptors, id_of
from .marks import require
from .timing import each, together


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
