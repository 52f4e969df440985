"""How long real peers with much data take to serve again, and how much of their stores they read for it.

PYTHONPATH=scripts python3 bench/restarts.py DIR load all clean crash missed empty

`load` fills a new network in DIR, which takes 220 kB an image. Each other step stops peers, takes their files out of
the page cache, and starts them. `all` stops every peer and `clean` the fullest, by SIGTERM. The others kill the
fullest. Images are published while it is away in `missed`, and its folder is deleted in `empty`.
"""

import argparse
import os
import re
import shutil
import signal
import time
from contextlib import suppress
from pathlib import Path

from faults import ranges_of

from local_network import Network, Peer, mosaic, wait_for

TIMEOUT_S = 1800
IDLE_CORES = 0.4


def cpu_seconds(peers: list[Peer]) -> float:
    fields = (Path(f"/proc/{peer.pid}/stat").read_text().rsplit(")", 1)[1].split() for peer in peers)
    return sum(int(field[11]) + int(field[12]) for field in fields) / os.sysconf("SC_CLK_TCK")


def read_bytes(peer: Peer) -> int:
    return int(re.findall(r"^read_bytes: (\d+)", Path(f"/proc/{peer.pid}/io").read_text(), re.M)[0])


def stored_bytes(peers: list[Peer]) -> int:
    total = 0
    for file in (file for peer in peers for file in peer.data.glob("store-*")):
        with suppress(FileNotFoundError):
            total += file.stat().st_size
    return total


def evict(peers: list[Peer]) -> None:
    for file in (file for peer in peers for file in peer.data.glob("store-*")):
        with suppress(FileNotFoundError), file.open("rb") as opened:
            os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def rest(network: Network) -> None:
    def is_idle() -> bool:
        before = cpu_seconds(network.peers)
        time.sleep(3)
        return cpu_seconds(network.peers) - before < 3 * IDLE_CORES

    network.settle(TIMEOUT_S)
    wait_for(is_idle, "the peers to come to rest", TIMEOUT_S)


def serves_again(network: Network) -> bool:
    with suppress(OSError):
        statuses = [peer.status() for peer in network.peers]
        return all(status["ready"] and status["repairs_in_progress"] == 0 for status in statuses) and all(
            len(view["serving"]) >= 4 for peer in network.peers for view in ranges_of(peer)
        )
    return False


def restart(network: Network, step: str, options: argparse.Namespace) -> None:
    stopped = network.peers if step == "all" else [max(network.peers, key=lambda peer: stored_bytes([peer]))]
    others = [peer for peer in network.peers if peer not in stopped]
    # Beforehand too, since a peer that stays away for long is replaced.
    evict(network.peers)
    for peer in stopped:
        os.kill(peer.pid, signal.SIGTERM if step in ("all", "clean") else signal.SIGKILL)
    wait_for(lambda: not any(peer.is_running() for peer in stopped), "the peers to stop")
    if step == "missed":
        # Numbers that no earlier run in this folder has published.
        first = options.images + int(time.time()) % 100_000 * options.missed
        only = ",".join(peer.name for peer in others)
        network.load("preload", "--from", first, "--images", first + options.missed, "--only", only)
    stored = stored_bytes(stopped)
    if step == "empty":
        shutil.rmtree(stopped[0].data)
    evict(stopped)
    others_before = sum(map(read_bytes, others))

    began = time.monotonic()
    network.cluster("up")
    if step == "empty":
        # It is ready at once, and the others take a moment to miss its copies.
        wait_for(lambda: not serves_again(network), "the loss to show")
    wait_for(lambda: serves_again(network), "four copies of every range", TIMEOUT_S)
    seconds = time.monotonic() - began
    started = [peer for peer in network.peers if peer not in others]
    read = sum(map(read_bytes, started))
    others_read = sum(map(read_bytes, others)) - others_before
    mappings = sum(Path(f"/proc/{peer.pid}/maps").read_text().count("/store-") for peer in started)
    print(
        f"{step}: {seconds:.1f} s and {cpu_seconds(started):.1f} s of CPU; read {read / 1e6:.0f} MB of "
        f"{stored / 1e9:.2f} GB ({read / stored:.2%}), and the others {others_read / 1e6:.0f} MB; "
        f"{mappings / stored * 1e9:.0f} mappings a GB",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("dir", type=Path)
    parser.add_argument("steps", nargs="+", choices=["load", "all", "clean", "crash", "missed", "empty"])
    parser.add_argument("--peers", type=int, default=6)
    parser.add_argument("--images", type=int, default=100_000)
    parser.add_argument("--missed", type=int, default=10, help="images")
    options = parser.parse_args()
    network = Network(options.dir)
    try:
        network.cluster("up", *(("--peers", options.peers, "--", "--no-adapt") if "load" in options.steps else ()))
        for step in options.steps:
            if step == "load":
                network.load("preload", "--images", options.images, "--concurrency", 128)
            else:
                rest(network)
                restart(network, step, options)
        rest(network)
        checked = network.load("verify", "--images", options.images, "--sample", 200)["checked"]
        print(f"{checked['audited']} images audited")
    finally:
        mosaic("cluster", "down", "--dir", options.dir, check=False)


if __name__ == "__main__":
    main()
