"""Grows one list with splitting held off, then lets it split under load while three holders are killed."""

import argparse
import json
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median
from typing import Any

from measuring import metric, settle_for_good, total, vocabulary, words

from local_network import Network, Peer, running_network, wait_for

COPIED = "mosaic_postings_handed_over_total"
SENT = "mosaic_bytes_sent_total"


def by_address(network: Network) -> dict[str, Peer]:
    listed = json.loads((network.folder / "cluster.json").read_text())["peers"]
    return {entry["address"]: peer for entry, peer in zip(listed, network.peers, strict=True)}


def wait_for_progress(observer: Peer, word: str, share: float) -> None:
    def reached() -> bool:
        return any(w["word"] == word and w["handover"]["progress"] >= share for w in words(observer)["handovers"])

    wait_for(reached, f"{share:.0%} of the list to be copied", 300)


def tail(seconds: list[Any]) -> str:
    searches = [second["search"] for second in seconds]
    complete = sum(s["complete"] for s in searches) / sum(s["sent"] for s in searches)
    slowest = [s["p99_ms"] or 0 for s in searches]
    return f"{complete:.2%} complete; p99 of the median second {median(slowest):.1f} ms, of the worst {max(slowest):.1f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peers", type=int, default=16)
    parser.add_argument("--images", type=int, default=66_700)
    parser.add_argument("--seconds", type=int, default=75, help="of load after the hold is lifted")
    args = parser.parse_args()

    with tempfile.NamedTemporaryFile("w") as config:
        Path(config.name).write_text("freeze-vocabulary = true\n")
        with running_network(args.peers, ["--config", config.name]) as network:
            images = ("--images", args.images)
            preload = network.load("preload", *images, "--concurrency", 128)
            print(f"one list took {args.images} images in {preload['seconds']:.0f} s", flush=True)
            settle_for_good(network)
            mix = (*images, "--searches", 200, "--publishes", 10, "--removals", 0)
            calm = network.load(*mix, "--duration", 15, "--warm-up", 5)
            print(f"calm: p99 {calm['search']['p99_complete_ms']} ms; {tail(calm['timeline'])}", flush=True)
            before = words(network.peers[0])

            Path(config.name).write_text("")
            network.cluster("down")
            # The time includes the restart, since the split may begin before every peer is up.
            began = time.monotonic()
            network.cluster("up", "--peers", args.peers)
            print(f"restarted in {time.monotonic() - began:.1f} s", flush=True)
            peers = by_address(network)
            word = words(network.peers[0])["largest"][0]
            # Clients talk to peers that hold none of the list, so that none of theirs is killed.
            clients = [peer for address, peer in peers.items() if address not in word["holders"]][:4]
            names = ",".join(peer.name for peer in clients)
            with ThreadPoolExecutor() as pool:
                running = pool.submit(network.load, *mix, "--duration", args.seconds, "--only", names, "--verify")
                wait_for_progress(clients[0], word["word"], 0.3)
                listed = words(clients[0])["largest"]
                victims = [peers[address] for address in listed[0]["holders"][:2]]
                gone = {name: total(victims, name) for name in (COPIED, SENT)}
                for victim in victims:
                    victim.kill()
                print(f"killed the first two holders at {time.monotonic() - began:.1f} s", flush=True)

                wait_for_progress(clients[0], word["word"], 0.6)
                holders = [peers[a] for w in words(clients[0])["largest"][1:] for a in w["holders"]]
                victims.append(next(peer for peer in holders if peer not in clients + victims))
                gone = {name: count + metric(victims[-1], name) for name, count in gone.items()}
                victims[-1].kill()
                print(f"killed a successor's holder at {time.monotonic() - began:.1f} s", flush=True)

                wait_for(lambda: words(clients[0])["largest"][0]["word"] != word["word"], "the retirement", 600)
                took = time.monotonic() - began
                alive = [peer for peer in network.peers if peer not in victims]
                copied, sent = (gone[name] + total(alive, name) for name in (COPIED, SENT))
                moving = running.result()

            print(f"{word['postings']} postings split in {took:.1f} s; {copied:.0f} copied, {sent / 1e9:.2f} GB sent")
            print(f"moving: p99 {moving['search']['p99_complete_ms']} ms; {tail(moving['timeline'][: int(took)])}")
            network.cluster("up", "--peers", args.peers)
            settle_for_good(network)
            added = words(network.peers[0])["postings"] - before["postings"]
            print(f"{vocabulary(network)['words']} words; {added} more postings for {moving['publish']['sent']} publishes")
            checked = network.load("verify", *images, "--sample", 5000)["checked"]
            print(f"{checked['audited']} images audited at three copies or more, {checked['found']} searches right")


if __name__ == "__main__":
    main()
