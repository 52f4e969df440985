"""The busiest peer over the mean, with pruning off, as hot clusters arrive and change."""

import argparse
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from measuring import balance, searches_only, settle_for_good, vocabulary, words

from local_network import Network, mosaic, running_network

WINDOW_S = 30
UNPRUNED = ("--search-parameters", "exhaustive=true")
# The share of `mosaic load`'s searches that are not for unrelated pictures.
RELATED_SHARE = 0.75


def share_a_descriptor(file: Path) -> None:
    """Gives every tenth image of a copy set, and every copy of those, the same first 100 descriptors."""
    (count,) = np.fromfile(file, np.int32, 1)
    lengths, originals = np.fromfile(file, np.int32, 2 * count, offset=4).reshape(2, count)
    descriptors = np.memmap(file, np.uint8, "r+", offset=4 + 8 * int(count)).reshape(-1, 128)
    for first in (np.cumsum(lengths) - lengths)[originals % 10 == 0]:
        descriptors[first : first + 100] = np.arange(128) % 16 * 5


def watch(
    network: Network, title: str, windows: int, load: tuple[object, ...], beside: tuple[object, ...] = ()
) -> None:
    for window in range(windows):
        with ThreadPoolExecutor() as pool:
            other = pool.submit(network.load, *beside) if beside else None
            summary = network.load(*load)
            if other:
                other.result()
        known, listed = vocabulary(network), words(network.peers[0])
        holders = max(len(word["holders"]) for word in listed["busiest"])
        print(
            f"{title}, to {(window + 1) * WINDOW_S} s: {balance(summary)}; {known['words']} words, "
            f"{known['splits']} splits, {known['merges']} merges, {known['stripes']} stripes; "
            f"longest {listed['largest'][0]['postings']}; most holders {holders}; "
            f"complete {summary['search']['complete_share']:.2%}, hard recall {summary['recall']['hard']['share']:.3f}",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=("clusters", "descriptor", "picture"))
    parser.add_argument("--peers", type=int, default=64)
    parser.add_argument("--images", type=int, default=10_000)
    parser.add_argument("--searches", type=float, default=100)
    parser.add_argument("--windows", type=int, default=4)
    parser.add_argument("--no-adapt", action="store_true")
    args = parser.parse_args()

    options = ["--no-adapt"] if args.no_adapt else []
    with running_network(args.peers, options) as network, tempfile.TemporaryDirectory() as copy_set:
        images: tuple[object, ...] = ("--images", args.images)
        if args.case == "descriptor":
            mosaic("load", "export", copy_set, *images)
            for name in ("collection", "easy", "hard"):
                share_a_descriptor(Path(copy_set, name))
            images += ("--copy-set", copy_set)
        network.load("preload", *images, "--concurrency", max(32, args.peers // 2))
        settle_for_good(network)

        if args.case == "picture":
            for_one = args.searches / 2 / RELATED_SHARE
            one = ("--images", 1, *UNPRUNED, *searches_only(for_one, WINDOW_S))
            rest = (*images, *UNPRUNED, *searches_only(args.searches - for_one, WINDOW_S))
            watch(network, "one picture draws half", args.windows, rest, one)
            return
        load = (*images, *UNPRUNED, *searches_only(args.searches, WINDOW_S))
        watch(network, args.case, args.windows, load)
        if args.case == "clusters":
            watch(network, "other clusters", args.windows, (*load, "--first-hot-set", 1))


if __name__ == "__main__":
    main()
