"""Judges a record against each promise. README.md says which check covers which sentence of the documents."""

from __future__ import annotations

import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, replace
from typing import Any

from .listings import Key, Listings
from .record import ABANDONED, BROKEN, OUTSIDE_FAULTS, REPAIRED_COPIES, UNDECIDED, WRITES, Call, Event, Fork, Record

SAVED_COPIES = 3
SMALLEST_BUDGET = 80  # The default breadth, by journal/calling-the-roll.md.
# Pruning may also take repeats and striped words, which in the images of images.py costs under a tenth of the budget.
LEAST_SHARE_ASKED = 0.7
MOST_RELATED_SCORE = 0.2
SHORTEST_CALM_S = 20  # Between faults from outside. Its first half is for the recovery.


@dataclass(frozen=True)
class Verdict:
    """One occasion on which a promise applied. `fault` is empty if it was kept."""

    subject: Call | Event
    fault: str = ""
    image: str = ""


Verdicts = Iterator[Verdict]


def _verdict(subject: Call | Event, kept: object, fault: str, image: str = "") -> Verdict:
    return Verdict(subject, "" if kept else fault, image or getattr(subject, "image", ""))


def _answered(record: Record, *kinds: str) -> list[Call]:
    return [call for call in record.calls_of(*kinds) if call.status == 200]


def _complete_searches(record: Record) -> list[Call]:
    return [call for call in _answered(record, "search") if not call.answer["partial"]]


def _ids(search: Call) -> list[str]:
    return [result["id"] for result in search.answer["results"]]


def _shown_images(record: Record) -> Iterator[tuple[Call, Any]]:
    for call in _answered(record, "search", "get"):
        for shown in call.answer["results"] if call.kind == "search" else [call.answer]:
            yield call, shown


def saved_on_three(record: Record, listings: Listings) -> Verdicts:
    """An audit finds every posting on 3 peers, less those struck since the publish began and not yet repaired."""
    publishes = defaultdict(list)
    for call in _answered(record, "publish"):
        publishes[call.image].append(call)
    strikes, recoveries = record.events_of("strike"), record.events_of("recovered")
    for audit in _answered(record, "audit"):
        if listings.must_exist(audit.image, audit):
            saved = max(call.start for call in publishes[audit.image] if call.end < audit.start)
            since = max([saved, *(event.end for event in recoveries if event.end < audit.start)])
            needed = SAVED_COPIES - sum(s.peers for s in strikes if s.end > since and s.start < audit.end)
            kept = audit.answer["postings"] == audit.descriptors and audit.answer["min_copies"] >= needed
            yield _verdict(audit, kept, f"needs {audit.descriptors} postings on {needed} peers")
    yield from _silent_holders_are_not_missing(record, listings)


def _silent_holders_are_not_missing(record: Record, listings: Listings) -> Verdicts:
    for spell in record.events_of("silence"):
        for audit in _answered(record, "audit"):
            if spell.start < audit.start and audit.end < spell.end and listings.must_exist(audit.image, audit):
                yield _verdict(audit, audit.answer["min_copies"] >= SAVED_COPIES, "counts silent holders as missing")


def saved_only_with_three(record: Record, _: Listings) -> Verdicts:
    """Needs no word of the system's own: a peer that reaches fewer than 3 cannot have saved a publish."""
    spells = record.events_of("outnumbered")
    for call in record.calls_of("publish"):
        alone = any(s.start < call.start and call.end < s.end and call.peer in s.what.split() for s in spells)
        if alone or call.status == 200:
            yield _verdict(call, not (alone and call.status == 200), "acknowledged with fewer than 3 peers in reach")


def identical_is_top(record: Record, listings: Listings) -> Verdicts:
    for call in _answered(record, "search"):
        if not call.one_changed and listings.must_exist(call.image, call):
            top = [(result["id"], result["match"], result["score"]) for result in call.answer["results"][:1]]
            excused = call.answer["partial"] and call.image not in _ids(call)
            yield _verdict(call, excused or top == [(call.image, "identical", 1)], "the image is not first")


def found_through_postings(record: Record, listings: Listings) -> Verdicts:
    for call in _complete_searches(record):
        if call.one_changed and listings.must_exist(call.image, call):
            yield _verdict(call, call.image in _ids(call), "a complete answer lacks the image")


