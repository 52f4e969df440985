"""Measures one process with a full-size peer's postings, records, vocabulary and tables, under writes and searches.

Three peers each hold everything. The first runs as `full_size_peer` (`ninja -C build full_size_peer`).
"""

import argparse
import re
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

from local_network import PROGRAM, Network, running_network, wait_for

FULL_SIZE_PEER = PROGRAM.with_name("full_size_peer")
POSTINGS = 8_000_000
WORDS = 250_000
# Merging and training have ended by then.
REST_S = 20
# What gives each of three peers ten times the lookups and postings of one among 60,000, and fills a log in a minute.
TENFOLD_SHARE = ("--searches", 10 * 5000 * 3 / 60_000, "--publishes", 10 * 2000 * 4 / 60_000, "--removals", 0.1)


def private_mib(pid: int) -> float:
    (kib,) = re.findall(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())
    return int(kib) / 1024


def watch(pid: int, phase: str, work: Callable[[], Any]) -> Any:
    with ThreadPoolExecutor(1) as pool:
        working = pool.submit(work)
        most = private_mib(pid)
        while not working.done():
            most = max(most, private_mib(pid))
            time.sleep(0.01)
    print(f"{phase}: at most {most:.1f} MiB of private memory, and {private_mib(pid):.1f} at the end", flush=True)
    return working.result()


@contextmanager
def full_size_first_peer(network: Network) -> Iterator[int]:
    """Starts the stopped network, and gives the first peer's pid."""
    first = network.peers[0]
    with (
        (network.folder / "full-size.log").open("a") as log,
        subprocess.Popen([FULL_SIZE_PEER, *first.command[1:]], stderr=log) as process,
    ):
        try:
            wait_for(lambda: "peer at" in Path(log.name).read_text(), "the first peer to start")
            network.cluster("up")
            network.settle()
            assert first.status()["vocabulary"]["words"] >= WORDS
            yield process.pid
        finally:
            network.cluster("down")
            log.truncate(0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("copy_set", type=Path)
    parser.add_argument("--seconds", type=int, default=60, help="of each mixed load")
    args = parser.parse_args()

    with running_network(3, ["--freeze-vocabulary"]) as network:
        network.cluster("down")
        vocabulary = subprocess.run([FULL_SIZE_PEER, "vocabulary", args.copy_set], capture_output=True, check=True)
        # The first peer has to fetch it, as a newcomer does.
        for peer in network.peers[1:]:
            (peer.data / "vocabulary").write_bytes(vocabulary.stdout)
        images = ("--copy-set", args.copy_set, "--images", 27_000)
        # Several hundred times a peer's share of the full load, so that a minute has the flushes and merges of hours.
        mix = ("--searches", 200, "--publishes", 80, "--removals", 4, "--duration", args.seconds)

        with full_size_first_peer(network) as pid:
            watch(pid, "empty", lambda: time.sleep(REST_S))
            watch(pid, "bulk load", lambda: network.load("preload", *images))
            for phase, seconds in (("tidying, at ten times its share", REST_S), ("ten times its share", args.seconds)):
                watch(pid, phase, partial(network.load, *images, *TENFOLD_SHARE, "--duration", seconds))
            summary = watch(pid, "600 times its share", lambda: network.load(*images, *mix))
            watch(pid, "coming to rest", lambda: time.sleep(REST_S))
            first = network.peers[0]
            metrics = dict(re.findall(r"^(\w+) (\S+)$", first.request("GET", "/metrics").body.decode(), re.MULTILINE))
            postings = int(metrics["mosaic_postings_stored"])
            assert postings >= POSTINGS and int(metrics["mosaic_postings_scanned_total"]) > 0
            disk_bytes = sum(file.stat().st_blocks * 512 for file in first.data.iterdir())
            print(f"{postings} postings, {disk_bytes / postings:.1f} bytes of disk each")
            print(f"{summary['search']['complete_share']:.2%} of searches complete, and none wrong")
        with full_size_first_peer(network) as pid:
            watch(pid, "restarted", lambda: network.load("verify", *images, "--sample", 500))


if __name__ == "__main__":
    main()
