"""Prints the tables of pruning.md from the output of pruning_hits.cpp. Recall is by votes alone."""

import sys

import numpy as np

ROW = np.dtype(
    [
        ("query", "i4"),
        ("truth", "i4"),
        ("margin", "i4"),
        ("background", "i4"),
        ("hits", "i4", (6, 4, 2)),
        ("code", "u1", 64),
    ]
)
BUDGETS = (32, 48, 64, 80, 128, 1024)

rows = np.fromfile(sys.argv[1], ROW)
query, queries = rows["query"].astype(np.int64), rows["query"].max() + 1
levels = np.hstack([rows["code"] & 15, rows["code"] >> 4]).astype(float).reshape(-1, 4, 4, 8)
margin = np.minimum(rows["margin"], 64)
inner = levels[:, 1:3, 1:3].sum((1, 2, 3))
features = np.stack([inner, levels.sum((1, 2, 3)) - inner, ((levels**2).sum(3) < 8).sum((1, 2)), margin], 1)
promise = features @ [12, -4, -250, 3]
four_cells = rows["hits"][:, 2]


def best(priority: np.ndarray, budget: int) -> np.ndarray:
    order = np.lexsort((-priority, query))
    chosen = np.zeros(len(rows), bool)
    chosen[order[np.arange(len(rows)) - np.searchsorted(query, query[order]) < budget]] = True
    return chosen


def distinction(hits: np.ndarray) -> np.ndarray:
    return np.maximum(0, 1 - hits[:, :, 0] / np.clip(hits[:, 3:, 0], 1e-3, 500))


def votes(hits: np.ndarray, chosen: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """For each query, the votes of its original and of the best other image."""
    others = np.where(hits[:, :, 1] == rows["truth"][:, None], -1, hits[:, :, 1])[chosen]
    pairs, where = np.unique(query[chosen, None] << 20 | (others + 1), return_inverse=True)
    sums = np.bincount(where.ravel(), (distinction(hits)[chosen] ** 2).ravel())
    result = np.zeros((2, queries))
    np.maximum.at(result, (np.minimum(pairs & 0xFFFFF, 1), pairs >> 20), sums)
    return result[0], result[1]


def curve(name: str, priority: np.ndarray, hits: np.ndarray = four_cells, second_below: int = 0) -> None:
    twice = rows["margin"] < second_below
    both = np.concatenate([hits, np.where(twice[:, None, None], rows["hits"][:, 5], [2000, -1])], 1)
    both = np.take_along_axis(both, np.argsort(both[:, :, :1], 1), 1)[:, :4]
    cells = []
    for chosen in (best(priority, budget) for budget in BUDGETS):
        original, other = votes(both, chosen)
        lookups = f" ({(chosen.sum() + (chosen & twice).sum()) / queries:.0f})"
        cells.append(f"{(original > other).mean():.3f}" + (lookups if second_below or name == "promise" else ""))
    print("|", " | ".join([name, *cells]), "|")


luck = np.random.default_rng(0).random(len(rows))
curve("random", luck)
curve("farthest from a border", margin + luck)
curve("promise", promise)
for level in (0, 1, 3, 4):
    curve(f"promise, {2**level} cells", promise, rows["hits"][:, level])
for below in (4, 8, 24):
    curve(f"second word below margin {below}", promise, second_below=below)
for share in (5, 20):
    curve(
        f"densest {share}% as stop words",
        promise - 1e5 * (rows["background"] < np.percentile(rows["background"], share)),
    )

for budget in (16, 32, 80):
    print(f"certain after {budget} lookups: {(votes(four_cells, best(promise, budget))[0] > 0.8).mean():.3f}")
original, other = votes(four_cells, best(promise, 80))
for least in (0.1, 0.16, 0.33, 0.4, 1):
    print(
        f"votes of {least}: {(original >= least).mean():.3f} of originals, {(other >= least).mean():.3f} of best others"
    )

# A descriptor's share of its query's true votes, so that weak queries count most.
true_votes = (distinction(four_cells) ** 1.5 * (four_cells[:, :, 1] == rows["truth"][:, None])).sum(1)
share = true_votes / (np.bincount(query, true_votes)[query] + 1)
fit = np.linalg.lstsq(features - features.mean(0), share - share.mean(), rcond=None)[0]
print("fitted weights:", (12 * fit / fit[0]).round(1))
