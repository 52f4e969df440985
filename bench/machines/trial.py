"""The order of the steps, and what machine 0 decides between them."""

import functools
import gzip
import itertools
import json
import signal
import time
from collections.abc import Callable, Collection

from local_network import CommandFailed
from machines.digests import added
from machines.machine import Machine
from machines.meetings import Chair, Judge, LostTouch, Meetings, Member, Report, Verdict, password_from
from machines.options import STEPS, Options
from machines.programs import StepFailed, Stopped, raise_stopped
from machines.repairs import RepairWatch
from machines.spells import FLOOD, FLOORS, RISE, Part, Spell
from machines.summary import Summary, wrong_answers

# Of the hosts. With fewer, the figures would be of another network or another load.
LEAST_SHARE_AT_WORK = 0.9
STEPS_THAT_MAY_FAIL = (*FLOORS, "main", "overload", "rested", "check", "end")
# After a flood, requests must succeed again within this time.
CALMING_S = 5
# Of the peers. Once so many have the seed, the others get only the usual patience.
SEED_NEARLY_EVERYWHERE = 0.99
SEED_SURVEY_PAUSE_S = 1
# For a verdict to reach every machine, and for its generators to start.
NOTICE_S = 1
NOTICE_S_A_MACHINE = 0.006


class Abandoned(Exception):
    pass


def say(text: str) -> None:
    print(f"{time.time():.0f} {text}", flush=True)


def no_verdict(_: dict[int, Report]) -> Verdict:
    return {}


def at_work(reports: dict[int, Report]) -> list[int]:
    return sorted(machine for machine, report in reports.items() if "error" not in report)


class SeedJudge:
    """The seed is everywhere when every running peer has had the same vocabulary in two surveys running."""

    def __init__(self, options: Options) -> None:
        self._options = options
        self._began = time.monotonic()
        self._last_lacking = self._began
        self._last_digest = ""

    def __call__(self, reports: dict[int, Report]) -> Verdict:
        now, peers = time.monotonic(), sum(report.get("peers", 0) for report in reports.values())
        vocabularies = added(report.get("settled", {}) for report in reports.values())
        digest, settled = (vocabularies.most_common(1) or [("", 0)])[0]
        if digest != self._last_digest or settled <= SEED_NEARLY_EVERYWHERE * peers:
            self._last_lacking = now
        self._last_digest = digest
        nearly_for_s = now - self._last_lacking
        words = max(report.get("words", 0) for report in reports.values())
        return {
            "everywhere": nearly_for_s > (0 if settled == peers else self._options.patience),
            "too_late": nearly_for_s == 0 and now - self._began > self._options.founding_patience,
            "seed": {"words": words, "settled": settled, "peers": peers, "seconds": now - self._began},
        }


