"""What one machine does in the further steps of a trial at full density."""

import json
import os
import re
import shutil
import signal
import threading
import time
from collections import Counter
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from local_network import PROGRAM, Peer, mosaic
from machines import digests
from machines.machine import TIME_TO_FINISH_S, Machine, text_from, tools_cpu_s
from machines.meetings import Report
from machines.meter import KernelReading
from machines.options import Options
from machines.programs import Programs, StepFailed
from machines.spells import Spell

# Four copies of a synthetic image, and half as much again for uneven peers, merges and repairs.
DISK_BYTES_AN_IMAGE = 330_000
SEED_IMAGES = 24_000
IMAGES_PER_ERA = 2000
# No pass is that slow unless it is stuck.
LONGEST_PASS_S = 900
SEARCHES_IN_FLIGHT = 4
# Peers that write less have finished merging.
RESTING_BYTES_A_SECOND = 200_000
REST_S = 3
LOSS_AFTER_S = 2
HOLDERS_DIE_AT_PROGRESS = 0.3
UNFINISHED = ("repairs_in_progress", "handovers_in_progress", "ranges_short_of_copies")
COUNTED = (
    "postings_stored",
    "disk_bytes",
    "disk_bytes_written_total",
    "repair_bytes_received_total",
    "postings_handed_over_total",
    *UNFINISHED,
    "private_memory_bytes",
)


@dataclass(frozen=True)
class DenseOptions:
    planted: Path | None
    stages: int
    preload_seconds: float
    entries: int
    concurrency: int
    queries: int


def counts_of(peer: Peer) -> Counter[str]:
    metrics = text_from(peer, "/metrics")
    if metrics is None:
        raise StepFailed(f"{peer.name} does not answer")
    values = dict(re.findall(r"^mosaic_(\w+) (\S+)$", metrics, re.M))
    # A peer leaves out the ranges that are short of copies while it cannot tell.
    return Counter({name: int(float(values.get(name, 1))) for name in COUNTED})


def bytes_read_by(peer: Peer) -> int:
    return int(re.findall(r"^read_bytes: (\d+)", Path(f"/proc/{peer.pid}/io").read_text(), re.M)[0])


def drop_from_cache(folder: Path) -> None:
    for file in filter(Path.is_file, folder.iterdir()):
        with file.open("rb") as opened:
            os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


