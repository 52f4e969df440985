"""The figures of a step, from all the machines' reports of it. One that cannot be had is None."""

import statistics
from collections import Counter
from collections.abc import Collection, Iterable
from itertools import zip_longest
from typing import Any

from machines.digests import Digest, Histogram, added, largest, percentile_ms, wait_ms
from machines.meetings import Report

Figures = dict[str, Any]

PERCENTILES = {"p50": 50, "p99": 99, "p999": 99.9}
COSTS = {
    "cpu_ms": ("process_cpu_seconds_total", 1000),
    "datagrams": ("mosaic_datagrams_sent_total", 1),
    "bytes": ("mosaic_bytes_sent_total", 1),
}
LOADS = {
    "cpu": "process_cpu_seconds_total",
    "lookups": "mosaic_lookups_served_total",
    "postings": "mosaic_postings_stored",
}
# A publish that takes longer counts against a step's health.
HEALTHY_PUBLISH_MS = 10_000
MACHINES_NAMED = 5
# A machine whose host takes more is starved.
MOST_STOLEN = 1 / 3


def ratio(part: float, whole: float) -> float | None:
    return part / whole if whole else None


def percentiles(kind: str, waits: Histogram) -> Figures:
    return {f"{kind}_{name}": percentile_ms(waits, percent) for name, percent in PERCENTILES.items()}


def waits_of(parts: Iterable[Digest], key: str) -> Histogram:
    return added(part["waits"].get(key, {}) for part in parts)


def request_figures(parts: Collection[Digest], kind: str) -> Figures:
    sent = sum(part["counts"].get(f"{kind}.sent", 0) for part in parts)
    complete = waits_of(parts, f"{kind}.complete")
    busy = waits_of(parts, f"{kind}.busy")
    return {
        f"{kind}_sent": sent,
        f"{kind}_complete": ratio(complete.total(), sent),
        f"{kind}_busy": ratio(busy.total(), sent),
        f"{kind}_busy_p99": percentile_ms(busy, 99),
        f"{kind}_admitted_complete": ratio(complete.total(), sent - busy.total()),
        f"{kind}_strict_p99": percentile_ms(complete, 99, sent - complete.total()),
        **percentiles(kind, complete + waits_of(parts, f"{kind}.partial")),
    }


def spread_over_machines(name: str, values: dict[int, Any]) -> Figures:
    known = sorted(((value, machine) for machine, value in values.items() if value is not None), reverse=True)
    return {
        f"{name}_median": statistics.median(value for value, _ in known) if known else None,
        f"{name}_worst": known[0][0] if known else None,
        f"{name}_worst_machines": {machine: value for value, machine in known[:MACHINES_NAMED]},
    }


def machine_figures(parts: dict[int, Digest]) -> Figures:
    figures: Figures = {"machines": len(parts)}
    for name in ("busy", "stolen"):
        figures |= spread_over_machines(name, {machine: part.get(name) for machine, part in parts.items()})
    return figures


def busiest_cpu_within(part: Digest) -> float | None:
    """Over the mean of one machine's peers, which leaves out how much the machines' speeds differ."""
    sums, cpu = part.get("sums", {}), LOADS["cpu"]
    return ratio(part.get("largest", {}).get(cpu, 0) * sums.get("measured", 0), sums.get(cpu, 0))


def rate_of_a_peer(part: Digest, count: float) -> float | None:
    return ratio(count, part.get("sums", {}).get("peer_seconds", 0))


def busiest_lookups_a_second(part: Digest) -> float | None:
    return rate_of_a_peer(
        part, part.get("largest", {}).get(LOADS["lookups"], 0) * part.get("sums", {}).get("measured", 0)
    )


def peer_figures(parts: Collection[Digest]) -> Figures:
    sums = added(part.get("sums", {}) for part in parts)
    most = largest(part.get("largest", {}) for part in parts)
    memory = "mosaic_private_memory_bytes"
    return {
        "peers": sums["measured"],
        "peers_unmeasured": sums["unmeasured"],
        "most_mib": most[memory] / 2**20 if memory in most else None,
        "mean_mib": ratio(sums[memory] / 2**20, sums["measured"]),
        **{name: ratio(scale * sums[metric], sums["peer_seconds"]) for name, (metric, scale) in COSTS.items()},
        **{f"busiest_{name}": ratio(most.get(of, 0) * sums["measured"], sums[of]) for name, of in LOADS.items()},
        "busiest_cpu_at_home": max(filter(None, map(busiest_cpu_within, parts)), default=None),
        "busiest_lookup_rate": max(filter(None, map(busiest_lookups_a_second, parts)), default=None),
        "confirmed": ratio(sums["mosaic_proofs_confirmed_total"], sums["mosaic_proofs_total"]),
        "metric_sums": sums,
        "metric_peaks": most,
    }


