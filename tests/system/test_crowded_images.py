"""Images with very many listings or copies."""

import json
import time
from functools import partial

import numpy as np
import pytest

from mosaic_client import Client

from .images import clustered, descriptors, features, one_changed
from .marks import open_bug, require, takes_minutes
from .peers import TOKEN, calm_down, command, complete, is_calm, patiently, statuses, stop, sure, wait_until_ready
from .pictures import detailed, encoded
from .timing import each, until

# No publisher can use up another's room on an image, and every client can get all its listings.


def test_all_listings_of_a_crowded_image_can_be_read(site):
    squatter, *_ = site.found(3)
    owner = site.client(squatter, own_key=True)
    image, texts = descriptors(1), {"title": "t" * 2048, "url": "u" * 2048}
    names = [f"{number:02}" for number in range(23)]
    for name in names:
        Client(squatter.url, TOKEN).publish(image, name=name, **texts)
    assert squatter.publish(image, name="one too many", **texts).status == 413
    image_id = sure(lambda: owner.publish(image, name="own", **texts))["id"]

    client = Client(owner.url, TOKEN)
    [found] = client.search(image).results
    assert found.more_listings and [listing.name == "own" for listing in found.listings] == [False, True]
    assert sorted(listing.name for listing in client.get(image_id)) == [*names, "own"]
    shown = json.loads(command("get", image_id, "--json", "--peer", owner.url).stdout)
    assert sorted(listing["name"] for listing in shown["listings"]) == [*names, "own"]
    assert "more_listings" not in shown
    assert client.remove(image_id).other_listings == len(names)


# Crowds of copies and of removed images neither spoil an answer nor stay behind.


def test_30_copies_do_not_hide_each_other(site):
    def copies(original, **options):
        answer = complete(lambda: peers[1].search(original, k=100, **options))
        return {result["id"] for result in answer["results"] if result["match"] == "copy"}

    peers = site.found(4)
    for seed in range(5):
        original = descriptors(seed, 300)
        ids = set(each(peers[0].save, [blurred(original, 15, 1000 * seed + n) for n in range(30)]))
        require(ids <= copies(original, exhaustive=True), "not all are copies by the system's own verdict")
        assert ids <= copies(original)


@takes_minutes(2)
def test_images_removed_during_a_split_leave_no_postings(site):
    # The options only make a long handover out of a small collection.
    peers = site.found(4, "--freeze-vocabulary")
    ids = each(lambda n: peers[n % 4].save(clustered(n)), range(1000))
    stop(peers)
    for peer in peers:
        peer.options = []
        peer.start("--reset-options", "--handover-rate", 12000, "--split-at", 15000)
    wait_until_ready(peers)
    require(until(lambda: any(s["vocabulary"]["in_progress"] for s in statuses(peers)), 30), "no split began")
    each(lambda n: peers[n % 4].erase(ids[n]), range(500), 16)
    each(lambda n: peers[n % 4].save(clustered(n)), range(1000, 2500))
    require(until(lambda: is_calm(peers) and time.sleep(3) is None and is_calm(peers), 200), "no calm")

    def extra():
        return [status["stored"]["postings"] - 2000 * 300 for status in statuses(peers)]

    until(lambda: not any(extra()), 45)
    assert not any(extra())


@pytest.mark.parametrize(("copies", "options"), [(1400, {}), (300, {"max_words": 1})])
def test_excluded_near_copies_do_not_make_a_search_busy(site, copies, options):
    peers, original = site.found(4), descriptors(1, 100)
    theirs = site.client(peers[0], own_key=True).save(original)
    each(lambda n: peers[n % 4].save(one_changed(original, n % 100, n)), range(copies), 16)
    me = peers[0].status()["publisher"]
    answer = patiently(lambda: peers[1].search(original, exclude_publisher=me, deadline_ms=30000, **options), 15)
    assert answer.ids == [theirs]


def test_the_exact_crop_comes_before_its_retouched_copy(site):
    peer, *_ = site.found(3)
    whole = detailed(0, (800, 400))
    crop = whole.crop((0, 0, 400, 400))
    crop_id = peer.save(encoded(crop, "PNG"))
    crop.putpixel((50, 200), tuple(level ^ 4 for level in crop.getpixel((50, 200))))
    peer.save(encoded(crop, "PNG"))
    assert sure(lambda: peer.search(encoded(whole, "PNG"), region="0,0,0.5,1"))["results"][0]["id"] == crop_id


def test_300_excluded_images_with_one_logo_leave_answers_complete(site):
    def with_logo(number):
        return np.concatenate([descriptors(5000 + number, 260), descriptors(2, 40)])

    peers = site.found(4)
    each(lambda n: peers[n % 4].save(with_logo(n)), range(300))
    theirs = site.client(peers[0], own_key=True).save(with_logo(-1))
    time.sleep(3)
    calm_down(peers)
    me, query = peers[0].status()["publisher"], one_changed(with_logo(-1))
    for peer in peers:
        answer = sure(partial(peer.search, query, exclude_publisher=me, deadline_ms=30000))
        assert answer["results"][0]["id"] == theirs
        assert not answer["partial"]


# Images that share a small part of the query hide no better copy of that part.


def blurred(rows, noise, seed):
    return (rows + np.random.default_rng([3, seed]).normal(0, noise, rows.shape)).clip(0, 255).astype(np.uint8)