def copies_are_returned(record: Record, listings: Listings) -> Verdicts:
    for call in _complete_searches(record):
        if not call.wants_only_the_top and listings.must_exist(call.twin, call):
            yield _verdict(call, call.twin in _ids(call), "a complete answer lacks the image's copy", call.twin)


def saved_is_known(record: Record, listings: Listings) -> Verdicts:
    for call in record.calls:
        if call.needs_the_image and call.status in (200, 404) and listings.must_exist(call.image, call):
            yield _verdict(call, call.status == 200, "a saved image is not found")


def removed_is_gone(record: Record, listings: Listings) -> Verdicts:
    for call, shown in _shown_images(record):
        if not listings.may_exist(shown["id"], call):
            yield Verdict(call, "shows an image that is removed or was never published", shown["id"])
    for call in record.calls_of("search", "get", "audit"):
        if call.status in (200, 404) and not listings.may_exist(call.image, call):
            yield _verdict(call, not call.needs_the_image or call.status == 404, "knows an image that is gone")


def _compare_listings(call: Call, image: str, shown: list[Any], listings: Listings, publisher: str = "") -> Verdict:
    allowed = {key: titles for key, titles in listings.allowed(image, call).items() if publisher in ("", key[0])}
    seen = {(listing.get("publisher", publisher), listing["name"]): listing["title"] for listing in shown}
    for key in sorted(allowed.keys() | seen.keys()):
        if seen.get(key) not in (titles := allowed.get(key, {None})):
            return Verdict(call, f"listing {key[1]} of {key[0][:8]} is {seen.get(key)}, not one of {titles}", image)
    return _verdict(call, len(seen) == len(shown), "a listing is shown twice", image)


def listings_are_current(record: Record, listings: Listings) -> Verdicts:
    for call, shown in _shown_images(record):
        if shown["listings"]:
            yield _compare_listings(call, shown["id"], shown["listings"], listings)
        else:
            yield Verdict(call, "shows an image with no listing", shown["id"])


def _publishes_by_name(record: Record) -> dict[Key, list[Call]]:
    publishes = defaultdict(list)
    for call in sorted(record.calls_of("publish"), key=lambda call: call.start):
        publishes[call.publisher, call.name].append(call)
    return publishes


def _first_removals(record: Record) -> dict[tuple[str, str], float]:
    """For a publisher and an image, or a publisher and a name: when the first removal began that covers it."""
    first: dict[tuple[str, str], float] = defaultdict(lambda: math.inf)
    for call in record.calls_of("remove"):
        key = call.publisher, call.name if call.removes_by_name else call.image
        first[key] = min(first[key], call.start)
    return first


def _listing_in(get: Call, key: Key) -> Any:
    shown = get.answer["listings"] if get.status == 200 else []
    return next((listing for listing in shown if (listing["publisher"], listing["name"]) == key), None)


def _gets_by_image(record: Record) -> dict[str, list[Call]]:
    gets = defaultdict(list)
    for call in record.calls_of("get"):
        if call.is_complete:
            gets[call.image].append(call)
    return gets


def _any_forked(forks: list[Fork], calls: list[Call]) -> bool:
    """A write takes over texts, and ends other images of its name, only as far as its own side knows them."""
    pairs = itertools.permutations(calls, 2) if forks else ()
    return any(fork.hides(a, b) for a, b in pairs if a.kind in WRITES and a.start <= b.end for fork in forks)


def one_replacement_remains(record: Record, _: Listings) -> Verdicts:
    """If all publishes of a name replaced and were acknowledged, one image has it afterwards, however they raced."""
    removals, gets, forks = _first_removals(record), _gets_by_image(record), record.forks()
    for key, publishes in _publishes_by_name(record).items():
        images = {call.image for call in publishes}
        if len(images) < 2 or not all(call.replaces and call.status == 200 for call in publishes):
            continue
        over = max(call.end for call in publishes)
        removed = min(removals[key[0], subject] for subject in (*images, key[1]))
        reads = [[get for get in gets[image] if over < get.start and get.end < removed] for image in images]
        if all(reads) and not _any_forked(forks, publishes + [of_one[0] for of_one in reads]):
            remaining = sum(_listing_in(of_one[0], key) is not None for of_one in reads)
            yield _verdict(reads[-1][0], remaining == 1, f"{remaining} images have the name {key[1]}")


