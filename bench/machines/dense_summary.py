"""The findings of a trial at full density, in a few lines above the table of where the time goes."""

import math
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from machines.digests import added
from machines.meetings import Report
from machines.summary import Summary, mark, shown
from machines.time_table import line_of, time_table

POSTINGS_AN_IMAGE = 300
COPIES = 4

Steps = dict[str, dict[int, Report]]


def finishes(reports: dict[int, Report], key: str = "seconds") -> str:
    seconds = sorted(report[key] for report in reports.values() if key in report) or [math.inf]
    half, most, last = (shown(seconds[math.ceil(share * len(seconds)) - 1]) for share in (0.5, 0.9, 1))
    return f"{half} s at half of the machines, {most} at 90% and {last} at the last"


def peers_in(steps: Steps, census: str) -> dict[str, Report]:
    reports = steps.get(f"census-{census}", {}).values()
    return {address: counts for report in reports for address, counts in report.get("peers", {}).items()}


def rise(steps: Steps, before: str, after: str, count: str) -> int:
    """At the peers that ran from one census to the other."""
    earlier = peers_in(steps, before)
    return sum(now[count] - earlier[peer][count] for peer, now in peers_in(steps, after).items() if peer in earlier)


def stages_in(steps: Steps) -> Steps:
    return {name: reports for name, reports in steps.items() if name.startswith("load")}


def expected_postings(steps: Steps) -> tuple[int, int]:
    """At least and at most, since a publish that was not acknowledged may be finished later."""
    planted = steps.get("census-planted", {}).get(0, {}).get("postings", 0)
    least = most = 0
    for reports in stages_in(steps).values():
        images = max(report.get("images", 0) for report in reports.values())
        is_whole = len(reports) == len(steps["start"]) and not any("error" in report for report in reports.values())
        least, most = least + is_whole * images, most + images
    for report in (report for reports in steps.values() for report in reports.values()):
        acknowledged, sent = report.get("published", (0, 0))
        least, most = least + acknowledged, most + sent
    return planted + POSTINGS_AN_IMAGE * least, planted + POSTINGS_AN_IMAGE * most


def lost_nothing(steps: Steps) -> bool:
    least, most = expected_postings(steps)
    postings = steps["census-end"].get(0, {}).get("postings", -1)
    stored = sum(counts["postings_stored"] for counts in peers_in(steps, "end").values())
    return bool(least <= postings <= most and stored >= COPIES * least)


class DenseSummary(Summary):
    def write(self, folder: Path, steps: Steps) -> None:
        super().write(folder, steps)
        (folder / "details.txt").write_text(super().text(steps))

    def text(self, steps: Steps) -> str:
        findings = [*self._loading(steps), *self._recall(steps), *self._faults(steps), *self._counts(steps)]
        table = time_table({part: digests.values() for part, digests in self._digests.items()}, {})
        sections = [self._course(steps) + findings + self._checks(steps), self._spells(), table, self._problems(steps)]
        return "\n\n".join("\n".join(line.rstrip() for line in lines) for lines in sections if lines) + "\n"

    def _loading(self, steps: Steps) -> Iterator[str]:
        for name, reports in stages_in(steps).items():
            if name in self.parts:
                images, part = max(report.get("images", 0) for report in reports.values()), self.parts[name]
                sums = part["metric_sums"]
                yield (
                    f"{name}: {images} images, {images / part['seconds']:.0f} a second; each took "
                    f"{1000 * sums['process_cpu_seconds_total'] / images:.1f} ms of the peers' CPU, "
                    f"{sums['mosaic_datagrams_sent_total'] / images:.0f} datagrams and "
                    f"{sums['mosaic_disk_bytes_written_total'] / images / 1e3:.0f} kB of writing; {finishes(reports)}"
                )
        if "tidy" in steps:
            yield f"tidying went on after `untidy` for {finishes(steps['tidy'])}"
        if peers := list(peers_in(steps, "loaded").values()):
            total: Counter[str] = added(peers)
            yield (
                f"{len(peers)} peers hold {total['disk_bytes'] / 1e9:.1f} GB, the fullest "
                f"{max(peer['disk_bytes'] for peer in peers) * len(peers) / total['disk_bytes']:.2f} times the mean; "
                f"most private memory {max(peer['private_memory_bytes'] for peer in peers) / 2**20:.0f} MiB; "
                f"{total['postings_handed_over_total']} postings were handed over"
            )

    def _recall(self, steps: Steps) -> Iterator[str]:
        for step, when in (("recall-alone", "alone"), ("recall", "at full size")):
            for kind in ("photographs", "synthetic"):
                if counts := added(report.get("recall", {}).get(kind, {}) for report in steps.get(step, {}).values()):
                    easy, hard = (f"{counts[f'{of}.found']}/{counts[f'{of}.asked']}" for of in ("easy", "hard"))
                    yield (
                        f"recall@1, {kind} {when}: hard {counts['hard.found'] / max(counts['hard.asked'], 1):.3f} "
                        f"({hard}), easy {easy}; false alarms {counts['unrelated.alarm']}/{counts['unrelated.asked']}"
                    )

    def _faults(self, steps: Steps) -> Iterator[str]:
        yield from self._main_spell(steps.get("main", {}))
        if (before := peers_in(steps, "loaded")) and (after := peers_in(steps, "repaired")):
            lost = [counts["disk_bytes"] for peer, counts in before.items() if peer not in after]
            moved = rise(steps, "loaded", "repaired", "repair_bytes_received_total")
            yield f"the loss of {len(lost)} peers with {sum(lost) / 1e9:.2f} GB moved {moved / 1e9:.2f} GB"
        if reports := steps.get("splitting"):
            deaths = [report for report in reports.values() if "killed" in report]
            length = steps["census-before-split"][0]["longest"]["postings"]
            yield (
                f"the longest list, of {length} postings, retired after "
                f"{shown(reports[0].get('retired_after', math.inf), '.0f')} s; "
                f"{sum(report['killed'] for report in deaths)} of its holders were lost, at a progress of "
                + (" and ".join(f"{report['killed_at']:.0%}" for report in deaths) or "-")
            )
        if reports := steps.get("restart"):
            stored = sum(counts["disk_bytes"] for counts in peers_in(steps, "before-restart").values())
            read = sum(report.get("read", 0) for report in reports.values())
            yield f"restart with nothing cached: ready after {finishes(reports)}; {read / stored:.2%} had been read"
            yield f"  the first searches were complete after {finishes(reports, 'serving')}"

    def _counts(self, steps: Steps) -> Iterator[str]:
        if "census-end" in steps:
            least, most = expected_postings(steps)
            stored = sum(counts["postings_stored"] for counts in peers_in(steps, "end").values())
            listed = steps["census-end"].get(0, {}).get("postings")
            yield (
                f"the lists hold {listed} postings, of {least} acknowledged and "
                f"{most} sent, in {stored / least:.3f} copies: {mark(lost_nothing(steps))}"
            )

    def _spells(self) -> list[str]:
        rows = {
            "searches complete": ("search_complete", ".2%"),
            "  p50, ms": ("search_p50", ".1f"),
            "  p99, ms": ("search_p99", ".1f"),
            "publishes acknowledged at the first try": ("publish_complete", ".2%"),
            "  their p99, ms": ("publish_p99", ".0f"),
            "most private memory, MiB": ("most_mib", ".0f"),
        }
        cells = {
            title: [shown(part[key], style) for part in self.parts.values()] for title, (key, style) in rows.items()
        }
        return [line_of("", self.parts), *(line_of(*row) for row in cells.items())] if self.parts else []
