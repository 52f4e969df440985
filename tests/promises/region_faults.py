"""The faults of `check regions`: what volunteers in three regions meet, and clocks that stand still."""

from __future__ import annotations

import math
import signal
import struct
import subprocess
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from .faults import LEASE_S, Faults
from .observer import Observer
from .processes import Processes
from .workload import Workload

REGIONS = 3
MACHINES_IN_REGIONS = 12
MOST_MACHINES_FROZEN = 3
MACHINES_BESIDE_THEM = 2
SHORT_FREEZE_S = 6.5  # A machine that is cut off can tell the time for about 10 s.
BETWEEN_DEATHS_S = 15.0
CLOCK_SOURCE = Path(__file__).parents[1] / "system" / "frozen_clock.c"
SECONDS = struct.Struct("<q")


class RegionFaults(Faults):
    def __init__(self, network: Processes, workload: Workload, observer: Observer, seed: int) -> None:
        """Requires that the network has yet to be founded."""
        super().__init__(network, workload, observer, seed)
        library = network.folder / "clock.so"
        subprocess.run(["gcc", "-shared", "-fPIC", CLOCK_SOURCE, "-o", library], check=True)
        for machine in range(network.machines):
            self._lost_time(machine).write_bytes(SECONDS.pack(0))
        network.options_on = lambda machine: ["--region", f"region{machine % REGIONS}"]
        network.launcher_on = lambda machine: ["env", f"LD_PRELOAD={library}", f"LOST={self._lost_time(machine)}"]

    def menu(self) -> list[Callable[[], None]]:
        freezes = [self.freeze_machines, self.freeze_region, self.freeze_in_a_partition]
        return [*freezes, self.lose_region, self.deaths_in_a_row, self.sleepers]

    def freeze_machines(self) -> None:
        self._freeze(sorted({peer.machine for peer in self._partners(MOST_MACHINES_FROZEN)}))

    def freeze_region(self) -> None:
        self._freeze(self._any_region())

    def freeze_in_a_partition(self) -> None:
        """The thawed hear enough clocks, and those that ran on must refute their leases. No voter can."""
        machines = self._chance.sample(range(self._network.machines), MOST_MACHINES_FROZEN + MACHINES_BESIDE_THEM)
        self._freeze(machines[:MOST_MACHINES_FROZEN], machines[MOST_MACHINES_FROZEN:], SHORT_FREEZE_S)

    def lose_region(self) -> None:
        victims = self._peers_of(self._any_region())
        survivors = self._endpoints([peer for peer in self._network.peers if peer not in victims])
        self._kill("lose a region", victims)
        self._observer.expect_searches(survivors)
        self._observer.expect_steady_writes("publishes are saved without one region", survivors)
        self._restart(victims)

    def deaths_in_a_row(self) -> None:
        """A lost machine makes it an outage. Then two more holders of one of its ranges die, one after the other."""
        first, *holders = self._partners(3)
        dead = self._peers_of([first.machine])
        self._kill("lose a machine", dead)
        for holder in (peer for peer in holders if peer.machine != first.machine):
            time.sleep(BETWEEN_DEATHS_S)
            self._kill("one more dies", [holder])
            dead.append(holder)
        survivors = self._endpoints([peer for peer in self._network.peers if peer not in dead])
        self._observer.expect_searches(survivors)
        self._observer.expect_steady_writes("publishes are saved after deaths in a row", survivors)
        self._restart(dead)

    def sleepers(self) -> None:
        """Three holders of one range sleep until they have been replaced, and wake with their disks."""
        victims = self._partners(3)
        spared = self._endpoints(victims)
        self._workload.spare(spared)  # The sleep outlasts a client's patience.
        for victim in victims:
            self._signal("sleep", [victim], signal.SIGSTOP)
            time.sleep(BETWEEN_DEATHS_S)
        self._observer.expect_replaced({peer.address for peer in victims})
        self._workload.endpoints = self._workload.endpoints + spared
        self._wake(victims)

    def _freeze(self, machines: list[int], beside: Sequence[int] = (), seconds: float | None = None) -> None:
        """They thaw while still cut off, so to them no time has passed, and every lease seems to hold."""
        victims, side = self._peers_of(machines), [*machines, *beside]
        others = [machine for machine in range(self._network.machines) if machine not in side]
        # Searches are confirmed until the clocks have been compared for a while.
        time.sleep(LEASE_S * 4)
        self._observer.expect_searches_to_rest_on_leases(self._endpoints(victims))
        self._signal("freeze", victims, signal.SIGSTOP)
        began = time.monotonic()
        with self._cut("frozen", [(side, others), (others, side)]):
            time.sleep(seconds or LEASE_S * self._chance.uniform(3, 6))
            lost = math.ceil(time.monotonic() - began)
            time.sleep(max(0, began + lost - time.monotonic()))
            for machine in machines:
                (before,) = SECONDS.unpack(self._lost_time(machine).read_bytes())
                with self._lost_time(machine).open("r+b") as mapped:
                    mapped.write(SECONDS.pack(before + lost))
            self._wake(victims)
            for _ in range(4):
                self._workload.question(self._endpoints(victims))
                time.sleep(LEASE_S / 4)

    def _lost_time(self, machine: int) -> Path:
        return self._network.folder / f"m{machine}.lost"

    def _any_region(self) -> list[int]:
        return list(range(self._chance.randrange(REGIONS), self._network.machines, REGIONS))
