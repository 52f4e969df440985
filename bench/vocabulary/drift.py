"""Recall on hard copies after ten eras of new clusters, for vocabularies that met the eras in different ways."""

import argparse
import tempfile
from pathlib import Path

from measuring import balance, settle_for_good, vocabulary, words

from local_network import Network, running_network

ERAS = 10
CASES = ("adapting", "no-border-merges", "frozen", "trained-afterwards")


def shuffled_preload(network: Network, images: tuple[object, ...], per_era: int) -> None:
    """Takes a slice of every era in turn, so that each split is trained on all of them."""
    done = 0
    while done < per_era:
        upto = min(per_era, max(2, 2 * done))
        for era in range(ERAS):
            network.load("preload", *images, "--from", era * per_era + done, "--images", era * per_era + upto)
        done = upto


def run(case: str, peers: int, per_era: int, split_at: int | None, seed: int, config: Path) -> None:
    settings = f"no-border-merges = {str(case == 'no-border-merges').lower()}\n"
    settings += f"split-at = {split_at}\n" if split_at else ""
    config.write_text(settings)
    images = ("--images-per-era", per_era, "--seed", seed)
    with running_network(peers, ["--config", config]) as network:
        if case == "trained-afterwards":
            shuffled_preload(network, images, per_era)
        else:
            for era in range(ERAS):
                network.load("preload", *images, "--from", era * per_era, "--images", (era + 1) * per_era)
                settle_for_good(network)
                if case == "frozen" and era == 0:
                    config.write_text(settings + "freeze-vocabulary = true\n")
                    network.cluster("down")
                    network.cluster("up", "--peers", peers)
        settle_for_good(network)

        known, longest = vocabulary(network), words(network.peers[0])["largest"][0]["postings"]
        print(f"{case}: {known['words']} words, {known['merges']} merges, longest list {longest}")
        for age, first in (("first", 0), ("last", ERAS - 2)):
            summary = network.load("recall", *images, "--from", first * per_era, "--images", (first + 2) * per_era)
            hard, cost = summary["recall"]["hard"], summary["peers"]["cost_per"]["search"]
            print(
                f"  {age} two eras: recall {hard['share']:.4f} of {hard['asked']}, "
                f"{cost['postings_scanned']:.0f} postings scanned a search; busiest: {balance(summary)}",
                flush=True,
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    parser.add_argument("--peers", type=int, default=16)
    parser.add_argument("--images-per-era", type=int, default=1000)
    parser.add_argument("--split-at", type=int)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    with tempfile.NamedTemporaryFile() as config:
        for case in args.cases:
            run(case, args.peers, args.images_per_era, args.split_at, args.seed, Path(config.name))


if __name__ == "__main__":
    main()
