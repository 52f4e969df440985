"""The command line, which is the same on every machine but for --index."""

import argparse
import os
from dataclasses import dataclass
from pathlib import Path

from many_peers import PEERS_ON_A_MACHINE, PUBLISHES_EACH, SEARCHES_EACH

from local_network import PROGRAM

STEPS = ("floor", "found", "preload", "idle", "rise", "searches", "sudden", "main", "overload", "check", "stop")
DEFAULT_STEPS = [step for step in STEPS if step not in ("sudden", "overload")]
DEFAULT_BASE_PORT = 7100
SHORTEST_SECRET = 16


@dataclass(frozen=True)
class Host:
    line: str
    name: str
    base_port: int


@dataclass(frozen=True)
class Options:
    hosts: list[Host]
    index: int
    dir: Path
    out: Path
    secret_file: Path
    seed_file: Path | None
    steps: list[str]
    faulted: list[int]
    peers: int
    peer_program: Path
    peer_options: list[str]
    images_each: int
    searches: float
    publishes: float
    removal_share: float
    share: float
    sudden_shares: list[float]
    overload: float
    hot_change: float
    churn: float
    sample: int
    healthy_share: float
    p99_target: float
    floor_seconds: int
    idle_seconds: int
    rise_seconds: int
    main_seconds: int
    overload_seconds: int
    rest_seconds: int
    warm_up: int
    patience: float
    founding_patience: float

    @property
    def images(self) -> int:
        return self.images_each * self.peers * len(self.hosts)


def read_hosts(file: str) -> list[Host]:
    hosts = []
    for line in Path(file).read_text(encoding="utf-8-sig").splitlines():
        if words := line.partition("#")[0].split():
            name, _, port = words[0].partition(":")
            hosts.append(Host(" ".join(words), name, int(port or DEFAULT_BASE_PORT)))
    return hosts


def indexes(text: str) -> list[int]:
    """Reads a list such as 3,7,10-19."""
    spans = [part.split("-") for part in text.split(",") if part]
    return [index for span in spans for index in range(int(span[0]), int(span[-1]) + 1)]


def shares(text: str) -> list[float]:
    return [float(share) for share in text.split(",")]


def existing_file(name: str) -> Path:
    if not Path(name).is_file():
        raise argparse.ArgumentTypeError(f"there is no file {name}")
    return Path(name).resolve()


def positive(text: str) -> int:
    if int(text) < 1:
        raise argparse.ArgumentTypeError("it must be 1 or more")
    return int(text)


def make_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="python3 -m machines",
        description="One machine's part in a trial on many. Give each the same command, with its own --index.",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--hosts", type=existing_file, required=True, help="one HOST[:BASE_PORT] [REGION] a line")
    add("--index", type=int, required=True, help="this machine's place among the hosts, from 0")
    add("--dir", type=Path, required=True, help="for the peers' data and the generators' full reports")
    add("--out", type=Path, required=True, help="for this machine's figures, and at machine 0 the summary")
    add("--secret-file", type=existing_file, required=True, help="the same on every machine")
    add("--seed-file", type=Path, help="from `mosaic load seed`, at machine 0; without it, machine 0 trains one")
    add(
        "--steps",
        type=lambda text: text.split(","),
        default=",".join(DEFAULT_STEPS),
        help=f"some of {','.join(STEPS)}, which run in that order",
    )
    add("--faulted", type=indexes, default="", help="machines that the main spell does not count, as in 3,7,10-19")
    add("--peers", type=positive, default=PEERS_ON_A_MACHINE, help="on each machine")
    add("--peer-program", type=existing_file, default=PROGRAM, help="another version of mosaic, for the peers alone")
    add("peer_options", nargs="*", help="after --, for every peer")

    add = parser.add_argument_group("the load").add_argument
    add("--images-each", type=positive, default=10, help="preloaded for each peer")
    add("--searches", type=float, help="a second at each machine, at the whole load; by default its peers' share")
    add("--publishes", type=float, help="likewise")
    add("--removal-share", type=float, default=0.05, help="removals over publishes")
    add("--share", type=float, default=1, help="of the whole load, for the later steps without `rise`")
    add("--sudden-shares", type=shares, default="1,1,1", help="of the whole load: a spell for each, begun at once")
    add("--overload", type=float, default=3, help="the flood, as a multiple of the load before and after it")
    add("--hot-change", type=float, default=120, help="seconds of the main spell after which other words are hot")
    add("--churn", type=float, default=3, help="percent of the peers an hour, in the main spell")
    add("--sample", type=positive, default=10, help="preloaded images that each machine checks, and as many new ones")
    add("--healthy-share", type=float, default=0.99, help="of searches and of publishes must succeed, to rise further")
    add("--p99-target", type=float, default=50, help="for searches, in ms; it doubles under faults")

    add = parser.add_argument_group("seconds").add_argument
    add("--floor-seconds", type=positive, default=20, help="of bare datagrams")
    add("--idle-seconds", type=positive, default=20, help="without load")
    add("--rise-seconds", type=positive, default=30, help="of each spell with load but the main one")
    add("--main-seconds", type=positive, default=600, help="of both halves together")
    add("--overload-seconds", type=positive, default=20, help="of the flood")
    add("--rest-seconds", type=int, default=15, help="before each sudden spell, and after the overload")
    add("--warm-up", type=int, default=10, help="of uncounted load before each spell but a sudden one")
    add("--patience", type=float, default=120, help="for which machine 0 waits for the others, and for repairs")
    add("--founding-patience", type=float, default=600, help="for the peers to be ready, and again for the seed")
    return parser


def parse_options(arguments: list[str] | None = None) -> Options:
    parser = make_parser()
    given = parser.parse_args(arguments)
    try:
        given.hosts = read_hosts(given.hosts)
    except ValueError as error:
        parser.error(f"--hosts needs one HOST[:BASE_PORT] [REGION] a line: {error}")
    if given.searches is None:
        given.searches = SEARCHES_EACH * given.peers
    if given.publishes is None:
        given.publishes = PUBLISHES_EACH * given.peers
    options = Options(**vars(given))
    machines = range(len(options.hosts))
    seed_is_missing = options.index == 0 and options.seed_file and not options.seed_file.is_file()
    for is_wrong, problem in (
        (not set(options.steps) <= set(STEPS), f"--steps takes some of {','.join(STEPS)}"),
        (options.index not in machines, f"--index counts from 0, and there are {len(machines)} hosts"),
        (not set(options.faulted) <= set(machines[1:]), "--faulted takes places among the hosts, but not machine 0"),
        (options.main_seconds % 2, "--main-seconds must be even, since the spell has two halves"),
        (min(options.sudden_shares) <= 0, "--sudden-shares must be above 0"),
        (options.overload <= 1, "--overload must be above 1"),
        (options.publishes <= 0, "--publishes must be above 0, since it also sets the pace of the preload"),
        (seed_is_missing, f"there is no file {options.seed_file}"),
        (len(options.secret_file.read_bytes().strip()) < SHORTEST_SECRET, "the secret needs 16 characters or more"),
        (not os.access(PROGRAM, os.X_OK), f"there is no program {PROGRAM}; name it in MOSAIC_PROGRAM"),
    ):
        if is_wrong:
            parser.error(problem)
    return options
