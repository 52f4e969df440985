"""A trial's figures beside their targets.

Machine 0 keeps the summary up to date. If it was lost or the trial was stopped, collect the machines' files and run
PYTHONPATH=scripts:bench python3 -m machines.summary FOLDER
"""

import argparse
import gzip
import json
import math
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from machines import figures
from machines.digests import Digest, added
from machines.figures import Figures
from machines.meetings import Report
from machines.spells import FLOOD, FLOORS, RISE
from machines.time_table import Limit, time_table

# Faulted machines count in no figure from the main spell on.
FROM_THE_FAULTS_ON = ("main", "overload", "rested")
# Smaller networks are to be even. In larger ones a load is a problem only when it hurts.
LARGE_FROM_PEERS = 1000
MOST_REPAIR_S = 60
PROBLEMS_SHOWN = 12


@dataclass(frozen=True)
class Row:
    title: str
    key: str
    style: str = ".1f"
    at_most: float | None = None
    at_least: float | None = None
    # Whether its target holds in a flood, where the others' do not.
    in_a_flood: bool = False


def rows(p99_target: float, is_large: bool) -> list[Row]:
    return [
        Row("share of the whole load", "share", "g"),
        Row("seconds", "seconds", ".0f"),
        Row("machines counted", "machines", "d"),
        Row("  starved: the host took over a third", "starved_machines", "d"),
        Row("peers measured", "peers", "d"),
        Row("peers that died, joined or were mute", "peers_unmeasured", "d"),
        Row("searches a second", "search_rate"),
        Row("  complete", "search_complete", ".3%", at_least=0.99),
        Row("  without starved machines", "search_unstarved_complete", ".3%", at_least=0.999),
        Row("  of those that were not busy", "search_admitted_complete", ".3%", at_least=0.95, in_a_flood=True),
        Row("  busy", "search_busy", ".3%"),
        Row("  p99 of those, ms", "search_busy_p99", at_most=300, in_a_flood=True),
        Row("  p50, ms", "search_p50", at_most=35),
        Row("  p99, ms", "search_p99"),
        Row("  p99.9, ms", "search_p999"),
        Row("  p99 if only complete ones count", "search_strict_p99", at_most=p99_target),
        Row("  median machine's own p99", "own_p99_median"),
        Row("  worst machine's own p99", "own_p99_worst"),
        Row("  confirmed for want of a proof", "confirmed", ".3%", at_most=0.001),
        Row("  hard recall@1", "hard_recall", ".3f"),
        Row("publishes a second", "publish_rate"),
        Row("  acknowledged", "publish_complete", ".3%", at_least=0.99),
        Row("  without starved machines", "publish_unstarved_complete", ".3%", at_least=0.999),
        Row("  p50, ms", "publish_p50", ".0f"),
        Row("  p99 if only acknowledged ones count", "publish_strict_p99", ".0f", at_most=3000),
        Row("  p99.9, ms", "publish_p999", ".0f"),
        Row("removals a second", "remove_rate"),
        Row("  acknowledged", "remove_complete", ".3%"),
        Row("wrong answers in the spell", "wrong", "d", at_most=0, in_a_flood=True),
        Row("a peer's second: CPU, ms", "cpu_ms", ".2f"),
        Row("  datagrams", "datagrams"),
        Row("  datagrams at the median machine", "datagrams_median", at_most=35),
        Row("  bytes", "bytes", ".0f"),
        Row("private memory: most, MiB", "most_mib", at_most=64),
        Row("  mean", "mean_mib"),
        Row("busiest over mean: CPU", "busiest_cpu", ".2f", at_most=None if is_large else 2),
        Row("  lookups", "busiest_lookups", ".2f", at_most=None if is_large else 2),
        Row("  postings", "busiest_postings", ".2f", at_most=2),
        Row("  CPU, over its own machine's mean", "busiest_cpu_at_home", ".2f", at_most=3 if is_large else None),
        Row("busiest peer's lookups a second", "busiest_lookup_rate", ".0f", at_most=250 if is_large else None),
        Row("machines busy: median", "busy_median", ".0%"),
        Row("  worst", "busy_worst", ".0%"),
        Row("  worst share stolen by a host", "stolen_worst", ".0%"),
        Row("generators and script, of a core", "tools_cpu", ".1%"),
        Row("generators late at p99, ms", "generator_late_p99"),
    ]


def shown(value: Any, style: str = ".1f") -> str:
    return "-" if value is None else "never" if value == math.inf else format(value, style)


def mark(passed: bool) -> str:
    return "pass" if passed else "MISS"


def cell(row: Row, part: str, of_part: Figures) -> str:
    value = of_part.get(row.key)
    verdict = ""
    has_target = (row.at_most, row.at_least) != (None, None) and (part != FLOOD or row.in_a_flood)
    if value is not None and of_part.get("share") and has_target:
        doubled = 2 if (part, row.key) == ("faulty", "search_strict_p99") else 1
        verdict = mark((row.at_least or 0) <= value <= (math.inf if row.at_most is None else doubled * row.at_most))
    return f"{shown(value, row.style):>10} {verdict:4}"


