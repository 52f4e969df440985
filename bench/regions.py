"""The wait and the cost of a search among real peers that lie far apart, for several versions in turn.

ninja -C build distance
PYTHONPATH=scripts python3 bench/regions.py --peers 120 [--loss 0.1] [--rounds 3] [PROGRAM...]

Each `mosaic` program gets a new network in each round. The load generator is MOSAIC_PROGRAM, or else this checkout's.
It checks every answer, and a wrong one ends the run. With --publishes it must be no newer than the oldest program.
An answer that is partial or busy counts as an endless wait. Costs are net of idling.
"""

import argparse
import math
import os
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from unittest.mock import patch

from many_peers import SEED_IMAGES_EACH, await_seed

import local_network
from local_network import REPOSITORY, Network, first_port, mosaic, running_network

DISTANCE_LIBRARY = REPOSITORY / "build/libdistance.so"
# Smaller networks grow their vocabulary in seconds.
LEAST_PEERS_FOR_A_SEED = 96
# For the splits and moves that follow a preload.
REST_S = 10
# For the peers to learn their round trips.
WARM_UP_S = 8
# Assumed, not measured: the continent of each peer in turn, and round trips in ms, with 14 for the lines at both ends.
CONTINENTS = "ENEANESENAENOENEANSE"
ROUND_TRIPS = {
    "E": (34, 114, 234, 214, 294),
    "N": (114, 49, 174, 144, 184),
    "A": (234, 174, 64, 314, 144),
    "S": (214, 144, 314, 44, 314),
    "O": (294, 184, 144, 314, 34),
}
COUNTERS = {
    "datagrams": "mosaic_datagrams_sent_total",
    "bytes": "mosaic_bytes_sent_total",
    "messages": "mosaic_read_messages_total",
    "hedges": "mosaic_hedge_messages_total",
    "records": "mosaic_candidates_read_total",
}


def geography(options: argparse.Namespace) -> str:
    """See distance.cpp."""
    if not options.continents:
        return f"{options.regions} {1000 * options.near_ms} {1000 * options.far_ms}"
    table = (ROUND_TRIPS[one][list(ROUND_TRIPS).index(other)] for one in CONTINENTS for other in CONTINENTS)
    return f"{len(CONTINENTS)} 0 0 " + " ".join(str(1000 * ms) for ms in table)


@contextmanager
def distant_network(program: Path, options: argparse.Namespace) -> Iterator[Network]:
    generator, port = local_network.PROGRAM, first_port()
    distance = {}
    if options.near_ms or options.far_ms:
        distance["LD_PRELOAD"] = str(DISTANCE_LIBRARY.resolve(strict=True))
        distance["MOSAIC_DISTANCE"] = f"{port} {geography(options)}"
    labels = ["--base-port", port, "--machines", options.machines or options.peers]
    if options.towns:
        labels += ["--regions", options.machines or options.peers]
    elif not (options.unlabelled or options.continents):
        labels += ["--regions", options.regions]
    peer_options = ["--impair-loss", options.loss] * bool(options.loss) + ["--no-adapt"] * (not options.adapt)
    with (
        patch.object(local_network, "PROGRAM", program),
        patch.dict(os.environ, distance),
        running_network(options.peers, peer_options + options.peer_options.split(), labels) as network,
    ):
        if options.peers >= LEAST_PEERS_FOR_A_SEED:
            seed = network.folder / "seed.words"
            mosaic("load", "seed", seed, "--images", SEED_IMAGES_EACH * options.peers, "--for-peers", options.peers)
            network.peers[0].run("words", "--import", seed)
            await_seed(network)
        network.load("preload", "--images", options.images, "--concurrency", 128)
        time.sleep(REST_S)
        network.settle()
        with patch.object(local_network, "PROGRAM", generator):
            yield network


def cpu_ms(network: Network) -> float:
    threads = (thread for peer in network.peers for thread in Path(f"/proc/{peer.pid}/task").iterdir())
    own = (thread for thread in threads if (thread / "comm").read_text() != "distance\n")
    return sum(int((thread / "schedstat").read_text().split()[0]) for thread in own) / 1e6


