"""Reads what a peer has heard by gossip: the `peers` of `/v1/peers`, and the `vocabulary` of `/v1/status`."""

from __future__ import annotations

from collections.abc import Mapping, Set
from typing import Any

Directory = Mapping[str, Mapping[str, str]]  # Under "live" and "gone", each peer's address by its id.


def lists_exactly(live_ids: Set[str], directory: Directory | None) -> bool:
    """These peers are listed and not gone, and any other is gone."""
    return directory is not None and directory["live"].keys() == live_ids


def listed_again(live_ids: Set[str], directory: Directory | None) -> set[str]:
    """The peers that are listed as live and are not, each as ID@ADDRESS."""
    return {f"{id}@{address}" for id, address in (directory["live"] if directory else {}).items() if id not in live_ids}


def retirements(status: Any) -> int:
    """Never falls while the peer runs, since retirements are never forgotten."""
    return sum(status["vocabulary"][kind] for kind in ("splits", "merges", "stripes"))
