"""The peak rate of one peer that holds a whole collection and is sent every search.

PYTHONPATH=scripts python3 bench/one_peer.py [PEER_OPTION ...]
"""

import sys

from tail import PEAK_COMPLETE_SHARE, PEAK_P99_MS, p99

from local_network import running_network

PEERS = 3
IMAGES = 3000


def main() -> None:
    with running_network(PEERS, peer_options=("--no-adapt", *sys.argv[1:])) as network:
        network.load("preload", "--images", IMAGES, "--concurrency", 32)
        network.settle()
        options = ("--images", IMAGES, "--threads", 4, "--only", network.peers[0].name, "--warm-up", 1, "--duration", 2)
        peak, rate, failures = 0.0, 700.0, 0
        while failures < 2:
            summary = network.load(*options, "--searches", rate, "--publishes", 0, "--removals", 0)
            complete = summary["search"]["complete_share"]
            print(f"{rate:5.0f}/s  complete {complete:7.2%}  p99 {p99(summary):6.1f} ms", flush=True)
            if p99(summary) < PEAK_P99_MS and complete >= PEAK_COMPLETE_SHARE:
                peak, failures = rate, 0
            else:
                failures += 1
            rate *= 1.2
    print(f"peak: {peak:.0f} searches a second")


if __name__ == "__main__":
    main()
