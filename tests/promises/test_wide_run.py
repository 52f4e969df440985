"""The two quickest faults of `--wide`, on real processes."""

import subprocess

import pytest

from .record import read_record
from .runs import RECORD_FILE
from .test_real_peers import CHECK


@pytest.mark.takes_minutes(1.5)
def test_promises_hold_through_racing_edits_and_abandoned_writes(tmp_path):
    folder, faults = tmp_path / "run", ["abandoned_writes", "distant_client"]
    command = [CHECK, "run", "--dir", folder, "--rate", "15", "--wide", "--faults", *faults]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0, f"The record and the logs are in {folder}\n{done.stdout}{done.stderr}"
    given_up = [call for call in read_record(folder / RECORD_FILE).calls if call.hung_up]
    ways = {(call.kind, bool(call.not_after)) for call in given_up}
    assert ways == {(kind, limit) for kind in ("publish", "edit", "remove") for limit in (False, True)}
