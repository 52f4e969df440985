"""The record of a run: one JSON object a line, for each request with its answer and for each event.

All times are seconds on the recorder's one monotonic clock.
"""

from __future__ import annotations

import json
import threading
import time
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any
from urllib.parse import parse_qs, urlsplit

VERSION = 1

# Statuses of calls that got no HTTP answer.
NOT_SENT = 0
BROKEN = -1  # The peer's end of the connection closed.
ABANDONED = -2  # The client stopped waiting.
UNDECIDED = (503, BROKEN, ABANDONED)  # A write that ended so may still take effect.

PATIENCE_S = 40.0  # Longer than any pause, and than the 10 s that a write may take.
OUTSIDE_FAULTS = "faults from outside"
REPAIRED_COPIES = 4
WRITES = ("publish", "edit", "remove")


@dataclass(frozen=True)
class Call:
    kind: str  # publish, edit, remove, search, filtered, get, audit, catalogue, lookup, status or directory
    start: float
    end: float
    status: int
    answer: Any = None
    retry_after: bool = False
    request: str = ""
    peer: str = ""
    publisher: str = ""  # The key with which that peer signs.
    image: str = ""
    number: int = -1
    descriptors: int = 0
    twin: str = ""
    one_changed: bool = False
    name: str = ""  # Empty in a removal of all the publisher's listings.
    title: str = ""  # Unique to one publish, so that a listing shows which write it came from.
    authorized: bool = True
    hung_up: float | None = None  # When the client gave up, if it did so before the answer.
    not_after: str | None = None  # With this limit it gave up unseen. Otherwise it closed its sending half.
    restored: bool = False  # It asked a new network, into which the backups so far were restored.

    @property
    def over(self) -> float:
        """Whatever begins after this comes later, even if the peer has yet to answer."""
        return self.end if self.hung_up is None else self.hung_up

    def overlaps(self, other: Call) -> bool:
        return self.start <= other.over and other.start <= self.over

    @property
    def is_refusal(self) -> bool:
        """One of the two answers that promise 4 allows."""
        return self.status == 503 or (self.status == 200 and bool(self.answer.get("partial")))

    @property
    def is_complete(self) -> bool:
        return self.status in (200, 404) and not self.is_refusal

    @property
    def removes_by_name(self) -> bool:
        return self.request.startswith("DELETE /v1/listings")

    @property
    def needs_the_image(self) -> bool:
        """Whether it names the image by id, and so gets a 404 if there is none."""
        return self.kind in ("get", "audit") or self.request.startswith("POST /v1/search?id=")

    @property
    def wants_only_the_top(self) -> bool:
        return self.request.endswith("?k=1")

    @property
    def replaces(self) -> bool:
        return "replace=true" in self.request

    def parameter(self, name: str) -> str | None:
        """None if the request left it out."""
        values = parse_qs(urlsplit(self.request).query, keep_blank_values=True).get(name)
        return values[0] if values else None


@dataclass(frozen=True)
class Event:
    """Something that the driver did or saw.

    strike:      a fault began, which may take `peers` peers' copies out of reach.
    outnumbered: all this while, the peers whose addresses are in `what` could reach fewer than 3 live peers.
    silence:     some peers were paused all this while, which was too short for them to lose a seat.
    wide:        the load has edits, keypoints and near twins.
    varied:      the load has filtered and related searches, and looks names up in the catalogues.
    calm:        all this while there was no fault, and every peer had said `healthy` before.
    spread:      all this while, three machines or more were up, and every peer had said `healthy` since they were.
    fork:        from the start of a `recover` without the live peers in `what`, until all was handed in.
    apart:       from the end of that `recover`, until the two sides could reach each other again.
    backup:      a backup was being taken.
    restore:     the last backup was being restored into the same network.
    recovered:   every earlier fault is over and repaired.
    expectation: the driver waited for `what`, and `met` says whether it came.
    rest:        faults and load have ended on `peers` peers and `machines` machines. The final sweep follows.
    emptied:     after the sweep, every listing has been removed.
    """

    kind: str
    start: float
    end: float
    what: str = ""
    peers: int = 0
    machines: int = 0
    met: bool = True


@dataclass(frozen=True)
class Fork:
    whole: Event
    apart: Event

    def covers(self, call: Call) -> bool:
        return self.whole.start <= call.end and call.start <= self.whole.end

    def is_cut_off(self, call: Call) -> bool:
        return call.peer in self.whole.what.split()

    def follows_the_rebuild(self, call: Call) -> bool:
        return not self.is_cut_off(call) and self.apart.start < call.start

    def hides(self, write: Call, call: Call) -> bool:
        """Whether the call may miss an earlier write. Each side must know its own, and the live holders their past."""
        if not self.covers(call):
            return False
        if not self.is_cut_off(call):
            return not self.follows_the_rebuild(write)
        return self.apart.end < call.end or not (write.end < self.whole.start or self.is_cut_off(write))


@dataclass
class Record:
    calls: list[Call] = field(default_factory=list)
    events: list[Event] = field(default_factory=list)
    unix_time: float = 0  # Of time 0.
    restored: list[Call] = field(default_factory=list)  # These are not among `calls`.

    def add(self, item: Call | Event) -> None:
        if isinstance(item, Event):
            self.events.append(item)
        else:
            (self.restored if item.restored else self.calls).append(item)

    def calls_of(self, *kinds: str) -> list[Call]:
        return [call for call in self.calls if call.kind in kinds]

    def events_of(self, kind: str) -> list[Event]:
        return [event for event in self.events if event.kind == kind]

    def forks(self) -> list[Fork]:
        return list(map(Fork, self.events_of("fork"), self.events_of("apart")))

    def with_fault_times(self, unix_spells: Sequence[tuple[float, float]]) -> Record:
        """Faults from outside then excuse nothing that began and ended between these spells."""
        (all_along,) = (event for event in self.events if event.what == OUTSIDE_FAULTS)
        spells = [replace(all_along, start=a - self.unix_time, end=b - self.unix_time) for a, b in unix_spells]
        return replace(self, events=[event for event in self.events if event is not all_along] + spells)


def read_record(path: Path) -> Record:
    with path.open() as lines:
        header = json.loads(next(lines))
        if header["version"] != VERSION:
            raise ValueError(f"{path} is not a record of version {VERSION}")
        record = Record(unix_time=header["unix_time"])
        for line in lines:
            item = json.loads(line)
            record.add(Call(**item) if "status" in item else Event(**item))
    return record


class Recorder:
    """Writes a record. Any thread may call it."""

    def __init__(self, path: Path, seed: int) -> None:
        self._file = path.open("w")
        self._lock = threading.Lock()
        self._origin = time.monotonic()
        self._file.write(json.dumps({"version": VERSION, "seed": seed, "unix_time": time.time()}) + "\n")

    def now(self) -> float:
        return round(time.monotonic() - self._origin, 6)

    def add(self, item: Call | Event) -> None:
        line = json.dumps(vars(item), separators=(",", ":")) + "\n"
        with self._lock:
            self._file.write(line)
        if isinstance(item, Event):
            outcome = "" if item.met else "NOT MET: "
            print(f"{item.start:7.1f} +{item.end - item.start:4.1f} s {item.kind} {outcome}{item.what}", flush=True)

    def mark(self, kind: str, **details: Any) -> None:
        now = self.now()
        self.add(Event(kind, now, now, **details))

    def close(self) -> None:
        self._file.close()