def omitted_fields_are_kept(record: Record, _: Listings) -> Verdicts:
    """A listing that was published twice in turn has the rights of the second, or if that gave none, of the first."""
    removals, gets, forks = _first_removals(record), _gets_by_image(record), record.forks()
    edited = {(call.publisher, call.name) for call in record.calls_of("edit")}
    for key, publishes in _publishes_by_name(record).items():
        first, second = publishes[0], publishes[-1]
        in_turn = len(publishes) == 2 and first.image == second.image and first.end < second.start
        if not (in_turn and first.status == second.status == 200 and first.parameter("rights")):
            continue
        if key in edited:  # Left to `edits_are_kept`.
            continue
        expected = first.parameter("rights") if second.parameter("rights") is None else second.parameter("rights")
        for get in (get for get in gets[first.image] if not _any_forked(forks, [*publishes, get])):
            if second.end < get.start and get.end < min(removals[key[0], first.image], removals[key]):
                rights = (_listing_in(get, key) or {}).get("rights", "")
                yield _verdict(get, rights == expected, f"the rights of {key[1]} are {rights!r}, not {expected!r}")


def catalogue_is_current(record: Record, listings: Listings) -> Verdicts:
    for call in _answered(record, "catalogue"):
        shown: dict[str, list[Any]] = {image: [] for image in listings.images}
        for listing in call.answer["listings"]:
            shown.setdefault(listing["id"], []).append(listing)
        for image, its_listings in shown.items():
            yield _compare_listings(call, image, its_listings, listings, call.publisher)


def removals_count_right(record: Record, listings: Listings) -> Verdicts:
    for call in record.calls_of("remove"):
        if call.status not in (200, 404):
            continue
        counts = call.answer if call.status == 200 else {"removed": 0}
        if call.removes_by_name:
            counted = {"removed": listings.allowed_under((call.publisher, call.name), call)}
        else:
            allowed = listings.allowed(call.image, call)
            own = {key for key in allowed if key[0] == call.publisher and call.name in ("", key[1])}
            counted = {"removed": [allowed[key] for key in own]}
            counted["other_listings"] = [allowed[key] for key in allowed.keys() - own]
        for field, registers in counted.items():
            least = sum(None not in titles for titles in registers)
            # A write that overlaps this removal may add a listing back before the rest are counted.
            most = sum(bool(titles - {None}) for titles in (registers if field == "removed" else allowed.values()))
            yield _verdict(call, least <= counts.get(field, -1) <= most, f"{field} should be from {least} to {most}")


def id_depends_on_descriptors(record: Record, _: Listings) -> Verdicts:
    for call in _answered(record, "publish", "get"):
        yield _verdict(call, call.answer["id"] == call.image, "the id is not the hash of the sorted descriptors")


def _search_rules(call: Call) -> dict[str, bool]:
    answer, words, results = call.answer, call.answer["words"], call.answer["results"]
    asked = words["answered"] + words["failed"]
    scores = [result["score"] for result in results]

    def is_labelled_right(result: Any) -> bool:
        identical = result["id"] == call.image and not call.one_changed
        match = "identical" if identical else "copy" if result["score"] >= 0.5 else "similar"
        if call.parameter("related") and result["match"] == "related" and result["score"] < MOST_RELATED_SCORE:
            match = "related"
        return bool(result["match"] == match and (result["score"] == 1) == identical and 0 <= result["score"] <= 1)

    return {
        "words add up to the descriptors": words["total"] == asked + words["pruned"] == call.descriptors,
        "partial means failed or unverified": answer["partial"] == (words["failed"] + answer["unverified"] > 0),
        "coverage is the share answered": math.isclose(answer["coverage"] * asked, words["answered"], abs_tol=0.01),
        "all lookups failing is busy": words["answered"] > 0 or words["failed"] == 0,
        "exhaustive prunes nothing": "exhaustive=true" not in call.request or words["pruned"] == 0,
        "failures are not passed off as pruning": asked >= LEAST_SHARE_ASKED * min(SMALLEST_BUDGET, call.descriptors),
        "results are distinct and best first": len(set(_ids(call))) == len(scores) and scores == sorted(scores)[::-1],
        "k limits the results": not call.wants_only_the_top or len(results) <= 1,
        "match and score agree with the image": all(map(is_labelled_right, results)),
    }


def searches_account_for_words(record: Record, _: Listings) -> Verdicts:
    for call in _answered(record, "search"):
        broken = [rule for rule, holds in _search_rules(call).items() if not holds]
        yield _verdict(call, not broken, f"false: {'; '.join(broken)}")


