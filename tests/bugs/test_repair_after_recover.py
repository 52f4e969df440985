"""The ranges that `recover` has rebuilt get back what the surviving records and catalogues know."""

import time
from pathlib import Path

import numpy as np

from .images import clustered, descriptors, near_copy
from .marks import require, takes_minutes
from .peers import kill, patiently, ranges, running, settle, start, statuses, sure
from .timing import each, until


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
    each(lambda number: survivor.save(clustered(number), name=f"n{number}"), range(416), 4)
    settle(peers)
    kill(others)
    time.sleep(10)
    survivor.must("recover", "--accept-data-loss")
    site.join(survivor, 3, *limit)
    assert not until(lambda: "Make room" in str(survivor.status().get("health")), 45, pause=1)
