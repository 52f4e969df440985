"""Synthetic images. Each is a function of the run's seed and its number, so a record need not hold their bytes."""

from __future__ import annotations

import hashlib
import math
import random
import struct
from dataclasses import dataclass
from functools import lru_cache

DIMENSIONS = 128
IMAGES_PER_ERA = 160
CLUSTERS_PER_ERA = 24
HOT_CLUSTERS = 3
TEXTURE_REPEATS = 24
SIZES = (24, 40, 40, 64, 64, 64, 100, 300)

# Only `--wide` and `check stale` use the numbers from here on. Half of those images have keypoints.
FIRST_WIDE = 1_000_000
# From here on they come in families. Each member differs from the first in one descriptor of its own.
FIRST_NEAR_TWIN = 2_000_000
FAMILY_SIZE = 50
FAMILY_DESCRIPTORS = 120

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
    keypoints: tuple[bytes, ...] = ()

    @property
    def content_type(self) -> str:
        return "application/x-mosaic-features" if self.keypoints else "application/x-descriptors"

    @property
    def id(self) -> str:
        """As docs/openapi.json defines it."""
        return hashlib.blake2b(b"".join(sorted(self.descriptors)), digest_size=16).hexdigest()

    def body(self, one_changed: bool = False) -> bytes:
        """The descriptors in a new order each time, which must not matter."""
        count = len(self.descriptors)
        descriptors, order = list(self.descriptors), random.sample(range(count), count)
        if one_changed:
            # Not where a family's members differ, so that no other image is as near.
            place = random.randrange(FAMILY_SIZE if self.number >= FIRST_NEAR_TWIN else 0, count)
            descriptors[place] = _near("changed", random.Random())
        body = b"".join(descriptors[place] for place in order)
        if not self.keypoints:
            return body
        header = struct.pack("<4sIIIHHI", b"MOSF", 1, 640, 640, count, count, 0)
        return header + body + b"".join(self.keypoints[place] for place in order)


def _keypoints(count: int, chance: random.Random) -> tuple[bytes, ...]:
    def draw() -> bytes:
        x, y = chance.randrange(500, 65_000), chance.randrange(500, 65_000)
        return struct.pack("<HHBB", x, y, chance.randrange(130, 190), chance.randrange(256))

    return tuple(draw() for _ in range(count))


def _near_twin(seed: int, number: int) -> Image:
    """Families take turns at having keypoints, and at whether a member's own descriptor is new or only retouched."""
    family, member = divmod(number - FIRST_NEAR_TWIN, FAMILY_SIZE)
    chance = random.Random(f"{seed} family {family}")
    clusters = [f"{seed} family {family} {chance.randrange(CLUSTERS_PER_ERA)}" for _ in range(FAMILY_DESCRIPTORS)]
    descriptors = [_near(cluster, chance) for cluster in clusters]
    if member:
        retouched = bytes(value ^ 64 for value in descriptors[member][:2]) + descriptors[member][2:]
        is_retouched = family % 4 in (0, 3)
        descriptors[member] = retouched if is_retouched else _near(clusters[member], random.Random(number))
    return Image(number, tuple(descriptors), () if family % 2 else _keypoints(FAMILY_DESCRIPTORS, chance))


def twin_of(number: int) -> int | None:
    """The first two images of every ten share three quarters of their descriptors."""
    return number ^ 1 if number % 10 < 2 and number < FIRST_WIDE else None


@lru_cache(maxsize=4096)
def image(seed: int, number: int) -> Image:
    """Most descriptors lie in the clusters of the image's era, so that words fill and empty as eras pass.

    A fifth lie in a few clusters that are always hot, and the larger images repeat one texture.
    """
    if number >= FIRST_NEAR_TWIN:
        return _near_twin(seed, number)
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
    has_keypoints = number >= FIRST_WIDE and chance.random() < 0.5
    return Image(number, tuple(descriptors), _keypoints(len(descriptors), chance) if has_keypoints else ())
