"""Vocabulary files with right checksums, as docs/formats/vocabulary.md describes them."""

import ctypes
import struct

import numpy as np

FIRST_WORD = 0x6D6F736169632E31

XXH3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
XXH3.restype = ctypes.c_uint64
XXH3.argtypes = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]


def hashed(data, seed=0):
    return XXH3(data, len(data), seed)


def file_of(plans):
    return b"mosaic vocabulary 1\n" + b"".join(plan + struct.pack("<Q", hashed(plan)) for plan in plans)


def merge(word, successor):
    return struct.pack("<4BQQ", 1, 1, 4, 1, word, successor)


def stripe(word, fanout):
    return struct.pack("<4BQI", 1, 2, 4, fanout, word, 0)


def stripe_in_two(word):
    return stripe(word, 2)


def first_successor(word, fanout, centres=b""):
    return hashed(centres, hashed(struct.pack("<Q", word), fanout))


def four_way_splits(count):
    chance, words = np.random.default_rng(1), [FIRST_WORD]
    for place in range(count):
        centres = chance.bytes(4 * 64)
        yield struct.pack("<4BQI", 1, 0, 4, 4, words[place], 0) + centres
        first = first_successor(words[place], 4, centres)
        words += [(first + n * 0x9E3779B97F4A7C15) % 2**64 for n in range(4)]
