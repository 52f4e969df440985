"""Waits for many things at once, so that one that is slow neither uses up nor extends the time of another."""

from __future__ import annotations

import time
from collections.abc import Callable, Generator, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from queue import SimpleQueue
from typing import TypeVar

from .record import Call

EVENTUALLY_S = 120.0  # Not a promise of speed: only the point at which waiting ends.
PAUSE_S = 0.3
THREADS = 8

# Ends when what it waits for has come. It yields at each setback.
Wait = Iterator[None]

Item = TypeVar("Item")


def until(condition: Callable[[], object]) -> Wait:
    while not condition():
        yield


def insist(send: Callable[[], Call], refused: Callable[[], object] = lambda: None) -> Generator[None, None, Call]:
    """Repeats a request while it is `busy` or `partial`."""
    call = send()
    while call.is_refusal:
        refused()
        yield
        call = send()
    return call


def sweep(waits: Mapping[Item, Wait], now: Callable[[], float], pause_s: float = PAUSE_S) -> list[Item]:
    """Returns the items whose wait ran out.

    Each is tried once, however late its turn comes, and setbacks are followed up meanwhile by other threads. None is
    once the sweep is EVENTUALLY_S old.
    """
    limit = now() + EVENTUALLY_S
    outcomes: SimpleQueue[tuple[Item, bool | Exception]] = SimpleQueue()

    def step(item: Item) -> None:
        try:
            next(waits[item])
        except StopIteration:
            outcomes.put((item, True))
        except Exception as error:
            outcomes.put((item, error))
        else:
            repeats.submit(repeat, item, time.monotonic() + pause_s)

    def repeat(item: Item, due: float) -> None:
        time.sleep(max(0, due - time.monotonic()))
        if now() < limit:
            step(item)
        else:
            outcomes.put((item, False))

    with ThreadPoolExecutor(THREADS) as repeats, ThreadPoolExecutor(THREADS) as first_tries:
        for item in waits:
            first_tries.submit(step, item)
        ended = dict(outcomes.get() for _ in waits)
    for outcome in ended.values():
        if isinstance(outcome, Exception):
            raise outcome
    return [item for item in waits if not ended[item]]
