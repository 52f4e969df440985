"""Makes a set like make_set.py's from scans of works, and real photographs of the walls on which they hang.

Which work a photograph shows is found by OpenCV's SIFT, with over ten times our features. Each such photograph is
searched for as it is, and cut down to the work with and without some wall, as a visitor would have taken it.
"""

from dataclasses import dataclass
from functools import cache
from multiprocessing import Pool
from pathlib import Path
from typing import Any

import cv2
import edits
import numpy as np
from make_set import Maker, Search, set_parser, write_searches
from numpy.typing import NDArray

LONGER_SIDE = 1600
SCAN_SIDE = 600
LEAST_INLIERS = 18
# A work must be this large in pixels, show this share of itself, and be seen from at most about 50 degrees.
LEAST_SIDE = 200
LEAST_SHOWN = 0.6
MOST_STRETCH = 1.5
# A whole photograph is searched for if the work fills this share of it.
LEAST_SHARE = 0.15
# The least and the most wall around a work, as shares of its size.
MARGINS = {"gallery": (0.05, 0.35), "gallery_close": (-0.03, 0.05)}


@dataclass(frozen=True)
class Described:
    picture: edits.Picture
    points: NDArray[Any]
    descriptors: NDArray[Any]


def described(file: Path, side: int, features: int) -> Described:
    picture = cv2.imread(str(file))
    picture = edits.scaled(picture, min(1, side / max(picture.shape)))
    points, values = cv2.SIFT_create(features, contrastThreshold=0.01).detectAndCompute(picture, None)
    return Described(picture, np.array([point.pt for point in points]), np.sqrt(values / values.sum(1, keepdims=True)))


@cache
def described_scan(file: Path) -> Described:
    return described(file, SCAN_SIDE, 1000)


def box_of(scan: Described, photo: Described) -> NDArray[Any] | None:
    """The work's two corners in the photograph, if it shows well enough."""
    likeness = scan.descriptors @ photo.descriptors.T
    rows, best = np.arange(len(likeness)), likeness.argmax(1)
    nearest = 1 - likeness[rows, best]
    likeness[rows, best] = 0
    clear = nearest < 0.65 * (1 - likeness.max(1))
    if clear.sum() < LEAST_INLIERS:
        return None
    matrix, inliers = cv2.findHomography(scan.points[clear], photo.points[best[clear]], cv2.RANSAC, 6)
    if matrix is None or len(set(best[clear][inliers.ravel() > 0])) < LEAST_INLIERS:
        return None
    size = np.array(scan.picture.shape[1::-1], float)
    corners = cv2.perspectiveTransform(np.array([[[0, 0], [1, 0], [0, 1], [1, 1]]]) * size, matrix)[0]
    sides = np.array([[-1, 1, -1, 1], [-1, -1, 1, 1]]) @ corners / size[:, None]
    box = np.array([corners.min(0), corners.max(0)])
    shown = box.clip(0, photo.picture.shape[1::-1])
    least_area = max(LEAST_SIDE**2, LEAST_SHOWN * np.ptp(box, 0).prod())
    return shown if np.linalg.cond(sides) <= MOST_STRETCH and np.ptp(shown, 0).prod() >= least_area else None


@dataclass(frozen=True)
class GalleryMaker(Maker):
    scans: list[Path]

    def photographed(self, file: Path) -> list[Search]:
        photo, rng, searches = described(file, LONGER_SIDE, 5000), self.rng(file), []
        for scan in self.scans:
            if (box := box_of(described_scan(scan), photo)) is None:
                continue
            size = box[1] - box[0]
            queries = {}
            for kind, margins in MARGINS.items():
                cut = box + rng.uniform(*margins, (2, 2)) * [[-1], [1]] * size.mean()
                (left, top), (right, bottom) = cut.clip(0).astype(int)
                queries[kind] = photo.picture[top:bottom, left:right]
            if size.prod() >= LEAST_SHARE * photo.picture[..., 0].size:
                queries["gallery_uncut"] = photo.picture
            for kind, query in queries.items():
                name = self.save(f"queries/{kind}-{scan.stem}-{file.stem}.jpg", query)
                searches.append(Search(kind, name, [f"published/{scan.stem}.jpg"]))
        return searches


def main() -> None:
    parser = set_parser(__doc__)
    parser.add_argument("scans", type=Path)
    parser.add_argument("photographs", type=Path)
    args = parser.parse_args()

    maker = GalleryMaker(args.out, args.seed, sorted(args.scans.iterdir()))
    for scan in maker.scans:
        maker.link("published", scan)
    with Pool(args.jobs, cv2.setNumThreads, (1,)) as pool:
        write_searches(args.out, pool.map(maker.photographed, sorted(args.photographs.iterdir())))


if __name__ == "__main__":
    main()
