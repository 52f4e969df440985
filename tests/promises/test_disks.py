"""The faults of disks are real. Each test runs its steps in a process with its own mounts."""

import subprocess
import sys
from pathlib import Path

import pytest

from .hosts import ISOLATE, can_isolate

PRELUDE = """
import errno, os, sys, threading
from pathlib import Path
from promises.disks import Disk

disk = Disk(Path(sys.argv[1]))
kept = disk.folder / "kept"

def save(path):
    with path.open("wb") as file:
        file.write(b"x" * 100_000)
        file.flush()
        os.fsync(file)
"""

STEPS = {
    "a power cut keeps only what was synced": """
save(kept)
with kept.open("ab") as file:
    file.write(b"y" * 100_000)
disk.cut_power()
assert kept.read_bytes() == b"x" * 100_000
""",
    "a full disk refuses writes until the end": """
with disk.full():
    try:
        save(kept)
        sys.exit("there was room")
    except OSError as error:
        assert error.errno == errno.ENOSPC
save(kept)
""",
    "a stalled disk holds writes until the end": """
writer = threading.Thread(target=save, args=[kept])
with disk.stalled():
    writer.start()
    writer.join(0.2)
    assert not kept.exists()
writer.join()
assert kept.exists()
""",
}


@pytest.mark.parametrize("steps", STEPS.values(), ids=STEPS)
def test_disk(steps, tmp_path):
    if not (can_isolate() and Path("/dev/loop-control").exists()):
        pytest.skip("disks need root, namespaces and loop devices")
    command = [*ISOLATE, sys.executable, "-c", PRELUDE + steps, tmp_path / "disk"]
    subprocess.run(command, cwd=Path(__file__).parent.parent, check=True)
