"""What it costs to refill the ranges that four peers took with them, once `mosaic recover` has rebuilt those."""

import argparse
import time
from collections import Counter

from local_network import Peer, running_network

# By then the ranges that kept a holder have made their copies again.
COPYING_S = 45
# Longer than the pause between two sweeps for the postings of lost records.
QUIET_S = 20
FIGURES = {
    "postings asked after": "mosaic_recovery_postings_checked_total",
    "postings sent again": "mosaic_recovery_postings_resent_total",
    "bytes sent": "mosaic_bytes_sent_total",
    "bytes written to disk": "mosaic_disk_bytes_written_total",
    "growth of the stores": "mosaic_disk_bytes",
}


def totals(peers: list[Peer]) -> Counter[str]:
    sums: Counter[str] = Counter()
    for peer in peers:
        for line in peer.request("GET", "/metrics").body.decode().splitlines():
            if not line.startswith("#"):
                name, value = line.rsplit(maxsplit=1)
                sums[name] += int(float(value))
    return sums


def measure(survivors: list[Peer]) -> None:
    before = latest = totals(survivors)
    survivors[0].run("recover", "--accept-data-loss")
    began = refilled = changed = time.monotonic()
    while time.monotonic() < changed + QUIET_S:
        time.sleep(0.5)
        earlier, latest = latest, totals(survivors)
        growth = latest["mosaic_postings_stored"] - earlier["mosaic_postings_stored"]
        refilled = time.monotonic() if growth > 0 else refilled
        changed = time.monotonic() if growth != 0 else changed
    images, postings = latest["mosaic_images_stored"] // 4, latest["mosaic_postings_stored"] // 4
    print(f"{images:,} images and {postings:,} postings are left")
    print(f"the last posting came after {refilled - began:.1f} s, and the last one went after {changed - began:.1f} s")
    for figure, metric in FIGURES.items():
        print(f"{figure}: {latest[metric] - before[metric]:,}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peers", type=int, default=24)
    parser.add_argument("--images", type=int, default=6_000)
    options = parser.parse_args()
    with running_network(options.peers, peer_options=["--no-adapt"]) as network:
        network.load("preload", "--images", options.images, "--concurrency", 32)
        network.settle()
        peers = network.peers
        doomed = peers[0].ask("words")["largest"][0]["holders"]
        for peer in peers:
            if peer.address in doomed:
                peer.kill()
        time.sleep(COPYING_S)
        measure([peer for peer in peers if peer.address not in doomed])


if __name__ == "__main__":
    main()
