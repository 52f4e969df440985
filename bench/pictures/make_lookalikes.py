"""Makes a set of different pictures that look alike, and of true copies of them, in the form of make_set.py.

SOURCE holds these folders of JPEGs. journal/matching-trials.md says where to get them.
  documents/NAME/  the scans of one document. Many documents should share a form
  scenes/NAME/     shots of one scene with depth, from different places
  flat/NAME/       shots of one flat thing, or from one place. These are copies of the first
  pages/           screenshots of web pages
  photos/          photographs to show in them
"""

from collections.abc import Iterable
from itertools import islice
from multiprocessing import Pool
from pathlib import Path

import cv2
import edits
from make_set import Maker, Search, set_parser, shuffled_photos, write_searches

PHOTOS_PER_PAGE = 4
MARKED_PHOTOS = 300
# Of a photograph's side to its page's.
LEAST_SHARE, MOST_SHARE = 0.3, 0.6

COPIES: dict[str, edits.Edit] = {
    "rescanned": edits.rescan,
    "reduced": lambda picture, _: edits.jpeg(edits.scaled(picture, 0.4), 50),
    **{kind: edits.EDITS[kind] for kind in ("easy", "quarter_crop", "turned", "combined", "watermark", "wall")},
}
MARKS = ("sticker", "large_sticker", "banner", "meme")
CROPS = ("quarter_crop", "combined")


class LookalikeMaker(Maker):
    def publish(self, kind: str, picture: Path) -> str:
        return self.save(f"published/{kind}-{picture.parent.name}-{picture.stem}.jpg", cv2.imread(str(picture)))

    def copy_of(self, kind: str, published: str, originals: list[str], rivals: list[str]) -> Search:
        rng = self.rng(Path(published))
        edit = list(COPIES)[rng.integers(len(COPIES))]
        copy = COPIES[edit](cv2.imread(str(self.out / published)), rng)
        query = self.save(f"queries/{Path(published).name}", copy)
        # A part may well show only what the rivals have too.
        return Search(f"{kind}_{edit}", query, originals, rivals=[] if edit in CROPS else rivals)

    def lookalikes(self, kind: str, groups: list[list[str]]) -> list[Search]:
        """Each group is one picture. Every file is searched for as it is, and edited."""
        searches = []
        for group in groups:
            rivals = [name for other in groups if other is not group for name in other]
            for published in group:
                searches.append(Search(kind, published, group, rivals=rivals))
                searches.append(self.copy_of(kind, published, group, rivals))
        return searches

    def documents(self, folders: Iterable[Path]) -> list[Search]:
        groups = [[self.publish("document", scan) for scan in sorted(folder.iterdir())] for folder in folders]
        return self.lookalikes("document", groups)

    def scene(self, folder: Path) -> list[Search]:
        return self.lookalikes("shot", [[self.publish("shot", shot)] for shot in sorted(folder.iterdir())])

    def flat(self, folder: Path) -> list[Search]:
        first, *others = sorted(folder.iterdir())
        original = self.publish("flat", first)
        return [
            Search("flat", self.save(f"queries/flat-{folder.name}-{shot.name}", cv2.imread(str(shot))), [original])
            for shot in others
        ]

    def marked(self, photo: Path) -> list[Search]:
        """Copies that, like a page's rivals, are the very same outside one part."""
        picture, rng = cv2.imread(str(photo)), self.rng(photo)
        original = self.save(f"published/marked-{photo.stem}.jpg", picture)
        return [
            Search(
                f"exact_{mark}",
                self.save(f"queries/{mark}-{photo.stem}.jpg", edits.EDITS[mark](picture, rng)),
                [original],
            )
            for mark in MARKS
        ]

    def page(self, page: Path, photos: list[Path]) -> list[Search]:
        screen, rng = cv2.imread(str(page)), self.rng(page)
        height, width = (int(side * rng.uniform(LEAST_SHARE, MOST_SHARE)) for side in screen.shape[:2])
        top, left = rng.integers(screen.shape[0] - height), rng.integers(screen.shape[1] - width)
        groups = []
        for photo in photos:
            shown = cv2.resize(cv2.imread(str(photo)), (width, height), interpolation=cv2.INTER_AREA)
            screen[top : top + height, left : left + width] = shown
            groups.append([self.save(f"published/page-{page.stem}-{photo.stem}.jpg", screen)])
        return self.lookalikes("page", groups)


def main() -> None:
    parser = set_parser(__doc__)
    parser.add_argument("source", type=Path)
    args = parser.parse_args()

    def inside(folder: str) -> list[Path]:
        return sorted((args.source / folder).iterdir())

    maker = LookalikeMaker(args.out, args.seed)
    photos = shuffled_photos([args.source / "photos"], args.seed)
    with Pool(args.jobs, cv2.setNumThreads, (1,)) as pool:
        documents = pool.apply_async(maker.documents, [inside("documents")])
        groups = pool.map(maker.scene, inside("scenes")) + pool.map(maker.flat, inside("flat"))
        groups += pool.starmap(maker.page, [(page, list(islice(photos, PHOTOS_PER_PAGE))) for page in inside("pages")])
        groups += pool.map(maker.marked, islice(photos, MARKED_PHOTOS))
        groups.append(documents.get())
    write_searches(args.out, groups)


if __name__ == "__main__":
    main()
