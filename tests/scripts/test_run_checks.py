"""The verdict of `make test` misses no kind of failure."""

import sys

import pytest

import run_checks
from run_checks import Group, Stage

NO_NAMESPACES = '<skipped message="network namespaces need root, with the right to make them"/>'


@pytest.mark.parametrize(
    ("outcome", "needs_privileges", "passes"),
    [
        ("", True, True),
        ('<skipped message="an open bug"/>', True, True),
        ("<failure>assert 1 == 2</failure>", False, False),
        ("<error>no fixture</error>", False, False),
        (NO_NAMESPACES, False, True),
        (NO_NAMESPACES, True, False),
        ("<skipped/><system-out>this needs root, mkfs.ext4 and a loop device</system-out>", True, False),
    ],
)
def test_what_failed_is_named_last(tmp_path, capsys, outcome, needs_privileges, passes):
    (tmp_path / "peers.xml").write_text(f'<suite><testcase classname="disks" name="full">{outcome}</testcase></suite>')
    assert run_checks.report(tmp_path, [], needs_privileges) == passes
    assert (capsys.readouterr().out.splitlines()[-2] == "FAILED: disks full") != passes


def test_a_stage_that_leaves_no_results_fails_and_the_next_still_runs(tmp_path, monkeypatch, capsys):
    monkeypatch.setattr(run_checks, "RESULTS", tmp_path)
    stages = [Stage("broken", [sys.executable, "-c", "exit('no such header')"]), Stage("sound", ["true"])]
    failed = run_checks.failed_stages([Group(1, stages)], [min(run_checks.os.sched_getaffinity(0))])
    assert failed == ["broken"]
    assert not run_checks.report(tmp_path, failed, needs_privileges=False)
    printed = capsys.readouterr().out
    assert "sound: passed" in printed and "no such header" in printed
