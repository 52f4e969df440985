"""The shapes of JSON that a peer refuses to read."""

import json

import pytest

DEEP = '{"images": ' + "[" * 200_000 + "]" * 200_000 + ', "kind": "block", "reason": "test"}'
WIDE = json.dumps(dict.fromkeys(range(1001), 0))


@pytest.mark.parametrize("body, reason", [(WIDE, "1000 fields"), (DEEP, "100 levels")], ids=["wide", "deep"])
def test_json_of_an_immodest_shape_is_refused(apis, body, reason):
    assert reason in apis[0].call("POST", "/v1/orders/draft", body=body.encode(), status=400)["message"]
    apis[0].call("PUT", "/v1/notes", body=body.encode(), status=400)
