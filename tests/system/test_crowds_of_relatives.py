"""Random crowds of twins, parts and copies, some removed or another publisher's. Complete answers must be right."""

from functools import partial

import numpy as np

from .images import descriptors, id_of, one_changed
from .peers import complete
from .timing import each


def relative(base, kind, chance):
    count, seed = len(base), int(chance.integers(10**7, 10**9))
    if kind == "whole":
        return np.vstack([base, descriptors(seed, chance.choice([2, 5, 40]))])
    if kind == "part":
        return chance.permutation(base)[: int(count * chance.uniform(0.5, 0.9))]
    if kind == "twin":
        return one_changed(base, chance.integers(count), seed)
    if kind == "mix":
        return np.vstack([chance.permutation(base)[: count * 2 // 3], descriptors(seed, count // 3)])
    return np.clip(base + chance.normal(0, 4, base.shape), 0, 255).astype(np.uint8)


def check_crowd(peer, stranger, seed):
    chance = np.random.default_rng(seed)
    base = descriptors(seed, chance.choice([30, 60, 150]))
    crowd = {"live": [base], "removed": [], "theirs": []}
    for kind in chance.choice(["whole", "part", "twin", "mix", "blurred"], 3, replace=False):
        fate = chance.choice(["live", *crowd])
        crowd[fate] += [relative(base, kind, chance) for _ in range(chance.choice([1, 4, 25, 60]))]
    ours = set(each(peer.save, crowd["live"]))
    theirs = set(each(stranger.save, crowd["theirs"]))
    removed = set(each(peer.save, crowd["removed"]))
    each(peer.erase, removed)

    for _ in range(10):
        is_exact, excludes = chance.random(2) < 0.5
        k, min_score = chance.choice([1, 3, 10, 200]), chance.choice([0, 0, 0.5, 0.9])
        options = {"exclude_publisher": stranger.status()["publisher"]} if excludes else {}
        query = base if is_exact else one_changed(base, chance.integers(len(base)), seed)
        results = complete(partial(peer.search, query, k=k, min_score=min_score, deadline_ms=10_000, **options))
        scores = {result["id"]: result["score"] for result in results["results"]}
        case = f"crowd {seed}, k {k}, min_score {min_score}, exact {is_exact}, {options}"
        assert len(scores) == len(results["results"]) <= k, case
        assert not scores.keys() & (removed | theirs if excludes else removed), case
        assert all(score >= min_score for score in scores.values()), case
        assert [image for image, score in scores.items() if score == 1] == [id_of(base)] * int(is_exact), case
        assert all((result["score"] < 0.5) == (result["match"] == "similar") for result in results["results"]), case
        if is_exact:
            assert next(iter(scores)) == id_of(base), case
        if len(scores) < k and min_score <= 0.5:
            assert scores.keys() >= (ours if excludes else ours | theirs), case


def test_no_copy_is_hidden_and_no_withheld_image_shown(site):
    peer, *_ = site.found(4)
    stranger = site.client(peer, own_key=True)
    for seed in range(12):
        check_crowd(peer, stranger, seed)
