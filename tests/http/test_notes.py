"""A publisher's private notes."""

import json
from base64 import b64decode, b64encode
from urllib.parse import urlencode

import pytest


def body_of(kind, values):
    notes = [{"kind": kind, "key": key, "value": b64encode(value).decode()} for key, value in values.items()]
    return json.dumps({"notes": notes}).encode()


def put(api, kind, values):
    assert api.call("PUT", "/v1/notes", "", body_of(kind, values)) == {"saved": True}


def read(api, **parameters):
    found, after = [], ""
    while True:
        page = api.call("GET", "/v1/notes", urlencode(parameters | {"after": after}))
        found += [(note["key"], b64decode(note["value"])) for note in page["notes"]]
        if not (after := page["next"]):
            return sorted(found)


def test_notes_are_saved_changed_and_deleted_at_different_peers(apis):
    put(apis[0], "few", {"Nøkken & co": b"\0\xff", "b": b"1", "": b"2"})
    put(apis[0], "other", {"b": b"3"})
    put(apis[1], "few", {"b": b"4", "": b""})
    assert read(apis[2], kind="few") == [("Nøkken & co", b"\0\xff"), ("b", b"4")]
    assert read(apis[3], kind="other", key="b") == [("b", b"3")]
    assert read(apis[3], kind="few", key="") == []


def test_a_note_is_saved_only_over_what_it_was(apis):
    def change(api, was, value, status=200):
        note = {"kind": "changed", "key": "a", "was": b64encode(was).decode(), "value": b64encode(value).decode()}
        api.call("PUT", "/v1/notes", "", json.dumps({"notes": [note]}).encode(), status=status)
        return dict(read(apis[3], kind="changed")).get("a", b"")

    assert change(apis[0], b"0", b"1", 404) == b""
    assert change(apis[0], b"", b"1") == change(apis[1], b"", b"1") == b"1"
    assert change(apis[1], b"", b"2", 404) == b"1"
    assert change(apis[2], b"1", b"") == b""
    assert change(apis[0], b"", b"3") == b"3"
    put(apis[1], "changed", {"a": b"4"})
    assert change(apis[0], b"3", b"5", 404) == b"4"


def test_the_most_and_largest_notes_come_back_once_each(apis):
    values = {f"{number:01200}": bytes([number % 256]) * 4096 for number in range(1000)}
    put(apis[0], "k" * 64, values)
    assert read(apis[1], kind="k" * 64) == sorted(values.items())


TOO_LARGE = {
    "kind": body_of("k" * 65, {"a": b"1"}),
    "key": body_of("refused", {"a": b"1", "k" * 1201: b"1"}),
    "value": body_of("refused", {"a": b"1", "b": bytes(8193)}),
    "count": body_of("refused", {str(number): b"1" for number in range(1001)}),
}
MALFORMED = {
    "empty": b"",
    "no list": b'{"notes": {}}',
    "no object": b'{"notes": [[1, 2, 3]]}',
    "no value": b'{"notes": [{"kind": "refused", "key": "a"}]}',
    "no base64": b'{"notes": [{"kind": "refused", "key": "a", "value": "MQ==?"}]}',
    "was no base64": b'{"notes": [{"kind": "refused", "key": "a", "value": "MQ==", "was": "?"}]}',
    "was null": b'{"notes": [{"kind": "refused", "key": "a", "value": "MQ==", "was": null}]}',
    "nested": b'{"notes": ' + b"[" * 1_000_000 + b"]" * 1_000_000 + b"}",
}


@pytest.mark.parametrize("case", TOO_LARGE | MALFORMED)
def test_a_refused_request_saves_none_of_its_notes(api, case):
    api.call("PUT", "/v1/notes", "", (TOO_LARGE | MALFORMED)[case], status=413 if case in TOO_LARGE else 400)
    assert read(api, kind="refused") == []


@pytest.mark.parametrize("query", ["", "key=a", "kind=a&after=x", f"kind=a&key=a&after={'0' * 32}"])
def test_a_muddled_question_is_refused(api, query):
    api.call("GET", "/v1/notes", query, status=400)
