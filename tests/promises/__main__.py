"""Checks Mosaic's promises from outside. The exit code is 1 if one was broken."""

from __future__ import annotations

import argparse
import os
import subprocess
import sys
from pathlib import Path

from .faults import Faults
from .hosts import ISOLATE, Loopback, Namespaces
from .machine_faults import MACHINES, MachineFaults
from .merge_faults import MergeFaults
from .processes import SPLIT_AT, Processes
from .record import read_record
from .region_faults import MACHINES_IN_REGIONS, RegionFaults
from .report import report
from .runs import RECORD_FILE, record_network, run_with_faults
from .stale_faults import StaleFaults
from .steward_faults import StewardFaults
from .upgrade_faults import UpgradeFaults

LONG_SIZES = ((3, 3), (5, 5), (12, 6), (32, 16), (104, 13))  # peers, machines
FAULTS_OF_COMMAND: dict[str, type[Faults]] = {
    "machines": MachineFaults,
    "regions": RegionFaults,
    "upgrades": UpgradeFaults,
    "stewards": StewardFaults,
    "stale": StaleFaults,
}


def _parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="tests/promises/check", description=__doc__)
    parser.set_defaults(together=False, split_at=SPLIT_AT)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="found a network on this machine, load it, apply faults and judge")
    run.add_argument("--peers", type=int, default=5)
    run.add_argument("--machines", type=int, help="3 or more (default: one a peer)")
    run.add_argument("--partitions", action="store_true", help="give each machine a network namespace; needs root")
    long = commands.add_parser("long", help="`run --partitions` on 3, 5, 12, 32 and 104 peers at once")
    machines = commands.add_parser("machines", help="ten namespaces with disks in two regions, and faults of machines")
    machines.add_argument("--peers", type=int, default=20)
    machines.set_defaults(machines=MACHINES, partitions=True, disks=True, upgrade_from=None)
    regions = commands.add_parser("regions", help="twelve namespaces in three regions, which freeze, sleep and die")
    regions.add_argument("--peers", type=int, default=24)
    regions.set_defaults(machines=MACHINES_IN_REGIONS, partitions=True, disks=False, upgrade_from=None)
    upgrades = commands.add_parser("upgrades", help="rolling upgrades beside crashes; needs build/bin/mosaic-later")
    upgrades.add_argument("--peers", type=int, default=7)
    upgrades.set_defaults(machines=None, partitions=False, disks=False, upgrade_from=None)
    stewards = commands.add_parser("stewards", help="expulsions and blocks, with a namespace for each peer")
    stewards.add_argument("--peers", type=int, default=9)
    stewards.set_defaults(machines=None, partitions=True, disks=False, upgrade_from=None)
    stale = commands.add_parser("stale", help="default settings, stale majorities and faults that overlap")
    stale.add_argument("--peers", type=int, default=7, help="5 or more")
    stale.add_argument("--machines", type=int, help="up to 253 (default: one a peer)")
    stale.add_argument("--split-at", type=int, help=f"{SPLIT_AT} keeps words changing (default: the peers' own)")
    stale.set_defaults(partitions=True, disks=False, upgrade_from=None)
    record = commands.add_parser("record", help="load a new network that runs elsewhere, and judge")
    record.add_argument("--peer", nargs="+", required=True, metavar="HOST:PORT", help="every peer's HTTP address")
    record.add_argument("--token-file", type=Path, required=True)
    record.add_argument("--seconds", type=float, default=300, help="faults must be over by then")
    for command in (run, long, machines, regions, upgrades, stewards, stale, record):
        command.add_argument("--dir", type=Path, required=True, help="a new folder, for the record and the logs")
        command.add_argument("--seed", type=int, default=1, help="decides the images and the faults, not the timing")
        command.add_argument("--rate", type=float, default=60, help="stories a second, of about 3 requests each")
    for command in (run, long, machines, regions, upgrades, stewards, stale):
        command.add_argument("--rounds", type=int, default=1, help="how often each fault is applied")
        command.add_argument("--faults", nargs="+", default=[], help="names from README.md (default: all)")
    for command in (run, long):
        command.add_argument("--wide", action="store_true", help="also edits, near twins, `recover` and other pasts")
        command.add_argument("--disks", action="store_true", help="also a disk for each machine; needs loop devices")
        command.add_argument("--upgrade-from", type=Path, metavar="PROGRAM", help="found the network with an older one")
    run.add_argument("--together", action="store_true", help="with --upgrade-from: all peers stop for the upgrade")
    judge = commands.add_parser("judge", help="judge a record again")
    judge.add_argument("record", type=Path)
    judge.add_argument("--fault-times", type=Path, help="after `record`: a fault's start and end a line, in Unix time")
    return parser.parse_args()


def _run_all_sizes(options: argparse.Namespace) -> bool:
    options.dir.mkdir(parents=True)
    children = {}
    for peers, machines in LONG_SIZES:
        folder = options.dir / f"{peers}-peers"
        settings = {"dir": folder, "peers": peers, "machines": machines, "seed": options.seed * 100 + peers}
        settings |= {"rate": options.rate, "rounds": options.rounds}
        settings |= {"upgrade-from": options.upgrade_from} if options.upgrade_from else {}
        command = [
            sys.executable,
            "-m",
            "promises",
            "run",
            "--partitions",
            *(["--disks"] if options.disks else []),
            *(["--wide"] if options.wide else []),
            *(["--faults", *options.faults] if options.faults else []),
            *(f"--{k}={v}" for k, v in settings.items()),
        ]
        with folder.with_suffix(".txt").open("w") as output:
            children[folder] = subprocess.Popen(command, stdout=output, stderr=output)
    for folder, child in children.items():
        print(f"{folder}.txt: {'FAILED' if child.wait() else 'every promise was kept'}", flush=True)
    return not any(child.returncode for child in children.values())


def main() -> bool:
    options = _parse()
    if options.command == "judge":
        record = read_record(options.record)
        if options.fault_times:
            spells = (line.split() for line in options.fault_times.read_text().splitlines())
            record = record.with_fault_times([(float(start), float(end)) for start, end, *_ in spells])
        return report(record)
    if options.command == "long":
        return _run_all_sizes(options)
    if options.command != "record" and (options.partitions or options.disks) and os.getpid() != 1:
        os.execvp(ISOLATE[0], [*ISOLATE, sys.executable, "-m", "promises", *sys.argv[1:]])
    options.dir.mkdir(parents=True)
    if options.command != "record":
        os.environ["XDG_CONFIG_HOME"] = str(options.dir.resolve())  # Where `init` puts the steward's key.
        machines = options.machines or options.peers
        hosts = Namespaces(machines) if options.partitions or options.disks else Loopback()
        network = Processes(options.dir.resolve(), machines, hosts, options.disks, options.upgrade_from)
        network.split_at = options.split_at
        kind = FAULTS_OF_COMMAND.get(options.command) or (MergeFaults if options.wide else Faults)
        run_with_faults(
            network, options.peers, options.seed, options.rate, options.rounds, options.faults, kind, options.together
        )
    else:
        token = options.token_file.read_text().strip()
        record_network(options.dir / RECORD_FILE, options.peer, token, options.seed, options.rate, options.seconds)
    return report(read_record(options.dir / RECORD_FILE))


sys.exit(0 if main() else 1)
