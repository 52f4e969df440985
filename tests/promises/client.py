"""The HTTP interface, with every request and answer recorded."""

from __future__ import annotations

import http.client
import itertools
import json
import re
import select
import socket
from collections.abc import Callable
from contextlib import closing
from dataclasses import dataclass, replace
from typing import Any
from urllib.parse import urlencode

from .images import image, twin_of
from .news import Directory
from .record import ABANDONED, BROKEN, NOT_SENT, PATIENCE_S, UNDECIDED, WRITES, Call, Recorder

HANG_UP_AFTER_S = 1.0


@dataclass(frozen=True)
class Endpoint:
    address: str  # HOST:PORT of a peer's HTTP server
    publisher: str = ""
    not_after: str | None = None  # See `Client.behind_a_proxy`.


def _is_readable_soon(connection: socket.socket) -> bool:
    poll = select.poll()
    poll.register(connection, select.POLLIN)
    return bool(poll.poll(HANG_UP_AFTER_S * 1000))


class Client:
    def __init__(self, recorder: Recorder, token: str, seed: int, restored: bool = False) -> None:
        self.recorder = recorder
        self.in_doubt: set[int] = set()  # Images with a write that may have reached only some holders.
        self._token = token
        self._seed = seed
        self._restored = restored
        self._titles = itertools.count()
        self._directories: dict[str, Directory] = {}

    def publish(
        self,
        at: Endpoint,
        number: int,
        name: str,
        authorized: bool = True,
        after_hanging_up: Callable[[], object] | None = None,
        **query: Any,
    ) -> Call:
        """With `after_hanging_up`, a slow peer sees its client leave, and then that function runs.

        Only the sending half is closed, so the answer is still heard.
        """
        title = f"t{next(self._titles)}"
        call = replace(self._about("publish", at, number), name=name, title=title, authorized=authorized)
        body = image(self._seed, number).body()
        return self._send(call, "POST", "/v1/images", {"name": name, "title": title, **query}, body, after_hanging_up)

    def remove(
        self,
        at: Endpoint,
        number: int,
        name: str = "",
        authorized: bool = True,
        after_hanging_up: Callable[[], object] | None = None,
        **query: Any,
    ) -> Call:
        call = replace(self._about("remove", at, number), name=name, authorized=authorized)
        query |= {"name": name} if name else {}
        return self._send(call, "DELETE", f"/v1/images/{call.image}", query, None, after_hanging_up)

    def edit(
        self, at: Endpoint, number: int, name: str, after_hanging_up: Callable[[], object] | None = None, **query: Any
    ) -> Call:
        """Gives the listing rights that no other write has given."""
        call = replace(self._about("edit", at, number), name=name)
        query = {"name": name, "rights": f"r{next(self._titles)}", **query}
        return self._send(call, "PATCH", f"/v1/images/{call.image}", query, None, after_hanging_up)

    def remove_by_name(
        self, at: Endpoint, number: int, name: str, after_hanging_up: Callable[[], object] | None = None, **query: Any
    ) -> Call:
        """`number` is one of the images that may have this name."""
        call = replace(self._about("remove", at, number), name=name)
        return self._send(call, "DELETE", "/v1/listings", {"name": name, **query}, None, after_hanging_up)

    def behind_a_proxy(self, at: Endpoint) -> Endpoint:
        """The same peer, for writes whose client it never sees leave. Their limit has passed when they are given up."""
        with closing(http.client.HTTPConnection(at.address, timeout=PATIENCE_S)) as connection:
            connection.request("GET", "/v1/status")
            run, _, clock_ms = connection.getresponse().getheader("Mosaic-Clock", "").partition(".")
        return replace(at, not_after=run and f"{run}.{int(clock_ms) + int(960 * HANG_UP_AFTER_S)}")

    def search(self, at: Endpoint, number: int, one_changed: bool = False, **query: Any) -> Call:
        call = replace(self._about_search(at, number), one_changed=one_changed)
        return self._send(call, "POST", "/v1/search", query, image(self._seed, number).body(one_changed))

    def search_own(self, at: Endpoint, number: int, one_changed: bool) -> Call:
        """Only among the listings of that peer's publisher."""
        call = replace(self._about("filtered", at, number), one_changed=one_changed)
        return self._send(call, "POST", "/v1/search", {"mine": "true"}, image(self._seed, number).body(one_changed))

    def look_up(self, at: Endpoint, number: int, name: str) -> Call:
        """In the catalogue of that peer's publisher. `number` is of the one image that may have this name."""
        call = replace(self._about("lookup", at, number), name=name)
        call = self._read_pages(call, "listings", "after", 100, name=name)
        self.recorder.add(call)
        return call

    def search_by_id(self, at: Endpoint, number: int) -> Call:
        call = self._about_search(at, number)
        return self._send(call, "POST", "/v1/search", {"id": call.image})

    def get(self, at: Endpoint, number: int) -> Call:
        call = self._about("get", at, number)
        return self._send(call, "GET", f"/v1/images/{call.image}", {})

    def audit(self, at: Endpoint, number: int, **query: Any) -> Call:
        call = self._about("audit", at, number)
        return self._send(call, "GET", f"/v1/images/{call.image}/audit", query)

    def leave(self, at: Endpoint, deadline_ms: int) -> bool:
        """Whether it has left. Unlike the command, this asks once."""
        call, query = Call("leave", 0, 0, 0, peer=at.address), {"deadline_ms": deadline_ms}
        return self._exchange(call, "POST", "/v1/leave", query, None, PATIENCE_S).status == 200

    def status(self, at: Endpoint) -> Call:
        call = self._exchange(Call("status", 0, 0, 0, peer=at.address), "GET", "/v1/status", {}, None, 5)
        if call.status == 200:
            kept = ("ready", "state", "peers", "vocabulary", "stored", "repairs_in_progress", "publisher", "machine")
            call = replace(call, answer={key: call.answer[key] for key in ("id", "health", *kept)})
        self.recorder.add(call)
        return call

    def metrics(self, at: Endpoint) -> dict[str, float]:
        """Requires that the peer is running."""
        text = self._exchange(Call("status", 0, 0, 0, peer=at.address), "GET", "/metrics", {}, None, PATIENCE_S).answer
        return {name: float(value) for name, value in re.findall(r"^(\w+) (\S+)$", text, re.MULTILINE)}

    def upgrade(self, at: Endpoint) -> dict[str, Any]:
        """How far an upgrade has come. Empty if the peer does not say."""
        call = self._exchange(Call("status", 0, 0, 0, peer=at.address), "GET", "/v1/upgrade", {}, None, 5)
        return dict(call.answer) if call.status == 200 else {}

    def ranges(self, at: Endpoint, recorded: bool = False) -> list[Any] | None:
        """This peer's views of its ranges. The answer is long, and worth recording only after a failure."""
        call = self._exchange(
            Call("status", 0, 0, 0, peer=at.address), "GET", "/v1/status", {"detail": "true"}, None, 5
        )
        if recorded:
            self.recorder.add(call)
        return list(call.answer["ranges"]) if call.status == 200 else None

    def directory(self, at: Endpoint) -> Directory | None:
        """The peers that this one lists, from all the pages. They are recorded whenever they have changed."""
        call = self._read_pages(Call("directory", 0, 0, 0, peer=at.address), "peers", "from", 256)
        if call.status != 200:
            return None
        directory = {
            state: {peer["id"]: peer["address"] for peer in call.answer["peers"] if peer["gone"] == (state == "gone")}
            for state in ("live", "gone")
        }
        if self._directories.get(at.address) != directory:
            self._directories[at.address] = directory
            self.recorder.add(replace(call, answer=directory))
        return directory

    def catalogue(self, at: Endpoint) -> Call:
        call = Call("catalogue", 0, 0, 0, peer=at.address, publisher=at.publisher)
        call = self._read_pages(call, "listings", "after", 100)
        self.recorder.add(call)
        return call

    def _read_pages(self, call: Call, subject: str, cursor: str, limit: int, **query: str) -> Call:
        """All the pages as one call, or the first that fails."""
        start, items, query = self.recorder.now(), [], query | {"limit": str(limit)}
        while (page := self._exchange(call, "GET", f"/v1/{subject}", query, None, PATIENCE_S)).status == 200:
            items += page.answer[subject]
            if not page.answer["next"]:
                return replace(page, start=start, answer={subject: items})
            query[cursor] = page.answer["next"]
        return page

    def _about(self, kind: str, at: Endpoint, number: int) -> Call:
        subject = image(self._seed, number)
        call = Call(kind, 0, 0, 0, peer=at.address, publisher=at.publisher, not_after=at.not_after)
        return replace(call, image=subject.id, number=number, descriptors=len(subject.descriptors))

    def _about_search(self, at: Endpoint, number: int) -> Call:
        twin = twin_of(number)
        return replace(self._about("search", at, number), twin="" if twin is None else image(self._seed, twin).id)

    def _send(
        self,
        call: Call,
        method: str,
        path: str,
        query: dict[str, Any],
        body: bytes | None = None,
        after_hanging_up: Callable[[], object] | None = None,
    ) -> Call:
        call = self._exchange(call, method, path, query, body, PATIENCE_S, after_hanging_up)
        if call.kind in WRITES and call.status in UNDECIDED:
            self.in_doubt.add(call.number)
        self.recorder.add(call)
        return call

    def _exchange(
        self,
        call: Call,
        method: str,
        path: str,
        query: dict[str, Any],
        body: bytes | None,
        patience_s: float,
        after_hanging_up: Callable[[], object] | None = None,
    ) -> Call:
        """Each call has its own connection, so a refused one is known to have had no effect."""
        target = f"{path}?{urlencode(query)}" if query else path
        headers = {"Content-Type": image(self._seed, call.number).content_type} if body else {}
        if call.not_after:
            headers["Mosaic-Not-After"] = call.not_after
        if call.kind in (*WRITES, "leave"):
            headers["Authorization"] = f"Bearer {self._token if call.authorized else 'wrong'}"
        connection = http.client.HTTPConnection(call.peer, timeout=patience_s)
        status, answer, retry_after = NOT_SENT, None, False
        start = self.recorder.now()
        try:
            connection.connect()
            status = BROKEN
            connection.request(method, target, body, headers)
            if after_hanging_up and not _is_readable_soon(connection.sock):
                if call.not_after is None:
                    connection.sock.shutdown(socket.SHUT_WR)
                call = replace(call, hung_up=self.recorder.now())
                after_hanging_up()
            response = connection.getresponse()
            text = response.read().decode(errors="replace")
            status, retry_after = response.status, response.getheader("Retry-After") is not None
            answer = json.loads(text)
        except json.JSONDecodeError as error:
            answer = error.doc
        except TimeoutError:
            status = NOT_SENT if status == NOT_SENT else ABANDONED
        except (OSError, http.client.HTTPException):
            pass
        finally:
            connection.close()
        call = replace(call, start=start, end=self.recorder.now(), request=f"{method} {target}")
        return replace(call, status=status, answer=answer, retry_after=retry_after, restored=self._restored)
