"""What each peer costs when many real processes share one machine: idle, searching and publishing.

PYTHONPATH=scripts python3 bench/many_peers.py [--peers 1000] [--images-each 3] [--seconds 15]
"""

import argparse
import os
import time
from pathlib import Path
from typing import Any

from local_network import Network, running_network

PEERS_ON_A_MACHINE = 60
# The share of the full-size load that falls to one peer.
SEARCHES_EACH = 5000 / 60_000
PUBLISHES_EACH = 2000 / 60_000


def wake_ups(network: Network) -> int:
    return sum(
        int(line.split()[1])
        for peer in network.peers
        for status in Path(f"/proc/{peer.pid}/task").glob("*/status")
        for line in status.read_text().splitlines()
        if line.startswith("voluntary_ctxt_switches")
    )


def cost(summary: Any, unit: str) -> str:
    spent = summary["peers"]["cost_per"][unit]
    return f"{spent['cpu_ms']:.2f} ms CPU, {spent['datagrams']:.1f} datagrams, {spent['bytes']:.0f} bytes"


def waits(summary: Any, kind: str) -> str:
    row = summary[kind]
    times = ", ".join(f"{name} {row[name + '_ms']:.1f}" for name in ("p50", "p99", "p999"))
    return f"{row['per_second']:.0f} a second, {row['complete_share']:.2%} complete, {times} ms"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peers", type=int, default=1000)
    parser.add_argument("--images-each", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=15, help="of each of the two mixed loads")
    arguments = parser.parse_args()
    peers, images = arguments.peers, arguments.peers * arguments.images_each
    machines = max(7, peers // PEERS_ON_A_MACHINE)
    started = time.monotonic()
    with running_network(peers, cluster_options=("--machines", machines)) as network:
        print(f"{peers} peers on {len(os.sched_getaffinity(0))} cores were ready in {time.monotonic() - started:.1f} s")

        def run(searches: float, publishes: float, seconds: int) -> Any:
            rates = ("--searches", searches, "--publishes", publishes, "--removals", 0)
            return network.load("--images", images, "--duration", seconds, *rates)

        preload = network.load("preload", "--images", images, "--concurrency", peers // 4)
        time.sleep(20)  # for the splits and moves that follow
        words = network.peers[0].status()["vocabulary"]["words"]
        print(f"{images} images took {preload['seconds']:.1f} s; {words} words", flush=True)

        before, since = wake_ups(network), time.monotonic()
        time.sleep(3)
        woken = (wake_ups(network) - before) / (time.monotonic() - since) / peers
        print(f"an idle peer, each second: {woken:.1f} wake-ups, {cost(run(0, 0, 4), 'peer_second')}", flush=True)

        def run_their_share(when: str) -> None:
            mixed = run(SEARCHES_EACH * peers, PUBLISHES_EACH * peers, arguments.seconds)
            print(f"their share of the full load, {when}: searches {waits(mixed, 'search')}")
            print(f"  publishes {waits(mixed, 'publish')}")
            print(f"  a peer, each second: {cost(mixed, 'peer_second')}; {mixed['peers']['most_private_mib']:.1f} MiB")
            balance = ", ".join(f"{name} {value:.1f}" for name, value in mixed["peers"]["busiest_over_mean"].items())
            print(f"  busiest peer over the mean: {balance}", flush=True)

        run_their_share("first")
        searching = run(10 * SEARCHES_EACH * peers, 0, 8)
        print(f"searches alone, at ten times their share: {waits(searching, 'search')}")
        print(f"  each, idle cost included: {cost(searching, 'search')}", flush=True)
        run_their_share("after that")


if __name__ == "__main__":
    main()
