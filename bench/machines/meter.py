"""What a machine's processors did, by the kernel's counters."""

import contextlib
import os
import time
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Self


def ticks_of_own_cores() -> list[int]:
    """User, nice, system, idle, waiting for the disk, two kinds of interrupt, and stolen by the host."""
    own = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [row[1:9] for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0] in own]
    return [sum(map(int, column)) for column in zip(*rows, strict=True)]


def counters_of(pid: int) -> list[int]:
    """Its user and system ticks, and its main thread's nanoseconds of waiting for a core and turns on one."""
    ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return [int(word) for word in (*ticks, *Path(f"/proc/{pid}/schedstat").read_text().split()[1:])]


def datagrams_dropped() -> int:
    names, values = (row.split() for row in Path("/proc/net/snmp").read_text().splitlines() if row.startswith("Udp:"))
    return sum(int(values[names.index(name)]) for name in ("InErrors", "SndbufErrors"))


def rises(before: list[int], after: list[int]) -> list[int]:
    return [now - then for then, now in zip(before, after, strict=True)]


@dataclass(frozen=True)
class KernelReading:
    at: float
    ticks: list[int]
    dropped: int
    peers: dict[int, list[int]]

    @classmethod
    def now(cls, pids_of_peers: Iterable[int] = ()) -> Self:
        reading = cls(time.monotonic(), ticks_of_own_cores(), datagrams_dropped(), {})
        for pid in pids_of_peers:
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                reading.peers[pid] = counters_of(pid)
        return reading

    def usage_since(self, before: Self) -> dict[str, float]:
        """Most are shares of all the cores. Peers that began or ended meanwhile count among "all else"."""
        ticks = rises(before.ticks, self.ticks)
        total = max(sum(ticks), 1)
        idle, disk, stolen = ticks[3], ticks[4], ticks[7]
        each = [rises(before.peers[pid], now) for pid, now in self.peers.items() if pid in before.peers]
        computing, in_kernel, waited_ns, turns = (sum(peer[column] for peer in each) for column in range(4))
        return {
            "busy": 1 - (idle + disk) / total,
            "computing": computing / total,
            "in_kernel": in_kernel / total,
            # The kernel samples the machine's ticks, and measures a process's.
            "all_else": max(0, total - idle - disk - stolen - computing - in_kernel) / total,
            "disk": disk / total,
            "stolen": stolen / total,
            "idle": idle / total,
            "core_wait_ms": waited_ns / max(turns, 1) / 1e6,
            "dropped": (self.dropped - before.dropped) / (self.at - before.at),
        }
