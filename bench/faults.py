"""What crashes and churn cost a network of 32 peers under load. Every answer is checked."""

import argparse
import math
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from local_network import Network, Peer, running_network, wait_for

PEERS = 32
IMAGES = 10_000
MIX = ("--images", IMAGES, "--searches", 200, "--publishes", 20, "--removals", 2)


def ranges_of(peer: Peer) -> Any:
    return peer.request("GET", "/v1/status?detail=true").json()["ranges"]


def living(network: Network) -> tuple[str, str]:
    return "--only", ",".join(peer.name for peer in network.peers if peer.is_running())


def describe(name: str, run: Any) -> None:
    search, publish = run["search"], run["publish"]
    print(
        f"{name}: {search['sent']} searches, {search['complete_share']:.3%} complete, "
        f"p99 {search['p99_complete_ms'] or math.inf:.1f} ms; {publish['sent']} publishes, "
        f"{publish['busy']} busy, {publish['unanswered']} unanswered, "
        f"the slowest acknowledged in {(publish['max_ms'] or math.inf) / 1000:.2f} s"
    )


def kill_two(network: Network, seed: int) -> None:
    """The two share a range, which is the worst case."""
    peers = {peer.address: peer for peer in network.peers}
    chooser = random.Random(seed)
    shared = chooser.choice(ranges_of(chooser.choice(network.peers)))
    victims = [peers.pop(address) for address in shared["serving"][:2]]
    only = ("--only", ",".join(peer.name for peer in peers.values()))
    describe("calm", network.load(*MIX, *only, "--run", 1, "--warm-up", 2, "--duration", 15))

    def repaired() -> bool:
        return all(len(set(r["serving"]) & set(peers)) >= 4 for peer in peers.values() for r in ranges_of(peer))

    with ThreadPoolExecutor() as pool:
        load = pool.submit(network.load, *MIX, *only, "--run", 2, "--warm-up", 2, "--duration", 15, "--verify")
        time.sleep(3)
        killed_at = time.monotonic()
        list(pool.map(Peer.kill, victims))
        wait_for(repaired, "four copies of every range")
        repair_s = time.monotonic() - killed_at
        describe("two killed", load.result())
    print(f"every range was back at 4 copies after {repair_s:.1f} s")


def churn(network: Network, seed: int, seconds: int) -> None:
    """A request whose own peer is killed goes unanswered, so those count as misses here."""
    with ThreadPoolExecutor() as pool:
        rate = ("--percent-an-hour", 300, "--abrupt", 0.5, "--duration", seconds, "--seed", seed)
        churning = pool.submit(network.cluster, "churn", *rate)
        light = ("--images", IMAGES, "--searches", 50, "--publishes", 5, "--removals", 1)
        # In rounds, since a load keeps to the peers that it began with.
        run = 2
        while not churning.done():
            run += 1
            describe("churn", network.load(*light, *living(network), "--run", run, "--duration", 60, "--verify"))
        print(churning.result().strip().splitlines()[-1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fault", choices=["kill-two", "churn"])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=1800, help="of churn, at 300%% of the peers an hour")
    parser.add_argument("--dir", type=Path, help="keep the peers' data and logs in this new folder")
    options = parser.parse_args()
    with running_network(PEERS, folder=options.dir) as network:
        network.load("preload", "--images", IMAGES, "--concurrency", 128)
        network.settle()
        if options.fault == "kill-two":
            kill_two(network, options.seed)
        else:
            churn(network, options.seed, options.seconds)
        checked = network.load("verify", "--images", IMAGES, *living(network))["checked"]
        print(f"afterwards {checked['audited']} images audit at 3 copies or more, and each is found")


if __name__ == "__main__":
    main()
