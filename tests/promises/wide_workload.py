"""The load of `--wide`: the usual stories, and beside them edits, keypoints and near twins, on images of their own."""

from __future__ import annotations

import itertools
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import contextmanager
from functools import partial
from typing import Any

from .client import Client, Endpoint
from .images import FAMILY_SIZE, FIRST_NEAR_TWIN, FIRST_WIDE
from .record import Call
from .workload import Workload

SEARCHES_IN_A_FAMILY = 16
DISTANT_RACES = 60

Send = Callable[..., Call]


class WideWorkload(Workload):
    def __init__(self, client: Client, seed: int, stories_per_s: float) -> None:
        super().__init__(client, seed, stories_per_s)
        self._own_numbers: list[int] = []
        self._next_own = itertools.count(FIRST_WIDE)
        self._next_family = itertools.count(FIRST_NEAR_TWIN, FAMILY_SIZE)
        self._under_way: set[Future[Any]] = set()
        self._gate = threading.Lock()
        client.recorder.mark("wide")

    def numbers(self) -> list[int]:
        return super().numbers() + self._own_numbers

    def own_number(self) -> int:
        """Of an image that no usual story touches."""
        self._own_numbers.append(number := next(self._next_own))
        return number

    @contextmanager
    def held(self) -> Iterator[None]:
        """No story runs meanwhile, and one that the caller starts would wait for ever."""
        with self._gate:
            wait(self._under_way.copy())
            yield

    def prepare_to_give_up(self, publisher: str) -> list[Callable[[Endpoint], None]]:
        """Stories for a silent peer of that publisher. Each gives up on one kind of write there, and then does the
        opposite at another peer, which must win."""
        client, send = self.client, partial(self._anywhere, publisher=publisher)

        def story(kind: str) -> Callable[[Endpoint], None]:
            old, new = self.own_number(), self.own_number()
            name = f"{old}g"
            send(client.publish, old, name)
            publish, edit, remove = (
                partial(send, write, old, name) for write in (client.publish, client.edit, client.remove)
            )
            writes: dict[str, tuple[Send, Send]] = {
                "publish": (partial(client.publish, number=old), remove),
                "replacement": (partial(client.publish, number=new, replace="true"), publish),
                "edit": (partial(client.edit, number=old), edit),
                "removal": (partial(client.remove, number=old), publish),
                "removal by name": (partial(client.remove_by_name, number=old), publish),
            }
            given_up, opposite = writes[kind]

            def tell(at: Endpoint) -> None:
                given_up(at, name=name, after_hanging_up=opposite)
                self._get_each(old, new)

            return tell

        return list(map(story, ("publish", "replacement", "edit", "removal", "removal by name")))

    def race_edits_with(self, distant: Endpoint, seconds: float) -> None:
        """Each removal goes through that peer, and an edit follows at another within this time."""
        removals: list[Send] = [self.client.remove, self.client.remove_by_name]

        def race(number: int) -> None:
            send, name = partial(self._anywhere, publisher=distant.publisher), f"{number}e"
            send(self.client.publish, number, name)
            edit = threading.Timer(self._chance.uniform(0, seconds), send, (self.client.edit, number, name))
            edit.start()
            removals[number % 2](distant, number, name)
            edit.join()
            self._get_each(number)

        with ThreadPoolExecutor(4) as clients:
            list(clients.map(race, [self.own_number() for _ in range(DISTANT_RACES)]))

    def _spawn(self, work: Callable[..., object], *arguments: object) -> Future[Any]:
        with self._gate:
            future = super()._spawn(work, *arguments)
            self._under_way.add(future)
        future.add_done_callback(self._under_way.discard)
        return future

    def _weights(self) -> dict[Callable[[], None], float]:
        return super()._weights() | {self._edit_beside_removal: 6, self._edit_beside_replacement: 4, self._family: 0.3}

    def _as_any_publisher(self) -> Send:
        return partial(self._anywhere, publisher=self._chance.choice(self.endpoints).publisher)

    def _get_each(self, *numbers: int) -> None:
        for number in numbers:
            self._anywhere(self.client.get, number)

    def _race(self, like: Call, *writes: Send) -> None:
        """Each begins within the time that the other call took, and is now and then hurried."""

        def run(write: Send) -> None:
            time.sleep(min(1, like.end - like.start) * self._chance.random() ** 2)
            write(**({"deadline_ms": self._hurry_ms()} if self._chance.random() < 0.1 else {}))

        with ThreadPoolExecutor(len(writes)) as racers:
            list(racers.map(run, writes))

    def _edit_beside_removal(self) -> None:
        number, send = self.own_number(), self._as_any_publisher()
        name = self._chance.choice(["", f"{number}e"])
        removals: list[Send] = [self.client.remove, self.client.remove_by_name]
        remove = self._chance.choice(removals) if name else self.client.remove
        first = send(self.client.publish, number, name)
        self._race(first, partial(send, self.client.edit, number, name), partial(send, remove, number, name))
        self._get_each(number)
        self._read(number)

    def _edit_beside_replacement(self) -> None:
        old, new, send = self.own_number(), self.own_number(), self._as_any_publisher()
        name = f"{old}e"
        first = send(self.client.publish, old, name, rights="first")
        replacement = partial(send, self.client.publish, new, name, replace="true")
        self._race(first, partial(send, self.client.edit, old, name), replacement)
        self._get_each(old, new)
        self._read(new)
        if self._chance.random() < 0.8:
            send(self.client.remove_by_name, new, name)

    def _family(self) -> None:
        """It ends at the first write that fails, so that a fault does not draw it out."""
        first, send = next(self._next_family), self._as_any_publisher()
        members = range(first, first + FAMILY_SIZE)
        self._own_numbers.extend(members)
        if all(send(self.client.publish, number, f"{number}f").status == 200 for number in members):
            for _ in range(SEARCHES_IN_A_FAMILY):
                self._anywhere(self.client.search, self._chance.choice([first, self._chance.choice(members)]), True)
            all(send(self.client.remove, number).status == 200 for number in members[1:])
