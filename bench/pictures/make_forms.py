"""Draws forms with different entries, and stands with different objects, in the form of make_set.py.

Each picture is searched for as it is and edited. The others on its form or stand are its rivals.
"""

from itertools import islice
from multiprocessing import Pool
from pathlib import Path

import cv2
import edits
import numpy as np
from make_lookalikes import LookalikeMaker
from make_set import Search, set_parser, shuffled_photos, write_searches
from numpy.random import Generator
from PIL import Image, ImageDraw, ImageFont

PICTURES_ON_EACH = 5
FONTS = ("DejaVuSans.ttf", "DejaVuSans-Bold.ttf", "DejaVuSerif.ttf", "DejaVuSansMono.ttf", "DejaVuSerif-Italic.ttf")
LETTERS = list("eeeaaaoiiunnrrsttldmhcpgbfwy  ")


def text(rng: Generator, least: int, most: int) -> str:
    return "".join(rng.choice(LETTERS, rng.integers(least, most + 1))).strip().capitalize()


def font(rng: Generator, size: float) -> ImageFont.FreeTypeFont:
    return ImageFont.truetype(str(rng.choice(FONTS)), int(size))


def filled_forms(rng: Generator) -> list[edits.Picture]:
    columns, rows = rng.integers(1, 4), rng.integers(3, 8)
    width, height = 1140 // columns, 740 // rows
    size = min(height * rng.uniform(0.22, 0.36), width / 11)
    label, entry, has_boxes = font(rng, size), font(rng, size * rng.uniform(0.65, 1.05)), rng.random() < 0.7
    blank = Image.new("RGB", (1200, 900), tuple(rng.integers(225, 256, 3)))
    pen = ImageDraw.Draw(blank)
    pen.text((rng.integers(40, 300), 30), text(rng, 12, 20).upper(), "black", font(rng, rng.uniform(40, 64)))
    fields = [(30 + column * width, 140 + row * height) for column in range(columns) for row in range(rows)]
    for x, y in fields:
        pen.rectangle((x, y if has_boxes else y + height - 14, x + width - 12, y + height - 12), None, "black", 3)
        pen.text((x + 10, y + 5), text(rng, 6, 16), "black", label)
    forms = [blank.copy() for _ in range(PICTURES_ON_EACH)]
    for form in forms:
        for x, y in fields:
            at = (x + rng.uniform(10, width / 4), y + height * 0.48)
            ImageDraw.Draw(form).text(at, text(rng, 7, 13), "black", entry)
    return [np.array(form) for form in forms]


def objects_on_stand(photos: list[Path], rng: Generator) -> list[edits.Picture]:
    stand = Image.new("RGB", (900, 600), (int(rng.integers(150, 240)),) * 3)
    pen, left = ImageDraw.Draw(stand), rng.integers(20, 60)
    for patch in range(24):
        x, y = left + patch % 6 * 45, 400 + patch // 6 * 45
        pen.rectangle((x, y, x + 38, y + 38), tuple(rng.integers(0, 256, 3)), "black", 3)
    for step in range(10):
        pen.rectangle((360 + step * 48, 520, 408 + step * 48, 545), "black" if step % 2 else "white", "black")
        pen.text((360 + step * 48, 550), str(step), "black", ImageFont.truetype(FONTS[0], 20))
    pen.text((left, 20), text(rng, 18, 28).upper(), "black", font(rng, rng.uniform(28, 42)))
    pen.text((360, 470), text(rng, 24, 36), "black", font(rng, rng.uniform(18, 26)))
    side, middle = int(rng.integers(110, 260)), rng.integers((380, 220), (560, 280))
    disc = Image.new("L", (side, side))
    ImageDraw.Draw(disc).ellipse((0, 0, side, side), 255)
    shots = [stand.copy() for _ in photos]
    for shot, photo in zip(shots, photos, strict=True):
        face = Image.open(photo).convert("RGB").resize(disc.size)
        coin = Image.blend(face, Image.new("RGB", disc.size, (50, 110, 150)), rng.uniform(0, 0.6))
        shot.paste(coin, tuple(middle - side // 2), disc)
    return [np.array(shot) for shot in shots]


class FormMaker(LookalikeMaker):
    def family(self, kind: str, number: int, photos: list[Path]) -> list[Search]:
        rng = self.rng(Path(f"{kind}-{number}"))
        pictures = objects_on_stand(photos, rng) if photos else filled_forms(rng)
        # Every other family has passed through a scanner, so that its pictures share no pixel.
        if number % 2:
            pictures = [edits.rescan(picture, rng) for picture in pictures]
        names = [self.save(f"published/{kind}-{number}-{place}.jpg", each) for place, each in enumerate(pictures)]
        searches = self.lookalikes(kind, [[name] for name in names])
        for name, picture in zip(names, pictures, strict=True):
            rivals = [other for other in names if other != name]
            for edit, copy in ("again", edits.rescan(picture, rng)), ("sticker", edits.sticker(picture, rng)):
                query = self.save(f"queries/{edit}-{Path(name).name}", copy)
                searches.append(Search(f"{kind}_{edit}", query, [name], rivals=rivals))
        return searches


def main() -> None:
    parser = set_parser(__doc__)
    parser.add_argument("photos", type=Path, nargs="+", help="folders of JPEGs, for the objects' faces")
    parser.add_argument("--forms", type=int, default=60)
    parser.add_argument("--stands", type=int, default=30)
    args = parser.parse_args()

    maker, photos = FormMaker(args.out, args.seed), shuffled_photos(args.photos, args.seed)
    families: list[tuple[str, int, list[Path]]] = [("form", number, []) for number in range(args.forms)]
    families += [("stand", number, list(islice(photos, PICTURES_ON_EACH))) for number in range(args.stands)]
    with Pool(args.jobs, cv2.setNumThreads, (1,)) as pool:
        write_searches(args.out, pool.starmap(maker.family, families))


if __name__ == "__main__":
    main()
