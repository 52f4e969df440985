"""Loads a slice from `density_bench --slice` into real peers, searches it, and splits a list while its holders die.

The peers have the vocabulary of 60,000, and a few words as long as among 400 million images. A million postings take
0.8 GB of disk, or 1.3 GB if they are split. Run it with PYTHONPATH=scripts:bench/vocabulary.
"""

import argparse
import math
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from measuring import listed_images, settle_for_good, total, words

from local_network import Network, Peer, running_network, wait_for

POSTINGS_AN_IMAGE = 300
# No merge or training pauses for this long.
REST_S = 10
# The preload ends so many images short of the limit, which the run's own publishes hardly bring nearer.
LAST_STRAWS = 20
# Into the splitting word. At full size a word of 20 million postings gets 100 a second.
STRAWS_A_SECOND = 2


class Trial:
    def __init__(self, network: Network, args: argparse.Namespace) -> None:
        self.network = network
        self.args = args
        self.images = 0
        # They are never killed.
        self.clients = network.peers

    def load(self, *arguments: object, images: int | None = None) -> Any:
        through = ("--only", ",".join(peer.name for peer in self.clients))
        return self.network.load(*arguments, *through, "--copy-set", self.args.slice, "--images", images or self.images)

    def longest_words(self) -> Any:
        return words(self.clients[0])["largest"]

    def install_vocabulary(self) -> None:
        """An import would hand over thousands of empty words."""
        self.network.cluster("down")
        for peer in self.network.peers:
            shutil.copyfile(self.args.slice / "seed.words", peer.data / "vocabulary")
        self.network.cluster("up")
        self.network.settle()

    def preload(self, images: int) -> None:
        self.load("preload", "--from", self.images, images=images)
        self.images = images

    def fill(self) -> None:
        if self.args.split_at:
            length = 0
            while (room := (self.args.split_at - length) // POSTINGS_AN_IMAGE - LAST_STRAWS) > 0:
                self.preload(self.images + room)
                length = self.longest_words()[0]["postings"]
        else:
            with (self.args.slice / "collection").open("rb") as collection:
                self.preload(int.from_bytes(collection.read(4), "little"))

    def rest(self) -> None:
        settle_for_good(self.network)
        written = None
        while written != (written := total(self.network.peers, "mosaic_disk_bytes_written_total") // 1e6):
            time.sleep(REST_S)
        print("longest lists:", [word["postings"] for word in self.longest_words()[:8]])

    def report_recall(self) -> None:
        def counters() -> list[float]:
            return [total(self.network.peers, f"mosaic_{of}_total") for of in ("postings_scanned", "lookups_served")]

        before = counters()
        recall = self.load("recall", "--sample", self.args.queries, "--concurrency", 2)["recall"]
        scanned, lookups = (now - then for now, then in zip(counters(), before, strict=True))
        shares = ", ".join(f"{edit} {of['share']:.3f} of {of['asked']}" for edit, of in recall.items())
        print(f"recall@1: {shares}; {scanned / lookups:.0f} signatures a lookup, counting those in empty words")

    def search(self, seconds: int) -> Any:
        rates = ("--searches", self.args.searches, "--publishes", 2, "--removals", 0)
        return self.load(*rates, "--duration", seconds, "--timeline", "--verify")

    def lose(self, peers: list[Peer], progress: float) -> None:
        def reached() -> bool:
            return any(word["handover"]["progress"] >= progress for word in words(self.clients[0])["handovers"])

        wait_for(reached, f"{progress:.0%} of the list to be copied", 600)
        for peer in peers:
            peer.kill()
        for peer in peers:
            shutil.rmtree(peer.data)

    def split(self) -> None:
        """Two of the list's holders are lost with their disks, and later one of a successor."""
        peers = {peer.address: peer for peer in self.network.peers}
        holders = [peers[address] for address in self.longest_words()[0]["holders"]]
        self.clients = [peer for peer in peers.values() if peer not in holders][:3]
        with ThreadPoolExecutor() as pool:
            last = self.images + LAST_STRAWS + STRAWS_A_SECOND * self.args.split_seconds
            adding = pool.submit(self.load, "preload", "--from", self.images, "--rate", STRAWS_A_SECOND, images=last)
            wait_for(lambda: self.longest_words()[0]["postings"] >= self.args.split_at, "the last straw")
            began = time.monotonic()
            searching = pool.submit(self.search, self.args.split_seconds)
            self.lose(holders[:2], 0.3)
            heirs = [peers[address] for word in self.longest_words()[1:] for address in word["holders"]]
            self.lose([next(peer for peer in heirs if peer not in self.clients + holders)], 0.6)
            wait_for(lambda: not words(self.clients[0])["handovers"], "the retirement", 600)
            print(f"the word retired after {time.monotonic() - began:.0f} s")
            adding.result()
            report_waits("splitting", searching.result())
        self.images = last
        report_waits("afterwards", self.search(self.args.calm_seconds))
        self.network.cluster("up")

    def check(self) -> None:
        checked = self.load("verify", "--sample", self.args.queries, "--concurrency", 4)["checked"]
        print(f"{checked['audited']} images audited at three copies or more, {checked['found']} searches right")
        stored = words(self.clients[0])["postings"]
        published = POSTINGS_AN_IMAGE * len(listed_images(self.clients[0]))
        print(f"the lists hold {stored} postings, of {published} published")
        if stored != published or published < POSTINGS_AN_IMAGE * self.images:
            sys.exit("postings were lost or doubled")


def report_waits(name: str, run: Any) -> None:
    waits = run["search"]
    print(f"{name}: p50 {waits['p50_ms']:.1f} ms, p99 {waits['p99_complete_ms'] or math.inf:.1f} ms")
    print(f"  {waits['complete']} of {waits['sent']} complete")
    print("  slowest by second:", *(round(second["search"]["p99_ms"] or 0) for second in run["timeline"]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("slice", type=Path)
    parser.add_argument("--peers", type=int, default=12)
    parser.add_argument("--searches", type=float, default=50, help="a second")
    parser.add_argument("--queries", type=int, default=1000, help="of each kind, for recall and for the check")
    parser.add_argument("--split-at", type=int, help="postings; the slice needs a word with a tenth more")
    parser.add_argument("--calm-seconds", type=int, default=30)
    parser.add_argument("--split-seconds", type=int, default=55, help="of load: as long as the split takes")
    args = parser.parse_args()

    options = ["--split-at", args.split_at, "--no-adapt"] if args.split_at else ["--freeze-vocabulary"]
    with running_network(args.peers, options) as network:
        trial = Trial(network, args)
        trial.install_vocabulary()
        trial.fill()
        trial.rest()
        trial.report_recall()
        report_waits("calm", trial.search(args.calm_seconds))
        if args.split_at:
            trial.split()
            trial.rest()
            trial.report_recall()
        trial.check()


if __name__ == "__main__":
    main()
