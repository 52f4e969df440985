"""Fits the weights by which src/extractor/polarity.cpp tells a negative, and prints how well they do."""

import argparse
from pathlib import Path
from typing import Any

import cv2
import numpy as np
from make_set import shuffled_photos
from numpy.typing import NDArray

PIXELS = 40_000
GREY_SIGNS = 9


def skew(values: NDArray[Any]) -> float:
    return float(np.tanh((values**3).mean() / (np.sqrt((values**2).mean()) + 1e-4) ** 3))


def signs_of(photo: Path) -> list[float]:
    """Each changes its sign in the negative."""
    picture = cv2.imread(str(photo))
    factor = (PIXELS / picture[..., 0].size) ** 0.5
    small = cv2.resize(picture, None, fx=factor, fy=factor, interpolation=cv2.INTER_AREA).astype(np.float32) / 255
    grey = cv2.cvtColor(small, cv2.COLOR_BGR2GRAY)
    centred = grey - grey.mean()
    contrast = centred.std() + 1e-3
    fine, coarse = (grey - cv2.blur(grey, (side, side)) for side in (3, 15))
    blue, green, red = small.mean(axis=(0, 1))
    return [
        grey.mean() - 0.5,
        skew(centred),
        centred[: len(grey) // 4].mean() / contrast,
        (grey > 0.97).mean() ** 0.5 - (grey < 0.03).mean() ** 0.5,
        skew(fine),
        skew(coarse),
        (abs(fine) * centred).mean() / (abs(fine).mean() + 1e-5) / contrast,
        (abs(coarse) * centred).mean() / (abs(coarse).mean() + 1e-5) / contrast,
        (coarse > 0.002).mean() - (coarse < -0.002).mean(),
        np.tanh(25 * (red - blue)),
        np.tanh(25 * (green - blue)),
    ]


def fit(signs: NDArray[Any]) -> NDArray[Any]:
    """Logistic regression, by Newton's method."""
    weights, ridge = np.zeros(signs.shape[1]), 0.3
    for _ in range(20):
        wrong = 1 / (1 + np.exp(signs @ weights))
        curvature = (signs.T * (wrong * (1 - wrong))) @ signs + ridge * np.eye(len(weights))
        weights += np.linalg.solve(curvature, signs.T @ wrong - ridge * weights)
    return weights


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("photos", type=Path, nargs="+", help="folders of JPEGs, all positives")
    signs = np.array([signs_of(photo) for photo in shuffled_photos(parser.parse_args().photos, 1)])
    weights = fit(signs)
    print(", ".join(f"{weight:.2f}" for weight in weights))
    colour, grey = signs @ weights, signs[:, :GREY_SIGNS] @ weights[:GREY_SIGNS]
    for limit in (0, 0.5, 1, 1.5):
        print(
            f"below {limit}: {(colour < limit).mean():.1%} of photographs, {(-colour < limit).mean():.1%} of "
            f"negatives, {(-grey < limit).mean():.1%} of grey negatives"
        )


if __name__ == "__main__":
    main()
