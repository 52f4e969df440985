"""Checks that two builds of the extractor give the same answer, to the bit, for many pictures of every format.

PYTHONPATH=scripts python3 bench/same_bits.py NEW/mosaic-extract OLD/mosaic-extract [--pictures FOLDER...]
By default the pictures are cut from the wallpapers that `make demo` installs, in random shapes, formats and
orientations. Each is read for publishing and for searching, and so are damaged copies of it. Every change is printed,
and it fails on changed features or a new crash. Both builds must have one features version.
"""

import argparse
import os
import random
import socket
import struct
import subprocess
import tempfile
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path

from demo import wallpapers

SAVINGS = [
    *["jpg[Q=90]", "jpg[Q=40,optimize_coding]", "jpg[Q=100]", "jpg[Q=85,strip]", "jpg[restart_interval=7]"] * 2,
    *["jpg[interlace]", "png", "png[interlace]", "png[palette]", "gif", "webp", "webp[lossless]", "bmp", "jp2"],
    *["tif", "tif[compression=deflate]", "tif[compression=lzw,tile]", "tif[compression=jpeg,tile,pyramid]"],
    *["jxl[effort=3]", "avif[effort=0]", "heic", "heic[Q=30,bitdepth=8]", "heic[Q=95,bitdepth=8]", "heic[bitdepth=10]"],
]
SPACES = ["srgb"] * 8 + ["b-w", "b-w", "rgb16", "grey16", "cmyk"]
# As vision::Reading has them: the page, the version, the purpose and the region. Then the CPU time in ms.
REQUEST = struct.Struct("IIIddddq")
IDENTITY, SEARCH, EXHAUSTIVE = range(3)
WHOLE = (0.0, 0.0, 1.0, 1.0)


class Extractor:
    def __init__(self, program: Path) -> None:
        self.version = int(subprocess.check_output([program, "--version"]).split()[-1])
        self.socket, theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        with theirs:
            self.process = subprocess.Popen([program, "--serve"], stdin=theirs.fileno(), stderr=subprocess.DEVNULL)

    def read(self, picture: bytes, purpose: int, region: tuple[float, ...]) -> tuple[int, bytes]:
        """The wait status of the picture's process, and its answer."""
        with os.fdopen(os.memfd_create("in"), "w+b") as file, os.fdopen(os.memfd_create("out"), "w+b") as answer:
            file.write(picture)
            file.seek(0)
            request = REQUEST.pack(0, self.version, purpose, *region, 60_000)
            socket.send_fds(self.socket, [request], [file.fileno(), answer.fileno()])
            (status,) = struct.unpack("i", self.socket.recv(4))
            answer.seek(0)
            return status, answer.read()

    def close(self) -> None:
        self.socket.close()
        self.process.wait()


def make_picture(folder: Path, seed: int) -> Path:
    chance = random.Random(seed)
    saving = SAVINGS[seed % len(SAVINGS)]
    longest = 4200 if saving.startswith(("jpg", "tif")) else 1300
    width = round(32 * (longest / 32) ** chance.random() ** 0.5)
    height = min(longest, max(16, round(width * chance.choice([0.75, 1.5, 1, 2 ** chance.uniform(-5, 2)]))))
    plain, converted = folder / f"{seed}-plain.v", folder / f"{seed}-converted.v"
    has_alpha = chance.random() < 0.15 and not saving.startswith("jpg")
    space = chance.choice(SPACES) if saving.startswith(("jpg", "tif", "png")) else "srgb"
    target = f"{folder}/{seed}.{saving}"
    steps: list[list[object]] = [
        ["vips", "thumbnail", chance.choice(wallpapers()), plain, width, "--height", height, "--crop", "centre"],
        ["vips", "bandjoin_const", plain, converted, 200]
        if has_alpha
        else ["vips", "colourspace", plain, converted, space],
        ["vips", "copy", converted, target],
    ]
    for step in steps:
        subprocess.run(list(map(str, step)), check=True, capture_output=True)
    plain.unlink()
    converted.unlink()
    file = Path(target.partition("[")[0])
    # The EXIF entry that says "upright", in both orders of bytes.
    content, orientation = file.read_bytes(), chance.randint(1, 8)
    for entry in (struct.Struct("<HHIH"), struct.Struct(">HHIH")) if saving.startswith(("jpg", "tif")) else ():
        content = content.replace(entry.pack(0x112, 3, 1, 1), entry.pack(0x112, 3, 1, orientation), 1)
    file.write_bytes(content)
    return file


