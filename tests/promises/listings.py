"""What the writes in a record allow a read to see.

Each (image, publisher, name) is a register that holds a title or nothing. A read may see a write that began before the
read ended, unless it was overridden: an acknowledged write began after it ended, and ended before the read began.
That one rule covers acknowledged writes, and those that "may still take effect, but never override a later one".
"""

from __future__ import annotations

import bisect
import itertools
import math
from collections import defaultdict
from dataclasses import dataclass

from .record import ABANDONED, UNDECIDED, Call, Record

Key = tuple[str, str]  # publisher, name
Allowed = dict[Key, set[str | None]]  # None stands for no listing.


@dataclass(frozen=True)
class _Write:
    call: Call

    @property
    def end(self) -> float:
        """A write that got no answer counts as still running. Only a lost machine may leave one."""
        return math.inf if self.call.status == ABANDONED else self.call.end

    @property
    def title(self) -> str | None:
        return self.call.title if self.call.kind == "publish" else None


class _Register:
    def __init__(self, writes: list[_Write]) -> None:
        self._by_end = sorted(writes, key=lambda write: write.end)
        self._ends = [write.end for write in self._by_end]
        starts = (write.call.start if write.call.status == 200 else -math.inf for write in self._by_end)
        self._latest_acknowledged_start = list(itertools.accumulate(starts, max, initial=-math.inf))

    def allowed(self, read: Call) -> set[str | None]:
        horizon = self._latest_acknowledged_start[bisect.bisect_left(self._ends, read.start)]
        standing = self._by_end[bisect.bisect_left(self._ends, horizon) :]
        titles = {write.title for write in standing if write.call.start <= read.end and write.call is not read}
        return titles | {None} if horizon == -math.inf else titles


class Listings:
    def __init__(self, record: Record) -> None:
        writes: dict[str, list[_Write]] = defaultdict(list)
        for call in record.calls_of("publish", "remove"):
            if call.authorized and call.status in (200, *UNDECIDED):
                writes[call.image].append(_Write(call))
        self._registers = {image: self._registers_of(its_writes) for image, its_writes in writes.items()}

    @staticmethod
    def _registers_of(writes: list[_Write]) -> dict[Key, _Register]:
        keys = {(write.call.publisher, write.call.name) for write in writes if write.call.kind == "publish"}
        return {
            (publisher, name): _Register(
                [w for w in writes if w.call.publisher == publisher and w.call.name in ("", name)]
            )
            for publisher, name in keys
        }

    @property
    def images(self) -> list[str]:
        return list(self._registers)

    def allowed(self, image: str, read: Call) -> Allowed:
        return {key: register.allowed(read) for key, register in self._registers.get(image, {}).items()}

    def must_exist(self, image: str, read: Call) -> bool:
        return any(None not in titles for titles in self.allowed(image, read).values())

    def may_exist(self, image: str, read: Call) -> bool:
        return any(titles - {None} for titles in self.allowed(image, read).values())
