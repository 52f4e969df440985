"""What peers have acknowledged stands, though `recover` did without them."""

import base64
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from .aiming import aim, until_it_hits
from .faults import heal, shell
from .images import clustered, descriptors, near_copy
from .marks import needs_many_cores, require, takes_minutes
from .peers import calm_down, is_settled, kill, patiently, ranges, running, settle, start, statuses, sure
from .timing import each, until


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


# Holders are cut off in the middle of a split, `recover` does without them, and they return after new publishes.


def cut_off(peers):
    ports = ", ".join(str(peer.port) for peer in peers)
    shell(f"""nft 'add table ip cut; add chain ip cut input {{ type filter hook input priority 0; }};
        add rule ip cut input udp sport {{ {ports} }} drop; add rule ip cut input udp dport {{ {ports} }} drop'""")


@takes_minutes(2)
@needs_many_cores
@until_it_hits
def test_what_is_published_after_a_recover_stays_found(site):
    # The rate makes a small list take as long to move as a large one. --no-adapt: the searches split nothing.
    peers = site.found(16, "--handover-rate", 400, "--no-adapt")
    began = time.monotonic()

    def words(peer):
        return sure(lambda: peer.call("GET", "/v1/words"))

    peers[0].save(descriptors(0))
    holders = [site.at(address) for address in words(peers[0])["largest"][0]["holders"]]
    others = [peer for peer in peers if peer not in holders]
    survivor = others[0]
    # The first word splits at 4,000 postings.
    survivor.save_numbered(range(1, 39))
    survivor.save(descriptors(39, 500))
    require(until(lambda: words(survivor)["handovers"], 30), "a handover")
    time.sleep(7)
    cut_off(holders)
    time.sleep(12)
    survivor.must("recover", "--accept-data-loss")
    aim("the network goes on with" not in survivor.log(), "a recovery of under half of the ring")

    later = survivor.save_numbered(range(100, 130))
    require(survivor.sure_tally(later, near_copy) == {"found": 30}, "found at first")
    # The holders offer their plan every 30 s for 10 s. One that came at once would hide a loss.
    time.sleep(max(0, began + 50 - time.monotonic()))
    heal()
    time.sleep(15)
    calm_down(others)
    assert survivor.sure_tally(later, near_copy) == {"found": 30}


# The ranges that `recover` has rebuilt get back what the surviving records and catalogues know.


def found(peer, saved):
    def is_found(number):
        return saved[number] in patiently(lambda: peer.search(descriptors(number))).ids

    return [number for number, hit in zip(saved, each(is_found, saved), strict=True) if hit]


def remove_by_name(peer, numbers):
    return {answer.status for answer in each(lambda n: patiently(lambda: peer.remove_named(f"n{n}")), numbers)}


def held_by(peer, peers, ids):
    """Those of the images whose records it serves."""
    held = [view["range"].split("/") for view in ranges(peers) if peer.address in view["serving"]]
    keys = {image: int.from_bytes(bytes.fromhex(image[:16]), "little") for image in ids}
    return {image for image in ids for first, depth in held if not (keys[image] ^ int(first, 16)) >> (64 - int(depth))}


@takes_minutes(1)
def test_no_complete_search_misses_a_surviving_image(site):
    peers = site.found(12, "--freeze-vocabulary")
    saved = peers[0].save_numbered(range(60))
    settle(peers)
    kill([site.at(holder) for holder in peers[0].ask("words")["largest"][0]["holders"]])
    survivor = running(peers)[0]
    time.sleep(12)
    survivor.must("recover", "--accept-data-loss")

    def is_missed(number):
        answer = survivor.search(near_copy(number))
        return answer.is_complete and saved[number] not in answer.ids

    missed, end = set(), time.monotonic() + 8
    while time.monotonic() < end:
        missed |= {number for number, miss in zip(saved, each(is_missed, saved), strict=True) if miss}
    settle(running(peers))
    surviving = {number: image for number, image in saved.items() if survivor.has(image)}
    require(surviving, "some records survive")
    assert not missed & surviving.keys()
    assert survivor.sure_tally(surviving, near_copy) == {"found": len(surviving)}
    assert {one["id"] for one in survivor.catalogue() if not one.get("lost")} == set(surviving.values())


