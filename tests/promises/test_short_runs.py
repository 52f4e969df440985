"""Frozen clocks, rolling upgrades and the orders of stewards, on real processes."""

import subprocess

import pytest

from .hosts import can_isolate
from .test_real_peers import CHECK


@pytest.fixture
def namespaces():
    if not can_isolate():
        pytest.skip("network namespaces need root, with the right to make them")


def expect_promises_kept(folder, *arguments):
    done = subprocess.run([CHECK, *arguments, "--dir", folder], capture_output=True, text=True)
    assert done.returncode == 0, f"The record and the logs are in {folder}\n{done.stdout}{done.stderr}"


@pytest.mark.takes_minutes(2)
def test_promises_hold_through_frozen_clocks(tmp_path, namespaces):
    faults = ["freeze_in_a_partition", "freeze_region"]
    expect_promises_kept(tmp_path / "run", "regions", "--peers", "12", "--rate", "20", "--faults", *faults)


@pytest.mark.takes_minutes(1.5)
def test_promises_hold_through_rolling_upgrades(tmp_path):
    faults = ["open_without_stragglers", "open_before_a_crash_of_all"]
    expect_promises_kept(tmp_path / "run", "upgrades", "--rate", "20", "--faults", *faults)


@pytest.mark.takes_minutes(1.5)
def test_promises_hold_through_an_expulsion_and_a_block(tmp_path, namespaces):
    expect_promises_kept(
        tmp_path / "run", "stewards", "--peers", "7", "--rate", "20", "--faults", "expel_unheard", "block"
    )
