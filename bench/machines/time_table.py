"""The table of where the time goes: requests' phases, what the machines did, why the last were last, and datagrams."""

import math
import re
import statistics
from collections import Counter
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from functools import cache
from typing import Any

from local_network import REPOSITORY
from machines.digests import added, labelled

# One machine in one spell: `KernelReading.usage_since`, and under "sums" its peers' metrics and their "peer_seconds".
Usage = Mapping[str, Any]
# By section, and then by row.
Cells = dict[str, dict[str, str]]

PHASES = {
    "search": {
        "admitted": "admitted",
        "planned": "planned",
        "sent": "first lookups sent",
        "half": "half of them answered",
        "nine_tenths": "90%",
        "last": "the last",
        "compared": "records read and compared",
        "answered": "answered",
    },
    "publish": {
        "admitted": "admitted",
        "drafted": "drafted",
        "version": "version taken",
        "record": "record saved",
        "half": "half of the shares saved",
        "nine_tenths": "90%",
        "last": "the last",
        "answered": "acknowledged",
    },
}
BUCKETS_PER_DOUBLING = 4
ACTIVITIES = {
    "computing": ("peers computing", ".1%"),
    "in_kernel": ("sending: peers in the kernel", ".1%"),
    "all_else": ("tunnels, generators and all else", ".1%"),
    "disk": ("waiting for the disk", ".1%"),
    "stolen": ("waiting for the host", ".1%"),
    "idle": ("idle, waiting for others", ".0%"),
    "core_wait_ms": ("a woken peer waits for a core, ms", ".2f"),
    "dropped": ("datagrams that sockets drop a second", ".0f"),
}
LEAST_DATAGRAMS_SHOWN = 0.1
METHOD_DECLARATION = re.compile(r"constexpr (?:transport::)?Method k(\w+?)(?:Method)?\{(\d+),")
# Their calls are numbered apart from the node's.
OTHER_CALLERS = ("lobby.h", "knocks.cpp")
TITLE_WIDTH, CELL_WIDTH = 46, 15


@dataclass(frozen=True)
class Limit:
    """The least that a request could take on these machines."""

    p50_ms: float
    p99_ms: float


@cache
def method_names() -> dict[str, str]:
    """By number, as the sources name them. Empty on a machine without the sources."""
    files = (file for file in sorted(REPOSITORY.glob("src/**/*.[ch]*")) if file.name not in OTHER_CALLERS)
    declared = (match for file in files for match in METHOD_DECLARATION.findall(file.read_text()))
    return {number: re.sub(r"\B(?=[A-Z])", " ", name).lower() for name, number in declared}


def datagrams_by_kind(sums: Mapping[str, float]) -> Counter[str]:
    methods = labelled(sums, "mosaic_method_datagrams_sent_total")
    names = {"0": "greetings", **method_names()}
    return added(
        [
            *({names.get(number, f"method {number}"): count} for (number,), count in methods.items()),
            *({kind: count} for (kind,), count in labelled(sums, "mosaic_other_datagrams_sent_total").items()),
        ]
    )


def phase_percentile_ms(counts: Mapping[float, float], percent: float) -> float:
    """`counts` is by each bucket's bound in seconds. Within a bucket, the requests are taken to be evenly spread."""
    left = sum(counts.values()) * percent / 100
    for bound in sorted(counts):
        if left <= counts[bound]:
            break
        left -= counts[bound]
    return 1000 * bound * math.exp2((left / counts[bound] - 1) / BUCKETS_PER_DOUBLING)


def milliseconds(value: float) -> str:
    return f"{value:.1f}" if value < 10 else f"{value:.0f}"


def phase_cells(sums: Mapping[str, float], kind: str, limit: Limit | None) -> dict[str, str]:
    phases: dict[str, dict[float, float]] = {phase: {} for phase in PHASES[kind]}
    for (phase, bound), count in labelled(sums, f"mosaic_{kind}_phases_total").items():
        if count:
            phases.setdefault(phase, {})[float(bound)] = count
    ends = {phase: [phase_percentile_ms(of, percent) for percent in (50, 99)] for phase, of in phases.items() if of}
    cells = {PHASES[kind].get(phase, phase): " / ".join(map(milliseconds, ends.get(phase, []))) for phase in phases}
    if limit and "answered" in ends:
        p50, p99 = ends["answered"]
        title = f"times the limit of {milliseconds(limit.p50_ms)} / {milliseconds(limit.p99_ms)}"
        cells[title] = f"{p50 / limit.p50_ms:.1f} / {p99 / limit.p99_ms:.1f}"
    return cells