def refusals_are_explicit(record: Record, _: Listings) -> Verdicts:
    for call in record.calls:
        if call.status > 0 and (call.status != 200 or not call.authorized):
            may_miss = call.needs_the_image or call.removes_by_name or call.kind == "edit"
            codes = {503: "busy"} | ({404: "not_found"} if may_miss else {})
            code = (codes if call.authorized else {401: "unauthorized"}).get(call.status)
            explained = (
                isinstance(call.answer, dict) and call.answer.get("error") == code and call.answer.get("message")
            )
            kept = code and explained and (call.status != 503 or call.retry_after)
            yield _verdict(call, kept, "not a documented refusal of this request")


def requests_are_answered(record: Record, _: Listings) -> Verdicts:
    """Only a peer that is being stopped drops a connection, and only a lost machine leaves one hanging."""
    strikes = record.events_of("strike")
    for call in record.calls:
        overlapping = (strike for strike in strikes if strike.start <= call.end and call.start <= strike.end)
        if call.status == BROKEN:
            yield _verdict(call, any(overlapping), "the connection was dropped")
        elif call.status == ABANDONED and call.kind != "status":
            yield _verdict(call, any(strike.what == OUTSIDE_FAULTS for strike in overlapping), "no answer came")
        elif call.status > 0:
            yield Verdict(call)


def copies_are_restored(record: Record, _: Listings) -> Verdicts:
    """At rest, each peer's last audit of an image shows 4 copies on 4 machines, as far as the network has them.

    An image that is not found must be so at every peer that was asked.
    """
    for rest in record.events_of("rest"):
        audits = (call for call in record.calls_of("audit") if call.start > rest.end and call.status in (200, 404))
        last = {(call.image, call.peer): call for call in audits}.values()
        found = {call.image for call in last if call.status == 200}
        copies, machines = min(REPAIRED_COPIES, rest.peers), min(REPAIRED_COPIES, rest.machines)
        for call in last:
            if call.status == 404:
                yield _verdict(call, call.image not in found, "another peer finds the image")
            else:
                kept = call.answer["min_copies"] >= copies and call.answer["min_machines"] >= machines
                yield _verdict(call, kept, f"needs {copies} copies on {machines} machines")


def stores_hold_every_copy(record: Record, listings: Listings) -> Verdicts:
    """A cross-check of the audits: at rest, the peers' counts of postings add up to all the copies, or more."""
    descriptors = {call.image: call.descriptors for call in _answered(record, "publish")}
    for rest in record.events_of("rest"):
        statuses = [call for call in _answered(record, "status") if call.end <= rest.start][-rest.peers :]
        if statuses:
            stored = sum(call.answer["stored"]["postings"] for call in statuses)
            saved = sum(count for image, count in descriptors.items() if listings.must_exist(image, statuses[0]))
            needed = saved * min(REPAIRED_COPIES, rest.peers)
            yield _verdict(rest, stored >= needed, f"the peers store {stored} postings, and need {needed}")


def expectations_are_met(record: Record, _: Listings) -> Verdicts:
    for event in record.events_of("expectation"):
        yield _verdict(event, event.met, f"not met: {event.what}")
    yield from _publishes_return_between_faults(record)


def _publishes_return_between_faults(record: Record) -> Verdicts:
    """For faults from outside. After one of its own, the driver waits for the same."""
    spells = sorted((event for event in record.events if event.what == OUTSIDE_FAULTS), key=lambda event: event.start)
    publishes = [call for call in record.calls_of("publish") if call.authorized and not call.parameter("deadline_ms")]
    for before, after in itertools.pairwise(spells):
        if after.start - before.end >= SHORTEST_CALM_S:
            late = [call for call in publishes if (before.end + after.start) / 2 < call.start < after.start]
            saved = sum(call.status == 200 for call in late)
            yield _verdict(after, saved > len(late) / 2, f"only {saved} of {len(late)} publishes were saved before it")


def edits_need_a_listing(record: Record, listings: Listings) -> Verdicts:
    for edit in record.calls_of("edit"):
        titles = listings.allowed(edit.image, edit).get((edit.publisher, edit.name), {None})
        if edit.status == 200:
            yield _verdict(edit, titles - {None}, "edits a listing that is gone")
        elif edit.status == 404:
            yield _verdict(edit, None in titles, "does not find a saved listing")


