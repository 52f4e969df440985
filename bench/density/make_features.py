"""Turns a folder of photographs into the input of density_bench.

Writes OUT/originals, OUT/quarters, OUT/hard and OUT/easy. Each is a run of: the photograph's number (4), a size (4),
and features. Six thousand photographs are enough, and take about a quarter of a core-hour.
"""

import argparse
import struct
import subprocess
import sys
from contextlib import ExitStack
from functools import cache, partial
from multiprocessing import Pool
from pathlib import Path

import cv2
import numpy as np

sys.path.append(str(Path(__file__).parents[1] / "pictures"))
import edits

KINDS = ("originals", "quarters", "hard", "easy")
WORKING_PIXELS = 160_000
LONGEST_SIDE = 1000


def hard_edit(picture: edits.Picture, rng: np.random.Generator) -> edits.Picture:
    """Tilted, turned, cropped to two fifths, darkened or lightened, blurred and compressed."""
    height, width = picture.shape[:2]
    turn = cv2.getRotationMatrix2D((width / 2, height / 2), rng.uniform(-25, 25), 1)
    part = edits.crop(cv2.warpAffine(edits.tilt(picture, 0.12, rng), turn, (width, height)), 0.4, rng)
    toned = cv2.LUT(part, (255 * np.linspace(0, 1, 256) ** rng.uniform(0.6, 1.6)).astype(np.uint8))
    return edits.jpeg(cv2.GaussianBlur(toned, (0, 0), 0.8), 25)


@cache
def describer(program: Path) -> "subprocess.Popen[bytes]":
    return subprocess.Popen([program], stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def describe(program: Path, number: int, picture: edits.Picture) -> bytes:
    working = edits.scaled(picture, (WORKING_PIXELS / picture[..., 0].size) ** 0.5)
    process = describer(program)
    assert process.stdin
    assert process.stdout
    process.stdin.write(struct.pack("<II", *working.shape[1::-1]) + cv2.cvtColor(working, cv2.COLOR_BGR2RGBA).tobytes())
    process.stdin.flush()
    (size,) = struct.unpack("<I", process.stdout.read(4))
    return struct.pack("<II", number, size) + process.stdout.read(size) if size else b""


def describe_all(program: Path, seed: int, job: tuple[int, Path]) -> dict[str, bytes]:
    """Every third photograph gets no edit: those train the vocabulary."""
    number, path = job
    picture = cv2.imread(str(path))
    if picture is None or min(picture.shape[:2]) < 100:
        return {}
    picture = edits.scaled(picture, min(1, LONGEST_SIDE / max(picture.shape)))
    rng = np.random.default_rng([seed, number])
    views = {
        "originals": [picture],
        "quarters": [quarter for half in np.array_split(picture, 2) for quarter in np.array_split(half, 2, axis=1)],
        "hard": [hard_edit(picture, rng)] if number % 3 else [],
        "easy": [edits.EDITS["easy"](picture, rng)] if number % 3 == 1 else [],
    }
    return {kind: b"".join(describe(program, number, view) for view in some) for kind, some in views.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("photos", type=Path)
    parser.add_argument("out", type=Path)
    parser.add_argument("--program", type=Path, default=Path(__file__).parents[2] / "build/bin/describe_pixels")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=8)
    args = parser.parse_args()

    found = sorted(args.photos.rglob("*.[jJ][pP]*[gG]"))
    jobs = enumerate(found[i] for i in np.random.default_rng(args.seed).permutation(len(found)))
    args.out.mkdir(parents=True, exist_ok=True)
    with Pool(args.jobs, cv2.setNumThreads, (1,)) as pool, ExitStack() as stack:
        files = {kind: stack.enter_context((args.out / kind).open("wb")) for kind in KINDS}
        for described in pool.imap(partial(describe_all, args.program, args.seed), jobs, 8):
            for kind, features in described.items():
                files[kind].write(features)


if __name__ == "__main__":
    main()
