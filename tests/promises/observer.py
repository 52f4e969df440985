"""Waits, through HTTP alone, for what must come eventually, and records whether it came."""

from __future__ import annotations

import random
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial
from typing import Any

from .client import Client, Endpoint
from .news import listed_again, lists_exactly, retirements
from .ranges import fewest_machines, members, seats_of, share_in_teams
from .read_back import read_back
from .record import REPAIRED_COPIES, Event
from .sweep import EVENTUALLY_S, PAUSE_S, Item, Wait, insist, sweep, until
from .workload import Workload, listing_names

MOST_ITEMS_NAMED = 20
# A network that saves only half of its publishes does not reach this by luck.
SAVED_IN_A_ROW = 20


def _stores_nothing(status: Any) -> bool:
    return bool(status["stored"]["postings"] == status["stored"]["images"] == 0)


class Observer:
    def __init__(self, workload: Workload) -> None:
        self._workload = workload
        self._client: Client = workload.client
        self._recorder = workload.client.recorder

    def expect(self, what: str, condition: Callable[[], object]) -> bool:
        start = self._recorder.now()
        while not (met := bool(condition())) and self._recorder.now() < start + EVENTUALLY_S:
            time.sleep(PAUSE_S)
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

    def expect_ready(self, endpoints: Sequence[Endpoint]) -> None:
        def is_ready(at: Endpoint) -> bool:
            call = self._client.status(at)
            return call.status == 200 and bool(call.answer["ready"])

        self._expect_of_each("restarted peers are ready", endpoints, is_ready)

    def expect_writes(self, endpoints: Sequence[Endpoint]) -> None:
        self.expect(
            "publishes are saved meanwhile", lambda: all(self._saves(random.choice(endpoints)) for _ in range(5))
        )

    def expect_steady_writes(self, what: str, endpoints: Sequence[Endpoint] = ()) -> bool:
        def steady() -> bool:
            return all(self._saves(random.choice(endpoints or self._workload.endpoints)) for _ in range(SAVED_IN_A_ROW))

        return self.expect(what, steady)

    def expect_publishes_to_return(self) -> bool:
        """Call it while the load lasts: an idle network may recover where a busy one does not."""
        return self.expect_steady_writes("publishes have returned")

    def expect_searches(self, endpoints: Sequence[Endpoint]) -> None:
        self.expect("searches are complete meanwhile", lambda: all(map(self._searches, endpoints)))

    def expect_searches_to_rest_on_leases(self, endpoints: Sequence[Endpoint]) -> None:
        """Otherwise a freeze shows nothing, since a confirmed search is right whichever clocks stand still."""

        def unconfirmed(at: Endpoint) -> float:
            metrics = self._client.metrics(at)
            return metrics["mosaic_proofs_total"] - metrics["mosaic_proofs_confirmed_total"]

        def rests_on_leases(at: Endpoint) -> bool:
            before = unconfirmed(at)
            return self._searches(at) and unconfirmed(at) > before

        self._expect_of_each("searches rest on leases", endpoints, rests_on_leases)

    def expect_level(self, level: int) -> None:
        def uses_it(at: Endpoint) -> bool:
            return self._client.upgrade(at).get("level") == level

        self._expect_of_each(f"every peer uses level {level}", self._workload.endpoints, uses_it)

    def expect_service_at_each(self) -> None:
        what = "every peer saves a publish and completes a search"
        self._expect_of_each(what, self._workload.endpoints, lambda at: self._saves(at) and self._searches(at))

    def _saves(self, at: Endpoint) -> bool:
        number = self._workload.new_number()
        return self._client.publish(at, number, listing_names(number)[0]).status == 200

    def _searches(self, at: Endpoint) -> bool:
        return self._client.search(at, random.randrange(self._workload.newest), True).is_complete

    def expect_replaced(self, addresses: set[str]) -> None:
        def replaced_at(at: Endpoint) -> bool:
            views = self._client.ranges(at)
            return views is not None and not any(members(view) & addresses for view in views)

        self.expect("the dead are replaced in every range", lambda: all(map(replaced_at, self._workload.endpoints)))

    def expect_directories(self, clients: Sequence[str] = ()) -> bool:
        """Each peer under load lists those peers and no other, apart from the `clients`, which nobody lists."""
        live_ids = self.ids_of([at for at in self._workload.endpoints if at.address not in clients])
        return self._expect_of_each(
            "every peer lists exactly the live peers",
            self._workload.endpoints,
            lambda at: lists_exactly(live_ids, self._client.directory(at)),
        )

    def expect_one_network(self) -> None:
        """Like `expect_directories`, for peers that may yet take new ids."""

        def is_one() -> bool:
            endpoints, ids = self._workload.endpoints, {status["id"] for status in self._statuses()}
            directories = map(self._client.directory, endpoints)
            return len(ids) == len(endpoints) and all(lists_exactly(ids, directory) for directory in directories)

        self.expect("all peers are in one network", is_one)

    def expect_catalogues(self) -> None:
        self.expect("the catalogues are read", self._read_catalogues)

    def expect_departed_to_stay_gone(self) -> None:
        """Judges each peer's first answer, since waiting would also pass a peer that is found dead anew."""
        live_ids = self.ids_of(self._workload.endpoints)
        returned: set[str] = set()

        def answers(at: Endpoint) -> bool:
            directory = self._client.directory(at)
            returned.update(listed_again(live_ids, directory))
            return directory is not None

        self._expect_of_each("every peer tells whom it lists", self._workload.endpoints, answers)
        what = " ".join(["no departed peer is listed again", *sorted(returned)])
        self._recorder.mark("expectation", what=what, met=not returned)

    def ids_of(self, endpoints: Sequence[Endpoint]) -> set[str]:
        ids: set[str] = set()

        def is_known(at: Endpoint) -> bool:
            call = self._client.status(at)
            ids.update([call.answer["id"]] if call.status == 200 else [])
            return call.status == 200

        self._expect_of_each("every peer tells its id", endpoints, is_known)
        return ids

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

    def expect_health(self) -> bool:
        def is_healthy(at: Endpoint) -> bool:
            call = self._client.status(at)
            return call.status == 200 and bool(call.answer["health"]["state"] == "healthy")

        return self._expect_of_each("every peer says healthy", self._workload.endpoints, is_healthy)

    def expect_machines(self, machine_at: Mapping[str, str]) -> None:
        """`machine_at` has each peer's machine, by its address."""
        wanted = min(REPAIRED_COPIES, len(set(machine_at.values())))
        self.expect(
            f"every range is on {wanted} machines",
            lambda: fewest_machines(self.views_of_ranges(), machine_at) >= wanted,
        )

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
        else:
            for at in self._workload.endpoints:
                self._client.ranges(at, recorded=True)
        return met

    def finish(self) -> None:
        """Once the load has stopped: reads everything back, then removes everything."""
        self.expect_recovery()
        self.expect("all peers agree on the vocabulary, with no handover or repair", self._is_at_rest)
        self.expect_directories()
        machines = {status["machine"] for status in self._statuses()}
        self._recorder.mark("rest", peers=len(self._workload.endpoints), machines=len(machines))
        self._for_each_image(
            "every image is read back, with all its copies",
            partial(read_back, self._client, self._workload.endpoints, len(machines)),
        )
        self.expect_catalogues()
        self._for_each_image("every image is removed", self._remove)
        self._recorder.mark("emptied")
        self.expect_catalogues()
        self.expect("no peer stores a posting or an image", lambda: self._at_every_peer(_stores_nothing))

    def expect_words_to_have_changed(self) -> None:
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

    def _for_each_image(self, what: str, wait: Callable[[int], Wait]) -> None:
        self.expect_all(what, {number: wait(number) for number in self._workload.numbers()})

    def _expect_of_each(self, what: str, endpoints: Iterable[Endpoint], holds: Callable[[Endpoint], bool]) -> bool:
        return self.expect_all(what, {at.address: until(partial(holds, at)) for at in endpoints})

    def expect_all(self, what: str, waits: dict[Item, Wait]) -> bool:
        start = self._recorder.now()
        if left := sweep(waits, self._recorder.now):
            what += f", but not {len(left)}: {' '.join(map(str, left[:MOST_ITEMS_NAMED]))}"
        self._recorder.add(Event("expectation", start, self._recorder.now(), what, met=not left))
        return not left

    def _read_catalogues(self) -> bool:
        return all(self._client.catalogue(at).status == 200 for at in self._one_of_each_publisher())

    def _remove(self, number: int) -> Wait:
        for at in self._one_of_each_publisher():
            while (yield from insist(partial(self._client.remove, at, number))).status != 200:
                yield
