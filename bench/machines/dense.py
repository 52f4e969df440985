"""One machine's part in a trial at full density. It takes the options of `python3 -m machines` too.

The --faulted machines kill their own peers, so nobody has to apply faults.
"""

import argparse
import functools
import itertools
import sys
import time
from collections.abc import Callable, Collection
from dataclasses import replace
from pathlib import Path

from machines.dense_machine import DenseMachine, DenseOptions
from machines.dense_summary import COPIES, DenseSummary, lost_nothing
from machines.meetings import Judge, Report, Verdict
from machines.options import Options, parse_options, positive
from machines.spells import Part, Spell
from machines.trial import Abandoned, Trial, at_work, no_verdict, run_to_the_end, say

STEPS = ("found", "plant", "preload", "tidy", "recall", "main", "split", "restart", "check", "stop")
DEFAULTS = "--peers 10 --images-each 6700 --searches 4 --publishes 1 --removal-share 0 --churn 0 --hot-change 0"
DEFAULTS += " --rise-seconds 20 --main-seconds 80 --warm-up 2 --sample 100"
USUAL_HANDOVER_RATE = 400_000
# A shorter split would be over before its holders could be killed.
LEAST_SPLIT_S = 20
HOLDERS_LOST = 2


class DenseTrial(Trial):
    ORDER = STEPS

    def __init__(self, options: Options, dense: DenseOptions) -> None:
        super().__init__(options)
        self._dense = dense
        self._machine: DenseMachine = DenseMachine(options, dense)
        self._summary = DenseSummary(self._settings)

    def _found(self) -> None:
        self._step("room", lambda _: self._machine.check_room())
        super()._found()

    def _plant(self) -> None:
        if self._step("plant", self._plant_here, lambda reports: {"done": "images" in reports[0]})["done"]:
            self._step("recall-alone", lambda report: self._machine.measure_recall(report, [], of_synthetic=False))
            self._census("planted")

    def _plant_here(self, report: Report) -> None:
        if self._chair and self._dense.planted:
            self._machine.plant(report)

    def _preload(self) -> None:
        """It ends early, with fewer images, if a machine fails or the next stage would take too long."""
        dense, began, loaded = self._dense, time.monotonic(), 0

        def judge(stages_done: int, reports: dict[int, Report]) -> Verdict:
            next_ends_after = (time.monotonic() - began) * (stages_done + 1) / stages_done
            return {"whole": at_work(reports) == self._present, "late": next_ends_after > dense.preload_seconds}

        ends = [self._options.images_each * stage // dense.stages for stage in range(dense.stages + 1)]
        for stage, (first, end) in enumerate(itertools.pairwise(ends), start=1):
            name = f"load{stage}"
            work = functools.partial(self._machine.preload_stage, name=name, first_each=first, end_each=end)
            verdict = self._step(name, work, functools.partial(judge, stage))
            loaded = end if verdict["whole"] else loaded
            if verdict["late"] or not verdict["whole"]:
                break
        if not loaded:
            raise Abandoned("nothing was preloaded")
        say(f"the preload has {loaded} images a peer")
        self._machine.count_on(loaded)

    def _tidy(self) -> None:
        self._spell(self._steady("untidy", 1, 1))
        self._live_step("tidy", self._machine.rest)

    def _recall(self) -> None:
        self._step("recall", lambda report: self._machine.measure_recall(report, self._present, of_synthetic=True))

    def _main(self) -> None:
        self._census("loaded")
        super()._main()
        self._live_step("repair", self._machine.rest)
        self._census("repaired")

    def _split(self) -> None:
        """Only an option can make a word split, so the peers start again first."""
        longest = self._census("before-split", lambda reports: {"longest": reports[0].get("longest")})["longest"]
        if not longest or len(longest["holders"]) < COPIES:
            return say("the longest list is unknown or lacks a holder, so it is not split")
        rate = min(USUAL_HANDOVER_RATE, longest["postings"] // LEAST_SPLIT_S)
        options = ("--split-at", longest["postings"], "--handover-rate", rate)
        self._live_step("stop-for-split", lambda _: self._machine.stop())
        self._live_step("start-for-split", lambda report: self._machine.start_again(report, self._next_at, *options))
        spell = Spell("splitting", (Part("splitting", 2 * self._options.rise_seconds),), 1, 1, timeline_step_s=5)
        victims = longest["holders"][:HOLDERS_LOST]
        self._live_step(
            spell.name, lambda report: self._machine.run_split(report, spell, self._next_at, longest["word"], victims)
        )
        self._live_step("repair-after-split", self._machine.rest)

    def _restart(self) -> None:
        self._census("before-restart")
        self._live_step("stop-for-restart", lambda _: self._machine.stop_and_forget())
        self._live_step("restart", lambda report: self._machine.start_again(report, self._next_at))
        self._spell(replace(self._steady("cold", 1, 1), warm_up=0))

    def _check(self) -> None:
        verdict = self._live_step(
            "check", self._machine.check, lambda reports: {"passed": self._summary.check_passed(reports)}
        )
        self._live_step("last-rest", self._machine.rest)
        is_whole = self._census("end", lambda _: {"whole": lost_nothing(self._steps())})["whole"]
        self._all_right &= verdict["passed"] and is_whole

    def _census(self, name: str, judge: Judge = no_verdict) -> Verdict:
        return self._live_step(f"census-{name}", self._machine.take_census, judge)

    def _live_step(self, name: str, work: Callable[[Report], None], judge: Judge = no_verdict) -> Verdict:
        return self._step(name, lambda report: None if self._machine.is_lost else work(report), judge)

    def _are_enough(self, reports: dict[int, Report], may_be_lost: Collection[int]) -> bool:
        """A large collection is dear, so once it is loaded, failures are only reported."""
        if "load1" in self._own_reports:
            return len(reports) == len(self._present) or super()._are_enough(reports, may_be_lost)
        return super()._are_enough(reports, may_be_lost)


def make_trial() -> DenseTrial:
    parser = argparse.ArgumentParser(
        prog="python3 -m machines.dense",
        description=f"{__doc__} The defaults that differ are {DEFAULTS}",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
        allow_abbrev=False,
    )
    add = parser.add_argument
    add("--steps", type=lambda text: text.split(","), default=",".join(STEPS), help="which run in that order")
    add("--planted", type=Path, help="a copy set of photographs, at machine 0")
    add("--stages", type=positive, default=4, help="of the preload, which are counted apart")
    add("--preload-seconds", type=float, default=600, help="no stage begins that would end later")
    add("--entries", type=positive, default=2, help="peers of each machine that take its part of the preload")
    add("--concurrency", type=positive, default=200, help="publishes in flight from each machine")
    add("--queries", type=positive, default=4000, help="synthetic ones of each kind, for recall")
    given, others = parser.parse_known_args()
    own = vars(given)
    steps = own.pop("steps")
    options = replace(parse_options([*DEFAULTS.split(), *others]), steps=steps)
    if not set(steps) <= set(STEPS):
        parser.error(f"--steps takes some of {','.join(STEPS)}")
    if options.index == 0 and given.planted and not (given.planted / "collection").is_file():
        parser.error(f"{given.planted} is no copy set")
    if options.removal_share:
        parser.error("--removal-share must be 0, since the last step counts the postings")
    return DenseTrial(options, DenseOptions(**own))


if __name__ == "__main__":
    sys.exit(run_to_the_end(make_trial))
