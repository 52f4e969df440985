"""How long a user waits for each feature, through HTTP and the command line, in a small and a large collection.

PYTHONPATH=scripts python3 bench/features.py [--images 500 30000]
The pictures are the wallpapers that `make demo` installs.
"""

import argparse
import json
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from demo import make_edited_copy, wallpapers
from local_network import Network, Peer, running_network, wait_for

PEERS = 8
TILE_PIXELS = 512
# Long enough for the processor's caches to hold other things.
PAUSE_S = 5.5


@dataclass(frozen=True)
class Pictures:
    originals: list[Path]
    copies: list[Path]
    tiles: Path


def make_pictures(folder: Path) -> Pictures:
    originals = wallpapers()
    pictures = Pictures(originals, [folder / original.name for original in originals], folder / "tiles")
    pictures.tiles.mkdir()
    tiling = ("--tile-size", str(TILE_PIXELS), "--overlap", "0", "--depth", "one")
    for original, copy in zip(originals, pictures.copies, strict=True):
        make_edited_copy(original, copy)
        subprocess.run(["vips", "dzsave", original, pictures.tiles / original.stem, *tiling], check=True)
    return pictures


def time_each(label: str, action: Callable[[Path], object], files: Iterable[Path]) -> None:
    waits_ms = []
    for file in files:
        started = time.monotonic()
        action(file)
        waits_ms.append(1000 * (time.monotonic() - started))
    print(f"{label}: median {statistics.median(waits_ms):.0f}, most {max(waits_ms):.0f} ms", flush=True)


def after_pauses(files: Iterable[Path]) -> Iterator[Path]:
    for file in files:
        time.sleep(PAUSE_S)
        yield file


def time_once(label: str, action: Callable[[], object]) -> None:
    started = time.monotonic()
    outcome = action()
    print(f"{label}: {time.monotonic() - started:.2f} s", outcome if isinstance(outcome, dict) else "", flush=True)


def http(peer: Peer, method: str, target: str, file: Path | None = None) -> Any:
    response = peer.request(method, target, file.read_bytes() if file else b"")
    if response.status != 200:
        raise SystemExit(f"{method} {target}: {response.status} {response.body!r}")
    return response.json()


def expect_first(answer: Any, file: Path) -> None:
    if answer["partial"] or [result["listings"][0]["name"] for result in answer["results"][:1]] != [file.name]:
        raise SystemExit(f"{file} was not found first: {answer}")


def single_pictures(network: Network, pictures: Pictures) -> None:
    publisher, searcher = network.peers[0], network.peers[-1]

    def search_by_http(file: Path) -> None:
        expect_first(http(searcher, "POST", "/v1/search", file), file)

    def searches(size: str, files: list[Path]) -> None:
        time_each(f"HTTP search, {size}", search_by_http, files)
        time_each(f"CLI search, {size}", lambda f: expect_first(searcher.ask("search", f), f), files)

    time_each("HTTP publish", lambda f: http(publisher, "POST", f"/v1/images?name={f.name}", f), pictures.originals)
    searches("small", pictures.copies)
    time_each("HTTP search, small, after a pause", search_by_http, after_pauses(pictures.copies[:3]))
    searches("large", pictures.originals)
    time_each("HTTP remove", lambda f: http(publisher, "DELETE", f"/v1/listings?name={f.name}"), pictures.originals)
    time_each("CLI publish", partial(publisher.run, "publish"), pictures.originals)
    time_each("CLI remove", lambda f: publisher.run("remove", "--name", f.name), pictures.originals)


def whole_folder(network: Network, folder: Path) -> None:
    def counts(command: str) -> Any:
        # Some tiles are blank, so the command fails for those.
        return json.loads(network.peers[0].run(command, "--json", folder, check=False).stdout)["counts"]

    time_once("publish folder", partial(counts, "publish"))
    time_once("publish it again", partial(counts, "publish"))
    time_once("search folder", partial(counts, "search"))
    time_once("remove folder", partial(counts, "remove"))


def membership(network: Network) -> None:
    def leave(peer: Peer) -> None:
        peer.run("leave")
        wait_for(lambda: not peer.is_running(), f"{peer.name} to stop")

    network.settle()
    network.peers[1].kill()
    time_once("restart after a kill", partial(network.cluster, "up"))
    network.settle()
    time_once("join", partial(network.cluster, "add"))
    network.settle()
    time_once("leave", partial(leave, network.peers[2]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--images", type=int, nargs="+", default=[500, 30_000], help="synthetic images stored first")
    sizes = parser.parse_args().images
    with tempfile.TemporaryDirectory(prefix="mosaic-pictures-") as scratch:
        pictures = make_pictures(Path(scratch))
        for images in sizes:
            with running_network(PEERS) as network:
                preload = network.load("preload", "--images", images, "--concurrency", 128)
                network.settle()
                print(f"{PEERS} peers took {images} images in {preload['seconds']:.1f} s", flush=True)
                single_pictures(network, pictures)
                whole_folder(network, pictures.tiles)
                membership(network)


if __name__ == "__main__":
    main()
