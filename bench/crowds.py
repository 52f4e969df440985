"""What searches read and wait beside common parts, a much-copied picture, and a takedown. Every answer is checked."""

import argparse
import math
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from local_network import Network, running_network

IMAGES = 1000


def show(case: str, summary: Any, kind: str = "search") -> None:
    row = summary[kind]
    waits = f"{row['p50_ms'] or math.inf:.1f} | {row['p99_ms'] or math.inf:.1f}"
    records = summary["peers"]["records_per_search"]
    print(f"| {case} | {row['sent']} | {row['complete_share']:.1%} | {waits} | {records:.1f} |", flush=True)


class Cases:
    def __init__(self, network: Network, args: argparse.Namespace, sharing: float) -> None:
        self.network, self.args, self.sharing = network, args, sharing
        self.load("preload", "--images", IMAGES)
        network.settle()

    def load(self, *arguments: object) -> Any:
        return self.network.load(*arguments, "--seed", self.args.seed, "--sharing", self.sharing)

    def search(self, searches: float, famous: float = 0) -> Any:
        rates = ("--searches", searches, "--famous", famous, "--publishes", 0, "--removals", 0)
        return self.load("--images", IMAGES, "--duration", self.args.seconds, *rates)

    def beside_takedown(self, *which: object) -> Any:
        with ThreadPoolExecutor() as pool:
            takedown = pool.submit(self.load, "takedown", *which)
            summary = self.search(self.args.searches)
            takedown.result()
        return summary

    def takedown(self) -> None:
        museum = ("--from", IMAGES, "--images", IMAGES + self.args.removed)
        self.load("preload", *museum)
        self.network.settle()
        show("calm", self.search(self.args.searches))
        show(f"while {self.args.removed} images are removed", self.beside_takedown(*museum))

    def crowds(self) -> None:
        published = 0
        for copies in sorted(self.args.copies):
            self.load("crowd", "--from", published, "--copies", copies)
            published = copies + 1
            self.network.settle()
            show(f"a picture with {copies} copies", self.search(0, famous=1), "famous")
            show("others, beside two such searches a second", self.search(self.args.searches, famous=2))
        show("while those copies are removed", self.beside_takedown("--copies", published - 1))
        show("the picture, just afterwards", self.search(0, famous=1), "famous")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=["parts", "takedown", "crowds"], help="default: all")
    parser.add_argument("--peers", type=int, default=12)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--searches", type=float, default=50, help="a second")
    parser.add_argument("--seconds", type=float, default=15, help="for each row")
    parser.add_argument("--sharing", type=float, default=0.15, help="the share of the images with a common part")
    parser.add_argument("--removed", type=int, default=3000)
    parser.add_argument("--copies", type=int, nargs="+", default=[1200, 8000])
    args = parser.parse_args()

    print("| case | searches | complete | p50, ms | p99, ms | records a search |\n" + "|---" * 6 + "|")
    for name in args.cases or ["parts", "takedown", "crowds"]:
        with running_network(args.peers) as network:
            cases = Cases(network, args, args.sharing if name == "parts" else 0)
            if name == "parts":
                show(f"{args.sharing:.0%} of the images carry a common part", cases.search(args.searches))
            else:
                getattr(cases, name)()


if __name__ == "__main__":
    main()
