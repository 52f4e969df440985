"""Publishes, edits and removals over HTTP are finished, counted and cleaned up as the manual says."""

import os
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

from local_network import wait_for

from .faults import on_own_disks, slow_disks
from .images import descriptors, features, id_of, one_changed
from .marks import require, takes_minutes
from .peers import calm_down, found, patiently, running, sure
from .timing import each, until


def crash_once_the_record_is_saved(coordinator, witness, rows, **query):
    threading.Thread(target=lambda: coordinator.publish(rows, **query), daemon=True).start()
    wait_for(lambda: witness.get(id_of(rows)).status == 200, "the record", 20)
    coordinator.kill()


def test_replace_after_a_plain_publish_takes_over_the_texts(site):
    peer, other, *_ = site.found(4)
    texts = {"title": "The harbour, 1902", "url": "https://example.org/1902", "rights": "CC-BY"}
    peer.save(descriptors(1), name="harbour", **texts)
    peer.save(descriptors(2), name="harbour")
    peer.save(descriptors(2), name="harbour", replace=True)
    assert any(texts.items() <= listing.items() for listing in other.catalogue(name="harbour"))


@takes_minutes(2)
def test_a_replacement_is_finished_although_its_listing_is_edited_first(site):
    peer, *_ = site.found(4)
    distant = site.distant_client(peer, 300)
    old, new = peer.save(descriptors(1), name="cover.jpg", title="Cover"), descriptors(2)
    crash_once_the_record_is_saved(distant, peer, new, name="cover.jpg", replace=True)
    time.sleep(3)
    sure(lambda: peer.edit(id_of(new), name="cover.jpg", title="New cover"))
    assert until(lambda: not peer.has(old), 120)


@takes_minutes(2)
def test_a_torn_publish_is_finished_although_a_full_disk_refused_its_retry(site):
    peers = found(on_own_disks(site.new_peers(3)))
    peer, rows = peers[0], descriptors(1, 300)
    crash_once_the_record_is_saved(site.distant_client(peer, 300), peer, rows, name="torn.jpg")
    ballasts = [holder.disk.folder / "ballast" for holder in peers]
    for ballast in ballasts:
        with ballast.open("wb") as file:
            # 100 MB stay free, which is less than a store leaves.
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(ballast.parent).free - 100_000_000)
    time.sleep(3)
    peer.publish(rows, name="torn.jpg", deadline_ms=3000)
    for ballast in ballasts:
        ballast.unlink()

    def all_agree():
        is_found = id_of(rows) in patiently(lambda: peer.search(one_changed(rows))).ids
        return peer.has(id_of(rows)) == bool(peer.catalogue(name="torn.jpg")) == is_found

    assert until(all_agree, 100, pause=2)


@takes_minutes(1)
def test_a_replacement_counts_the_image_that_it_removes(site):
    peer, *_ = site.found(4)
    distant = site.distant_client(peer, 250)
    for number in range(25):
        first, name = descriptors(number), f"cover{number}.jpg"
        peer.save(first, name=name)
        second = peer.save(descriptors(100 + number), name=name, replace=True)
        answer = distant.publish(first, name=name, replace=True)
        require(answer.status == 200 and not peer.has(second), answer)
        assert answer.body["replaced"] == 1


def test_a_refused_publish_leaves_the_catalogue_alone(site):
    peers = site.found(4)
    rows, texts = descriptors(1), {"title": "t" * 2048, "url": "u" * 2048}
    for number in range(23):
        peers[0].save(rows, name=f"name{number}", **texts)
    require(peers[0].publish(rows, name="refused", **texts).status == 413, "the publish was not refused")
    assert patiently(lambda: peers[1].remove_named("refused")).status == 404
    assert peers[2].catalogue(name="refused", removed=True) == []


def test_the_first_publisher_keeps_the_thumbnail_through_an_edit(site):
    visitor, *_ = site.found(4)
    first, second = (site.client(visitor, own_key=True) for _ in range(2))
    rows = descriptors(1)
    first.save(features(rows, thumbnail=b"\xff\xd8\xff first"), name="a.jpg")
    second.save(features(rows, thumbnail=b"\xff\xd8\xff second"), name="a.jpg")
    sure(lambda: first.edit(id_of(rows), name="a.jpg", title="corrected"))
    assert sure(lambda: visitor.get(id_of(rows), "/thumbnail")).endswith(b"first")


def publish_all(peers, images, threads=100):
    """`images` are pairs of descriptors and a name."""
    each(lambda n: peers[n % len(peers)].save(images[n][0], name=images[n][1]), range(len(images)), threads)


@takes_minutes(1)
def test_a_bulk_removal_is_cleaned_up_within_half_a_minute(site):
    peers = site.found(4)
    publish_all(peers, [(descriptors(number, 8), "batch") for number in range(6000)])
    calm_down(peers)
    time.sleep(25)
    sure(lambda: peers[0].remove_named("batch", deadline_ms=60000))
    assert until(lambda: peers[0].status()["stored"]["postings"] == 0, 30)


