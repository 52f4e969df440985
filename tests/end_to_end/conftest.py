import ssl
import subprocess
from contextlib import ExitStack

import numpy as np
import pytest
from internet import Internet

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
def internet(tmp_path):
    with ExitStack() as stack:
        yield Internet(stack, tmp_path)


@pytest.fixture
def new_descriptors(request):
    """Makes descriptors that no other test has."""
    generator = np.random.default_rng(list(request.node.nodeid.encode()))
    return lambda: generator.integers(0, 120, (60, 128), np.uint8)


@pytest.fixture
def certified(tmp_path):
    """A server's TLS context. Its certificate is for localhost, and lies in certificate.pem."""
    making = "openssl req -x509 -newkey ed25519 -nodes -keyout key.pem -out certificate.pem -subj /CN=proxy -addext"
    subprocess.run([*making.split(), "subjectAltName=DNS:localhost"], cwd=tmp_path, check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "certificate.pem", tmp_path / "key.pem")
    return context
