"""A loaded network to which things are done, phase by phase."""

import math
import os
import random
import signal
import subprocess
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import isolation

from local_network import Network, Peer, wait_for

# For the generators to start.
LEAD_S = 2


@dataclass(frozen=True)
class Phase:
    name: str
    seconds: float
    # It runs as the phase begins, and may take as long as the phase.
    action: Callable[[], object] = lambda: None
    # The least shares of complete searches and of acknowledged publishes that pass.
    searches: float = 0
    publishes: float = 0


class Stage:
    def __init__(self, network: Network, images: int, rates: Sequence[object], seed: int) -> None:
        self.network, self.images, self.rates = network, images, rates
        self.peers = network.peers
        self.random = random.Random(seed)
        self.misses: list[str] = []
        self._restarted: dict[str, subprocess.Popen[bytes]] = {}
        # Their first process ids may be another program's by now.
        self._stopped: set[str] = set()
        self._reports: list[Path] = []

    def at(self, address: str) -> Peer:
        return next(peer for peer in self.peers if peer.address == address)

    def besides(self, peers: Iterable[Peer]) -> list[Peer]:
        names = {peer.name for peer in peers}
        return [peer for peer in self.peers if peer.name not in names]

    def running(self) -> list[Peer]:
        """Or those that should be."""
        return [peer for peer in self.peers if peer.name in self._restarted or peer.name not in self._stopped]

    def stop(self, peers: Sequence[Peer], how: signal.Signals = signal.SIGKILL) -> None:
        """Their disks stay."""
        for peer in peers:
            os.kill(self._restarted[peer.name].pid if peer.name in self._restarted else peer.pid, how)
        for peer in peers:
            if process := self._restarted.pop(peer.name, None):
                process.wait()
        wait_for(lambda: all(peer.name in self._stopped or not peer.is_running() for peer in peers), "peers to stop")
        self._stopped.update(peer.name for peer in peers)

    def start(self, peers: Sequence[Peer], *options: str) -> None:
        """It does not wait for them."""
        for peer in peers:
            with (self.network.folder / f"{peer.name}.log").open("ab") as log:
                self._restarted[peer.name] = subprocess.Popen([*peer.command, *options], stdout=log, stderr=log)

    def cut_off(self, peers: Sequence[Peer]) -> None:
        """From all the others. With no peers, it heals the network."""
        isolation.cut_off([int(peer.address.rpartition(":")[2]) for peer in peers])

    def ranges(self) -> list[Any]:
        """Each in the latest epoch that a running peer knows, as a holder describes it if any does."""
        known = [
            one
            for peer in self.running()
            for one in peer.request("GET", "/v1/status?detail=true").json()["ranges"]
            if one["role"] != "outdated"
        ]
        return list({one["range"]: one for one in sorted(known, key=lambda one: (one["epoch"], one["bytes"]))}.values())

    def play(self, phases: Sequence[Phase], asked: Sequence[Peer]) -> list[Any]:
        """Sends the load to the `asked` peers, without a gap between the phases. Returns the summary of each."""
        begins = [time.time() + LEAD_S + sum(phase.seconds for phase in phases[:n]) for n in range(len(phases))]
        with ThreadPoolExecutor(len(phases)) as pool:
            loads = []
            for phase, begin in zip(phases, begins, strict=True):
                self._reports.append(self.network.folder / f"run{len(self._reports)}.json")
                run = ("--run", len(self._reports), "--out", self._reports[-1], "--images", self.images, *self.rates)
                times = ("--start-at", begin, "--duration", phase.seconds)
                loads.append(pool.submit(self.network.load, *run, *times, *only(asked)))
            for phase, begin in zip(phases, begins, strict=True):
                time.sleep(max(0, begin - time.time()))
                phase.action()
            summaries = [load.result() for load in loads]
        for phase, summary in zip(phases, summaries, strict=True):
            self._judge(phase, summary)
        return summaries

    def expect(self, is_met: bool, what: str) -> None:
        print(f"{'pass' if is_met else 'MISS'}: {what}", flush=True)
        if not is_met:
            self.misses.append(what)

    def verify(self) -> None:
        """Waits for the repairs, and then checks all that was written and a sample of the preload."""
        began, peers = time.monotonic(), self.running()

        def is_healthy(peer: Peer) -> bool:
            status = peer.status()
            return bool(status["health"]["state"] == "healthy" and status["repairs_in_progress"] == 0)

        wait_for(lambda: all(map(is_healthy, peers)), "every peer to be healthy", 180)
        print(f"healthy {time.monotonic() - began:.0f} s after the last phase")
        checks: list[Sequence[object]] = [("--sample", 200), ("--of-run", *self._reports)]
        for check in checks:
            checked = self.network.load("verify", "--images", self.images, *check, *only(peers))["checked"]
            print(f"{checked['audited']} images are found and have 3 copies, and {checked['gone']} stay removed")

    def _judge(self, phase: Phase, summary: Any) -> None:
        search, publish, sums = summary["search"], summary["publish"], summary["peers"]["metric_sums"]
        print(
            f"{phase.name}, {phase.seconds:.0f} s: {search['complete']} of {search['sent']} searches complete, "
            f"p50 {search['p50_ms'] or math.inf:.0f} ms, p99 {search['p99_ms'] or math.inf:.0f} ms; "
            f"{publish['complete']} of {publish['sent']} publishes saved; "
            f"the asked peers copied {sums.get('mosaic_repair_bytes_received_total', 0) / 1e6:.0f} MB "
            f"and used {sums.get('process_cpu_seconds_total', 0) / phase.seconds:.1f} cores",
            flush=True,
        )
        for kind, counts, least in (("searches", search, phase.searches), ("publishes", publish, phase.publishes)):
            if least > 0:
                self.expect(counts["complete"] >= least * max(counts["sent"], 1), f"{least:.1%} of the {kind}")


def only(peers: Sequence[Peer]) -> tuple[str, str]:
    return "--only", ",".join(peer.name for peer in peers)


def region_of(peer: Peer) -> str:
    return peer.command[peer.command.index("--region") + 1]


def members_of(described_range: Any) -> list[str]:
    return [*described_range["serving"], *described_range["filling"], *described_range["witnesses"]]
