"""`make bench`. Versions are timed against each other with this workload, so do not change it."""

import math
from typing import Any

from local_network import running_network

PEERS = 16
IMAGES = 2000


def main() -> None:
    with running_network(PEERS) as network:

        def run(number: int, seconds: int, searches: int, publishes: int, removals: int) -> Any:
            rates = ("--searches", searches, "--publishes", publishes, "--removals", removals)
            return network.load("--images", IMAGES, "--run", number, "--warm-up", 1, "--duration", seconds, *rates)

        preload = network.load("preload", "--images", IMAGES)
        network.settle()
        # The peers' counters cannot tell searching from publishing, so each gets a run of its own.
        searching = run(1, seconds=6, searches=120, publishes=0, removals=0)
        mixed = run(2, seconds=20, searches=100, publishes=20, removals=2)
        publishing = run(3, seconds=5, searches=0, publishes=40, removals=0)
        words = network.peers[0].status()["vocabulary"]["words"]

    search, recall = mixed["search"], mixed["recall"]
    per_search = searching["peers"]["cost_per"]["search"]
    per_publish = publishing["peers"]["cost_per"]["publish"]
    print(f"{PEERS} peers took {IMAGES} images in {preload['seconds']:.1f} s, and ended with {words} words")
    print(f"mixed load: {search['sent']} searches, {search['complete_share']:.2%} complete, no wrong answer")
    print(f"recall@1: easy {recall['easy']['share']:.1%}, hard {recall['hard']['share']:.1%}")
    print(f"false alarms: {mixed['false_alarms']['share']:.1%}")
    print(f"a search sends {per_search['datagrams']:.0f} datagrams, {per_search['bytes']:.0f} bytes")
    print(f"a publish sends {per_publish['datagrams']:.0f} datagrams, {per_publish['bytes']:.0f} bytes")
    print(f"publish p99: {mixed['publish']['p99_complete_ms'] or math.inf:.1f} ms")
    print(f"search p50: {search['p50_ms']:.2f} ms")
    print(f"search p99: {search['p99_complete_ms'] or math.inf:.2f} ms")
    print(f"CPU per search: {per_search['cpu_ms']:.3f} ms")
    print(f"CPU per publish: {per_publish['cpu_ms']:.3f} ms")


if __name__ == "__main__":
    main()
