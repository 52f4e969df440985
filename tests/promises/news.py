"""Reads what a peer has heard by gossip: the `peers` of `/v1/peers`, and the `vocabulary` of `/v1/status`."""

from __future__ import annotations

from collections.abc import Sequence, Set
from typing import Any


def lists_exactly(live_ids: Set[str], directory: Sequence[Any] | None) -> bool:
    """These peers are listed and not gone, and any other is gone."""
    return {peer["id"] for peer in directory or [] if not peer["gone"]} == live_ids


def retirements(status: Any) -> int:
    """Never falls while the peer runs, since retirements are never forgotten."""
    return sum(status["vocabulary"][kind] for kind in ("splits", "merges", "stripes"))
