"""The faults of `--wide`: uneven machines, operators beside deaths, and folders with another past.

None may lose an acknowledged write, except those of the past that `restore` gives up, which are not in the record.
"""

from __future__ import annotations

import shutil
import signal
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager

from .client import Client, Endpoint
from .faults import LEASE_S, SMALLEST_NETWORK, Faults
from .processes import Process, Processes
from .record import REPAIRED_COPIES, Event, Recorder
from .wide_workload import WideWorkload

VOLUNTEERS = 3
DISTANCE_MS = 20
CLIENT_DISTANCE_MS = 100
SPREAD_S = 8.0
TIME_TO_LEAVE_MS = 30_000
DISMISSAL_S = 45.0  # After 30 s, the witnesses of a range give up on its silent holders.
STUCK_S = 15.0  # By then the health says `unavailable`, which is what an operator goes by.
IMAGES_OF_ANOTHER_PAST = 60


class WideFaults(Faults):
    load = WideWorkload
    _workload: WideWorkload

    def menu(self) -> list[Callable[[], None]]:
        return [
            *super().menu(),
            self.abandoned_writes,
            self.distant_client,
            self.uneven_machines,
            self.lose_largest_machine,
            self.leave_beside_deaths,
            self.recover_beside_deaths,
            self.recover_after_restart,
            self.foreign_folder,
            self.lone_recover,
            self.restore,
        ]

    def abandoned_writes(self) -> None:
        """A paused peer finds writes of every kind that were given up: by a close, and by a limit behind a proxy."""
        publishers = [peer.publisher for peer in self._network.peers]
        victim = next(peer for peer in self._some(len(publishers)) if publishers.count(peer.publisher) > 1)
        (at,) = self._endpoints([victim])
        self._workload.spare([at])
        seen, unseen = (self._workload.prepare_to_give_up(at.publisher) for _ in range(2))
        proxy = self._workload.client.behind_a_proxy(at)
        self._signal("pause", [victim], signal.SIGSTOP)
        with ThreadPoolExecutor(len(seen) + len(unseen)) as clients:
            stories = [clients.submit(story, at) for story in seen] + [clients.submit(s, proxy) for s in unseen]
            # The others are saving writes again by then, and these have not yet lain unread for their whole time.
            time.sleep(LEASE_S * 2.5)
            victim.signal(signal.SIGCONT)
        for story in stories:
            story.result()
        self._workload.endpoints = [*self._workload.endpoints, at]

    def distant_client(self) -> None:
        """Its writes take long enough for others to come between their steps."""
        options = ("--client-only", "--impair-delay-ms", str(CLIENT_DISTANCE_MS))
        client = self._network.join_in_place_of(self._some(1)[0], *options)
        if self._observer.admit([client.address]):
            (at,) = self._endpoints([client])
            self._workload.race_edits_with(at, 4 * CLIENT_DISTANCE_MS / 1000)
            self._workload.spare([at])
            self._kill("end the client", [client])
            self._forget([client])

    def uneven_machines(self) -> None:
        """The small machines are also off for so long that the large one takes all their copies."""
        with self._on_one_machine() as volunteers:
            self._expect_spread()
            self._kill("switch off the small machines", volunteers)
            time.sleep(DISMISSAL_S)
            self._restart(volunteers)
            self._expect_spread()

    def lose_largest_machine(self) -> None:
        """As soon as the health says that this is safe. It had most of the votes, so an operator must `recover`."""
        with self._on_one_machine() as volunteers:
            self._observer.expect_directories()
            self._observer.expect_health()
            victims = [peer for peer in self._network.peers if peer not in volunteers]
            self._kill("lose the largest machine", victims)
            self._recover_without(victims)

    @contextmanager
    def _on_one_machine(self) -> Iterator[list[Process]]:
        """All peers restart under one machine's name, and a few distant machines join with one peer each."""
        # The first runs lift the floor of the former machines, and the second let the new ones set it again.
        self._restart_on(lambda _: "large", "--allow-one-machine")
        self._restart_on(lambda _: "large")
        volunteers = [self._network.new_beside(peer) for peer in self._network.peers[:VOLUNTEERS]]
        for peer in volunteers:
            peer.machine_name = f"small-{peer.name}"
            peer.options = ("--impair-delay-ms", str(DISTANCE_MS))
            peer.start(self._network.invite)
        self._observer.admit([peer.address for peer in volunteers])
        yield volunteers
        if not self.note_deaths() and self._observer.expect_recovery():
            self._restart_on(lambda peer: f"m{peer.machine}")
            for peer in volunteers:
                self._leave(peer)

    def _restart_on(self, machine_of: Callable[[Process], str], *options: str) -> None:
        self._kill("rename the machines", self._network.peers, signal.SIGTERM)
        for peer in self._network.peers:
            peer.machine_name = machine_of(peer)
            peer.options = (*options, *peer.options)
        self._restart(self._network.peers)
        for peer in self._network.peers:
            peer.options = peer.options[len(options) :]
        self._observer.expect_recovery()

    def _expect_spread(self) -> None:
        if self._observer.expect_directories() and self._observer.expect_health():
            start = self._recorder.now()
            self._workload.audit_at(self._workload.endpoints[:1])
            time.sleep(SPREAD_S)
            self._recorder.add(Event("spread", start, self._recorder.now()))
        self._observer.expect_machines({peer.address: peer.machine_name for peer in self._network.peers})

    def leave_beside_deaths(self) -> None:
        """The leave may be refused, but the network must get over the deaths as it would without it."""
        leaver, *victims = self._partners(self._crashes_tolerated() + 1)
        self._kill("kill for good", victims)
        time.sleep(self._chance.uniform(0, 4))
        with self._strike(f"{leaver.name} is asked to leave", 0):
            if self._workload.client.leave(Endpoint(leaver.address), TIME_TO_LEAVE_MS):
                self._observer.expect("the leaver exits", lambda: leaver.exit_code() == 0)
                leaver.reap()
                victims.append(leaver)
        self._replace(victims)
        self._observer.expect_service_at_each()

    def recover_beside_deaths(self) -> None:
        """One holder misses some writes, and the rest crash. One of those returns late, on a slow line."""
        behind, returning, *dead = self._partners(min(REPAIRED_COPIES, len(self._network.peers)))
        self._signal("pause", [behind], signal.SIGSTOP)
        time.sleep(LEASE_S * 5)
        self._kill("kill the other holders", [returning, *dead])
        self._wake([behind])
        time.sleep(DISMISSAL_S)
        returning.start("", "--max-upload", "50kB")
        self._recover(dead)
        self._kill("a better line", [returning], signal.SIGTERM)
        returning.start("", "--max-upload", "0")
        self._recover_without(dead)

    def recover_after_restart(self) -> None:
        """All peers crash, and as many never return as may lose their disks."""
        dead = self._partners(self._bad_disks_allowed())
        self._kill("kill all", self._network.peers)
        self._restart([peer for peer in self._network.peers if peer not in dead])
        self._recover_without(dead)

    def _recover_without(self, dead: Sequence[Process]) -> None:
        self._recover(dead)
        self._replace(dead)
        self._observer.expect_service_at_each()

    def _recover(self, dead: Sequence[Process]) -> None:
        time.sleep(STUCK_S)
        self._recover_at(self._chance.choice([peer for peer in self._network.peers if peer not in dead]))
        for peer in self._network.peers:
            # The recovery may have ended the past that it belongs to.
            shutil.rmtree(peer.old_copy, ignore_errors=True)

    def _recover_at(self, peer: Process, network: Processes | None = None) -> None:
        done = (network or self._network).command(peer, "recover", "--accept-data-loss")
        said = " ".join((done.stdout + done.stderr).split())[:200]
        self._recorder.mark("expectation", what=f"recover succeeds at {peer.name}: {said}", met=done.returncode == 0)

    def _replace(self, dead: Sequence[Process]) -> None:
        self._network.renew_invite(next(peer for peer in self._network.peers if peer not in dead))
        newcomers = [self._network.join_in_place_of(peer) for peer in dead]
        self._observer.admit([peer.address for peer in newcomers])
        self._forget(dead)
        self._observer.expect_replaced({peer.address for peer in dead})

    def foreign_folder(self) -> None:
        """It is from another founding, whose epochs are higher, and the file that names its network is damaged."""
        folder = self._network.folder / f"founding-at-{self._recorder.now():.0f}"
        folder.mkdir()
        other = Processes(folder, self._network.machines, self._network.hosts, own_disks=False, older=None)
        try:
            other.found(SMALLEST_NETWORK)
            stranger = other.peers[0]
            self._publish_off_record(other, stranger)
            other.end()
            self._recover_alone(stranger, other)
            (stranger.data / "membership.json").write_text("")
            self._expect_turned_away(stranger)
        finally:
            other.end()

    def lone_recover(self) -> None:
        """A holder that was replaced long ago returns while the others are off, and its operator gives up on them."""
        (absent,) = self._partners(1)
        self._observer.admit([self._network.join_in_place_of(absent).address])
        time.sleep(LEASE_S * 3)
        self._kill("switch off", [absent], signal.SIGTERM)
        self._forget([absent])
        self._observer.expect_replaced({absent.address})
        self._observer.expect_recovery()
        self._kill("stop all", self._network.peers, signal.SIGTERM)
        self._recover_alone(absent, self._network)
        self._restart(self._network.peers)
        self._observer.expect_recovery()
        self._expect_turned_away(absent)

    def _recover_alone(self, peer: Process, network: Processes) -> None:
        peer.start()
        time.sleep(STUCK_S)
        self._recover_at(peer, network)
        time.sleep(LEASE_S)
        peer.signal(signal.SIGTERM)
        peer.reap()

    def restore(self) -> None:
        """A peer joins between a backup and its restore, and returns afterwards with the past that was given up."""
        peers = list(self._network.peers)
        with self._workload.held():
            self._kill("back up", peers, signal.SIGTERM)
            for peer in peers:
                peer.keep_old_copy()
                peer.start()
            self._observer.expect_recovery()
            latecomer = self._network.join_in_place_of(peers[0])
            self._observer.admit([latecomer.address])
            time.sleep(STUCK_S)
            numbers = self._publish_off_record(self._network, latecomer)
            (publisher,) = {at.publisher for at in self._endpoints([latecomer])}
            self._kill("restore", self._network.peers, signal.SIGTERM)
            for peer in peers:
                peer.restore_old_copy()
                peer.start()
            self._network.peers.remove(latecomer)
            self._workload.endpoints = self._endpoints(peers)
            self._observer.expect_recovery()
            self._network.renew_invite(peers[0])
        client, at = self._workload.client, next(at for at in self._workload.endpoints if at.publisher == publisher)
        for number in numbers:
            client.publish(at, number, "given up")
            client.remove(at, number)
        self._expect_turned_away(latecomer)
        for number in numbers:
            client.get(at, number)

    def _publish_off_record(self, network: Processes, peer: Process) -> list[int]:
        """To the checks these images were never published, so that showing one is a violation."""
        numbers = [self._workload.own_number() for _ in range(IMAGES_OF_ANOTHER_PAST)]
        unsaved = list(numbers)
        with closing(Recorder(network.folder / "another-past.jsonl", self._seed)) as recorder:
            client = Client(recorder, network.token, self._seed)

            def all_saved() -> bool:
                while unsaved and client.publish(Endpoint(peer.address), unsaved[-1], "given up").status == 200:
                    unsaved.pop()
                return not unsaved

            self._observer.expect("another past has its images", all_saved)
        return numbers

    def _expect_turned_away(self, stranger: Process) -> None:
        """Its start is no strike, so it excuses no missing copy."""
        logged = stranger.log.stat().st_size
        stranger.start(self._network.invite)
        self._observer.expect(
            f"{stranger.name}, of another past, is told why it cannot join, and exits",
            lambda: stranger.exit_code() and b"--rejoin" in stranger.log.read_bytes()[logged:],
        )
        stranger.signal(signal.SIGKILL)
        stranger.reap()
        self._observer.expect_service_at_each()
