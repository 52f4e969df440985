"""Whole runs, each of which leaves a record."""

from __future__ import annotations

import random
import time
from collections.abc import Sequence
from contextlib import closing
from functools import partial
from pathlib import Path

from .client import Client
from .faults import Faults
from .observer import Observer
from .processes import Processes
from .record import OUTSIDE_FAULTS, Event, Recorder
from .workload import Workload

RECORD_FILE = "record.jsonl"
TEAMS_FROM_PEERS = 96
CALM_S = 2.0  # Before each fault, so that there is something new to lose.


def run_with_faults(
    network: Processes,
    peers: int,
    seed: int,
    rate: float,
    rounds: int,
    only: Sequence[str],
    kind: type[Faults],
    upgrades_together: bool,
) -> None:
    """Founds the network. Each round applies every fault, or those named, in a new order, with recovery between."""
    with closing(Recorder(network.folder / RECORD_FILE, seed)) as recorder:
        workload = kind.load(Client(recorder, network.token, seed), seed, rate)
        observer = Observer(workload)
        faults = kind(network, workload, observer, seed)
        menu = {fault.__name__: fault for fault in faults.menu()}
        names, chance = list(only or menu), random.Random(seed)
        plan = [menu[name] for _ in range(rounds) for name in chance.sample(names, len(names))]
        if network.older and upgrades_together:
            plan.insert(len(plan) // 2, faults.upgrade_together)
        elif network.older:
            plan.insert(len(plan) * 3 // 4, partial(faults.upgrade, 1))
            plan.insert(len(plan) // 8, partial(faults.upgrade, 0.5))
        try:
            network.found(peers)
            if not observer.admit([peer.address for peer in network.peers]):
                return
            network.renew_invite(network.peers[0])
            if peers >= TEAMS_FROM_PEERS:
                observer.expect_teams()
            workload.start()
            try:
                for fault in plan:
                    time.sleep(CALM_S)
                    fault()
                    time.sleep(CALM_S / 2)
                    if faults.note_deaths() or not (
                        observer.expect_recovery() and observer.expect_publishes_to_return()
                    ):
                        return
            finally:
                workload.stop()
            observer.finish()
            if network.split_at:
                observer.expect_words_to_have_changed()
        finally:
            faults.note_deaths()
            network.end()


def record_network(path: Path, addresses: Sequence[str], token: str, seed: int, rate: float, seconds: float) -> None:
    """Loads a new, empty network that runs elsewhere. Someone else applies faults, and ends them within `seconds`."""
    with closing(Recorder(path, seed)) as recorder:
        workload = Workload(Client(recorder, token, seed), seed, rate)
        observer = Observer(workload)
        if not observer.admit(addresses):
            return
        if len(addresses) >= TEAMS_FROM_PEERS:
            observer.expect_teams()
        start = recorder.now()
        workload.start()
        time.sleep(seconds)
        observer.expect_publishes_to_return()
        workload.stop()
        recorder.add(Event("strike", start, recorder.now(), OUTSIDE_FAULTS, len(addresses)))
        observer.finish()
        observer.expect_words_to_have_changed()
