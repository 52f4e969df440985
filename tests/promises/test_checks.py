"""Each check accepts a right history, and rejects the same history with one thing wrong."""

from dataclasses import replace

import pytest

from .checks import CHECKS, WIDE_CHECKS, judge
from .news import listed_again, lists_exactly
from .ranges import covers, fewest_machines, seats_of, share_in_teams
from .record import ABANDONED, BROKEN, NOT_SENT, OUTSIDE_FAULTS, Call, Event, Record
from .report import report

BUSY = {"error": "busy", "message": "try again"}
NOT_FOUND = {"error": "not_found", "message": "no such image"}


def call(kind, at, answer, status=200, took=1, **fields):
    fields = {"image": "x", "publisher": "ann", "descriptors": 10, "retry_after": status == 503} | fields
    return Call(kind, at, at + took, status, BUSY if status == 503 else answer, **fields)


def publish(at, title="t1", image="x", **fields):
    return call("publish", at, {"id": image}, name="a", title=title, image=image, **fields)


def remove(at, removed=1, others=0, **fields):
    answer = {"removed": removed, "other_listings": others}
    return call("remove", at, answer, **{"request": "DELETE /v1/images/x"} | fields)


def unmatched_name(at):
    return call("remove", at, NOT_FOUND, 404, name="a", request="DELETE /v1/listings?name=a")


def remove_name(at, removed, **fields):
    return call("remove", at, {"removed": removed}, name="a", request="DELETE /v1/listings?name=a", **fields)


def replacing(at, **fields):
    return publish(at, "t2", image="y", request="POST /v1/images?name=a&replace=true", **fields)


def with_rights(at, title, parameter):
    return publish(at, title, request=f"POST /v1/images?name=a{parameter}")


def edit(at, rights="new", status=200, **fields):
    answer = NOT_FOUND if status == 404 else {"title": "t1"}
    return call("edit", at, answer, status, name="a", request=f"PATCH /v1/images/x?name=a&rights={rights}", **fields)


def get_other(at, *listings):
    return replace(get(at, *listings), image="y", answer={"id": "y", "listings": listings} if listings else NOT_FOUND)


def listing(title="t1", publisher="ann"):
    return {"name": "a", "title": title, "publisher": publisher}


def hit(*listings, image="x", match="identical", score=1):
    return {"id": image, "match": match, "score": score, "listings": list(listings) or [listing()]}


def search(at, *results, failed=0, lie=None, **fields):
    words = {"total": 10, "answered": 8 - failed, "pruned": 2, "failed": failed}
    answer = {"results": list(results), "partial": failed > 0, "coverage": 1 - failed / 8, "unverified": 0}
    return call("search", at, answer | {"words": words} | (lie or {}), **fields)


def search_by_id(at, *results):
    request = "POST /v1/search?id=x"
    return search(at, *results, request=request) if results else call("search", at, NOT_FOUND, 404, request=request)


def get(at, *listings):
    return call("get", at, {"id": "x", "listings": list(listings)}) if listings else call("get", at, NOT_FOUND, 404)


def audit(at, copies=4, machines=4, postings=10, **fields):
    return call("audit", at, {"postings": postings, "min_copies": copies, "min_machines": machines}, **fields)


def audit_of_nothing(at, **fields):
    return call("audit", at, NOT_FOUND, 404, **fields)


def catalogue(at, *titles):
    return call("catalogue", at, {"listings": [{"id": "x", "name": "a", "title": title} for title in titles]})


def filtered(at, *results, **fields):
    return replace(search(at, *results, **fields), kind="filtered")


def lookup(at, *titles):
    return replace(catalogue(at, *titles), kind="lookup", name="a")


def status(at, postings):
    return call("status", at, {"stored": {"postings": postings}})


def cut_off(step):
    return replace(step, peer="far")


def restored(step):
    return replace(step, restored=True)


def record_of(history):
    record = Record()
    for item in history:
        record.add(item)
    return record


def failing_checks(record):
    return {name for name, verdicts in judge(record).items() if any(v.fault for v in verdicts)}


