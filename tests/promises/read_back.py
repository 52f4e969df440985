"""What is asked about each image once the network is at rest."""

from __future__ import annotations

import math
import random
from collections.abc import Callable, Generator, Sequence
from functools import partial

from .client import Client, Endpoint
from .record import REPAIRED_COPIES, Call
from .sweep import Wait, insist

AUDITS_IN_DOUBT = 8
AUDITS_ONCE_UNSETTLED = 40  # Enough that repeating them does not miss the one differing holder by luck.
MOST_AUDITORS = 128  # Audits by many hundreds are an overload of their own, whose refusals would start further rounds.


def read_back(client: Client, endpoints: Sequence[Endpoint], machines: int, number: int) -> Wait:
    """Ends when the audits agree that the image is gone or has all its copies, and both searches are complete.

    An audit reads the record at one holder, so it takes many to show that the holders agree. After any setback, a
    refusal too, every peer is asked, or MOST_AUDITORS of them, until a whole round has none.
    """
    refusals = 0

    def count_refusal() -> None:
        nonlocal refusals
        refusals += 1

    def ask(send: Callable[..., Call], at: Endpoint, *options: object) -> Generator[None, None, Call]:
        return insist(partial(send, at, number, *options), count_refusal)

    def has_all_copies(audit: Call) -> bool:
        return bool(
            audit.status == 200
            and audit.answer["min_copies"] >= min(REPAIRED_COPIES, len(endpoints))
            and audit.answer["min_machines"] >= min(REPAIRED_COPIES, machines)
        )

    def is_settled(auditors: Sequence[Endpoint]) -> Generator[None, None, bool]:
        audits = []
        for at in auditors:
            audits.append((yield from ask(client.audit, at)))
        if not (all(audit.status == 404 for audit in audits) or all(map(has_all_copies, audits))):
            return False
        identical = yield from ask(client.search, random.choice(endpoints), False)
        copy = yield from ask(client.search, random.choice(endpoints), True)
        return identical.is_complete and copy.is_complete

    count = AUDITS_IN_DOUBT if number in client.in_doubt else 1
    auditors = random.sample(endpoints, min(count, len(endpoints)))
    while True:
        refusals_before = refusals
        if not (yield from is_settled(auditors)):
            yield
        elif refusals == refusals_before:
            return
        auditors = random.sample(endpoints, min(MOST_AUDITORS, len(endpoints)))
        auditors *= math.ceil(AUDITS_ONCE_UNSETTLED / len(endpoints))
