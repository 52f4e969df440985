"""Real peers on one computer, behind machines that bear only so many datagrams. Is an overload shed, or does it spread?

PYTHONPATH=scripts:bench python3 bench/starved.py [--share 1] [--budget] [--timeline]

Each machine's datagrams, in and out, pass one deep queue of a limited rate, as they do in the tunnels of virtual
machines. One machine in eight is slow and also stalls, and two in eight are middling. The waiting costs this computer
nothing. The load begins as a step, and a light one follows it. It needs root, about seven cores and three minutes.

The last line is PASS or FAIL with the figures, and the exit code is 0 or 1.
"""

import argparse
import json
import os
import random
import re
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from isolation import enter_own_network
from many_peers import PUBLISHES_EACH, SEARCHES_EACH, SEED_IMAGES_EACH

from local_network import PROGRAM, Network, Peer, mosaic, running_network, wait_for

FIRST_PORT = 10_240
# Every datagram counts as a full one.
WIRE_BYTES, BURST_DATAGRAMS, QUEUE_S = 1250, 100, 4
MACHINES = 16
SLOW, MIDDLING = (7, 15), (2, 4, 11, 12)
STALLS_A_SECOND = 3
SHORTEST_STALL_S, LONGEST_STALL_S, STALL_POWER = 0.008, 0.3, 1.8
# A search asks half as many peers here as among 60,000, so there are twice as many.
MORE_SEARCHES = 2
CONTROL = {1: "learn", 2: "propose", 3: "heartbeat", 4: "survey", 5: "offer", 14: "probe", 16: "edit", 17: "reach"}
CONTROL |= {25: "gossip", 26: "fetch", 27: "poll", 40: "listwords"}
OTHERS = {6: "confirm", 7: "write", 8: "bgwrite", 9: "forward", 10: "difference", 19: "hub", 24: "read"}
IDLE_S, CALM_WITHIN_S, GENERATORS_START_S = 10, 15, 4
SETTLES_WITHIN_S, SERVES_AGAIN_WITHIN_S = 3, 5
LIGHT_SHARE = 0.1


def limit_lines(bears: dict[int, float]) -> None:
    """Datagrams a second each way, by machine. One between two machines waits at the slower."""
    mask = 2 * (MACHINES - 1)
    match = "filter add dev lo parent 1: protocol ip prio {} u32 match ip protocol 17 0xff {} flowid 1:{}"
    rules = [f"qdisc add dev lo root handle 1: stab mpu {WIRE_BYTES} htb default 999 direct_qlen 100000"]
    for turn, machine in enumerate(sorted(bears, key=bears.__getitem__), start=2):
        rate, burst = round(2 * bears[machine]), BURST_DATAGRAMS * WIRE_BYTES
        rules.append(
            f"class add dev lo parent 1: classid 1:{turn} htb rate {rate * WIRE_BYTES}bps "
            f"burst {burst} cburst {burst} quantum {WIRE_BYTES}"
        )
        rules.append(f"qdisc add dev lo parent 1:{turn} pfifo limit {rate * QUEUE_S}")
        ends = [f"match ip {end} {2 * machine} {mask:#x}" for end in ("sport", "dport")]
        rules += [match.format(1, " ".join(ends), 0), *(match.format(turn, end, turn) for end in ends)]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(rules), text=True, check=True)


def stall(pids: list[int], draws: random.Random, done: threading.Event) -> None:
    def send(number: int) -> None:
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, number)

    while not done.wait(draws.expovariate(STALLS_A_SECOND)):
        send(signal.SIGSTOP)
        done.wait(min(SHORTEST_STALL_S * draws.paretovariate(STALL_POWER), LONGEST_STALL_S))
        send(signal.SIGCONT)


@contextmanager
def starving(peers: list[Peer], bears: list[float]) -> Iterator[None]:
    slow, middling, quick = (each * len(peers) / MACHINES for each in bears)
    limit_lines(dict.fromkeys(range(MACHINES), quick) | dict.fromkeys(MIDDLING, middling) | dict.fromkeys(SLOW, slow))
    done = threading.Event()
    with ThreadPoolExecutor(len(SLOW)) as threads:
        for machine in SLOW:
            threads.submit(stall, [peer.pid for peer in peers[machine::MACHINES]], random.Random(machine), done)
        try:
            yield
        finally:
            done.set()
            subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], check=True)