SAVED = [publish(0)]
REMOVED = [publish(0), remove(2)]
TWO_KILLED = Event("strike", 2, 2, peers=2)
ALONE = Event("outnumbered", 0, 9, "p q")
REST = Event("rest", 2, 2, peers=5, machines=5)
LOST = Event("strike", 2, 3, OUTSIDE_FAULTS)
SILENT = [Event("strike", 2, 2, peers=3), Event("silence", 2, 6)]
HALF_SAVED = [publish(0, status=503), REST]
COPY = hit(match="copy", score=0.9)
TOP_ONLY = {"request": "POST /v1/search?k=1", "twin": "y"}
TWIN = hit(image="y", match="copy", score=0.8)
RACE = [publish(0, request="POST /v1/images?name=a&replace=true"), replacing(0.5)]
RIGHTS = with_rights(0, "t1", "&rights=mine")
STILL_MINE = listing("t2") | {"rights": "mine"}
WIDE = [Event("wide", 0, 0), RIGHTS]
SPREAD = [*SAVED, Event("spread", 4, 9)]
EDITED, UNEDITED = listing() | {"rights": "new"}, listing() | {"rights": "mine"}
REPLACED = [*WIDE, edit(2), replacing(2.5)]
NEAR = [*WIDE, publish(0, image="y")]
FORK = [Event("fork", 10, 30, "far"), Event("apart", 11, 20)]
BACKUP = Event("backup", 4, 6)
VARIED = [Event("varied", 0, 0), *SAVED]
SHARED = [*VARIED, publish(0, "t2", publisher="bob")]
CALM = [*SAVED, Event("calm", 4, 9)]
RELATED = {"request": "POST /v1/search?related=true"}
FAINT = hit(image="y", match="related", score=0.1)
RESTORE = [*SAVED, BACKUP, Event("restore", 10, 11)]

