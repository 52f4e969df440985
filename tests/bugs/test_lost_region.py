"""The health says when a range would stop without one of three regions."""

from .marks import takes_minutes
from .peers import found, kill
from .timing import until


def needs_one_region(peer):
    return any("votes in one region" in reason for reason in peer.status()["health"]["reasons"])


@takes_minutes(1)
def test_a_network_that_follows_the_advice_outlasts_its_largest_region(site):
    large = site.new_peers(5, "--region", "a")
    small = [site.new_peer("--region", region) for region in "bc"]
    found(large + small)
    saved = small[0].save_numbered(range(10))
    assert all(map(needs_one_region, large + small))
    assert until(lambda: small[0].health() == "healthy", 20)

    small += [peer for region in "bc" for peer in site.join(small[0], 1, "--region", region)]
    assert until(lambda: all(peer.health() == "healthy" and not needs_one_region(peer) for peer in large + small), 30)
    kill(large)
    saved |= small[0].save_numbered(range(10, 15))
    assert small[0].sure_tally(saved) == {"found": 15}
