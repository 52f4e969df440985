"""A copy set in which every photograph is a query, for bench/vocabulary/recall.cpp. See ../one-look.md.

    every_photo_edited.py PHOTOS COPY_SET OUT

COPY_SET lends its distractors. Mirrored and turned descriptors add strangers with the statistics of photographs.
"""

import sys
from multiprocessing import Pool
from pathlib import Path

import cv2
import numpy as np
from make_copy_set import crop, easy_edit, hard_edit, jpeg, sift, write

IMAGES = 50_000


def other_edit(grey, kind, rng):
    height, width = grey.shape
    if kind == 0:
        return jpeg(crop(grey, 0.12, rng), 80)
    if kind == 1:
        scale = 128 / max(height, width)
        return jpeg(cv2.resize(grey, None, fx=scale, fy=scale, interpolation=cv2.INTER_AREA), 60)
    if kind == 2:
        grey = cv2.resize(crop(grey, 0.6, rng), None, fx=1.35, fy=1)
        return jpeg(np.clip(grey + rng.normal(0, 14, grey.shape), 0, 255).astype(np.uint8), 60)
    page = np.full((height * 2, width * 2), 235, np.uint8)
    for y in range(height // 4, height * 2, height // 4):
        cv2.putText(page, "".join(rng.choice(list("abcdefghijklmnopqrstuvwxyz  "), 9)), (5, y), 0, width / 400, 110, 2)
    page[height // 2 : height // 2 + height, width - 8 : 2 * width - 8] = grey
    return jpeg(page, 70)


def describe(number, path):
    grey = cv2.imread(str(path), cv2.IMREAD_GRAYSCALE)
    if grey is None or min(grey.shape) < 100 or len(original := sift(grey)) < 50:
        return None
    rng = np.random.default_rng([4711, number])
    easy = sift(easy_edit(grey, rng)) if number % 6 == 0 else []
    other = sift(other_edit(grey, number // 2 % 4, rng)) if number % 2 == 0 else []
    return original, easy, sift(hard_edit(grey, rng)), other


if __name__ == "__main__":
    photos, copy_set, out = map(Path, sys.argv[1:])
    paths = sorted(path for path in photos.rglob("*") if path.suffix.lower() in (".jpg", ".jpeg"))
    work = enumerate(paths[i] for i in np.random.default_rng(4711).permutation(len(paths)))
    with Pool(12, initializer=cv2.setNumThreads, initargs=(1,)) as pool:
        found = [photo for photo in pool.starmap(describe, work, 16) if photo]
    for level, name in enumerate(("easy", "hard", "other"), 1):
        truth = [i for i, photo in enumerate(found) if len(photo[level])]
        with open(out / name, "wb") as file:
            write(file, [found[i][level] for i in truth], truth)
    images = [photo[0] for photo in found]
    row, column, turn = np.indices((4, 4, 8)).reshape(3, -1)
    back = (8 - turn) % 8
    for r, c, t in ((3 - row, column, back), (3 - row, 3 - column, turn), (row, 3 - column, back)):
        images += [np.ascontiguousarray(photo[0][:, r * 32 + c * 8 + t]) for photo in found]
    tail = np.memmap(copy_set / "collection", np.uint8, "r")[-(IMAGES - len(images)) * 300 * 128 :]
    images += list(tail.reshape(-1, 300, 128))
    with open(out / "collection", "wb") as file:
        write(file, images, range(len(images)))
