"""Publishes a set from make_set.py on a new local network, runs its searches and counts the right answers."""

import argparse
import json
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from itertools import cycle
from pathlib import Path
from statistics import fmean, median
from typing import Any
from urllib.parse import parse_qsl, quote, urlencode

from make_set import Search, read_searches

from local_network import Peer, running_network

ATTEMPTS_WHILE_BUSY = 5


@dataclass(frozen=True)
class Outcome:
    search: Search
    # The file names and the verdict of each result, best first. A refused picture has none.
    results: list[tuple[set[str], str]]
    partial: bool
    views: int
    seconds: float

    @property
    def wanted(self) -> set[str]:
        return {Path(original).name for original in self.search.originals}

    @property
    def due(self) -> int:
        return min(len(self.wanted), self.search.wanted_results)

    @property
    def found_first(self) -> bool:
        """With several originals, as many as were asked for must come before anything else."""
        return sum(bool(names & self.wanted) for names, _ in self.results[: self.due]) == self.due

    @property
    def called_copy(self) -> bool:
        return sum(bool(names & self.wanted) and match != "similar" for names, match in self.results) >= self.due

    @property
    def false_copies(self) -> list[str]:
        return [min(names) for names, match in self.results if match != "similar" and not names & self.wanted]


def post(peer: Peer, target: str, picture: Path) -> Any:
    """The answer, or None for a picture without features."""
    for _ in range(ATTEMPTS_WHILE_BUSY):
        answer = peer.request("POST", target, picture.read_bytes(), "image/jpeg").json()
        if "error" not in answer:
            return answer
        if answer["error"] == "no_features":
            return None
    raise RuntimeError(f"{picture}: {answer['message']}")


def publish(peer: Peer, picture: Path) -> None:
    post(peer, f"/v1/images?name={quote(picture.name)}", picture)


def run_search(folder: Path, parameters: str, peer: Peer, search: Search) -> Outcome:
    given = dict(parse_qsl(f"k={search.wanted_results}&region={search.region}&{parameters}"))
    began = time.monotonic()
    answer = post(peer, "/v1/search?" + urlencode(given), folder / search.query)
    seconds = time.monotonic() - began
    if answer is None:
        return Outcome(search, [], False, 0, seconds)
    results = [({listing["name"] for listing in each["listings"]}, each["match"]) for each in answer["results"]]
    return Outcome(search, results, answer["partial"], answer.get("views", 1), seconds)


def report(outcomes: list[Outcome]) -> None:
    by_kind = defaultdict(list)
    for outcome in outcomes:
        by_kind[outcome.search.kind].append(outcome)
    print("| search | searches | found first | called `copy` | with a false `copy` | mean views | median ms |")
    print("|---" * 7 + "|")
    for kind, group in by_kind.items():
        first = sum(outcome.found_first for outcome in group) / len(group)
        copy = sum(outcome.called_copy for outcome in group) / len(group)
        shares = f"{first:.1%} | {copy:.1%}" if group[0].wanted else "- | -"
        false = sum(bool(outcome.false_copies) for outcome in group)
        cost = f"{fmean(each.views for each in group):.2f} | {1000 * median(each.seconds for each in group):.0f}"
        print(f"| {kind} | {len(group)} | {shares} | {false} | {cost} |")
    print(f"{sum(outcome.partial for outcome in outcomes)} answers were partial")


def write_mistakes(path: Path, outcomes: list[Outcome]) -> None:
    mistakes = [
        {"query": outcome.search.query, "results": [(sorted(names), match) for names, match in outcome.results]}
        for outcome in outcomes
        if outcome.false_copies or not (outcome.found_first and outcome.called_copy)
    ]
    path.write_text("".join(json.dumps(mistake) + "\n" for mistake in mistakes))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("set", type=Path, help="mistakes.jsonl is written into it")
    parser.add_argument("--peers", type=int, default=16)
    parser.add_argument("--synthetic", type=int, default=0, help="publish this many synthetic images too")
    parser.add_argument("--parameters", default="", help="for each search, such as exhaustive=true")
    parser.add_argument("--network", type=Path, help="keep the network here, and reuse it if it exists")
    parser.add_argument("--only", nargs="+", metavar="KIND", help="run only these kinds of search")
    parser.add_argument("--jobs", type=int, default=8)
    args = parser.parse_args()

    searches = [search for search in read_searches(args.set) if args.only is None or search.kind in args.only]
    published = args.network is not None and args.network.exists()
    with running_network(args.peers, folder=args.network) as network, ThreadPoolExecutor(args.jobs) as pool:
        if not published:
            list(pool.map(publish, cycle(network.peers), sorted((args.set / "published").iterdir())))
            if args.synthetic:
                network.load("preload", "--images", args.synthetic)
        network.settle(600)
        ask = partial(run_search, args.set, args.parameters)
        outcomes = list(pool.map(ask, cycle(network.peers), searches))
    report(outcomes)
    write_mistakes(args.set / "mistakes.jsonl", outcomes)


if __name__ == "__main__":
    main()
