"""How fast a new holder gets one long list from distant sources, and what searches pay meanwhile."""

import argparse
import math
import re
import time
from concurrent.futures import ThreadPoolExecutor

from faults import ranges_of

from local_network import Network, Peer, running_network, wait_for

LONGEST_WATCH_S = 40


def megabytes_received(peer: Peer) -> float:
    metrics = peer.request("GET", "/metrics").body.decode()
    return float(re.findall(r"^mosaic_repair_bytes_received_total (\S+)", metrics, re.MULTILINE)[0]) / 1e6


def watch(filler: Peer, name_of_range: str) -> None:
    began, before = time.monotonic(), megabytes_received(filler)

    def serves() -> bool:
        return any(one["range"] == name_of_range and one["role"] == "serving" for one in ranges_of(filler))

    wait_for(lambda: serves() or time.monotonic() > began + LONGEST_WATCH_S, "the fill")
    seconds, megabytes = time.monotonic() - began, megabytes_received(filler) - before
    outcome = "and serves" if serves() else "and is not done"
    print(f"it took {megabytes:.0f} MB in {seconds:.1f} s, or {megabytes / seconds:.2f} MB/s, {outcome}", flush=True)


def measure(network: Network, options: argparse.Namespace) -> None:
    largest = max((one for peer in network.peers for one in ranges_of(peer)), key=lambda one: int(one["bytes"]))
    (filler,) = (peer for peer in network.peers if peer.address not in largest["serving"])
    (victim,) = (peer for peer in network.peers if peer.address == largest["serving"][-1])
    others = ("--only", ",".join(peer.name for peer in network.peers if peer != victim))

    def search(name: str, run: int) -> None:
        mix = ("--images", options.images, "--searches", options.searches, "--publishes", 0, "--removals", 0)
        found = network.load(*mix, *others, "--run", run, "--duration", options.window)["search"]
        p50, p99 = found["p50_ms"], found["p99_complete_ms"] or math.inf
        print(f"{name}: {found['sent']} searches, p50 {p50:.1f} ms, p99 {p99:.1f} ms", flush=True)

    search("warming up", 1)
    victim.kill()
    # It is suspended by then, and is replaced after 15 s at the earliest.
    time.sleep(7)
    search("calm", 2)
    wait_for(lambda: any(one["range"] == largest["range"] and one["filling"] for one in ranges_of(filler)), "a repair")
    with ThreadPoolExecutor() as pool:
        searching = pool.submit(search, "meanwhile", 3)
        watch(filler, largest["range"])
        searching.result()
    checked = network.load("verify", "--images", options.images, "--sample", 100, *others)["checked"]
    print(f"{checked['audited']} images are found and have 3 copies")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--images", type=int, default=6000, help="of 30 kB each")
    parser.add_argument("--round-trip", type=float, default=150, help="in ms")
    parser.add_argument("--max-upload", default="0", help="of each peer")
    parser.add_argument("--searches", type=int, default=100, help="a second")
    parser.add_argument("--window", type=int, default=6, help="seconds for which searches are timed, at most 8")
    options = parser.parse_args()
    one_list = ("--split-at", 10**8, "--no-adapt")
    with running_network(5, one_list) as network:
        network.load("preload", "--images", options.images, "--concurrency", 64)
        network.cluster("down")
        lines = ("--impair-delay-ms", options.round_trip / 2, "--max-upload", options.max_upload)
        network.cluster("up", "--timeout", 600, "--", *one_list, *lines)
        network.settle(600)
        measure(network, options)


if __name__ == "__main__":
    main()
