"""Requests to one peer: their token, their repeats, and the limits of writes."""

from __future__ import annotations

import contextlib
import http.client
import io
import ipaddress
import json
import math
import os
import re
import secrets
import socket
import ssl
import threading
import time
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeAlias
from urllib.parse import quote, urlencode, urlsplit

import numpy as np

from ._errors import Busy, MosaicError, NotFoundAgain

Parameters: TypeAlias = Mapping[str, object]

_TIMEOUT_S = 120
# How long a write may take to get its place in the order. It is also the wait after one that got no answer.
_WRITE_TIME_S = 12
# A picture also needs time to arrive.
_USUAL_LINE_BYTES_A_SECOND = 1_000_000
_QUICKEST_FAILOVER_S = 0.9


@dataclass(frozen=True)
class _Response:
    status: int
    fields: dict[str, Any] | None
    """None unless the body is a JSON object, or a thumbnail, which stands under "jpeg"."""
    retry_after_s: float
    run: str
    """That of the peer's clock. A proxy's own answers have none."""
    time_at_peer_s: float
    is_repeated: bool
    """Another copy of the request may be under way."""


class _PeerClocks:
    """The clocks of the peers at one URL, by which a client tells them when a write is too late. See docs/http.md."""

    # Their limits still fit the 8 KiB that proxies commonly allow for one header.
    MOST_RUNS = 256
    _FRESH_FOR_S = 30
    # Each of two clocks may be off by 2%.
    _SLOWEST_RATE = 0.96

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._readings: dict[str, tuple[int, float]] = {}
        self._fresh_until = -math.inf

    def note(self, header: str) -> None:
        run, _, milliseconds = header.partition(".")
        with self._lock:
            if milliseconds.isdecimal():
                self._fresh_until = time.monotonic() + self._FRESH_FOR_S
                self._readings.pop(run, None)
                self._readings[run] = (int(milliseconds), time.monotonic())
                self._readings = dict(list(self._readings.items())[-self.MOST_RUNS :])

    def is_stale(self) -> bool:
        return time.monotonic() > self._fresh_until

    def not_after(self, limit: float) -> str:
        """A time that no peer's clock reaches later than ours reaches `limit`. Empty if no answer had a clock."""
        with self._lock:
            return ",".join(
                f"{run}.{milliseconds + int(1000 * self._SLOWEST_RATE * (limit - received))}"
                for run, (milliseconds, received) in self._readings.items()
            )


def _response_of(response: http.client.HTTPResponse) -> _Response:
    body = response.read()
    try:
        fields = {"jpeg": body} if body.startswith(b"\xff\xd8") else json.loads(body)
    except ValueError:
        fields = None
    retry_after = response.getheader("Retry-After", "")
    took_ms = response.getheader("Mosaic-Took", "")
    return _Response(
        response.status,
        fields if isinstance(fields, dict) else None,
        int(retry_after) if retry_after.isdecimal() else 1,
        response.getheader("Mosaic-Clock", "").partition(".")[0],
        int(took_ms) / 1000 if took_ms.isdecimal() else 0,
        response.getheader("Mosaic-Repeated") is not None,
    )


def _may_have_failed_over(method: str, not_after: str, response: _Response, taken_s: float) -> bool:
    """A balancer repeats an idempotent request at another peer if the first is silent. That one may yet get it."""
    suits_another_peer = any(not limit.startswith(response.run) for limit in not_after.split(","))
    was_held_up = taken_s - response.time_at_peer_s >= _QUICKEST_FAILOVER_S
    may_be_repeated = method in ("DELETE", "PUT") or "," not in not_after
    return response.is_repeated or (may_be_repeated and suits_another_peer and was_held_up)


def _is_write(method: str, path: str) -> bool:
    return method != "GET" and path != "/v1/search"


def _is_answer_of_a_peer(method: str, path: str, fields: dict[str, Any]) -> bool:
    """A proxy may answer with JSON of its own, and give an id to the request."""
    if _is_write(method, path):
        return fields.get("saved") is True
    own_fields = {"search": "results", "copies": "results", "status": "ready", "audit": "postings", "thumbnail": "jpeg"}
    own_fields["profile"] = "contact"
    return own_fields.get(path.rpartition("/")[2], "listings") in fields


def _text_of(value: object) -> str:
    """Bytes of a file's name that are not UTF-8 are spelled as in a URL, as the commands do."""
    if isinstance(value, bool):
        return str(value).lower()
    if isinstance(value, float | np.floating) and np.isnan(value):
        raise MosaicError("bad_request", 'a value is NaN, as for an empty cell; give None to leave it out, or ""')
    if isinstance(value, bytes):
        value = value.decode(errors="surrogateescape")
    return re.sub("[\udc80-\udcff]", lambda escaped: f"%{ord(escaped[0]) - 0xDC00:02X}", str(value))


def _leads_to_this_machine(connection: socket.socket) -> bool:
    """Judges the connection itself, since a name may have several addresses, and others later."""
    host, port = connection.getpeername()[:2]
    if host == connection.getsockname()[0] or ipaddress.ip_address(host).is_loopback:
        return True
    # An interface's second IPv4 address is reached from its first. With net.ipv4.ip_nonlocal_bind any address can be
    # bound, but there is still a route only from the machine's own. Nothing is sent.
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        try:
            probe.bind((host, 0))
            probe.connect((host, port))
        except OSError:
            return False
    return True


def _users_own_token() -> str:
    file = Path(os.environ.get("XDG_CONFIG_HOME") or Path.home() / ".config") / "mosaic/token"
    return file.read_text().strip() if file.exists() else ""


