"""Loads a slice from `density_bench --slice` into real peers, and searches it.

They then have the vocabulary of 60,000 peers, and a few words as long as among 400 million images. Each word takes
about 1 GB at each holder. Run it with PYTHONPATH=scripts:bench/vocabulary.
"""

import argparse
import time
from pathlib import Path

from measuring import searches_only, total, words

from local_network import Network, running_network

# No merge or training pauses for this long.
REST_S = 15


def wait_for_merges(network: Network) -> None:
    written = None
    while written != (written := total(network.peers, "mosaic_disk_bytes_written_total")):
        time.sleep(REST_S)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("slice", type=Path)
    parser.add_argument("--peers", type=int, default=3)
    parser.add_argument("--searches", type=float, default=10, help="a second")
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--queries", type=int, default=1000, help="of each kind, for recall")
    args = parser.parse_args()

    with (args.slice / "collection").open("rb") as collection:
        images = ("--copy-set", args.slice, "--images", int.from_bytes(collection.read(4), "little"))
    with running_network(args.peers, ["--freeze-vocabulary"]) as network:
        # An import would hand over thousands of empty words.
        network.cluster("down")
        for peer in network.peers:
            (peer.data / "vocabulary").write_bytes((args.slice / "seed.words").read_bytes())
        network.cluster("up")
        network.settle()
        network.load("preload", *images)
        wait_for_merges(network)
        print("longest lists:", [word["postings"] for word in words(network.peers[0])["largest"][:8]], flush=True)

        recall = network.load("recall", *images, "--sample", args.queries, "--concurrency", 2)["recall"]
        print("recall@1:", ", ".join(f"{edit} {of['share']:.3f} of {of['asked']}" for edit, of in recall.items()))
        lookups = total(network.peers, "mosaic_lookups_served_total")
        print(f"{total(network.peers, 'mosaic_postings_scanned_total') / lookups:.0f} signatures a lookup", flush=True)
        steady = network.load(*images, *searches_only(args.searches, args.seconds))
        print(f"search p99 {steady['search']['p99_complete_ms']} ms; cost {steady['peers']['cost_per']['search']}")
        checked = network.load("verify", *images, "--sample", args.queries, "--concurrency", 2)["checked"]
        print(f"{checked['audited']} images audited, {checked['found']} searches right")


if __name__ == "__main__":
    main()
