"""Upgrades a network of an earlier release's real peers to this build, and checks that nothing is lost or comes back.

PYTHONPATH=scripts:python python3 bench/upgrade.py OLD_PROGRAM... [--all-at-once] [--seed 1] [--peers 7]

The first program founds the network, and all peers move through any further ones. So 0.5.0 and then 0.6.0 give folders
of 0.6.0 at level 1. Then the peers take this build in a random order, with pauses, while both sides are written to.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from http import HTTPStatus
from pathlib import Path

from local_network import PROGRAM, Network, Peer, first_port, running_network, wait_for
from mosaic_client import Client

PICTURES_AT_FIRST = 40
SCANS = 4
WRITES_IN_A_ROUND = 8
WRITE_DEADLINE_MS = 3000
COPIES = 3


def require(holds: object, what: str) -> None:
    if not holds:
        raise SystemExit(f"failed: {what}")


def draw(file: Path, chance: random.Random) -> Path:
    blots = file.with_suffix(".pgm")
    blots.write_bytes(b"P5 40 30 255 " + chance.randbytes(40 * 30))
    subprocess.run(["vips", "resize", blots, file, "8"], check=True)
    blots.unlink()
    return file


def command(program: Path, peer: Peer, name: str, *arguments: object) -> subprocess.CompletedProcess[str]:
    words = [str(word) for word in (program, name, "--peer", peer.url, *arguments)]
    return subprocess.run(words, capture_output=True, text=True, env={**os.environ, "MOSAIC_TOKEN": peer.token})


def succeed(program: Path, peer: Peer, name: str, *arguments: object) -> str:
    done = command(program, peer, name, *arguments)
    require(done.returncode == 0, f"{program} {name} at {peer.name}: {done.stdout}{done.stderr}")
    return done.stdout


@dataclass(frozen=True)
class Picture:
    file: Path
    id: str
    # None once it is removed.
    title: str | None


class Ledger:
    """What the network has acknowledged. A picture drops out with a write whose outcome is unknown."""

    def __init__(self, folder: Path, chance: random.Random) -> None:
        self.pictures: dict[str, Picture] = {}
        self._folder = folder
        self._chance = chance

    def publish(self, peer: Peer) -> bool:
        file = draw(self._folder / f"{self._chance.getrandbits(64):x}.jpg", self._chance)
        target = f"/v1/images?name={file.name}&title=first&deadline_ms={WRITE_DEADLINE_MS}"
        answer = self._write(peer, "POST", target, file.read_bytes())
        if answer is not None:
            self.pictures[file.name] = Picture(file, answer["id"], "first")
        return answer is not None

    def change(self, peer: Peer, picture: Picture, title: str | None) -> bool:
        del self.pictures[picture.file.name]
        target = f"/v1/images/{picture.id}?deadline_ms={WRITE_DEADLINE_MS}"
        if title is None:
            answer = self._write(peer, "DELETE", target)
        else:
            answer = self._write(peer, "PATCH", f"{target}&name={picture.file.name}&title={title}")
        if answer is not None:
            self.pictures[picture.file.name] = Picture(picture.file, picture.id, title)
        return answer is not None

    def write_round(self, peers: list[Peer]) -> list[Peer]:
        """Publishes, an edit and a removal, all at once. Returns the peer of each that was acknowledged."""
        edited, removed = self._chance.sample([one for one in self.pictures.values() if one.title], 2)
        at = self._chance.choices(peers, k=WRITES_IN_A_ROUND)
        with ThreadPoolExecutor(WRITES_IN_A_ROUND) as pool:
            writes = [pool.submit(self.change, at[0], edited, f"{edited.title}-again")]
            writes += [pool.submit(self.change, at[1], removed, None)]
            writes += [pool.submit(self.publish, peer) for peer in at[2:]]
        return [peer for peer, write in zip(at, writes, strict=True) if write.result()]

    @staticmethod
    def _write(peer: Peer, method: str, target: str, body: bytes = b"") -> dict[str, str] | None:
        response = peer.request(method, target, body)
        known = (HTTPStatus.OK, HTTPStatus.SERVICE_UNAVAILABLE)
        require(response.status in known, f"{method} {target} at {peer.name}: {response}")
        return response.json() if response.status == HTTPStatus.OK else None


def check(network: Network, pictures: dict[str, Picture]) -> None:
    network.settle(timeout_s=300)
    clients = [Client(peer.url, peer.token) for peer in network.peers]
    listed = {listing.name: listing.title for listing in clients[0].listings()}
    for turn, (name, picture) in enumerate(pictures.items()):
        client = clients[turn % len(clients)]
        answer = client.search(picture.file, deadline_ms=10_000)
        found = [listing.title for result in answer.results if result.id == picture.id for listing in result.listings]
        require(not answer.partial, f"a complete search for {picture}")
        require(found == ([picture.title] if picture.title else []), f"{picture} is found as {found}")
        require(listed.get(name) == picture.title, f"{picture} is listed as {listed.get(name)}")
        if picture.title:
            audit = client.audit(picture.id)
            require(audit.postings > 0 and audit.min_copies >= COPIES, f"{picture} has {audit}")
            require(client.thumbnail(picture.id), f"a thumbnail of {picture}")


class Operator:
    """Restarts a network's peers with other programs, and ends those when its stack closes."""

    def __init__(self, stack: ExitStack, peers: list[Peer], program: Path) -> None:
        self.peers = peers
        self.programs = {peer.name: program for peer in peers}
        self._stack = stack
        self._processes: dict[str, subprocess.Popen[bytes]] = {}

    def stop(self, peer: Peer, how: signal.Signals = signal.SIGTERM) -> None:
        if process := self._processes.get(peer.name):
            process.send_signal(how)
            process.wait()
        else:
            os.kill(peer.pid, how)
            wait_for(lambda: not peer.is_running(), f"{peer.name} to stop")

    def start(self, peer: Peer, program: Path) -> None:
        def listens() -> bool:
            require(process.poll() is None, f"{peer.name} goes on running")
            with suppress(ConnectionError):
                return bool(peer.status())
            return False

        with peer.data.with_suffix(".log").open("a") as log:
            process = self._stack.enter_context(subprocess.Popen([program, *peer.command[1:]], stdout=log, stderr=log))
        self._stack.callback(process.kill)
        self._processes[peer.name] = process
        self.programs[peer.name] = program
        wait_for(listens, f"{peer.name} to listen")

    def move(self, peers: list[Peer], program: Path, how: signal.Signals = signal.SIGTERM) -> None:
        for peer in peers:
            self.stop(peer, how)
        for peer in peers:
            self.start(peer, program)