def damaged(picture: bytes, chance: random.Random) -> bytes:
    # Headers are short, and would hardly ever be hit.
    at = chance.randrange(min(len(picture), 1024) if chance.random() < 0.3 else len(picture))
    flipped = bytes([picture[at] ^ (1 << chance.randrange(8))])
    patch = chance.choice([flipped, flipped, chance.randbytes(16), chance.randbytes(512), bytes(4096)])
    return chance.choice(
        [
            *[(picture[:at] + patch + picture[at + len(patch) :])[: len(picture)]] * 5,
            picture[:at],
            picture[:at].ljust(len(picture), b"\0"),
            picture[:at] + picture[at + len(patch) :],
            picture[:-2] + patch + picture[-2:],
        ]
    )


def readings(file: Path, options: argparse.Namespace) -> Iterator[tuple[str, bytes, int, tuple[float, ...]]]:
    chance = random.Random(f"{options.seed} {file.name}")
    picture = file.read_bytes()
    yield "published", picture, IDENTITY, WHOLE
    yield "searched", picture, EXHAUSTIVE if chance.random() < 0.03 else SEARCH, WHOLE
    if chance.random() < 0.1:
        yield "region", picture, SEARCH, tuple(chance.uniform(0.1, 0.5) for _ in range(4))
    for number in range(options.damaged if picture else 0):
        yield f"damaged-{number}", damaged(picture, chance), chance.choice([IDENTITY, SEARCH]), WHOLE


def compare(options: argparse.Namespace, files: list[Path]) -> Counter[str]:
    counts: Counter[str] = Counter()
    with closing(Extractor(options.new)) as new, closing(Extractor(options.old)) as old:
        for file in files:
            for label, picture, purpose, region in readings(file, options):
                ours, theirs = (extractor.read(picture, purpose, region) for extractor in (new, old))
                if ours == theirs:
                    counts["the same features" if ours[1].startswith(b"\0") else "the same refusal"] += 1
                    continue
                counts[kind_of_change(ours, theirs)] += 1
                options.keep.mkdir(parents=True, exist_ok=True)
                kept = options.keep / f"{label}-{file.name}"
                kept.write_bytes(picture)
                print(f"{kept}: {summary(*ours)}, and before: {summary(*theirs)}", flush=True)
    return counts


def kind_of_change(ours: tuple[int, bytes], theirs: tuple[int, bytes]) -> str:
    if ours[0] != 0 or theirs[1].startswith(b"\0"):
        return "different"
    return "no longer refused" if ours[1].startswith(b"\0") else "refused in other words"


def summary(status: int, answer: bytes) -> str:
    if status != 0:
        return f"the wait status {status}"
    return f"{len(answer)} bytes of features" if answer.startswith(b"\0") else repr(answer[1:60].decode())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("new", type=Path)
    parser.add_argument("old", type=Path)
    parser.add_argument("--pictures", type=Path, nargs="+", default=[], help="folders of pictures to read instead")
    parser.add_argument("--count", type=int, default=300, help="pictures to make")
    parser.add_argument("--damaged", type=int, default=3, help="damaged copies of each")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--keep", type=Path, default=Path("build/different"), help="for the files that differ")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="mosaic-pictures-") as scratch, ThreadPoolExecutor(options.jobs) as pool:
        seeds = range(options.seed * options.count, (options.seed + 1) * options.count)
        given = [file for folder in options.pictures for file in sorted(folder.rglob("*")) if file.is_file()]
        files = given if options.pictures else list(pool.map(partial(make_picture, Path(scratch)), seeds))
        shares = [files[job :: options.jobs] for job in range(options.jobs)]
        counts: Counter[str] = sum(pool.map(partial(compare, options), shares), Counter())
    print(f"{len(files)} files:", ", ".join(f"{count} readings {name}" for name, count in sorted(counts.items())))
    raise SystemExit(counts["different"] > 0 or counts["the same features"] == 0)


if __name__ == "__main__":
    main()
