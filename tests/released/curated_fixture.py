"""A network with orders, notes and a sync's removal, and its backup, as a release left them. To add a release's:

MOSAIC_PROGRAM=ITS_PROGRAM PYTHONPATH=scripts:python python3 tests/released/curated_fixture.py \
  tests/released/curated/VERSION.tar.xz
"""

import json
import subprocess
import sys
import tarfile
from pathlib import Path

from fixture import features_of, noise

from local_network import running_network
from mosaic_client import Client

NOTE = {"key": "scan.tif", "value": "QjEy"}


def draw(path, quality):
    """The picture follows from the file's name."""
    blots = path.with_suffix(".pgm")
    blots.write_bytes(b"P5 40 30 255 " + noise("blots", path.name, 40 * 30))
    subprocess.run(["vips", "resize", blots, f"{path}[Q={quality}]", "8"], check=True)
    blots.unlink()


def write(archive):
    with running_network(3) as network:
        peer, scans = network.peers[0], network.folder / "scans"
        scans.mkdir()
        for name in ("kept.jpg", "removed.jpg"):
            draw(scans / name, 80)
        peer.run("publish", scans, "--rights", "CC0")
        peer.run("remove", "--name", "removed.jpg")
        assert (
            peer.request("PUT", "/v1/notes", json.dumps({"notes": [{"kind": "shelf", **NOTE}]}).encode()).status == 200
        )
        peer.run("backup", network.folder / "backup")
        blocked = Client(peer.url, peer.token).publish(features_of(0), name="blocked")
        peer.run("block", "--image", blocked, "--reason", "a test", "--steward-key", network.folder / "steward.key")
        network.settle()
        network.cluster("down")
        with tarfile.open(archive, "w:xz", preset=9) as packed:
            for file in sorted(network.folder.iterdir()):
                if file.suffix != ".log":
                    packed.add(file, file.name)


if __name__ == "__main__":
    write(Path(sys.argv[1]))
