"""Hangs the published pictures of other sets in a drawn gallery, or squeezes them. They keep their rivals."""

from dataclasses import replace
from multiprocessing import Pool
from pathlib import Path

import cv2
import edits
from make_set import Maker, Search, read_searches, set_parser, write_searches


class HungMaker(Maker):
    def hung(self, folder: Path, search: Search, count: int) -> list[Search]:
        file = folder / search.query
        picture, rng = cv2.imread(str(file)), self.rng(file)
        queries = [("hung", edits.in_gallery(picture, rng)) for _ in range(count)]
        queries.append(("squeezed", edits.squeezed(edits.rescan(picture, rng), rng.uniform(0.48, 0.62))))
        return [
            Search(
                f"{way}_{search.kind}",
                self.save(f"queries/{number}-{file.name}", query),
                [str(file)],
                rivals=[str(folder / rival) for rival in search.rivals],
            )
            for number, (way, query) in enumerate(queries)
        ]


def published_in(folder: Path) -> list[Search]:
    searches, found = read_searches(folder), []
    for search in searches:
        if search.kind.startswith("same_"):
            others = [other.query for other in searches if other.kind == search.kind and other != search]
            found.append(replace(search, kind=search.kind.removeprefix("same_"), rivals=others))
        elif search.kind == "easy":
            found.append(Search("photograph", search.originals[0], search.originals))
        elif search.query in search.originals:
            found.append(search)
    return found


def main() -> None:
    parser = set_parser(__doc__)
    parser.add_argument("sets", type=Path, nargs="+")
    args = parser.parse_args()

    jobs = [
        (folder.resolve(), search, 1 if search.rivals else 6) for folder in args.sets for search in published_in(folder)
    ]
    with Pool(args.jobs, cv2.setNumThreads, (1,)) as pool:
        write_searches(args.out, pool.starmap(HungMaker(args.out, args.seed).hung, jobs))


if __name__ == "__main__":
    main()
