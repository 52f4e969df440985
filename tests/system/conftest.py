import ctypes
import os
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path

import pytest
from promises.hosts import can_isolate

from .peers import TOKEN, Site

CLONE_FS, CLONE_NEWNS, CLONE_NEWNET = 0x200, 0x20000, 0x40000000
LIBC = ctypes.CDLL(None, use_errno=True)


def system_call(name, *arguments):
    if getattr(LIBC, name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), name)


@pytest.fixture
def scratch():
    # Not tmp_path, which keeps gigabytes of stores, and which other users cannot enter.
    with tempfile.TemporaryDirectory(prefix="mosaic-") as folder:
        yield Path(folder)


@pytest.fixture
def own_namespaces(scratch):
    """This thread, and all that it starts, sees no network and keeps no mount but its own."""
    if not can_isolate():
        pytest.skip("network namespaces need root, with the right to make them")
    with ExitStack() as stack:
        former = [stack.enter_context(Path(f"/proc/thread-self/ns/{kind}").open()) for kind in ("net", "mnt")]
        folder = Path.cwd()
        system_call("unshare", CLONE_NEWNS | CLONE_NEWNET)
        subprocess.run("mount --make-rprivate / && ip link set lo up", shell=True, check=True)
        yield
        system_call("unshare", CLONE_FS)
        for namespace in former:
            system_call("setns", namespace.fileno(), 0)
        os.chdir(folder)


@pytest.fixture(autouse=True)
def site(scratch, own_namespaces, monkeypatch):
    """Every test has an empty home, an empty working folder, and the token of its peers."""
    for name in ("XDG_CACHE_HOME", "XDG_CONFIG_HOME", "XDG_STATE_HOME", "MOSAIC_PEER", "MOSAIC_INVITE"):
        monkeypatch.delenv(name, raising=False)
    for name in ("home", "work"):
        (scratch / name).mkdir()
    monkeypatch.setenv("HOME", str(scratch / "home"))
    monkeypatch.setenv("MOSAIC_TOKEN", TOKEN)
    os.chdir(scratch / "work")
    with Site(scratch) as site:
        yield site
