"""How a search's CPU, recall and false alarms move as the same peers take more synthetic images."""

import argparse
import time
from pathlib import Path

from local_network import Network, running_network, wait_for

PEER_OPTIONS = ("--max-disk", "200GB", "--no-adapt")
IDLE_CORES = 0.2


def is_idle(network: Network) -> bool:
    def cpu_seconds() -> float:
        return sum(float(peer.status()["process"]["cpu_seconds"]) for peer in network.peers)

    before = cpu_seconds()
    time.sleep(3)
    return cpu_seconds() - before < 3 * IDLE_CORES


def measure(network: Network, images: int, queries: int) -> str:
    recall = ("recall", "--images", images, "--sample", queries, "--concurrency", 4)
    # The first pass maps the files' pages, and sets off the merges that only lookups make worthwhile.
    network.load(*recall)
    wait_for(lambda: is_idle(network), "merges to end", timeout_s=600)
    summary = network.load(*recall)
    shares = ", ".join(f"{edit} {of['share']:.4f}" for edit, of in summary["recall"].items())
    words = network.peers[0].status()["vocabulary"]["words"]
    cost = summary["peers"]["cost_per"]["search"]
    return (
        f"{images} images, {words} words: {cost['cpu_ms']:.3f} ms, {cost['postings_scanned']:.0f} signatures, "
        f"{cost['datagrams']:.1f} datagrams; {shares}, false alarms {summary['false_alarms']['share']:.4f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="keeps a network of each size for later runs: 220 KB an image")
    parser.add_argument("--images", type=int, nargs="+", default=[10_000, 100_000])
    parser.add_argument("--peers", type=int, default=8)
    parser.add_argument("--queries", type=int, default=2000, help="of each kind")
    args = parser.parse_args()

    for images in args.images:
        folder = args.folder / str(images)
        is_loaded = folder.exists()
        with running_network(args.peers, PEER_OPTIONS, folder=folder) as network:
            if not is_loaded:
                network.load("preload", "--images", images)
            network.settle(timeout_s=600)
            print(measure(network, images, args.queries), flush=True)


if __name__ == "__main__":
    main()
