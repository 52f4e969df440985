"""P3, R10: a broken-off download is refused, and does not take the sound picture's place."""

import subprocess
from pathlib import Path

import pytest

from .pictures import detailed, save


def sync_after_a_broken_download(site, ending):
    peer, *_ = site.found(3)
    file = Path(f"folder/a.{ending}")
    file.parent.mkdir()
    subprocess.run(["vips", "copy", save("a.png", detailed(1, (640, 480))), file], check=True)
    peer.must("publish", "folder")
    (sound,) = peer.catalogue()
    whole = file.read_bytes()
    kept = len(whole) * 3 // 10
    file.write_bytes(whole[:kept] + bytes(len(whole) - kept))
    peer.run("publish", "folder", "--replace")
    return peer.has(sound["id"])


@pytest.mark.parametrize("ending", ["heic", "avif"])
def test_a_file_whose_last_70_percent_are_zeros_removes_nothing(site, ending):
    assert sync_after_a_broken_download(site, ending)
