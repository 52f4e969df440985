"""Turns folders of photographs into pictures to publish and searches with known answers.

Writes OUT/published/*, OUT/queries/* and OUT/searches.json. See journal/matching-trials.md.
"""

import argparse
import json
from collections.abc import Iterator
from dataclasses import asdict, dataclass, field
from itertools import islice
from multiprocessing import Pool
from pathlib import Path

import cv2
import edits
import numpy as np

COPIES = 200
MIN_SIDE = 200


@dataclass(frozen=True)
class Search:
    kind: str
    # Relative to the set's folder.
    query: str
    # The published pictures that it is a copy of. Any other `copy` is false.
    originals: list[str]
    wanted_results: int = 10
    # Published pictures that look like it, and are not it.
    rivals: list[str] = field(default_factory=list)
    # The search parameter, if it has one.
    region: str = ""


@dataclass(frozen=True)
class Maker:
    """Each method writes the files for one photograph or two, and returns their searches."""

    out: Path
    seed: int

    def __post_init__(self) -> None:
        for folder in ("published", "queries"):
            (self.out / folder).mkdir(parents=True)

    def rng(self, photo: Path) -> np.random.Generator:
        return np.random.default_rng([self.seed, *photo.name.encode()])

    def save(self, name: str, picture: edits.Picture) -> str:
        cv2.imwrite(str(self.out / name), picture, [cv2.IMWRITE_JPEG_QUALITY, 92])
        return name

    def link(self, folder: str, photo: Path) -> str:
        name = f"{folder}/{photo.stem}.jpg"
        (self.out / name).symlink_to(photo.resolve())
        return name

    def edited(self, photo: Path) -> list[Search]:
        original, picture, rng = self.link("published", photo), cv2.imread(str(photo)), self.rng(photo)
        return [
            Search(kind, self.save(f"queries/{kind}-{photo.stem}.jpg", edit(picture, rng)), [original])
            for kind, edit in edits.EDITS.items()
        ]

    def side_by_side(self, left: Path, right: Path) -> list[Search]:
        wall = edits.on_wall([cv2.imread(str(left)), cv2.imread(str(right))], self.rng(left))
        originals = [f"published/{photo.stem}.jpg" for photo in (left, right)]
        return [Search("two_on_wall", self.save(f"queries/two_on_wall-{left.stem}.jpg", wall), originals)]

    def crop_published(self, photo: Path) -> list[Search]:
        crop = edits.crop(cv2.imread(str(photo)), 0.25, self.rng(photo))
        published = self.save(f"published/crop-{photo.stem}.jpg", crop)
        return [Search("whole_from_quarter", self.link("queries", photo), [published])]

    def overlaid(self, kind: str, photo: Path) -> list[Search]:
        picture = edits.OVERLAYS[kind](cv2.imread(str(photo)), self.rng(photo))
        published = self.save(f"published/{kind}-{photo.stem}.jpg", picture)
        return [Search(f"same_{kind}", published, [published])]

    def much_copied(self, photo: Path) -> list[Search]:
        picture, rng = cv2.imread(str(photo)), self.rng(photo)
        published = [self.link("published", photo)]
        for number in range(COPIES):
            copy = edits.scaled(edits.crop(picture, rng.uniform(0.5, 0.95), rng), rng.uniform(0.6, 1))
            published.append(self.save(f"published/{photo.stem}-{number}.jpg", edits.recolour(copy, rng)))
        edited = self.save(f"queries/much_copied-{photo.stem}.jpg", edits.EDITS["easy"](picture, rng))
        return [Search("100_of_200_copies", query, published, COPIES // 2) for query in (published[0], edited)]

    def unpublished(self, photo: Path) -> list[Search]:
        return [Search("unpublished", self.link("queries", photo), [])]


def write_searches(folder: Path, groups: list[list[Search]]) -> None:
    searches = [asdict(search) for group in groups for search in group]
    (folder / "searches.json").write_text(json.dumps(searches, indent=1))
    print(f"{len(list((folder / 'published').iterdir()))} pictures to publish, {len(searches)} searches")


def read_searches(folder: Path) -> list[Search]:
    return [Search(**search) for search in json.loads((folder / "searches.json").read_text())]


def large_enough(photo: Path) -> bool:
    return bool(min(cv2.imread(str(photo), cv2.IMREAD_REDUCED_GRAYSCALE_8).shape) * 8 >= MIN_SIDE)


def shuffled_photos(folders: list[Path], seed: int) -> Iterator[Path]:
    """Those that are large enough."""
    found = sorted(path for folder in folders for path in folder.rglob("*.[jJ][pP]*[gG]"))
    return filter(large_enough, (found[i] for i in np.random.default_rng(seed).permutation(len(found))))


def set_parser(description: str) -> argparse.ArgumentParser:
    """With the arguments that every maker of a set takes."""
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("out", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=8)
    return parser


def main() -> None:
    parser = set_parser(__doc__)
    parser.add_argument("photos", type=Path, nargs="+", help="folders of JPEGs, all with different names")
    parser.add_argument("--edited", type=int, default=200, help="photographs that get each edit")
    parser.add_argument("--overlaid", type=int, default=40, help="other photographs that get each overlay")
    parser.add_argument("--unpublished", type=int, default=1000, help="photographs that should match nothing")
    parser.add_argument("--much-copied", type=int, default=3, help="photographs with 200 published copies")
    parser.add_argument("--others", type=int, default=3000, help="at most this many are published as they are")
    args = parser.parse_args()

    photos = shuffled_photos(args.photos, args.seed)
    maker = Maker(args.out, args.seed)
    with Pool(args.jobs, cv2.setNumThreads, (1,)) as pool:
        edited = list(islice(photos, args.edited))
        groups = pool.map(maker.edited, edited)
        groups += pool.starmap(maker.side_by_side, zip(edited, edited[1:] + edited[:1], strict=True))
        groups += pool.map(maker.crop_published, islice(photos, args.edited))
        for kind in edits.OVERLAYS:
            groups += pool.starmap(maker.overlaid, [(kind, photo) for photo in islice(photos, args.overlaid)])
    groups += map(maker.unpublished, islice(photos, args.unpublished))
    groups += map(maker.much_copied, islice(photos, args.much_copied))
    for photo in islice(photos, args.others):
        maker.link("published", photo)
    write_searches(args.out, groups)


if __name__ == "__main__":
    main()
