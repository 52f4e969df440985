"""The faults of `check machines`, which strike whole machines in two regions."""

from __future__ import annotations

import signal
import time
from collections.abc import Callable, Sequence

from .faults import LEASE_S, Faults
from .observer import Observer
from .processes import Process, Processes
from .workload import Workload

MACHINES = 10
EAST, WEST = list(range(MACHINES // 2)), list(range(MACHINES // 2, MACHINES))
ONE_WAY_MS = 5


def _options_on(machine: int) -> list[str]:
    region = "east" if machine in EAST else "west"
    return ["--region", region, "--impair-delay-ms", str(ONE_WAY_MS), "--impair-other-hosts-only"]


class MachineFaults(Faults):
    def __init__(self, network: Processes, workload: Workload, observer: Observer, seed: int) -> None:
        """Requires that the network has yet to be founded."""
        super().__init__(network, workload, observer, seed)
        network.options_on = _options_on

    def menu(self) -> list[Callable[[], None]]:
        return [
            self.power_cut,
            self.power_cuts_everywhere,
            self.pause_machine,
            self.pause_all,
            self.split_regions,
            self.deafen_region,
            self.old_disk,
            self.empty_disk,
            self.destroy_machine,
        ]

    def pause_machine(self) -> None:
        self._pause_for(10, self._any_machine())

    def pause_all(self) -> None:
        self._pause_for(6, self._network.peers)

    def split_regions(self) -> None:
        with self._cut("the regions are split", [(EAST, WEST), (WEST, EAST)]):
            time.sleep(38)

    def deafen_region(self) -> None:
        with self._cut("one region is deaf", [(EAST, WEST)]):
            time.sleep(15)

    def old_disk(self) -> None:
        victims = self._any_machine()
        self._signal("pause for a copy", victims, signal.SIGSTOP)
        for peer in victims:
            peer.keep_old_copy()
        self._wake(victims)
        time.sleep(LEASE_S * 5)
        self._restart_after("old disk", victims, Process.restore_old_copy)

    def empty_disk(self) -> None:
        self._restart_after("empty disk", self._any_machine(), Process.empty_folder)

    def destroy_machine(self) -> None:
        """Its replacement starts a minute later."""
        victims = self._any_machine()
        self._kill("destroy a machine", victims)
        time.sleep(65)
        self._kill_and_replace(victims)

    def _any_machine(self) -> list[Process]:
        return self._peers_of([self._chance.randrange(MACHINES)])

    def _pause_for(self, seconds: float, victims: Sequence[Process]) -> None:
        self._signal("pause", victims, signal.SIGSTOP)
        time.sleep(seconds)
        self._wake(victims)