@takes_minutes(2)
def test_an_old_copy_undoes_no_removal_that_a_catalogue_has_kept(site):
    *others, away = peers = site.found(7)
    saved = away.save_numbered(range(100))
    settle(peers)
    in_old_copy = held_by(away, peers, saved.values())
    away.kill()
    require(until(lambda: away.address not in str(ranges(others)), 90), "it was never dropped")
    time.sleep(3)
    newer = others[-1]
    require(remove_by_name(newer, saved) == {200}, "removed")
    time.sleep(5)
    in_newer_copy = held_by(newer, others, saved.values())
    require(in_newer_copy, "it holds some removals")
    kill(others)
    start([newer, away])
    time.sleep(12)
    newer.must("recover", "--accept-data-loss")
    settle([newer, away, *site.join(newer, 2)])
    listed = {listing["id"] for listing in newer.catalogue()}
    # The rest lost their catalogue entries too.
    require(len(listed) < len(saved), "some removals were kept")
    # The old copy may have an entry, but not the record.
    lost = {listing["id"] for listing in newer.catalogue() if listing.get("lost")}
    assert {saved[number] for number in found(newer, saved)} == listed - lost
    assert not lost & in_old_copy and not any(map(newer.has, lost))
    kept = {number for number in saved if newer.catalogue(name=f"n{number}", removed=True)}
    removed = {saved[number] for number in kept}
    # Some ranges may have had neither of the two among their holders.
    assert not removed & listed and removed | listed >= in_old_copy | in_newer_copy
    assert removed >= in_newer_copy and not any(map(newer.has, in_newer_copy))
    assert remove_by_name(newer, saved) <= {200, 404}
    assert not found(newer, saved)


@takes_minutes(2)
def test_a_sync_after_recover_keeps_the_texts_that_survived(site):
    peers = site.found(7)
    Path("scans").mkdir()
    for number in range(100):
        np.save(f"scans/{number}.npy", descriptors(number, 40))
    peers[0].must("publish", "scans")
    before = peers[0].catalogue()
    each(lambda one: sure(lambda: peers[0].edit(one["id"], name=one["name"], title="typed", rights="CC-BY")), before)
    time.sleep(8)
    settle(peers)
    kill([site.at(holder) for holder in ranges(peers)[0]["serving"]])
    survivor = running(peers)[0]
    time.sleep(15)
    survivor.must("recover", "--accept-data-loss")
    settle([*running(peers), *site.join(survivor, 2)])
    # Time for the repair to do harm.
    time.sleep(20)
    lost = {one["id"] for one in before if not survivor.has(one["id"])}
    survivor.must("publish", "scans")
    kept = {one["id"] for one in survivor.catalogue() if one.get("rights") == "CC-BY"}
    assert {one["id"] for one in before} - lost <= kept
    print(f"{len(lost & kept)} of {len(lost)} lost images have their texts")
    # About 13 are lost. A few of them lose their entries too, and among very few that can be all.
    assert lost & kept or len(lost) < 8


@takes_minutes(3)
def test_a_removal_after_recover_and_sync_deletes_all_postings(site):
    survivor, *others = peers = site.found(9, "--split-at", 600)
    Path("scans").mkdir()
    for number in range(80):
        np.save(f"scans/{number}.npy", clustered(number, 60))
    survivor.must("publish", "scans")
    time.sleep(10)
    settle(peers)
    kill(others)
    time.sleep(6)
    survivor.must("recover", "--accept-data-loss")
    settle(peers := [survivor, *site.join(survivor, 4)])
    survivor.must("publish", "scans")
    survivor.must("remove", "scans")
    require(not survivor.catalogue(), "an empty catalogue")

    def postings():
        return [status["stored"]["postings"] for status in statuses(peers)]

    assert until(lambda: not any(postings()), 75), postings()


@takes_minutes(2)
def test_stores_at_two_thirds_of_their_limit_keep_room_after_recover(site):
    limit = ("--max-disk", "32MiB")
    survivor, *others = peers = site.found(4, *limit)
    each(lambda number: survivor.save(clustered(number), name=f"n{number}"), range(428), 4)
    settle(peers)
    kill(others)
    time.sleep(10)
    survivor.must("recover", "--accept-data-loss")
    site.join(survivor, 3, *limit)
    assert not until(lambda: "Make room" in str(survivor.status().get("health")), 45, pause=1)