# The check, what happened before, a right last step, and a wrong one.
CASES = [
    ("saved_on_three", SAVED, audit(5, copies=3), audit(5, copies=2)),
    ("saved_on_three", SAVED, audit(5), audit(5, postings=9)),
    ("saved_on_three", [*SAVED, TWO_KILLED], audit(5, copies=1), audit(5, copies=0)),
    ("saved_on_three", [TWO_KILLED, publish(3)], audit(5, copies=3), audit(5, copies=2)),
    ("saved_on_three", [*SAVED, TWO_KILLED, Event("recovered", 4, 4)], audit(5, copies=3), audit(5, copies=2)),
    ("saved_on_three", [*SAVED, *SILENT], audit(3, status=503), audit(3, copies=2)),
    ("saved_on_three", [*SAVED, *SILENT], audit(5.5, copies=2), audit(4.5, copies=2)),
    ("saved_only_with_three", [ALONE], publish(1, peer="p", status=503), publish(1, peer="p")),
    ("saved_only_with_three", [ALONE], publish(8.5, peer="p"), publish(7.5, peer="q")),
    ("stores_hold_every_copy", [*SAVED, Event("rest", 9, 9, peers=5)], status(5, 40), status(5, 39)),
    ("saved_is_known", SAVED, get(5, listing()), get(5)),
    ("saved_is_known", SAVED, get(0.5), get(1.5)),
    ("saved_is_known", [remove(0, removed=0, status=503), publish(2)], get(5, listing()), get(5)),
    ("saved_is_known", SAVED, search_by_id(5, hit()), search_by_id(5)),
    ("identical_is_top", SAVED, search(5, hit()), search(5)),
    ("identical_is_top", SAVED, search(5, failed=1), search(5, COPY, failed=1)),
    ("identical_is_top", [*SAVED, publish(0, image="y")], search(5, hit(), TWIN), search(5, TWIN, hit())),
    ("identical_is_top", [*SAVED, remove(2, removed=0, others=1, publisher="bob")], search(5, hit()), search(5)),
    ("identical_is_top", [*SAVED, remove(2, status=NOT_SENT)], search(5, hit()), search(5)),
    ("found_through_postings", SAVED, search(5, COPY, one_changed=True), search(5, one_changed=True)),
    ("found_through_postings", SAVED, search(5, one_changed=True, failed=1), search(5, one_changed=True)),
    (
        "copies_are_returned",
        [*SAVED, publish(0, image="y")],
        search(5, hit(), TWIN, twin="y"),
        search(5, hit(), twin="y"),
    ),
    ("removed_is_gone", REMOVED, search(5), search(5, hit())),
    ("removed_is_gone", REMOVED, search(2.5, hit()), search(5, hit(), failed=1)),
    ("removed_is_gone", REMOVED, get(5), get(5, listing())),
    ("removed_is_gone", REMOVED, audit_of_nothing(5), audit(5)),
    ("removed_is_gone", [*REMOVED, publish(0, image="y")], search_by_id(5), search_by_id(5, TWIN)),
    ("removed_is_gone", SAVED, search(5, hit()), search(5, hit(), TWIN)),
    ("removed_is_gone", [publish(0, status=503), remove(2)], search(5), search(5, hit())),
    ("removed_is_gone", [publish(1.5, status=BROKEN), TWO_KILLED, remove(3)], search(5), search(5, hit())),
    ("removed_is_gone", [publish(3, status=503)], search(5, hit()), search(1, hit())),
    ("listings_are_current", [*SAVED, publish(2, "t2")], get(5, listing("t2")), get(5, listing("t1"))),
    ("listings_are_current", [*SAVED, publish(0.5, "t2")], get(5, listing("t1")), get(5, listing("t3"))),
    ("listings_are_current", SAVED, get(5, listing()), get(5, listing(), listing())),
    (
        "listings_are_current",
        [*SAVED, publish(0, "t2", publisher="bob")],
        get(5, listing(), listing("t2", "bob")),
        get(5, listing()),
    ),
    (
        "listings_are_current",
        [*SAVED, publish(0, "t2", publisher="bob"), remove(2, others=1)],
        search(5, hit(listing("t2", "bob"))),
        search(5, hit(listing(), listing("t2", "bob"))),
    ),
    ("one_replacement_remains", [*RACE, get_other(5)], get(5, listing()), get(5)),
    ("one_replacement_remains", [*RACE, get_other(5, listing("t2"))], get(5), get(5, listing())),
    ("one_replacement_remains", [*RACE, get_other(5), get(5)], remove(3, removed=0), remove(7, removed=0)),
    ("omitted_fields_are_kept", [RIGHTS, with_rights(2, "t2", "")], get(5, STILL_MINE), get(5, listing("t2"))),
    ("omitted_fields_are_kept", [RIGHTS, with_rights(2, "t2", "&rights=")], get(5, listing("t2")), get(5, STILL_MINE)),
    ("catalogue_is_current", SAVED, catalogue(5, "t1"), catalogue(5)),
    ("catalogue_is_current", REMOVED, catalogue(5), catalogue(5, "t1")),
    ("removed_is_gone", [LOST, publish(2, status=ABANDONED), remove(4)], search(6), search(6, hit())),
    ("removed_is_gone", [publish(0, took=6, hung_up=1), remove(2, removed=0)], search(8), search(8, hit())),
    (
        "saved_is_known",
        [remove(0, removed=0, took=6, hung_up=1), publish(2)],
        get(8, listing()),
        call("get", 8, NOT_FOUND, 404),
    ),
    ("removed_is_gone", [publish(0, took=5), remove(2), remove(6)], search(5, hit()), search(8, hit())),
    ("removed_is_gone", [publish(0, status=503), unmatched_name(2)], get(5), get(5, listing())),
    ("removed_is_gone", [publish(0, status=503), remove_name(2, 0, image="y")], get(5), get(5, listing())),
    ("removed_is_gone", [publish(0, status=503), replacing(2)], get(5), get(5, listing())),
    ("saved_is_known", [publish(0, took=3), unmatched_name(1)], get(5, listing()), get(5)),
    ("saved_is_known", [*SAVED, replacing(2, publisher="bob")], get(5, listing()), get(5)),
    ("saved_is_known", [replacing(0, status=503), publish(2)], get(5, listing()), get(5)),
    ("removals_count_right", [*SAVED, publish(0, "t2", image="y")], remove_name(2, 2), remove_name(2, 1)),
    ("removals_count_right", SAVED, unmatched_name(0.5), unmatched_name(2)),
    ("removals_count_right", SAVED, remove(2), remove(2, removed=0)),
    ("removals_count_right", REMOVED, remove(5, removed=0), remove(5)),
    ("removals_count_right", [publish(0, publisher="bob")], remove(2, 0, others=1), remove(2, 0)),
    ("id_depends_on_descriptors", [], publish(0), replace(publish(0), answer={"id": "y"})),
    ("searches_account_for_words", [], search(0, failed=2), search(0, failed=2, lie={"partial": False})),
    ("searches_account_for_words", [], search(0, failed=2), search(0, failed=2, lie={"coverage": 1})),
    ("searches_account_for_words", [], search(0), search(0, lie={"unverified": 1})),
    ("searches_account_for_words", [], search(0), search(0, descriptors=11)),
    ("searches_account_for_words", [], search(0, failed=7), search(0, failed=8)),
    ("searches_account_for_words", [], search(0), search(0, request="POST /v1/search?exhaustive=true")),
    (
        "searches_account_for_words",
        [],
        search(0, failed=4),
        search(0, lie={"words": {"total": 10, "answered": 4, "pruned": 6, "failed": 0}}),
    ),
    ("searches_account_for_words", SAVED, search(5, hit()), search(5, hit(), hit())),
    ("searches_account_for_words", SAVED, search(5, COPY, one_changed=True), search(5, hit(), one_changed=True)),
    (
        "searches_account_for_words",
        [*SAVED, publish(0, image="y")],
        search(5, hit(), **TOP_ONLY),
        search(5, hit(), TWIN, **TOP_ONLY),
    ),
    ("refusals_are_explicit", [], publish(0, status=503), publish(0, status=503, retry_after=False)),
    ("refusals_are_explicit", [], publish(0, status=503), publish(0, status=500)),
    ("refusals_are_explicit", [], search_by_id(0), call("search", 0, NOT_FOUND, 404)),
    ("refusals_are_explicit", [], publish(0, status=503), replace(publish(0, status=503), answer="<html>")),
    (
        "refusals_are_explicit",
        [],
        call("publish", 0, {"error": "unauthorized", "message": "wrong token"}, 401, authorized=False),
        publish(0, authorized=False),
    ),
    ("requests_are_answered", [TWO_KILLED], publish(1.5, status=BROKEN), publish(3, status=BROKEN)),
    ("requests_are_answered", [LOST], publish(2, status=ABANDONED), publish(4, status=ABANDONED)),
    ("requests_are_answered", [TWO_KILLED], publish(1.5, status=503), publish(1.5, status=ABANDONED)),
    ("copies_are_restored", [*HALF_SAVED, audit(3, 0, peer="p")], audit(5, peer="p"), audit_of_nothing(5, peer="q")),
    ("copies_are_restored", [*HALF_SAVED, audit(3, peer="p")], audit(5, peer="q"), audit_of_nothing(5, peer="q")),
    ("copies_are_restored", [*SAVED, REST, audit(3, copies=3)], audit(5), audit(5, copies=3)),
    ("copies_are_restored", [*SAVED, REST], audit(5), audit(5, machines=3)),
    ("expectations_are_met", [], Event("expectation", 0, 1), Event("expectation", 0, 1, met=False)),
    ("expectations_are_met", [LOST, replace(LOST, start=30, end=31)], publish(20), publish(20, status=503)),
    ("expectations_are_met", [LOST, replace(LOST, start=30, end=31)], publish(20), publish(10)),
    ("edits_need_a_listing", WIDE, edit(0.5, status=404), edit(2, status=404)),
    ("edits_need_a_listing", [*WIDE, remove(2)], edit(2.5), edit(4)),
    ("edits_undo_no_removal", [*WIDE, remove(2), edit(2.5)], get(5), get(5, EDITED)),
    ("edits_undo_no_removal", [*WIDE, remove_name(2, 1), edit(2.5, status=503)], get(5), get(5, EDITED)),
    ("edits_are_kept", [*WIDE, edit(2)], get(5, EDITED), get(5, UNEDITED)),
    ("edits_are_kept", [*WIDE, edit(2, "mine", took=5, hung_up=3), edit(4)], get(8, EDITED), get(8, UNEDITED)),
    ("edits_are_kept", [*WIDE, get(8, UNEDITED), edit(4)], edit(2, "mine", took=5), edit(2, "mine")),
    ("edits_are_kept", [*REPLACED, get_other(7, listing("t2"))], get(5, EDITED), get(5)),
    ("edits_are_kept", [*REPLACED, get(5)], get_other(7, EDITED | {"title": "t2"}), get_other(7, STILL_MINE)),
    ("removed_is_gone", [*WIDE, replacing(4), get(7, EDITED)], edit(3.5), edit(2)),
    ("saved_is_known", [*WIDE, edit(2, status=503)], get(5, UNEDITED), get(5)),
    (
        "nearest_is_top",
        NEAR,
        search(5, COPY, TWIN, one_changed=True),
        search(5, TWIN | {"score": 0.9}, COPY, one_changed=True),
    ),
    ("healthy_means_two_machines", SPREAD, audit(5, machines=2), audit(5, machines=1)),
    ("healthy_means_two_machines", SPREAD, audit(2, machines=1), audit(5, machines=1)),
    ("forks_are_merged", [*FORK, cut_off(publish(12))], get(31, listing()), get(31)),
    ("forks_are_merged", [*FORK, cut_off(publish(12))], get(25), get(31)),
    ("forks_are_merged", [*FORK, publish(12), cut_off(remove(14, removed=0))], get(31), get(31, listing())),
    ("forks_are_merged", [*FORK, cut_off(publish(12)), publish(14, "t2")], get(31, listing("t2")), get(31, listing())),
    ("forks_are_merged", [*FORK, *WIDE, cut_off(remove(12)), edit(14)], get(31), get(31, EDITED)),
    ("forks_are_merged", [*FORK, cut_off(publish(12)), get(31, listing())], replacing(14), cut_off(replacing(14))),
    ("forks_are_merged", [*FORK, *WIDE, cut_off(publish(12, "t2")), get(31, EDITED)], edit(14), cut_off(edit(14))),
    ("removals_count_right", [*FORK, cut_off(publish(12))], unmatched_name(14), cut_off(unmatched_name(14))),
    ("saved_is_known", [*FORK, *SAVED], get(12), get(31)),
    ("saved_is_known", [*FORK, *SAVED], get(12), cut_off(get(12))),
    ("saved_is_known", [*FORK, publish(12)], cut_off(get(14)), get(14)),
    ("removed_is_gone", [*FORK, *SAVED, remove(12)], cut_off(get(25, listing())), get(25, listing())),
    ("removed_is_gone", FORK, get(12), get(12, listing())),
    (
        "omitted_fields_are_kept",
        [*FORK, RIGHTS, get(31, listing("t2"))],
        with_rights(12, "t2", ""),
        cut_off(with_rights(12, "t2", "")),
    ),
    (
        "rebuilt_is_whole_or_partial",
        [*FORK, *SAVED, get(12, listing())],
        search(14, one_changed=True, failed=1),
        search(14, one_changed=True),
    ),
    ("restores_undo_nothing", [*RESTORE, remove(7)], get(12), get(12, listing())),
    ("restores_undo_nothing", [*RESTORE, publish(7, "t2")], get(12, listing("t2")), get(12, listing())),
    ("backups_are_whole", [*SAVED, BACKUP, remove(7)], restored(get(9, listing())), restored(get(9))),
    ("backups_are_whole", [*REMOVED, BACKUP], restored(get(9)), restored(get(9, listing()))),
    ("backups_are_whole", [BACKUP, restored(get(9))], publish(4.5), publish(2)),
    ("backups_are_whole", [*SAVED, BACKUP], restored(audit(9, copies=3)), restored(audit(9, copies=2))),
    ("backups_are_whole", [*SAVED, BACKUP], restored(catalogue(9, "t1")), restored(catalogue(9))),
    ("backups_are_whole", [*WIDE, edit(2), BACKUP], restored(get(9, EDITED)), restored(get(9, UNEDITED))),
    (
        "backups_are_whole",
        [*SAVED, BACKUP],
        restored(search(9, COPY, one_changed=True)),
        restored(search(9, one_changed=True)),
    ),
    ("filters_are_exact", VARIED, filtered(5, hit()), filtered(5)),
    ("filters_are_exact", VARIED, filtered(5, failed=1), filtered(5, hit() | {"listings": []}, failed=1)),
    ("filters_are_exact", SHARED, filtered(5, hit()), filtered(5, hit(listing(), listing("t2", "bob")))),
    ("filters_are_exact", [*SHARED, remove(2, others=1)], filtered(5), filtered(5, hit(), failed=1)),
    ("names_are_current", VARIED, lookup(5, "t1"), lookup(5)),
    ("names_are_current", VARIED, lookup(0.5), lookup(0.5, "t1", "t1")),
    ("names_are_current", [*VARIED, remove(2)], lookup(5), lookup(5, "t1")),
    ("calm_answers_are_complete", CALM, search(2, hit(), failed=1), search(5, hit(), failed=1)),
    ("calm_answers_are_complete", CALM, get(5, listing()), call("get", 5, None, 503)),
    ("searches_account_for_words", NEAR, search(5, hit(), FAINT, **RELATED), search(5, hit(), FAINT)),
]


