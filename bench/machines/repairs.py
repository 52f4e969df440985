"""How long the network takes to replace what a fault has cost it, as the peers of one machine see it."""

import itertools
import re
import threading
import time
from typing import Self

from local_network import Network
from machines.machine import text_from
from machines.meetings import Report

# In a large network a peer is named as gone only until its replacements are chosen.
GAUGES = {"gone": "mosaic_peers_gone", "short": "mosaic_ranges_short_of_copies"}
PERIOD_S = 1

# Seconds after the faulty half began, and the gauge then.
Series = list[tuple[float, float]]


def excursion(series: Series) -> Report:
    """When the gauge left and regained the level that churn alone gave it, around its peak. Empty if it stayed."""
    calm = max((value for second, value in series if second < 0), default=0)
    faulty = [(second, value) for second, value in series if second >= 0]
    peak_at, peak = max(faulty, key=lambda sample: sample[1], default=(0, 0))
    if peak <= calm:
        return {}
    level = [second for second, value in faulty if value <= calm]
    last_level = max((second for second in level if second < peak_at), default=-1)
    return {
        "calm": calm,
        "peak": peak,
        "from": min(second for second, _ in faulty if second > last_level),
        "to": min((second for second in level if second > peak_at), default=None),
    }


class RepairWatch:
    """Reads one peer's metrics a second, for as long as its `with` block lasts."""

    def __init__(self, network: Network, faults_from: float) -> None:
        self._network = network
        self._faults_from = faults_from
        self._series: dict[str, Series] = {name: [] for name in GAUGES}
        self._done = threading.Event()

    def __enter__(self) -> Self:
        threading.Thread(target=self._watch, daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self._done.set()

    def await_repair(self, patience_s: float) -> None:
        deadline = time.monotonic() + patience_s
        while excursion(list(self._series["short"])).get("to", 0) is None and time.monotonic() < deadline:
            time.sleep(PERIOD_S)

    def findings(self) -> Report:
        """Leaves out the gauges that the peers' version lacks."""
        return {name: excursion(list(series)) for name, series in self._series.items() if series}

    def _watch(self) -> None:
        for turn in itertools.count():
            if self._done.wait(PERIOD_S):
                return
            peers = self._network.peers
            metrics = text_from(peers[turn % len(peers)], "/metrics") or ""
            values = [re.search(rf"^{gauge} (\S+)$", metrics, re.MULTILINE) for gauge in GAUGES.values()]
            # A peer that has just joined cannot count copies yet, and knows of nobody who is gone.
            if all(values):
                for series, value in zip(self._series.values(), filter(None, values), strict=True):
                    series.append((time.time() - self._faults_from, float(value[1])))
