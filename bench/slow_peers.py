"""What slow peers, overload and partitions cost the healthy peers of a real network. Every answer is checked.

PYTHONPATH=scripts:tests python3 bench/slow_peers.py --peers 12 ROW...

It needs root, iproute2 and nftables, and runs in a network namespace of its own. The rows are those of mosaic-stress.
"""

import argparse
import json
import math
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager
from functools import partial
from pathlib import Path
from statistics import mean
from typing import Any

from many_peers import PUBLISHES_EACH, SEARCHES_EACH
from promises.disks import Disk
from promises.hosts import ISOLATE
from promises.stalls import recurring, stopped

from local_network import REPOSITORY, Network, Peer, running_network

KINDS = ("search", "publish")
CALM_S = 15
NOTICE_S = 10
WARM_UP_S = 30  # Until then, the network is still tidying and balancing what was preloaded.
PUBLISH_LIMIT_US = 5e6
BUCKETS_PER_DOUBLING = 64  # Of the histograms in a report of `mosaic load`.
HEADER_BYTES = 42  # Of Ethernet, IP and UDP, which a queue on loopback counts.

Fault = AbstractContextManager[object]
# Of its victims, and of the bytes a second that each of them carries when calm.
Ailment = Callable[[Sequence[Peer], dict[str, float]], Fault]


def run(command: str, text: str = "") -> None:
    subprocess.run(command.split(), input=text, text=True, check=True)


def ports_of(peers: Sequence[Peer]) -> list[str]:
    return [peer.address.rpartition(":")[2] for peer in peers]


class Spell:
    """One run of `mosaic load`, with the figures of the peers that it was sent to."""

    def __init__(self, summary: Any, report: Any) -> None:
        self.summary = summary
        self._seconds = report["timeline"]

    def cost(self, what: str) -> float:
        return float(self.summary["peers"]["cost_per"]["peer_second"][what])

    def metric(self, name: str) -> float:
        return float(self.summary["peers"]["metric_sums"][name])

    def search_waits_ms(self, first_second: int) -> list[float]:
        return [
            wait_us / 1000 for second in self._seconds[first_second:] for wait_us in self._waits_us(second, "search")
        ]

    def goodput(self) -> float:
        return float(sum(self.summary[kind]["complete"] for kind in KINDS) / self.summary["seconds"])

    def served_and_sent(self, kind: str, first_second: int = 0) -> list[tuple[int, int]]:
        """For each second."""
        return [
            (
                sum(wait <= PUBLISH_LIMIT_US for wait in self._waits_us(second, kind)),
                second["counts"].get(f"{kind}.sent", 0),
            )
            for second in self._seconds[first_second:]
        ]

    def seconds_until_service(self) -> int:
        seconds = [second for kind in KINDS for second in enumerate(self.served_and_sent(kind), 1)]
        return max((number for number, (served, sent) in seconds if served < sent), default=0)

    @staticmethod
    def _waits_us(second: Any, kind: str) -> list[float]:
        buckets = second["waits"].get(f"{kind}.complete", {"buckets": []})["buckets"]
        return [2 ** (bucket / BUCKETS_PER_DOUBLING) for bucket, count in buckets for _ in range(count)]


def percent_served(spells: Sequence[Spell], kind: str, first_second: int = 0) -> float:
    counts = [count for spell in spells for count in spell.served_and_sent(kind, first_second)]
    return 100 * sum(served for served, _ in counts) / max(1, sum(sent for _, sent in counts))