class Trial:
    ORDER: tuple[str, ...] = STEPS

    def __init__(self, options: Options) -> None:
        self._options = options
        self._machine = Machine(options)
        self._machines = len(options.hosts)
        self._settings = {name: getattr(options, name) for name in ("faulted", "p99_target", "healthy_share")}
        self._settings["machines"] = self._machines
        self._summary = Summary(self._settings)
        self._own_reports: dict[str, Report] = {}
        self._seed = options.seed_file
        self._share = options.share
        self._present: list[int] = []
        self._next_at = 0.0
        self._all_right = True
        options.out.mkdir(parents=True, exist_ok=True)

        address = (options.hosts[0].name, options.hosts[0].base_port - 1)
        password = password_from(options.secret_file.read_bytes())
        self._chair = Chair(address, password, self._machines, options.patience) if options.index == 0 else None
        self._meetings: Meetings = self._chair or Member(address, password, options.index, 2 * options.patience)

    def run(self) -> bool:
        """Returns whether no answer was wrong, and the last check passed."""
        steps = self._options.steps
        try:
            if self._chair and "found" in steps and not self._seed:
                self._seed = self._machine.train_seed()
            self._present = self._step("start", lambda _: None, lambda reports: {"present": at_work(reports)})[
                "present"
            ]
            for step in self.ORDER[:-1]:
                if step in steps:
                    getattr(self, f"_{step}")()
            # For the reports that came too late for their own meetings.
            self._step("end", lambda _: None, may_be_lost=self._options.faulted)
            if self._chair:
                print(self._summary.text(self._steps()), flush=True)
            return self._all_right
        finally:
            self._meetings.close()
            if "stop" in steps:
                self._machine.stop()

    def _floor(self) -> None:
        # Each meeting waits for all, since a machine that is late would count as lost datagrams at the others.
        for name, traffic in FLOORS.items():
            self._step(name, functools.partial(self._machine.measure_floor, traffic, self._present, self._next_at))

    def _found(self) -> None:
        def found(report: Report) -> None:
            self._machine.found(report, self._present)
            if self._chair and self._seed:
                self._machine.import_seed(self._seed)

        self._step("found", found)
        judge = SeedJudge(self._options)
        for survey in itertools.count():
            time.sleep(SEED_SURVEY_PAUSE_S)
            verdict = self._step(f"survey-{survey}", self._machine.survey_vocabularies, judge)
            self._own_reports["seed"] = verdict["seed"]
            say("seed: {words} words, at {settled} of {peers} peers".format(**verdict["seed"]))
            if verdict["everywhere"]:
                return
            if verdict["too_late"]:
                raise Abandoned("the seed did not get everywhere")

    def _preload(self) -> None:
        own, machines = self._options.index, self._machines
        done = self._step(
            "preload",
            lambda report: self._machine.preload(report, [(own, machines)]),
            lambda reports: {"machines": at_work(reports)},
        )["machines"]
        # Searches count on every preloaded image, so those who finished share out the others' parts.
        if missing := sorted(set(range(machines)) - set(done)):
            shards = [(part + machines * done.index(own), machines * len(done)) for part in missing if own in done]
            verdict = self._step(
                "preload-rest",
                lambda report: self._machine.preload(report, shards),
                lambda reports: {"whole": set(done) <= set(at_work(reports))},
            )
            if not verdict["whole"]:
                raise Abandoned("the preload is not whole")

    def _idle(self) -> None:
        self._spell(Spell("idle", (Part("idle", self._options.idle_seconds),), 0, 0, self._options.warm_up))

    def _rise(self) -> None:
        self._share = 0
        for name, share in RISE.items():
            if not self._spell(self._steady(name, share, share)):
                say(f"the rise ends here; the highest load carried is {self._share:g} of the whole")
                return self._recover()
            self._share = share

    def _recover(self) -> None:
        """Later spells would otherwise measure what the overload has left behind."""
        options, share = self._options, self._share
        if share:
            self._step("rest", lambda _: time.sleep(options.idle_seconds))
            if not self._spell(self._steady("again", share, share)):
                say("the network has not recovered, so it gets no more load")
                self._share = 0

    def _searches(self) -> None:
        if self._share:
            self._spell(self._steady("searches", self._share, 0))

    def _sudden(self) -> None:
        """Each load begins after a rest, and counts from its first second."""
        options = self._options
        for number, share in enumerate(options.sudden_shares, start=1):
            part = Part(f"sudden{number}", options.rise_seconds)
            self._spell(Spell(part.name, (part,), share, share, rest_s=options.rest_seconds, timeline_step_s=5))

    def _main(self) -> None:
        options, share = self._options, self._share
        if not share:
            return
        half = options.main_seconds // 2
        halves = (Part("calm", half), Part("faulty", half))
        spell = Spell(
            "main", halves, share, share, options.warm_up, options.hot_change, options.churn, timeline_step_s=10
        )
        faults_from = self._next_at + spell.lead_s + spell.edges[1]
        say(
            f"main spell: calm from {faults_from - half:.0f}, faulty from {faults_from:.0f} to {faults_from + half:.0f}"
        )

        def run_and_watch(report: Report) -> None:
            if not self._chair:
                return self._machine.run_spell(report, spell, self._next_at)
            with RepairWatch(self._machine.network, faults_from) as watch:
                try:
                    self._machine.run_spell(report, spell, self._next_at)
                    watch.await_repair(options.patience)
                finally:
                    report["repairs"] = watch.findings()

        self._step("main", run_and_watch, may_be_lost=options.faulted, is_hasty=True)

    def _overload(self) -> None:
        options, share = self._options, self._share
        if not share:
            return
        parts = (
            Part("before", options.overload_seconds),
            Part(FLOOD, options.overload_seconds, flood=(options.overload - 1) * share),
            Part("calming", min(CALMING_S, options.overload_seconds)),
            Part("after", options.rise_seconds),
        )
        self._spell(Spell("overload", parts, share, share, options.warm_up, timeline_step_s=2), options.faulted)
        rested = Part("rested", options.idle_seconds)
        self._spell(Spell("rested", (rested,), 0, 0, rest_s=options.rest_seconds), options.faulted)

    def _check(self) -> None:
        verdict = self._step(
            "check",
            self._machine.check,
            lambda reports: {"passed": self._summary.check_passed(reports)},
            may_be_lost=self._options.faulted,
        )
        self._all_right &= verdict["passed"]

    def _steady(self, name: str, search_share: float, publish_share: float) -> Spell:
        options = self._options
        return Spell(name, (Part(name, options.rise_seconds),), search_share, publish_share, options.warm_up)

    def _spell(self, spell: Spell, may_be_lost: Collection[int] = ()) -> bool:
        """Returns whether the network carried it."""
        verdict = self._step(
            spell.name,
            lambda report: self._machine.run_spell(report, spell, self._next_at),
            lambda _: {"carried": self._summary.was_carried(spell.name)},
            may_be_lost,
            is_hasty=True,
        )
        return bool(verdict["carried"])

    def _step(
        self,
        name: str,
        work: Callable[[Report], None],
        judge: Judge = no_verdict,
        may_be_lost: Collection[int] = (),
        is_hasty: bool = False,
    ) -> Verdict:
        """Does this machine's part, and returns when the others have done theirs. Its failure is only reported.

        A hasty step goes on without the slowest machines, whose reports count once they come.
        """
        report: Report = {}
        is_kept = not name.startswith(("survey", "end"))
        if is_kept:
            say(name)
            self._own_reports[name] = report
        try:
            work(report)
        except (StepFailed, CommandFailed, OSError) as failure:
            report["error"] = str(failure)
            say(f"{name} failed here: {failure}")
        finally:
            self._save_own_reports()
        verdict = self._meetings.meet(
            name,
            report,
            lambda got: self._decide(name, got, judge, may_be_lost),
            may_be_lost,
            lambda got: is_hasty and self._are_enough(got, may_be_lost),
        )
        if not verdict["enough"]:
            raise Abandoned(f"too few machines did their part of `{name}`; machine 0's summary has the reasons")
        self._next_at = verdict["next_at"]
        self._all_right &= verdict["wrong"] == 0
        return verdict

    def _are_enough(self, reports: dict[int, Report], may_be_lost: Collection[int]) -> bool:
        return len({*at_work(reports), *may_be_lost}) >= LEAST_SHARE_AT_WORK * self._machines

    def _decide(self, name: str, reports: dict[int, Report], judge: Judge, may_be_lost: Collection[int]) -> Verdict:
        steps = self._steps()
        self._summary.update(steps)
        self._summary.write(self._options.out, steps)
        # Only machine 0 can import the seed.
        enough = self._are_enough(reports, may_be_lost) and (name != "found" or 0 in at_work(reports))
        return judge(reports) | {
            "enough": enough or name in STEPS_THAT_MAY_FAIL,
            "wrong": wrong_answers(steps),
            "next_at": time.time() + NOTICE_S + NOTICE_S_A_MACHINE * self._machines,
        }

    def _steps(self) -> dict[str, dict[int, Report]]:
        steps = self._chair.reports() if self._chair else {}
        return steps | ({"seed": {0: self._own_reports["seed"]}} if "seed" in self._own_reports else {})

    def _save_own_reports(self) -> None:
        record = {"index": self._options.index, "settings": self._settings, "steps": self._own_reports}
        file = self._options.out / f"machine-{self._options.index}.json.gz"
        unfinished = file.with_suffix(".new")
        unfinished.write_bytes(gzip.compress(json.dumps(record).encode()))
        unfinished.replace(file)


def run_to_the_end(make_trial: Callable[[], Trial]) -> int:
    """Returns the exit code."""
    signal.signal(signal.SIGTERM, raise_stopped)
    signal.signal(signal.SIGINT, raise_stopped)
    try:
        return 0 if make_trial().run() else 1
    except (Abandoned, LostTouch, StepFailed, Stopped) as ending:
        say(f"ended early: {ending}")
        return 2