@takes_minutes(3)
def test_an_image_with_6000_ended_listings_aborts_no_holder(site):
    peers = site.found(5)
    # An ordinary bulk removal, which keeps the holders from cleaning up for a while.
    publish_all(peers, [(descriptors(number, 8), "old batch") for number in range(5000)])
    sure(lambda: peers[0].remove_named("old batch", deadline_ms=60000))
    placeholder = descriptors(10**6, 8)
    try:
        for turn in range(4):
            # Each costs a holder milliseconds, so on a slow core 100 at once overload it and some never get through.
            publish_all(peers, [(placeholder, f"{turn}/{number}.jpg") for number in range(1500)], threads=20)
            sure(lambda: peers[0].remove(id_of(placeholder)))
    finally:
        assert running(peers) == peers

    def is_tidy(peer):
        metrics = peer.call("GET", "/metrics")
        return metrics.status == 200 and b"\nmosaic_records_to_tidy 0\n" in metrics.body

    until(lambda: running(peers) != peers or all(map(is_tidy, peers)), 200)
    assert running(peers) == peers


@takes_minutes(1)
@pytest.mark.parametrize("size", [48, 300])
def test_removed_images_leave_a_holder_with_a_slow_disk(site, size):
    peer, *_, slow = found(on_own_disks(site.new_peers(4)))
    ids = [peer.save(descriptors(seed, size)) for seed in range(20)]
    with slow_disks([slow], 2, open_for=0.05):
        for _ in range(12):
            patiently(partial(peer.remove, "0" * 32))
            time.sleep(0.7)
        for image_id in ids:
            peer.erase(image_id)
        time.sleep(60)
        assert b"\nmosaic_postings_stored 0\n" in sure(lambda: slow.call("GET", "/metrics"))


def test_parameters_in_the_body_are_used_or_refused(site):
    peer, *_ = site.found(4)
    image_id, _ = (peer.save(descriptors(1), name=name, rights="CC0") for name in ("keep", "drop"))

    def send(method, query, form):
        arguments = ["-X", method, "-H", f"Authorization: Bearer {peer.token}", "-d", form]
        return subprocess.run(["curl", "-sf", *arguments, f"{peer.url}/v1/images/{image_id}{query}"]).returncode == 0

    send("DELETE", "", "name=drop")
    assert peer.catalogue(name="keep")
    assert not send("PATCH", "?name=keep", "rights=Reserved") or peer.catalogue(name="keep")[0]["rights"] == "Reserved"


def test_a_catalogue_that_cannot_be_read_in_time_comes_in_shorter_pages(site):
    peer, *_ = site.found(4)
    peer.save_numbered(range(20))
    assert len(site.distant_client(peer, 300).catalogue(deadline_ms=800)) == 20


def test_a_small_catalogue_can_be_listed_across_continents(site):
    peers = site.found(5, "--impair-delay-ms", 125)
    each(lambda number: peers[0].save(descriptors(number), name=f"n{number}"), range(20), 20)
    for answer in each(lambda peer: peer.call("GET", "/v1/listings"), peers):
        assert answer.status == 200, answer
        assert len(answer.body["listings"]) == 20


@pytest.mark.parametrize("overlaps", [True, False])
def test_a_repeated_replacement_takes_over_only_the_text_that_was_edited(site, overlaps):
    peer, *_ = site.found(4)
    far = site.distant_client(peer, 40)

    def titles(n):
        """After the replacement and after its repetition. Nothing if the edit came too late."""
        name, (draft, final, new) = f"n{n}", (descriptors(3 * n + i)[:20] for i in range(3))
        old = peer.save(draft, name=name, title="draft")
        peer.save(final, name=name, title="final", url="url", rights="rights")
        if not overlaps:
            edit = peer.edit(old, name=name, url="edited url")
        with ThreadPoolExecutor() as pool:
            replacing = pool.submit(far.save, new, name=name, replace=True)
            if overlaps:
                time.sleep(0.3 + n * 0.005)
                edit = peer.edit(old, name=name, url="edited url")
            heir = replacing.result()
        listings = peer.catalogue(name=name)
        assert len(listings) == 1, "the edit has outlived the replacement"
        if edit.status != 200:
            return None
        peer.save(new, name=name, replace=True)
        (last,) = peer.catalogue(name=name)
        return next(listing["title"] for listing in listings if listing["id"] == heir), last["title"]

    outcomes = [pair for pair in each(titles, range(40), 4) if pair]
    require(len(outcomes) >= 5, outcomes)
    wrong = [pair for pair in outcomes if pair != ("final", "final")]
    assert not wrong, f"{len(wrong)} of {len(outcomes)} went {wrong[0]}"


def test_a_replacement_that_has_no_room_for_the_old_texts_leaves_nothing_to_remove(site):
    peer, *_ = site.found(3)
    texts = {"title": "t" * 2000, "url": "u" * 2000, "rights": "r" * 1000}
    full = descriptors(0, 8)
    for number in range(19):
        peer.save(full, name=str(number), **texts)
    old = peer.save(descriptors(1, 8), name="a", **texts)
    require(patiently(lambda: peer.publish(full, name="a", replace=True)).status == 413, "it has room")
    peer.erase(old)
    assert patiently(lambda: peer.remove_named("a")).status == 404
