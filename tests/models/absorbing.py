"""Every state of one record that absorbs a copy of itself, as src/search/records/absorb*.cpp does.

One publisher has the listings A and B, and the tombstone T that ends both. A write takes a version and a stamp, and
may arrive any time later, or never. A copy is taken at any moment, and is absorbed beside further writes.
Bodies, intents and changes of the first holder are left out.
"""

from collections.abc import Iterator
from typing import NamedTuple

Rank = tuple[int, int]
LEAP = 100


class Scenario(NamedTuple):
    # Each is a verb and a name. "replace B" publishes B with a tombstone for A, which stands for another image.
    writes: tuple[str, ...]
    most_writes: int = 3
    most_delayed: int = 0
    # The copy works on as a second network, whose versions repeat or leap.
    forks: bool = False
    # What the host loses before it absorbs: nothing, its "record", or "everything" as soon as the copy is taken.
    loses: str = ""
    calendars: tuple[int, ...] = (0,)
    # Otherwise all writes are from before stamps, and the two sides are of different lineages.
    stamped: bool = True


class Statement(NamedTuple):
    version: int
    rank: Rank
    side: int
    write: int
    live: bool = False
    published: Rank = (0, 0)
    # The stamp of the write that decided it, and whether the thumbnail is withdrawn.
    withdrawal: tuple[int, bool] = (0, False)
    replaces: "Statement | None" = None


class Side(NamedTuple):
    A: Statement | None = None
    B: Statement | None = None
    T: Statement | None = None
    last_version: int = 0

    def live(self, name: str) -> Statement | None:
        stored = getattr(self, name)
        return stored if stored and stored.live and not (self.T and self.T.version > stored.version) else None

    def store(self, name: str, statement: Statement) -> "Side":
        stored = getattr(self, name)
        side = self if stored and stored.version >= statement.version else self._replace(**{name: statement})
        # Clean-up deletes the text of a listing that T has ended, and its rank with it.
        return side._replace(**{n: None for n in "AB" if (s := getattr(side, n)) and s.live and not side.live(n)})

    def take_version(self) -> "Side":
        return self._replace(last_version=self.last_version + 2)


class Write(NamedTuple):
    side: int
    verb: str
    name: str
    # The writes that were acknowledged when it began.
    after: frozenset[int]
    # Nothing once it is acknowledged.
    rank: Rank | None


class State(NamedTuple):
    host: Side = Side()
    copy: Side | None = None
    # What the catalogue has kept of a lost record.
    catalogue: Side | None = None
    writes: tuple[Write, ...] = ()
    now: int = LEAP
    # Nothing before it begins, then the version that is reserved for T, and zero when it is done.
    absorbing: int | None = None

    def with_side(self, index: int, side: Side) -> "State":
        return self._replace(copy=side) if index else self._replace(host=side)

    def with_write(self, index: int, write: Write) -> "State":
        return self._replace(writes=(*self.writes[:index], write, *self.writes[index + 1 :]))


