"""An `assert` here states the promise. Anything else that goes wrong raises an error that no mark excuses."""

import os

import pytest

from local_network import REPOSITORY


class SetUpFailed(Exception):
    pass


def require(condition, what):
    if not condition:
        raise SetUpFailed(what)


def open_bug(name, *, sometimes=False):
    """The bug of journal/bugs/NAME.md, which docs/known-issues.md lists."""
    require((REPOSITORY / f"journal/bugs/{name}.md").exists(), f"the journal has no {name}")
    return pytest.mark.xfail(reason=name, raises=AssertionError, strict=not sometimes)


takes_minutes = pytest.mark.takes_minutes
# For a test that allows no `busy`, or aims at a moment. Peers rightly shed load once they wait 15 ms for a core.
needs_prompt_cores = pytest.mark.needs_prompt_cores
needs_many_cores = pytest.mark.skipif(len(os.sched_getaffinity(0)) < 4, reason="so many peers would starve")