def few(machines: list[int]) -> str:
    return ", ".join(map(str, machines[:20])) + (", ..." if len(machines) > 20 else "")


class Summary:
    """`settings` has the number of machines, the faulted ones, the p99 target and the healthy share."""

    def __init__(self, settings: Report) -> None:
        self._settings = settings
        self.parts: dict[str, Figures] = {}
        self._digests: dict[str, dict[int, Digest]] = {}
        # By spell, and then by the second in which each step begins.
        self._timelines: dict[str, dict[int, Figures]] = {}
        self._reports_added: dict[str, int] = {}

    def update(self, steps: dict[str, dict[int, Report]]) -> None:
        """Takes in new steps, and reports that have come late."""
        for step, reports in steps.items():
            if self._reports_added.get(step) != len(reports):
                self._reports_added[step] = len(reports)
                self.add(step, reports)

    def add(self, step: str, reports: dict[int, Report]) -> None:
        if step in FLOORS:
            self.parts[step] = figures.floor_figures(reports)
            return
        faulted = self._settings["faulted"] if step in FROM_THE_FAULTS_ON else ()
        self.parts |= figures.spell_figures(reports, faulted)
        self._digests |= figures.digests_by_part(reports, faulted)
        if step_s := max(report.get("timeline_step_s", 0) for report in reports.values()):
            self._timelines[step] = {i * step_s: of for i, of in enumerate(figures.timeline_figures(reports, faulted))}

    def was_carried(self, part: str) -> bool:
        return part in self.parts and figures.is_healthy(self.parts[part], self._settings["healthy_share"])

    def write(self, folder: Path, steps: dict[str, dict[int, Report]]) -> None:
        (folder / "summary.txt").write_text(self.text(steps))
        (folder / "summary.json").write_text(json.dumps({"parts": self.parts, "timelines": self._timelines}))

    def text(self, steps: dict[str, dict[int, Report]]) -> str:
        sections = [
            self._course(steps),
            self._table(),
            time_table({part: digests.values() for part, digests in self._digests.items()}, self._limits()),
            [*self._costs(), *self._main_spell(steps.get("main", {})), *self._checks(steps)],
            self._worst_machines(),
            self._problems(steps),
            *(timeline_table(spell, steps) for spell, steps in self._timelines.items()),
        ]
        return "\n\n".join("\n".join(line.rstrip() for line in lines) for lines in sections if lines) + "\n"

    def _course(self, steps: dict[str, dict[int, Report]]) -> list[str]:
        lines = [f"{self._settings['machines']} machines; faulted: {few(self._settings['faulted']) or 'none'}"]
        for step in ("found", "preload"):
            if seconds := [report["seconds"] for report in steps.get(step, {}).values() if "seconds" in report]:
                seconds.sort()
                half, most, last = (seconds[math.ceil(share * len(seconds)) - 1] for share in (0.5, 0.9, 1))
                lines.append(
                    f"{step}: of {len(seconds)} machines, half were done after {half:.0f} s, 90% after {most:.0f} s "
                    f"and the last after {last:.0f} s"
                )
        if seed := steps.get("seed", {}).get(0):
            lines.append("seed: {words} words were at {settled} of {peers} peers after {seconds:.0f} s".format(**seed))
        if RISE.keys() & steps.keys():
            highest = max((share for part, share in RISE.items() if self.was_carried(part)), default=0)
            lines.append(f"highest load carried in the rise: {highest:g} of the whole, {mark(highest == 1)}")
        return lines

    def _table(self) -> list[str]:
        if not self.parts:
            return []
        lines = [f"{'':38}{'target':>8}" + "".join(f"{part:>10}     " for part in self.parts)]
        is_large = any(of_part.get("peers", 0) >= LARGE_FROM_PEERS for of_part in self.parts.values())
        for row in rows(self._settings["p99_target"], is_large):
            target = row.at_least if row.at_most is None else row.at_most
            cells = "".join(cell(row, part, of_part) for part, of_part in self.parts.items())
            lines.append(f"{row.title:38}{'' if target is None else shown(target, row.style):>8}{cells}")
        return lines

    def _limits(self) -> dict[str, Limit]:
        """A search takes a bare one. A publish takes two, each with a sync: for its record, and then its postings."""
        floor = self.parts.get("floor", {})
        search, sync = ([floor.get(f"{kind}_{name}") or 0 for name in ("p50", "p99")] for kind in ("search", "sync"))
        publish = (2 * (trip + saving) for trip, saving in zip(search, sync, strict=True))
        return {"search": Limit(*search), "publish": Limit(*publish)} if all(search) else {}

    def _costs(self) -> list[str]:
        lines = [
            f"{name}: bare processes, whose searches each wait for {floor.fan_out}, and {floor.chatter} other requests "
            "a second"
            for name, floor in FLOORS.items()
            if name in self.parts
        ]
        if floor := self.parts.get("floor"):
            lines.append(f"a bare sync: p50 {shown(floor['sync_p50'])} ms, p99 {shown(floor['sync_p99'])} ms")
        if alone := self.parts.get("searches"):
            mixed = next(
                (of for part, of in self.parts.items() if part in RISE and of["share"] == alone["share"]), None
            )
            for kind, more, less in (("search", alone, self.parts.get("idle")), ("publish", mixed, alone)):
                if more and less and (cost := figures.cost_of_one(kind, more, less)):
                    spent = "{cpu_ms:.1f} ms of CPU, {datagrams:.0f} datagrams and {bytes:.0f} bytes".format(**cost)
                    lines.append(f"a {kind} adds {spent}")
        return lines

    def _main_spell(self, reports: dict[int, Report]) -> list[str]:
        lines = []
        if churn := added(report.get("churn", {}) for report in reports.values()):
            lines.append(f"churn: {churn['was killed']} killed, {churn['has left']} left, {churn['failed']} failed")
        for gauge, found in reports.get(0, {}).get("repairs", {}).items():
            title = "repair, by peers gone and not replaced" if gauge == "gone" else "repair, by ranges short of copies"
            if not found:
                lines.append(f"{title}: never more than in the calm half")
                continue
            seconds = math.inf if found["to"] is None else found["to"] - found["from"]
            lines.append(
                f"{title}: {shown(seconds, '.0f')} s, target {MOST_REPAIR_S}, {mark(seconds <= MOST_REPAIR_S)} "
                f"(up to {found['peak']:.0f}, from {found['from']:.0f} s into the faulty half; "
                f"{found['calm']:.0f} when calm)"
            )
        return lines

    def _checks(self, steps: dict[str, dict[int, Report]]) -> list[str]:
        lines = []
        if reports := steps.get("check"):
            checks = figures.checks_of(reports.values())
            lines.append(
                f"afterwards, at {len(reports)} machines: {checks['checked_found']} searches found their image, "
                f"{checks['checked_copies']} images had their copies, {checks['checked_gone']} removed ones were gone, "
                f"{checks['wrong_answers']} were wrong, {checks['given_up']} given up: "
                f"{mark(self.check_passed(reports))}"
            )
        wrong = wrong_answers(steps)
        return [*lines, f"wrong answers in all steps, at all machines: {wrong}, {mark(wrong == 0)}"]

    def check_passed(self, reports: dict[int, Report]) -> bool:
        """A faulted machine need not finish its check, but it must get no wrong answer."""
        checks = figures.checks_of(reports.values())
        finished = all("error" not in report or at in self._settings["faulted"] for at, report in reports.items())
        return finished and checks["wrong_answers"] == 0 and checks["checked_copies"] > 0

    def _worst_machines(self) -> list[str]:
        return [
            f"{part}: {title} "
            + ", ".join(f"{shown(value, style)} at {at}" for at, value in of_part[f"{key}_worst_machines"].items())
            for key, title, style in (("own_p99", "worst own p99", ".0f"), ("busy", "busiest machines", ".0%"))
            for part, of_part in self.parts.items()
            if of_part[f"{key}_worst_machines"]
        ]

    def _problems(self, steps: dict[str, dict[int, Report]]) -> list[str]:
        silences, problems = [], []
        for step, reports in steps.items():
            silent = [machine for machine in range(self._settings["machines"]) if machine not in reports]
            if silent and not step.startswith(("survey", "seed", "end")):
                silences.append(f"{step}: no report from {len(silent)} machines: {few(silent)}")
            for machine, report in sorted(reports.items()):
                own = report.get("problems", []) + ([report["error"]] if "error" in report else [])
                problems += [f"{step}, machine {machine}: {problem}" for problem in own]
        left_out = len(problems) - PROBLEMS_SHOWN
        return silences + problems[:PROBLEMS_SHOWN] + ([f"and {left_out} more problems"] if left_out > 0 else [])


