"""What one machine does in each step. Each fills in its report as it goes, and may raise StepFailed."""

import contextlib
import http.client
import json
import resource
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from local_network import PROGRAM, Network, Peer, mosaic
from machines import digests
from machines.meetings import Report
from machines.options import Options
from machines.programs import Program, Programs, StepFailed
from machines.readings import save_readings

# A generator waits 30 s for its last answers, and 10 s for the peers' metrics.
TIME_TO_FINISH_S = 50
LONGEST_READING_S = 3
PEER_TIMEOUT_S = 10
REQUESTS_IN_FLIGHT = 16
# A pass is given up when it has taken this many times as long as its rate allows.
SLOWEST_PASS = 3


@dataclass(frozen=True)
class Spell:
    name: str
    # The names of its equal parts, which are counted apart.
    parts: tuple[str, ...]
    part_seconds: int
    # Of the whole load.
    search_share: float
    publish_share: float
    hot_change: float = 0
    churn: float = 0

    @property
    def seconds(self) -> int:
        return len(self.parts) * self.part_seconds


def processor_ticks() -> list[int]:
    """User, nice, system, idle, waiting for the disk, two kinds of interrupt, and stolen by the host."""
    return [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]


def busy_shares(before: list[int], after: list[int]) -> Report:
    spent = [now - then for then, now in zip(before, after, strict=True)]
    total = max(sum(spent), 1)
    return {"busy": 1 - (spent[3] + spent[4]) / total, "stolen": spent[7] / total}


def ticks_at(unix_time: float) -> list[int]:
    time.sleep(max(0, unix_time - time.time()))
    return processor_ticks()


def tools_cpu_s() -> float:
    return sum(sum(resource.getrusage(whose)[:2]) for whose in (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))


def text_from(peer: Peer, target: str) -> str | None:
    with contextlib.suppress(OSError, http.client.HTTPException):
        response = peer.request("GET", target, timeout_s=PEER_TIMEOUT_S)
        if response.status == http.client.OK:
            return response.body.decode()
    return None


