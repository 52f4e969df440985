"""A small network's folders as a release left them. To add those of a new release:

MOSAIC_PROGRAM=ITS_PROGRAM PYTHONPATH=scripts:python python3 tests/released/fixture.py tests/released/VERSION.tar.xz
"""

import hashlib
import io
import json
import struct
import sys
import tarfile
import time
from pathlib import Path

from local_network import running_network, wait_for
from mosaic_client import Client

DESCRIPTORS = 100
# Each group of images is removed or published at another stage, so that rows and tombstones lie in files and in logs.
IN_FILES, IN_LOG = range(70), range(70, 74)
REMOVED_IN_FILES, REMOVED_IN_LOG = (3, 40), (5, 71)


def noise(purpose, image, size):
    return hashlib.shake_128(f"{purpose} {image}".encode()).digest(size)


def thumbnail_of(image):
    return b"\xff\xd8\xff" + noise("thumbnail", image, 40)


def features_of(image, edited=False):
    """Two levels a dimension pack well. A third of the descriptors are alike, and make a list long enough for cells."""
    levels = bytearray(100 * (byte & 1) for byte in noise("descriptors", image, 128 * DESCRIPTORS))
    for start in range(0, len(levels), 3 * 128):
        levels[start : start + 64] = bytes(64)
    levels[0] += edited
    thumbnail = thumbnail_of(image)
    header = struct.pack("<4sIIIHHI", b"MOSF", 1, 640, 480, DESCRIPTORS, DESCRIPTORS, len(thumbnail))
    return header + levels + noise("keypoints", image, 6 * DESCRIPTORS) + thumbnail


def label_of(image):
    return {"name": f"picture {image}", "title": f"Nº {image}", "url": f"https://example.org/{image}", "rights": "CC0"}


def write(archive):
    with running_network(3, ["--split-at", 5000]) as network:
        client = Client(network.peers[0].url, network.peers[0].token)

        def change(published, removed):
            ids.extend(client.publish(features_of(image), **label_of(image)) for image in published)
            wait_for(lambda: client.status()["vocabulary"]["splits"] > 0, "a split")
            for image in removed:
                client.remove(ids[image])
            network.settle()
            # Clean-up, checkpoints and training show no state to wait for.
            time.sleep(20)

        ids = []
        change(IN_FILES, REMOVED_IN_FILES)
        change(IN_LOG, REMOVED_IN_LOG)
        facts = json.dumps({"ids": ids, "digest": client.status()["vocabulary"]["digest"]}).encode()
        for peer in network.peers:
            peer.kill()
            kinds = {file.suffix for file in peer.data.glob("store-*")}
            assert kinds == {".log", ".postings", ".cells", ".values"}, kinds

        with tarfile.open(archive, "w:xz", preset=9) as packed:
            for file in sorted(network.folder.iterdir()):
                if file.suffix != ".log":
                    packed.add(file, file.name)
            entry = tarfile.TarInfo("facts.json")
            entry.size = len(facts)
            packed.addfile(entry, io.BytesIO(facts))


if __name__ == "__main__":
    write(Path(sys.argv[1]))