def spell(network: Network, images: int, seconds: int, searches: float, publishes: float) -> tuple[Any, Counter[str]]:
    """Returns the generator's summary, and what all peers spent."""
    before = cpu_ms(network)
    rates = ("--searches", searches, "--publishes", publishes, "--removals", 0)
    summary = network.load("--images", images, "--duration", seconds, *rates)
    return summary, Counter(summary["peers"]["metric_sums"] | {"cpu_ms": cpu_ms(network) - before})


def measure(network: Network, options: argparse.Namespace) -> str:
    spell(network, options.images, WARM_UP_S, options.searches, 0)
    _, idle = spell(network, options.images, options.seconds, 0, 0)
    summary, spent = spell(network, options.images, options.seconds, options.searches, options.publishes)
    search = summary["search"]
    counters = {"ms CPU": "cpu_ms"} | COUNTERS | {name: name for name in options.counter}
    costs = (
        f"{(spent[name] - idle[name]) / search['sent']:.3f} {unit}" for unit, name in counters.items() if name in spent
    )
    return (
        f"{search['sent']} searches, {search['complete_share']:.2%} complete, "
        f"p50 {search['p50_ms']:.1f} ms, p99 {search['p99_complete_ms'] or math.inf:.1f} ms, "
        f"hard recall {summary['recall']['hard']['share']:.3f}; each: {', '.join(costs)}"
    )


def count_fallbacks(network: Network, options: argparse.Namespace) -> str:
    """While publishes split words, and peers leave and are replaced."""
    first = network.peers
    splits = first[0].status()["vocabulary"]["splits"]
    rates = ("--searches", options.searches, "--publishes", options.publishes, "--removals", 0)
    with ThreadPoolExecutor() as pool:
        churn = pool.submit(network.cluster, "churn", "--percent-an-hour", options.churn, "--duration", options.seconds)
        summary = network.load("--images", options.images, "--duration", options.seconds, *rates)
        churn.result()
    splits = network.peers[0].status()["vocabulary"]["splits"] - splits
    departures = len({peer.pid for peer in first} - {peer.pid for peer in network.peers})
    sums, search = summary["peers"]["metric_sums"], summary["search"]
    return (
        f"{splits} splits, {departures} departures; {search['complete_share']:.2%} complete, "
        f"p99 {search['p99_complete_ms'] or math.inf:.1f} ms; "
        f"{sums['mosaic_proofs_confirmed_total']:.0f} of {sums['mosaic_proofs_total']:.0f} waited for voters"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("programs", nargs="*", type=Path, default=[local_network.PROGRAM])
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--peers", type=int, default=120)
    parser.add_argument("--machines", type=int, default=0, help="a multiple of the regions; by default one a peer")
    parser.add_argument("--regions", type=int, default=3)
    parser.add_argument("--unlabelled", action="store_true", help="the peers are not told their regions")
    parser.add_argument("--towns", action="store_true", help="each machine has a label of its own")
    parser.add_argument("--continents", action="store_true", help="five of uneven size, without labels")
    parser.add_argument("--far-ms", type=int, default=150, help="the round trip between regions")
    parser.add_argument("--near-ms", type=int, default=20, help="the shortest inside one; others are up to half longer")
    parser.add_argument("--loss", type=float, default=0, help="percent of the datagrams")
    parser.add_argument("--images", type=int, default=600)
    parser.add_argument("--searches", type=float, default=40, help="a second")
    parser.add_argument("--publishes", type=float, default=0, help="a second; their cost counts as the searches'")
    parser.add_argument("--seconds", type=int, default=25)
    parser.add_argument("--adapt", action="store_true", help="let words split and ranges move for load")
    parser.add_argument("--churn", type=float, help="percent of the peers an hour; counts fallbacks in place of costs")
    parser.add_argument("--peer-options", default="", help="further ones, for every program")
    parser.add_argument("--counter", action="append", default=[], help="a further metric to show for each search")
    options = parser.parse_args()
    if options.machines % options.regions:
        parser.error("--machines must be a multiple of --regions")
    for program in options.programs * options.rounds:
        with distant_network(program.resolve(), options) as network:
            print(f"{program}: {(count_fallbacks if options.churn else measure)(network, options)}", flush=True)


if __name__ == "__main__":
    main()
