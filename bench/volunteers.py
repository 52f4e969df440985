"""Publishes among real peers that stall, sync slowly and die, as volunteers' do, at their share of the full load.

PYTHONPATH=scripts:bench python3 bench/volunteers.py [--peers 480] [--seconds 60] [--scale 1]

At any time 1% of the peers are stopped, each for 1 to 10 s. A tenth take 100 ms more for each sync, and 3% an hour die
and are replaced. Half of the peers take the requests and never stop, since nobody publishes from a sleeping laptop.
With --scale 1, as large a share of an image's postings meets a late holder as among 60,000 peers. With --scale 2.6, a
publish among 480 peers meets as many. With --scale 0 the network is calm.

To compare two versions, run it in turn with MOSAIC_PROGRAM set to each. It needs a C compiler, and exits with 1 on a
wrong answer.
"""

import argparse
import heapq
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from many_peers import PUBLISHES_EACH, SEARCHES_EACH, SEED_IMAGES_EACH
from starved import Spell

from local_network import PROGRAM, Network, Peer, mosaic, running_network, wait_for

STALLED, SHORTEST_STALL_S, LONGEST_STALL_S = 0.01, 1, 10
SLOW_DISKS, DEATHS_AN_HOUR, REMOVALS_EACH = 0.1, 0.03, 100 / 60_000
WARM_UP_S, SPLITS_END_S = 10, 15

# A peer's syncs are slow while a file named after its data folder exists.
SLOW_SYNCS = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static char flag[4200];
__attribute__((constructor)) static void find_folder(int count, char** words) {
  for (int i = 1; i + 1 < count; ++i)
    if (!strcmp(words[i], "--data")) snprintf(flag, sizeof flag, "%s.slow", words[i + 1]);
}
int fdatasync(int file) {
  if (flag[0] && !access(flag, F_OK)) usleep(100000);
  return syscall(SYS_fdatasync, file);
}
"""


@contextmanager
def loaded_network(size: int) -> Iterator[Network]:
    with tempfile.TemporaryDirectory() as scratch:
        library, seed = Path(scratch, "slow.so"), Path(scratch, "seed.words")
        subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SLOW_SYNCS, text=True, check=True)
        os.environ["LD_PRELOAD"] = str(library)
        mosaic("load", "seed", seed, "--images", SEED_IMAGES_EACH * size, "--for-peers", size)
        with running_network(size, cluster_options=("--machines", size, "--regions", 3)) as network:
            network.peers[0].run("words", "--import", seed)
            wait_for(lambda: network.peers[0].status()["vocabulary"]["words"] > 1, "the seed")
            network.settle()
            network.load("preload", "--images", size, "--concurrency", size // 4)
            time.sleep(SPLITS_END_S)
            yield network


def stall(peers: list[Peer], stopped_at_once: float, draws: random.Random, over: threading.Event) -> None:
    def send(pid: int, number: int) -> None:
        with suppress(ProcessLookupError):
            os.kill(pid, number)

    wakings: list[tuple[float, int]] = []
    next_at = time.monotonic()
    while not over.wait(0.01):
        now = time.monotonic()
        while wakings and wakings[0][0] <= now:
            send(heapq.heappop(wakings)[1], signal.SIGCONT)
        if now >= next_at:
            next_at += draws.expovariate(stopped_at_once / ((SHORTEST_STALL_S + LONGEST_STALL_S) / 2))
            peer, length = draws.choice(peers), draws.uniform(SHORTEST_STALL_S, LONGEST_STALL_S)
            if peer.is_running() and all(pid != peer.pid for _, pid in wakings):
                send(peer.pid, signal.SIGSTOP)
                heapq.heappush(wakings, (now + length, peer.pid))
    for _, pid in wakings:
        send(pid, signal.SIGCONT)


def replace(network: Network, peers: list[Peer], first_s: float, gap_s: float, over: threading.Event) -> None:
    """Evenly spaced, so that even a short run has a death."""
    wait_s = first_s
    while not over.wait(wait_s):
        wait_s = gap_s
        os.kill(random.choice([peer for peer in peers if peer.is_running()]).pid, signal.SIGKILL)
        network.cluster("add")


def generate(network: Network, asked: list[Peer], size: int, seconds: int) -> Any:
    mix = ["--searches", SEARCHES_EACH * size, "--publishes", PUBLISHES_EACH * size, "--removals", REMOVALS_EACH * size]
    where = ["--dir", network.folder, "--only", ",".join(peer.name for peer in asked), "--images", size]
    command = [PROGRAM, "load", *where, *mix, "--warm-up", WARM_UP_S, "--duration", seconds, "--json", "--no-readings"]
    return json.loads(subprocess.run(list(map(str, command)), stdout=subprocess.PIPE, check=False).stdout)


def play(network: Network, options: argparse.Namespace) -> Any:
    peers = network.peers
    size = len(peers)
    random.Random(1).shuffle(peers)
    asked, unsteady = peers[::2], peers[1::2]
    over = threading.Event()
    with ThreadPoolExecutor(3) as threads:
        begins = time.time() + WARM_UP_S
        jobs: list[Any] = [threads.submit(Spell, "steady peers", asked, begins, begins + options.seconds - 2)]
        if options.scale > 0:
            for peer in peers[: round(SLOW_DISKS * size)]:
                Path(f"{peer.data}.slow").touch()
            draws, gap_s = random.Random(options.seed), 3600 / (DEATHS_AN_HOUR * options.scale * size)
            jobs.append(threads.submit(stall, unsteady, STALLED * options.scale * size, draws, over))
            jobs.append(threads.submit(replace, network, unsteady, WARM_UP_S + options.seconds / 3, gap_s, over))
        try:
            summary = generate(network, asked, size, options.seconds)
        finally:
            over.set()
    for job in jobs:
        job.result()
    return summary


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--peers", type=int, default=480)
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--scale", type=float, default=1, help="times the stalls and the deaths")
    parser.add_argument("--seed", type=int, default=1, help="chooses the stalls")
    options = parser.parse_args()
    with loaded_network(options.peers) as network:
        summary = play(network, options)
    publish, search = summary["publish"], summary["search"]
    print(
        f"publish p50 {publish['p50_ms'] or 0:.0f} ms, p99 {publish['p99_ms'] or 0:.0f} ms, "
        f"{publish['complete_share']:.2%} of {publish['sent']} saved; "
        f"search p99 {search['p99_ms'] or 0:.0f} ms, {search['complete_share']:.2%} complete; "
        f"{summary['wrong_answers']} wrong"
    )
    return 1 if summary["wrong_answers"] else 0


if __name__ == "__main__":
    sys.exit(main())
