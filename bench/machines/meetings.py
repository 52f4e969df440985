"""How the machines keep step. After each step all send machine 0 a report, and get back one verdict.

Reports and verdicts are figures. What a machine runs is fixed by its own command line.
"""

import contextlib
import hashlib
import hmac
import http.client
import ipaddress
import json
import resource
import socket
import sys
import threading
import time
import zlib
from collections import defaultdict
from collections.abc import Callable, Collection
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any, Protocol

Report = dict[str, Any]
Verdict = dict[str, Any]
# Gets the reports by machine. Only machine 0 calls it.
Judge = Callable[[dict[int, Report]], Verdict]
# Whether these reports would do for a verdict.
Quorum = Callable[[dict[int, Report]], bool]

LONGEST_POLL_S = 15
RETRY_PAUSE_S = 0.5
# For machines that were expected to fail, once all the others have come.
SHORT_WAIT_S = 10
# For the slowest machines, once a quorum has come.
GRACE_S = 2
MOST_REPORT_BYTES = 4 << 20


def never(_: dict[int, Report]) -> bool:
    return False


class LostTouch(Exception):
    pass


class Meetings(Protocol):
    def meet(
        self, name: str, report: Report, judge: Judge, may_be_lost: Collection[int] = (), quorum: Quorum = never
    ) -> Verdict: ...

    def close(self) -> None: ...


def password_from(secret: bytes) -> str:
    return hashlib.sha256(b"meetings:" + secret.strip()).hexdigest()


class Chair:
    """Machine 0's side. It waits for a silent machine once, and again only after it has been heard from.

    A meeting with a quorum does not wait for the slowest machines, nor give them up. They get the verdict later.
    """

    def __init__(self, address: tuple[str, int], password: str, machines: int, patience_s: float) -> None:
        self.password = password
        self.machines = machines
        self._patience_s = patience_s
        lock = threading.Lock()
        self._heard = threading.Condition(lock)
        self._decided = threading.Condition(lock)
        self._awaited = set(range(machines))
        self._reports: dict[str, dict[int, Report]] = defaultdict(dict)
        self._verdicts: dict[str, Verdict] = {}
        self._yet_to_be_told: set[int] = set()
        self._last = ""
        self._closing = False
        self._server = Server(address, self)
        threading.Thread(target=self._server.serve_forever, daemon=True).start()

    def meet(
        self, name: str, report: Report, judge: Judge, may_be_lost: Collection[int] = (), quorum: Quorum = never
    ) -> Verdict:
        self.take(name, 0, report)
        with self._heard:
            came = self._reports[name]
            self._heard.wait_for(
                lambda: self._awaited.difference(may_be_lost) <= came.keys() or quorum(came), self._patience_s
            )
            if quorum(came):
                self._heard.wait_for(lambda: self._awaited <= came.keys(), GRACE_S)
            else:
                self._heard.wait_for(lambda: self._awaited.intersection(may_be_lost) <= came.keys(), SHORT_WAIT_S)
                self._awaited = set(came)
            reports = dict(came)
        verdict = judge(reports)
        with self._decided:
            self._verdicts[name], self._last = verdict, name
            self._yet_to_be_told = set(reports) - {0}
            self._decided.notify_all()
        return verdict

    def close(self) -> None:
        with self._heard:
            self._closing = True
            self._heard.wait_for(lambda: not self._yet_to_be_told, min(self._patience_s, LONGEST_POLL_S))
        self._server.shutdown()
        self._server.server_close()

    def reports(self) -> dict[str, dict[int, Report]]:
        """By meeting and machine, with those that came too late for the verdict."""
        with self._heard:
            return {name: dict(reports) for name, reports in self._reports.items()}

    def take(self, name: str, machine: int, report: Report) -> bool:
        with self._heard:
            # That machine may have begun its next trial.
            if self._closing and name != self._last:
                return False
            self._reports[name][machine] = report
            self._awaited.add(machine)
            self._heard.notify()
            return True

    def await_verdict(self, name: str) -> Verdict | None:
        with self._decided:
            self._decided.wait_for(lambda: name in self._verdicts, LONGEST_POLL_S)
            return self._verdicts.get(name)

    def note_told(self, name: str, machine: int) -> None:
        with self._heard:
            if name == self._last:
                self._yet_to_be_told.discard(machine)
                self._heard.notify()


