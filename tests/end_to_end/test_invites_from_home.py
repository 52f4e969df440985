"""An invite that runs out works wherever its sponsor is, and a volunteer who cannot hold or join is told why."""

import numpy as np
import pytest
from internet import is_possible

from local_network import wait_for

pytestmark = pytest.mark.skipif(not is_possible(), reason="network namespaces need root, with the right to make them")


@pytest.fixture
def founded(internet):
    return internet.found(internet.farm([f"198.18.{number}.1" for number in range(4)]))


def holds_at(machine, host):
    status = machine.status()
    return status.get("ready") and not status["client_only"] and status["address"] == f"{host}:7100"


def sponsor_at_home(internet, founded):
    """Returns it, and its invite."""
    (founder, *_), standing_invite = founded
    sponsor = internet.home(forwarded_port=7100)
    sponsor.start_peer("--join", standing_invite)
    wait_for(lambda: holds_at(sponsor, sponsor.router.address), "the sponsor to hold")
    key = founder.folder / ".config/mosaic/steward.key"
    return sponsor, sponsor.ask("invite", "--role", "publish", "--steward-key", key)["invite"]


def expect_to_join(newcomer, invite):
    newcomer.start_peer("--join", invite)
    wait_for(lambda: newcomer.peer.poll() is not None or newcomer.status().get("ready"), "the newcomer")
    assert newcomer.peer.poll() is None, (newcomer.folder / "log").read_text()
    picture = newcomer.folder / "picture.npy"
    np.save(picture, np.random.default_rng(1).integers(0, 120, (300, 128), np.uint8))
    newcomer.ask("publish", picture)
    answer = newcomer.ask("search", picture)
    assert not answer["partial"] and answer["results"][0]["match"] == "identical"


def test_an_invite_works_behind_its_sponsors_own_router(internet, founded):
    sponsor, invite = sponsor_at_home(internet, founded)
    expect_to_join(internet.machine_behind(sponsor.router, "192.168.1.3"), invite)


def test_an_invite_works_after_its_sponsors_address_has_changed(internet, founded):
    sponsor, invite = sponsor_at_home(internet, founded)
    internet.renumber(sponsor.router)
    wait_for(lambda: holds_at(sponsor, sponsor.router.address), "the sponsor to move")
    expect_to_join(internet.home(), invite)


def explanation(machine):
    return machine.status().get("reachability", {}).get("explanation", "")


def test_the_advice_names_carrier_nat_and_the_address_that_shows_it(internet, founded):
    carrier = internet.carrier()
    home = internet.home(forwarded_port=7100, carrier=carrier)
    home.start_peer("--join", founded[1])
    wait_for(lambda: "carrier NAT" in explanation(home), "the advice")
    assert f"another Internet address than {carrier.address}," in explanation(home)


def test_the_advice_names_blocked_udp(internet, founded):
    home = internet.home()
    home.router.block_udp()
    home.router.run("nft add rule ip router passing ip protocol tcp drop")
    home.start_peer("--join", founded[1])
    wait_for(lambda: "UDP may be blocked" in explanation(home), "the advice")
