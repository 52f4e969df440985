"""Starts and drives a network of real peer processes on loopback, for the demo, the benchmarks and the tests."""

from __future__ import annotations

import http.client
import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parent.parent
PROGRAM = Path(os.environ.get("MOSAIC_PROGRAM", REPOSITORY / "build/bin/mosaic"))
# Below the ephemeral ports.
first_ports = range(10_000, 30_000, 2)
# Where `keep_logs` puts them, if anywhere.
kept_logs: Path | None = None


class CommandFailed(Exception):
    pass


def mosaic(*arguments: object, check: bool = True, token: str | None = None) -> subprocess.CompletedProcess[str]:
    environment = dict(os.environ) if token is None else {**os.environ, "MOSAIC_TOKEN": token}
    done = subprocess.run([PROGRAM, *map(str, arguments)], capture_output=True, text=True, env=environment)
    if check and done.returncode != 0:
        raise CommandFailed(f"mosaic {' '.join(map(str, arguments))}\n{done.stdout}{done.stderr}")
    return done


def wait_for(condition: Callable[[], object], what: str, timeout_s: float = 120) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"still waiting for {what} after {timeout_s} s")
        time.sleep(0.1)


def first_port(usual: int | None = None) -> int:
    """Where to start looking for free ports: MOSAIC_FIRST_PORT, `usual`, or any of `first_ports`."""
    return int(os.environ.get("MOSAIC_FIRST_PORT", usual or random.choice(first_ports)))


def keep_logs(folder: Path) -> None:
    """Saves what the peers below a folder have printed, before it is deleted."""
    if kept_logs is None:
        return
    for log in {*folder.glob("*.log"), *folder.glob("*/*.log")}:
        if not log.name.startswith("store-"):
            copy = kept_logs / log.relative_to(folder.parent)
            copy.parent.mkdir(parents=True, exist_ok=True)
            shutil.copyfile(log, copy)


@dataclass(frozen=True)
class Response:
    status: int
    body: bytes

    def json(self) -> Any:
        return json.loads(self.body)


@dataclass(frozen=True)
class Peer:
    name: str
    pid: int
    url: str
    address: str
    data: Path
    command: list[str]
    token: str

    def request(
        self, method: str, target: str, body: bytes = b"", content_type: str = "", timeout_s: float = 120
    ) -> Response:
        headers = {"Authorization": f"Bearer {self.token}"} | ({"Content-Type": content_type} if content_type else {})
        connection = http.client.HTTPConnection(self.url.removeprefix("http://"), timeout=timeout_s)
        try:
            connection.request(method, target, body, headers)
            response = connection.getresponse()
            return Response(response.status, response.read())
        finally:
            connection.close()

    def status(self) -> Any:
        return self.request("GET", "/v1/status").json()

    def run(self, command: str, *arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        """Runs a client command, such as `publish`, against this peer."""
        return mosaic(command, "--peer", self.url, *arguments, check=check, token=self.token)

    def ask(self, command: str, *arguments: object) -> Any:
        return json.loads(self.run(command, "--json", *arguments).stdout)

    def kill(self) -> None:
        os.kill(self.pid, signal.SIGKILL)
        wait_for(lambda: not self.is_running(), f"{self.name} to die")

    def is_running(self) -> bool:
        # A dying process has its ports and locks until its last thread has ended, though /proc lists no descriptors.
        try:
            status = Path(f"/proc/{self.pid}/status").read_text()
        except (FileNotFoundError, ProcessLookupError):
            return False
        return not ("State:\tZ" in status and "Threads:\t1\n" in status)


class Network:
    def __init__(self, folder: Path) -> None:
        self.folder = folder

    @property
    def peers(self) -> list[Peer]:
        file = json.loads((self.folder / "cluster.json").read_text())
        return [
            Peer(p["name"], p["pid"], p["http"], p["address"], Path(p["data"]), p["command"], file["token"])
            for p in file["peers"]
        ]

    def cluster(self, command: str, *arguments: object) -> str:
        """Runs `mosaic cluster up`, `add`, `down` or `churn`."""
        return mosaic("cluster", command, "--dir", self.folder, *arguments).stdout

    def load(self, *arguments: object) -> Any:
        """Runs `mosaic load` and returns its summary. Raises CommandFailed if an answer was wrong."""
        return json.loads(mosaic("load", *arguments, "--dir", self.folder, "--json").stdout)

    def settle(self, timeout_s: float = 120) -> None:
        """Waits until every peer is ready, knows the same vocabulary, and has no handover or repair under way."""

        def settled() -> bool:
            statuses = [peer.status() for peer in self.peers]
            return len({status["vocabulary"]["digest"] for status in statuses}) == 1 and all(
                status["ready"] and status["vocabulary"]["in_progress"] == status["repairs_in_progress"] == 0
                for status in statuses
            )

        wait_for(settled, "the network to settle", timeout_s)


@contextmanager
def running_network(
    peers: int, peer_options: Sequence[object] = (), cluster_options: Sequence[object] = (), folder: Path | None = None
) -> Iterator[Network]:
    """A new network that is stopped afterwards. Without a `folder`, its data and logs are then deleted too."""
    with tempfile.TemporaryDirectory(prefix="mosaic-") as scratch:
        network = Network(folder or Path(scratch))
        try:
            network.cluster("up", "--peers", peers, "--ports-from", first_port(), *cluster_options, "--", *peer_options)
            yield network
        finally:
            mosaic("cluster", "down", "--dir", network.folder, check=False)
            keep_logs(network.folder)


@contextmanager
def another_publisher(sponsor: Peer, *options: str) -> Iterator[Peer]:
    """A client with a key of its own. It has the sponsor's two port numbers, the other way round."""
    http_address = sponsor.address
    with tempfile.TemporaryDirectory(prefix="mosaic-") as folder:
        command = [str(PROGRAM), "peer", "--client-only", "--data", f"{folder}/data", *options]
        command += ["--publisher-key", f"{folder}/key", "--join", sponsor.ask("invite")["invite"]]
        command += ["--listen", sponsor.url.removeprefix("http://"), "--http", http_address]
        command += ["--token-file", sponsor.command[sponsor.command.index("--token-file") + 1]]
        with subprocess.Popen(command) as process:
            client = replace(sponsor, pid=process.pid, url=f"http://{http_address}", command=command)

            def is_ready() -> bool:
                with suppress(OSError):
                    return client.request("GET", "/v1/listings").status == http.client.OK
                return False

            try:
                wait_for(is_ready, "the new client")
                yield client
            finally:
                process.kill()
