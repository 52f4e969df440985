"""The rules of merging hold in every state of the model, and each of them is needed."""

import pytest
from absorbing import Model, Scenario

PLAIN = ("publish A", "publish B", "remove A", "remove T")
EDITS = ("publish A", "edit A", "withdraw A", "remove A", "remove T")
SCENARIOS = {
    "a fork beside delayed writes": Scenario(PLAIN, most_delayed=1, forks=True),
    "a fork with edits": Scenario((*EDITS, "publish B"), most_writes=4, forks=True),
    "a fork from before stamps": Scenario(PLAIN, most_writes=4, forks=True, stamped=False),
    "a backup under wrong calendars": Scenario(EDITS, most_delayed=2, calendars=(0, -55)),
    "a restore after a lost range": Scenario(EDITS, most_writes=5, loses="record"),
    "a restore into a new network": Scenario((*EDITS, "replace B"), most_writes=5, loses="everything"),
}


@pytest.mark.parametrize("scenario", SCENARIOS)
def test_the_last_write_stands(scenario):
    states, wrong = Model(SCENARIOS[scenario]).check()
    assert wrong is None
    assert states > 5000


@pytest.mark.parametrize(
    ("rule", "scenario", "harm"),
    [
        ("ranks", "a fork beside delayed writes", "A is"),
        ("guard", "a backup under wrong calendars", "A "),
        ("lifting", "a fork beside delayed writes", "A is lost"),
        ("reserving again", "a fork with edits", "A is back"),
        ("published", "a fork with edits", "A is back"),
        ("republishing", "a fork with edits", "A is lost"),
        ("withdrawal", "a fork with edits", "the thumbnail of A is back"),
        ("doubt", "a fork from before stamps", "A "),
        ("catalogue", "a restore after a lost range", "A "),
        ("portable", "a restore into a new network", "A is lost"),
    ],
)
def test_each_rule_is_needed(rule, scenario, harm):
    _, wrong = Model(SCENARIOS[scenario], without=rule).check()
    assert wrong is not None and wrong.startswith(harm), wrong
