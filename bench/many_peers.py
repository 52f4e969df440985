"""What a peer costs when 60 real processes share each core of one machine: idle, and at its share of the full load.

PYTHONPATH=scripts python3 bench/many_peers.py [--peers 1920] [--images-each 3] [--seconds 30] [--burst]

To compare two versions, run it in turn with MOSAIC_PROGRAM set to each. Below 1,000 peers, searches ask fewer teams and
holders gather writes for less time than at full size.
"""

import argparse
import os
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from machines.meter import KernelReading
from machines.time_table import Usage, time_table

from local_network import Network, mosaic, running_network, wait_for

PEERS_ON_A_MACHINE = 60
PEERS_ON_A_CORE = 60
# The share of the full-size load that falls to one peer.
SEARCHES_EACH = 5000 / 60_000
PUBLISHES_EACH = 2000 / 60_000
SEED_IMAGES_EACH = 10
SEED_TIMEOUT_S = 600
# The generator reads every peer's metrics before and after a run, which is no part of the load.
MARGIN_S = 3
IDLE_S = 8


@dataclass(frozen=True)
class Effort:
    cpu_ms: float
    wake_ups: float


@dataclass(frozen=True)
class Run:
    summary: Any
    # The cost of a peer's second, in words.
    spent: str
    usage: Usage


def effort_so_far(pids: list[int]) -> Effort:
    cpu_ns = wake_ups = 0
    for thread in (thread for pid in pids for thread in Path(f"/proc/{pid}/task").iterdir()):
        cpu_ns += int((thread / "schedstat").read_text().split()[0])
        wake_ups += int((thread / "status").read_text().split("\nvoluntary_ctxt_switches:")[1].split()[0])
    return Effort(cpu_ns / 1e6, wake_ups)


def effort_for_a_peers_second(network: Network, seconds: float) -> Effort:
    pids = [peer.pid for peer in network.peers]
    began, before = time.monotonic(), effort_so_far(pids)
    time.sleep(max(0, began + seconds - time.monotonic()))
    peer_seconds = (time.monotonic() - began) * len(pids)
    after = effort_so_far(pids)
    return Effort((after.cpu_ms - before.cpu_ms) / peer_seconds, (after.wake_ups - before.wake_ups) / peer_seconds)


def cost(summary: Any, unit: str) -> str:
    spent = summary["peers"]["cost_per"][unit]
    return f"{spent['cpu_ms']:.2f} ms CPU, {spent['datagrams']:.1f} datagrams, {spent['bytes']:.0f} bytes"


def waits(summary: Any, kind: str) -> str:
    row = summary[kind]
    times = ", ".join(f"{name} {row[name + '_ms']:.1f}" for name in ("p50", "p99", "p999"))
    return f"{row['per_second']:.0f} a second, {row['complete_share']:.2%} complete, {times} ms"


def await_seed(network: Network) -> None:
    wait_for(lambda: network.peers[0].status()["vocabulary"]["words"] > 1, "the seed to arrive", SEED_TIMEOUT_S)
    network.settle(SEED_TIMEOUT_S)