class Machine:
    def __init__(self, options: Options) -> None:
        self._options = options
        self._work = options.dir / "trial"
        self._work.mkdir(parents=True, exist_ok=True)
        self.network = Network(options.dir)

    def measure_floor(self, report: Report, present: list[int], start_at: float) -> None:
        options = self._options
        size = ("--processes", options.peers, "--searches", options.searches)
        period = ("--start-at", start_at, "--duration", options.floor_seconds, "--sync-file", self._work / "syncs")
        with Programs(self._work) as programs:
            floor = programs.start("floor", PROGRAM, "cluster", "floor", *self._place_among(present), *size, *period)
            report |= busy_shares(ticks_at(start_at), ticks_at(start_at + options.floor_seconds))
            lines = [line.split() for line in floor.succeed_within(TIME_TO_FINISH_S).splitlines()]
        report["lost"] = lines.count(["lost"])
        for kind in ("search", "sync"):
            report[kind] = digests.histogram_of(float(line[1]) for line in lines if line[0] == kind)

    def train_seed(self) -> Path:
        seed, options = self._work / "seed.words", self._options
        size = ("--images", options.images, "--for-peers", options.peers * len(options.hosts))
        if mosaic("load", "seed", seed, *size).stdout.split()[0] == "1":
            raise StepFailed("so few images give a seed of one word; raise --images-each, or give a --seed-file")
        return seed

    def found(self, report: Report, present: list[int]) -> None:
        options, began = self._options, time.monotonic()
        cluster = ("--dir", options.dir, "--peers", options.peers, "--secret-file", options.secret_file)
        timeout = ("--timeout", round(options.founding_patience))
        with Programs(self._work) as programs:
            command = (options.peer_program, "cluster", "up", *cluster, *self._place_among(present), *timeout)
            founding = programs.start("founding", *command, "--", *options.peer_options)
            founding.succeed_within(options.founding_patience + TIME_TO_FINISH_S)
        report["seconds"] = time.monotonic() - began

    def import_seed(self, seed: Path) -> None:
        self.network.peers[0].run("words", "--import", seed)

    def survey_vocabularies(self, report: Report) -> None:
        """Counts the running peers, and by its digest those with a vocabulary that has stopped growing."""
        running = [peer for peer in self.network.peers if peer.is_running()]
        report |= {"peers": len(running), "settled": Counter(), "words": 0}
        for peer in running:
            if (status := text_from(peer, "/v1/status")) is None:
                return
            vocabulary = json.loads(status)["vocabulary"]
            report["words"] = max(report["words"], vocabulary["words"])
            if vocabulary["words"] > 1 and vocabulary["in_progress"] == 0:
                report["settled"][vocabulary["digest"]] += 1

    def preload(self, report: Report, shards: list[tuple[int, int]]) -> None:
        began = time.monotonic()
        for shard, among in shards:
            self._run_pass("preload", self._options.images / among, "preload", "--shard", f"{shard}/{among}")
        report["seconds"] = time.monotonic() - began

    def run_spell(self, report: Report, spell: Spell, start_at: float) -> None:
        """One generator sends the load. For each part another, which sends nothing, reads the peers' metrics."""
        options = self._options
        if time.time() > start_at + options.patience:
            raise StepFailed("it came too late for this spell")
        start_at = max(start_at, time.time())
        edges = [start_at + options.warm_up + part * spell.part_seconds for part in range(len(spell.parts) + 1)]
        reading_s = min(LONGEST_READING_S, options.warm_up, spell.part_seconds / 4)
        timing = ("--may-start-late", "--spread-readings", reading_s)
        publishes = spell.publish_share * options.publishes
        rates = ("--searches", spell.search_share * options.searches, "--publishes", publishes)
        mix = (*rates, "--removals", options.removal_share * publishes, "--hot-change", spell.hot_change)
        period = ("--start-at", start_at, "--duration", options.warm_up + spell.seconds)
        silence = ("--searches", 0, "--publishes", 0, "--removals", 0, "--duration", spell.part_seconds)
        load_name = f"{start_at:.0f}-{spell.name}-load"
        meter_names = [f"{start_at:.0f}-{part}-meter" for part in spell.parts]
        ticks, churn, cpu_before = [], None, tools_cpu_s()
        try:
            with Programs(self._work) as programs:
                generators = [self._generator(programs, load_name, *mix, *period, *timing, *self._own_shard())]
                for name, edge in zip(meter_names, edges, strict=False):
                    generators += [self._generator(programs, name, *silence, "--start-at", edge - reading_s, *timing)]
                if spell.churn:
                    pace = ("--percent-an-hour", spell.churn, "--duration", edges[-1] - time.time())
                    churn = programs.start(
                        "churn", options.peer_program, "cluster", "churn", "--dir", options.dir, *pace
                    )
                for edge in edges:
                    ticks.append(ticks_at(edge))
                for program in (*generators, *filter(None, [churn])):
                    program.ends_by(edges[-1] + TIME_TO_FINISH_S)
        finally:
            report |= self._digest_spell(spell, load_name, meter_names, ticks)
            report["tools_cpu_share"] = (tools_cpu_s() - cpu_before) / (options.warm_up + spell.seconds)
            if churn:
                events = churn.output()
                report["churn"] = {word: events.count(word) for word in ("was killed", "has left", "failed")}
        if "parts" not in report:
            raise generators[0].failure()

    def check(self, report: Report) -> None:
        """Checks a sample of the preload and of what this machine published, and all that it removed."""
        sample, machines = self._options.sample, len(self._options.hosts)
        passes = {"check-preload": (sample, ("--sample", sample * machines, *self._own_shard()))}
        if runs := sorted(self._work.glob("*-load.json")):
            removed = sum(len(self._saved(run.stem)["removed"]) for run in runs)
            passes["check-runs"] = (sample + removed, ("--sample", sample, "--of-run", *runs))
        for name in passes:
            self._report_file(name).unlink(missing_ok=True)
        try:
            for name, (images, choice) in passes.items():
                self._run_pass(name, images, "verify", *choice)
        finally:
            report |= digests.checks_in(*filter(None, map(self._saved, passes)))

    def stop(self) -> None:
        mosaic("cluster", "down", "--dir", self._options.dir, check=False)

    def _place_among(self, present: list[int]) -> tuple[object, ...]:
        if self._options.index not in present:
            raise StepFailed("it was started after the others had begun")
        hosts = self._work / "hosts"
        hosts.write_text("".join(f"{self._options.hosts[index].line}\n" for index in present))
        return ("--hosts", hosts, "--host-index", present.index(self._options.index))

    def _own_shard(self) -> tuple[object, ...]:
        return ("--shard", f"{self._options.index}/{len(self._options.hosts)}")

    def _report_file(self, name: str) -> Path:
        return self._work / f"{name}.json"

    def _saved(self, name: str) -> Any:
        file = self._report_file(name)
        return json.loads(file.read_text()) if file.exists() else None

    def _generator(self, programs: Programs, name: str, *arguments: object) -> Program:
        network = ("--dir", self._options.dir, "--images", self._options.images, "--threads", 1)
        return programs.start(name, PROGRAM, "load", *arguments, *network, "--out", self._report_file(name))

    def _run_pass(self, name: str, images: float, *arguments: object) -> None:
        rate, patience = self._options.publishes, self._options.patience
        pace = ("--rate", rate, "--concurrency", REQUESTS_IN_FLIGHT, "--patience", patience)
        with Programs(self._work) as programs:
            generator = self._generator(programs, name, *arguments, *pace)
            generator.succeed_within(SLOWEST_PASS * images / rate + patience + TIME_TO_FINISH_S)

    def _digest_spell(self, spell: Spell, load_name: str, meter_names: list[str], ticks: list[list[int]]) -> Report:
        if (load := self._saved(load_name)) is None:
            return {}
        warm_up, length = self._options.warm_up, spell.part_seconds
        counted = load["timeline"][warm_up:]
        parts = {}
        for place, (name, meter_name) in enumerate(zip(spell.parts, meter_names, strict=True)):
            seconds = min(length, load["seconds"] - warm_up - place * length)
            if seconds > 0:
                part = parts[name] = digests.requests_in(counted[place * length : (place + 1) * length])
                part["seconds"] = seconds
                if meter := self._saved(meter_name):
                    part |= digests.usage_in(meter)
                    save_readings(self._options.out / f"peers-{self._options.index}-{name}.csv.xz", meter["peers"])
                if len(ticks) > place + 1:
                    part |= busy_shares(ticks[place], ticks[place + 1])
        digest = {"parts": parts, "share": spell.search_share, **digests.checks_in(load)}
        return digest | ({"timeline": digests.coarse_timeline(counted)} if len(spell.parts) > 1 else {})
