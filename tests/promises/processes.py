"""Real peer processes and their folders, started as docs/running.md says."""

from __future__ import annotations

import json
import random
import secrets
import shutil
import signal
import subprocess
from collections.abc import Callable, Sequence
from pathlib import Path

from local_network import PROGRAM, mosaic, wait_for

from .disks import Disk
from .hosts import Loopback

SPLIT_AT = 600


class Process:
    def __init__(self, folder: Path, disk: Path, number: int, machine: int, publisher: int, hosts: Loopback) -> None:
        self.name = f"peer{number}"
        self.machine = machine
        self.machine_name = f"m{machine}"
        self.options: Sequence[str] = ()  # For every start.
        self.tuning: Sequence[str] = ()
        self.publisher = publisher
        self.program = PROGRAM
        self._hosts = hosts
        self.take_new_port()
        self.data = disk / self.name
        self.old_copy = folder / f"{self.name}.old"
        self.launcher = hosts.launcher(machine)
        self._options = [
            *("--data", self.data),
            *("--token-file", folder / "token", "--publisher-key", folder / f"publisher{publisher}.key"),
        ]
        self.log = folder / f"{self.name}.log"
        self._child: subprocess.Popen[bytes] | None = None

    @property
    def address(self) -> str:
        return f"{self._hosts.host(self.machine)}:{self.port}"

    @property
    def pid(self) -> int:
        assert self._child
        return self._child.pid

    def take_new_port(self) -> None:
        """For the next start. It is higher than every other peer's."""
        self.port = self._hosts.take_port()

    def start(self, invite: str = "", *options: str) -> None:
        addresses = ("--listen", self.address, "--http", self.address)
        join = ("--join", invite) if invite else ()
        options = ("--machine", self.machine_name, *self.tuning, *self.options, *options)
        command = [*self.launcher, self.program, "peer", *self._options, *addresses, *options, *join]
        with self.log.open("a") as log:
            self._child = subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def exit_code(self) -> int | None:
        """None unless it has ended without `reap` being called."""
        return self._child.poll() if self._child else None

    def signal(self, number: signal.Signals) -> None:
        if self._child:
            self._child.send_signal(number)

    def reap(self) -> None:
        if self._child:
            self._child.wait()
        self._child = None

    def keep_old_copy(self) -> None:
        """Requires that the peer is paused or dead."""
        shutil.rmtree(self.old_copy, ignore_errors=True)
        subprocess.run(["cp", "-a", self.data, self.old_copy], check=True)

    def restore_old_copy(self) -> None:
        self.empty_folder()
        shutil.copytree(self.old_copy, self.data)
        self._sync_folder()

    def empty_folder(self) -> None:
        shutil.rmtree(self.data)

    def damage_files(self, chance: random.Random) -> str:
        files = sorted(file for file in self.data.rglob("*") if file.is_file() and file.stat().st_size)
        done = []
        for file in chance.sample(files, min(3, len(files))):
            content = bytearray(file.read_bytes())
            place = chance.randrange(len(content))
            harm = chance.choice(["flip", "zero", "cut", "delete"])
            if harm == "flip":
                content[place] ^= 1 << chance.randrange(8)
            elif harm == "zero":
                content[place : place + 4096] = bytes(len(content[place : place + 4096]))
            elif harm == "cut":
                del content[place:]
            file.write_bytes(content)
            if harm == "delete":
                file.unlink()
            done.append(f"{harm} {file.name} at {place}")
        self._sync_folder()
        return f"{self.name}: {', '.join(done)}"

    def _sync_folder(self) -> None:
        """A later power cut must not damage the files that the driver wrote, which the peer has no reason to sync."""
        subprocess.run(["sync", self.data, *self.data.rglob("*")], check=True)


class Processes:
    """A network with two publishers, whose peers are dealt to the machines in turn."""

    def __init__(self, folder: Path, machines: int, hosts: Loopback, own_disks: bool, older: Path | None) -> None:
        """With `older`, that program founds the network and runs its peers until they are upgraded."""
        self.older = older
        self.folder = folder
        self.machines = machines
        self.hosts = hosts
        self.disks = [Disk(folder / f"m{machine}") for machine in range(machines)] if own_disks else []
        self.peers: list[Process] = []
        self.invite = ""
        self.split_at: int | None = SPLIT_AT  # None leaves it to the peers, whose words may then never change.
        self.options_on: Callable[[int], Sequence[str]] = lambda machine: ()
        self.launcher_on: Callable[[int], list[str]] = lambda machine: []
        self.token = secrets.token_hex(16)
        self._started = 0
        (folder / "token").touch(0o600)
        (folder / "token").write_text(self.token)

    def found(self, peers: int) -> None:
        program = self.older or PROGRAM
        founder = self._new(0, 0, program)
        arguments = ("--data", founder.data, "--listen", founder.address, "--peers", peers, "--json")
        self.invite = _invite_in(subprocess.check_output([program, "init", *map(str, arguments)], text=True))
        founder.start(self.invite)
        for number in range(1, peers):
            if number <= 2:
                # A key is made at its first peer's start, and the next peer to use it must find it there.
                wait_for((self.folder / f"publisher{number - 1}.key").exists, "a publisher key")
            self._new(number % self.machines, number % 2, program).start(self.invite)

    def join_in_place_of(self, former: Process, *options: str) -> Process:
        """On its machine, and with its key: once no peer has a key, nobody can remove that publisher's listings."""
        peer = self.new_beside(former)
        peer.start(self.invite, *options)
        return peer

    def new_beside(self, other: Process) -> Process:
        """The same, but it has yet to start."""
        return self._new(other.machine, other.publisher, other.program)

    def gateways(self) -> list[Process]:
        """Each machine's peer with the lowest address."""
        return list({peer.machine: peer for peer in sorted(self.peers, key=lambda peer: -peer.port)}.values())

    def renew_invite(self, peer: Process) -> None:
        """An invite names the peers of its day, and an empty folder needs one of them to be alive."""
        self.invite = _invite_in(self.command(peer, "invite").stdout)

    def command(self, peer: Process, *words: str) -> subprocess.CompletedProcess[str]:
        return mosaic(*words, "--peer", f"http://{peer.address}", "--json", token=self.token, check=False)

    def end(self) -> None:
        for peer in self.peers:
            peer.signal(signal.SIGKILL)
            peer.reap()

    def _new(self, machine: int, publisher: int, program: Path) -> Process:
        disk = self.disks[machine].folder if self.disks else self.folder
        self.peers.append(Process(self.folder, disk, self._started, machine, publisher, self.hosts))
        self.peers[-1].program = program
        self.peers[-1].tuning = ("--split-at", str(self.split_at)) if self.split_at else ()
        self.peers[-1].options = self.options_on(machine)
        self.peers[-1].launcher += self.launcher_on(machine)
        self._started += 1
        return self.peers[-1]


def _invite_in(output: str) -> str:
    return str(json.loads(output)["invite"])