class Connection:
    def __init__(self, url: str | None, token: str | None, patience_s: float) -> None:
        url = url or os.environ.get("MOSAIC_PEER") or "http://127.0.0.1:7101"
        self._url = urlsplit(url)
        if self._url.scheme not in ("http", "https") or not self._url.hostname:
            raise ValueError(f"{url!r} is not a peer's URL, such as http://127.0.0.1:7101")
        self._given_token = (os.environ.get("MOSAIC_TOKEN") or None) if token is None else token
        self._patience_s = patience_s
        self._clocks = _PeerClocks()

    def call(self, method: str, path: str, parameters: Parameters, body: bytes = b"") -> dict[str, Any]:
        given = {name: value for name, value in parameters.items() if value is not None}
        texts = {name: _text_of(value) for name, value in given.items()}
        query = urlencode(texts, quote_via=quote)
        target = f"{path}?{query}" if query else path
        is_write = _is_write(method, path)
        write_time_s = _WRITE_TIME_S + len(body) / _USUAL_LINE_BYTES_A_SECOND
        deadline = time.monotonic() + self._patience_s
        is_repeated = False
        while True:
            began = time.monotonic()
            response = self._write(method, target, body, write_time_s) if is_write else self._send(method, target, body)
            fields = response.fields or {}
            if response.status == 200 and _is_answer_of_a_peer(method, path, fields):
                return {**fields, "at_least": True} if is_repeated and method == "DELETE" else fields
            if response.status != 503:
                raise self._error_of(response, is_repeated)
            if (taken_s := time.monotonic() - began) > write_time_s:
                # The line or the picture may be too slow for that time, which says nothing of the network.
                write_time_s = 2 * taken_s
                deadline += 0 if is_repeated else taken_s + response.retry_after_s
            if time.monotonic() + response.retry_after_s > deadline:
                raise Busy("busy", fields.get("message", "the peer or its proxy is busy"))
            time.sleep(response.retry_after_s)
            is_repeated = True

    def _error_of(self, response: _Response, is_repeated: bool) -> Exception:
        match response.fields:
            case {"unknown_route": True, "message": str(message)}:
                return MosaicError("bad_request", f"{self._url.geturl()} does not serve this request: {message}")
            case {"error": "not_found", "message": str(message)} if is_repeated:
                return NotFoundAgain("not_found", message)
            case {"error": str(code), "message": str(message)} if response.status < 500:
                return MosaicError(code, message)
        return OSError(f"{self._url.geturl()} answered {response.status}, and not as a Mosaic peer does")

    def _write(self, method: str, target: str, body: bytes, time_s: float) -> _Response:
        """Once this has returned or raised, the request cannot override a later write."""
        if self._clocks.is_stale() and (response := self._send("GET", "/v1/token")).status != 200:
            return response
        try_id = secrets.token_hex(8)
        for _ in range(_PeerClocks.MOST_RUNS):
            limit = time.monotonic() + time_s
            not_after = self._clocks.not_after(limit)
            response = self._write_until(limit, not_after, try_id, method, target, body)
            # A peer refuses, before it does anything, a write that has no limit by its own clock.
            was_for_other_clocks = response.status == 503 and not_after and response.run not in not_after
            if not was_for_other_clocks or not self._learn_clocks():
                break
        return response

    def _learn_clocks(self) -> bool:
        """Asks until a proxy leads to some peer twice, which is cheaper than sending a picture to each of them."""
        runs: set[str] = set()
        while (run := self._send("GET", "/v1/token").run) not in runs:
            if len(runs) == _PeerClocks.MOST_RUNS:
                return False
            runs.add(run)
        return True

    def _write_until(
        self, limit: float, not_after: str, try_id: str, method: str, target: str, body: bytes
    ) -> _Response:
        may_be_under_way = False
        began = time.monotonic()
        try:
            response = self._send(
                method, target, body, {"Mosaic-Not-After": not_after, "Mosaic-Try": try_id} if not_after else {}
            )
            taken_s = time.monotonic() - began
            may_be_under_way = not response.run or _may_have_failed_over(method, not_after, response, taken_s)
            return response
        except OSError as error:
            may_be_under_way = not isinstance(error, ConnectionRefusedError)
            raise
        finally:
            if may_be_under_way and not_after:
                time.sleep(max(0, limit - time.monotonic()))

    def _token_for(self, connection: socket.socket) -> str:
        """The user's own token goes to no other machine, which could use it here."""
        if self._given_token is not None:
            return self._given_token
        return _users_own_token() if _leads_to_this_machine(connection) else ""

    def _send(self, method: str, target: str, body: bytes = b"", headers: Mapping[str, str] | None = None) -> _Response:
        kind = http.client.HTTPSConnection if self._url.scheme == "https" else http.client.HTTPConnection
        connection = kind(self._url.netloc, timeout=_TIMEOUT_S)
        try:
            connection.connect()
            # The peer tells pictures from arrays by their content.
            usual = {
                "Content-Type": "application/octet-stream",
                "Content-Length": str(len(body)),
                "Authorization": f"Bearer {self._token_for(connection.sock)}",
            }
            # The timeout is for each piece of a stream, where it would be for the whole of `bytes`.
            stream = io.BytesIO(body) if body else None
            # A peer may refuse a body before taking all of it, so a failed write can still have an answer.
            with contextlib.suppress(ConnectionError, ssl.SSLEOFError):
                connection.request(method, self._url.path.rstrip("/") + target, stream, {**usual, **(headers or {})})
            response = connection.getresponse()
            self._clocks.note(response.getheader("Mosaic-Clock", ""))
            return _response_of(response)
        except http.client.HTTPException as error:
            raise OSError(f"the answer of {self._url.geturl()} broke off or is not HTTP: {error!r}") from error
        finally:
            connection.close()
