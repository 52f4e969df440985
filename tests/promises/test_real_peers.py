"""The short check on real processes. README.md has the long one."""

import subprocess
from dataclasses import replace
from pathlib import Path

import pytest

from .checks import judge
from .hosts import can_isolate
from .record import NOT_SENT, read_record
from .runs import RECORD_FILE

CHECK = Path(__file__).with_name("check")
# They share one run.
pytestmark = pytest.mark.xdist_group("promises")


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    folder = tmp_path_factory.mktemp("promises") / "run"
    faults = ["kill_two", "pause", "old_folders", "empty_folders", "damaged_files", "kill_all", "join_and_leave"]
    options = ["--faults", *faults, *(["partition", "--partitions"] if can_isolate() else [])]
    done = subprocess.run([CHECK, "run", "--dir", folder, "--rate", "40", *options], capture_output=True, text=True)
    return folder, done


@pytest.fixture(scope="module")
def record(run):
    return read_record(run[0] / RECORD_FILE)


@pytest.mark.takes_minutes(4.5)
def test_promises_hold_through_crashes_pauses_and_bad_disks(run, record):
    folder, done = run
    assert done.returncode == 0, f"The record and the logs are in {folder}\n{done.stdout}{done.stderr}"
    assert any(call.status == NOT_SENT and call.kind == "search" for call in record.calls), "no search met a dead peer"


def test_the_partition_was_real(record):
    if not can_isolate():
        pytest.skip("network namespaces need root, with the right to make them")
    (cut,) = record.events_of("outnumbered")
    during = [call for call in record.calls_of("search") if cut.start < call.start < cut.end]
    unhurried = [call for call in during if call.peer in cut.what.split() and "deadline_ms" not in call.request]
    assert any(call.status == 503 or (call.status == 200 and call.answer["partial"]) for call in unhurried)


@pytest.mark.parametrize(
    ("kind", "change", "check"),
    [
        ("search", {"results": []}, "identical_is_top"),
        ("search", {"results": []}, "found_through_postings"),
        ("audit", {"min_copies": 2}, "saved_on_three"),
    ],
)
def test_a_real_record_fails_once_its_answers_are_falsified(record, kind, change, check):
    calls = [replace(c, answer=c.answer | change) if (c.kind, c.status) == (kind, 200) else c for c in record.calls]
    assert any(verdict.fault for verdict in judge(replace(record, calls=calls))[check])
