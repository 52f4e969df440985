"""Prints the judgement of a record."""

from __future__ import annotations

import json
from collections import Counter

from .checks import Verdict, judge
from .record import ABANDONED, BROKEN, NOT_SENT, WRITES, Call, Record

EXAMPLES_PER_CHECK = 2
WRITES_PER_EXAMPLE = 6
_UNANSWERED = {NOT_SENT: "not sent", BROKEN: "broken", ABANDONED: "abandoned"}


def _outcome(call: Call) -> str:
    return (
        "partial"
        if call.status == 200 and call.answer.get("partial")
        else str(_UNANSWERED.get(call.status, call.status))
    )


def _describe(call: Call) -> str:
    request = f"{call.request}{' (one changed)' if call.one_changed else ''}"
    where = f"{call.peer} as {call.publisher[:8]}"
    return f"{call.start:.4f}..{call.end:.4f} {where} {request} -> {_outcome(call)} {json.dumps(call.answer)[:500]}"


def _explain(verdict: Verdict, record: Record) -> None:
    subject = verdict.subject
    print(f"  at {subject.start:.1f} s: {verdict.fault}")
    if isinstance(subject, Call):
        earlier = [call for call in record.calls_of(*WRITES) if call.start < subject.end]
        names = {call.name for call in earlier if call.image == verdict.image} - {""}
        writes = [call for call in earlier if call.image == verdict.image or call.name in names]
        for write in sorted(writes, key=lambda call: call.end)[-WRITES_PER_EXAMPLE:]:
            print(f"      {_describe(write)}")
        print(f"    > {_describe(subject)}")


def report(record: Record) -> bool:
    """Returns whether every promise was kept. A check that never applied has shown nothing, and so fails too."""
    for kind in ("publish", "edit", "remove", "search", "filtered", "get", "lookup", "audit"):
        if outcomes := Counter(map(_outcome, record.calls_of(kind))):
            print(f"{kind:8}", ", ".join(f"{count} {outcome}" for outcome, count in outcomes.most_common()))
    before_emptying = min((event.start for event in record.events_of("emptied")), default=float("inf"))
    for call in [c for c in record.calls_of("status") if c.status == 200 and c.end < before_emptying][-1:]:
        print("vocabulary before the last removals:", json.dumps(call.answer["vocabulary"]))
    all_kept = True
    for name, verdicts in judge(record).items():
        violations = [verdict for verdict in verdicts if verdict.fault]
        result = f"{len(violations)} VIOLATIONS" if violations else "kept" if verdicts else "NEVER APPLIED"
        print(f"{name:34}{len(verdicts):8} cases  {result}")
        for violation in list({(v.image or v.fault): v for v in reversed(violations)}.values())[-EXAMPLES_PER_CHECK:]:
            _explain(violation, record)
        all_kept = all_kept and result == "kept"
    print("Every promise was kept." if all_kept else "FAILED")
    return all_kept
