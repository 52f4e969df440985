"""The faults of `check upgrades`: peers take the next release one by one, while others fail."""

from __future__ import annotations

import shlex
import signal
from collections.abc import Callable, Sequence
from pathlib import Path

from local_network import PROGRAM

from .faults import Faults
from .processes import Process

TOO_OLD = 5


class UpgradeFaults(Faults):
    """Each takes the network one level further."""

    _levels_ahead = 0

    def menu(self) -> list[Callable[[], None]]:
        return [
            self.roll_beside_crashes,
            self.go_back_to_copies,
            self.open_without_stragglers,
            self.open_before_a_crash_of_all,
        ]

    def roll_beside_crashes(self) -> None:
        peers = self._some(len(self._network.peers))
        earlier, later = peers[0].program, self._next_release()
        self._roll(peers[::2], later)
        self.kill_two()
        self._observer.expect_recovery()
        self._roll(peers[:1], earlier)
        self._roll([*peers[1::2], peers[0]], later)
        self._observer.expect_level(self._open_at(peers[0]))

    def go_back_to_copies(self) -> None:
        """Two holders of one range are copied after a clean stop, which earns a folder trust. After the upgrade all
        stop, and they return on those copies, one of them damaged."""
        victims = self._partners(self._bad_disks_allowed())
        self._kill("stop for a copy", victims, signal.SIGTERM)
        for peer in victims:
            peer.keep_old_copy()
        self._restart(victims)
        self._observer.expect_recovery()
        self._roll(self._some(len(self._network.peers)), self._next_release())
        self._observer.expect_level(self._open_at(victims[0]))
        self._kill("stop all", self._network.peers, signal.SIGTERM)
        for peer in victims:
            peer.restore_old_copy()
        self._recorder.mark("strike", what=victims[-1].damage_files(self._chance))
        self._restart([*victims, *(peer for peer in self._network.peers if peer not in victims)])

    def open_without_stragglers(self) -> None:
        """Two holders of one range are off. One returns upgraded. The other does not, and must be turned away."""
        upgraded, forgotten = stragglers = self._partners(2)
        others = [peer for peer in self._some(len(self._network.peers)) if peer not in stragglers]
        later = self._next_release()
        self._roll(others, later)
        self._kill("stragglers", stragglers, signal.SIGTERM)
        level = self._open_at(others[0])
        upgraded.program = later
        self._restart([upgraded])
        with self._strike(f"{forgotten.name} is too old", 1):
            self._restart([forgotten])
            self._observer.expect("it exits, and says why", lambda: forgotten.exit_code() == TOO_OLD)
            forgotten.signal(signal.SIGKILL)
            forgotten.reap()
        forgotten.program = later
        self._restart([forgotten])
        self._observer.expect_level(level)

    def open_before_a_crash_of_all(self) -> None:
        """Two holders of one range then return on folders from before the upgrade. An open level never closes."""
        *victims, opener = self._partners(self._bad_disks_allowed() + 1)
        self._signal("pause for a copy", victims, signal.SIGSTOP)
        for peer in victims:
            peer.keep_old_copy()
        self._wake(victims)
        self._roll(self._some(len(self._network.peers)), self._next_release())
        level = self._open_at(opener)
        self._kill("kill all", self._network.peers)
        for peer in victims:
            peer.restore_old_copy()
        self._restart(self._some(len(self._network.peers)))
        self._observer.expect_level(level)

    def _next_release(self) -> Path:
        self._levels_ahead += 1
        program = self._network.folder / f"release{self._levels_ahead}"
        later = shlex.quote(str(PROGRAM.with_name("mosaic-later")))
        program.write_text(f'#!/bin/sh\nMOSAIC_LEVELS_AHEAD={self._levels_ahead} exec {later} "$@"\n')
        program.chmod(0o755)
        return program

    def _roll(self, peers: Sequence[Process], program: Path) -> None:
        """As docs/upgrading.md says: each is ready before the next stops."""
        for peer in peers:
            self._kill(f"change to {program.name}", [peer], signal.SIGTERM)
            peer.program = program
            self._restart([peer])
            self._observer.expect_ready(self._endpoints([peer]))

    def _open_at(self, peer: Process) -> int:
        """Returns the level."""
        (at,) = self._endpoints([peer])
        level = int(self._workload.client.upgrade(at)["level"]) + 1
        self._observer.expect(
            f"level {level} opens", lambda: self._network.command(peer, "upgrade", "--now").returncode == 0
        )
        return level
