"""The faults of `check stewards`: expulsions and blocks, while other peers are off or cut off."""

from __future__ import annotations

import itertools
import json
import signal
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager

from .client import Client, Endpoint
from .faults import LEASE_S, Faults
from .images import FIRST_WIDE, image
from .processes import Process
from .record import Call, Recorder
from .wide_faults import STUCK_S

SHUT_OUT = 6
BLOCK_SPREADS_S = 10.0
IMAGES_BLOCKED = 4


def _shows_its_image(call: Call) -> bool:
    shown = call.answer.get("results", [call.answer]) if call.status == 200 else []
    return any(one["id"] == call.image for one in shown)


def _read_everywhere(client: Client, endpoints: Sequence[Endpoint], numbers: Sequence[int]) -> Iterator[Call]:
    for at, number in itertools.product(endpoints, numbers):
        yield from (client.get(at, number), client.search(at, number), client.search(at, number, True))
        yield client.search_by_id(at, number)


class StewardFaults(Faults):
    _own_numbers = itertools.count(FIRST_WIDE)  # The load asks for none of these.

    def menu(self) -> list[Callable[[], None]]:
        return [
            self.expel_holders,
            self.expel_a_sleeper,
            self.expel_unheard,
            self.expel_at_a_stale_peer,
            self.expel_before_a_crash,
            self.block,
            self.expel_side_by_side,
            self.expel_beside_a_hand_in,
        ]

    def expel_holders(self) -> None:
        """Three of one range at once."""
        victims = self._partners(3)
        with self._ending(victims) as steward:
            self._order(steward, "expel", *self._ids_of(victims))

    def expel_a_sleeper(self) -> None:
        victims = self._partners(1)
        with self._ending(victims) as steward:
            ids = self._ids_of(victims)
            self._signal("pause", victims, signal.SIGSTOP)
            self._order(steward, "expel", *ids)
            time.sleep(LEASE_S)
            self._wake(victims)

    def expel_unheard(self) -> None:
        """Another holder of its range is cut off meanwhile, and so misses the new key."""
        victim, absent = self._partners(2)
        with self._ending([victim], absent) as steward:
            ids = self._ids_of([victim])
            with self._cut_off(absent):
                self._order(steward, "expel", *ids)
                self._endure_cut([absent.machine])

    def expel_at_a_stale_peer(self) -> None:
        """A peer takes no expulsion while it is cut off. It is asked again as soon as it wakes from a pause."""
        victims = self._partners(1)
        with self._ending(victims) as steward:
            ids = self._ids_of(victims)
            with self._cut_off(steward):
                done = self._network.command(steward, "expel", *ids, "--now", "--patience", "1")
                self._recorder.mark("expectation", what="a cut-off peer answers busy", met='"busy"' in done.stdout)
                self._signal("pause", [steward], signal.SIGSTOP)
            time.sleep(LEASE_S)
            self._wake([steward])
            self._order(steward, "expel", *ids)

    def expel_before_a_crash(self) -> None:
        """All crash, and one returns on a folder from before the expulsion."""
        victim, forgetful = self._partners(2)
        self._signal("pause for a copy", [forgetful], signal.SIGSTOP)
        forgetful.keep_old_copy()
        self._wake([forgetful])
        with self._ending([victim]) as steward:
            self._order(steward, "expel", *self._ids_of([victim]))
        self._kill("kill all", self._network.peers)
        forgetful.restore_old_copy()
        for peer in self._some(len(self._network.peers)):
            peer.start()

    def expel_side_by_side(self) -> None:
        """Three holders of one range, each through another peer, at the same moment."""
        victims = self._partners(3)
        stewards = [peer for peer in self._some(len(self._network.peers)) if peer not in victims]
        with self._ending(victims), ThreadPoolExecutor(len(victims)) as shells:
            list(shells.map(lambda at, victim: self._order(at, "expel", victim), stewards, self._ids_of(victims)))

    def expel_beside_a_hand_in(self) -> None:
        """A cut-off holder is recovered alone. It rejoins, and is expelled as soon as the network knows of it."""
        victims = self._partners(1)
        (victim,) = victims
        with self._ending(victims) as steward:
            (old_id,) = self._ids_of(victims)
            key = self._keys_of_holders(steward)[old_id]
            self._workload.spare(self._endpoints(victims))
            self._network.renew_invite(steward)
            with self._cut_off(victim):
                time.sleep(STUCK_S)
                self._order(victim, "recover", "--accept-data-loss")
                victim.signal(signal.SIGTERM)
                victim.reap()
            victim.start(self._network.invite, "--rejoin")
            self._observer.expect(
                "it holds under a new id", lambda: key in (self._keys_of_holders(steward) | {old_id: ""}).values()
            )
            self._order(steward, "expel", key)
        left = [file.name for file in victim.data.glob("set-aside-*.records")]
        self._recorder.mark("expectation", what=" ".join(["it has handed in all", *left[:3]]), met=not left)

    def block(self) -> None:
        """One peer is off meanwhile, and is asked from the moment of its start."""
        numbers = [next(self._own_numbers) for _ in range(IMAGES_BLOCKED)]
        images = [word for number in numbers for word in ("--image", image(self._seed, number).id)]
        steward, absent = self._some(2)
        (at,), client = self._endpoints([steward]), self._workload.client
        self._observer.expect(
            "images to block", lambda: all(client.publish(at, n, f"{n}a").status == 200 for n in numbers)
        )
        self._kill("kill", [absent])
        self._order(steward, "block", *images, "--reason", "a check")
        time.sleep(BLOCK_SPREADS_S)
        absent.start()
        self._expect_hidden(numbers, self._endpoints([absent]))
        self._expect_hidden(numbers, self._workload.endpoints)
        self._order(steward, "unblock", *images)
        time.sleep(BLOCK_SPREADS_S)
        list(_read_everywhere(client, self._workload.endpoints, numbers))
        self._observer.expect("they are removed", lambda: all(client.remove(at, n).status == 200 for n in numbers))

    def _expect_hidden(self, numbers: Sequence[int], endpoints: Sequence[Endpoint]) -> None:
        """Asks until all answers are complete, and judges each. The other checks would call these images lost."""
        shown: set[str] = set()
        with closing(Recorder(self._network.folder / "blocked.jsonl", self._seed)) as recorder:
            client = Client(recorder, self._network.token, self._seed)

            def are_complete() -> bool:
                calls = list(_read_everywhere(client, endpoints, numbers))
                shown.update(call.peer for call in calls if _shows_its_image(call))
                return all(call.is_complete for call in calls)

            self._observer.expect("reads of blocked images are complete", are_complete)
        self._recorder.mark("expectation", what=" ".join(["no peer shows them", *sorted(shown)]), met=not shown)

    @contextmanager
    def _ending(self, victims: Sequence[Process], absent: Process | None = None) -> Iterator[Process]:
        """Yields a peer that takes orders. Afterwards the victims must exit, and newcomers join for them."""
        steward = next(peer for peer in self._some(len(self._network.peers)) if peer not in (*victims, absent))
        with self._strike(f"expel {' '.join(peer.name for peer in victims)}", 1):
            yield steward
            self._observer.expect("the expelled exit", lambda: all(peer.exit_code() == SHUT_OUT for peer in victims))
            self._forget(victims)
        for victim in victims:
            self._network.renew_invite(steward)
            self._observer.admit([self._network.join_in_place_of(victim).address])
        self._observer.expect_replaced({peer.address for peer in victims})

    @contextmanager
    def _cut_off(self, peer: Process) -> Iterator[None]:
        others = [machine for machine in range(self._network.machines) if machine != peer.machine]
        with self._cut("partition", [([peer.machine], others), (others, [peer.machine])]):
            yield

    def _order(self, steward: Process, *words: str) -> None:
        done = self._network.command(steward, *words)
        what = " ".join([f"{words[0]} succeeds:", *done.stdout.split()])
        self._recorder.mark("expectation", what=what, met=done.returncode == 0)

    def _keys_of_holders(self, steward: Process) -> dict[str, str]:
        listed = json.loads(self._network.command(steward, "members").stdout)["members"]
        return {member["id"]: member["key"] for member in listed if member["state"] == "holding"}

    def _ids_of(self, peers: Sequence[Process]) -> set[str]:
        return self._observer.ids_of(self._endpoints(peers))
