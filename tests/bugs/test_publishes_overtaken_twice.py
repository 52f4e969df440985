"""A slow publish that two removals by id overtake."""

import pytest

from .images import descriptors, id_of
from .timing import each, together


@pytest.mark.parametrize("unless_removed", [True, False], ids=["unless_removed", "control"])
def test_a_publish_that_two_removals_overtake_is_not_forbidden(site, unless_removed):
    peer, *_ = site.found(4)
    far = site.distant_client(peer, 400)
    stranger = site.client(peer, own_key=True)
    for n in range(3):
        far.save(descriptors(900 + n, 10), name=f"warm{n}")

    def race(n):
        rows = descriptors(n, 10)
        stranger.save(rows, name="theirs")

        def again():
            return [
                peer.remove(id_of(rows)).status,
                peer.publish(rows, name=f"b{n}").status,
                peer.publish(rows, name=f"b{n}", title="new", unless_removed=unless_removed).status,
            ]

        answers = together(
            lambda: far.publish(rows, name=f"a{n}"),
            lambda: peer.remove(id_of(rows)),
            again,
            delays=[0, 0.75, 1.1 + n * 0.06],
        )
        return answers[0].status

    assert set(each(race, range(16), 4)) <= {200, 503}
