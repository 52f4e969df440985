"""Made-up descriptors and features. Different seeds give unrelated images."""

import hashlib
import struct

import numpy as np

CENTRES = np.random.default_rng(1).gamma(0.6, 40, (500, 128))


def descriptors(seed, count=100):
    """As sparse and as long as SIFT's."""
    raw = np.random.default_rng(seed).exponential(1.0, (count, 128)) ** 1.5
    return np.minimum(raw / np.linalg.norm(raw, axis=1, keepdims=True) * 512, 255).astype(np.uint8)


def clustered(seed, count=300):
    """Descriptors around 500 centres that all images share."""
    chance = np.random.default_rng([7, seed])
    around = CENTRES[chance.integers(0, len(CENTRES), count)]
    return np.clip(0.6 * around + chance.gamma(0.6, 20, around.shape), 0, 255).astype(np.uint8)


def one_changed(rows, place=0, seed=0):
    """A copy that only the postings can find."""
    copy = rows.copy()
    copy[place] = descriptors(10**6 + seed, 1)[0]
    return copy


def near_copy(seed):
    return one_changed(descriptors(seed), seed=seed)


def id_of(rows):
    return hashlib.blake2b(b"".join(sorted(row.tobytes() for row in rows)), digest_size=16).hexdigest()


def features(rows, keypoint_seed=1, thumbnail=b"", size=(640, 640)):
    chance = np.random.default_rng([7, keypoint_seed])
    keypoints = b"".join(
        struct.pack("<HHBB", *chance.integers(500, 65000, 2), chance.integers(130, 190), chance.integers(256))
        for _ in rows
    )
    header = struct.pack("<4sIIIHHI", b"MOSF", 1, *size, len(rows), len(rows), len(thumbnail))
    return header + rows.tobytes() + keypoints + thumbnail
