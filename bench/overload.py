"""Real peers that are short of processors: floods of searches and of publishes, and the calm after each.

PYTHONPATH=scripts:bench python3 bench/overload.py [--peers 900] [--timeline] [SEARCHES,PUBLISHES,SECONDS ...]

Each spell has those multiples of the peers' share of the full load. A sixth of the cores, up to four, are kept for the
generator. To compare two versions, set MOSAIC_PROGRAM to each in turn: the generator is always this checkout's.
With TMPDIR in memory, the processors are the only limit.
"""

import argparse
import json
import os
import random
import re
import statistics
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from many_peers import PEERS_ON_A_MACHINE, PUBLISHES_EACH, SEARCHES_EACH, SEED_IMAGES_EACH

from local_network import REPOSITORY, Network, Peer, mosaic, running_network, wait_for

PEERS_ON_A_CORE = 150
USUAL_SPELLS = ["1,1,15", "3,3,20", "1,1,12", "25,25,20", "1,1,12", "0.2,15,15", "0.2,40,20", "1,1,30"]
# A spell's figures are also given without its first seconds, in which the network follows the change.
SETTLING_S = 5
SEED_SPREADS_S = 15
GENERATORS_START_S = 8
SAMPLED_PEERS = 40
METHODS = {3: "heartbeats", 6: "confirmations", 7: "writes", 8: "background", 9: "forwards", 12: "inquiries"}
METHODS |= {2: "votes", 4: "surveys", 5: "offers", 10: "copying", 14: "probes", 19: "hubs", 24: "reads", 25: "news"}


@dataclass(frozen=True)
class Spell:
    searches: float
    publishes: float
    seconds: int

    @staticmethod
    def parse(text: str) -> "Spell":
        searches, publishes, seconds = text.split(",")
        return Spell(float(searches), float(publishes), int(seconds))


def generate(network: Network, peers: int, *arguments: object) -> Any:
    common = ("--dir", network.folder, "--images", peers, "--no-readings", "--json")
    command = [REPOSITORY / "build/bin/mosaic", "load", *arguments, *common]
    done = subprocess.run(list(map(str, command)), stdout=subprocess.PIPE, check=False)
    if not done.stdout:
        done.check_returncode()
    summary = json.loads(done.stdout)
    if done.returncode:
        print(f"FAILED: {summary['wrong_answers']} wrong, {summary['given_up']} given up")
    return summary


def populate(network: Network, peers: int, seed: Path) -> None:
    first = network.peers[0]
    first.run("words", "--import", seed)
    wait_for(lambda: first.status()["vocabulary"]["words"] > 1, "the seed to arrive")
    time.sleep(SEED_SPREADS_S)
    generate(network, peers, "preload", "--concurrency", min(peers // 6, 2000), "--rate", 2 * PUBLISHES_EACH * peers)


def read_counters(peer: Peer) -> Counter[str]:
    text = peer.request("GET", "/metrics").body.decode()
    counters = Counter({name: int(value) for name, value in re.findall(r"^mosaic_(\S*_total\S*) (\d+)$", text, re.M)})
    counters["congestion_us"] = round(1e6 * float(re.findall(r"^mosaic_congestion_seconds (\S+)$", text, re.M)[0]))
    return counters


def service(seconds: list[Any], kind: str) -> str:
    rows = [second[kind] for second in seconds]
    complete, sent = (sum(row[name] for row in rows) for name in ("complete", "sent"))
    return f"{complete / max(len(rows), 1):.0f}/s {complete / max(sent, 1):.1%}"


def describe(spell: Spell, summary: Any, counted: Counter[str]) -> str:
    seconds, search = summary["timeline"][: spell.seconds], summary["search"]
    settled = seconds[SETTLING_S:]
    tails = sorted(second["search"]["p99_ms"] or 0 for second in settled) or [0]
    each = {name: count / SAMPLED_PEERS / spell.seconds for name, count in counted.most_common()}
    methods = [(int(name.split('"')[1]), rate) for name, rate in each.items() if name.startswith("method_datagrams")]
    return (
        f"{spell.searches:g},{spell.publishes:g}: searches {service(seconds, 'search')}, {search['partial']} partial, "
        f"p50 {search['p50_ms'] or 0:.0f} p99 {search['p99_ms'] or 0:.0f} ms; publishes {service(seconds, 'publish')}; "
        f"settled {service(settled, 'search')}, a second's p99 {tails[len(tails) // 2]:.0f}, "
        f"{service(settled, 'publish')}; generator {summary['generator_late_p99_ms'] or 0:.0f} ms late; "
        f"datagrams {each.get('datagrams_sent_total', 0):.0f}: "
        + " ".join(f"{METHODS.get(method, method)} {rate:.0f}" for method, rate in methods[:4])
    )


def run_spells(network: Network, spells: list[Spell], with_timeline: bool) -> None:
    peers = network.peers
    sample = random.sample(peers, SAMPLED_PEERS)
    starts = [round(time.time()) + GENERATORS_START_S]
    with ThreadPoolExecutor(len(spells) + SAMPLED_PEERS) as pool:
        runs = []
        for spell in spells:
            searches = ("--searches", spell.searches * SEARCHES_EACH * len(peers))
            writes = ("--publishes", spell.publishes * PUBLISHES_EACH * len(peers), "--removals", 0)
            times = ("--start-at", starts[-1], "--may-start-late", "--duration", spell.seconds)
            threads = ("--threads", max(2, len(os.sched_getaffinity(0))))
            runs.append(pool.submit(generate, network, len(peers), *searches, *writes, *times, *threads))
            starts.append(starts[-1] + spell.seconds)
        readings = []
        for start in starts:
            time.sleep(max(0, start - time.time()))
            readings.append(list(pool.map(read_counters, sample)))
        for spell, run, before, after in zip(spells, runs, readings, readings[1:], strict=False):
            counted = sum(after, Counter[str]()) - sum(before, Counter[str]())
            congestion = statistics.median(reading["congestion_us"] for reading in after) / 1000
            print(f"{describe(spell, run.result(), counted)}; congestion {congestion:.2f} ms", flush=True)
            for second in run.result()["timeline"] if with_timeline else []:
                tail = second["search"]["p99_ms"] or 0
                print(f"  {service([second], 'search')}, p99 {tail:.0f} ms; {service([second], 'publish')}")


def main() -> None:
    cores = sorted(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("spells", nargs="*", type=Spell.parse, default=list(map(Spell.parse, USUAL_SPELLS)))
    parser.add_argument("--peers", type=int, default=PEERS_ON_A_CORE * len(cores))
    parser.add_argument("--seed-file", type=Path, help="keeps the vocabulary from one run to the next")
    parser.add_argument("--timeline", action="store_true", help="print a line for each second too")
    arguments = parser.parse_args()
    peers = arguments.peers
    kept = min(max(len(cores) // 6, 1), 4)
    os.sched_setaffinity(0, cores[:-kept])
    with running_network(peers, cluster_options=("--machines", max(7, peers // PEERS_ON_A_MACHINE))) as network:
        seed = arguments.seed_file or network.folder / "seed.words"
        if not seed.exists():
            mosaic("load", "seed", seed, "--images", SEED_IMAGES_EACH * peers, "--for-peers", peers)
        os.sched_setaffinity(0, cores[-kept:])
        populate(network, peers, seed)
        run_spells(network, arguments.spells, arguments.timeline)
        logs = [log.read_text() for log in network.folder.glob("*.log")]
        print(*(f"holders {verb}: {sum(log.count(f': {verb} ') for log in logs)}" for verb in ("suspended", "dropped")))


if __name__ == "__main__":
    main()
