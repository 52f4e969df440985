#!/usr/bin/env python3
"""Breaks one safety rule at a time in a scratch copy of the source, and requires some test to notice.

The TOML files beside this one hold a table for each mutation: its `rule`, and `edits` that each replace the one
occurrence of `find` in `file`. A mutation with `redundant` is expected to go unnoticed, for the reason given there.
"""

import argparse
import re
import shutil
import subprocess
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
SCRATCH = ROOT / "build-mutations"
TEST_PROGRAMS = [
    "scenario_tests",
    "dht_tests",
    "search_tests",
    "index_tests",
    "storage_tests",
    "members_tests",
    "app_tests",
    "transport_tests",
]
SECONDS_FOR_TEST = 300
TIMED_OUT = " (timed out)"


@dataclass(frozen=True)
class Mutation:
    name: str
    rule: str
    edits: list[dict[str, str]]
    redundant: str = ""

    def mutated_files(self, tree: Path) -> dict[Path, str]:
        texts: dict[Path, str] = {}
        for edit in self.edits:
            path = tree / edit["file"]
            text = texts.get(path) or path.read_text()
            if (count := text.count(edit["find"])) != 1:
                raise LookupError(f"{self.name}: {edit['file']} has {count} occurrences of {edit['find']!r}")
            texts[path] = text.replace(edit["find"], edit["replace"])
        return texts


@dataclass
class Test:
    program: str
    name: str
    seconds: float = 0  # How long it took without a mutation.

    def failure(self) -> str | None:
        started = time.monotonic()
        limit = ["timeout", "--verbose", str(SECONDS_FOR_TEST)]
        output = output_if_failed([*limit, self.program, f"--gtest_filter={self.name}"])
        self.seconds = self.seconds or time.monotonic() - started
        if output is None:
            return None
        # On a busy machine a sound test can run out of time too.
        return self.name + TIMED_OUT if "timeout: sending signal" in output else self.name


def load_mutations() -> list[Mutation]:
    files = sorted(HERE.glob("*.toml"))
    return [Mutation(name, **table) for file in files for name, table in tomllib.loads(file.read_text()).items()]


def copy_source() -> None:
    """Leaves unchanged files alone, so that a second run builds little."""
    listing = subprocess.check_output(["git", "ls-files", "-co", "--exclude-standard"], cwd=ROOT, text=True)
    names = {Path(name) for name in listing.splitlines() if (ROOT / name).is_file()}
    for name in names:
        target = SCRATCH / name
        if not target.exists() or target.read_bytes() != (ROOT / name).read_bytes():
            target.parent.mkdir(parents=True, exist_ok=True)
            shutil.copyfile(ROOT / name, target)
    for path in [*SCRATCH.glob("src/**/*"), *SCRATCH.glob("tests/**/*"), *SCRATCH.glob("cmake/**/*")]:
        if path.is_file() and path.relative_to(SCRATCH) not in names:
            path.unlink()
    configure = ["cmake", "--preset", "release", "-DCMAKE_CXX_FLAGS=-w"]
    subprocess.run(configure, cwd=SCRATCH, check=True, stdout=subprocess.DEVNULL)


def output_if_failed(command: list[str]) -> str | None:
    result = subprocess.run(
        command, cwd=SCRATCH, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace"
    )
    return result.stdout if result.returncode != 0 else None


def build(target: str, jobs: int) -> str:
    if errors := output_if_failed(["ninja", "-C", "build", f"-j{jobs}", target]):
        raise RuntimeError(f"{target} does not build:\n{errors}")
    return f"build/bin/{target}"


def list_tests(jobs: int) -> list[Test]:
    tests = []
    for target in TEST_PROGRAMS:
        program = build(target, jobs)
        listing = subprocess.check_output([program, "--gtest_list_tests"], cwd=SCRATCH, text=True)
        for suite, cases in re.findall(r"^(\S+\.)(?: .*)?\n((?:  .*\n)+)", listing, re.MULTILINE):
            tests += [Test(program, suite + case.split()[0]) for case in cases.splitlines()]
    return tests


def failing_test(tests: list[Test], jobs: int) -> str | None:
    """Runs the quickest first. They are those of a single rule, and notice most mutations."""
    for target in TEST_PROGRAMS:
        build(target, jobs)
    with ThreadPoolExecutor(jobs) as pool:
        failure = next(filter(None, pool.map(Test.failure, sorted(tests, key=lambda test: test.seconds))), None)
        pool.shutdown(cancel_futures=True)
    return failure


def failing_seed(seeds: int, jobs: int) -> str | None:
    command = [build("mosaic-simulate", jobs), f"--seeds=1..{seeds}", f"--jobs={jobs}", "--max-failures=1"]
    output = output_if_failed(command)
    return ", ".join(re.findall(r"(seed \d+) FAILED: (.*?)(?: at [\d.]+ s|\n)", output)[0]) if output else None


def find_failure(tests: list[Test], arguments: argparse.Namespace) -> str | None:
    test = None if arguments.only == "seeds" else failing_test(tests, arguments.jobs)
    return test or (None if arguments.only == "tests" else failing_seed(arguments.seeds, arguments.jobs))


def try_mutation(mutation: Mutation, tests: list[Test], arguments: argparse.Namespace) -> bool:
    mutated = mutation.mutated_files(SCRATCH)
    originals = {path: path.read_text() for path in mutated}
    try:
        for path, text in mutated.items():
            path.write_text(text)
        failure = find_failure(tests, arguments)
    except RuntimeError as error:
        print(f"{mutation.name:32} {error}", flush=True)
        return False
    finally:
        for path, text in originals.items():
            path.write_text(text)
    unnoticed = "unnoticed, as expected" if mutation.redundant else "UNNOTICED"
    print(f"{mutation.name:32} {failure or unnoticed}", flush=True)
    return bool(failure or mutation.redundant)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the mutations to try; by default all")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--seeds", type=int, default=200, help="seeds to run for a mutation that no test notices")
    parser.add_argument("--only", choices=["tests", "seeds"], help="use the named tests or the random seeds alone")
    parser.add_argument("--check", action="store_true", help="only check that every edit still applies")
    arguments = parser.parse_args()
    known = {mutation.name: mutation for mutation in load_mutations()}
    if unknown := set(arguments.names) - set(known):
        parser.error(f"no such mutation: {', '.join(sorted(unknown))}")
    mutations = [known[name] for name in arguments.names or known]
    stale = []
    for mutation in mutations:
        try:
            mutation.mutated_files(ROOT)
        except (LookupError, OSError) as error:
            stale.append(str(error))
    if stale or arguments.check:
        print("\n".join(stale) or f"all {len(mutations)} mutations apply")
        return 1 if stale else 0
    copy_source()
    tests = list_tests(arguments.jobs)
    if failure := find_failure(tests, arguments):
        print(f"{failure} fails without any mutation")
        return 1
    results = [try_mutation(mutation, tests, arguments) for mutation in mutations]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
