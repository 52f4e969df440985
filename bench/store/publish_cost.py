"""The CPU that a publish takes, summed over 8 peers from an empty network until they have come to rest again."""

import argparse
import os
import time
from pathlib import Path

from local_network import Network, running_network

PEERS = 8
# Longer than a store waits before it tidies up. Idle peers take less than this share of a core between them.
REST_S = 6
IDLE_CORES = 0.04


def cpu_seconds(network: Network) -> float:
    stats = [Path(f"/proc/{peer.pid}/stat").read_text().rpartition(")")[2].split() for peer in network.peers]
    return sum(int(fields[11]) + int(fields[12]) for fields in stats) / os.sysconf("SC_CLK_TCK")


def total(network: Network, name: str) -> float:
    pages = [peer.request("GET", "/metrics").body.decode() for peer in network.peers]
    return sum(float(line.split()[1]) for page in pages for line in page.splitlines() if line.startswith(name + " "))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--copy-set", type=Path, help="without it, the images are synthetic")
    parser.add_argument("--images", type=int, default=30_000)
    parser.add_argument("--concurrency", type=int, default=32)
    args = parser.parse_args()
    images = ("--images", args.images, *(("--copy-set", args.copy_set) if args.copy_set else ()))

    with running_network(PEERS) as network:
        start = cpu_seconds(network)
        seconds = network.load("preload", *images, "--concurrency", args.concurrency)["seconds"]
        loaded = rested = cpu_seconds(network)
        while True:
            time.sleep(REST_S)
            before, rested = rested, cpu_seconds(network)
            if rested - before < IDLE_CORES * REST_S:
                break
        written = total(network, "mosaic_disk_bytes_written_total") / total(network, "mosaic_postings_stored")
        datagrams = total(network, "mosaic_datagrams_sent_total") / args.images
        syncs = total(network, "mosaic_disk_syncs_total") / args.images
        words = network.peers[0].status()["vocabulary"]["words"]
        network.load("verify", *images, "--sample", 1000)

    print(f"{args.images / seconds:.0f} images a second, {words} words, {written:.0f} bytes written a stored posting")
    print(f"a publish: {datagrams:.0f} datagrams, {syncs:.1f} syncs")
    print(f"of the CPU, {(rested - loaded) / (rested - start):.0%} came after the last acknowledgement")
    print(f"CPU per publish: {1000 * (rested - start) / args.images:.2f} ms")


if __name__ == "__main__":
    main()