@pytest.mark.parametrize(("shared", "others", "noise"), [(50, 60, 0), (25, 60, 0), (50, 300, 2)])
def test_weaker_copies_of_a_small_part_do_not_hide_the_best(site, shared, others, noise):
    peers, query = site.found(4), descriptors(1, 300)
    part = query[:: 300 // shared]
    weaker = [np.concatenate([blurred(part, noise, n), descriptors(100 + n, 300 - shared)]) for n in range(others)]
    each(peers[0].save, weaker)
    best = peers[0].save(blurred(part, 5, others))
    require(complete(lambda: peers[1].search(part, k=1, deadline_ms=30000))["results"][0]["id"] == best, "not indexed")
    for k in (1, 10):
        assert complete(partial(peers[1].search, query, k=k, deadline_ms=30000))["results"][0]["id"] == best


def test_pictures_that_are_only_similar_do_not_hide_the_copy_of_their_logo(site):
    def with_logo(seed):
        picture = detailed(seed, (800, 600))
        picture.paste(logo)
        return encoded(picture, "PNG")

    peers, logo = site.found(4), detailed(0, (260, 200))
    copy = peers[0].save(encoded(logo, quality=40))
    search = partial(peers[1].search, with_logo(1), min_score=0.5, deadline_ms=30000)
    require([result["id"] for result in complete(search)["results"]] == [copy], "it is no copy even when alone")
    each(lambda seed: peers[0].save(with_logo(seed)), range(2, 42), 2)
    assert copy in [result["id"] for result in complete(search)["results"]]


@open_bug("captions-made-false-copies")
def test_an_image_with_the_rest_of_a_bare_query_leaves_four_copies_their_verdict(site):
    peers, query = site.found(4), descriptors(1, 300)
    picture = np.concatenate([query[:200], descriptors(2, 100)])
    ids = {peers[0].save(blurred(picture, 2, n)) for n in range(4)}

    def copies():
        return {result["id"] for result in complete(lambda: peers[1].search(query, min_score=0.5))["results"]}

    require(ids == copies(), "they are no copies even when alone")
    peers[0].save(np.concatenate([query[200:], descriptors(3, 200)]))
    assert ids <= copies()


@open_bug("blurred-descriptors-are-only-similar")
def test_a_copy_with_every_keypoint_in_place_is_a_copy_though_its_descriptors_are_blurred(site):
    peer, *_ = site.found(3)
    query = np.random.default_rng(1).integers(0, 60, (300, 128), np.uint8)
    copy = peer.save(features(blurred(query, 10, 1)))
    [result] = complete(lambda: peer.search(features(query)))["results"]
    require(result["id"] == copy and result["matched_descriptors"] > 270, result)
    assert result["match"] == "copy"


def save_sharers(peer, part, count, seed):
    each(peer.save, [np.concatenate([part, descriptors(seed + n, 300 - len(part))]) for n in range(count)])


@open_bug("overlays-depend-on-what-was-read", sometimes=True)
def test_three_images_with_another_part_hide_no_best_copy(site):
    peers = site.found(4)
    for seed in range(6, 26):
        query = descriptors(seed, 300)
        best = peers[0].save(blurred(query[200:230], 5, 1))
        save_sharers(peers[0], query[:42], 3, 10000 * seed)
        save_sharers(peers[0], query[200:230], 150, 10000 * seed + 1000)
        assert complete(partial(peers[1].search, query, deadline_ms=30000))["results"][0]["id"] == best


@open_bug("overlays-depend-on-what-was-read")
def test_one_result_is_a_copy_if_a_longer_answer_has_any(site):
    peers = site.found(4)
    for seed in range(10, 40):
        query = descriptors(seed, 300)
        peers[0].save(blurred(query[200:212], 4, 1))
        save_sharers(peers[0], query[:20], 12, 10000 * seed)
        save_sharers(peers[0], query[200:212], 100, 10000 * seed + 1000)
        many, one = (complete(partial(peers[1].search, query, k=k, min_score=0.5, deadline_ms=30000)) for k in (200, 1))
        assert one["results"] or not many["results"]


def edit_of(original, seed, kept, noise):
    part = np.random.default_rng(seed).permutation(original)[:kept]
    return np.concatenate([blurred(part, noise, seed), descriptors(seed, 151 - kept)])


def count_finds(peer, original, image, **options):
    """Of 60 searches by heavy edits."""
    searches = [partial(peer.search, edit_of(original, seed, 75, 16), **options) for seed in range(1000, 1060)]
    return sum(image in [result["id"] for result in complete(search)["results"]] for search in searches)


def test_most_heavy_edits_find_the_original_among_edits_that_are_only_similar_to_them(site):
    peer, *_ = site.found(3)
    image = peer.save(original := descriptors(1, 150))
    each(peer.save, [edit_of(original, seed, 120, 5) for seed in range(100, 400)])
    assert count_finds(peer, original, image) >= 40


@open_bug("edits-hide-their-original")
def test_blurred_edits_do_not_hide_the_original(site):
    peer, *_ = site.found(3)
    image = peer.save(original := descriptors(1, 150))
    alone = count_finds(peer, original, image, min_score=0.5)
    require(alone >= 45, "the original is no copy even when alone")
    each(peer.save, [edit_of(original, seed, 105, 8) for seed in range(100, 500)])
    assert count_finds(peer, original, image, min_score=0.5) >= alone
