"""Seeds a network with an exported vocabulary, and measures the import, a newcomer's catch-up and recall."""

import argparse
import time
from pathlib import Path

from measuring import metric, settle_for_good, vocabulary

from local_network import running_network


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("copy_set", type=Path)
    parser.add_argument("--seed-file", type=Path, help="from `mosaic words --export`; without it, grow as usual")
    parser.add_argument("--peers", type=int, default=16)
    parser.add_argument("--images", type=int, default=10_000)
    args = parser.parse_args()

    with running_network(args.peers) as network:
        if args.seed_file:
            began = time.monotonic()
            network.peers[0].run("words", "--import", args.seed_file)
            network.settle(timeout_s=600)
            print(f"all peers knew {vocabulary(network)['words']} words after {time.monotonic() - began:.0f} s")
            began = time.monotonic()
            network.cluster("add")
            network.settle(timeout_s=600)
            memory = metric(network.peers[-1], "mosaic_private_memory_bytes") / 2**20
            print(f"a new peer caught up in {time.monotonic() - began:.0f} s, with {memory:.0f} MiB of private memory")
        images = ("--images", args.images, "--copy-set", args.copy_set)
        network.load("preload", *images)
        settle_for_good(network)
        for parameters in ("exhaustive=false", "exhaustive=true"):
            summary = network.load("recall", *images, "--search-parameters", parameters)
            recall = {edit: f"{of['share']:.3f} of {of['asked']}" for edit, of in summary["recall"].items()}
            print(f"{vocabulary(network)['words']} words, {parameters}: recall {recall}", flush=True)


if __name__ == "__main__":
    main()
