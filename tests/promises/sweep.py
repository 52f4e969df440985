"""Waits for many things at once, so that one that is slow neither uses up nor extends the time of another."""

from __future__ import annotations

import math
import time
from collections.abc import Callable, Generator, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from queue import SimpleQueue
from typing import TypeVar

from .record import Call

EVENTUALLY_S = 120.0  # Not a promise of speed: only the point at which waiting ends.
REFUSALS_S = 10.0  # Two of an audit's waits for a silent holder.
PAUSE_S = 0.3
THREADS = 8

# Ends when what it waits for has come. At each setback it yields the time until which that is excused.
Wait = Iterator[float]
UNEXCUSED = -math.inf

Item = TypeVar("Item")


def until(condition: Callable[[], object]) -> Wait:
    while not condition():
        yield UNEXCUSED


def insist(send: Callable[[], Call], refused: Callable[[], object] = lambda: None) -> Generator[float, None, Call]:
    """Repeats a request while it is `busy` or `partial`, which overload excuses for a moment."""
    call = first = send()
    while call.is_refusal:
        refused()
        yield first.end + REFUSALS_S
        call = send()
    return call


def sweep(waits: Mapping[Item, Wait], now: Callable[[], float], pause_s: float = PAUSE_S) -> list[Item]:
    """Returns the items whose wait ran out.

    Each is tried once, however late its turn comes, and setbacks are followed up meanwhile by other threads. Once the
    sweep is EVENTUALLY_S old only an excused setback is, and never later than EVENTUALLY_S after the item's first.
    """
    limit = now() + EVENTUALLY_S
    outcomes: SimpleQueue[tuple[Item, bool | Exception]] = SimpleQueue()

    def step(item: Item, first_setback: float) -> None:
        try:
            excused_until = next(waits[item], None)
        except Exception as error:
            outcomes.put((item, error))
            return
        if excused_until is None:
            outcomes.put((item, True))
        else:
            repeats.submit(repeat, item, min(first_setback, now()), excused_until, time.monotonic() + pause_s)

    def repeat(item: Item, first_setback: float, excused_until: float, due: float) -> None:
        time.sleep(max(0, due - time.monotonic()))
        if now() < max(limit, min(excused_until, first_setback + EVENTUALLY_S)):
            step(item, first_setback)
        else:
            outcomes.put((item, False))

    with ThreadPoolExecutor(THREADS) as repeats, ThreadPoolExecutor(THREADS) as first_tries:
        for item in waits:
            first_tries.submit(step, item, math.inf)
        ended = dict(outcomes.get() for _ in waits)
    for outcome in ended.values():
        if isinstance(outcome, Exception):
            raise outcome
    return [item for item in waits if not ended[item]]
