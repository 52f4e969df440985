"""Faults on one machine. Each stays within the limits of docs/guarantees.md, and ends before it returns."""

from __future__ import annotations

import random
import signal
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import wait
from contextlib import AbstractContextManager, ExitStack, contextmanager
from functools import partial

from local_network import PROGRAM

from .client import Endpoint
from .hosts import Namespaces
from .observer import Observer
from .processes import Process, Processes
from .record import REPAIRED_COPIES, Event
from .stalls import recurring, stopped
from .workload import Workload

LEASE_S = 3.0
BLINK_S = 1.2
BAD_NETWORK_S = 12.0
FULL_DISK_S = 15.0
SMALLEST_NETWORK = 3


class Faults:
    load = Workload

    def __init__(self, network: Processes, workload: Workload, observer: Observer, seed: int) -> None:
        self._network = network
        self._workload = workload
        self._observer = observer
        self._recorder = workload.client.recorder
        self._seed = seed
        self._chance = random.Random(seed)

    def menu(self) -> list[Callable[[], None]]:
        menu = [
            self.kill_two,
            self.kill_holders,
            self.pause,
            self.blink,
            self.old_folders,
            self.empty_folders,
            self.damaged_files,
            self.kill_all,
            self.kill_all_but_two,
            self.kill_for_good,
            self.join_and_leave,
            self.leave_at_once,
            self.overload,
            self.flurry,
            self.lose_machine,
            self.kill_gateways,
            self.pause_gateways,
            self.stutter,
            self.stuttering_machine,
            self.change_addresses,
            self.client_only,
            self.lose_machine_for_good,
            self.restart_all,
        ]
        if isinstance(self._network.hosts, Namespaces):
            menu += [self.partition, self.one_way_partition, self.partition_with_go_between]
            menu += [self.broken_paths, self.packet_loss, self.congestion]
            menu += [self.lossy_line, self.narrow_line, self.thin_line]
        if self._network.disks:
            menu += [self.power_cut, self.power_cuts_everywhere, self.full_disk, self.stalled_disks, self.slow_disk]
        return menu

    def note_deaths(self) -> bool:
        """Records the peers that ended unasked, and returns whether there are any."""
        dead = [f"{p.name} with {p.exit_code()}" for p in self._network.peers if p.exit_code() is not None]
        if dead:
            self._recorder.mark("expectation", what=f"no peer exits unasked, but {', '.join(dead)}", met=False)
        return bool(dead)

    def kill_two(self) -> None:
        self._kill_for_a_while(self._partners(2))

    def kill_holders(self) -> None:
        """As many holders of one range as it must work through, and then all four."""
        self._kill_for_a_while(self._partners(self._crashes_tolerated()))
        self._observer.expect_recovery()
        victims = self._partners(min(REPAIRED_COPIES, len(self._network.peers)))
        self._kill("kill every holder", victims)
        self._let_time_pass()
        self._restart(victims)

    def blink(self) -> None:
        """Half the peers fall silent, too briefly to lose a seat, while the others are asked for audits."""
        victims = self._some((len(self._network.peers) + 1) // 2)
        auditors = self._endpoints([peer for peer in self._network.peers if peer not in victims])[:2]
        start = self._recorder.now()
        self._signal("blink", victims, signal.SIGSTOP)
        self._workload.audit_at(auditors, deadline_ms=300)
        time.sleep(max(0, start + BLINK_S - self._recorder.now()))
        for peer in victims:
            peer.signal(signal.SIGCONT)
        self._recorder.add(Event("silence", start, start + BLINK_S))

    def pause(self) -> None:
        victims = self._partners(self._chance.choice([1, 2]))
        self._signal("pause", victims, signal.SIGSTOP)
        time.sleep(LEASE_S * self._chance.uniform(1.2, 4))
        self._wake(victims)

    def old_folders(self) -> None:
        victims = self._partners(self._bad_disks_allowed())
        for peer in victims:
            if not peer.old_copy.exists():
                self._signal("pause for a copy", [peer], signal.SIGSTOP)
                peer.keep_old_copy()
                peer.signal(signal.SIGCONT)
        time.sleep(LEASE_S)
        self._restart_after("old folder", victims, Process.restore_old_copy)

    def empty_folders(self) -> None:
        self._restart_after("empty folder", self._partners(self._bad_disks_allowed()), Process.empty_folder)

    def damaged_files(self) -> None:
        def damage(peer: Process) -> None:
            self._recorder.mark("strike", what=peer.damage_files(self._chance))

        self._restart_after("damaged files", self._partners(self._bad_disks_allowed()), damage)

    def kill_all(self) -> None:
        """The page cache survives this, so some disks go back in time instead, as many as are allowed."""
        peers = self._network.peers
        self._kill("kill all", peers)
        for peer in self._some(self._chance.randint(0, self._bad_disks_allowed())):
            if peer.old_copy.exists():
                self._recorder.mark("strike", what=f"old folder: {peer.name}")
                peer.restore_old_copy()
            else:
                self._recorder.mark("strike", what=f"empty folder: {peer.name}")
                peer.empty_folder()
        self._restart(self._some(len(peers)))
        self._expect_departed_to_stay_gone()

    def restart_all(self) -> None:
        """After a death and a departure, all stop and return on their folders with no invite, and then all crash."""
        self.kill_for_good()
        self._observer.expect_recovery()
        self.join_and_leave()
        for number in (signal.SIGTERM, signal.SIGKILL):
            if not (self._observer.expect_recovery() and self._observer.expect_directories()):
                return
            time.sleep(LEASE_S)
            self._kill("restart all", self._network.peers, number)
            for peer in self._some(len(self._network.peers)):
                peer.start()
            self._expect_departed_to_stay_gone()

    def upgrade(self, share: float) -> None:
        """One peer after another restarts with the present program, until that share of them run it."""
        older = [peer for peer in self._some(len(self._network.peers)) if peer.program != PROGRAM]
        for peer in older[round(len(self._network.peers) * (1 - share)) :]:
            self._kill("upgrade", [peer], signal.SIGTERM)
            peer.program = PROGRAM
            self._restart([peer])
        self._observer.expect_service_at_each()

    def upgrade_together(self) -> None:
        self._kill("upgrade all", self._network.peers, signal.SIGTERM)
        for peer in self._some(len(self._network.peers)):
            peer.program = PROGRAM
            peer.start()

    def kill_all_but_two(self) -> None:
        survivors = self._some(2)
        victims = [peer for peer in self._network.peers if peer not in survivors]
        self._kill("kill all but two", victims)
        with self._outnumbered([survivors]):
            self._workload.publish_at(self._endpoints(survivors))
            time.sleep(LEASE_S * 2)
        self._restart(victims)

    def kill_for_good(self) -> None:
        self._kill_and_replace(self._partners(min(2, self._crashes_tolerated())))

    def lose_machine_for_good(self) -> None:
        self._kill_and_replace(self._peers_of([self._partners(1)[0].machine]))

    def _kill_and_replace(self, victims: Sequence[Process]) -> None:
        self._kill("kill for good", victims)
        self._expect_service_without(victims)
        newcomers = [self._network.join_in_place_of(peer) for peer in victims]
        self._observer.admit([peer.address for peer in newcomers])
        self._forget(victims)
        self._observer.expect_replaced({peer.address for peer in victims})

    def lose_machine(self) -> None:
        victims = self._peers_of([self._chance.randrange(self._network.machines)])
        self._kill("lose a machine", victims)
        self._expect_service_without(victims)
        for peer in victims[: self._bad_disks_allowed()]:
            peer.empty_folder()
        self._restart(victims)

    def kill_gateways(self) -> None:
        self._silence_gateways(signal.SIGKILL, self._restart)

    def pause_gateways(self) -> None:
        self._silence_gateways(signal.SIGSTOP, self._wake)

    def _silence_gateways(self, number: signal.Signals, bring_back: Callable[[Sequence[Process]], None]) -> None:
        """Meanwhile a peer joins on the machine of one, and news must still enter and leave their machines."""
        gateways = self._chance.sample(self._network.gateways(), self._crashes_tolerated())
        spared = self._endpoints(gateways)
        self._workload.spare(spared)  # A pause may outlast a client's patience.
        self._kill("gateways", gateways, number)
        newcomer = self._network.join_in_place_of(gateways[0])
        joined = self._observer.admit([newcomer.address])
        self._observer.expect_directories()
        self._observer.expect_service_at_each()
        self._observer.expect_words_to_spread()
        self._workload.endpoints = self._workload.endpoints + spared
        bring_back(gateways)
        if joined and self._observer.expect_recovery():
            self._observer.expect_directories()
            self._leave(newcomer)

    def stutter(self) -> None:
        """Whole machines stall for moments, so that hedged lookups are answered twice and late."""
        with self._strike("stutter", len(self._network.peers)):
            for _ in range(40):
                victims = self._peers_of([self._chance.randrange(self._network.machines)])
                for peer in victims:
                    peer.signal(signal.SIGSTOP)
                time.sleep(self._chance.choice([0.01, 0.03, 0.1, 0.6]))
                for peer in victims:
                    peer.signal(signal.SIGCONT)

    def change_addresses(self) -> None:
        victims = self._partners(2)
        self._workload.spare(self._endpoints(victims))
        self._restart_after("new address", victims, Process.take_new_port)
        self._observer.admit([peer.address for peer in victims])
        self._network.renew_invite(victims[0])
        self._observer.expect_directories()

    def client_only(self) -> None:
        """A peer that holds nothing takes its share of the load, while holders die and return."""
        client = self._network.join_in_place_of(self._some(1)[0], "--client-only")
        if not self._observer.admit([client.address]):
            return
        self._observer.expect_directories(clients=[client.address])
        victims = [peer for peer in self._partners(2) if peer is not client][:1]
        at_client = self._endpoints([client])
        self._kill("kill", victims)
        for _ in range(3):
            self._workload.publish_at(at_client)
            time.sleep(LEASE_S / 2)
            self._workload.question(at_client)
        self._restart(victims)
        self._observer.expect_writes(at_client)
        self._observer.expect_searches(at_client)
        self._kill("end the client", [client])
        self._forget([client])

    def flurry(self) -> None:
        """Restarts and short pauses that do not wait for repairs. The disks stay intact."""
        for _ in range(8):
            victims = self._some(1)
            if self._chance.random() < 0.6:
                self._kill("stop", victims, self._chance.choice([signal.SIGKILL, signal.SIGTERM]))
                self._restart(victims)
            else:
                self._signal("pause", victims, signal.SIGSTOP)
                time.sleep(self._chance.uniform(0, LEASE_S * 1.2))
                victims[0].signal(signal.SIGCONT)
            time.sleep(self._chance.uniform(0, 1.5))

    def overload(self) -> None:
        """The flood gathers in a peer's sockets during a short pause, and so arrives all at once."""
        (victim,) = self._some(1)
        self._signal("overload", [victim], signal.SIGSTOP)
        calls = self._workload.flood(self._endpoints([victim])[0])
        time.sleep(1)
        victim.signal(signal.SIGCONT)
        wait(calls)

    def join_and_leave(self) -> None:
        (leaver,) = self._partners(1)
        if len(self._network.peers) == SMALLEST_NETWORK:
            refused = self._network.command(leaver, "leave").returncode != 0
            self._recorder.mark("expectation", what="the third peer may not leave", met=refused)
        newcomer = self._network.join_in_place_of(leaver)
        if self._observer.admit([newcomer.address]):
            self._leave(leaver)

    def leave_at_once(self) -> None:
        """A newcomer leaves just as ranges are recruiting it."""
        for wait_s in (0, 0.5, 2):
            newcomer = self._network.join_in_place_of(self._some(1)[0])
            if self._observer.admit([newcomer.address]):
                time.sleep(wait_s)
                self._leave(newcomer)

    def _leave(self, leaver: Process) -> None:
        with self._strike(f"{leaver.name} leaves", 0):
            left = self._network.command(leaver, "leave")
            answer = " ".join(left.stdout.split())
            self._recorder.mark("expectation", what=f"leave succeeds: {answer}", met=left.returncode == 0)
            if left.returncode == 0 and self._observer.expect("the leaver exits", lambda: leaver.exit_code() == 0):
                self._forget([leaver])
        if leaver not in self._network.peers:
            time.sleep(LEASE_S / 3)
            self._observer.expect_no_seat(leaver.address)

    def partition(self) -> None:
        few, many = self._two_sides()
        with self._cut("partition", [(few, many), (many, few)]), self._outnumbered(map(self._peers_of, (few, many))):
            self._endure_cut(few)

    def one_way_partition(self) -> None:
        few, many = self._two_sides()
        with self._cut("one-way partition", [self._chance.choice([(few, many), (many, few)])]):
            self._endure_cut(few)

    def partition_with_go_between(self) -> None:
        few, (_, *many) = self._two_sides()
        with self._cut("partition with a go-between", [(few, many), (many, few)]):
            self._endure_cut(few)

    def broken_paths(self) -> None:
        """Up to three pairs of machines lose each other, while the rest reach both. Then the same one way only."""
        for both_ways in (True, False):
            ends = self._chance.sample(range(self._network.machines), 2 * min(3, self._network.machines // 2))
            pairs = [([one], [other]) for one, other in zip(ends[::2], ends[1::2], strict=True)]
            with self._cut("broken paths", pairs + [(other, one) for one, other in pairs if both_ways]):
                self._observer.expect_service_at_each()
                time.sleep(LEASE_S * 2)
                self._observer.expect_writes(self._endpoints(self._peers_of(ends)))
                self._observer.expect_service_at_each()

    def packet_loss(self) -> None:
        percent = self._chance.choice([5, 15, 30])
        with self._strike(f"packet loss: {percent}%", len(self._network.peers)):
            self._namespaces().lose_datagrams(percent)
            time.sleep(BAD_NETWORK_S)
            self._namespaces().heal()

    def congestion(self) -> None:
        """Peers may refuse while the lines are full, but every one must accept requests again afterwards."""
        kbit_per_s = self._chance.choice([4000, 12000]) // self._network.machines
        throttle = self._namespaces().throttled(range(self._network.machines), kbit_per_s)
        with self._strike(f"congestion: {kbit_per_s} kbit/s", len(self._network.peers)), throttle:
            time.sleep(BAD_NETWORK_S)
        self._observer.expect_service_at_each()

    def lossy_line(self) -> None:
        percent = self._chance.choice([20, 35, 50])
        condition = f"numgen random mod 100 < {percent}"
        self._endure_slow(f"loses {percent}%", partial(self._namespaces().spoiled_line, condition=condition))

    def narrow_line(self) -> None:
        mtu = self._chance.choice([600, 1000])
        spoil = partial(self._namespaces().spoiled_line, condition=f"ip length > {mtu}")
        self._endure_slow(f"loses packets of over {mtu} bytes", spoil)

    def thin_line(self) -> None:
        kbit_per_s = self._chance.choice([64, 256])
        self._endure_slow(f"sends {kbit_per_s} kbit/s", lambda m: self._namespaces().throttled([m], kbit_per_s))

    def stuttering_machine(self) -> None:
        stopped_s = self._chance.choice([0.5, 1.5, 4.5])

        def stutter(machine: int) -> AbstractContextManager[None]:
            return recurring(partial(stopped, [peer.pid for peer in self._peers_of([machine])]), stopped_s, 0.5)

        self._endure_slow(f"stops for {stopped_s} s at a time", stutter)

    def slow_disk(self) -> None:
        self._endure_slow("writes once in 1.5 s", lambda m: recurring(self._network.disks[m].stalled, 1.5, 0.01))

    def _endure_slow(self, what: str, fault: Callable[[int], AbstractContextManager[None]]) -> None:
        """The other machines must serve while one is slow, if they are enough for three copies."""
        machine = self._partners(1)[0].machine
        healthy = self._endpoints([peer for peer in self._network.peers if peer.machine != machine])
        with self._strike(f"m{machine} {what}", len(self._peers_of([machine]))), fault(machine):
            time.sleep(BAD_NETWORK_S)
            self._observer.expect_searches(healthy)
            if self._network.machines > SMALLEST_NETWORK:
                self._observer.expect_steady_writes("publishes are saved beside a slow machine", healthy)

    def power_cut(self) -> None:
        machine = self._partners(1)[0].machine
        victims = self._peers_of([machine])
        self._kill("power cut", victims)
        self._network.disks[machine].cut_power()
        self._let_time_pass()
        self._restart(victims)

    def power_cuts_everywhere(self) -> None:
        """The later ones interrupt the recovery. The last follows a plain kill, whose unsynced files were read back."""
        for cut in (True, True, False, True):
            self._kill("power cut everywhere" if cut else "kill all", self._network.peers)
            for disk in self._network.disks if cut else []:
                disk.cut_power()
            self._restart(self._some(len(self._network.peers)))
            time.sleep(LEASE_S * self._chance.uniform(0, 3))
        self._expect_departed_to_stay_gone()

    def full_disk(self) -> None:
        machine = self._partners(1)[0].machine
        with (
            self._strike(f"full disk: m{machine}", len(self._peers_of([machine]))),
            self._network.disks[machine].full(),
        ):
            time.sleep(FULL_DISK_S)
        self._observer.expect_service_at_each()

    def stalled_disks(self) -> None:
        """Unlike paused peers, these can still talk. Stalling all is what a shared disk does."""
        for count in (1, self._network.machines):
            machines = self._chance.sample(range(self._network.machines), count)
            with self._strike(f"stalled disks: {machines}", len(self._peers_of(machines))), ExitStack() as stalls:
                for machine in machines:
                    stalls.enter_context(self._network.disks[machine].stalled())
                time.sleep(LEASE_S * self._chance.uniform(1, 4))
            self._let_time_pass()
        self._observer.expect_service_at_each()

    def _namespaces(self) -> Namespaces:
        assert isinstance(self._network.hosts, Namespaces)
        return self._network.hosts

    def _two_sides(self) -> tuple[list[int], list[int]]:
        machines = self._chance.sample(range(self._network.machines), self._network.machines)
        few = self._chance.randint(1, len(machines) // 2)
        return machines[:few], machines[few:]

    @contextmanager
    def _cut(self, what: str, deaf_to: list[tuple[list[int], list[int]]]) -> Iterator[None]:
        hosts = self._namespaces()
        # Whichever side an audit is made from, it cannot count the other side's copies while this lasts.
        with self._strike(f"{what}: (machines, deaf to) {deaf_to}", len(self._network.peers)):
            for machines, senders in deaf_to:
                hosts.deafen(machines, senders)
            yield
            hosts.heal()

    def _endure_cut(self, few: list[int]) -> None:
        for _ in range(self._chance.choice([2, 3, 5, 13])):  # The longest outlasts a voter's seat.
            time.sleep(LEASE_S)
            self._workload.question(self._endpoints(self._peers_of(few[:1])))
        time.sleep(0.5)

    @contextmanager
    def _outnumbered(self, sides: Iterable[list[Process]]) -> Iterator[None]:
        start = self._recorder.now()
        yield
        if addresses := [peer.address for side in sides if len(side) < SMALLEST_NETWORK for peer in side]:
            self._recorder.add(Event("outnumbered", start, self._recorder.now(), " ".join(addresses)))

    def _some(self, count: int) -> list[Process]:
        return self._chance.sample(self._network.peers, count)

    def _partners(self, count: int) -> list[Process]:
        """Holders of one range, as far as it has them. In a large network, peers drawn at random seldom share one."""
        peers = self._some(len(self._network.peers))
        views = self._observer.views_of_ranges()
        holders = random.choice(views)["serving"] if views else []
        return sorted(peers, key=lambda peer: peer.address not in holders)[:count]

    def _endpoints(self, peers: Sequence[Process]) -> list[Endpoint]:
        return [at for at in self._workload.endpoints if at.address in {peer.address for peer in peers}]

    def _peers_of(self, machines: Sequence[int]) -> list[Process]:
        return [peer for peer in self._network.peers if peer.machine in machines]

    def _forget(self, gone: Sequence[Process]) -> None:
        self._network.peers = [peer for peer in self._network.peers if peer not in gone]
        self._workload.endpoints = self._endpoints(self._network.peers)
        self._network.renew_invite(self._network.peers[0])

    def _crashes_tolerated(self) -> int:
        return min(3, (len(self._network.peers) - 1) // 2)

    def _bad_disks_allowed(self) -> int:
        return 1 if len(self._network.peers) == SMALLEST_NETWORK else 2

    def _let_time_pass(self) -> None:
        time.sleep(LEASE_S * self._chance.choice([0, 0.5, 1, 2]))

    def _expect_service_without(self, victims: Sequence[Process]) -> None:
        survivors = self._endpoints([peer for peer in self._network.peers if peer not in victims])
        if len(victims) <= self._crashes_tolerated():
            self._observer.expect_searches(survivors)
            if len(self._network.peers) > SMALLEST_NETWORK:
                self._observer.expect_writes(survivors)

    def _expect_departed_to_stay_gone(self) -> None:
        """After a restart of all. The second look finds what gossip has brought since they became ready."""
        self._observer.expect_recovery()
        self._observer.expect_departed_to_stay_gone()
        time.sleep(LEASE_S)
        self._observer.expect_departed_to_stay_gone()

    @contextmanager
    def _strike(self, what: str, peers: int) -> Iterator[None]:
        start = self._recorder.now()
        yield
        self._recorder.add(Event("strike", start, self._recorder.now(), what, peers))

    def _signal(self, what: str, victims: Sequence[Process], number: signal.Signals) -> None:
        self.note_deaths()
        with self._strike(f"{what}: {' '.join(peer.name for peer in victims)}", len(victims)):
            for peer in victims:
                peer.signal(number)
            if number != signal.SIGSTOP:
                for peer in victims:
                    peer.reap()

    def _kill(self, what: str, victims: Sequence[Process], number: signal.Signals = signal.SIGKILL) -> None:
        self._signal(f"{what} ({number.name})", victims, number)

    def _kill_for_a_while(self, victims: Sequence[Process]) -> None:
        self._kill("kill", victims)
        self._expect_service_without(victims)
        self._let_time_pass()
        self._restart(victims)

    def _wake(self, victims: Sequence[Process]) -> None:
        # These wait in the sockets, and are the first thing that a peer sees on waking with a lapsed lease.
        self._workload.question(self._endpoints(victims))
        time.sleep(0.3)
        for peer in victims:
            peer.signal(signal.SIGCONT)

    def _restart(self, victims: Sequence[Process]) -> None:
        for peer in victims:
            peer.start(self._network.invite)
        time.sleep(self._chance.uniform(0.05, 0.5))
        self._workload.question(self._endpoints(victims[:2]))

    def _restart_after(self, what: str, victims: Sequence[Process], harm: Callable[[Process], None]) -> None:
        self._kill(what, victims)
        for peer in victims:
            harm(peer)
        self._let_time_pass()
        self._restart(victims)