@dataclass(frozen=True)
class Reading:
    at: float
    metrics: dict[str, float]


def read(peer: Peer) -> Reading:
    text = peer.request("GET", "/metrics", timeout_s=20).body.decode()
    lines = (line.rsplit(" ", 1) for line in text.splitlines() if line and line[0] != "#" and "_bucket" not in line)
    metrics = {name.removeprefix("mosaic_"): float(value) for name, value in lines}
    _, metrics["waited_ns"], metrics["turns"] = map(int, Path(f"/proc/{peer.pid}/schedstat").read_text().split())
    return Reading(time.monotonic(), metrics)


class Spell:
    """What the peers did from one Unix time to another."""

    def __init__(self, name: str, peers: list[Peer], begins: float, ends: float) -> None:
        readings = []
        for moment in (begins, ends):
            time.sleep(max(0, moment - time.time()))
            with ThreadPoolExecutor(16) as threads:
                readings.append(list(threads.map(read, peers)))
        self.pairs = list(zip(*readings, strict=True))
        sent = {n: self.rate(f'method_datagrams_sent_total{{method="{m}"}}') for m, n in (CONTROL | OTHERS).items()}
        self.control = sum(sent[kind] for kind in CONTROL.values())
        self.words = max(reading.metrics["words"] for reading in readings[1])
        kinds = ", ".join(f"{kind} {rate:.1f}" for kind, rate in Counter(sent).most_common() if rate >= 0.2)
        print(
            f"{name}: control {self.control:.1f} of {self.rate('datagrams_sent_total'):.1f} datagrams in a peer's "
            f"second: {kinds}; CPU {1e3 * self.rate('process_cpu_seconds_total'):.1f} ms; "
            f"a woken peer waited {self.rate('waited_ns') / self.rate('turns') / 1e6:.1f} ms for this computer",
            flush=True,
        )

    def rate(self, name: str) -> float:
        rates = [(b.metrics.get(name, 0) - a.metrics.get(name, 0)) / (b.at - a.at) for a, b in self.pairs]
        return float(sum(rates) / len(rates))


def logged(peers: list[Peer]) -> Counter[str]:
    events = re.compile(r"range \S+ (suspended|dropped|epoch) ")
    return Counter(event for peer in peers for event in events.findall(Path(f"{peer.data}.log").read_text()))


def generate(network: Network, share: float, start: int, seconds: int, hot_change: float) -> Any:
    count = len(network.peers)
    mix = ["--searches", share * MORE_SEARCHES * SEARCHES_EACH * count, "--publishes", share * PUBLISHES_EACH * count]
    times = ["--start-at", start, "--may-start-late", "--duration", seconds, "--hot-change", hot_change]
    common = ["--dir", network.folder, "--json", "--no-readings", "--images", count, "--removals", 0, "--threads", 4]
    command = [PROGRAM, "load", *common, *mix, *times, "--timeout", 12]
    return json.loads(
        subprocess.run(list(map(str, command)), stdout=subprocess.PIPE, start_new_session=True, check=False).stdout
    )


def tally(seconds: list[Any], kind: str) -> Counter[str]:
    return Counter({name: sum(second[kind][name] for second in seconds) for name in ("sent", "busy", "complete")})


def service(seconds: list[Any], kind: str) -> str:
    counts = tally(seconds, kind)
    admitted = counts["sent"] - counts["busy"]
    return " of ".join(f"{count / len(seconds):.1f}" for count in (counts["complete"], admitted, counts["sent"]))


