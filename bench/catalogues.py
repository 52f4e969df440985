"""How long a museum's jobs take through the commands, Python and HTTP, as its catalogue grows.

PYTHONPATH=scripts:python python3 bench/catalogues.py [--listings 100 100000] [--older PROGRAM]
"""

import argparse
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

from local_network import PROGRAM, Peer, running_network
from mosaic_client import Client

PEERS = 8
# Beyond this, only the command makes the report of copies.
MOST_COPIES_IN_PYTHON = 10_000


def report(label: str, action: Callable[[], object], repeats: int = 5) -> None:
    waits = []
    for _ in range(repeats):
        started = time.monotonic()
        action()
        waits.append(time.monotonic() - started)
    print(f"{label}: median {statistics.median(waits):.3f}, most {max(waits):.3f} s of {repeats}", flush=True)


def new_folder(files: int) -> Path:
    folder = Path(tempfile.mkdtemp(dir="."))
    for number in range(files):
        np.save(folder / f"{folder.name}-{number}", np.random.default_rng().integers(0, 120, (300, 128), np.uint8))
    return folder


def new_file() -> Path:
    return next(new_folder(1).iterdir())


def time_syncs(label: str, program: Path, peer: Peer) -> None:
    def publish(*arguments: str | Path) -> None:
        subprocess.run([program, "publish", "--peer", peer.url, *arguments], check=True, stdout=subprocess.DEVNULL)

    folder = new_folder(20)

    def delete_one() -> None:
        next(folder.iterdir()).unlink()
        publish(folder, "--delete")

    report(f"{label}: publish one file", lambda: publish(new_file()))
    report(f"{label}: publish a folder of 20", lambda: publish(folder), 1)
    report(f"{label}: the same, unchanged", lambda: publish(folder))
    report(f"{label}: --delete of one file", delete_one)


def time_all(peer: Peer, listings: int) -> None:
    client = Client(peer.url, peer.token)
    image_id = next(client.listings()).id

    def find_copies() -> None:
        answer = peer.ask("copies")
        print(f"{answer['images']} images, {len(answer['matches'])} pairs, {len(answer['partial'])} partial")

    time_syncs("command", PROGRAM, peer)
    report("Python: publish one file", lambda: client.publish(new_file(), unless_removed=True))
    report("command: search by id", lambda: peer.run("search", image_id))
    report("Python: search by id", lambda: client.search(image_id))
    report("HTTP: search by id", lambda: peer.request("POST", f"/v1/search?id={image_id}").json()["results"])
    report("command: list --csv", lambda: peer.run("list", "--csv"), 3)
    report("Python: listings", lambda: list(client.listings()), 3)
    report("command: copies", find_copies, 1)
    if listings <= MOST_COPIES_IN_PYTHON:
        report("Python: copies", lambda: list(client.copies()), 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--listings", type=int, nargs="+", default=[100, 100_000])
    parser.add_argument("--older", type=Path, help="another build of `mosaic`, whose syncs are timed too")
    options = parser.parse_args()
    older = options.older and options.older.absolute()
    with tempfile.TemporaryDirectory() as scratch, running_network(PEERS) as network:
        os.chdir(scratch)
        os.environ.update(XDG_CACHE_HOME=scratch, XDG_STATE_HOME=scratch, MOSAIC_TOKEN=network.peers[0].token)
        for loaded, listings in zip([0, *options.listings], options.listings, strict=False):
            network.load("preload", "--images", listings, "--from", loaded, "--concurrency", 256)
            network.settle(600)
            print(f"\n{listings} listings, on {len(os.sched_getaffinity(0))} cores", flush=True)
            if older:
                time_syncs("older command", older, network.peers[0])
            time_all(network.peers[0], listings)


if __name__ == "__main__":
    main()
