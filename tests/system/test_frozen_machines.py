"""A pause of a virtual machine is an ordinary fault, although its clock stands still too."""

import math
import struct
import subprocess
import time
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import pytest
from end_to_end.proxy import Request

from .faults import drop, heal, shell
from .images import descriptors, near_copy
from .marks import open_bug, require, takes_minutes
from .peers import TOKEN, found, settle
from .timing import together, until


@contextmanager
def frozen_with_its_clock(site, frozen, peers):
    """The peer stays paused and cut off afterwards, and its clock will leave out the 10 s or more that have passed.

    Yields its last `Mosaic-Clock`.
    """
    lost, library = site.folder / "lost", site.folder / "clock.so"
    lost.write_bytes(bytes(8))
    shell(f"gcc -shared -fPIC {Path(__file__).with_name('frozen_clock.c')} -o {library}")
    frozen.stop()
    frozen.launcher = ["env", f"LD_PRELOAD={library}", f"LOST={lost}"]
    frozen.start()
    time.sleep(6)
    settle(peers)
    time.sleep(1)

    clock = Request("GET", "/v1/status", {}, b"").send_to(frozen)[2]
    frozen.pause()
    began = time.monotonic()
    # A frozen machine receives nothing.
    for other in peers:
        if other is not frozen:
            drop(other, frozen)
    yield clock
    time.sleep(max(0, began + 10 - time.monotonic()))
    with lost.open("r+b") as file:
        file.write(struct.pack("<q", int(time.monotonic() - began)))


def search_while_thawing(frozen, queries):
    searches = [partial(frozen.search, query) for query in queries]
    return together(*searches, frozen.resume, heal, delays=[0] * len(searches) + [0.05, 0.15])[: len(searches)]


def test_a_thawed_holder_does_not_answer_on_an_expired_lease(site):
    other, *_, frozen = peers = site.found(4)
    old = other.save(descriptors(1))
    with frozen_with_its_clock(site, frozen, peers):
        other.erase(old)
        new = other.save(descriptors(2))
    for_old, for_new = search_while_thawing(frozen, [descriptors(1), descriptors(2)])
    assert old not in for_old.ids
    assert new in for_new.ids or not for_new.is_complete


def test_a_thawed_holder_does_not_hide_a_new_image_that_is_only_similar(site):
    # Lookups wait for a record that the same peer holds, so it must hold the one word and only some of the records.
    peers = site.found(8)
    peers[0].save(descriptors(0))
    frozen = next(peer for peer in reversed(peers) if peer.status()["stored"]["postings"] > 0)
    with frozen_with_its_clock(site, frozen, peers):
        new = [peers[0].save(descriptors(seed)) for seed in range(1, 9)]
    answers = search_while_thawing(frozen, map(near_copy, range(1, 9)))
    assert [
        image for image, answer in zip(new, answers, strict=True) if answer.is_complete and image not in answer.ids
    ] == []


@open_bug("K1-late-write-overrides")
@takes_minutes(1)
def test_a_thawed_peer_drops_a_write_whose_limit_has_passed(site):
    other, *_, frozen = peers = site.found(4)
    kept, seconds = other.save(descriptors(1), name="kept"), 30
    with frozen_with_its_clock(site, frozen, peers) as clock:
        time.sleep(seconds + 1)
        other.save(descriptors(1), name="kept", title="Later")
    frozen.resume()
    heal()
    run, ms = clock.split(".")
    headers = {"Authorization": f"Bearer {TOKEN}", "Mosaic-Not-After": f"{run}.{int(ms) + 1000 * seconds}"}
    until(lambda: Request("DELETE", f"/v1/images/{kept}", headers, b"").send_to(frozen)[0] != 503, seconds)
    assert other.has(kept)


# Whole machines are frozen with their clocks. They thaw together, and ask each other before they hear of the rest.


OLD, NEW = range(1, 13), range(101, 113)


def found_with_clocks_to_stop(site, regions=1):
    library = site.folder / "clock.so"
    shell(f"gcc -shared -fPIC {Path(__file__).with_name('frozen_clock.c')} -o {library}")
    peers = site.new_peers([f"machine{number // 2}" for number in range(24)])
    for number, peer in enumerate(peers):
        peer.options += ["--region", f"region{number * regions // len(peers)}"]
        peer.lost = site.folder / f"{peer}.lost"
        peer.lost.write_bytes(bytes(8))
        peer.launcher = ["env", f"LD_PRELOAD={library}", f"LOST={peer.lost}"]
    return found(peers)


def cut_off(peers):
    ports = ", ".join(str(peer.port) for peer in peers)
    rules = f"""
        add table ip cut
        add chain ip cut input {{ type filter hook input priority 0; }}
        add rule ip cut input udp sport != {{ {ports} }} udp dport {{ {ports} }} drop
    """
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def wrong_answers_after_a_freeze(peers, frozen, heals):
    other = next(peer for peer in peers if peer not in frozen)
    old = [other.save(descriptors(seed)) for seed in OLD]
    # Until then, searches would be confirmed.
    time.sleep(10)

    for peer in frozen:
        peer.pause()
    began = time.monotonic()
    cut_off(frozen)
    time.sleep(6)
    removals = together(*(partial(other.remove, image, deadline_ms=15_000) for image in old))
    publishes = together(*(partial(other.publish, descriptors(seed), deadline_ms=15_000) for seed in NEW))
    removed = {seed: image for seed, image, one in zip(OLD, old, removals, strict=True) if one.status == 200}
    new = {seed: one.body["id"] for seed, one in zip(NEW, publishes, strict=True) if one.status == 200}
    require(len(removed) > len(OLD) / 3, removals)

    lost = math.ceil(time.monotonic() - began)
    time.sleep(max(0, began + lost - time.monotonic()))
    for peer in frozen:
        with peer.lost.open("r+b") as file:
            file.write(struct.pack("<q", lost))
    asked = [(seed, query(seed)) for seed in [*removed, *new] for query in (descriptors, near_copy)]
    searches = [partial(frozen[place % len(frozen)].search, query) for place, (_, query) in enumerate(asked)]

    def thaw():
        if heals:
            heal()
        for peer in frozen:
            peer.resume()

    answers = together(*searches, thaw, delays=[0] * len(searches) + [0.05])[: len(searches)]
    return [
        seed
        for (seed, _), answer in zip(asked, answers, strict=True)
        if answer.status == 200
        and (removed[seed] in answer.ids if seed in removed else answer.is_complete and new[seed] not in answer.ids)
    ]


@pytest.mark.parametrize(("count", "heals"), [(1, False), (3, False), (3, True)])
def test_machines_that_thaw_together_give_no_old_answer(site, count, heals):
    peers = found_with_clocks_to_stop(site)
    # The first range's voters are a jury.
    rows = (row for peer in peers for row in peer.status(detail=True)["ranges"])
    holders = next(row for row in rows if row["range"].startswith("0" * 16))["serving"]
    machines = [site.at(holder).machine for holder in holders[:count]]
    assert wrong_answers_after_a_freeze(peers, [peer for peer in peers if peer.machine in machines], heals) == []


def test_a_region_that_thaws_and_hears_nobody_else_gives_no_old_answer(site):
    peers = found_with_clocks_to_stop(site, regions=3)
    assert wrong_answers_after_a_freeze(peers, peers[-len(peers) // 3 :], heals=False) == []
