"""Every metric of every peer, as a table that outlasts the machine."""

import csv
import lzma
from collections.abc import Mapping
from pathlib import Path

# By peer, and then by metric.
Readings = Mapping[str, Mapping[str, float]]
# A peer has too few requests for these to say anything, and they would fill the table.
ONLY_SUMMED = ("mosaic_search_phases_total{", "mosaic_publish_phases_total{", "mosaic_last_lookups_total{")


def save_readings(file: Path, readings: Readings) -> None:
    """A row for each metric and a column for each peer, since like numbers compress best side by side."""
    with lzma.open(file, "wt", newline="") as text:
        table = csv.writer(text)
        table.writerow(["metric", *readings])
        for metric in sorted({metric for values in readings.values() for metric in values}):
            if not metric.startswith(ONLY_SUMMED):
                table.writerow([metric, *(f"{values.get(metric, 0):.3g}" for values in readings.values())])
