"""Grows one list with splitting held off, then lets it split under load while three holders are killed."""

import argparse
import time
from concurrent.futures import ThreadPoolExecutor
from statistics import median
from typing import Any

from measuring import listed_images, settle_for_good, total, vocabulary, words

from local_network import Peer, running_network, wait_for

COPIED = "mosaic_postings_handed_over_total"
SENT = "mosaic_bytes_sent_total"
POSTINGS_AN_IMAGE = 300
# More images than the calm run publishes. Adding them takes the list over its limit.
LAST_STRAW = 400


def wait_for_progress(observer: Peer, share: float) -> None:
    def reached() -> bool:
        return any(word["handover"]["progress"] >= share for word in words(observer)["handovers"])

    wait_for(reached, f"{share:.0%} of the list to be copied", 300)


def tail(seconds: list[Any]) -> str:
    searches = [second["search"] for second in seconds]
    complete = sum(s["complete"] for s in searches) / sum(s["sent"] for s in searches)
    slowest = [s["p99_ms"] or 0 for s in searches]
    return f"{complete:.2%} complete; p99 of the median second {median(slowest):.1f} ms, worst {max(slowest):.1f} ms"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peers", type=int, default=16)
    parser.add_argument("--images", type=int, default=66_700)
    parser.add_argument("--seconds", type=int, default=75, help="of load once the split is due")
    args = parser.parse_args()

    limit = POSTINGS_AN_IMAGE * (args.images + LAST_STRAW)
    with running_network(args.peers, ["--split-at", limit, "--no-adapt"]) as network:
        images = ("--images", args.images)
        preload = network.load("preload", *images, "--concurrency", 128)
        print(f"one list took {args.images} images in {preload['seconds']:.0f} s", flush=True)
        settle_for_good(network)

        peers = {peer.address: peer for peer in network.peers}
        word = words(network.peers[0])["largest"][0]
        # Clients talk to peers that are never killed.
        clients = [peer for address, peer in peers.items() if address not in word["holders"]][:4]
        through = ("--only", ",".join(peer.name for peer in clients))
        mix = (*images, *through, "--searches", 200, "--publishes", 10, "--removals", 0)
        calm = network.load(*mix, "--duration", 15, "--warm-up", 5)
        print(f"calm: p99 {calm['search']['p99_complete_ms']:.1f} ms; {tail(calm['timeline'])}", flush=True)

        network.load("preload", *through, "--from", args.images, "--images", args.images + LAST_STRAW)
        began = time.monotonic()
        counted = {name: -total(network.peers, name) for name in (COPIED, SENT)}
        victims: list[Peer] = []

        def count(those: list[Peer]) -> None:
            for name in counted:
                counted[name] += total(those, name)

        def kill(those: list[Peer], role: str) -> None:
            count(those)
            for peer in those:
                peer.kill()
            victims.extend(those)
            print(f"killed {role} at {time.monotonic() - began:.1f} s", flush=True)

        with ThreadPoolExecutor() as pool:
            running = pool.submit(network.load, *mix, "--duration", args.seconds, "--verify")
            wait_for_progress(clients[0], 0.3)
            kill([peers[address] for address in word["holders"][:2]], "the first two holders")
            wait_for_progress(clients[0], 0.6)
            holders = [peers[address] for other in words(clients[0])["largest"][1:] for address in other["holders"]]
            kill([next(peer for peer in holders if peer not in clients + victims)], "a successor's holder")
            wait_for(lambda: clients[0].status()["vocabulary"]["splits"], "the retirement", 600)
            took = time.monotonic() - began
            count([peer for peer in network.peers if peer not in victims])
            moving = running.result()

        print(f"split in {took:.1f} s; {counted[COPIED]:.0f} postings copied, {counted[SENT] / 1e9:.2f} GB sent in all")
        print(f"moving: p99 {moving['search']['p99_complete_ms']} ms; {tail(moving['timeline'][: int(took)])}")
        print("p99 by second:", [round(second["search"]["p99_ms"] or 0) for second in moving["timeline"]])
        network.cluster("up", "--peers", args.peers)
        settle_for_good(network)
        after = words(clients[0])["postings"]
        listed = len(listed_images(clients[0]))
        print(f"{vocabulary(network)['words']} words hold {after} postings, of {listed * POSTINGS_AN_IMAGE} published")
        checked = network.load("verify", *images, "--sample", 5000)["checked"]
        print(f"{checked['audited']} images audited at three copies or more, {checked['found']} searches right")


if __name__ == "__main__":
    main()
