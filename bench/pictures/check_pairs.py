"""Judges a set from make_set.py pair by pair, without an index: the ceiling that extraction and geometry allow."""

import argparse
import subprocess
from collections import defaultdict
from itertools import islice, permutations, product
from pathlib import Path

import numpy as np
from make_set import Search, read_searches
from numpy.typing import NDArray

PROGRAM = Path(__file__).resolve().parents[2] / "build/bin/compare_pairs"
# With fewer close codes than this, a search is unlikely to get the picture on its shortlist.
FINDABLE = 5
# The column of compare_pairs at which the signs begin.
SIGNS_FROM = 6

Pairs = dict[str, list[tuple[str, ...]]]


def pairs_by_kind(searches: list[Search], unrelated: int) -> Pairs:
    by_kind = defaultdict(list)
    for search in searches:
        by_kind[search.kind].append(search)
    queries = {kind: [search.query for search in group] for kind, group in by_kind.items()}
    pairs: Pairs = {}
    for kind, group in by_kind.items():
        if kind == "unpublished":
            pairs[kind] = list(islice(permutations(queries[kind], 2), unrelated))
        elif kind.startswith("same_"):
            overlay = kind.removeprefix("same_")
            strangers = [
                query for other in queries if overlay in other and "same_" not in other for query in queries[other]
            ]
            pairs[kind] = [*permutations(queries[kind], 2), *product(strangers, queries[kind])]
        else:
            pairs[kind] = [(search.query, original) for search in group for original in search.originals]
            pairs[f"{kind} rivals"] = [(search.query, rival) for search in group for rival in search.rivals]
    return {kind: group for kind, group in pairs.items() if group}


def compare(program: Path, folder: Path, cache: Path, pairs: Pairs, *flags: str) -> dict[str, NDArray[np.float64]]:
    """What compare_pairs prints, for each kind."""
    lines = "".join(f"{query} {stored}\n" for group in pairs.values() for query, stored in group)
    command = [str(program), str(cache.resolve()), *flags]
    output = subprocess.run(command, input=lines, cwd=folder, text=True, stdout=subprocess.PIPE, check=True).stdout
    rows = iter(output.splitlines())
    return {kind: np.loadtxt(islice(rows, len(group)), ndmin=2) for kind, group in pairs.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("set", type=Path)
    parser.add_argument("--cache", type=Path, required=True, help="for features; empty it when the extractor changes")
    parser.add_argument("--unrelated", type=int, default=20_000, help="pairs of unrelated photographs to try")
    parser.add_argument("--program", type=Path, default=PROGRAM)
    args = parser.parse_args()

    pairs = pairs_by_kind(read_searches(args.set), args.unrelated)
    rows = compare(args.program, args.set, args.cache, pairs)
    print(f"{'':26}  pairs   copy  copy %  queries with one  findable %  inliers  spread    us")
    for kind, group in pairs.items():
        copy, _, inliers, spread, close, took = rows[kind].T[:SIGNS_FROM]
        queries = np.array([query for query, _ in group])
        with_one = f"{len(set(queries[copy > 0]))} of {len(set(queries))}"
        print(
            f"{kind:26}{len(group):7}{copy.sum():7.0f}{100 * copy.mean():8.1f}{with_one:>18}"
            f"{100 * np.mean(close >= FINDABLE):12.1f}"
            f"{np.median(inliers):9.0f}{np.median(spread):8.2f}{took.mean():6.0f}"
        )


if __name__ == "__main__":
    main()
