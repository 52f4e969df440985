"""How long a peer's data takes to move when it leaves or dies, and what searches pay meanwhile."""

import argparse
import math
import time
from concurrent.futures import ThreadPoolExecutor
from statistics import median
from typing import Any

from faults import ranges_of

from local_network import Network, Peer, running_network, wait_for

WARM_UP_S = 2
TIMEOUT_S = 900


def depart(peer: Peer, how: str, others: list[Peer]) -> float:
    """Returns the seconds until every range has four copies without the peer."""
    staying = {other.address for other in others}

    def replaced() -> bool:
        return all(len(set(r["serving"]) & staying) >= 4 for other in others for r in ranges_of(other))

    began = time.monotonic()
    if how == "leave":
        peer.run("leave")
    else:
        peer.kill()
    wait_for(replaced, "four copies of every range", TIMEOUT_S)
    return time.monotonic() - began


def describe(name: str, seconds: list[Any]) -> None:
    searches = [second["search"] for second in seconds]
    p50s, p99s = ([of[figure] or math.inf for of in searches] for figure in ("p50_ms", "p99_complete_ms"))
    print(
        f"{name}, {len(searches)} s: p50 {median(p50s):.1f} ms and p99 {median(p99s):.1f} ms in the median second, "
        f"p99 {max(p99s):.1f} ms in the worst",
        flush=True,
    )


def measure(network: Network, options: argparse.Namespace) -> None:
    peer, *others = reversed(network.peers)
    print(f"{peer.name} holds {peer.status()['stored']['postings']} postings", flush=True)
    only = ("--only", ",".join(other.name for other in others))
    if options.searches == 0:
        seconds = depart(peer, options.how, others)
    else:
        load = ("--images", options.images, "--searches", options.searches, "--warm-up", WARM_UP_S, *only)
        describe("calm", network.load(*load, "--run", 1, "--duration", options.window)["timeline"])
        with ThreadPoolExecutor() as pool:
            running = pool.submit(network.load, *load, "--run", 2, "--duration", options.window)
            time.sleep(WARM_UP_S)
            seconds = depart(peer, options.how, others)
            timeline = running.result()["timeline"]
        describe("meanwhile", timeline[: math.ceil(seconds)])
        describe("meanwhile and after", timeline)
    checked = network.load("verify", "--images", options.images, "--sample", 500, *only)["checked"]
    print(f"{options.how}: four copies again after {seconds:.1f} s; {checked['audited']} images audited")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("how", choices=["leave", "kill"])
    parser.add_argument("--peers", type=int, default=8)
    parser.add_argument("--images", type=int, default=30_000)
    parser.add_argument("--searches", type=int, default=0, help="a second, meanwhile")
    parser.add_argument("--window", type=int, default=15, help="seconds for which searches are timed")
    options = parser.parse_args()
    with running_network(options.peers) as network:
        network.load("preload", "--images", options.images, "--concurrency", 128)
        network.settle()
        measure(network, options)


if __name__ == "__main__":
    main()
