"""Removes nine images in ten, and watches the words and the disk used fall."""

import argparse
import time
from concurrent.futures import ThreadPoolExecutor

from measuring import listed_images, settle_for_good, total, vocabulary

from local_network import Network, Peer, running_network


def remove(peer: Peer, image: str) -> None:
    while (status := peer.request("DELETE", f"/v1/images/{image}").status) == 503:
        time.sleep(1)
    assert status == 200, status


def report(network: Network, when: str) -> None:
    files = [file for peer in network.peers for file in peer.data.iterdir()]
    disk = sum(file.stat().st_size for file in files if file.exists())
    postings = total(network.peers, "mosaic_postings_stored")
    print(f"{when}: {vocabulary(network)['words']} words, {postings:.0f} postings, {disk / 1e6:.0f} MB", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peers", type=int, default=8)
    parser.add_argument("--images", type=int, default=10_000)
    parser.add_argument("--split-at", type=int, default=20_000)
    parser.add_argument("--seconds", type=int, default=150)
    args = parser.parse_args()

    with running_network(args.peers, ["--split-at", args.split_at]) as network:
        network.load("preload", "--images", args.images)
        settle_for_good(network)
        time.sleep(30)
        report(network, "before")
        peers = network.peers
        ids = listed_images(peers[0])
        removed = [image for number, image in enumerate(ids) if number % 10]
        with ThreadPoolExecutor(64) as pool:
            list(pool.map(remove, [peers[number % len(peers)] for number in range(len(removed))], removed))
        for elapsed in range(0, args.seconds + 1, 30):
            time.sleep(30 if elapsed else 0)
            report(network, f"{elapsed} s after removing {len(removed)} of {len(ids)}")
        audits = [peers[0].request("GET", f"/v1/images/{image}/audit").json() for image in ids[::10]]
        print(f"the rest have at least {min(audit['min_copies'] for audit in audits)} copies")


if __name__ == "__main__":
    main()
