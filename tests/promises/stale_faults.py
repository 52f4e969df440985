"""The faults of `check stale`: peers with an old view that are left to themselves, and faults that overlap."""

from __future__ import annotations

import re
import signal
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from datetime import datetime
from functools import partial

from .client import Endpoint
from .faults import LEASE_S
from .observer import Observer
from .processes import Process, Processes
from .ranges import covers
from .record import Call, Event
from .region_faults import RegionFaults
from .sweep import until
from .varied_workload import VariedWorkload
from .workload import listing_names

CALM_S = 10.0
IMAGES_OF_A_KIND = 8
QUESTIONINGS = 8
STEPS_OF_A_MEDLEY = 14
OWN_RESTART = re.compile(r"^(\S+) stopping, to start again$", re.MULTILINE)
OWN_RESTART_S = 0.5


class StaleFaults(RegionFaults):
    load = VariedWorkload
    _workload: VariedWorkload

    def __init__(self, network: Processes, workload: VariedWorkload, observer: Observer, seed: int) -> None:
        super().__init__(network, workload, observer, seed)
        network.options_on = lambda machine: ()
        self._own_restarts: set[str] = set()

    def menu(self) -> list[Callable[[], None]]:
        return [
            self.calm,
            self.stale_majority,
            self.medley,
            self.freeze_machines,
            self.kill_holders,
            self.pause,
            self.empty_folders,
            self.kill_all,
            self.partition,
        ]

    def note_deaths(self) -> bool:
        """Also excuses a known issue: a peer drops its connections as it turns from holder to client, or back."""
        for peer in self._network.peers:
            for date in set(OWN_RESTART.findall(peer.log.read_text())) - self._own_restarts:
                self._own_restarts.add(date)
                at = self._recorder.now() - (time.time() - datetime.fromisoformat(date).timestamp())
                self._recorder.add(Event("strike", at, at + OWN_RESTART_S, f"{peer.name} starts again by itself"))
        return super().note_deaths()

    def calm(self) -> None:
        if self._observer.expect_health():
            start = self._recorder.now()
            time.sleep(CALM_S)
            self._recorder.add(Event("calm", start, self._recorder.now()))

    def stale_majority(self) -> None:
        """Most voters of a range miss or forget its latest writes, and then hear only each other.

        Nobody is there to correct them, so only their own caution keeps them from answering and voting.
        """
        view = self._chance.choice([view for view in self._observer.views_of_ranges() if view["serving"]])
        peer_at = {peer.address: peer for peer in self._network.peers}
        voters = [peer_at[address] for address in (*view["serving"], *view["filling"], *view["witnesses"])]
        side = self._chance.sample(voters[: len(voters) // 2 + 1], len(voters) // 2 + 1)
        forgetful, sleepers = side[: self._bad_disks_allowed()], side[self._bad_disks_allowed() :]
        removed, published, late = (self._images_in(view["range"]) for _ in range(3))
        at_side, client = self._endpoints(side), self._workload.client
        self._workload.spare(at_side)
        writer = self._chance.choice(self._workload.endpoints)
        self._save("the range saves images", client.publish, writer, removed)
        self._copy_folders(forgetful)
        with self._strike(f"stale majority of {view['range']}", len(self._network.peers)):
            self._namespaces().isolate(peer.port for peer in sleepers)
            self._signal("sleep", sleepers, signal.SIGSTOP)
            self._save("the range saves removals without them", client.remove, writer, removed)
            self._save("the range saves publishes without them", client.publish, writer, published)
            self._kill("forget", forgetful)
            self._namespaces().isolate(peer.port for peer in side)
            forgetful[0].restore_old_copy()
            for peer in forgetful[1:]:
                self._chance.choice([peer.restore_old_copy, peer.restore_old_copy, peer.empty_folder])()
            for peer in sleepers:
                peer.signal(signal.SIGCONT)
            self._restart(forgetful)
            for number in late[:QUESTIONINGS]:
                self._workload.ask_about([*removed, *published], at_side)
                self._workload.write_at(self._chance.choice(at_side), number)
                time.sleep(LEASE_S * 0.6)
            self._namespaces().heal()
            self._workload.ask_about([*removed, *published, *late], at_side)
        self._workload.endpoints = self._workload.endpoints + at_side

    def _images_in(self, key_range: str) -> list[int]:
        return self._workload.own_numbers(IMAGES_OF_A_KIND, partial(covers, key_range))

    def _save(self, what: str, write: Callable[..., Call], at: Endpoint, numbers: Iterable[int]) -> None:
        def is_saved(number: int) -> bool:
            return write(at, number, listing_names(number)[0]).status == 200

        self._observer.expect_all(what, {number: until(partial(is_saved, number)) for number in numbers})

    def medley(self) -> None:
        """Cuts, crashes, pauses and bad disks strike the members of one range, with no wait for any repair."""
        victims = self._partners(min(5, len(self._network.peers)))
        forgetful = self._chance.sample(victims, self._bad_disks_allowed())
        self._copy_folders(forgetful)
        dead: list[Process] = []
        with self._strike("medley", len(self._network.peers)):
            for _ in range(STEPS_OF_A_MEDLEY):
                running = [peer for peer in victims if peer not in dead]
                draw = self._chance.random()
                if draw < 0.3:
                    cut_off = self._chance.sample(victims, self._chance.randint(0, 3))
                    self._recorder.mark("strike", what=f"cut off: {' '.join(peer.name for peer in cut_off)}")
                    self._namespaces().isolate(peer.port for peer in cut_off)
                elif draw < 0.6 and running:
                    dead.append(peer := self._chance.choice(running))
                    self._kill("crash", [peer])
                    if peer in forgetful:
                        self._spoil_folder(peer)
                elif draw < 0.7 and running:
                    with self._paused(self._chance.sample(running, 1)):
                        time.sleep(LEASE_S * self._chance.uniform(0.5, 2))
                elif dead:
                    self._restart([dead.pop(self._chance.randrange(len(dead)))])
                time.sleep(LEASE_S * self._chance.choice([0, 0.3, 1, 1.5]))
            self._restart(dead)
            self._namespaces().heal()

    def _spoil_folder(self, peer: Process) -> None:
        harm = self._chance.choice([peer.restore_old_copy, peer.empty_folder])
        self._recorder.mark("strike", what=f"{harm.__name__}: {peer.name}")
        harm()

    def _copy_folders(self, peers: Sequence[Process]) -> None:
        for peer in peers:
            self._signal("pause for a copy", [peer], signal.SIGSTOP)
            peer.keep_old_copy()
            peer.signal(signal.SIGCONT)

    @contextmanager
    def _paused(self, peers: Sequence[Process]) -> Iterator[None]:
        self._signal("pause", peers, signal.SIGSTOP)
        yield
        self._wake(peers)