def try_to_recover(operator: Operator, peer: Peer) -> None:
    """Every peer is running, so none may be given up."""
    done = command(operator.programs[peer.name], peer, "recover", "--accept-data-loss")
    said = (done.stdout + done.stderr).strip()
    require("another version" in said or said.startswith("Rebuilt 0 ranges"), f"recover at {peer.name} says: {said}")


def upgrade_in_steps(operator: Operator, ledger: Ledger, chance: random.Random, longest_pause_s: float) -> None:
    order = chance.sample(operator.peers, len(operator.peers))
    count = 0
    while count < len(order):
        # Only a group can take a range's majority along, before the old side has replaced its members.
        group = order[count : count + chance.choice([1, 1, 2, len(order) // 2 + 1])]
        count += len(group)
        operator.move(group, PROGRAM, chance.choice([signal.SIGTERM, signal.SIGTERM, signal.SIGKILL]))
        pause_s = chance.choice([0, 0.1, 0.3, 1]) * longest_pause_s
        saved = ledger.write_round(operator.peers)
        time.sleep(pause_s)
        saved += ledger.write_round(operator.peers)
        sides = Counter("new" if operator.programs[at.name] == PROGRAM else "old" for at in saved)
        print(
            f"{count} upgraded, paused {pause_s:.0f} s, saved by old {sides['old']}, by new {sides['new']}", flush=True
        )
        if count < len(order):
            try_to_recover(operator, chance.choice(order[:count]))
            try_to_recover(operator, chance.choice(order[count:]))
    logs = {peer.name: peer.data.with_suffix(".log").read_text() for peer in order}
    require("upgrade the older peers" in logs[order[0].name], "the first upgraded peer has named the other version")
    require("upgrade this one" in logs[order[-1].name], "the last old peer has named the other version")


def check_the_way_back(operator: Operator, peer: Peer, old_programs: list[Path]) -> None:
    def contents() -> dict[Path, bytes]:
        return {file: file.read_bytes() for file in peer.data.rglob("*") if file.is_file()}

    operator.stop(peer)
    before = contents()
    for program in old_programs:
        for arguments in (peer.command[1:], [*peer.command[1:], "--rejoin"]):
            done = subprocess.run([program, *arguments], capture_output=True, text=True, timeout=20)
            require(done.returncode != 0 and "newer version" in done.stderr, f"{program} refuses: {done.stderr}")
    require(contents() == before, "the old programs leave the folder as it is")
    operator.start(peer, PROGRAM)


def check_commands(peer: Peer, scans: Path, programs: list[Path]) -> None:
    """The commands of an earlier release keep working too."""
    for program in programs:
        before = succeed(program, peer, "list", "--csv")
        succeed(program, peer, "publish", scans)
        require(succeed(program, peer, "list", "--csv") == before, f"a repeated sync by {program} changes nothing")
        require("scan1.jpg" in succeed(program, peer, "search", scans / "scan1.jpg"), f"{program} finds a scan")
        require("scan0.jpg" not in before, "the removed scan stays removed")


def check_backup(network: Network, backup: Path, pictures: dict[str, Picture]) -> None:
    folder = network.folder / "restored"
    folder.mkdir()
    (folder / "publisher.key").hardlink_to(network.folder / "publisher.key")
    with running_network(COPIES, folder=folder) as other:
        other.peers[0].run("restore", backup)
        check(other, pictures)


def found(network: Network, program: Path, peers: int, host: str | None) -> None:
    place: list[object] = ["--ports-from", first_port()]
    network.folder.mkdir(exist_ok=True)
    if host:
        hosts, secret = network.folder / "hosts", network.folder / "shared-secret"
        hosts.write_text(f"{host}:{first_port()}\n")
        secret.write_text(os.urandom(32).hex())
        place = ["--hosts", hosts, "--secret-file", secret]
    words = [program, "cluster", "up", "--dir", network.folder, "--peers", peers, *place]
    words += ["--", "--split-at", 5000, "--no-port-mapping"]
    subprocess.run([str(word) for word in words], check=True, stdout=subprocess.DEVNULL)


def run(network: Network, options: argparse.Namespace, stack: ExitStack) -> None:
    chance = random.Random(options.seed)
    founder, *later = options.old_programs
    old = options.old_programs[-1]
    found(network, founder, options.peers, options.host)
    stack.callback(network.cluster, "down")
    operator = Operator(stack, network.peers, founder)
    peers, scans = operator.peers, network.folder / "scans"
    ledger = Ledger(network.folder, chance)
    while len(ledger.pictures) < PICTURES_AT_FIRST:
        ledger.publish(chance.choice(peers))
    for program in later:
        operator.move(peers, program)
        network.settle()
    scans.mkdir()
    for number in range(SCANS):
        draw(scans / f"scan{number}.jpg", chance)
    succeed(old, peers[0], "publish", scans)
    succeed(old, peers[0], "remove", "--name", "scan0.jpg")
    (scans / "scan0.jpg").unlink()
    ledger.write_round(peers)
    succeed(old, peers[0], "backup", network.folder / "backup")
    backed_up = dict(ledger.pictures)
    level = json.loads(succeed(old, peers[0], "upgrade", "--json"))["level"]
    print(f"{len(peers)} peers of {peers[0].status()['version']} at level {level}", flush=True)

    if options.all_at_once:
        operator.move(peers, PROGRAM)
    else:
        upgrade_in_steps(operator, ledger, chance, options.longest_pause)
    check(network, ledger.pictures)
    require(len(ledger.write_round(peers)) == WRITES_IN_A_ROUND, "the upgraded network saves every write")
    check_commands(peers[-1], scans, [PROGRAM, old])
    check_the_way_back(operator, chance.choice(peers), options.old_programs)
    check(network, ledger.pictures)
    check_backup(network, network.folder / "backup", backed_up)
    removed = sum(picture.title is None for picture in ledger.pictures.values())
    print(f"all {len(ledger.pictures) - removed} pictures are whole, and none of the {removed} removed is back")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("old_programs", nargs="+", type=Path, metavar="OLD_PROGRAM")
    parser.add_argument("--all-at-once", action="store_true", help="stop all peers before any is started")
    parser.add_argument("--peers", type=int, default=7)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--longest-pause", type=float, default=100, metavar="SECONDS")
    parser.add_argument("--host", help="an address of this machine; off loopback, peers also test their reach")
    parser.add_argument("--dir", type=Path, help="a new folder that keeps the peers' data and logs")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="mosaic-") as scratch, ExitStack() as stack:
        run(Network(options.dir or Path(scratch)), options, stack)


if __name__ == "__main__":
    main()
