"""What a sync learns of a recovery."""

from .peers import kill, sure
from .timing import until


def test_notes_show_that_there_was_a_recovery(site):
    def page():
        return sure(lambda: survivor.call("GET", "/v1/notes", kind="sync", key="last run"))

    survivor, *others = site.found(3)
    assert "era" not in page()
    kill(others)
    assert until(lambda: survivor.health() == "unavailable", 90)
    survivor.must("recover", "--accept-data-loss")
    assert page()["era"] > 0
