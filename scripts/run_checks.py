"""Runs the suites of tests side by side, each on cores of its own, and keeps what they leave in build/results.

A peer refuses work once it has waited 15 ms for a core. So real peers never share cores with the compiler or the
simulator, and those whose tests allow no refusal have the emptiest ones. See journal/quick-checks.md.
"""

import argparse
import math
import os
import re
import shutil
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import accumulate, pairwise
from pathlib import Path
from xml.etree import ElementTree

ROOT = Path(__file__).resolve().parent.parent
RESULTS = ROOT / "build/results"
# With fewer, the groups take turns on all of them.
CORES_TO_SHARE_OUT = 16
LACKS_PRIVILEGES = re.compile(r"needs? (root|to mount)")
SHOWN_CHARACTERS = 3000


@dataclass(frozen=True)
class Stage:
    name: str
    # Words, in which {jobs} and {junit} are filled in.
    command: list[str]
    jobs_per_core: float = 1


@dataclass(frozen=True)
class Group:
    """Stages that follow each other on one share of the cores."""

    weight: int
    stages: list[Stage]


def pytest_stage(name: str, jobs_per_core: float, marks: str, folders: list[str]) -> Stage:
    options = ["-q", "--dist=loadgroup", "--numprocesses={jobs}", "--junitxml={junit}", f"--peer-logs={RESULTS}/peers"]
    return Stage(name, [sys.executable, "-m", "pytest", *options, "-m", marks, *folders], jobs_per_core)


def groups_for(also: list[str]) -> list[Group]:
    computing = [
        Stage("build", ["ninja", "-C", "build", "-j{jobs}"]),
        Stage("simulated", ["ctest", "--test-dir", "build", "-j{jobs}", "--output-junit", "{junit}"]),
    ]
    prompt = [
        pytest_stage("prompt-peers", 1, "needs_prompt_cores", ["tests"]),
        pytest_stage("bulk-loads", 1, "fills_its_cores", ["tests"]),
    ]
    ordinary = [pytest_stage("peers", 2 / 3, "not needs_prompt_cores and not fills_its_cores", ["tests"])]
    if "system" not in also:
        return [Group(9, computing), Group(15, prompt + ordinary)]
    # Outside tests/system the stages use the same ports. The system tests keep `peers` back until the others are over.
    prompt.append(pytest_stage("prompt-system", 1 / 2, "needs_prompt_cores", ["tests/system"]))
    ordinary.insert(0, pytest_stage("waiting-system", 2, "not needs_prompt_cores", ["tests/system"]))
    return [Group(9, computing), Group(8, prompt), Group(15, ordinary)]


def run(stage: Stage, cores: list[int]) -> bool:
    jobs = math.ceil(stage.jobs_per_core * len(cores))
    command = [word.format(jobs=jobs, junit=RESULTS / f"{stage.name}.xml") for word in stage.command]
    began = time.monotonic()
    print(f"{stage.name}: started on {len(cores)} cores", flush=True)
    with (RESULTS / f"{stage.name}.txt").open("w") as output:
        pinned = ["taskset", "--cpu-list", ",".join(map(str, cores)), *command]
        passed = subprocess.run(pinned, cwd=ROOT, stdout=output, stderr=output).returncode == 0
    print(f"{stage.name}: {'passed' if passed else 'FAILED'} after {time.monotonic() - began:.0f} s", flush=True)
    return passed


def failed_stages(groups: list[Group], cores: list[int]) -> list[str]:
    def run_group(group: Group, share: list[int]) -> list[str]:
        return [stage.name for stage in group.stages if not run(stage, share)]

    if len(cores) < CORES_TO_SHARE_OUT:
        return [name for group in groups for name in run_group(group, cores)]
    weights = list(accumulate((group.weight for group in groups), initial=0))
    shares = [cores[first:end] for first, end in pairwise(weight * len(cores) // weights[-1] for weight in weights)]
    with ThreadPoolExecutor(len(groups)) as threads:
        return [name for names in threads.map(run_group, groups, shares) for name in names]


def verdicts(results: Path, needs_privileges: bool) -> Iterator[tuple[str, str, str]]:
    """Each test's name, whether it passed, failed or was skipped, and what it said."""
    for file in sorted(results.glob("*.xml")):
        for case in ElementTree.parse(file).iter("testcase"):
            name = " ".join(dict.fromkeys([case.get("classname", ""), case.get("name", "")]))
            said = "\n".join(part.text or part.get("message") or "" for part in case)
            kinds = {part.tag for part in case}
            lacked_privileges = "skipped" in kinds and LACKS_PRIVILEGES.search(said)
            if kinds & {"failure", "error"} or (lacked_privileges and needs_privileges):
                yield name, "failed", said
            else:
                yield name, "skipped" if "skipped" in kinds else "passed", said


def report(results: Path, stages_that_failed: list[str], needs_privileges: bool) -> bool:
    """Prints what failed, with the names last. Returns whether nothing did."""
    tests = list(verdicts(results, needs_privileges))
    failures = [
        (f"the stage {name}", (results / f"{name}.txt").read_text(errors="replace")) for name in stages_that_failed
    ]
    failures += [(name, said) for name, verdict, said in tests if verdict == "failed"]
    for name, said in failures:
        print(f"\n===== {name}\n{said[-SHOWN_CHARACTERS:]}")
    print(f"\nThe whole output and the peers' logs are in {results}")
    for name, _ in failures:
        print("FAILED:", name)
    counts = Counter(verdict for _, verdict, _ in tests)
    print(f"{counts['passed']} passed, {counts['failed']} failed, {counts['skipped']} skipped")
    return not failures


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--also", nargs="*", choices=["system", "lint"], default=[], help="system tests need root")
    also = parser.parse_args().also
    shutil.rmtree(RESULTS, ignore_errors=True)
    RESULTS.mkdir(parents=True)
    cores = sorted(os.sched_getaffinity(0))
    failed = failed_stages(groups_for(also), cores)
    if "lint" in also:
        failed += failed_stages([Group(1, [Stage("lint", ["make", "lint", "JOBS={jobs}"])])], cores)
    return 0 if report(RESULTS, failed, needs_privileges="system" in also) else 1


if __name__ == "__main__":
    sys.exit(main())
