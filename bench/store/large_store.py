"""A bulk load through one peer, searches while the stores tidy up, and searches with little of them cached.

PYTHONPATH=scripts:bench python3 bench/store/large_store.py FOLDER load tidy cold

10,000 images take 2.3 GB in FOLDER, which stays, so `cold` can be repeated, also with another MOSAIC_PROGRAM.
"""

import argparse
import ctypes
import os
import random
import re
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from machines.dense_machine import drop_from_cache

from local_network import Network, Peer, mosaic

IDLE_CORES = 0.15
BESIDE_SEARCHES = 30
PROCESS_MADVISE, MADV_PAGEOUT = 440, 21
EVICTED_BYTES = 8 << 20


def usage(peers: list[Peer]) -> Counter[str]:
    """Ticks of CPU, those of the peers' own threads, and bytes read from the disk."""
    total: Counter[str] = Counter()
    for peer in peers:
        process = Path(f"/proc/{peer.pid}")
        fields, own = (
            (of / "stat").read_text().rpartition(")")[2].split() for of in (process, process / f"task/{peer.pid}")
        )
        read = int(re.findall(r"^read_bytes: (\d+)", (process / "io").read_text(), re.M)[0])
        total.update(ticks=int(fields[11]) + int(fields[12]), own_ticks=int(own[11]) + int(own[12]))
        total.update(read=read)
    return total


def cpu_ms(used: Counter[str], key: str = "ticks") -> float:
    return 1000 * used[key] / os.sysconf("SC_CLK_TCK")


def state_of_own_thread(peer: Peer) -> str:
    return Path(f"/proc/{peer.pid}/task/{peer.pid}/status").read_text().partition("State:")[2].split()[0]


def mapped_bytes(peer: Peer) -> int:
    return 1024 * int(re.findall(r"RssFile:\s+(\d+)", Path(f"/proc/{peer.pid}/status").read_text())[0])


def evict_until(done: threading.Event, peer: Peer, most_bytes: float) -> None:
    """Takes stretches of its files from the cache at random, which is a little worse than the kernel's choice."""
    call, process = ctypes.CDLL(None).syscall, os.pidfd_open(peer.pid)
    rows = (row.split() for row in Path(f"/proc/{peer.pid}/maps").read_text().splitlines())
    files = [[int(end, 16) for end in row[0].split("-")] for row in rows if row[-1].endswith((".postings", ".values"))]
    stretches = [(at, min(EVICTED_BYTES, end - at)) for first, end in files for at in range(first, end, EVICTED_BYTES)]
    while not done.wait(0.02):
        while mapped_bytes(peer) > most_bytes and not done.is_set():
            call(PROCESS_MADVISE, process, (ctypes.c_size_t * 2)(*random.choice(stretches)), 1, MADV_PAGEOUT, 0)
    os.close(process)


@contextmanager
def little_cached(peers: list[Peer], share: float) -> Iterator[None]:
    done = threading.Event()
    sizes = [sum(file.stat().st_size for file in peer.data.iterdir()) for peer in peers]
    threads = [
        threading.Thread(target=evict_until, args=(done, peer, mapped_bytes(peer) + share * size))
        for peer, size in zip(peers, sizes, strict=True)
    ]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        done.set()
        for thread in threads:
            thread.join()


class Bench:
    def __init__(self, options: argparse.Namespace) -> None:
        self._options = options
        self._network = Network(options.folder)
        self._images = ("--images", options.images, "--threads", 1)

    def load(self) -> None:
        options = self._options
        self._network.cluster("up", "--peers", options.peers, "--", "--no-adapt")
        peers, step = self._network.peers, options.images // options.steps
        for end in range(step, options.images + 1, step):
            before, entry_before = usage(peers), usage(peers[:1])
            seconds = self._network.load("preload", "--from", end - step, "--images", end, *self._through_one())[
                "seconds"
            ]
            spent, entry = cpu_ms(usage(peers) - before), cpu_ms(usage(peers[:1]) - entry_before, "own_ticks")
            print(
                f"to {end} images: {step / seconds:.0f} a second, and {1000 * step / spent:.0f} for each core; "
                f"the thread of the client's peer took {entry / step:.2f} ms for each",
                flush=True,
            )

    def tidy(self) -> None:
        peers = self._network.peers
        self._search("tidying", 100, 10)
        while True:
            before = usage(peers)
            time.sleep(3)
            if cpu_ms(usage(peers) - before) < 3000 * IDLE_CORES:
                break
        print(f"with tidying, {1000 * self._options.images / cpu_ms(usage(peers)):.0f} images a second for each core")
        self._search("at rest, at first", 100, 5)
        self._search("at rest", 100, 10)

    def beside(self) -> None:
        """Searches go to all peers while a further step is loaded."""
        options = self._options
        self._search("alone", BESIDE_SEARCHES, 10)
        step = options.images // options.steps
        more = ("--from", options.images, "--images", options.images + step, *self._through_one())
        with ThreadPoolExecutor() as pool:
            loading = pool.submit(self._network.load, "preload", *more)
            self._search("beside a bulk load", BESIDE_SEARCHES, 10)
        print(f"that took {loading.result()['seconds']:.0f} s, at {step / loading.result()['seconds']:.0f} a second")

    def cold(self) -> None:
        self._network.cluster("down")
        for peer in self._network.peers:
            drop_from_cache(peer.data)
        self._network.cluster("up")
        self._network.settle()
        with little_cached(self._network.peers, self._options.cached):
            for what in ("filling the cache", "little cached", "little cached"):
                self._search(what, self._options.cold_searches, 15)

    def _through_one(self) -> tuple[object, ...]:
        return ("--only", self._network.peers[0].name, "--concurrency", self._options.concurrency, "--threads", 1)

    def _search(self, what: str, rate: float, seconds: int) -> None:
        peers = self._network.peers
        before = usage(peers)
        mix = ("--searches", rate, "--publishes", 0, "--removals", 0, "--zipf", 0, "--duration", seconds)
        states: Counter[str] = Counter()
        with ThreadPoolExecutor() as pool:
            running = pool.submit(self._network.load, *self._images, *mix)
            while not running.done():
                states.update(state_of_own_thread(peer) for peer in peers)
                time.sleep(0.01)
        searches = running.result()["search"]
        used, sent = usage(peers) - before, searches["sent"]
        print(
            f"{what}: p50 {searches['p50_ms']:.1f} ms, p99 {searches['p99_ms']:.1f}, {searches['complete']} of {sent} "
            f"complete; each read {used['read'] / sent / 1e6:.2f} MB and took {cpu_ms(used) / sent:.1f} ms of CPU, "
            f"of which {cpu_ms(used, 'own_ticks') / sent:.1f} ms on the peers' own threads. "
            f"Those waited for the disk for {1000 * len(peers) * states['D'] / states.total() / rate:.1f} ms",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("phases", nargs="+", choices=("load", "tidy", "beside", "cold"))
    parser.add_argument("--peers", type=int, default=6)
    parser.add_argument("--images", type=int, default=100_000)
    parser.add_argument("--steps", type=int, default=4, help="of the load, which are timed apart")
    parser.add_argument("--concurrency", type=int, default=256)
    parser.add_argument("--cached", type=float, default=0.1, help="the share of each store, for `cold`")
    parser.add_argument("--cold-searches", type=float, default=20, help="a second")
    options = parser.parse_args()
    bench = Bench(options)
    try:
        for phase in options.phases:
            getattr(bench, phase)()
    finally:
        mosaic("cluster", "down", "--dir", options.folder, check=False)


if __name__ == "__main__":
    main()
