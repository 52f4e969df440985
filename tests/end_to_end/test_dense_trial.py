"""The trial at full density: its quick steps on loopback, and the count by which it says that nothing was lost."""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from machines.dense_summary import lost_nothing
from test_cluster import free_ports

from local_network import REPOSITORY, mosaic


def test_four_machines_load_restart_and_count_their_postings(tmp_path):
    base = free_ports(12)
    (tmp_path / "hosts").write_text("".join(f"127.0.0.1:{base + 1 + 3 * i}\n" for i in range(4)))
    (tmp_path / "secret").write_text(os.urandom(16).hex())
    mosaic("load", "seed", tmp_path / "seed", "--images", 12, "--split-at", 2000)
    mosaic("load", "export", tmp_path / "planted", "--images", 5, "--seed", 2)
    options = "--hosts hosts --secret-file secret --seed-file seed --planted planted --out out --peers 1"
    options += " --images-each 4 --stages 2 --queries 8 --sample 2 --rise-seconds 1 --patience 600"
    options += " --steps found,plant,preload,recall,restart,check,stop"

    def run(index):
        command = [sys.executable, "-m", "machines.dense", *f"--index {index} --dir m{index} {options}".split()]
        paths = {"PYTHONPATH": f"{REPOSITORY}/scripts:{REPOSITORY}/bench"}
        return subprocess.run(command, cwd=tmp_path, env=os.environ | paths, capture_output=True, text=True)

    with ThreadPoolExecutor() as pool:
        ends = list(pool.map(run, range(4)))
    assert [end.returncode for end in ends] == [0] * 4, ends
    summary = (tmp_path / "out/summary.txt").read_text()
    for finding in ("load2: 8 images", "photographs at full size", "easy 8/8", "restart with nothing", "copies: pass"):
        assert finding in summary


@pytest.mark.parametrize(
    ("listed", "stored", "is_whole"),
    [(3650, 14600, True), (3950, 15800, True), (3649, 14600, False), (3951, 15804, False), (3650, 14599, False)],
)
def test_postings_must_be_neither_lost_nor_doubled_and_have_four_copies(listed, stored, is_whole):
    steps = {
        "start": {0: {}},
        "census-planted": {0: {"postings": 50}},
        "load1": {0: {"images": 10}},
        "main": {0: {"published": [2, 3]}},
        "census-end": {0: {"postings": listed, "peers": {"address": {"postings_stored": stored}}}},
    }
    assert lost_nothing(steps) == is_whole
