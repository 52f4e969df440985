"""A replacement that fails can be repeated or backed out of."""

import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import count

import pytest

from .aiming import aim, until_it_hits
from .faults import heal, shell
from .images import descriptors, id_of
from .marks import needs_prompt_cores, require, takes_minutes
from .peers import ranges, settle, sure
from .timing import each, together, until

# A replacement fails, and its user backs out by removing the new image. The old one must then stay.


def are_refused_for_room(holders, numbers):
    """Whether these large images all are. A peer that waits for a core also says `busy`."""
    answers = each(lambda n: holders[0].publish(descriptors(n, 300), deadline_ms=2000), numbers)
    are_unsaved = all(answer.status == 503 and "disks are full" in answer.body["message"] for answer in answers)
    # Which holders fill is chance. The others keep their room, since a write needs three.
    return are_unsaved and sum(holder.status()["stored"]["room_bytes"] > 0 for holder in holders) < 3


def fill(holders, keeps_on_until=0):
    numbers, refused, end = count(1000), 0, time.monotonic() + 120
    while refused < 2:
        require(time.monotonic() < end, "the stores do not fill")
        refused = refused + 1 if are_refused_for_room(holders, [next(numbers) for _ in range(2)]) else 0
    while time.monotonic() < keeps_on_until:
        holders[0].publish(descriptors(next(numbers), 300), deadline_ms=2000)
    return range(1000, next(numbers))


def busy_at_full_stores(site, holders):
    """The record of so small an image passes at a full store, and its postings do not."""
    peer, ballast, rows = holders[0], fill(holders), descriptors(2, 12)
    status = peer.publish(rows, name="n", replace=True, deadline_ms=2000).status
    assert status in (200, 503)
    if status == 200:
        assert sure(lambda: peer.get(id_of(rows), "/audit"))["min_copies"] >= 3
    assert peer.has(id_of(descriptors(1))) or peer.has(id_of(rows)), "both images are gone"
    assert peer.catalogue(name="n")
    aim(status == 503 and peer.has(id_of(rows)), "only its record is stored")
    return id_of(rows), ballast, time.monotonic()


def coordinator_dies_and_stores_fill(site, holders):
    peer = holders[0]
    far, rows = site.distant_client(peer, 300), descriptors(2, 300)
    with ThreadPoolExecutor(1) as pool:
        pool.submit(far.publish, rows, name="n", replace=True)
        require(until(lambda: peer.has(id_of(rows)), 10, pause=0.01), "the record")
        far.kill()
    failed_at = time.monotonic()
    return id_of(rows), fill(holders, keeps_on_until=failed_at + 28), failed_at


@needs_prompt_cores
@takes_minutes(1)
@pytest.mark.parametrize("fail", [busy_at_full_stores, coordinator_dies_and_stores_fill])
@until_it_hits
def test_the_old_image_stays_though_a_holder_had_begun_to_finish(site, fail):
    peer, *_ = holders = site.found(4, "--max-disk", "4MB", "--freeze-vocabulary")
    old = peer.save(descriptors(1), name="n", title="kept")
    new, ballast, failed_at = fail(site, holders)
    time.sleep(max(0, failed_at + 30 - time.monotonic()))
    require(peer.has(new), "the new image is listed")
    # Full stores can find room again. A holder then rightly finishes the replacement.
    if not peer.has(old):
        assert sure(lambda: peer.get(new, "/audit"))["min_copies"] >= 3
        assert until(lambda: [(one["id"], one["title"]) for one in peer.catalogue(name="n")] == [(new, "kept")], 30)
        aim(False, "the stores fill before the replacement is finished")
    assert sure(lambda: peer.remove(new))["removed"] == 1
    time.sleep(15)
    assert [one["id"] for one in peer.catalogue(name="n")] == [old] and peer.has(old)
    # Room is made by removing other images.
    each(lambda n: peer.erase(id_of(descriptors(n, 300))), ballast)
    peer.save(descriptors(3))
    assert not until(lambda: not peer.has(old), 25), f"both images are gone: {peer.catalogue(name='n')}"


def half_replace_one(peer, olds):
    """Returns its name and its new image. Full stores can find room again, and a name is spent once they do."""
    small = (descriptors(n, 12) for n in count(100_000))
    for number, (name, old) in enumerate(olds.items()):
        # Stores that refuse large images may still take dozens of these.
        require(until(lambda: peer.publish(next(small), deadline_ms=2000).status == 503, 60, pause=0), "no room")
        new = id_of(rows := descriptors(100 + number, 12))
        status = peer.publish(rows, name=name, title="short", replace=True, deadline_ms=2000).status
        if not peer.has(old):
            assert sure(partial(peer.get, new, "/audit"))["min_copies"] == 3
        elif status == 503 and peer.has(new):
            return name, new
    require(False, "only its record is stored")


@needs_prompt_cores
def test_full_stores_take_removals_whatever_their_texts_and_names(site):
    peer, *others = holders = site.found(3, "--max-disk", "4MB", "--freeze-vocabulary")
    [placeholder] = set(each(lambda n: peer.save(descriptors(3, 5), name=f"n{n}"), range(200)))
    olds = {f"old{n}": peer.save(descriptors(10 + n), name=f"old{n}", title="t" * 2000) for n in range(20)}
    fill(holders)
    name, new = half_replace_one(peer, olds)
    assert [peer.remove(image).body.get("removed") for image in (new, placeholder)] == [1, 200]
    assert [one["id"] for one in others[0].catalogue(name=name)] == [olds[name]]


