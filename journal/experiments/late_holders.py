#!/usr/bin/env python3
"""Estimates how long a publish takes among peers that stall, for each design in ../fences.md.

    python3 late_holders.py

Peers stall independently for 1 to 10 s. There are no queues and no loss. Every team gets a batch once in a hub's hold.
"""

import math
import random
from dataclasses import dataclass, replace

PUBLISHES = 4000
MEAN_STALL_S = 5.5
# Stalls that began earlier are over, and so are their suspensions.
PAST_S, FUTURE_S = 14, 6
BEAT_S, SLOT_S, LEASE_S, RETURN_S = 1.0, 0.25, 3.0, 2.0


@dataclass(frozen=True)
class Network:
    stalled: float
    teams: int
    hubs: int
    hold_s: float
    round_trip_s: float
    # A tenth of the disks take 100 ms, so some holder of a wide write always does.
    sync_s: float = 0.1

    @property
    def step_s(self) -> float:
        """One round among voters, of whom the quickest count."""
        return self.round_trip_s + 0.01

    @property
    def write_s(self) -> float:
        return 2 * self.round_trip_s + self.sync_s


@dataclass(frozen=True)
class Design:
    # "waiting" waits out the lease before an epoch, "epochs" votes at once, and "fences" does not vote.
    kind: str
    # How long a lease's end lies beyond the next heartbeat.
    slack_s: float = 0.35
    patience_s: float = 0.5
    # The share of holders whose fence is set by a promise that was sent to them unasked, after they had stalled.
    pushed: float = 0.06
    stands_in: bool = True
    goes_round_first_holder: bool = True
    second_hub: bool = True


@dataclass(frozen=True)
class Stall:
    holder: int
    start: float
    end: float
    # From the start to the first heartbeat that it misses.
    beat: float
    is_pushed: bool


def stalls(peers: int, network: Network, design: Design) -> list[Stall]:
    found = []
    rate = peers * network.stalled / MEAN_STALL_S
    start = -PAST_S + random.expovariate(rate)
    while start < FUTURE_S:
        end = start + random.uniform(1, 10)
        found.append(Stall(random.randrange(peers), start, end, random.random(), random.random() < design.pushed))
        start += random.expovariate(rate)
    return found


def left_out(stall: Stall, first_batch: float, network: Network, design: Design, is_ordered: bool) -> tuple[float, float]:
    """When the others commit to going on without it, and when they may save."""
    missed = stall.start + stall.beat * BEAT_S
    if design.kind == "waiting":
        voted = missed - BEAT_S + LEASE_S
        return voted, voted + 3 * network.step_s
    end = missed + design.slack_s + 2 * network.round_trip_s + (BEAT_S if stall.is_pushed else 0)
    # A first holder is missed only once the parcel has gone on to the second.
    waits_from = first_batch + (design.patience_s if stall.holder == 0 else 0)
    noticed = max(waits_from, min(waits_from, missed) + design.patience_s)
    if design.kind == "fences" and not (is_ordered and stall.holder == 0):
        known = first_batch + network.write_s
        noticed = math.inf
    else:
        known = noticed + network.step_s * (2 if stall.holder == 0 else 1)
    told = max(end, known + network.round_trip_s / 2) + random.uniform(0, SLOT_S) + 1.5 * network.round_trip_s
    return noticed, max(told, known + network.write_s)


def saved_at(sent: float, team: list[Stall], network: Network, design: Design, is_ordered: bool) -> float:
    done = sent + (network.write_s if not is_ordered else 2 * network.step_s)
    away_until = []
    for stall in team:
        if stall.start > done:
            continue
        first_batch = sent - math.floor(max(0.0, sent - stall.start) / network.hold_s) * network.hold_s
        committed, free = left_out(stall, first_batch, network, design, is_ordered)
        is_out = committed < stall.end
        until = free if is_out else min(free, stall.end + network.write_s)
        if stall.holder == 0 and stall.end > sent:
            hedge = design.patience_s + network.round_trip_s if design.goes_round_first_holder else 1.0
            until = max(until, min(sent + hedge, stall.end) + network.write_s)
            if design.kind == "fences" and not design.goes_round_first_holder:
                until = stall.end + network.write_s
        done = max(done, until)
        away_until.append(stall.end + (RETURN_S if is_out else 0))
    if not design.stands_in and len(away_until) > 1:
        done = max(done, sorted(away_until)[-2])
    return done


def publish(network: Network, design: Design) -> float:
    def teams(count: int) -> dict[int, list[Stall]]:
        by_team: dict[int, list[Stall]] = {}
        for stall in stalls(4 * count, network, design):
            by_team.setdefault(stall.holder // 4, []).append(replace(stall, holder=stall.holder % 4))
        return by_team

    # The version, the catalogue's note, and the record.
    own = teams(2)
    now = 0.0
    for team in (0, 1, 0):
        now = saved_at(now, own.get(team, []), network, design, True)

    closes = [network.round_trip_s / 2 + random.uniform(0, network.hold_s) for _ in range(network.hubs)]
    for stall in stalls(network.hubs, network, design):
        if stall.start < closes[stall.holder] + network.write_s and stall.end > 0:
            # A sender knows when its hub's turn ends. The reserve collects for a quarter of the hold.
            overdue = closes[stall.holder] + network.write_s + design.patience_s + network.round_trip_s
            closes[stall.holder] = overdue + network.hold_s / 4 if design.second_hub else network.hold_s + 1.1
    wide = teams(network.teams)
    last = max(closes) + network.write_s
    for team, its_stalls in wide.items():
        last = max(last, saved_at(closes[team % network.hubs], its_stalls, network, design, False))
    return now + last + network.round_trip_s / 2


NETWORKS = {
    "volunteers": Network(0.01, 110, 5, 0.77, 0.002),
    "scale 2.6": Network(0.026, 110, 5, 0.77, 0.002),
    "60,000": Network(0.01, 290, 52, 1.0, 0.02),
    "150 ms": Network(0.01, 290, 52, 1.0, 0.15),
}
EPOCHS, FENCES = Design("epochs"), Design("fences")
DESIGNS = {
    "today": Design("waiting", goes_round_first_holder=False, second_hub=False),
    "fences alone": replace(FENCES, stands_in=False, goes_round_first_holder=False, second_hub=False),
    "fences, any holder leads": replace(FENCES, stands_in=False),
    "and a witness stands in": FENCES,
    "quick epochs": EPOCHS,
    "but ends of 3 s": replace(EPOCHS, slack_s=2.0),
    "but the latest vote's end": replace(EPOCHS, pushed=0.75),
    "but no stand-in": replace(EPOCHS, stands_in=False),
    "but no parcel to a second holder": replace(EPOCHS, goes_round_first_holder=False),
    "but no second hub": replace(EPOCHS, second_hub=False),
    "but a patience of 0.3 s": replace(EPOCHS, patience_s=0.3),
    "but a patience of 1 s": replace(EPOCHS, patience_s=1.0),
    "but no wait for an end": replace(EPOCHS, slack_s=-9.0, pushed=0.0),
}

if __name__ == "__main__":
    random.seed(1)
    print("| p50, p99 in s |", " | ".join(NETWORKS), "|")
    for name, design in DESIGNS.items():
        cells = []
        for network in NETWORKS.values():
            times = sorted(publish(network, design) for _ in range(PUBLISHES))
            cells.append(f"{times[PUBLISHES // 2]:.1f}, {times[PUBLISHES * 99 // 100]:.1f}")
        print(f"| {name} |", " | ".join(cells), "|")