def timeline_table(spell: str, steps: dict[int, Figures]) -> list[str]:
    styles = {"complete": ".2%", "busy": ".1%", "p50": ".0f", "p99": ".0f"}
    columns = [(f"{kind}_{name}", style) for kind in ("search", "publish") for name, style in styles.items()]
    heads = (kind if name == "complete" else name for kind in ("search", "publish") for name in styles)
    return [
        f"{spell + ', s':12}" + "".join(f"{head:>9}" for head in heads),
        *(
            f"{second:12}" + "".join(f"{shown(step[key], style):>9}" for key, style in columns)
            for second, step in steps.items()
        ),
    ]


def wrong_answers(steps: dict[str, dict[int, Report]]) -> int:
    return figures.checks_of(report for reports in steps.values() for report in reports.values())["wrong_answers"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="holds one trial's machine-*.json.gz, at any depth")
    files = sorted(parser.parse_args().folder.rglob("machine-*.json.gz"))
    if not files:
        parser.error("there is no machine-*.json.gz in that folder")
    steps: dict[str, dict[int, Report]] = defaultdict(dict)
    for file in files:
        record = json.loads(gzip.decompress(file.read_bytes()))
        for step, report in record["steps"].items():
            steps[step][record["index"]] = report
    summary = Summary(record["settings"])
    summary.update(steps)
    print(summary.text(steps), end="")


if __name__ == "__main__":
    main()
