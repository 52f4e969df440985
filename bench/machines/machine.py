"""What one machine does in each step. Each fills in its report as it goes, and may raise StepFailed."""

import contextlib
import http.client
import json
import resource
import time
from collections import Counter
from pathlib import Path
from typing import Any

from local_network import PROGRAM, Network, Peer, mosaic
from machines import digests
from machines.meetings import Report
from machines.meter import KernelReading
from machines.options import Options
from machines.programs import Program, Programs, StepFailed
from machines.readings import save_readings
from machines.spells import Floor, Spell

# A generator waits 30 s for its last answers, and 10 s for the peers' metrics.
TIME_TO_FINISH_S = 50
PEER_TIMEOUT_S = 10
REQUESTS_IN_FLIGHT = 16
# A pass is given up when it has taken this many times as long as its rate allows.
SLOWEST_PASS = 3


def kernel_reading_at(unix_time: float, network: Network | None = None) -> KernelReading:
    time.sleep(max(0, unix_time - time.time()))
    return KernelReading.now(peer.pid for peer in (network.peers if network else ()))


def period(start_at: float, seconds: float) -> tuple[object, ...]:
    return ("--start-at", start_at, "--may-start-late", "--duration", seconds)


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

    def measure_floor(self, traffic: Floor, present: list[int], start_at: float, report: Report) -> None:
        options = self._options
        size: tuple[object, ...] = ("--processes", options.peers, "--searches", options.searches)
        size += ("--fan-out", traffic.fan_out, "--chatter", traffic.chatter)
        timing = ("--start-at", start_at, "--duration", options.floor_seconds, "--sync-file", self._work / "syncs")
        with Programs(self._work) as programs:
            floor = programs.start("floor", PROGRAM, "cluster", "floor", *self._place_among(present), *size, *timing)
            before = kernel_reading_at(start_at)
            report |= kernel_reading_at(start_at + options.floor_seconds).usage_since(before)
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

    def run_spell(self, report: Report, spell: Spell, agreed_at: float) -> None:
        """One generator sends the load, and another each part's flood. Others, which send nothing, read metrics."""
        options = self._options
        if time.time() > agreed_at + spell.lead_s + options.patience:
            raise StepFailed("it came too late for this spell")
        start_at = max(agreed_at + spell.lead_s, time.time() + spell.least_lead_s)
        edges = [start_at + second for second in spell.edges]
        # By the second of the spell in which they begin.
        load_names = {0: f"{start_at:.0f}-{spell.name}-load"}
        meter_names = [f"{start_at:.0f}-{part.name}-meter" for part in spell.parts]
        readings, churn, cpu_before = [], None, tools_cpu_s()
        try:
            with Programs(self._work) as programs:
                mix = (*self._mix(spell.search_share, spell.publish_share), "--hot-change", spell.hot_change)
                generators = [self._generator(programs, load_names[0], *mix, *period(start_at, spell.edges[-1]))]
                for part, meter_name, second in zip(spell.parts, meter_names, spell.edges, strict=False):
                    silence = ("--searches", 0, "--publishes", 0, "--removals", 0, "--spread-readings", spell.reading_s)
                    timing = period(start_at + second - spell.reading_s, part.seconds)
                    generators += [self._generator(programs, meter_name, *silence, *timing)]
                    if part.flood:
                        name = load_names[second] = f"{start_at:.0f}-{part.name}-load"
                        flood = (*self._mix(part.flood, part.flood), *period(start_at + second, part.seconds))
                        generators += [self._generator(programs, name, *flood)]
                if spell.churn:
                    pace = ("--percent-an-hour", spell.churn, "--duration", edges[-1] - time.time())
                    churn = programs.start(
                        "churn", options.peer_program, "cluster", "churn", "--dir", options.dir, *pace
                    )
                for edge in edges:
                    readings.append(kernel_reading_at(edge, self.network))
                for program in (*generators, *filter(None, [churn])):
                    program.ends_by(edges[-1] + TIME_TO_FINISH_S)
        finally:
            report |= self._digest_spell(spell, load_names, meter_names, readings)
            report["tools_cpu_share"] = (tools_cpu_s() - cpu_before) / spell.edges[-1]
            if churn:
                events = churn.output()
                report["churn"] = {word: events.count(word) for word in ("was killed", "has left", "failed")}
        if "parts" not in report:
            raise generators[0].failure()
        for generator in generators:
            if generator.name in load_names.values() and self._saved(generator.name) is None:
                raise generator.failure()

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

    def _mix(self, search_share: float, publish_share: float) -> tuple[object, ...]:
        options = self._options
        publishes = publish_share * options.publishes
        rates = ("--searches", search_share * options.searches, "--publishes", publishes)
        return (*rates, "--removals", options.removal_share * publishes, "--no-readings", *self._own_shard())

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

    def _digest_spell(
        self, spell: Spell, load_names: dict[int, str], meter_names: list[str], readings: list[KernelReading]
    ) -> Report:
        loads = {begin: load for begin, name in load_names.items() if (load := self._saved(name))}
        if 0 not in loads:
            return {}

        def seconds_in(first: int, end: int) -> list[Any]:
            """Of all the generators' timelines."""
            spans = (load["timeline"][max(first - at, 0) : max(end - at, 0)] for at, load in loads.items())
            return [second for span in spans for second in span]

        parts = {}
        for place, (part, meter_name) in enumerate(zip(spell.parts, meter_names, strict=True)):
            first, end = spell.edges[place : place + 2]
            if (seconds := min(end, loads[0]["seconds"]) - first) > 0:
                digest = parts[part.name] = digests.requests_in(seconds_in(first, end))
                digest |= {"seconds": seconds, "share": spell.search_share + part.flood}
                if meter := self._saved(meter_name):
                    digest |= digests.usage_in(meter)
                    save_readings(self._options.out / f"peers-{self._options.index}-{part.name}.csv.xz", meter["peers"])
                if len(readings) > place + 1:
                    digest |= readings[place + 1].usage_since(readings[place])
        report: Report = {"parts": parts, **digests.checks_in(*loads.values())}
        if step_s := spell.timeline_step_s:
            firsts = range(spell.warm_up, spell.edges[-1], step_s)
            steps = [digests.step_of_timeline(seconds_in(first, first + step_s)) for first in firsts]
            report |= {"timeline": steps, "timeline_step_s": step_s}
        return report
