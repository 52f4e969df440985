"""Synthetic images. Each is a function of the run's seed and its number, so a record need not hold their bytes."""

from __future__ import annotations

import hashlib
import math
import random
from dataclasses import dataclass
from functools import lru_cache

DIMENSIONS = 128
IMAGES_PER_ERA = 160
CLUSTERS_PER_ERA = 24
HOT_CLUSTERS = 3
TEXTURE_REPEATS = 24
SIZES = (24, 40, 40, 64, 64, 64, 100, 300)

# Maps uniform bytes to SIFT's long-tailed values. Two of them add up without a carry.
_LONG_TAIL = bytes(min(127, int(-16 * math.log(1 - value / 256))) for value in range(256))


def _vector(chance: random.Random) -> int:
    return int.from_bytes(chance.randbytes(DIMENSIONS).translate(_LONG_TAIL))


@lru_cache(maxsize=1024)
def _centre(name: str) -> int:
    return _vector(random.Random(name))


def _near(centre: str, chance: random.Random) -> bytes:
    return (_centre(centre) + _vector(chance)).to_bytes(DIMENSIONS)


@dataclass(frozen=True)
class Image:
    number: int
    descriptors: tuple[bytes, ...]

    @property
    def id(self) -> str:
        """As docs/openapi.json defines it."""
        return hashlib.blake2b(b"".join(sorted(self.descriptors)), digest_size=16).hexdigest()

    def body(self, one_changed: bool = False) -> bytes:
        """The descriptors in a new order each time, which must not matter."""
        descriptors = random.sample(self.descriptors, len(self.descriptors))
        if one_changed:
            descriptors[0] = _near("changed", random.Random())
        return b"".join(descriptors)


def twin_of(number: int) -> int | None:
    """The first two images of every ten share three quarters of their descriptors."""
    return number ^ 1 if number % 10 < 2 else None


@lru_cache(maxsize=4096)
def image(seed: int, number: int) -> Image:
    """Most descriptors lie in the clusters of the image's era, so that words fill and empty as eras pass.

    A fifth lie in a few clusters that are always hot, and the larger images repeat one texture.
    """
    chance = random.Random(f"{seed} image {number}")
    era = number // IMAGES_PER_ERA

    def draw() -> bytes:
        if chance.random() < 0.2:
            return _near(f"{seed} hot {chance.randrange(HOT_CLUSTERS)}", chance)
        return _near(f"{seed} era {era} {chance.randrange(CLUSTERS_PER_ERA)}", chance)

    if twin_of(number) == number - 1:
        first = image(seed, number - 1).descriptors
        return Image(number, tuple(draw() if place % 4 == 0 else kept for place, kept in enumerate(first)))
    descriptors = [draw() for _ in range(chance.choice(SIZES))]
    if len(descriptors) >= 4 * TEXTURE_REPEATS:
        descriptors[:TEXTURE_REPEATS] = [_near(f"{seed} texture", random.Random(0))] * TEXTURE_REPEATS
    return Image(number, tuple(descriptors))
