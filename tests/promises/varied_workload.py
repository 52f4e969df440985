"""The load of `check stale`: the usual stories with further kinds of reads, and images that lie in a chosen range."""

from __future__ import annotations

import itertools
from collections.abc import Callable, Iterable, Sequence

from .client import Client, Endpoint
from .images import FIRST_WIDE, image
from .workload import Workload, listing_names


class VariedWorkload(Workload):
    def __init__(self, client: Client, seed: int, stories_per_s: float) -> None:
        super().__init__(client, seed, stories_per_s)
        self._seed = seed
        self._own_numbers: list[int] = []
        self._next_own = itertools.count(FIRST_WIDE)
        client.recorder.mark("varied")

    def numbers(self) -> list[int]:
        return super().numbers() + self._own_numbers

    def own_numbers(self, count: int, suits: Callable[[str], bool]) -> list[int]:
        """Of images that no story touches, and whose ids suit."""
        numbers = list(itertools.islice((n for n in self._next_own if suits(image(self._seed, n).id)), count))
        self._own_numbers += numbers
        return numbers

    def ask_about(self, numbers: Iterable[int], endpoints: Sequence[Endpoint]) -> None:
        """Reads each image in every way at these peers, without waiting."""
        for number in numbers:
            self._spawn(self.client.get, self._chance.choice(endpoints), number)
            for one_changed in (False, True):
                self._spawn(self.client.search, self._chance.choice(endpoints), number, one_changed)

    def write_at(self, endpoint: Endpoint, number: int) -> None:
        self._spawn(self.client.publish, endpoint, number, listing_names(number)[0])

    def _read(self, number: int) -> None:
        super()._read(number)
        draw, one_changed = self._chance.random(), self._chance.random() < 0.5
        if draw < 0.15:
            self._anywhere(self.client.search_own, number, one_changed)
        elif draw < 0.25:
            self._anywhere(self.client.search, number, one_changed, related="true")
        elif draw < 0.4:
            self._anywhere(self.client.look_up, number, self._any_name(number))