def edits_undo_no_removal(record: Record, listings: Listings) -> Verdicts:
    """The cases of `listings_are_current` in which an edit overlapped the removal, so that a run must have some."""
    removals, gets = defaultdict(list), _gets_by_image(record)
    for call in _answered(record, "remove"):
        removals[call.image].append(call)
    for edit in record.calls_of("edit"):
        key = edit.publisher, edit.name
        for get in gets[edit.image] if any(map(edit.overlaps, removals[edit.image])) else []:
            if edit.start < get.start and listings.allowed(edit.image, get).get(key) == {None}:
                yield _verdict(get, not _listing_in(get, key), f"an edit has brought {edit.name} back")


def _reads_in_turn(images: Iterable[str], gets: dict[str, list[Call]], start: float, end: float) -> list[Call]:
    """One of each image, in this order and between these times, or none."""
    reads = []
    for image in images:
        read = next((get for get in gets[image] if start < get.start and get.end < end), None)
        if not read:
            return []
        reads.append(read)
        start = read.end
    return reads


def edits_are_kept(record: Record, _: Listings) -> Verdicts:
    """Some image of a name has the rights of its last edit, whatever replaced the edited listing or was given up."""
    removals, gets, publishes = _first_removals(record), _gets_by_image(record), _publishes_by_name(record)
    edits, forks = defaultdict(list), record.forks()
    for call in record.calls_of("edit"):
        if call.status in (200, *UNDECIDED):
            edits[call.publisher, call.name].append(call)
    for key, its_edits in edits.items():
        last, writes = max(its_edits, key=lambda edit: edit.start), publishes[key] + its_edits
        rivals = [call for call in writes if call is not last and call.parameter("rights") is not None]
        if last.status != 200 or any(call.over >= last.start for call in rivals):
            continue
        # Oldest first, since an unfinished replacement lists the new image before it ends the old.
        images = dict.fromkeys(call.image for call in publishes[key])
        removed = min(removals[key[0], subject] for subject in (*images, key[1]))
        reads = _reads_in_turn(images, gets, max(call.end for call in writes), removed)
        if reads and not _any_forked(forks, writes + reads):
            shown, given = [(_listing_in(get, key) or {}).get("rights") for get in reads], last.parameter("rights")
            yield _verdict(reads[-1], given in shown, f"the rights of {key[1]} are {shown}, and not {given}")


def nearest_is_top(record: Record, listings: Listings) -> Verdicts:
    """An image that differs from the query in one descriptor comes before those that differ in more."""
    for call in _complete_searches(record):
        if call.one_changed and listings.must_exist(call.image, call):
            yield _verdict(call, _ids(call)[:1] == [call.image], "the image is not first for its twin")


def healthy_means_two_machines(record: Record, listings: Listings) -> Verdicts:
    for spell in record.events_of("spread"):
        for audit in _answered(record, "audit"):
            if spell.start < audit.start and audit.end < spell.end and listings.must_exist(audit.image, audit):
                yield _verdict(audit, audit.answer["min_machines"] >= 2, "one machine has every copy of a posting")


def _gets_show_writes(record: Record, listings: Listings, writes: Iterable[Call], after: float) -> Verdicts:
    gets = _gets_by_image(record)
    for image in dict.fromkeys(write.image for write in writes):
        for get in gets[image]:
            if after < get.start:
                yield _compare_listings(get, image, get.answer["listings"] if get.status == 200 else [], listings)


def forks_are_merged(record: Record, listings: Listings) -> Verdicts:
    """What the live holders acknowledged after a `recover` without them counts once they have handed it in."""
    for fork in record.forks():
        writes = (w for w in _answered(record, "publish", "remove") if fork.covers(w) and fork.is_cut_off(w))
        yield from _gets_show_writes(record, listings, writes, fork.whole.end)


def rebuilt_is_whole_or_partial(record: Record, _: Listings) -> Verdicts:
    """Once the rebuilt side has shown an untouched image from before a fork, no complete search there misses it."""
    gets, unforked = _gets_by_image(record), Listings(Record(record.calls))
    for fork in record.forks():
        touched = {call.image for call in record.calls_of(*WRITES) if fork.covers(call)}
        touched |= {call.image for call in record.calls_of("remove") if call.start < fork.whole.end}
        for search in _answered(record, "search"):
            if search.one_changed and fork.covers(search) and not fork.is_cut_off(search):
                before = (get for get in gets[search.image] if fork.follows_the_rebuild(get) and get.end < search.start)
                shown = search.image not in touched and any(get.status == 200 for get in before)
                if shown and unforked.must_exist(search.image, search):
                    kept = search.answer["partial"] or search.image in _ids(search)
                    yield _verdict(search, kept, "a complete answer lacks an image whose record has survived")


