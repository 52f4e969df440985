import os
import re
from pathlib import Path

import pytest

import local_network

WORKERS = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 0))

# Each worker keeps to its own ports, so that none takes those of a peer that another has stopped for a moment.
if WORKERS:
    share = len(local_network.first_ports) // WORKERS
    first = share * int(os.environ["PYTEST_XDIST_WORKER"].removeprefix("gw"))
    local_network.first_ports = local_network.first_ports[first : first + share // 2]


def pytest_addoption(parser):
    parser.addoption("--peer-logs", type=Path, help="keeps the logs of each test's peers below this folder")


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    """The longest first, so that no worker is left with one at the end. Each is dealt two at once, the second short."""
    if WORKERS:
        items.sort(key=lambda item: -next((mark.args[0] for mark in item.iter_markers("takes_minutes")), 0))
        rest = items[WORKERS:]
        items[WORKERS:] = rest[-WORKERS:] + rest[:-WORKERS]


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item):
    if folder := item.config.getoption("--peer-logs"):
        local_network.kept_logs = folder / re.sub(r"[^\w.]+", "-", item.nodeid.removeprefix("tests/"), flags=re.A)[:200]


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_teardown(item):
    for name in ("tmp_path", "scratch"):
        if name in item.funcargs:
            local_network.keep_logs(item.funcargs[name])
