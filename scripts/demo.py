"""`make demo`: starts a local network, publishes photographs at one peer and finds edited copies of them at another."""

import argparse
import shlex
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_network import PROGRAM, REPOSITORY, Network, Peer, first_port, mosaic

PEERS = 8
PACKAGES = ["lomiri-wallpapers-16.04", "lomiri-wallpapers-20.04"]
# Flat stripes and a smooth gradient: not photographs, and with too little detail for a copy to be recognised.
DRAWINGS = ("Painting-Colors", "umang")


def wallpapers() -> list[Path]:
    listing = subprocess.run(["dpkg-query", "--listfiles", *PACKAGES], capture_output=True, text=True, check=True)
    files = map(Path, listing.stdout.splitlines())
    return sorted(file for file in files if file.suffix == ".jpg" and not file.name.startswith(DRAWINGS))


def make_edited_copy(original: Path, copy: Path) -> None:
    """Keeps 80% of each side, scales it down and compresses it hard."""
    small = copy.with_suffix(".v")
    subprocess.run(["vips", "thumbnail", original, small, "1000"], check=True)
    width, height = (int(subprocess.check_output(["vipsheader", "-f", side, small])) for side in ("width", "height"))
    area = (str(pixels) for pixels in (width // 8, height // 12, width * 4 // 5, height * 4 // 5))
    subprocess.run(["vips", "crop", small, f"{copy}[Q=50]", *area], check=True)
    small.unlink()


def best_match(peer: Peer, picture: Path) -> tuple[str, str] | None:
    """The name of the best result, and its verdict with its score."""
    for result in peer.ask("search", picture)["results"]:
        return result["listings"][0]["name"], f"{result['match']}, score {result['score']:.2f}"
    return None


def show(network: Network, photographs: list[Path], copies: Path) -> bool:
    """Returns whether every search gave the right answer."""
    publisher, searcher = network.peers[0], network.peers[-1]
    print(f"\nPublishing {len(photographs)} photographs at {publisher.name}:")
    print(publisher.run("publish", *photographs).stdout)

    print(f"Searching at {searcher.name} for a cropped and recompressed copy of each:")
    copies.mkdir()
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda photograph: make_edited_copy(photograph, copies / photograph.name), photographs))
    all_right = True
    for photograph in photographs:
        name, verdict = best_match(searcher, copies / photograph.name) or ("nothing", "no result")
        all_right &= name == photograph.name
        print(f"  {'found' if name == photograph.name else 'MISSED'} {photograph.name} ({verdict})")

    removed = photographs[0]
    print(f"\nRemoving {removed.name}, and searching for its copy again:")
    publisher.run("remove", removed)
    gone = removed.name not in searcher.run("search", copies / removed.name).stdout
    print("  it is no longer found" if gone else "  IT IS STILL FOUND")
    return all_right and gone


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, default=REPOSITORY / "build/demo", help="the network's folder")
    folder: Path = parser.parse_args().dir
    network, copies = Network(folder / "network"), folder / "copies"

    mosaic("cluster", "down", "--dir", network.folder, check=False)
    for earlier in (network.folder, copies):
        shutil.rmtree(earlier, ignore_errors=True)
    print(f"Starting {PEERS} peers in {network.folder}")
    network.cluster("up", "--peers", PEERS, "--ports-from", first_port(7100), "--", "--split-at", 1000)
    all_right = show(network, wallpapers(), copies)

    peer, program = network.peers[0], shlex.quote(str(PROGRAM))
    print(f"\nThe network keeps running. The web page is at {peer.url}/ (drop in a picture from {copies}).")
    print(f"To publish or remove there, give it the token in {network.folder / 'token'}. From a shell:")
    print(f"  export MOSAIC_PEER={peer.url} MOSAIC_TOKEN=$(cat {shlex.quote(str(network.folder / 'token'))})")
    print(f"  {program} search {shlex.quote(str(copies))}")
    print(f"  {program} cluster down --dir {shlex.quote(str(network.folder))}")
    return 0 if all_right else 1


if __name__ == "__main__":
    sys.exit(main())
