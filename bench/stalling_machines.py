"""The tail of searches among real peers that are grouped like small virtual machines, which stall now and then.

PYTHONPATH=scripts python3 bench/stalling_machines.py [--peers 900] [--seconds 40]
"""

import argparse
import os
import random
import signal
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from many_peers import PEERS_ON_A_MACHINE, PUBLISHES_EACH, SEARCHES_EACH, cost, waits

from local_network import Network, running_network

IMAGES_EACH = 3
STALLS_A_SECOND = 1.6
SHORTEST_STALL_S = 0.008
LONGEST_STALL_S = 0.3
# The chance of a longer stall falls with this power of its length.
STALL_POWER = 1.8


def machines_of(network: Network) -> list[list[int]]:
    pids: dict[str, list[int]] = {}
    for peer in network.peers:
        pids.setdefault(peer.command[peer.command.index("--machine") + 1], []).append(peer.pid)
    return list(pids.values())


def pin_to_two_cores_each(machines: list[list[int]]) -> None:
    cores = sorted(os.sched_getaffinity(0))
    for index, pids in enumerate(machines):
        for thread in (thread for pid in pids for thread in Path(f"/proc/{pid}/task").iterdir()):
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), {cores[(2 * index + core) % len(cores)] for core in (0, 1)})


def stall_at_random(pids: list[int], draws: random.Random, done: threading.Event) -> None:
    while not done.wait(draws.expovariate(STALLS_A_SECOND)):
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        done.wait(min(SHORTEST_STALL_S * draws.paretovariate(STALL_POWER), LONGEST_STALL_S))
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


@contextmanager
def stalling(machines: list[list[int]]) -> Iterator[None]:
    done = threading.Event()
    with ThreadPoolExecutor(len(machines)) as threads:
        runs = [threads.submit(stall_at_random, pids, random.Random(seed), done) for seed, pids in enumerate(machines)]
        try:
            yield
        finally:
            done.set()
    for run in runs:
        run.result()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peers", type=int, default=900)
    parser.add_argument("--seconds", type=int, default=40, help="of each load")
    parser.add_argument("--times-their-share", type=float, default=1.5, help="makes up for a small network's batching")
    arguments = parser.parse_args()
    peers, images = arguments.peers, arguments.peers * IMAGES_EACH
    share = peers * arguments.times_their_share
    rates = ("--searches", SEARCHES_EACH * share, "--publishes", PUBLISHES_EACH * share, "--removals", 0)
    with running_network(peers, cluster_options=("--machines", max(7, peers // PEERS_ON_A_MACHINE))) as network:
        network.load("preload", "--images", images, "--concurrency", peers // 4)
        machines = machines_of(network)
        pin_to_two_cores_each(machines)
        network.load("--images", images, "--duration", 25, *rates)  # for the splits and moves that follow

        def measure(name: str) -> None:
            summary = network.load("--images", images, "--duration", arguments.seconds, *rates)
            print(f"{name}: searches {waits(summary, 'search')}")
            print(f"  a peer, each second: {cost(summary, 'peer_second')}", flush=True)

        measure("calm")
        with stalling(machines):
            measure("stalling")


if __name__ == "__main__":
    main()
