"""A peer's answers, as types."""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any, Literal, NamedTuple


class Area(NamedTuple):
    """Part of a picture, in fractions of its width and height."""

    x: float
    y: float
    width: float
    height: float


@dataclass(frozen=True)
class Listing:
    id: str
    name: str
    title: str
    url: str
    rights: str
    publisher: str
    lost: bool = False
    """If true, only the catalogue has it after a recovery. Publishing the image again brings it back."""
    published_at: datetime | None = field(default=None, compare=False)
    """Since when the publisher has listed the image. None if that was under 0.4.0 or earlier."""


@dataclass(frozen=True)
class Result:
    id: str
    score: float
    match: Literal["identical", "copy", "similar", "related"]
    listings: list[Listing]
    """Earliest first."""
    more_listings: bool = False
    """If true, the image has too many listings for one answer, and `Client.get` gives them all."""
    mirrored: bool = False
    query_area: Area | None = None
    """Where the match lies. None unless both images are pictures, and for a related one that shares little."""
    result_area: Area | None = None


@dataclass(frozen=True)
class Profile:
    """What a publisher says of itself. Nobody has checked it. All texts are empty if it has none, or is blocked."""

    publisher: str
    name: str
    url: str
    contact: str


@dataclass(frozen=True)
class Answer:
    results: list[Result]
    partial: bool
    """If true, some of the network did not answer, and a result may be missing."""
    coverage: float
    profiles: dict[str, Profile] = field(default_factory=dict)
    """By publisher, if they were asked for. It lacks those that could not be read in time."""


@dataclass(frozen=True)
class Removal:
    removed: int
    other_listings: int
    at_least: bool = False
    """If true, an earlier try that was answered `busy` may have removed more."""
    more_listings: bool = False
    """If true, the other listings were too many to count, and `other_listings` is a lower bound."""


@dataclass(frozen=True)
class Copies:
    listing: Listing
    """One of yours."""
    results: list[Result]
    partial: bool
    """If true, there may be more, or the image is blocked."""


@dataclass(frozen=True)
class Audit:
    postings: int
    min_copies: int
    min_machines: int


def listing_of(fields: Mapping[str, Any]) -> Listing:
    known = {name: fields[name] for name in Listing.__annotations__ if name in fields}
    if "published_at" in known:
        known["published_at"] = datetime.fromisoformat(known["published_at"])
    return Listing(**known)


def profile_of(fields: Mapping[str, Any]) -> Profile:
    return Profile(**{name: fields[name] for name in Profile.__annotations__})


def listings_of(image: Mapping[str, Any]) -> list[Listing]:
    return [listing_of({"id": image["id"], **listing}) for listing in image["listings"]]


def removal_of(answer: Mapping[str, Any]) -> Removal:
    return Removal(
        answer["removed"], answer["other_listings"], answer.get("at_least", False), "more_listings" in answer
    )


def results_of(answer: Mapping[str, Any]) -> list[Result]:
    return [
        Result(
            found["id"],
            found["score"],
            found["match"],
            listings_of(found),
            "more_listings" in found,
            found.get("mirrored", False),
            *(Area(**found[side]) if side in found else None for side in ("query_area", "result_area")),
        )
        for found in answer["results"]
    ]
