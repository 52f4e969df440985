"""Reads the `ranges` of `/v1/status?detail=true`. Each is one peer's view of a range, and may be out of date."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from typing import Any

KEY_BITS = 64


def members(view: Any) -> set[str]:
    return {*view["serving"], *view["filling"], *view["witnesses"]}


def covers(key_range: str, image_id: str) -> bool:
    """Whether the image's record lies in that range, as docs/formats/records.md has it."""
    first, depth = key_range.split("/")
    key = int.from_bytes(bytes.fromhex(image_id)[: KEY_BITS // 8], "little")
    return (key ^ int(first, 16)) >> (KEY_BITS - int(depth)) == 0


def _overlap(one: Any, other: Any) -> bool:
    (first, depth), (other_first, other_depth) = one["range"].split("/"), other["range"].split("/")
    return (int(first, 16) ^ int(other_first, 16)) >> (KEY_BITS - min(int(depth), int(other_depth))) == 0


def _is_newest(view: Any, views: Sequence[Any]) -> bool:
    return not any(other["epoch"] > view["epoch"] and _overlap(view, other) for other in views)


def seats_of(address: str, views: Sequence[Any]) -> set[str]:
    """The ranges whose newest known epoch names this peer."""
    return {view["range"] for view in views if address in members(view) and _is_newest(view, views)}


def fewest_machines(views: Sequence[Any], machine_at: Mapping[str, str]) -> int:
    """On which any range is served, in its newest known epoch."""
    newest = (view for view in views if _is_newest(view, views))
    return min((len({machine_at[at] for at in view["serving"] if at in machine_at}) for view in newest), default=0)


def share_in_teams(views: Sequence[Any]) -> float:
    """The share of holders that have the same three partners in all their ranges."""
    partners: dict[str, set[str]] = {}
    for view in views:
        for holder in view["serving"]:
            partners.setdefault(holder, set()).update(view["serving"])
    return sum(len(team) == 4 for team in partners.values()) / len(partners)
