"""Waits, through HTTP alone, for what must come eventually, and records whether it came."""

from __future__ import annotations

import math
import random
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

from .client import Client, Endpoint
from .news import lists_exactly, retirements
from .ranges import members, seats_of, share_in_teams
from .record import Call, Event
from .workload import Workload, listing_names

EVENTUALLY_S = 120.0  # Not a promise of speed: only the point at which waiting ends.
COPIES = 4
SWEEP_THREADS = 8
AUDITS_IN_DOUBT = 8
AUDITS_ONCE_UNSETTLED = 40  # Enough that repeating them does not miss the one differing holder by luck.

Item = TypeVar("Item")


def is_complete(call: Call) -> bool:
    return call.status == 404 or (call.status == 200 and not call.answer.get("partial"))


class Observer:
    def __init__(self, workload: Workload) -> None:
        self._workload = workload
        self._client: Client = workload.client
        self._recorder = workload.client.recorder
        self._unsettled: set[int] = set()  # Images that the final sweep has had to wait for.

    def expect(self, what: str, condition: Callable[[], object]) -> bool:
        start = self._recorder.now()
        while not (met := bool(condition())) and self._recorder.now() < start + EVENTUALLY_S:
            time.sleep(0.3)
        self._recorder.add(Event("expectation", start, self._recorder.now(), what, met=met))
        return met

    def admit(self, addresses: Sequence[str]) -> bool:
        """Waits until these peers are ready, and sends load to them from then on."""
        ready: dict[str, Endpoint] = {}

        def all_ready() -> bool:
            for address in set(addresses) - set(ready):
                call = self._client.status(Endpoint(address))
                if call.status == 200 and call.answer["ready"]:
                    ready[address] = Endpoint(address, call.answer["publisher"])
            return len(ready) == len(addresses)

        met = self.expect("new peers are ready", all_ready)
        self._workload.endpoints = self._workload.endpoints + list(ready.values())
        return met

    def expect_writes(self, endpoints: Sequence[Endpoint]) -> None:
        self.expect(
            "publishes are saved meanwhile", lambda: all(self._saves(random.choice(endpoints)) for _ in range(5))
        )

    def expect_searches(self, endpoints: Sequence[Endpoint]) -> None:
        self.expect("searches are complete meanwhile", lambda: all(map(self._searches, endpoints)))

    def expect_service_at_each(self) -> None:
        what = "every peer saves a publish and completes a search"
        self._expect_of_each(what, self._workload.endpoints, lambda at: self._saves(at) and self._searches(at))

    def _saves(self, at: Endpoint) -> bool:
        number = self._workload.new_number()
        return self._client.publish(at, number, listing_names(number)[0]).status == 200

    def _searches(self, at: Endpoint) -> bool:
        return is_complete(self._client.search(at, random.randrange(self._workload.newest), True))

    def expect_replaced(self, addresses: set[str]) -> None:
        def replaced_at(at: Endpoint) -> bool:
            views = self._client.ranges(at)
            return views is not None and not any(members(view) & addresses for view in views)

        self.expect("the dead are replaced in every range", lambda: all(map(replaced_at, self._workload.endpoints)))

    def expect_directories(self, clients: Sequence[str] = ()) -> None:
        """Each peer under load lists those peers and no other, apart from the `clients`, which nobody lists."""
        holders = [at for at in self._workload.endpoints if at.address not in clients]
        live_ids: set[str] = set()

        def is_known(at: Endpoint) -> bool:
            call = self._client.status(at)
            live_ids.update([call.answer["id"]] if call.status == 200 else [])
            return call.status == 200

        self._expect_of_each("every peer tells its id", holders, is_known)
        self._expect_of_each(
            "every peer lists exactly the live peers",
            self._workload.endpoints,
            lambda at: lists_exactly(live_ids, self._client.peers(at)),
        )

    def expect_words_to_spread(self) -> None:
        most = max(map(retirements, self._statuses()), default=0)

        def has_heard(at: Endpoint) -> bool:
            call = self._client.status(at)
            return call.status == 200 and retirements(call.answer) >= most

        self._expect_of_each(f"every peer has heard of {most} retirements", self._workload.endpoints, has_heard)

    def views_of_ranges(self) -> list[Any]:
        return [view for at in self._workload.endpoints for view in self._client.ranges(at) or []]

    def expect_no_seat(self, address: str) -> None:
        """Looks once, since waiting would also pass a leaver that was only replaced as dead."""
        views = self.views_of_ranges()
        seats = seats_of(address, views)
        what = " ".join(["the leaver has no seat", *sorted(seats)])
        self._recorder.mark("expectation", what=what, met=bool(views) and not seats)

    def expect_teams(self) -> None:
        self.expect("most holders are in teams", lambda: share_in_teams(self.views_of_ranges()) > 0.5)

    def expect_recovery(self) -> bool:
        """Each peer has been seen ready and with no repair. Under load, ranges are always moving somewhere."""
        waiting = set(self._workload.endpoints)

        def repaired() -> bool:
            for at in list(waiting):
                call = self._client.status(at)
                if call.status == 200 and call.answer["ready"] and call.answer["repairs_in_progress"] == 0:
                    waiting.remove(at)
            return not waiting

        met = self.expect("every peer is ready and repaired", repaired)
        if met:
            self._recorder.mark("recovered")
        return met

    def finish(self) -> None:
        """Once the load has stopped: reads everything back, then removes everything."""
        self.expect_recovery()
        self.expect("all peers agree on the vocabulary, with no handover or repair", self._is_at_rest)
        self.expect_directories()
        machines = {status["machine"] for status in self._statuses()}
        self._recorder.mark("rest", peers=len(self._workload.endpoints), machines=len(machines))
        self._for_each_image(
            "every image is read back, with all its copies", lambda n: self._read_back(n, len(machines))
        )
        self.expect("the catalogues are read", self._read_catalogues)
        self._for_each_image("every image is removed", self._remove)
        self._recorder.mark("emptied")
        self.expect("no peer stores a posting", lambda: self._at_every_peer(lambda s: s["stored"]["postings"] == 0))
        self.expect("words have split", lambda: self._at_every_peer(lambda s: s["vocabulary"]["splits"] > 0))
        self.expect("words have merged", lambda: self._at_every_peer(lambda s: s["vocabulary"]["merges"] > 0))

    def _statuses(self) -> list[Any]:
        return [call.answer for call in map(self._client.status, self._workload.endpoints) if call.status == 200]

    def _at_every_peer(self, holds: Callable[[Any], object]) -> bool:
        return len(list(filter(holds, self._statuses()))) == len(self._workload.endpoints)

    def _is_at_rest(self) -> bool:
        digests = set()

        def quiet(status: Any) -> bool:
            digests.add(status["vocabulary"]["digest"])
            return bool(status["ready"] and status["vocabulary"]["in_progress"] == status["repairs_in_progress"] == 0)

        return self._at_every_peer(quiet) and len(digests) == 1

    def _one_of_each_publisher(self) -> list[Endpoint]:
        endpoints = self._workload.endpoints
        return list({at.publisher: at for at in random.sample(endpoints, len(endpoints))}.values())

    def _for_each_image(self, what: str, attempt: Callable[[int], bool]) -> None:
        self._expect_of_each(what, range(self._workload.newest + 1), attempt)

    def _expect_of_each(self, what: str, items: Iterable[Item], attempt: Callable[[Item], bool]) -> None:
        waiting = list(items)

        def all_done() -> bool:
            with ThreadPoolExecutor(SWEEP_THREADS) as pool:
                waiting[:] = [n for n, done in zip(waiting, pool.map(attempt, waiting), strict=True) if not done]
            return not waiting

        self.expect(what, all_done)

    def _read_back(self, number: int, machines: int) -> bool:
        endpoints = self._workload.endpoints
        audits = [self._client.audit(at, number) for at in self._auditors(number)]
        done = (
            all(audit.status == 404 for audit in audits)
            or all(
                audit.status == 200
                and audit.answer["min_copies"] >= min(COPIES, len(endpoints))
                and audit.answer["min_machines"] >= min(COPIES, machines)
                for audit in audits
            )
        ) and all(is_complete(self._client.search(random.choice(endpoints), number, copy)) for copy in (False, True))
        if not done:
            self._unsettled.add(number)
        return done

    def _auditors(self, number: int) -> list[Endpoint]:
        """An audit reads the record at one holder, so it takes many to show that the holders agree."""
        endpoints = self._workload.endpoints
        if number in self._unsettled:
            return endpoints * math.ceil(AUDITS_ONCE_UNSETTLED / len(endpoints))
        count = AUDITS_IN_DOUBT if number in self._client.in_doubt else 1
        return random.sample(endpoints, min(count, len(endpoints)))

    def _read_catalogues(self) -> bool:
        return all(self._client.catalogue(at).status == 200 for at in self._one_of_each_publisher())

    def _remove(self, number: int) -> bool:
        return all(self._client.remove(at, number).status == 200 for at in self._one_of_each_publisher())
