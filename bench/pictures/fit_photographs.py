"""Chooses and fits the terms of `doubt_of_photograph` in src/vision/doubt.cpp, and prints them.

Give it one set from each make_*.py beside it. Each line sets all copies but those of print against one kind of rival.
"""

import argparse
import re
from pathlib import Path

import numpy as np
from check_pairs import PROGRAM, SIGNS_FROM, compare, pairs_by_kind
from fit_doubt import SIGNS, Numbers
from make_set import read_searches

# The rivals of each line, and what is added to it so that false copies do not rise.
LINES = {
    "another_shot": ("shot", 1.2),
    "another_print": ("document|form|page", 0.0),
    "another_object": ("stand", 1.0),
    "shared_overlay": ("^(?!.*(shot|document|form|page|stand))", 2.5),
}
RIVALS = "rivals$|^same_|^unpublished"
PRINT = "document|form|page|stand"
FOUND_BY_VIEWS = "among|region|negative"
TERMS = 12
# The column of compare_pairs.
SPREAD = 3


def cost_of(kind: str) -> float:
    """Of a mistake. Real photographs count most, and rivals that were themselves hung or squeezed are rare."""
    if not re.search(RIVALS, kind):
        return 3 if kind.startswith("gallery") else 1 if re.search("_photograph|^squeezed(_crop)?$", kind) else 0.1
    rarity = 0.15 if kind.startswith("squeezed") else 0.1 if kind.startswith("hung_shot") else 1
    return rarity * (5 if re.search(LINES["shared_overlay"][0], kind) else 1)


def fit(signs: Numbers, differ: Numbers, costs: Numbers) -> tuple[float, Numbers]:
    """A logistic fit by Newton's method: its loss, and the weights with the constant last."""
    inputs = np.c_[signs, np.ones(len(signs))]
    ridge, weights = inputs.var(0) + 1e-6, np.zeros(inputs.shape[1])
    for _ in range(30):
        chance = np.exp(-np.logaddexp(0, -inputs @ weights))
        curvature = (inputs.T * (costs * chance * (1 - chance))) @ inputs + np.diag(ridge)
        weights -= 0.7 * np.linalg.solve(curvature, inputs.T @ (costs * (chance - differ)) + ridge * weights)
    return costs @ np.logaddexp(0, (1 - 2 * differ) * (inputs @ weights)) + ridge @ weights**2 / 2, weights


def line(name: str, samples: list[tuple[str, Numbers, float]]) -> str:
    rivals, margin = LINES[name]
    kept = [
        (signs, float(bool(re.search(RIVALS, kind))), cost)
        for kind, signs, cost in samples
        if (re.search(rivals, kind) if re.search(RIVALS, kind) else not re.search(PRINT, kind))
    ]
    signs, differ, costs = (np.array(column) for column in zip(*kept, strict=True))
    chosen: list[int] = []
    for _ in range(TERMS):
        unused = (sign for sign in range(len(SIGNS)) if sign not in chosen)
        chosen.append(min(unused, key=lambda sign: fit(signs[:, [*chosen, sign]], differ, costs)[0]))
    weights = fit(signs[:, chosen], differ, costs)[1]
    terms = ", ".join(f"{{k{SIGNS[sign]}, {weight:.2f}}}" for sign, weight in zip(chosen, weights, strict=False))
    return f"const float {name} = odds({weights[-1] + margin:.2f}, {{{terms}}});"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sets", type=Path, nargs="+")
    parser.add_argument("--caches", type=Path, required=True, help="holds a cache for each set, under the set's name")
    args = parser.parse_args()

    samples = []
    for folder in args.sets:
        pairs = pairs_by_kind(read_searches(folder), 0)
        pairs = {kind: group for kind, group in pairs.items() if not re.search(FOUND_BY_VIEWS, kind)}
        if "gallery" in pairs:
            pairs["gallery_reversed"] = [pair[::-1] for pair in pairs["gallery"]]
        for kind, rows in compare(PROGRAM, folder, args.caches / folder.name, pairs, "--as-photograph").items():
            # A copy with much spread seldom gets this far.
            is_easy = (rows[:, SPREAD] > 0.55) & (not re.search(RIVALS, kind))
            costs = cost_of(kind) * np.where(is_easy, 0.3, 1)
            samples += [
                (kind, signs, cost) for signs, cost in zip(rows[:, SIGNS_FROM:], costs, strict=True) if signs.any()
            ]
    for name in LINES:
        print(line(name, samples))


if __name__ == "__main__":
    main()