@pytest.mark.parametrize(("check", "before", "right", "wrong"), CASES, ids=[case[0] for case in CASES])
def test_one_wrong_step_fails_the_check(check, before, right, wrong):
    assert failing_checks(record_of([*before, right])) == set()
    assert check in failing_checks(record_of([*before, wrong]))


def test_every_check_is_shown_to_fail():
    assert {case[0] for case in CASES} == {check.__name__ for check in [*CHECKS, *WIDE_CHECKS]}


def test_faults_from_outside_excuse_only_their_own_times_once_those_are_known():
    history = [Event("strike", 0, 99, OUTSIDE_FAULTS, 20), publish(10), audit(12, copies=2), search(12, status=BROKEN)]
    record = replace(record_of(history), unix_time=1000)
    assert failing_checks(record) == set()
    assert failing_checks(record.with_fault_times([(1011, 1013)])) == set()
    assert failing_checks(record.with_fault_times([(1001, 1009)])) == {"saved_on_three", "requests_are_answered"}


def view(prefix, epoch, serving, witnesses=""):
    return {"range": prefix, "epoch": epoch, "serving": list(serving), "filling": [], "witnesses": list(witnesses)}


def test_a_seat_counts_until_a_later_epoch_of_that_range_is_known():
    old = view("8000000000000000/1", 1, "abcd", witnesses="z")
    assert seats_of("z", [old, view("4000000000000000/2", 2, "abcd")]) == {"8000000000000000/1"}
    assert seats_of("z", [old, view("c000000000000000/2", 2, "abcd")]) == set()