# The holder that finishes a failed replacement is cut off, and the user backs out. The old image must stay.


NAMES = 6
SECONDS_BEFORE_A_HOLDER_FINISHES = 20


def images(views, wanted, first):
    def holders(rows):
        key = int.from_bytes(bytes.fromhex(id_of(rows))[:8], "little")
        return next(view["serving"] for view in reversed(views) if int(view["range"].split("/")[0], 16) <= key)

    fitting = (rows for rows in (descriptors(n, 20) for n in count(first)) if wanted(holders(rows)))
    return [next(fitting) for _ in range(NAMES)]


@takes_minutes(1)
@pytest.mark.parametrize("run", range(2))
@until_it_hits
def test_the_old_image_stays_though_the_finisher_was_away(site, run):
    peers = site.found(6, "--freeze-vocabulary", "--no-adapt", "--impair-delay-ms", 100)
    settle(peers)
    peers[0].save(descriptors(1))
    views = ranges(peers)

    def postings(peer):
        return peer.status()["stored"]["postings"]

    leaders = {view["serving"][0] for view in views}
    victim = next(peer for peer in peers if not postings(peer) and peer.address in leaders)
    peer = next(peer for peer in peers if postings(peer))
    far = site.distant_client(peer, 300)
    olds = images(views, lambda at: victim.address not in at, 1000)
    news = images(views, lambda at: at[0] == victim.address, 50000)
    each(lambda n: peer.save(olds[n], name=f"n{n}"), range(NAMES))
    time.sleep(4)
    records = victim.status()["stored"]["images"]
    # The coordinator dies between the records and the postings.
    with ThreadPoolExecutor(NAMES) as pool:
        for n in range(NAMES):
            pool.submit(far.publish, news[n], name=f"n{n}", replace=True)
        aim(until(lambda: victim.status()["stored"]["images"] > records, 10, pause=0.01), "the records")
        time.sleep(0.25)
        far.kill()
    time.sleep(3)
    before = postings(peer)
    shell("nft add table ip cut \\; add chain ip cut input '{ type filter hook input priority 0; }'")
    # The first holder begins to finish, and drops out while it saves the postings.
    aim(until(lambda: postings(peer) > before, 30, pause=0.005), "finishing")
    time.sleep(0.12)
    cut_at = time.monotonic()
    shell(f"nft add rule ip cut input udp sport {victim.port} drop")
    time.sleep(0.7)
    shell(f"nft add rule ip cut input udp dport {victim.port} drop")
    victim.pause()
    time.sleep(6)
    listed = each(lambda n: (peer.has(id_of(olds[n])), peer.has(id_of(news[n]))), range(NAMES))
    assert all(map(any, listed)), listed
    both = [n for n in range(NAMES) if all(listed[n])]
    aim(both, "both were listed")
    each(lambda n: sure(lambda: peer.remove(id_of(news[n]))), both)
    aim(time.monotonic() < cut_at + SECONDS_BEFORE_A_HOLDER_FINISHES, "backed out before the next holder begins")
    time.sleep(10)
    assert all(peer.has(id_of(olds[n])) for n in both), "an old image has gone while the finisher was away"
    heal()
    victim.resume()
    time.sleep(8)
    lost = [n for n in both if not peer.has(id_of(olds[n]))]
    assert not lost, f"{len(lost)} of {len(both)} names lost both images: {peer.catalogue(name=f'n{lost[0]}')}"


def test_an_acknowledged_edit_survives_a_replacement_and_its_repetition(site):
    peer, *_ = site.found(4)
    far = site.distant_client(peer, 40)

    def is_lost(n):
        name, new = f"n{n}", descriptors(2 * n + 1)[:20]
        old = peer.save(descriptors(2 * n)[:20], name=name, title="wrong")
        with ThreadPoolExecutor() as pool:
            replacing = pool.submit(far.save, new, name=name, replace=True)
            time.sleep(n * 0.01)
            edit = peer.edit(old, name=name, title="corrected")
            replacing.result()
        sure(lambda: peer.publish(new, name=name, replace=True))
        titles = [listing["title"] for listing in peer.catalogue(name=name)]
        return edit.status, edit.status == 200 and "corrected" not in titles

    outcomes = each(is_lost, range(60), 4)
    require(any(status == 200 for status, _ in outcomes), outcomes)
    assert sum(lost for _, lost in outcomes) == 0


def test_texts_that_were_all_set_on_the_new_listing_survive_the_next_replacement(site):
    peer, *_ = site.found(4)
    far = site.distant_client(peer, 40)

    def texts_at_the_end(number):
        """Nothing unless the edit that overlaps the first replacement is acknowledged."""
        name, (first, second, third) = f"n{number}", (descriptors(3 * number + place, 20) for place in range(3))
        old = peer.save(first, name=name, title="old", url="old", rights="old")
        _, edit = together(
            partial(far.save, second, name=name, replace=True, title="new", url="new", rights="new"),
            partial(peer.edit, old, name=name, url="edited"),
            delays=[0, 0.1 + number * 0.005],
        )
        assert len(peer.catalogue(name=name)) == 1, "the edit has outlived the replacement"
        if edit.status != 200:
            return None
        peer.save(third, name=name, replace=True)
        (listing,) = peer.catalogue(name=name)
        return listing["title"], listing["rights"]

    outcomes = [texts for texts in each(texts_at_the_end, range(80), 4) if texts]
    require(len(outcomes) >= 10, outcomes)
    assert set(outcomes) == {("new", "new")}
