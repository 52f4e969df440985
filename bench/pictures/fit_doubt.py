"""Fits the weights of `doubt_from` in src/vision/doubt.cpp anew to sets from the make_*.py beside it, and prints them.

It starts from the weights in that file. To try a further sign, add it there with a weight of 0.
"""

import argparse
import re
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from check_pairs import PROGRAM, SIGNS_FROM, compare, pairs_by_kind
from make_set import read_searches
from numpy.typing import NDArray

Numbers = NDArray[np.float64]

SOURCE = Path(__file__).resolve().parents[2] / "src/vision"
SIGNS = re.findall(r"^  k(\w+),", (SOURCE / "differences.h").read_text(), re.MULTILINE)[:-1]
# As in doubt.cpp.
LEAST_GAP_SIGN = 2.35
RIDGE = 0.4
SHARPNESS = 2


@dataclass(frozen=True)
class Samples:
    kinds: NDArray[np.str_]
    queries: NDArray[np.str_]
    signs: Numbers

    @property
    def differ(self) -> NDArray[np.bool_]:
        return np.array([kind.endswith("rivals") or kind.startswith("same_") for kind in self.kinds])

    def weights(self) -> Numbers:
        """What a mistake costs. A query with many rivals counts for more than one with few, but not in proportion."""
        rivals = Counter(self.queries[self.differ])

        def cost(kind: str, query: str, spare_spread: float) -> float:
            if kind.startswith("same_"):
                return 12
            if kind.startswith(("form", "stand")):
                return 1 if kind.endswith(("rivals", "sticker", "watermark")) else 3
            if kind.endswith("rivals"):
                return float(
                    (12 if kind.startswith("document") else 4) * (0.3 if "_" in kind else 1) / rivals[query] ** 0.5
                )
            if kind.startswith(("document", "page")):
                return 0.3 if kind.endswith(("combined", "wall", "watermark")) else 3
            return {"flat": 15, "combined": 12, "badge": 1.5}.get(kind, 5) * (1 if spare_spread >= 0 else 0.3)

        return np.array(list(map(cost, self.kinds, self.queries, self.signs[:, SIGNS.index("SpareSpread")])))


def read_samples(folders: list[Path], caches: Path) -> Samples:
    """The pairs of two files whose inliers and spread suffice for a copy."""
    found = []
    for folder in folders:
        pairs = pairs_by_kind(read_searches(folder), 0)
        for kind, rows in compare(PROGRAM, folder, caches / folder.name, pairs).items():
            for (query, stored), signs in zip(pairs[kind], rows[:, SIGNS_FROM:], strict=True):
                if query != stored and signs.any():
                    found.append((kind, query, signs))
    kinds, queries, all_signs = zip(*found, strict=True)
    return Samples(np.array(kinds), np.array(queries), np.array(all_signs))


@dataclass(frozen=True)
class Way:
    """One line of doubt.cpp."""

    name: str
    columns: list[int]
    # One for each column, and then the constant.
    weights: Numbers

    def sign_names(self) -> list[str]:
        return [f"k{SIGNS[column]}" for column in self.columns]

    def __str__(self) -> str:
        terms = (f"{{{name}, {weight:.2f}}}" for name, weight in zip(self.sign_names(), self.weights, strict=False))
        return f"const float {self.name} = odds({self.weights[-1]:.2f}, {{{', '.join(terms)}}});"


def present_ways() -> list[Way]:
    ways, source = [], (SOURCE / "doubt.cpp").read_text().partition("doubt_of_photograph")[0]
    for name, constant, rest in re.findall(r"(\w+) =\s+odds\(\s*(\S+),(.*?);", source, re.DOTALL):
        signs, weights = zip(*re.findall(r"k(\w+), (\S+?)}", rest), strict=True)
        ways.append(Way(name, list(map(SIGNS.index, signs)), np.array([*map(float, weights), float(constant)])))
    return ways


def refit(ways: list[Way], samples: Samples, only: list[str]) -> list[Way]:
    """A logistic fit of the greatest of the ways' sums, by damped Gauss-Newton steps on a soft maximum."""
    differ, costs = samples.differ, samples.weights()
    inputs = [np.c_[samples.signs[:, way.columns], np.ones(len(costs))] for way in ways]
    no_gap = samples.signs[:, SIGNS.index("LargestGap")] < LEAST_GAP_SIGN
    barred = np.array([no_gap & way.name.startswith("gap_") for way in ways])
    ridge = RIDGE * np.hstack(inputs).var(0) + 1e-6
    weights, ends = np.concatenate([way.weights for way in ways]), np.cumsum([len(way.weights) for way in ways])[:-1]
    free = np.array(
        [not only or way.name in only or name in only for way in ways for name in [*way.sign_names(), "constant"]]
    )
    for _ in range(150):
        sums = SHARPNESS * np.array([x @ part for x, part in zip(inputs, np.split(weights, ends), strict=True)])
        sums[barred] = -np.inf
        greatest = np.logaddexp.reduce(sums)
        chance = np.exp(-np.logaddexp(0, -greatest / SHARPNESS))
        slopes = np.hstack([x * share[:, None] for x, share in zip(inputs, np.exp(sums - greatest), strict=True)])
        gradient = slopes.T @ (costs * (chance - differ)) + ridge * weights
        curvature = slopes.T @ (slopes * (costs * chance * (1 - chance))[:, None]) + np.diag(ridge)
        weights[free] -= 0.1 * np.linalg.solve(curvature[np.ix_(free, free)], gradient[free])
    return [Way(way.name, way.columns, part) for way, part in zip(ways, np.split(weights, ends), strict=True)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sets", type=Path, nargs="+")
    parser.add_argument("--caches", type=Path, required=True, help="holds a cache for each set, under the set's name")
    parser.add_argument("--only", nargs="+", default=[], help="the signs and lines to fit; the other weights stay")
    args = parser.parse_args()

    print(*refit(present_ways(), read_samples(args.sets, args.caches), args.only), sep="\n")


if __name__ == "__main__":
    main()
