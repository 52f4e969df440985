"""Publishes thousands of edits of each photograph, and measures how near the answers come to the best by score."""

import argparse
import re
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import cycle
from multiprocessing import Pool
from pathlib import Path
from statistics import fmean, median

import cv2
import edits
import numpy as np
from check_network import post, publish
from check_pairs import PROGRAM, Pairs, compare
from numpy.typing import NDArray

from local_network import Network, running_network

SIDE = 800
RESULTS = 10


def edited(picture: edits.Picture, rng: np.random.Generator) -> edits.Picture:
    """Half are cropped, down to a quarter, so that many overlap only in part. Two in five get a further edit."""
    if rng.random() < 0.5:
        picture = edits.crop(picture, rng.uniform(0.25, 1), rng)
    if rng.random() < 0.4:
        picture = edits.EDITS[rng.choice(list(edits.EDITS))](picture, rng)
    return edits.jpeg(edits.scaled(picture, rng.uniform(0.5, 1)), int(rng.integers(30, 95)))


def write_edit(photo: Path, out: Path, seed: int, number: int) -> str:
    name = f"{photo.stem}-{seed}-{number}.jpg"
    if not (out / name).exists():
        cv2.imwrite(str(out / name), edited(cv2.imread(str(photo)), np.random.default_rng([seed, number])))
    return name


def write_edits(photo: Path, out: Path, seed: int, count: int) -> list[str]:
    picture, small = cv2.imread(str(photo)), out / f"{photo.stem}.png"
    cv2.imwrite(str(small), edits.scaled(picture, SIDE / max(picture.shape)))
    with Pool(4) as pool:
        return pool.map(partial(write_edit, small, out, seed), range(count))


def count_records(network: Network) -> float:
    pages = "".join(peer.request("GET", "/metrics").body.decode() for peer in network.peers)
    return sum(map(float, re.findall(r"^mosaic_candidates_read_total (.+)$", pages, re.MULTILINE)))


def report(network: Network, out: Path, queries: list[str], scores: dict[str, NDArray[np.float64]]) -> str:
    ranks, lacks, lacks_of_all, waits, views, complete = [], [], [], [], 0, 0
    before = count_records(network)
    for peer, query in zip(cycle(network.peers), queries):
        began = time.monotonic()
        answer = post(peer, f"/v1/search?k={RESULTS}", out / query)
        waits.append(time.monotonic() - began)
        best = np.sort(scores[query])[::-1][:RESULTS]
        found = [result["score"] for result in answer["results"]] + [0] * RESULTS
        # Scores are printed with four digits, and a query's further views can raise them.
        ranks.append(1 + int(np.sum(scores[query] > found[0] + 0.001)))
        lacks.append(max(best[0] - found[0], 0))
        lacks_of_all.append(np.maximum(best - found[:RESULTS], 0).mean())
        views += answer.get("views", 1)
        complete += not answer["partial"]
    records = (count_records(network) - before) / views
    quality = f"{ranks.count(1)} | {max(ranks)} | {fmean(lacks):.4f}, {max(lacks):.4f} | {fmean(lacks_of_all):.4f}"
    return f"{len(queries)} | {complete} | {quality} | {records:.1f} | {1000 * median(waits):.0f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("photos", type=Path, nargs="+")
    parser.add_argument("--out", type=Path, required=True, help="keeps the edits and their features for the next run")
    parser.add_argument("--copies", type=int, default=2000)
    parser.add_argument("--searches", type=int, default=40)
    parser.add_argument("--seed", type=int, default=1, help="of the queries, from 1")
    parser.add_argument("--peers", type=int, default=8)
    parser.add_argument("--network", type=Path, help="keep the network here, and reuse it if it exists")
    args = parser.parse_args()

    args.out.mkdir(parents=True, exist_ok=True)
    copies = {photo: write_edits(photo, args.out, 0, args.copies) for photo in args.photos}
    published = args.network is not None and args.network.exists()
    with running_network(args.peers, folder=args.network) as network, ThreadPoolExecutor(8) as pool:
        for names in () if published else copies.values():
            list(pool.map(publish, cycle(network.peers), [args.out / name for name in names]))
        network.settle(600)
        print("| photograph | searches | complete | best first | worst rank | first is short by: mean, most ", end="")
        print("| all ten, mean | records a view | median ms |\n" + "|---" * 9 + "|")
        for photo, names in copies.items():
            queries = write_edits(photo, args.out, args.seed, args.searches)
            pairs: Pairs = {query: [(query, name) for name in names] for query in queries}
            rows = compare(PROGRAM, args.out, args.out / "features", pairs)
            scores = {query: rows[query][:, 1] for query in queries}
            print(f"| {photo.stem} | {report(network, args.out, queries, scores)} |", flush=True)


if __name__ == "__main__":
    main()
