"""Prints src/vision/packed_code_weights.inc: how each level of a code follows from those that are packed before it.

It learns from pictures that it draws itself, heaps of shapes in all sizes, whose edges are much like a photograph's.
Stored data depends on every one of the weights, so other weights would be another format.
"""

import argparse
import struct
import sys
from pathlib import Path

import cv2
import numpy as np
import numpy.typing as npt

sys.path.append(str(Path(__file__).parents[1] / "density"))
from make_features import describe

PICTURES = 600
SIDE = 800
STEPS, PATCHES = 8, 16
UNIT = 64
# A level's likeliest value lies a little below its mean.
SKEW = 0.2


def draw(rng: np.random.Generator) -> npt.NDArray[np.uint8]:
    """Shaded boxes and ellipses, of which the small ones are many."""
    picture = np.full((SIDE, SIDE), 128, np.uint8)
    slant = rng.uniform(0, 180)
    for radius in (rng.uniform(SIDE**-2 * 4, rng.uniform(3, 12) ** -2, rng.integers(300, 20_000))) ** -0.5:
        angle = slant + 90 * rng.integers(2) if rng.random() < 0.5 else rng.uniform(0, 180)
        stretch = np.exp(rng.uniform(0, 1.3))
        box = (tuple(rng.uniform(0, SIDE, 2)), (2 * radius * stretch, 2 * radius / stretch), angle)
        grey = int(np.clip(rng.normal(128, 55), 0, 255))
        if rng.random() < 0.5:
            cv2.ellipse(picture, box, grey, cv2.FILLED)
        else:
            cv2.fillConvexPoly(picture, cv2.boxPoints(box).astype(np.int32), grey)
    light = cv2.resize(rng.normal(0, 12, (12, 12)), (SIDE, SIDE), interpolation=cv2.INTER_CUBIC)
    shaded = cv2.GaussianBlur(picture + light + rng.normal(0, 6, picture.shape), (0, 0), rng.uniform(0.6, 2.5))
    return np.dstack([np.clip(shaded, 0, 255).astype(np.uint8)] * 3)


def levels_of(described: bytes) -> npt.NDArray[np.float64]:
    """A row for each descriptor, in the order in which the levels are packed."""
    (count,) = struct.unpack_from("<H", described, 24)
    values = np.frombuffer(described, np.uint8, count * 128, 32).reshape(count, 128)
    levels = np.minimum(np.rint(48 * np.sqrt(values / values.sum(1, keepdims=True))), 15)
    step, patch = np.divmod(np.arange(128), PATCHES)
    return np.asarray(levels[:, 8 * patch + (step - 4 * (patch % 4) - 2 * (patch // 4)) % 8])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", type=Path, default=Path(__file__).parents[2] / "build/bin/describe_pixels")
    program = parser.parse_args().program
    rng = np.random.default_rng(1)
    described = (describe(program, number, draw(rng)) for number in range(PICTURES))
    levels = np.concatenate([levels_of(features) for features in described if features])

    print("// Made by bench/store/fit_code_weights.py. Stored data depends on every number.")
    for step in range(STEPS):
        earlier, wanted = levels[:, : step * PATCHES], levels[:, step * PATCHES : (step + 1) * PATCHES]
        fit = np.linalg.lstsq(earlier - earlier.mean(0), wanted - wanted.mean(0), rcond=None)[0]
        weights = np.rint(UNIT * fit)
        bases = np.rint(UNIT * (wanted.mean(0) - SKEW + 0.5) - earlier.mean(0) @ weights)
        print(f"// Step {step}")
        for row in (bases, *weights):
            print(" ".join(f"{int(value)}," for value in row))


if __name__ == "__main__":
    main()
