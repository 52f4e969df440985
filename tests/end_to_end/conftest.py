import numpy as np
import pytest

from local_network import running_network


@pytest.fixture(autouse=True)
def own_home(tmp_path, monkeypatch):
    """Keeps the commands away from the user's token and cache."""
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path / "config"))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    monkeypatch.delenv("MOSAIC_PEER", raising=False)
    monkeypatch.delenv("MOSAIC_TOKEN", raising=False)


@pytest.fixture(scope="module")
def network():
    with running_network(5) as running:
        yield running


@pytest.fixture
def new_network():
    """For tests that sync under names which others use too, since a name remembers its removals."""
    with running_network(5) as running:
        yield running


@pytest.fixture
def new_descriptors(request):
    """Makes descriptors that no other test has."""
    generator = np.random.default_rng(list(request.node.nodeid.encode()))
    return lambda: generator.integers(0, 120, (60, 128), np.uint8)
