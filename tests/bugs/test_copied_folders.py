"""Data folders that were copied, put back or emptied."""

import json
import shutil
import time

import pytest

from local_network import wait_for

from .marks import takes_minutes
from .peers import command, settle, stop, succeeded, wait_until_ready
from .timing import until


@takes_minutes(1)
def test_a_founder_put_back_to_before_its_first_start_founds_no_second_network(site):
    peers = site.new_peers(4)
    founder = peers[0]
    init = command("init", "--data", founder.data, "--listen", founder.address, "--json")
    shutil.copytree(founder.data, f"{founder.data}.unused")
    for peer in peers:
        peer.invite = json.loads(succeeded(init).stdout)["invite"]
    wait_for(founder.start().status, "the founder")
    for peer in peers[1:]:
        peer.start()
    wait_until_ready(peers)
    settle(peers)
    saved = peers[1].save_numbered(range(30))
    founder.stop()
    shutil.rmtree(founder.data)
    shutil.copytree(f"{founder.data}.unused", founder.data)
    founder.start()
    newcomers = site.new_peers(2)
    for peer in newcomers:
        peer.invite = founder.invite
        peer.start()
    time.sleep(20)
    for peer in peers + newcomers:
        assert peer.sure_tally(saved) == {"found": 30}


@takes_minutes(1)
@pytest.mark.parametrize(
    ("kind", "starts_first"),
    [([], False), (["--client-only"], False), (["--client-only"], True)],
    ids=["holder", "client", "client first"],
)
def test_a_copy_of_a_running_folder_says_so_and_stops(site, kind, starts_first):
    peers = site.found(4)
    saved = peers[1].save_numbered(range(30))
    copy = site.new_peer(*kind)
    peers[0].stop()
    shutil.copytree(peers[0].data, copy.data)
    first, second = (copy, peers[0]) if starts_first else (peers[0], copy)
    wait_until_ready([first.start()])
    time.sleep(2)
    second.start()
    assert until(lambda: not copy.is_running(), 20)
    assert copy.process.returncode == 4
    assert f"is running at {peers[0].address}" in copy.log()
    settle(peers)
    assert peers[0].sure_tally(saved) == {"found": 30}


@takes_minutes(1)
@pytest.mark.parametrize("emptied", [0, 1], ids=["founder", "after the founder's death"])
def test_an_emptied_peer_whose_invite_leads_to_nobody_is_found_by_the_others(site, emptied):
    peers = site.found(5)
    saved = peers[0].save_numbered(range(30))
    stop(peers[: emptied + 1])
    shutil.rmtree(peers[emptied].data)
    peers[emptied].start()
    assert peers[emptied].sure_tally(saved) == {"found": 30}