def test_a_range_is_on_the_machines_of_its_newest_epoch():
    machine_at, old = dict(zip("abcdef", "111234", strict=True)), view("8000000000000000/1", 1, "abc")
    assert fewest_machines([old, view("0000000000000000/1", 2, "adef")], machine_at) == 1
    assert fewest_machines([old, view("8000000000000000/1", 2, "adef")], machine_at) == 4
    assert fewest_machines([], machine_at) == 0


def test_a_record_lies_at_the_first_bytes_of_its_id_read_backwards():
    assert covers("f000000000000000/4", "00000000000000f7" + "0" * 16)
    assert not covers("f000000000000000/4", "f700000000000000" + "f" * 16)


def test_holders_with_more_than_three_partners_are_in_no_team():
    assert share_in_teams([view("", 1, team) for team in ("abcd", "abcd", "efgh")]) == 1
    assert share_in_teams([view("", 1, team) for team in ("abcd", "efgh", "abef", "cdgh")]) == 0


def directory(live, gone=""):
    return {"live": dict.fromkeys(live, "host:1"), "gone": dict.fromkeys(gone, "host:1")}


def test_a_directory_must_list_the_live_and_no_others():
    assert lists_exactly(set("abc"), directory("abc", gone="z"))
    for wrong in (directory("ab"), directory("ab", gone="c"), directory("abcz"), None):
        assert not lists_exactly(set("abc"), wrong)


def test_a_departed_peer_that_is_listed_as_live_is_named():
    assert listed_again(set("abc"), directory("ab", gone="cz")) == set()
    assert listed_again(set("abc"), directory("abcz")) == {"z@host:1"}


def test_a_record_in_which_a_check_never_applies_fails(capsys):
    assert not report(record_of([*SAVED, search(5, hit())]))
    assert "NEVER APPLIED" in capsys.readouterr().out