def populate(network: Network, images: int, seed: Path | None = None) -> None:
    peers = len(network.peers)
    if seed is None:
        seed = network.folder / "seed.words"
        mosaic("load", "seed", seed, "--images", SEED_IMAGES_EACH * peers, "--for-peers", peers)
    network.peers[0].run("words", "--import", seed)
    await_seed(network)
    preload = network.load("preload", "--images", images, "--concurrency", peers // 4)
    time.sleep(20)  # for the splits and moves that follow
    words = network.peers[0].status()["vocabulary"]["words"]
    print(f"{images} images took {preload['seconds']:.1f} s; {words} words", flush=True)


def run_load(network: Network, images: int, searches: float, publishes: float, seconds: int) -> Run:
    """At these multiples of the peers' share."""

    def measure() -> tuple[Effort, Usage]:
        time.sleep(MARGIN_S)
        pids = [peer.pid for peer in network.peers]
        before = KernelReading.now(pids)
        return effort_for_a_peers_second(network, seconds), KernelReading.now(pids).usage_since(before)

    peers = len(network.peers)
    rates = ("--searches", searches * SEARCHES_EACH * peers, "--publishes", publishes * PUBLISHES_EACH * peers)
    with ThreadPoolExecutor() as pool:
        measuring = pool.submit(measure)
        summary = network.load("--images", images, "--duration", seconds + 2 * MARGIN_S, *rates, "--removals", 0)
    effort, usage = measuring.result()
    datagrams = summary["peers"]["cost_per"]["peer_second"]["datagrams"]
    sums = summary["peers"]["metric_sums"]
    return Run(
        summary,
        f"{effort.cpu_ms:.2f} ms CPU, {datagrams:.1f} datagrams, {effort.wake_ups:.1f} wake-ups",
        {**usage, "sums": {**sums, "peer_seconds": sums["mosaic_datagrams_sent_total"] / datagrams}},
    )


def run_their_share(network: Network, images: int, seconds: int) -> Run:
    run = run_load(network, images, 1, 1, seconds)
    summary, spent = run.summary, run.spent
    print(f"their share of the full load: searches {waits(summary, 'search')}")
    sums = summary["peers"]["metric_sums"]
    if "mosaic_proofs_total" in sums:
        print(f"  {sums['mosaic_proofs_confirmed_total']:.0f} of {sums['mosaic_proofs_total']:.0f} waited for voters")
    print(f"  publishes {waits(summary, 'publish')}")
    print(f"  a peer's second: {spent}; at most {summary['peers']['most_private_mib']:.1f} MiB")
    balance = ", ".join(f"{name} {value:.1f}" for name, value in summary["peers"]["busiest_over_mean"].items())
    mean_lookups = sums["mosaic_lookups_served_total"] / run.usage["sums"]["peer_seconds"]
    most_lookups = mean_lookups * summary["peers"]["busiest_over_mean"]["lookups"]
    print(f"  busiest peer over the mean: {balance}; it has {most_lookups:.0f} lookups a second", flush=True)
    return run


def main() -> None:
    cores = len(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peers", type=int, default=PEERS_ON_A_CORE * cores)
    parser.add_argument("--images-each", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=30, help="of their share of the load")
    parser.add_argument("--seed-file", type=Path, help="from `mosaic load seed`; by default one is trained")
    parser.add_argument("--burst", action="store_true", help="then ten times the searches, and their share again")
    arguments = parser.parse_args()
    peers, images = arguments.peers, arguments.peers * arguments.images_each
    machines = max(7, peers // PEERS_ON_A_MACHINE)
    started = time.monotonic()
    with running_network(peers, cluster_options=("--machines", machines)) as network:
        print(f"{peers} peers on {cores} cores were ready in {time.monotonic() - started:.1f} s", flush=True)
        populate(network, images, arguments.seed_file)
        idle = run_load(network, images, 0, 0, IDLE_S)
        loaded = run_their_share(network, images, arguments.seconds)
        runs = {"idle": idle, "their share": loaded}
        if arguments.burst:
            runs["burst"] = run_load(network, images, 10, 0, 2)
            searching = runs["burst"].summary
            print(f"searches alone, at ten times their share: {waits(searching, 'search')}")
            print(f"  each, idle cost included: {cost(searching, 'search')}", flush=True)
            runs["again"] = run_their_share(network, images, arguments.seconds)
        print(*time_table({name: [run.usage] for name, run in runs.items()}, limits={}), sep="\n")
        p99_ms = loaded.summary["search"]["p99_ms"]
        print(f"search p99 {p99_ms:.1f} ms; a peer's second: {loaded.spent}; idle: {idle.spent}")


if __name__ == "__main__":
    main()
