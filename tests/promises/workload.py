"""Skewed, concurrent load. It judges nothing: it only tries to be where a promise could break."""

from __future__ import annotations

import itertools
import random
import threading
import time
from collections import Counter, deque
from collections.abc import Callable, Collection, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from typing import Any

from .client import Client, Endpoint
from .images import IMAGES_PER_ERA
from .record import Call

CONTESTED_IMAGES = 12
# Both limits count each kind apart, so that stalled writes never keep reads from a peer that is cut off.
MOST_STORIES_OF_A_KIND = 48
MOST_CALLS_AT_ONE_PEER = 8
THREADS = 640
FLOOD_CALLS = 300  # Over twice the documented 128 writes in flight.


def listing_names(number: int) -> list[str]:
    return [f"{number}a", f"{number}b"]


class Workload:
    """An open loop of short stories, each a few calls about one image at random peers.

    A few contested images are written by everyone at once. The others are published once, and most are removed
    together when their era is over, so that some words split while others merge.
    """

    def __init__(self, client: Client, seed: int, stories_per_s: float) -> None:
        self.client = client
        self.endpoints: list[Endpoint] = []
        self.newest = CONTESTED_IMAGES
        self._stories_per_s = stories_per_s
        self._chance = random.Random(seed)
        self._numbers = itertools.count(CONTESTED_IMAGES)
        self._lately_written: deque[int] = deque([0], maxlen=48)
        self._to_remove: deque[int] = deque()
        self._calls_at: Counter[tuple[Endpoint, Callable[..., Call]]] = Counter()
        self._lock = threading.Lock()
        self._pool = ThreadPoolExecutor(THREADS)
        self._stopping = threading.Event()
        self._errors: list[BaseException] = []
        self._pacer = threading.Thread(target=self._pace, daemon=True)

    def start(self) -> None:
        self._pacer.start()

    def stop(self) -> None:
        """Returns when every call has ended."""
        self._stopping.set()
        self._pacer.join()
        self._pool.shutdown()
        if self._errors:
            raise self._errors[0]

    def new_number(self) -> int:
        with self._lock:
            number = self.newest = next(self._numbers)
        if number % IMAGES_PER_ERA == 0:
            past_era = range(max(CONTESTED_IMAGES, number - IMAGES_PER_ERA), number)
            self._to_remove.extend(old for old in past_era if old % 7)
        return number

    def numbers(self) -> list[int]:
        """Of all the images that may have been published."""
        return list(range(self.newest + 1))

    def spare(self, endpoints: Collection[Endpoint]) -> None:
        """Sends these peers no more stories, and returns when those under way have had their answers."""
        with self._lock:
            self.endpoints = [at for at in self.endpoints if at not in endpoints]
        while any(count and at in endpoints for (at, _), count in self._calls_at.copy().items()):
            time.sleep(0.05)

    def question(self, endpoints: Iterable[Endpoint]) -> None:
        """Asks these peers about the latest writes, without waiting: what a stale peer would get wrong."""
        for endpoint in endpoints:
            for number in set(self._lately_written.copy()):
                self._spawn(self.client.search, endpoint, number, self._chance.random() < 0.5)

    def publish_at(self, endpoints: Iterable[Endpoint]) -> None:
        """Sends each peer new images, without waiting."""
        for endpoint in endpoints:
            for number in (self.new_number() for _ in range(4)):
                self._spawn(self.client.publish, endpoint, number, listing_names(number)[0])

    def audit_at(self, endpoints: Iterable[Endpoint], **query: Any) -> None:
        """Audits the latest writes at these peers, without waiting."""
        for endpoint in endpoints:
            for number in set(self._lately_written.copy()):
                self._spawn(partial(self.client.audit, endpoint, number, **query))

    def flood(self, endpoint: Endpoint) -> list[Future[Any]]:
        return [self._spawn(self._publish_and_search_at, endpoint) for _ in range(FLOOD_CALLS)]

    def _publish_and_search_at(self, endpoint: Endpoint) -> None:
        number = self._any_image()
        self.client.publish(endpoint, number, listing_names(number)[0])
        self.client.search(endpoint, number, True, exhaustive="true")

    def _spawn(self, work: Callable[..., object], *arguments: object) -> Future[Any]:
        future = self._pool.submit(work, *arguments)
        future.add_done_callback(self._keep_error)
        return future

    def _keep_error(self, future: Future[Any]) -> None:
        if error := future.exception():
            self._errors.append(error)

    def _weights(self) -> dict[Callable[[], None], float]:
        return {
            self._publish_new: 20,
            self._contest: 14,
            self._overtake_hurried_write: 6,
            self._overtake_abandoned_removal: 2,
            self._move_name: 4,
            self._race_replacements: 2,
            self._publish_with_less: 2,
            self._revive: 3,
            self._write_without_token: 1,
            self._read_any: 56,
        }

    def _pace(self) -> None:
        weights = self._weights()
        running: dict[Callable[[], None], list[Future[Any]]] = {}
        due = time.monotonic()
        while not self._stopping.wait(max(0, due - time.monotonic())):
            due = max(due, time.monotonic() - 1) + self._chance.expovariate(self._stories_per_s)
            stories = self._chance.choices(list(weights), list(weights.values()))
            if self._to_remove:
                stories.append(self._remove_past)
            for story in stories:
                running[story] = [future for future in running.get(story, []) if not future.done()]
                if len(running[story]) < MOST_STORIES_OF_A_KIND:
                    running[story].append(self._spawn(story))

    def _anywhere(self, send: Callable[..., Call], *arguments: object, publisher: str = "", **query: object) -> Call:
        with self._lock:
            suitable = [at for at in self.endpoints if publisher in ("", at.publisher)] or self.endpoints
            at = self._chance.choice(
                [at for at in suitable if self._calls_at[at, send] < MOST_CALLS_AT_ONE_PEER] or suitable
            )
            self._calls_at[at, send] += 1
        call = send(at, *arguments, **query)
        with self._lock:
            self._calls_at[at, send] -= 1
        if call.kind in ("publish", "remove") and call.status == 200:
            self._lately_written.append(call.number)
        return call

    def _contested_image(self) -> int:
        return int((CONTESTED_IMAGES + 1) ** self._chance.random()) - 1

    def _any_image(self) -> int:
        """Old and new alike, with a bias to the newest."""
        return self.newest - int((self.newest - CONTESTED_IMAGES + 1) * self._chance.random() ** 2)

    def _any_name(self, number: int) -> str:
        return self._chance.choice(listing_names(number))

    def _read(self, number: int) -> None:
        draw = self._chance.random()
        if draw < 0.15:
            self._anywhere(self.client.get, number)
        elif draw < 0.3:
            self._anywhere(self.client.audit, number)
        else:
            options: list[dict[str, Any]] = [{}, {}, {}, {"exhaustive": "true"}, {"deadline_ms": self._hurry_ms()}]
            self._anywhere(self.client.search, number, draw < 0.7, **self._chance.choice(options))
        # These come on top of the reads above: a search by id sends no body, and one with k=1 shows no copy.
        draw = self._chance.random()
        if draw < 0.05:
            self._anywhere(self.client.search_by_id, number)
        elif draw < 0.1:
            self._anywhere(self.client.search, number, k=1)

    def _hurry_ms(self) -> int:
        return self._chance.choice([1, 2, 4, 10, 50])

    def _read_any(self) -> None:
        self._read(self._contested_image() if self._chance.random() < 0.3 else self._any_image())

    def _publish_new(self) -> None:
        number = self.new_number()
        self._anywhere(self.client.publish, number, listing_names(number)[0])
        self._read(number)

    def _revive(self) -> None:
        """A publish right behind the last removal races with the deletion of the postings."""
        number = self._any_image()
        self._remove_everywhere(number)
        time.sleep(self._chance.choice([0, 0, 0.01, 0.1, 1]))
        self._anywhere(self.client.publish, number, self._any_name(number))
        self._anywhere(self.client.search, number, True)
        self._anywhere(self.client.audit, number)

    def _contest(self) -> None:
        number = self._contested_image()
        draw = self._chance.random()
        if draw < 0.4:
            self._anywhere(self.client.publish, number, self._any_name(number))
        elif draw < 0.55:
            self._anywhere(self.client.remove, number, self._any_name(number))
        elif draw < 0.65:
            self._anywhere(self.client.remove_by_name, number, self._any_name(number))
        elif draw < 0.8:
            self._anywhere(self.client.remove, number)
        else:
            self._remove_everywhere(number)
        self._read(number)

    def _overtake_hurried_write(self) -> None:
        """A write that is given too little time, and then its opposite, which must win."""
        number = self._any_image()
        name = self._any_name(number)
        draw = self._chance.random()
        if draw < 0.3:
            first = self._anywhere(self.client.remove, number, deadline_ms=self._hurry_ms())
            self._anywhere(self.client.publish, number, name, publisher=first.publisher)
        else:
            publisher = self._chance.choice(self.endpoints).publisher
            removals: list[Callable[..., Call]] = [self.client.remove, self.client.remove_by_name]
            remove = partial(self._anywhere, self._chance.choice(removals), number, name, publisher=publisher)
            hurry: dict[str, Any] = {"deadline_ms": self._hurry_ms()} if draw < 0.7 else {"after_hanging_up": remove}
            self._anywhere(self.client.publish, number, name, publisher=publisher, **hurry)
            remove()
        time.sleep(0.2)
        self._read(number)

    def _overtake_abandoned_removal(self) -> None:
        """If the peer is slow, the client hangs up and publishes elsewhere, which must win."""
        number = self._any_image()
        send = partial(self._anywhere, publisher=self._chance.choice(self.endpoints).publisher)
        send(
            self.client.remove,
            number,
            after_hanging_up=partial(send, self.client.publish, number, self._any_name(number)),
        )
        time.sleep(0.2)
        self._read(number)

    def _move_name(self) -> None:
        """Two images share a name. Replacing or removing it must cover both, however their publishes ended."""
        even = self._any_image() // 2 * 2 - 2
        old, new = self._chance.sample([even, even + 1], 2)
        name = f"{even}s"
        send = partial(self._anywhere, publisher=self._chance.choice(self.endpoints).publisher)

        def perhaps_hurried() -> dict[str, Any]:
            return {"deadline_ms": self._hurry_ms()} if self._chance.random() < 0.5 else {}

        send(self.client.publish, old, name, **perhaps_hurried())
        if self._chance.random() < 0.5:
            send(self.client.publish, new, name, replace="true", **perhaps_hurried())
        else:
            send(self.client.publish, new, name, **perhaps_hurried())
            send(self.client.remove_by_name, new, name, **perhaps_hurried())
        if self._chance.random() < 0.3:
            send(self.client.publish, old, name)
        self._anywhere(self.client.get, old)
        self._read(new)

    def _race_replacements(self) -> None:
        numbers = [self.new_number() for _ in range(self._chance.choice([2, 2, 3]))]
        send = partial(self._anywhere, publisher=self._chance.choice(self.endpoints).publisher, replace="true")
        with ThreadPoolExecutor(len(numbers)) as racers:
            list(racers.map(lambda number: send(self.client.publish, number, f"{numbers[0]}r"), numbers))
        for number in numbers:
            self._anywhere(self.client.get, number)

    def _publish_with_less(self) -> None:
        """The second publish leaves the rights out, or now and then clears them."""
        number = self.new_number()
        send = partial(self._anywhere, publisher=self._chance.choice(self.endpoints).publisher)
        again: dict[str, Any] = {"rights": ""} if self._chance.random() < 0.3 else {}
        send(self.client.publish, number, f"{number}k", rights=f"rights{number}")
        send(self.client.publish, number, f"{number}k", **again)
        self._anywhere(self.client.get, number)

    def _write_without_token(self) -> None:
        number = self._any_image()
        self._anywhere(self.client.publish, number, self._any_name(number), authorized=False)
        self._anywhere(self.client.remove, number, authorized=False)
        self._read(number)

    def _remove_past(self) -> None:
        with self._lock:
            if not self._to_remove:
                return
            number = self._to_remove.popleft()
        if not self._remove_everywhere(number):
            self._to_remove.append(number)
        self._read(number)

    def _remove_everywhere(self, number: int) -> bool:
        publishers = {at.publisher for at in self.endpoints}
        calls = [self._anywhere(self.client.remove, number, publisher=publisher) for publisher in publishers]
        return all(call.status == 200 for call in calls)