class Model:
    def __init__(self, scenario: Scenario, without: str = "") -> None:
        self.scenario = scenario
        self.without = without

    def arrive(self, state: State, index: int) -> State | None:
        """The first holder stores the write, or sends it back for a new version and stamp."""
        write = state.writes[index]
        side, rank = state[write.side], write.rank
        related = [s for n in ("ABT" if write.name == "T" else (write.name, "T")) if (s := getattr(side, n))]
        stored, verb = side.live(write.name), write.verb
        if any(s.live and s.version > rank[1] and (verb != "remove" or s.published != s.rank) for s in related):
            side = side.take_version()
            rank = (rank[0], side.last_version)
        if any((s.version < rank[1]) != (s.rank < rank) for s in related) and self.without != "guard":
            side = side.take_version()
            rank = (max(rank[0], *(s.rank[0] + 1 for s in related)), side.last_version)
        statement = Statement(rank[1], rank, write.side, index)
        if verb in ("edit", "withdraw") and not stored:
            return None
        if verb != "remove":
            kept = stored.withdrawal if stored else (rank[0], False)
            statement = statement._replace(
                live=True,
                published=stored.published if verb in ("edit", "withdraw") else rank,
                withdrawal=(rank[0], True) if verb == "withdraw" else kept,
            )
        if self.without == "republishing" and stored:
            statement = statement._replace(published=stored.published)
        if verb == "replace":
            if not (old := side.live("A")):
                return None
            statement = statement._replace(
                replaces=Statement(old.version + 1, (rank[0], old.version + 1), write.side, index)
            )
            side = side.store("A", statement.replaces)
        done = write._replace(rank=None, verb="publish anew" if verb == "publish" and not stored else verb)
        return state.with_side(write.side, side.store(write.name, statement)).with_write(index, done)

    def in_doubt(self, one: Statement, other: Statement) -> bool:
        return not self.scenario.stamped and one.side != other.side and self.without != "doubt"

    def ends(self, tombstone: Statement, other: Statement) -> bool:
        if self.without == "ranks":
            return tombstone.version > other.version
        return tombstone.rank > (other.published if other.live and self.without != "published" else other.rank)

    def merge(self, kept: Statement | None, offered: Statement | None) -> Statement | None:
        if not kept or not offered or self.in_doubt(kept, offered):
            return kept or offered
        if not offered.live:
            return offered if self.ends(offered, kept) else kept
        if not kept.live:
            return kept if self.ends(kept, offered) else offered
        winner = offered if offered.rank > kept.rank else kept
        withdrawal = winner.withdrawal if self.without == "withdrawal" else max(kept.withdrawal, offered.withdrawal)
        return winner._replace(published=max(kept.published, offered.published), withdrawal=withdrawal)

    def merge_sides(self, kept: Side, offered: Side) -> Side:
        wide = self.merge(kept.T, offered.T)

        def survivor(own: Statement | None, other: Statement | None) -> Statement | None:
            merged = self.merge(own, other)
            if not merged or not wide:
                return merged
            return own if self.in_doubt(wide, merged) else None if self.ends(wide, merged) else merged

        return Side(survivor(kept.A, offered.A), survivor(kept.B, offered.B), wide)

    def absorb(self, state: State) -> State:
        """One write of the first holder, which reads its store and merges anew before each."""
        host, reserved = state.host, state.absorbing
        known = self.merge_sides(host, state.catalogue) if state.catalogue and self.without != "catalogue" else host
        wanted = self.merge_sides(known, state.copy)
        takes_wide = wanted.T != host.T
        ended = [host.T, *(host.live(n) for n in "AB" if not getattr(wanted, n))]
        if not reserved or (any(s and s.version > reserved for s in ended) and self.without != "reserving again"):
            host = host.take_version()
            reserved = host.last_version
        for name in "AB":
            statement = getattr(wanted, name)
            is_lifted = takes_wide and host.live(name) and host.live(name).version < reserved
            if statement and (statement != getattr(host, name) or (is_lifted and self.without != "lifting")):
                host = host.take_version()
                replaces = statement.replaces if self.without == "portable" else None
                host = host.store(name, statement._replace(version=host.last_version, replaces=replaces))
                return state._replace(host=host, absorbing=reserved)
        if takes_wide:
            host = host.store("T", wanted.T._replace(version=reserved))
        # The finisher sends the tombstones of a listing that is not done.
        if host.live("B") and host.B.replaces:
            host = host.store("A", host.B.replaces)
        return state._replace(host=host, absorbing=0)

    def write_steps(self, state: State) -> Iterator[tuple[str, State | None]]:
        scenario = self.scenario
        sides = (0, 1) if scenario.forks and state.copy and state.absorbing is None else (0,)
        delayed = [i for i, write in enumerate(state.writes) if write.rank]
        for index in delayed:
            yield f"write {index} arrives", self.arrive(state, index)
        if len(state.writes) == scenario.most_writes or (not scenario.stamped and state.absorbing is not None):
            return
        after = frozenset(range(len(state.writes))) - set(delayed)
        for at in sides:
            side = state[at].take_version()
            for text in scenario.writes:
                for error in scenario.calendars:
                    rank = (state.now + error if scenario.stamped else 0, side.last_version)
                    write = Write(at, *text.split(), after, rank)
                    begun = state.with_side(at, side)._replace(writes=(*state.writes, write), now=state.now + 10)
                    label = f"{text} at the {('host', 'copy')[at]} with stamp {rank[0]}"
                    yield label, self.arrive(begun, len(state.writes))
                    if at == 0 and len(delayed) < scenario.most_delayed:
                        yield f"begin to {label}", begun

    def steps(self, state: State) -> Iterator[tuple[str, State | None]]:
        scenario, host = self.scenario, state.host
        yield from self.write_steps(state)
        leapt = host._replace(last_version=host.last_version + LEAP)
        if state.copy is None:
            yield "copy", state._replace(host=Side() if scenario.loses == "everything" else host, copy=host)
            if scenario.forks:
                yield "copy, and the host leaps", state._replace(host=leapt, copy=host)
                yield "copy, which leaps", state._replace(copy=leapt)
        elif scenario.loses == "record" and state.catalogue is None:
            yield "lose the record", state._replace(host=Side(last_version=leapt.last_version), catalogue=host)
        elif state.absorbing != 0:
            yield "absorb", self.absorb(state)

    def wrong(self, state: State, name: str) -> str | None:
        """Each fact must be that of a write which no acknowledged write of the same fact began after."""
        is_merged = state.absorbing == 0
        if self.scenario.loses and state.copy and not is_merged:
            return None
        verbs = {}
        for index, write in enumerate(state.writes):
            if write.rank is None and (write.name in (name, "T") or write.verb == "replace"):
                verbs[index] = write.verb if write.name == name else "remove"
        owed = {i for i in verbs if state.writes[i].side == 0 or (is_merged and self.scenario.stamped)}
        if owed and not self.scenario.stamped:
            verbs = {i: verbs[i] for i in owed}

        def last(*of: str) -> dict[int, str]:
            rivals = [i for i in owed if verbs[i] in of]
            overtaken = {i for rival in rivals for i in state.writes[rival].after}
            return {i: verb for i, verb in verbs.items() if rivals and verb in of and i not in overtaken}

        listing = state.host.live(name)
        publishes = ("publish", "publish anew", "replace")
        fates = set(last("remove", *publishes).values())
        if not listing:
            return f"{name} is lost" if fates and "remove" not in fates else None
        if fates == {"remove"}:
            return f"{name} is back"
        if listing.withdrawal[1] and set(last("withdraw", "publish anew").values()) == {"publish anew"}:
            return f"the thumbnail of {name} is withdrawn"
        if not listing.withdrawal[1] and set(last("withdraw", "publish anew", "remove").values()) == {"withdraw"}:
            return f"the thumbnail of {name} is back"
        # An edit of a listing that the other side has removed is void.
        texts = last("edit", "withdraw", *publishes)
        is_void = self.scenario.forks and "remove" in verbs.values()
        return f"{name} has an old text" if texts and listing.write not in texts and not is_void else None

    def check(self) -> tuple[int, str | None]:
        """How many states it has visited, and the shortest way to a wrong one."""
        start = State(Side(last_version=LEAP if self.scenario.loses == "everything" else 0))
        ways: dict[State, tuple[State, str] | None] = {start: None}
        queue = [start]
        for state in queue:
            if wrong := self.wrong(state, "A") or self.wrong(state, "B"):
                labels, earlier = [], state
                while way := ways[earlier]:
                    earlier, label = way
                    labels.insert(0, label)
                return len(ways), f"{wrong}: {'; '.join(labels)}"
            for label, following in self.steps(state):
                if following and following not in ways:
                    ways[following] = (state, label)
                    queue.append(following)
        return len(ways), None