def play(network: Network, options: argparse.Namespace) -> bool:
    peers = network.peers
    with starving(peers, options.bears), ThreadPoolExecutor(2) as generators:
        idle = Spell("idle", peers, time.time(), time.time() + IDLE_S)
        before = logged(peers)
        start = round(time.time()) + GENERATORS_START_S
        end = start + options.seconds
        flood = generators.submit(generate, network, options.share, start, options.seconds, options.hot_change)
        light = generators.submit(generate, network, LIGHT_SHARE, end, CALM_WITHIN_S - 2, 0)
        loaded = Spell("load", peers, start + SETTLES_WITHIN_S, end - 2)
        after = Spell(f"{CALM_WITHIN_S} s after", peers, end + CALM_WITHIN_S, end + CALM_WITHIN_S + IDLE_S)
        events = logged(peers) - before
    summary = flood.result()
    during, afterwards = summary["timeline"][: options.seconds], light.result()["timeline"][: CALM_WITHIN_S - 2]
    for second in during + afterwards if options.timeline else []:
        print(f"  {service([second], 'search')}, p99 {second['search']['p99_ms'] or 0:.0f} ms;", end=" ")
        print(service([second], "publish"))
    settled = during[SETTLES_WITHIN_S:]
    print(f"a second, from {SETTLES_WITHIN_S} s on, complete of not busy of sent: searches", end=" ")
    print(f"{service(settled, 'search')}, publishes {service(settled, 'publish')}")
    print(f"searches: p50 {summary['search']['p50_ms'] or 0:.0f} ms, p99 {summary['search']['p99_ms'] or 0:.0f} ms")
    searches = tally(settled, "search")
    complete = searches["complete"] / max(searches["sent"] - searches["busy"], 1)
    again = tally(afterwards[SERVES_AGAIN_WITHIN_S:], "search")
    growth = after.words / idle.words - 1
    most_idle, most = (4.0, 8.0) if options.budget else (1.25 * idle.control, 2 * idle.control)
    wrong = summary["wrong_answers"] + light.result()["wrong_answers"]
    checks = {
        f"control idle {idle.control:.1f}": idle.control <= most_idle,
        f"load {loaded.control:.1f}": loaded.control <= most,
        f"after {after.control:.1f}": after.control <= most_idle,
        f"epochs/peer {events['epoch'] / len(peers):.2f}": events["epoch"] <= len(peers) / 2,
        f"drops {events['dropped']}": events["dropped"] == 0,
        f"words {growth:+.1%}": growth <= 0.05 or not options.budget,
        f"admitted searches complete {complete:.1%}": complete >= 0.95,
        f"served again {again['complete']} of {again['sent']}": again["complete"] >= 0.99 * again["sent"],
        # Otherwise this computer was the limit, and the run says little.
        f"generator late {summary['generator_late_p99_ms']:.0f} ms": summary["generator_late_p99_ms"] < 1000,
        f"wrong {wrong}": wrong == 0,
    }
    figures = [figure + ("" if is_met else " (!)") for figure, is_met in checks.items()]
    print("PASS" if all(checks.values()) else "FAIL", "; ".join([*figures, f"suspensions {events['suspended']}"]))
    return all(checks.values())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--peers", type=int, default=528)
    parser.add_argument("--regions", type=int, default=3, help="labels; 0 gives none, as volunteers do")
    parser.add_argument("--share", type=float, nargs="+", default=[1], help="of the full load; several take turns")
    parser.add_argument("--seconds", type=int, default=30, help="of load")
    parser.add_argument("--hot-change", type=float, default=0, help="seconds after which other words are hot")
    parser.add_argument(
        "--bears", type=float, nargs=3, default=[35, 45, 70], metavar=("SLOW", "MIDDLING", "QUICK"),
        help="datagrams in a peer's second",
    )  # fmt: skip
    parser.add_argument("--budget", action="store_true", help="allow 4 control datagrams idle, and 8 under load")
    parser.add_argument("--seed-file", type=Path, help="keeps the vocabulary from one run to the next")
    parser.add_argument("--timeline", action="store_true", help="print a line for each second too")
    options = parser.parse_args()
    enter_own_network()
    regions = ("--regions", options.regions) if options.regions else ()
    layout = ("--machines", MACHINES, *regions, "--base-port", FIRST_PORT)
    with running_network(options.peers, cluster_options=layout) as network:
        seed = options.seed_file or network.folder / "seed.words"
        if not seed.exists():
            mosaic("load", "seed", seed, "--images", SEED_IMAGES_EACH * options.peers, "--for-peers", options.peers)
        network.peers[0].run("words", "--import", seed)
        wait_for(lambda: network.peers[-1].status()["vocabulary"]["words"] > 1, "the seed")
        network.settle(600)
        network.load("preload", "--images", options.peers, "--concurrency", options.peers // 8, "--no-readings")
        time.sleep(CALM_WITHIN_S)
        passed = [play(network, argparse.Namespace(**vars(options) | {"share": share})) for share in options.share]
    return 0 if all(passed) else 1


if __name__ == "__main__":
    sys.exit(main())
