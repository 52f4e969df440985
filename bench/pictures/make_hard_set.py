"""Makes a set like make_set.py's, of the copies that need a closer look. See journal/matching-trials.md."""

from dataclasses import dataclass
from itertools import islice
from multiprocessing import Pool
from pathlib import Path

import cv2
import edits
import numpy as np
from make_set import Maker, Search, set_parser, shuffled_photos, write_searches
from numpy.random import Generator

CELL_WIDTH, CELL_HEIGHT = 400, 300
Box = tuple[int, int, int, int]


def grid(pictures: list[edits.Picture], side: int, gutter: int) -> tuple[edits.Picture, Box]:
    """With a gutter each picture is whole, and without one it is cut to fill its cell. The box is the last one's."""
    sheet = np.full((side * (CELL_HEIGHT + gutter), side * (CELL_WIDTH + gutter), 3), 255, np.uint8)
    cells = np.random.default_rng(int(pictures[0].sum())).permutation(side * side)
    for cell, picture in zip(cells, pictures, strict=True):
        fit = min if gutter else max
        tile = edits.scaled(picture, fit(CELL_WIDTH / picture.shape[1], CELL_HEIGHT / picture.shape[0]))
        tile = tile[(max(0, len(tile) - CELL_HEIGHT)) // 2 :][:CELL_HEIGHT, :CELL_WIDTH]
        left, top = cell % side * (CELL_WIDTH + gutter), cell // side * (CELL_HEIGHT + gutter)
        sheet[top : top + tile.shape[0], left : left + tile.shape[1]] = tile
    return sheet, (left, top, tile.shape[1], tile.shape[0])


def faint(picture: edits.Picture) -> edits.Picture:
    """As in fog, and out of focus."""
    return np.asarray(cv2.GaussianBlur(picture, (0, 0), max(picture.shape) / 60) * 0.3 + 130, np.uint8)


def bands(rng: Generator) -> edits.Picture:
    """Flat stripes of colour with uneven edges."""
    rows, columns = np.mgrid[:800, :1200] / 1200
    angle = rng.uniform(0, np.pi)
    across = np.cos(angle) * columns + np.sin(angle) * rows
    across += 0.01 * cv2.resize(rng.normal(size=(8, 12)), (1200, 800), interpolation=cv2.INTER_CUBIC)
    edges = np.linspace(across.min(), across.max(), rng.integers(6, 12))
    return np.asarray(rng.integers(0, 256, (len(edges) + 1, 3), np.uint8)[np.digitize(across, edges)])


def grey(picture: edits.Picture) -> edits.Picture:
    return np.asarray(cv2.cvtColor(picture, cv2.COLOR_BGR2GRAY))


@dataclass(frozen=True)
class HardMaker(Maker):
    # Never published.
    fillers: list[Path]

    def collage(self, picture: edits.Picture, side: int, gutter: int, rng: Generator) -> tuple[edits.Picture, Box]:
        others = [cv2.imread(str(self.fillers[i])) for i in rng.permutation(len(self.fillers))[: side * side - 1]]
        return grid([*others, picture], side, gutter)

    def hard(self, photo: Path) -> list[Search]:
        original, picture, rng = self.link("published", photo), cv2.imread(str(photo)), self.rng(photo)
        sixteen, (left, top, width, height) = self.collage(picture, 4, 10, rng)
        queries = {
            "among_9": self.collage(picture, 3, 10, rng)[0],
            "among_16": sixteen,
            "among_16_without_gutters": self.collage(picture, 4, 0, rng)[0],
            "among_9_askew": edits.tilt(self.collage(picture, 3, 10, rng)[0], 0.06, rng),
            "cut_from_16_by_hand": sixteen[top : top + height, left : left + width],
            "negative": 255 - edits.EDITS["easy"](picture, rng),
            "grey_negative": 255 - grey(edits.rescan(picture, rng)),
            **{f"crop_to_1_in_{parts}": edits.crop(picture, 1 / parts, rng) for parts in (9, 16, 25)},
            "colour_negative": edits.rescan(edits.colour_negative(picture, rng), rng),
            "squeezed": edits.jpeg(edits.squeezed(picture, 0.5), 75),
            "squeezed_crop": edits.squeezed(edits.EDITS["easy"](picture, rng), 0.5),
            "card_of_one_view": edits.rescan(edits.stereo_card(picture, rng), rng),
        }
        searches = [
            Search(kind, self.save(f"queries/{kind}-{photo.stem}.jpg", query), [original])
            for kind, query in queries.items()
        ]
        box = np.array([left, top, width, height]) / np.tile(sixteen.shape[1::-1], 2)
        region = ",".join(f"{part:.4f}" for part in box)
        return [*searches, Search("region_of_16", searches[1].query, [original], region=region)]

    def stereo(self, photo: Path) -> list[Search]:
        picture, rng = cv2.imread(str(photo)), self.rng(photo)
        card = edits.stereo_card(picture, rng)
        published = self.save(f"published/card-{photo.stem}.jpg", card)
        return [
            Search(kind, self.save(f"queries/{kind}-{photo.stem}.jpg", edits.rescan(query, rng)), [published])
            for kind, query in (("one_view_of_card", picture), ("whole_card", card))
        ]

    def little_detail(self, photo: Path) -> list[Search]:
        searches = []
        for kind, picture in (("faint", faint(cv2.imread(str(photo)))), ("flat_bands", bands(self.rng(photo)))):
            published = self.save(f"published/{kind}-{photo.stem}.jpg", picture)
            query = self.save(f"queries/{kind}-{photo.stem}.jpg", edits.jpeg(edits.scaled(picture, 0.5), 75))
            searches.append(Search(kind, query, [published]))
        return searches


def main() -> None:
    parser = set_parser(__doc__)
    parser.add_argument("photos", type=Path, nargs="+", help="folders of JPEGs, all with different names")
    parser.add_argument("--edited", type=int, default=100, help="photographs that get each edit")
    parser.add_argument("--unpublished", type=int, default=300, help="these match nothing, and fill the collages")
    parser.add_argument("--others", type=int, default=1000, help="at most this many are published as they are")
    args = parser.parse_args()

    photos = shuffled_photos(args.photos, args.seed)
    maker = HardMaker(args.out, args.seed, list(islice(photos, args.unpublished)))
    with Pool(args.jobs, cv2.setNumThreads, (1,)) as pool:
        groups = pool.map(maker.hard, islice(photos, args.edited))
        groups += pool.map(maker.little_detail, islice(photos, args.edited))
        groups += pool.map(maker.stereo, islice(photos, args.edited))
    groups += map(maker.unpublished, maker.fillers)
    for photo in islice(photos, args.others):
        maker.link("published", photo)
    write_searches(args.out, groups)


if __name__ == "__main__":
    main()