def restores_undo_nothing(record: Record, listings: Listings) -> Verdicts:
    """A restore is no write to the other checks. These are their cases in which its backup was out of date."""
    for restore in record.events_of("restore"):
        taken = max(backup.end for backup in record.events_of("backup") if backup.end <= restore.start)
        writes = (w for w in _answered(record, "publish", "remove") if taken < w.start and w.end < restore.end)
        yield from _gets_show_writes(record, listings, writes, restore.end)


def backups_are_whole(record: Record, listings: Listings) -> Verdicts:
    """After a restore, a new network answers as the old one might have while its last backup was being taken."""
    reads = []
    for call in record.restored:
        backup = max((e for e in record.events_of("backup") if e.end <= call.start), key=lambda event: event.end)
        reads.append(replace(call, start=backup.start, end=backup.end))
    for check in (
        saved_is_known,
        identical_is_top,
        found_through_postings,
        copies_are_returned,
        removed_is_gone,
        listings_are_current,
        catalogue_is_current,
        searches_account_for_words,
        refusals_are_explicit,
        requests_are_answered,
    ):
        yield from check(Record(reads), listings)
    with_writes = Record(record.calls_of(*WRITES) + reads, record.events_of("fork") + record.events_of("apart"))
    for check in (saved_on_three, one_replacement_remains, omitted_fields_are_kept, edits_are_kept):
        yield from check(with_writes, listings)


def filters_are_exact(record: Record, listings: Listings) -> Verdicts:
    """A search among one publisher's listings shows those as they are now, and no others."""
    for call in _answered(record, "filtered"):
        for shown in call.answer["results"]:
            yield _verdict(call, shown["listings"], "shows an image with no listing", shown["id"])
            yield _compare_listings(call, shown["id"], shown["listings"], listings, call.publisher)
        if call.is_complete and call.image not in _ids(call):
            yield _compare_listings(call, call.image, [], listings, call.publisher)


def names_are_current(record: Record, listings: Listings) -> Verdicts:
    """Under load and faults too, a catalogue has each acknowledged publish and removal."""
    for call in _answered(record, "lookup"):
        allowed = listings.allowed(call.image, call).get((call.publisher, call.name), {None})
        shown = [listing["title"] for listing in call.answer["listings"]] or [None]
        yield _verdict(call, len(shown) == 1 and shown[0] in allowed, f"{call.name} is {shown}, not one of {allowed}")


def calm_answers_are_complete(record: Record, _: Listings) -> Verdicts:
    """Only a fault or an overload excuses a refusal, so a network that refuses often keeps no promise by that."""
    for spell in record.events_of("calm"):
        for call in record.calls_of("search", "get"):
            if spell.start < call.start and call.end < spell.end and not call.parameter("deadline_ms"):
                yield _verdict(call, call.is_complete, "is refused or partial without a fault")


Check = Callable[[Record, Listings], Verdicts]

CHECKS: list[Check] = [
    saved_on_three,
    saved_only_with_three,
    saved_is_known,
    identical_is_top,
    found_through_postings,
    copies_are_returned,
    removed_is_gone,
    listings_are_current,
    one_replacement_remains,
    omitted_fields_are_kept,
    catalogue_is_current,
    removals_count_right,
    id_depends_on_descriptors,
    searches_account_for_words,
    refusals_are_explicit,
    requests_are_answered,
    copies_are_restored,
    stores_hold_every_copy,
    expectations_are_met,
]

# Each of these is judged, and must apply, in a record that has an event of that kind.
WIDE_CHECKS: dict[Check, str] = {
    edits_need_a_listing: "wide",
    edits_undo_no_removal: "wide",
    edits_are_kept: "wide",
    nearest_is_top: "wide",
    healthy_means_two_machines: "spread",
    forks_are_merged: "fork",
    rebuilt_is_whole_or_partial: "fork",
    restores_undo_nothing: "restore",
    backups_are_whole: "backup",
    filters_are_exact: "varied",
    names_are_current: "varied",
    calm_answers_are_complete: "calm",
}


def judge(record: Record) -> dict[str, list[Verdict]]:
    listings = Listings(record)
    checks = CHECKS + [check for check, kind in WIDE_CHECKS.items() if record.events_of(kind)]
    return {check.__name__: list(check(record, listings)) for check in checks}
