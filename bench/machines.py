"""One machine's part in a run on many. docs/load.md has the steps."""

import argparse
from pathlib import Path

from many_peers import PEERS_ON_A_MACHINE, PUBLISHES_EACH, SEARCHES_EACH, await_seed

from local_network import Network, mosaic

IMAGES_EACH = 10


def found(arguments: argparse.Namespace) -> None:
    network = Network(arguments.dir)
    place = ("--hosts", arguments.hosts, "--host-index", arguments.index, "--secret-file", arguments.secret_file)
    network.cluster("up", "--peers", arguments.peers, *place)
    if arguments.index == 0:
        network.peers[0].run("words", "--import", arguments.seed_file)
    await_seed(network)
    print(network.peers[0].status()["vocabulary"]["words"], "words")


def generate(arguments: argparse.Namespace, *options: object) -> None:
    machines = len(arguments.hosts.read_text().splitlines())
    images = IMAGES_EACH * arguments.peers * machines
    shard = ("--shard", f"{arguments.index}/{machines}", "--threads", 1)
    print(mosaic("load", *options, "--dir", arguments.dir, "--images", images, *shard).stdout)


def preload(arguments: argparse.Namespace) -> None:
    generate(arguments, "preload", "--concurrency", arguments.concurrency)


def load(arguments: argparse.Namespace) -> None:
    peers = arguments.peers * arguments.share
    rates = ("--searches", SEARCHES_EACH * peers, "--publishes", PUBLISHES_EACH * peers, "--removals", 0)
    period = ("--start-at", arguments.start_at, "--duration", arguments.seconds, "--hot-change", arguments.hot_change)
    generate(arguments, *rates, *period, "--out", arguments.out)


def verify(arguments: argparse.Namespace) -> None:
    generate(arguments, "verify", "--sample", arguments.sample, "--concurrency", 2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=Path, required=True)
    parser.add_argument("--index", type=int, required=True, help="this machine's line of the hosts, from 0")
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--peers", type=int, default=PEERS_ON_A_MACHINE, help="on each machine")
    subparsers = parser.add_subparsers(required=True)
    steps = {step: subparsers.add_parser(step.__name__) for step in (found, preload, load, verify)}
    for step, subparser in steps.items():
        subparser.set_defaults(step=step)
    steps[found].add_argument("--secret-file", type=Path, required=True)
    steps[found].add_argument("--seed-file", type=Path, required=True)
    steps[preload].add_argument("--concurrency", type=int, default=8)
    steps[load].add_argument("--start-at", type=float, required=True, help="a Unix time")
    steps[load].add_argument("--seconds", type=float, default=60)
    steps[load].add_argument("--share", type=float, default=1, help="of the full load; 0 measures the idle cost")
    steps[load].add_argument("--hot-change", type=float, default=0, help="seconds after which other words are hot")
    steps[load].add_argument("--out", type=Path, required=True)
    steps[verify].add_argument("--sample", type=int, default=600, help="of all machines together")
    arguments = parser.parse_args()
    arguments.step(arguments)


if __name__ == "__main__":
    main()
