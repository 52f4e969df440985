"""The faults that merge two pasts, on real processes."""

import subprocess

import pytest

from .hosts import can_isolate
from .test_real_peers import CHECK


@pytest.mark.takes_minutes(2.5)
def test_promises_hold_through_a_fork_and_a_restore(tmp_path):
    folder, fork = tmp_path / "run", ["recover_beside_live_holders", "--partitions"] if can_isolate() else []
    command = [CHECK, "run", "--dir", folder, "--rate", "15", "--wide", "--faults", "online_restore", *fork]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0, f"The record and the logs are in {folder}\n{done.stdout}{done.stderr}"
