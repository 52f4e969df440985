"""What the writes in a record allow a read to see.

Each (image, publisher, name) is a register that holds a title or nothing. A read may see a write that began before the
read ended, unless it was overridden: an acknowledged write began after it ended, and ended before the read began.
That one rule covers acknowledged writes, and those that "may still take effect, but never override a later one".
A write has ended as soon as its client has given up.

A removal by name, and a publish that replaces, also write nothing to that name's registers in all other images. A 404
to a removal by name writes nothing at all, but rules out the publishes that ended before it.

An edit changes no title, and so is no write here. But one that overlaps a replacement may count as the later of the
two, and its listing then stays.

While a `recover` has forked the network, only a write that the reader's side must know overrides another. Afterwards
all do, except that a removal by name or a replacement may have missed a publish that was hidden from it. Listings are
merged whole, so an edit from which a publish was hidden may bring back the title that it saw.
"""

from __future__ import annotations

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, replace

from .record import UNDECIDED, Call, Fork, Record

Key = tuple[str, str]  # publisher, name
Allowed = dict[Key, set[str | None]]  # None stands for no listing.


@dataclass(frozen=True)
class _Write:
    call: Call
    title: str | None

    @property
    def end(self) -> float:
        return self.call.over


def _undecided(call: Call) -> Call:
    return replace(call, status=503)


class _Register:
    def __init__(self, writes: list[_Write], misses: list[Call], forks: Sequence[Fork] = ()) -> None:
        self._forks = forks
        self._misses = misses
        self._by_end = sorted(writes, key=lambda write: write.call.end)
        self._ends = [write.call.end for write in self._by_end]
        starts = (write.call.start if write.call.status == 200 else -math.inf for write in self._by_end)
        self._latest_acknowledged_start = list(itertools.accumulate(starts, max, initial=-math.inf))

    def allowed(self, read: Call) -> set[str | None]:
        fork = next((fork for fork in self._forks if fork.covers(read)), None)
        return (self._as_known_to(read, fork) if fork else self)._standing_titles(read)

    def _as_known_to(self, read: Call, fork: Fork) -> _Register:
        others = (write for write in self._by_end if write.call is not read)
        writes = [_Write(_undecided(w.call), w.title) if fork.hides(w.call, read) else w for w in others]
        return _Register(writes, [miss for miss in self._misses if not fork.hides(miss, read)])

    def _standing_titles(self, read: Call) -> set[str | None]:
        horizon = self._latest_acknowledged_start[bisect.bisect_left(self._ends, read.start)]
        standing = [write for write in self._by_end[bisect.bisect_left(self._ends, horizon) :] if write.end >= horizon]
        missed = max((miss.start for miss in self._misses if miss.end < read.start), default=-math.inf)
        titles = {
            write.title
            for write in standing
            if write.call.start <= read.end and write.call is not read and (write.title is None or write.end >= missed)
        }
        return titles | {None} if horizon == -math.inf else titles


def _as_far_as_they_knew(by_name: list[Call], publishes: list[Call], forks: list[Fork]) -> list[Call]:
    def knew_all(call: Call) -> bool:
        return not any(fork.hides(write, call) for fork in forks for write in publishes if write.start <= call.end)

    return [call if knew_all(call) else _undecided(call) for call in by_name if call.status != 404 or knew_all(call)]


def _older_titles(edits: list[Call], publishes: list[Call], forks: list[Fork]) -> list[_Write]:
    """They stand in for the publish that an edit missed, and so end with it: no edit undoes a removal."""
    return [
        _Write(missed, seen.title)
        for edit in edits
        for missed in publishes
        if missed.start <= edit.end and any(fork.hides(missed, edit) for fork in forks)
        for seen in publishes
        if (edit.answer["title"] == seen.title if edit.status == 200 else seen.start <= edit.end)
    ]


class Listings:
    def __init__(self, record: Record) -> None:
        by_image: dict[str, list[Call]] = defaultdict(list)
        by_name: dict[Key, list[Call]] = defaultdict(list)
        for call in record.calls_of("publish", "remove"):
            if call.authorized and call.status in (200, 404, *UNDECIDED):
                if not call.removes_by_name:
                    by_image[call.image].append(call)
                if call.removes_by_name or call.replaces:
                    by_name[call.publisher, call.name].append(call)
        edits: dict[tuple[str, Key], list[Call]] = defaultdict(list)
        for call in record.calls_of("edit"):
            if call.status in (200, *UNDECIDED):
                edits[call.image, (call.publisher, call.name)].append(call)
        self._registers: dict[str, dict[Key, _Register]] = {}
        self._images_under: dict[Key, list[str]] = defaultdict(list)
        forks = record.forks()
        for image, calls in by_image.items():
            self._registers[image] = {}
            for key in {(call.publisher, call.name) for call in calls if call.kind == "publish"}:
                own = [call for call in calls if call.publisher == key[0] and call.name in ("", key[1])]
                wide = [call for call in by_name[key] if call.removes_by_name or call.image != image]
                publishes = [call for call in own if call.kind == "publish"]
                wide = _as_far_as_they_knew(wide, publishes, forks)
                writes = [_Write(call, call.title if call.kind == "publish" else None) for call in own]
                writes += [_Write(call, None) for call in wide]
                writes += [
                    _Write(_undecided(edit), call.title)
                    for edit in edits[image, key]
                    if any(other.replaces and other.overlaps(edit) for other in wide)
                    for call in publishes
                ]
                writes += _older_titles(edits[image, key], publishes, forks)
                misses = [call for call in wide if call.status == 404]
                self._registers[image][key] = _Register([w for w in writes if w.call.status != 404], misses, forks)
                self._images_under[key].append(image)

    @property
    def images(self) -> list[str]:
        return list(self._registers)

    def allowed(self, image: str, read: Call) -> Allowed:
        return {key: register.allowed(read) for key, register in self._registers.get(image, {}).items()}

    def allowed_under(self, key: Key, read: Call) -> list[set[str | None]]:
        """For each image that was ever published under this publisher and name."""
        return [self._registers[image][key].allowed(read) for image in self._images_under[key]]

    def must_exist(self, image: str, read: Call) -> bool:
        return any(None not in titles for titles in self.allowed(image, read).values())

    def may_exist(self, image: str, read: Call) -> bool:
        return any(titles - {None} for titles in self.allowed(image, read).values())
