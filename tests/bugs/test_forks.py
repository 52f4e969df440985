"""What peers have acknowledged stands, though `recover` did without them."""

import base64
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from .faults import heal, shell
from .images import descriptors, near_copy
from .marks import require, takes_minutes
from .peers import is_settled, settle, sure
from .timing import until


def cut_off_together(peers):
    ports = "{ " + ", ".join(str(peer.port) for peer in peers) + " }"
    shell(f"""nft 'add table ip cut; add chain ip cut input {{ type filter hook input priority 0; }};
        add rule ip cut input udp sport {ports} udp dport != {ports} drop;
        add rule ip cut input udp dport {ports} udp sport != {ports} drop'""")


def has_set_aside(peers):
    return any(any(peer.data.glob("set-aside-*")) for peer in peers)


@takes_minutes(2)
def test_publishes_that_cross_the_healing_are_all_found(site):
    peers = site.found(16, "--freeze-vocabulary", "--no-adapt")
    client = site.client(peers[0])
    old = peers[0].save_numbered(range(60)) | client.save_numbered([999])
    words = sure(lambda: peers[0].call("GET", "/v1/words"))
    holders = [site.at(address) for address in words["largest"][0]["holders"]]
    other = next(peer for peer in peers if peer not in holders)
    cut_off_together([*holders, client])
    time.sleep(12)
    other.must("recover", "--accept-data-loss")
    require("the network goes on with" not in other.log(), "a recovery of under half of the ring")
    for _ in range(8):
        assert not other.tally({n: id for n, id in old.items() if other.get(id).status == 200}, near_copy)["missing"]
        time.sleep(1)
    time.sleep(20)

    def publish_six(first):
        return {number: client.save(descriptors(number), name=f"n{number}") for number in range(first, first + 6)}

    with ThreadPoolExecutor(16) as pool:
        writers = pool.map(publish_six, range(1000, 1160, 10))
        time.sleep(1.5)
        heal()
        saved = old | {number: id for six in writers for number, id in six.items()}
    until(lambda: all("set aside" in peer.log() for peer in holders) and is_settled(peers), 45)
    assert other.sure_tally(saved, near_copy) == {"found": len(saved)}
    assert {listing["id"] for listing in other.catalogue()} == set(saved.values())
    assert until(lambda: not has_set_aside(peers), 30)


@takes_minutes(2)
def test_the_side_that_was_shut_out_brings_its_writes_along_with_rejoin(site):
    peers = site.found(7)
    shut_out, recovered = peers[:4], peers[4:]
    saved = peers[0].save_numbered(range(30))
    cut_off_together(shut_out)
    time.sleep(12)
    for side, first in (recovered, 0), (shut_out, 5):
        side[0].must("recover", "--accept-data-loss")
        saved |= side[0].save_numbered(range(100 + first, 105 + first))
    removed = [saved.pop(number) for number in range(6)]
    for number, image in enumerate(removed):
        (shut_out, recovered)[number % 2][0].erase(image)
    sure(lambda: shut_out[0].edit(saved[10], name="n10", title="Edited apart"))
    heal()

    invite = recovered[0].new_invite()
    for peer in shut_out:
        peer.stop()
        peer.start("--rejoin", "--join", invite)
    assert until(lambda: recovered[0].status()["peers"] == len(peers), 60, 0.01)
    for asked in shut_out[-1], recovered[0]:
        assert not asked.tally(saved, near_copy)["missing"]
    settle(peers)
    assert until(lambda: not has_set_aside(peers), 30)
    assert recovered[0].sure_tally(saved, near_copy) == {"found": len(saved)}
    assert not any(recovered[0].has(image) for image in removed)
    titles = {listing["id"]: listing["title"] for listing in recovered[0].catalogue()}
    assert titles.keys() == set(saved.values()) and titles[saved[10]] == "Edited apart"


def test_an_invite_names_no_peer_of_the_other_side(site):
    peers = site.found(7)

    def named():
        packed = base64.urlsafe_b64decode(peers[-1].new_invite().removeprefix("mosaic1-") + "==")
        return {peer for peer in peers if struct.pack("<IH", 0x7F000001, peer.port) in packed}

    assert len(named()) > 1
    cut_off_together(peers[:4])
    assert named() <= set(peers[4:])