def part_figures(parts: dict[int, Digest]) -> Figures:
    every = parts.values()
    counts = added(part["counts"] for part in every)
    own_p99 = {machine: request_figures([part], "search")["search_strict_p99"] for machine, part in parts.items()}
    figures = machine_figures(parts) | peer_figures(every) | spread_over_machines("own_p99", own_p99)
    sent = {at: rate_of_a_peer(of, of.get("sums", {}).get(COSTS["datagrams"][0], 0)) for at, of in parts.items()}
    figures |= spread_over_machines("datagrams", sent)
    unstarved = [part for part in every if part.get("stolen", 0) <= MOST_STOLEN]
    for kind in ("search", "publish", "remove"):
        figures |= request_figures(every, kind)
        figures[f"{kind}_unstarved_complete"] = request_figures(unstarved, kind)[f"{kind}_complete"]
        figures[f"{kind}_rate"] = sum(part["counts"].get(f"{kind}.sent", 0) / part["seconds"] for part in every)
    publishes = waits_of(every, "publish.complete")
    in_time = sum(count for bucket, count in publishes.items() if wait_ms(bucket) <= HEALTHY_PUBLISH_MS)
    return figures | {
        "seconds": max(part["seconds"] for part in every),
        "share": max(part["share"] for part in every),
        "starved_machines": len(every) - len(unstarved),
        "publish_in_time": ratio(in_time, counts["publish.sent"]),
        "hard_recall": ratio(counts["hard.found"], counts["hard.asked"]),
        "generator_late_p99": percentile_ms(waits_of(every, "generator.late"), 99),
    }


def digests_by_part(reports: dict[int, Report], faulted: Collection[int]) -> dict[str, dict[int, Digest]]:
    parts: dict[str, dict[int, Digest]] = {}
    for machine, report in sorted(reports.items()):
        for name, digest in report.get("parts", {}).items() if machine not in faulted else ():
            parts.setdefault(name, {})[machine] = digest
    return parts


def spell_figures(reports: dict[int, Report], faulted: Collection[int]) -> dict[str, Figures]:
    """By part. Wrong answers count at every machine, and belong to the whole spell."""
    return {
        name: part_figures(digests)
        | {
            "wrong": checks_of(reports.values())["wrong_answers"],
            "tools_cpu": statistics.median(reports[machine]["tools_cpu_share"] for machine in digests),
        }
        for name, digests in digests_by_part(reports, faulted).items()
    }


def is_healthy(figures: Figures, least_share: float) -> bool:
    shares = [figures["search_complete"], figures["publish_in_time"]]
    return figures["wrong"] == 0 and all(share >= least_share for share in shares if share is not None)


def timeline_figures(reports: dict[int, Report], faulted: Collection[int]) -> list[Figures]:
    timelines = (report.get("timeline", []) for machine, report in reports.items() if machine not in faulted)
    steps = ([part for part in step if part] for step in zip_longest(*timelines))
    return [request_figures(parts, "search") | request_figures(parts, "publish") for parts in steps]


def floor_figures(reports: dict[int, Report]) -> Figures:
    measured = {machine: report for machine, report in reports.items() if "search" in report}
    searches = added(report["search"] for report in measured.values())
    lost = sum(report["lost"] for report in measured.values())
    own_p99 = {machine: percentile_ms(Counter(report["search"]), 99) for machine, report in measured.items()}
    return {
        **machine_figures(measured),
        **percentiles("search", searches),
        **percentiles("sync", added(report["sync"] for report in measured.values())),
        **spread_over_machines("own_p99", own_p99),
        "search_complete": ratio(searches.total(), searches.total() + lost),
    }


def checks_of(reports: Iterable[Report]) -> Counter[str]:
    return added(report.get("checks", {}) for report in reports)


def cost_of_one(kind: str, with_them: Figures, without: Figures) -> Figures | None:
    """What one request adds, from two spells that differ only in requests of that kind."""
    rate_each = ratio(with_them[f"{kind}_rate"], with_them["peers"] + with_them["peers_unmeasured"])
    if not rate_each or with_them["cpu_ms"] is None or without["cpu_ms"] is None:
        return None
    return {name: (with_them[name] - without[name]) / rate_each for name in COSTS}
