"""Generators' reports, cut down to what machine 0 needs. Digests of several machines add up."""

import math
import re
from collections import Counter
from collections.abc import Iterable, Mapping
from typing import Any

# As in the generator's histograms, whose bucket 0 is a microsecond.
BUCKETS_PER_DOUBLING = 64
TIMELINE_BUCKETS_JOINED = 8
CHECKS = ("checked_found", "checked_gone", "checked_copies", "wrong_answers", "given_up")
PROBLEMS_KEPT = 3

# Waits by their bucket, which is a number in text so that JSON keeps it.
Histogram = Counter[str]
Digest = dict[str, Any]


def histogram_of(waits_ms: Iterable[float]) -> Histogram:
    return Counter(str(round(math.log2(max(1000 * wait, 1)) * BUCKETS_PER_DOUBLING)) for wait in waits_ms)


def wait_ms(bucket: str) -> float:
    return math.exp2(int(bucket) / BUCKETS_PER_DOUBLING) / 1000


def percentile_ms(waits: Histogram, percent: float, endless: int = 0) -> float | None:
    """Of these waits, and `endless` more that never ended."""
    left = (waits.total() + endless) * percent / 100
    for bucket in sorted(waits, key=int):
        left -= waits[bucket]
        if left <= 0:
            return wait_ms(bucket)
    return math.inf if endless else None


def added(parts: Iterable[Mapping[str, Any]]) -> Counter[str]:
    total: Counter[str] = Counter()
    for part in parts:
        total.update(part)
    return total


def largest(parts: Iterable[Mapping[str, float]]) -> dict[str, float]:
    most: dict[str, float] = {}
    for part in parts:
        for key, value in part.items():
            most[key] = max(most.get(key, value), value)
    return most


def labelled(metrics: Mapping[str, float], name: str) -> dict[tuple[str, ...], float]:
    """The samples of one metric, by the values of their labels."""
    samples = (sample for sample in metrics if sample.startswith(name + "{"))
    return {tuple(re.findall(r'"(.*?)"', sample)): metrics[sample] for sample in samples}


def requests_in(seconds: list[Any], buckets_joined: int = 1) -> Digest:
    """Sums up a part of a generator's timeline."""
    waits: dict[str, Histogram] = {}
    for second in seconds:
        for kind, histogram in second["waits"].items():
            for bucket, count in histogram["buckets"]:
                waits.setdefault(kind, Counter())[str(round(bucket / buckets_joined) * buckets_joined)] += count
    return {"counts": added(second["counts"] for second in seconds), "waits": waits}


def step_of_timeline(seconds: list[Any]) -> Digest:
    step = requests_in(seconds, TIMELINE_BUCKETS_JOINED)
    step["waits"].pop("generator.late", None)
    step["counts"] = {key: count for key, count in step["counts"].items() if key.endswith(".sent")}
    return step


def usage_in(report: Any) -> Digest:
    """What the peers did between a generator's two readings."""
    peers = report["peers"].values()
    totals = {"measured": len(peers), "unmeasured": report["unmeasured_peers"]}
    return {
        "sums": {**added(peers), **totals, "peer_seconds": len(peers) * report["measured_seconds"]},
        "largest": {metric: most for metric, most in largest(peers).items() if "{" not in metric},
    }


def checks_in(*reports: Any) -> Digest:
    return {
        "checks": added({name: report[name] for name in CHECKS} for report in reports),
        "problems": [problem for report in reports for problem in report["first_problems"]][:PROBLEMS_KEPT],
    }