def search_p99_ms(spells: Sequence[Spell], first_second: int = 0) -> float:
    waits = sorted(wait for spell in spells for wait in spell.search_waits_ms(first_second))
    return waits[len(waits) * 99 // 100] if waits else math.inf


class Trial:
    """A settled network with a seeded vocabulary. Each round of a slow fault has victims of its own."""

    def __init__(self, network: Network, seconds: int, rounds: int) -> None:
        self.network = network
        self.seconds = seconds
        self.rounds = rounds
        peers = len(network.peers)
        self.rates = (max(20, SEARCHES_EACH * peers), max(4, PUBLISHES_EACH * peers))
        self._images = max(200, 3 * peers)
        self._runs = 0
        seed = network.folder / "seed.words"
        # With this tree's program, so that older ones get the same words.
        training = ["load", "seed", str(seed), f"--images={self._images}", "--split-at=400"]
        subprocess.run([REPOSITORY / "build/bin/mosaic", *training], check=True, stdout=subprocess.DEVNULL)
        network.peers[0].run("words", "--import", seed)
        network.settle()
        network.load("preload", "--images", self._images)
        self.load(WARM_UP_S, network.peers)

    def victims(self, round_: int) -> list[Peer]:
        peers = self.network.peers[::-1]
        count = max(1, len(peers) // 20)
        return peers[round_ * count :][:count]

    def healthy(self, round_: int) -> list[Peer]:
        victims = self.victims(round_)
        return [peer for peer in self.network.peers if peer not in victims]

    def load(self, seconds: int, at: Sequence[Peer], times: float = 1) -> Spell:
        """Raises CommandFailed if an answer was wrong."""
        self._runs += 1
        report = self.network.folder / "report.json"
        summary = self.network.load(
            *("--only", ",".join(peer.name for peer in at), "--images", self._images),
            *("--searches", self.rates[0] * times, "--publishes", self.rates[1] * times, "--removals", 0),
            *("--duration", seconds, "--run", self._runs, "--out", report),
        )
        return Spell(summary, json.loads(report.read_text()))


def bytes_carried(peers: Sequence[Peer]) -> dict[str, float]:
    """Sent (`sport`) and received (`dport`) by the mean peer so far, with headers."""
    lines = [line.split() for peer in peers for line in peer.request("GET", "/metrics").body.splitlines()]

    def total(name: str) -> float:
        return sum(float(line[1]) for line in lines if line[:1] == [f"mosaic_{name}_total".encode()])

    ways = {"sport": "sent", "dport": "received"}
    return {way: (total(f"bytes_{w}") + HEADER_BYTES * total(f"datagrams_{w}")) / len(peers) for way, w in ways.items()}


@contextmanager
def dropping(*packets: str) -> Iterator[None]:
    chain = "add table ip bad\nadd chain ip bad in { type filter hook input priority 0; }\n"
    run("nft -f -", chain + "".join(f"add rule ip bad in {which} drop\n" for which in packets))
    try:
        yield
    finally:
        run("nft delete table ip bad")


def dropping_at(victims: Sequence[Peer], condition: str) -> Fault:
    return dropping(*(f"udp {way} {{ {','.join(ports_of(victims))} }} {condition}" for way in ("sport", "dport")))


@contextmanager
def capped(victims: Sequence[Peer], bytes_per_second: dict[str, float]) -> Iterator[None]:
    """Each victim has a queue of 500 ms for each way that is named, `sport` or `dport`."""
    commands = "qdisc add dev lo root handle 1: htb\n"
    queues = [(port, way, rate) for port in ports_of(victims) for way, rate in bytes_per_second.items()]
    for number, (port, way, rate) in enumerate(queues, 1):
        commands += f"""
            class add dev lo parent 1: classid 1:{number} htb rate 1gbit quantum 1500
            qdisc add dev lo parent 1:{number} tbf rate {rate:.0f}bps burst 2k latency 500ms
            filter add dev lo parent 1: protocol ip u32 match ip protocol 17 0xff match ip {way} {port} 0xffff \
                flowid 1:{number}
        """
    run("tc -batch -", commands)
    try:
        yield
    finally:
        run("tc qdisc delete dev lo root")


def describe(spells: Sequence[Spell], calms: Sequence[Spell], grace_s: int) -> str:
    def over_calm(what: str) -> float:
        return mean(spell.cost(what) for spell in spells) / mean(calm.cost(what) for calm in calms)

    p99 = search_p99_ms(spells)
    rounds = ", ".join(f"{search_p99_ms([a]):.1f}/{search_p99_ms([b]):.1f}" for a, b in zip(spells, calms, strict=True))
    return (
        f"publishes within 5 s {percent_served(spells, 'publish', grace_s):.1f}%, "
        f"searches complete {percent_served(spells, 'search'):.2f}%, "
        f"p99 {p99:.1f} ms, {p99 / search_p99_ms(calms):.2f} of calm ({rounds}), "
        f"and {search_p99_ms(spells, NOTICE_S):.1f} ms after the first {NOTICE_S} s; "
        f"datagrams {over_calm('datagrams'):.2f} and CPU {over_calm('cpu_ms'):.2f} of calm; "
        f"repair {sum(spell.metric('mosaic_repair_bytes_received_total') for spell in spells) / 1e6:.1f} MB"
    )


def recovery(trial: Trial, calm: Spell, at: Sequence[Peer]) -> str:
    back_s = trial.load(20, at).seconds_until_service()
    datagrams = trial.load(10, at).cost("datagrams") / calm.cost("datagrams")
    return f"service is back after {back_s} s, and after 20 s datagrams are {datagrams:.2f} of calm"


def slow(trial: Trial, fault: Ailment, grace_s: int = NOTICE_S) -> str:
    """Calm and fault take turns and last equally long, so that both meet the same noise of the machine."""
    calms, spells = [], []
    for round_ in range(trial.rounds):
        victims, healthy = trial.victims(round_), trial.healthy(round_)
        trial.network.settle()
        before = bytes_carried(victims)
        calms.append(trial.load(trial.seconds, healthy))
        needs = {way: (total - before[way]) / trial.seconds for way, total in bytes_carried(victims).items()}
        with fault(victims, needs):
            spells.append(trial.load(trial.seconds, healthy))
    return describe(spells, calms, grace_s)


def thin_line(trial: Trial, **shares: float) -> str:
    return slow(trial, lambda victims, needs: capped(victims, {way: shares[way] * needs[way] for way in shares}))


def loss(percent: int, victims: Sequence[Peer]) -> Fault:
    return dropping_at(victims, f"numgen random mod 100 < {percent}")


def lossy(trial: Trial, percent: int) -> str:
    return slow(trial, lambda victims, _: loss(percent, victims))


def stutter(trial: Trial, stopped_s: float, running_s: float) -> str:
    return slow(
        trial, lambda victims, _: recurring(partial(stopped, [p.pid for p in victims]), stopped_s, running_s), 0
    )


def narrow(trial: Trial, mtu: int) -> str:
    return slow(trial, lambda victims, _: dropping_at(victims, f"ip length > {mtu}"))


def slow_disk(trial: Trial) -> str:
    """Each round's victims move to a disk that can be made to take writes only once a second."""
    disks = {}
    with ExitStack() as mounts:
        for round_ in range(trial.rounds):
            disk = Disk(trial.network.folder / f"slow-disk-{round_}")
            mounts.callback(run, f"umount {disk.folder}")
            for peer in trial.victims(round_):
                disks[peer.name] = disk
                peer.kill()
                run(f"mv {peer.data} {disk.folder}")
                peer.data.mkdir()
                run(f"mount --bind {disk.folder / peer.data.name} {peer.data}")
                mounts.callback(run, f"umount {peer.data}")
                trial.network.cluster("up")
            trial.network.settle()
        mounts.callback(trial.network.cluster, "down")
        figures = slow(trial, lambda victims, _: recurring(disks[victims[0].name].stalled, 1, 0.005))
    return figures


def recurring_loss(trial: Trial) -> str:
    """Ten minutes, each of which begins with 30 s of loss."""
    healthy = trial.healthy(0)
    calm = trial.load(trial.seconds, healthy)
    lines = []
    for _ in range(10):
        with loss(50, trial.victims(0)):
            spell = trial.load(30, healthy)
        peers = trial.load(30, healthy).summary["peers"]
        debt, memory = peers["metric_sums"]["mosaic_records_to_tidy"], peers["most_private_mib"]
        lines.append(f"\n  {describe([spell], [calm], NOTICE_S)}; then {debt:.0f} to tidy, at most {memory:.1f} MiB")
    return "".join(lines)


def overload(trial: Trial, factor: int) -> str:
    """The peers share one core, and the generator has the others."""
    everyone, cores = trial.network.peers, sorted(os.sched_getaffinity(0))
    for peer in everyone:
        for thread in Path(f"/proc/{peer.pid}/task").iterdir():
            os.sched_setaffinity(int(thread.name), cores[:1])
    os.sched_setaffinity(0, cores[1:])
    try:
        calm = trial.load(CALM_S, everyone)
        peak, times = 0.0, 2.0
        while (peak := max(peak, trial.load(4, everyone, times).goodput())) > sum(trial.rates) * times / 2:
            times *= 1.4
        trial.load(NOTICE_S, everyone)
        flood = trial.load(NOTICE_S, everyone, factor * peak / sum(trial.rates))
        unanswered = sum(flood.summary[kind]["unanswered"] for kind in KINDS)
        return (
            f"goodput {flood.goodput():.0f} a second, {flood.goodput() / peak:.0%} of the peak, "
            f"{unanswered} unanswered, "
            f"the generator {flood.summary['generator_late_p99_ms']:.0f} ms late; {recovery(trial, calm, everyone)}"
        )
    finally:
        os.sched_setaffinity(0, cores)


def partition(trial: Trial, share: float) -> str:
    everyone = trial.network.peers
    cut = max(1, round(share * len(everyone)))
    few, many = (",".join(ports_of(side)) for side in (everyone[:cut], everyone[cut:]))
    calm = trial.load(CALM_S, everyone)
    with dropping(f"udp sport {{ {few} }} udp dport {{ {many} }}", f"udp sport {{ {many} }} udp dport {{ {few} }}"):
        apart = trial.load(trial.seconds, everyone)
    return f"{describe([apart], [calm], NOTICE_S)}; {recovery(trial, calm, everyone)}"


def sleepers(trial: Trial) -> str:
    """Four of seven."""
    sleepy, steady = trial.network.peers[:4], trial.network.peers[4:]
    calm = trial.load(CALM_S, steady)
    for peer in sleepy:
        os.kill(peer.pid, signal.SIGSTOP)
        time.sleep(5)
    with stopped([peer.pid for peer in sleepy]):
        return describe([trial.load(trial.seconds, steady)], [calm], 0)


ROWS: dict[str, Callable[[Trial], str]] = {
    "calm": partial(lossy, percent=0),
    "capped": partial(thin_line, sport=0.75, dport=0.75),
    "thin_uplink": partial(thin_line, sport=0.25),
    "loss_20": partial(lossy, percent=20),
    "loss_50": partial(lossy, percent=50),
    "slow_disk": slow_disk,
    "stutter_10": partial(stutter, stopped_s=0.3, running_s=2.7),
    "stutter_75": partial(stutter, stopped_s=1.5, running_s=0.5),
    "stutter_90": partial(stutter, stopped_s=4.5, running_s=0.5),
    "mtu_1280": partial(narrow, mtu=1280),
    "mtu_600": partial(narrow, mtu=600),
    "overload_3": partial(overload, factor=3),
    "overload_10": partial(overload, factor=10),
    "partition_tenth": partial(partition, share=0.1),
    "partition_half": partial(partition, share=0.5),
    "sleepers": sleepers,
    "recurring_loss_50": recurring_loss,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("rows", nargs="+", choices=ROWS, metavar="ROW", help=", ".join(ROWS))
    parser.add_argument("--peers", type=int, default=12, help="5%% of them are slow, and at least one")
    parser.add_argument("--seconds", type=int, default=30, help="for which a fault lasts")
    parser.add_argument("--rounds", type=int, default=4, help="of calm and a slow fault in turn; at most the peers")
    options = parser.parse_args()
    if os.getpid() != 1:
        os.execvp(ISOLATE[0], [*ISOLATE, sys.executable, *sys.argv])
    # Without the second setting, a burst of datagrams would pass the rules as one packet.
    run("ip link set lo up gso_max_segs 1")
    for row in options.rows:
        peers = 7 if row == "sleepers" else options.peers
        with running_network(peers, peer_options=["--freeze-vocabulary"]) as network:
            trial = Trial(network, options.seconds, options.rounds)
            print(f"{row}, {peers} peers: {ROWS[row](trial)}", flush=True)


if __name__ == "__main__":
    main()
