"""The faults of `--wide` in which two pasts are merged: a `recover` beside live holders, and restores."""

from __future__ import annotations

import json
import random
import shutil
import signal
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

from .client import Client, Endpoint
from .faults import LEASE_S, SMALLEST_NETWORK
from .hosts import Namespaces
from .observer import Observer
from .processes import Process, Processes
from .record import REPAIRED_COPIES, Call, Event
from .sweep import THREADS, Wait, insist
from .wide_faults import STUCK_S, WideFaults
from .workload import Workload

OWN_IMAGES = 60


class MergeFaults(WideFaults):
    def menu(self) -> list[Callable[[], None]]:
        forks = [self.recover_beside_live_holders] if isinstance(self._network.hosts, Namespaces) else []
        return [*super().menu(), *forks, self.online_restore]

    def recover_beside_live_holders(self) -> None:
        """The machines of one range's holders are cut off, and an operator gives up on them. Both sides take load."""
        by_holders = dict.fromkeys(peer.machine for peer in self._partners(len(self._network.peers)))
        far = list(by_holders)[: min(REPAIRED_COPIES, self._network.machines // 2 + 1)]
        near = [machine for machine in range(self._network.machines) if machine not in far]
        cut_off, operator = self._peers_of(far), self._chance.choice(self._peers_of(near))
        untouched, contested = self._publish_own_images(), self._publish_own_images()
        first_of_the_fork = self._workload.newest
        with self._strike("fork", len(self._network.peers)):
            with self._cut("partition before a recover", [(far, near), (near, far)]):
                time.sleep(STUCK_S)
                start = self._recorder.now()
                recovery = self._succeed(self._network, operator, "recover", "--accept-data-loss")
                share = sum(2 ** -int(name.split("/")[1]) for name in recovery.get("ranges", []))
                self._recorder.mark("expectation", what=f"it rebuilds some of the ring: {share:.0%}", met=share > 0)
                with self._spell("apart"):
                    self._read_each(untouched, self._endpoints(self._peers_of(near)))
                    self._network.renew_invite(operator)
                    too_few = SMALLEST_NETWORK - len(self._peers_of(near))
                    newcomers = [self._network.join_in_place_of(operator) for _ in range(too_few)]
                    self._observer.admit([peer.address for peer in newcomers])
                    self._change_each(contested)
                    for _ in range(self._chance.choice([0, 2, 8])):
                        self._read_each(untouched, self._endpoints(self._peers_of(near)))
                        time.sleep(LEASE_S)
                    for _ in range(4):  # These cross the healing.
                        self._workload.publish_at(self._endpoints(cut_off[:REPAIRED_COPIES]))
                        time.sleep(0.4)
            if share >= 0.5:
                self._rejoin(cut_off)
            self._read_each(untouched, self._endpoints(self._peers_of(near)))
            self._expect_hand_ins_to_end()
        self._recorder.add(Event("fork", start, self._recorder.now(), " ".join(peer.address for peer in cut_off)))
        of_the_load = range(first_of_the_fork, self._workload.newest)
        self._read_each([*untouched, *contested, *of_the_load], self._workload.endpoints)
        for peer in self._network.peers:
            shutil.rmtree(peer.old_copy, ignore_errors=True)  # Its past may have ended.
        for peer in newcomers:
            self._leave(peer)

    def _rejoin(self, peers: Sequence[Process]) -> None:
        """They are turned away, and so may have exited already."""
        with self._strike(f"rejoin: {' '.join(peer.name for peer in peers)}", len(peers)):
            for peer in peers:
                time.sleep(self._chance.uniform(0, LEASE_S))
                peer.signal(self._chance.choice([signal.SIGTERM, signal.SIGKILL]))
                peer.reap()
                peer.start(self._network.invite, "--rejoin")

    def _expect_hand_ins_to_end(self) -> None:
        self._observer.expect_recovery()
        self._observer.expect_one_network()
        self._observer.expect_health()
        left = [file.name for peer in self._network.peers for file in peer.data.glob("set-aside-*")]
        self._recorder.mark("expectation", what=" ".join(["healthy means handed in", *left[:3]]), met=not left)

    def online_restore(self) -> None:
        """The load never stops. A holder dies during the first backup, and another during its restore."""
        folder = self._network.folder / f"restore-at-{self._recorder.now():.0f}"
        folder.mkdir()
        numbers, older = self._publish_own_images(), folder / "older.backup"
        self._beside_a_crash("backup", older)
        self._change_each(numbers)
        self._beside_a_crash("restore", older)
        self._read_each(numbers, self._workload.endpoints)
        # The older comes last, so that only the removals which the newer carries keep its images away.
        self._restore_into_a_new_network(folder, [*self._back_up_all(folder), older])

    def _beside_a_crash(self, command: str, file: Path) -> None:
        victim, operator = self._some(2)
        with self._spell(command), ThreadPoolExecutor(1) as shell:
            done = shell.submit(self._succeed, self._network, operator, command, str(file))
            time.sleep(self._chance.uniform(0, 0.2))
            self._restart_after(f"crash during a {command}", [victim], lambda _: None)
            done.result()
        self._observer.expect_recovery()

    def _back_up_all(self, folder: Path) -> list[Path]:
        """In one file, or in one for each publisher."""
        if self._chance.random() < 0.5:
            peers, options = self._some(1), []
        else:
            peers, options = list({peer.publisher: peer for peer in self._network.peers}.values()), ["--mine"]
        files = {folder / f"{peer.name}.backup": peer for peer in peers}
        with self._spell("backup"):
            for file, peer in files.items():
                self._succeed(self._network, peer, "backup", *options, str(file))
        return list(files)

    def _restore_into_a_new_network(self, folder: Path, files: Sequence[Path]) -> None:
        numbers = self._workload.numbers()
        for key in self._network.folder.glob("publisher*.key"):
            shutil.copy(key, folder)
        new = Processes(folder, self._network.machines, self._network.hosts, own_disks=False, older=None)
        client = Client(self._recorder, new.token, self._seed, restored=True)
        reader = Workload(client, self._seed, 0)
        observer = Observer(reader)
        reads: list[Callable[..., Call]] = [client.get, client.audit, partial(client.search, one_changed=True)]

        def read_back(number: int) -> Wait:
            for read in reads:
                yield from insist(partial(read, reader.endpoints[number % SMALLEST_NETWORK], number))

        try:
            new.found(SMALLEST_NETWORK)
            if observer.admit([peer.address for peer in new.peers]):
                for file in files:
                    self._succeed(new, self._chance.choice(new.peers), "restore", str(file))
                observer.expect_all("the new network is read back", {n: read_back(n) for n in numbers})
                observer.expect_catalogues()
        finally:
            new.end()

    def _succeed(self, network: Processes, peer: Process, *words: str) -> Any:
        done = network.command(peer, *words)
        said = " ".join((done.stdout + done.stderr).split())[:200]
        what = f"{' '.join(words)} succeeds at {peer.name}: {said}"
        self._recorder.mark("expectation", what=what, met=done.returncode == 0)
        return {} if done.returncode else json.loads(done.stdout)

    @contextmanager
    def _spell(self, kind: str) -> Iterator[None]:
        start = self._recorder.now()
        yield
        self._recorder.add(Event(kind, start, self._recorder.now()))

    def _publish_own_images(self) -> dict[int, str]:
        """Their publishers, by number."""
        places = {self._workload.own_number(): self._chance.choice(self._workload.endpoints) for _ in range(OWN_IMAGES)}
        with ThreadPoolExecutor(THREADS) as clients:
            list(clients.map(lambda n: self._workload.client.publish(places[n], n, f"{n}m", rights="first"), places))
        return {number: at.publisher for number, at in places.items()}

    def _change_each(self, publishers: dict[int, str]) -> None:
        """Two writes in turn, of any kinds and at any of its publisher's peers."""
        client = self._workload.client

        def replace(at: Endpoint, _: int, name: str) -> Call:
            return client.publish(at, self._workload.own_number(), name, replace="true")

        def remove_all(at: Endpoint, number: int, _: str) -> Call:
            return client.remove(at, number)

        kinds: list[Callable[..., Call]] = [client.publish, client.edit, client.remove, client.remove_by_name]
        kinds += [replace, remove_all]

        def change(number: int) -> None:
            endpoints = [at for at in self._workload.endpoints if at.publisher == publishers[number]]
            chance = random.Random(f"{self._seed} {number}")
            for write in chance.choices(kinds, k=2):
                write(chance.choice(endpoints), number, f"{number}m")

        with ThreadPoolExecutor(len(publishers)) as clients:
            list(clients.map(change, publishers))

    def _read_each(self, numbers: Iterable[int], endpoints: Sequence[Endpoint]) -> None:
        def read(number: int) -> None:
            self._workload.client.get(random.choice(endpoints), number)
            self._workload.client.search(random.choice(endpoints), number, True)

        with ThreadPoolExecutor(THREADS) as clients:
            list(clients.map(read, numbers))
