"""A whole trial on one computer, whose peers stand for several machines. It needs root.

PYTHONPATH=scripts:bench python3 -m machines.rehearsal --machines 25 --out results --peers 120 --images-each 3

In the faulty half a tenth of the machines are cut off for a while, and then one is lost. Other options go to the trial.
"""

import argparse
import os
import re
import secrets
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from threading import Timer

from isolation import cut_off, enter_own_network

from local_network import Network
from machines.options import positive
from machines.trial import say

FIRST_PORT = 2000
# Two for each peer, and for those that churn brings.
PORTS_A_MACHINE = 400
CUT_AFTER_S = 5


def ports_of(machine: int) -> range:
    return range(FIRST_PORT + machine * PORTS_A_MACHINE, FIRST_PORT + (machine + 1) * PORTS_A_MACHINE)


def partition(machines: range) -> None:
    cut_off([port for machine in machines for port in ports_of(machine)])
    say(f"cut off: {list(machines) or 'none'}")


def lose(folders: list[Path]) -> None:
    peers = [peer for folder in folders for peer in Network(folder).peers if peer.is_running()]
    for peer in peers:
        os.kill(peer.pid, signal.SIGKILL)
    say(f"lost: {len(peers)} peers")


def rehearse(options: argparse.Namespace, trial_options: list[str], folder: Path) -> int:
    machines = range(options.machines)
    cut = machines[len(machines) - round(options.cut_share * len(machines)) :]
    lost = machines[cut.start - options.lost : cut.start]
    (folder / "hosts").write_text("".join(f"127.0.0.1:{ports_of(machine).start}\n" for machine in machines))
    (folder / "secret").write_text(secrets.token_hex())
    shared = ("--hosts", folder / "hosts", "--secret-file", folder / "secret", "--out", options.out)
    faulted = ("--faulted", ",".join(map(str, [*lost, *cut])))
    with ExitStack() as cleanup:
        trials = []
        for machine in machines:
            own = ("--index", machine, "--dir", folder / str(machine))
            command = map(str, (sys.executable, "-m", options.module, *shared, *faulted, *own, *trial_options))
            output = subprocess.DEVNULL if machine else subprocess.PIPE
            trials.append(cleanup.enter_context(subprocess.Popen(list(command), stdout=output, text=True)))
            cleanup.callback(trials[-1].terminate)
        for line in trials[0].stdout or ():
            print(line, end="", flush=True)
            if announced := re.search(r"faulty from (\d+) to (\d+)", line):
                begin, end = (int(unix_time) - time.time() for unix_time in announced.groups())
                for fault in (
                    Timer(begin + CUT_AFTER_S, partition, [cut]),
                    Timer(begin + CUT_AFTER_S + options.cut_seconds, partition, [range(0)]),
                    Timer((begin + end) / 2, lose, [[folder / str(machine) for machine in lost]]),
                ):
                    fault.start()
                    cleanup.callback(fault.cancel)
        for trial in trials:
            trial.wait()
    return trials[0].returncode


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("--machines", type=positive, required=True)
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--module", default="machines", choices=("machines", "machines.dense"), help="the trial")
    parser.add_argument("--cut-share", type=float, default=0.1, help="of the machines")
    parser.add_argument("--cut-seconds", type=positive, default=25)
    parser.add_argument("--lost", type=int, default=1, help="machines, in the middle of the faulty half")
    options, trial_options = parser.parse_known_args()
    enter_own_network()
    with tempfile.TemporaryDirectory(prefix="mosaic-") as folder:
        return rehearse(options, trial_options, Path(folder))


if __name__ == "__main__":
    sys.exit(main())