class Server(ThreadingHTTPServer):
    request_queue_size = 4096

    def __init__(self, address: tuple[str, int], chair: Chair) -> None:
        self.chair = chair
        # Every machine keeps a connection open.
        most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        host = socket.gethostbyname(address[0])
        super().__init__((host if ipaddress.ip_address(host).is_loopback else "", address[1]), Handler)

    def handle_error(self, request: Any, client_address: Any) -> None:
        if not isinstance(sys.exception(), OSError):
            super().handle_error(request, client_address)


class Handler(BaseHTTPRequestHandler):
    """PUT /MEETING/MACHINE hands in a report, and GET of the same waits a while for the verdict."""

    server: Server
    timeout = 4 * LONGEST_POLL_S

    def do_PUT(self) -> None:
        if caller := self._caller():
            size = self.headers.get("Content-Length", "")
            if not size.isdecimal() or int(size) > MOST_REPORT_BYTES:
                return self._answer(HTTPStatus.REQUEST_ENTITY_TOO_LARGE)
            taken = self.server.chair.take(*caller, json.loads(zlib.decompress(self.rfile.read(int(size)))))
            self._answer(HTTPStatus.NO_CONTENT if taken else HTTPStatus.GONE)

    def do_GET(self) -> None:
        if caller := self._caller():
            verdict = self.server.chair.await_verdict(caller[0])
            if verdict is None:
                return self._answer(HTTPStatus.NO_CONTENT)
            self._answer(HTTPStatus.OK, json.dumps(verdict).encode())
            self.server.chair.note_told(*caller)

    def log_message(self, format: str, *args: Any) -> None:
        pass

    def _caller(self) -> tuple[str, int] | None:
        chair = self.server.chair
        name, _, machine = self.path.removeprefix("/").partition("/")
        if not hmac.compare_digest(self.headers.get("Authorization", "").encode(), chair.password.encode()):
            self._answer(HTTPStatus.FORBIDDEN)
        elif not machine.isdecimal() or not 0 < int(machine) < chair.machines:
            self._answer(HTTPStatus.NOT_FOUND)
        else:
            return name, int(machine)
        return None

    def _answer(self, status: HTTPStatus, body: bytes = b"") -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


class Member:
    """Every other machine's side. It waits for as long as machine 0 answers, and raises LostTouch otherwise."""

    def __init__(self, address: tuple[str, int], password: str, machine: int, patience_s: float) -> None:
        self._address = address
        self._password = password
        self._machine = machine
        self._patience_s = patience_s

    def meet(
        self, name: str, report: Report, judge: Judge, may_be_lost: Collection[int] = (), quorum: Quorum = never
    ) -> Verdict:
        self._ask("PUT", name, zlib.compress(json.dumps(report).encode()))
        while not (answer := self._ask("GET", name)):
            pass
        return dict(json.loads(answer))

    def close(self) -> None:
        pass

    def _ask(self, method: str, name: str, body: bytes | None = None) -> bytes:
        deadline = time.monotonic() + self._patience_s
        while True:
            try:
                with contextlib.closing(http.client.HTTPConnection(*self._address, 2 * LONGEST_POLL_S)) as connection:
                    connection.request(method, f"/{name}/{self._machine}", body, {"Authorization": self._password})
                    response = connection.getresponse()
                    if response.status == HTTPStatus.FORBIDDEN:
                        raise LostTouch("machine 0 has another secret")
                    if response.status in (HTTPStatus.OK, HTTPStatus.NO_CONTENT):
                        return response.read()
                    problem = response.reason
            except (OSError, http.client.HTTPException) as error:
                problem = str(error)
            if time.monotonic() > deadline:
                raise LostTouch(f"machine 0 has not answered for {self._patience_s:.0f} s: {problem}")
            time.sleep(RETRY_PAUSE_S)