class DenseMachine(Machine):
    """Once it has lost all its peers, it only attends the meetings."""

    def __init__(self, options: Options, dense: DenseOptions) -> None:
        super().__init__(options)
        self._dense = dense
        self.is_lost = False

    def check_room(self) -> None:
        options = self._options
        needed, free = options.images_each * options.peers * DISK_BYTES_AN_IMAGE, shutil.disk_usage(options.dir).free
        if free < needed:
            raise StepFailed(f"{options.dir} has {free / 1e9:.1f} GB free, and needs {needed / 1e9:.1f}")

    def train_seed(self) -> Path:
        """On a sample that has all the eras of the preload."""
        seed, options = self._work / "seed.words", self._options
        images = min(options.images, SEED_IMAGES)
        sample = ("--images", images, "--images-per-era", max(1, IMAGES_PER_ERA * images // options.images))
        mosaic("load", "seed", seed, *sample, "--for-peers", options.peers * len(options.hosts))
        return seed

    def count_on(self, images_each: int) -> None:
        """Later steps take the preload to be so large."""
        self._options = replace(self._options, images_each=images_each)

    def plant(self, report: Report) -> None:
        report["images"] = self._planted_images()
        self._pass("plant", "preload", *self._planted(), *self._entries())

    def preload_stage(self, report: Report, name: str, first_each: int, end_each: int) -> None:
        options, began, cpu_before = self._options, time.monotonic(), tools_cpu_s()
        first, end = (each * options.peers * len(options.hosts) for each in (first_each, end_each))
        before = KernelReading.now(peer.pid for peer in self.network.peers)
        done = self._pass(name, "preload", "--from", first, "--images", end, *self._entries(), *self._own_shard())
        seconds = time.monotonic() - began
        usage = KernelReading.now(peer.pid for peer in self.network.peers).usage_since(before)
        part = digests.requests_in(done["timeline"]) | digests.usage_in(done) | usage | {"seconds": seconds, "share": 0}
        report |= {"parts": {name: part}, "seconds": seconds, "images": end - first}
        report["tools_cpu_share"] = (tools_cpu_s() - cpu_before) / seconds

    def measure_recall(self, report: Report, among: list[int], of_synthetic: bool) -> None:
        """Machine 0 asks for the photographs, and the machines `among` share the synthetic queries."""
        asked: dict[str, tuple[object, ...]] = {}
        if self._options.index == 0 and self._dense.planted:
            asked["photographs"] = self._planted()
        if of_synthetic:
            shard = f"{among.index(self._options.index)}/{len(among)}"
            asked["synthetic"] = ("--images", self._options.images, "--sample", self._dense.queries, "--shard", shard)
        for kind, images in asked.items():
            in_flight = SEARCHES_IN_FLIGHT * (4 if kind == "photographs" else 1)
            done = self._pass(f"recall-{kind}", "recall", *images, "--concurrency", in_flight, "--no-readings")
            report.setdefault("recall", {})[kind] = digests.requests_in(done["timeline"])["counts"]

    def rest(self, report: Report) -> None:
        """Waits for its peers' merges, repairs and handovers to end."""
        began, before = time.monotonic(), self._counts()
        # Machine 0 may have been waiting for its report from the start.
        while time.monotonic() + 2 * REST_S < began + self._options.patience:
            quiet_from = time.monotonic()
            time.sleep(REST_S)
            now = self._counts()
            written = now["disk_bytes_written_total"] - before["disk_bytes_written_total"]
            is_busy = any(now[name] for name in UNFINISHED)
            if not is_busy and written < RESTING_BYTES_A_SECOND * REST_S * self._options.peers:
                report["seconds"] = quiet_from - began
                return
            before = now
        report["seconds"] = float("inf")

    def take_census(self, report: Report) -> None:
        report["peers"] = {peer.address: counts_of(peer) for peer in self.network.peers}
        if self._options.index == 0:
            words = self._words()
            if words is None or not words["each_range_once"]:
                raise StepFailed("the words could not be counted")
            report |= {"postings": words["postings"], "longest": words["largest"][0]}

    def run_spell(self, report: Report, spell: Spell, agreed_at: float) -> None:
        if self.is_lost:
            return
        if spell.name == "main" and self._options.index in self._options.faulted:
            # It sends nothing, since it could check nothing afterwards.
            time.sleep(max(0, agreed_at + spell.lead_s + spell.edges[1] + LOSS_AFTER_S - time.time()))
            self._lose(self.network.peers)
            self.is_lost = True
            return
        super().run_spell(report, spell, agreed_at)
        runs = sorted(self._work.glob(f"*-{spell.name}-load.json"))
        sent = digests.requests_in(self._saved(runs[-1].stem)["timeline"])
        report["published"] = [sum(sent["waits"].get("publish.complete", {}).values()), sent["counts"]["publish.sent"]]

    def run_split(self, report: Report, spell: Spell, agreed_at: float, word: str, victims: list[str]) -> None:
        """The `victims` are addresses. Their machines and machine 0 watch the word's handover."""
        own = [peer for peer in self.network.peers if peer.address in victims]
        watch = threading.Thread(target=self._watch_split, args=(report, word, own))
        if own or self._options.index == 0:
            watch.start()
        try:
            self.run_spell(report, spell, agreed_at)
        finally:
            if watch.ident:
                watch.join()

    def start_again(self, report: Report, at: float, *further_options: object) -> None:
        time.sleep(max(0, at - time.time()))
        began, options = time.monotonic(), self._options
        self.network.cluster(
            "up", "--timeout", round(options.founding_patience), "--", *options.peer_options, *further_options
        )
        report |= {"seconds": time.monotonic() - began, "read": sum(map(bytes_read_by, self.network.peers))}
        self._pass("first-searches", "recall", "--images", options.images, "--sample", 1, "--no-readings")
        report["serving"] = time.monotonic() - began

    def stop_and_forget(self) -> None:
        """As after a reboot, nothing stays cached."""
        self.stop()
        for peer in self.network.peers:
            drop_from_cache(peer.data)

    def _run_pass(self, name: str, images: float, *arguments: object) -> None:
        self._pass(name, *arguments, "--images", self._options.images, "--concurrency", SEARCHES_IN_FLIGHT)

    def _pass(self, name: str, *arguments: object) -> Any:
        options = self._options
        common = ("--dir", options.dir, "--threads", 1, "--patience", options.patience)
        with Programs(self._work) as programs:
            generator = programs.start(name, PROGRAM, "load", *arguments, *common, "--out", self._report_file(name))
            generator.succeed_within(LONGEST_PASS_S + TIME_TO_FINISH_S)
        return self._saved(name)

    def _entries(self) -> tuple[object, ...]:
        names = ",".join(peer.name for peer in self.network.peers[: self._dense.entries])
        return ("--only", names, "--concurrency", self._dense.concurrency)

    def _planted_images(self) -> int:
        with Path(self._dense.planted or "", "collection").open("rb") as collection:
            return int.from_bytes(collection.read(4), "little")

    def _planted(self) -> tuple[object, ...]:
        return ("--copy-set", self._dense.planted, "--images", self._planted_images())

    def _counts(self) -> Counter[str]:
        return digests.added(map(counts_of, self.network.peers))

    def _words(self) -> Any:
        for peer in self.network.peers:
            if text := text_from(peer, "/v1/words"):
                return json.loads(text)
        return None

    def _lose(self, peers: list[Peer]) -> None:
        """With their disks, and for good."""
        for peer in peers:
            os.kill(peer.pid, signal.SIGKILL)
        file = self._options.dir / "cluster.json"
        cluster = json.loads(file.read_text())
        cluster["peers"] = [kept for kept in cluster["peers"] if kept["name"] not in {peer.name for peer in peers}]
        file.with_suffix(".new").write_text(json.dumps(cluster))
        file.with_suffix(".new").replace(file)

    def _watch_split(self, report: Report, word: str, victims: list[Peer]) -> None:
        began, was_seen = time.monotonic(), False
        while time.monotonic() < began + self._options.patience:
            words = self._words() or {"handovers": [], "each_range_once": False}
            progress = [running["handover"]["progress"] for running in words["handovers"] if running["word"] == word]
            was_seen |= bool(progress)
            if victims and max(progress, default=0) >= HOLDERS_DIE_AT_PROGRESS:
                self._lose(victims)
                report |= {"killed": len(victims), "killed_at": max(progress)}
                victims = []
            if was_seen and not progress and words["each_range_once"]:
                report["retired_after"] = time.monotonic() - began
                return
            time.sleep(0.5)
