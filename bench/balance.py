"""How evenly teams carry their share of the full load, and how much news balancing makes for the whole network.

PYTHONPATH=scripts python3 bench/balance.py SEED_FILE [--peers 480] [--spells 10] [-- LOAD_OPTIONS]
"""

import argparse
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from many_peers import PEERS_ON_A_MACHINE, PUBLISHES_EACH, SEARCHES_EACH, waits

from local_network import Network, Peer, running_network

IMAGES_EACH = 10
SPELL_S = 30
CPU, LOOKUPS, POSTINGS = "process_cpu_seconds_total", "mosaic_lookups_served_total", "mosaic_postings_stored"

Metrics = list[dict[str, float]]


def read_metrics(network: Network) -> Metrics:
    pages = [peer.request("GET", "/metrics").body.decode() for peer in network.peers]
    rows = [[line.split() for line in page.splitlines() if not line.startswith("#")] for page in pages]
    return [{name: float(value) for name, value in row} for row in rows]


def rises(before: Metrics, after: Metrics, name: str) -> list[float]:
    return [late[name] - early[name] for early, late in zip(before, after, strict=True)]


def busiest(loads: list[float]) -> str:
    return f"{max(loads) / max(statistics.mean(loads), 1e-9):.2f}"


def describe(before: Metrics, after: Metrics) -> str:
    epochs = sum(rises(before, after, "mosaic_epochs_decided_total"))
    splits, merges = (rises(before, after, f"mosaic_word_{rule}_total")[0] for rule in ("splits", "merges"))
    return (
        f"{epochs:.0f} epochs, {splits:.0f} splits, {merges:.0f} merges; busiest over mean: "
        f"CPU {busiest(rises(before, after, CPU))}, lookups {busiest(rises(before, after, LOOKUPS))}, "
        f"postings {busiest([metrics[POSTINGS] for metrics in after])}"
    )


def is_first_holder(peer: Peer) -> bool:
    ranges = peer.request("GET", "/v1/status?detail=true").json()["ranges"]
    return any(held["serving"][:1] == [peer.address] for held in ranges)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed_file", type=Path, help="from `mosaic load seed --for-peers`")
    parser.add_argument("--peers", type=int, default=480)
    parser.add_argument("--spells", type=int, default=10, help=f"of {SPELL_S} s each")
    arguments, load_options = parser.parse_known_args()
    peers = arguments.peers
    # A new era begins every second, as at full size.
    images = ("--images", IMAGES_EACH * peers, "--images-per-era", round(PUBLISHES_EACH * peers))
    with running_network(peers, cluster_options=("--machines", max(7, peers // PEERS_ON_A_MACHINE))) as network:
        network.peers[0].run("words", "--import", arguments.seed_file)
        network.settle()
        empty = read_metrics(network)
        network.load("preload", *images, "--concurrency", peers // 4)
        time.sleep(SPELL_S)
        marks = [read_metrics(network)]
        print(f"preload: {describe(empty, marks[0])}", flush=True)

        rates = ("--searches", SEARCHES_EACH * peers, "--publishes", PUBLISHES_EACH * peers, "--removals", 0)
        options = (*rates, *load_options)
        with ThreadPoolExecutor() as pool:
            running = pool.submit(network.load, *images, "--duration", arguments.spells * SPELL_S, *options)
            began = time.monotonic()
            for spell in range(1, arguments.spells + 1):
                time.sleep(max(0, began + spell * SPELL_S - time.monotonic()))
                marks.append(read_metrics(network))
                print(f"to {spell * SPELL_S} s: {describe(marks[-2], marks[-1])}", flush=True)
        print(f"in all: {describe(marks[0], marks[-1])}")
        print(f"second half: {describe(marks[len(marks) // 2], marks[-1])}")
        print(f"searches {waits(running.result(), 'search')}; publishes {waits(running.result(), 'publish')}")

        cpu_ms = [1000 * spent / (arguments.spells * SPELL_S) for spent in rises(marks[0], marks[-1], CPU)]
        leads = [is_first_holder(peer) for peer in network.peers]
        for name, wanted in (("first holders", True), ("the others", False)):
            theirs = [spent for spent, first in zip(cpu_ms, leads, strict=True) if first == wanted] or [0]
            print(f"{name}, CPU in ms a second: mean {statistics.mean(theirs):.2f}, most {max(theirs):.2f}")
        redirects, reads = (sum(rises(marks[0], marks[-1], f"mosaic_{name}_total")) for name in ("redirects", "reads"))
        print(f"{redirects / reads:.3%} of reads went by a stale route; {marks[-1][0]['mosaic_words']:.0f} words")


if __name__ == "__main__":
    main()
