"""The shapes of a trial's loads."""

import itertools
from dataclasses import dataclass

# Shares of the whole load.
RISE = {"quarter": 0.25, "half": 0.5, "whole": 1.0}
FLOOD = "flood"
LONGEST_READING_S = 3


@dataclass(frozen=True)
class Floor:
    """Bare traffic: the requests of a search, and other requests in a process's second."""

    fan_out: int
    chatter: int


# The first is the limit: the best that machines do with a search that avoids the slow ones. The second has the 35
# datagrams in a second that peers may send. See journal/where-the-time-goes.md.
FLOORS = {"floor": Floor(32, 2), "budget": Floor(110, 8)}


@dataclass(frozen=True)
class Part:
    name: str
    seconds: int
    # A share of the whole load, on top of the spell's.
    flood: float = 0


@dataclass(frozen=True)
class Spell:
    """A load without a pause, whose parts are counted apart."""

    name: str
    parts: tuple[Part, ...]
    # Of the whole load.
    search_share: float
    publish_share: float
    warm_up: int = 0
    hot_change: float = 0
    churn: float = 0
    rest_s: float = 0
    # Zero for no timeline.
    timeline_step_s: int = 0

    @property
    def edges(self) -> list[int]:
        """The seconds of the load at which the parts begin, and the last one ends."""
        return list(itertools.accumulate((part.seconds for part in self.parts), initial=self.warm_up))

    @property
    def reading_s(self) -> float:
        """The peers' metrics are read over so long a time before each edge."""
        return min(LONGEST_READING_S, *(part.seconds / 4 for part in self.parts))

    @property
    def least_lead_s(self) -> float:
        return max(0, self.reading_s - self.warm_up)

    @property
    def lead_s(self) -> float:
        """From the agreed time to the load's start."""
        return max(self.rest_s, self.least_lead_s)
