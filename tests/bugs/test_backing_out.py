"""A replacement fails, and its user backs out by removing the new image. The old one must then stay."""

import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import count

import pytest

from .images import descriptors, id_of
from .marks import needs_prompt_cores, require, takes_minutes
from .peers import sure
from .timing import each, until

pytestmark = needs_prompt_cores


def are_refused_for_room(peer, numbers):
    """Whether these large images all are. A peer that waits for a core also says `busy`."""
    answers = each(lambda n: peer.publish(descriptors(n, 300), deadline_ms=2000), numbers)
    are_unsaved = all(answer.status == 503 and "disks are full" in answer.body["message"] for answer in answers)
    return are_unsaved and peer.status()["stored"]["room_bytes"] == 0


def fill(peer):
    numbers, refused, end = count(1000), 0, time.monotonic() + 120
    while refused < 2:
        require(time.monotonic() < end, "the stores do not fill")
        refused = refused + 1 if are_refused_for_room(peer, [next(numbers) for _ in range(2)]) else 0
    return range(1000, next(numbers))


def busy_at_full_stores(site, peer):
    """The record of so small an image passes at a full store, and its postings do not."""
    ballast, rows = fill(peer), descriptors(2, 12)
    require(peer.publish(rows, name="n", replace=True, deadline_ms=2000).status == 503, "busy")
    return id_of(rows), ballast, time.monotonic()


def coordinator_dies_and_stores_fill(site, peer):
    far, rows = site.distant_client(peer, 300), descriptors(2, 300)
    with ThreadPoolExecutor(1) as pool:
        pool.submit(far.publish, rows, name="n", replace=True)
        require(until(lambda: peer.has(id_of(rows)), 10, pause=0.01), "the record")
        far.kill()
    failed_at = time.monotonic()
    return id_of(rows), fill(peer), failed_at


@takes_minutes(1)
@pytest.mark.parametrize("fail", [busy_at_full_stores, coordinator_dies_and_stores_fill])
def test_the_old_image_stays_though_a_holder_had_begun_to_finish(site, fail):
    peer, *_ = site.found(4, "--max-disk", "4MB", "--freeze-vocabulary")
    old = peer.save(descriptors(1), name="n", title="kept")
    new, ballast, failed_at = fail(site, peer)
    time.sleep(max(0, failed_at + 30 - time.monotonic()))
    require(peer.has(new), "the new image is listed")
    if fail is coordinator_dies_and_stores_fill and not peer.has(old):
        assert sure(lambda: peer.get(new, "/audit"))["min_copies"] >= 3
        assert until(lambda: [(one["id"], one["title"]) for one in peer.catalogue(name="n")] == [(new, "kept")], 30)
        pytest.skip("the replacement was finished, so there is nothing to back out of")
    require(peer.has(old) and sure(lambda: peer.remove(new))["removed"] == 1, "both were listed")
    time.sleep(15)
    require([one["id"] for one in peer.catalogue(name="n")] == [old] and peer.has(old), "backed out")
    # Room is made by removing other images.
    each(lambda n: peer.erase(id_of(descriptors(n, 300))), ballast)
    peer.save(descriptors(3))
    assert not until(lambda: not peer.has(old), 25), f"both images are gone: {peer.catalogue(name='n')}"


def test_full_stores_take_removals_whatever_their_texts_and_names(site):
    peer, *others = site.found(3, "--max-disk", "4MB", "--freeze-vocabulary")
    [placeholder] = set(each(lambda n: peer.save(descriptors(3, 5), name=f"n{n}"), range(200)))
    old = peer.save(descriptors(1), name="n", title="t" * 2000)
    fill(peer)
    new = id_of(rows := descriptors(2, 12))
    replace = partial(peer.publish, rows, name="n", title="short", replace=True, deadline_ms=2000)
    require(until(lambda: replace().status == 503 and peer.has(new), 20), "only its record is stored")
    assert [peer.remove(image).body.get("removed") for image in (new, placeholder)] == [1, 200]
    assert [one["id"] for one in others[0].catalogue(name="n")] == [old]