def activity_cells(machines: Collection[Usage]) -> dict[str, str]:
    cells = {}
    for key, (title, style) in ACTIVITIES.items():
        if values := sorted((machine[key] for machine in machines if key in machine), reverse=key == "idle"):
            cells[title] = f"{statistics.median(values):{style}} ({values[len(values) * 9 // 10]:{style}})"
    return cells


def straggler_cells(machines: Collection[Usage], sums: Mapping[str, float]) -> dict[str, str]:
    """Compares the tenth of the machines that were last most often with the others."""
    lasts = labelled(sums, "mosaic_last_lookups_total")
    labels = sorted(labelled(sums, "mosaic_machine_info"), key=lambda label: -lasts.get(label, 0))
    if not any(lasts.values()) or not labels:
        return {}
    worst = set(labels[: math.ceil(len(labels) / 10)])
    share = sum(lasts.get(label, 0) for label in worst) / sum(lasts.values())
    cells = {
        "went first to the same machines": f"{share:.0%} to {len(worst)}",
        "hedges, of all messages with reads": (
            f"{sums['mosaic_hedge_messages_total'] / max(sums['mosaic_read_messages_total'], 1):.0%}"
        ),
    }
    sides: dict[bool, list[Usage]] = {True: [], False: []}
    for machine in machines:
        if "stolen" in machine and machine.get("sums", {}).get("peer_seconds"):
            lookups = machine["sums"]["mosaic_lookups_served_total"] / machine["sums"]["peer_seconds"]
            own_labels = labelled(machine["sums"], "mosaic_machine_info")
            sides[worst.issuperset(own_labels)].append({**machine, "lookups": lookups})
    if all(sides.values()):
        for key, title, style in (
            ("stolen", "slower: their hosts took (the others')", ".0%"),
            ("busy", "they were busy", ".0%"),
            ("lookups", "more work: lookups in a peer's second", ".1f"),
        ):
            theirs, others = (statistics.mean(machine[key] for machine in side) for side in sides.values())
            cells[title] = f"{theirs:{style}} ({others:{style}})"
    return cells


def datagram_cells(sums: Mapping[str, float], kinds: Collection[str]) -> dict[str, str]:
    by_kind, everything = datagrams_by_kind(sums), sums["mosaic_datagrams_sent_total"]
    counts = {"all": everything, **{kind: by_kind[kind] for kind in kinds}}
    counts["rarer kinds"] = everything - sum(by_kind[kind] for kind in kinds)
    return {kind: f"{count / sums['peer_seconds']:.1f}" for kind, count in counts.items()}


def time_table(spells: Mapping[str, Collection[Usage]], limits: Mapping[str, Limit]) -> list[str]:
    """A column for each spell, from its machines. `limits` may have one for "search" and one for "publish"."""
    totals = {name: added(machine.get("sums", {}) for machine in machines) for name, machines in spells.items()}
    totals = {name: sums for name, sums in totals.items() if sums["peer_seconds"]}
    peaks: dict[str, float] = {}
    for sums in totals.values():
        for kind, count in datagrams_by_kind(sums).items():
            peaks[kind] = max(peaks.get(kind, 0), count / sums["peer_seconds"])
    kinds = [
        kind for kind in sorted(peaks, key=lambda kind: (-peaks[kind], kind)) if peaks[kind] >= LEAST_DATAGRAMS_SHOWN
    ]
    columns: dict[str, Cells] = {
        name: {
            **{f"a {kind}: ms until, median / p99": phase_cells(sums, kind, limits.get(kind)) for kind in PHASES},
            "the median machine (the worst tenth)": activity_cells(spells[name]),
            "searches' last lookups": straggler_cells(spells[name], sums),
            "datagrams in a peer's second": datagram_cells(sums, kinds),
        }
        for name, sums in totals.items()
    }
    lines = []
    for section in next(iter(columns.values()), {}):
        rows = {
            title: [column[section].get(title, "") for column in columns.values()]
            for column in columns.values()
            for title in column[section]
        }
        if shown := [line_of(f"  {title}", cells) for title, cells in rows.items() if any(cells)]:
            lines += [line_of(section, columns), *shown]
    return lines


def line_of(title: str, cells: Collection[str]) -> str:
    return f"{title:{TITLE_WIDTH}}" + "".join(f" {cell or '-':>{CELL_WIDTH - 1}}" for cell in cells)
