"""The search tail of 16 real peers: at half of peak load, on bad networks, and at three times peak.

PYTHONPATH=scripts python3 bench/tail.py [--peak RATE] [SCENARIO ...]
"""

import argparse
import math
import os
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

from local_network import Network, running_network, wait_for

PEERS = 16
REGIONS = 3
IMAGES = 10_000
PUBLISHES_FOR_EACH_SEARCH = 2 / 5
PEAK_P99_MS = 50
PEAK_COMPLETE_SHARE = 0.999


def p99(summary: Any) -> float:
    return float(summary["search"]["p99_complete_ms"] or math.inf)


def measure(network: Network, label: str, rate: float, seconds: int, *options: object, warm_up: int = 2) -> Any:
    rates = ("--searches", rate, "--publishes", rate * PUBLISHES_FOR_EACH_SEARCH, "--removals", 0)
    summary = network.load(
        "--images", IMAGES, "--threads", 4, "--warm-up", warm_up, "--duration", seconds, *rates, *options
    )
    search, sums = summary["search"], summary["peers"]["metric_sums"]
    searches = max(1, sums["mosaic_searches_admitted_total"])
    print(
        f"{label:<14}{rate:6.0f}/s  complete {search['complete_share']:7.2%} ({search['complete'] / seconds:5.0f}/s)"
        f"  busy {search['busy']:5}  partial or lost {search['partial'] + search['unanswered']}"
        f"  p50 {search['p50_ms']:6.1f}  p99 {search['p99_ms']:6.1f} ms"
        f"  messages {sums['mosaic_read_messages_total'] / searches:5.2f}"
        f" (hedges {sums['mosaic_hedge_messages_total'] / searches:4.2f})"
        f"  publishes {summary['publish']['complete'] / seconds:4.0f}/s"
        f"  epochs {sums['mosaic_epochs_decided_total']:.0f}",
        flush=True,
    )
    return summary


def find_peak(network: Network) -> float:
    """Climbs until two rates in a row fail, since one stall of the machine can spoil a single run."""
    peak, rate, failures = 0.0, 250.0, 0
    while failures < 2:
        summary = measure(network, "climbing", rate, 3, warm_up=1)
        if p99(summary) < PEAK_P99_MS and summary["search"]["complete_share"] >= PEAK_COMPLETE_SHARE:
            peak, failures = rate, 0
        else:
            failures += 1
        rate *= 1.5 if p99(summary) < PEAK_P99_MS / 5 else 1.2
    if peak == 0:
        raise SystemExit("no rate met the definition of peak; is the machine busy?")
    return peak


@contextmanager
def loaded_network(*cluster_options: object) -> Iterator[Network]:
    with running_network(PEERS, cluster_options=cluster_options) as network:
        network.load("preload", "--images", IMAGES, "--concurrency", 128)
        network.settle()
        yield network


@contextmanager
def restarted(network: Network, edit: Callable[[int, list[str]], list[str]]) -> Iterator[None]:
    """Runs the peers with edited command lines, and leaves them stopped."""
    network.cluster("down")
    with (network.folder / "impaired.log").open("a") as log:
        processes = [
            subprocess.Popen(edit(index, peer.command), stdout=log, stderr=log, start_new_session=True)
            for index, peer in enumerate(network.peers)
        ]

    def listening() -> bool:
        try:
            return all(peer.status() for peer in network.peers)
        except ConnectionError:
            return False

    try:
        wait_for(listening, "the peers to listen")
        network.settle()
        yield
    finally:
        for process in processes:
            process.terminate()
        for process in processes:
            process.wait()


def in_own_region(index: int, command: list[str]) -> list[str]:
    moved = list(command)
    place = moved.index("--listen") + 1
    moved[place] = moved[place].replace("127.0.0.1", f"127.0.0.{1 + index % REGIONS}")
    return [*moved, "--impair-delay-ms", "75", "--impair-other-hosts-only"]


def calm(network: Network, peak: float) -> None:
    measure(network, "half of peak", peak / 2, 10)


def loss(network: Network, peak: float) -> None:
    with restarted(network, lambda _, command: [*command, "--impair-loss", "1"]):
        measure(network, "1% loss", peak / 2, 10)


def slow(network: Network, peak: float) -> None:
    others = ",".join(peer.name for peer in network.peers[1:])
    with restarted(network, lambda index, command: command if index else [*command, "--impair-delay-ms", "200"]):
        measure(network, "one slow peer", peak / 2, 10, "--only", others)


def regions(network: Network, peak: float) -> None:
    with restarted(network, in_own_region):
        measure(network, "three regions", peak / 2, 10)


def overload(network: Network, peak: float) -> None:
    measure(network, "3 times peak", 3 * peak, 10, warm_up=0)
    after = measure(network, "afterwards", peak / 2, 5, warm_up=0)
    print("  p99 in each second afterwards:", *(f"{p99(second):.0f}" for second in after["timeline"]))


SCENARIOS = {scenario.__name__: scenario for scenario in (calm, loss, slow, regions, overload)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peak", type=float, help="searches a second; measured if not given")
    parser.add_argument("scenarios", nargs="*", default=list(SCENARIOS), help=f"any of: {' '.join(SCENARIOS)}")
    arguments = parser.parse_args()
    scenarios = [SCENARIOS[name] for name in arguments.scenarios]
    print(f"{PEERS} peers on {len(os.sched_getaffinity(0))} cores; load average {os.getloadavg()[0]:.0f}")
    if not (peak := arguments.peak):
        with loaded_network() as network:
            peak = find_peak(network)
    # Each gets a network of its own, because the load makes the collection grow.
    for scenario in scenarios:
        with loaded_network(*(("--regions", REGIONS) if scenario is regions else ())) as network:
            scenario(network, peak)


if __name__ == "__main__":
    main()
