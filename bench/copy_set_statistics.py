"""Prints how hard a copy set is, so that synthetic images can be compared with real photographs.

Write a synthetic set with `mosaic load export DIR`. Distances are Euclidean, between RootSIFT unit vectors.
"""

import argparse
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

BACKGROUND_IMAGES = 1000
QUERIES = 400

Vectors = NDArray[np.float32]


class Images:
    def __init__(self, path: Path) -> None:
        count = int(np.fromfile(path, np.int32, 1)[0])
        header = np.fromfile(path, np.int32, 2 * count, offset=4)
        self.truth = header[count:]
        self.starts = np.concatenate([[0], np.cumsum(header[:count])])
        self.descriptors = np.memmap(path, np.uint8, "r", 4 + 8 * count).reshape(-1, 128)

    def root_sift(self, first: int, count: int = 1) -> Vectors:
        values = self.descriptors[self.starts[first] : self.starts[first + count]].astype(np.float32)
        roots: Vectors = np.sqrt(values / np.maximum(values.sum(1, keepdims=True), 1))
        return roots


def nearest(queries: Vectors, points: Vectors) -> Vectors:
    distances: Vectors = np.sqrt(np.maximum(2 - 2 * (queries @ points.T).max(1), 0))
    return distances


def show(label: str, values: Vectors) -> None:
    print(f"{label:52}", *(f"{value:7.3f}" for value in np.percentile(values, [2, 10, 50, 90])))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("copy_set", type=Path)
    folder = parser.parse_args().copy_set
    collection = Images(folder / "collection")
    background = collection.root_sift(4000, BACKGROUND_IMAGES)
    others = collection.root_sift(0, 2000)[::2000]

    print(f"{'percentile':52}", *(f"{percentile:7}" for percentile in (2, 10, 50, 90)))
    show("distance between unrelated descriptors", np.linalg.norm(others - background[::100][: len(others)], axis=1))
    show("distance to the nearest of 3,000 unrelated", nearest(others, background[::100]))
    show("distance to the nearest of 300,000 unrelated", nearest(others, background))
    for level in ("easy", "hard"):
        queries = Images(folder / level)
        distances = [
            nearest(queries.root_sift(number), collection.root_sift(queries.truth[number])) for number in range(QUERIES)
        ]
        for limit in (0.15, 0.25, 0.35):
            counts = np.array([(query < limit).sum() for query in distances])
            show(f"{level}: descriptors within {limit} of the original's", counts)


if __name__ == "__main__":
    main()
