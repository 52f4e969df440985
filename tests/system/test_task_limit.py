"""Other programs of a peer's user may use up its limit on tasks at any moment."""

import os
import shutil
import subprocess

import pytest

from local_network import PROGRAM

from .images import descriptors
from .peers import complete, join
from .pictures import detailed, encoded, save

# The limit does not bind root, and counts the tasks of other tests that share a user.
USER = 1_000_000 + os.getpid()
AS_USER = ["setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups"]


@pytest.fixture
def programs(site):
    """A folder in which that user can run them."""
    for name in ("mosaic", "mosaic-extract"):
        shutil.copy(PROGRAM.with_name(name), site.folder)
    for path in (site.folder, site.folder / "token"):
        os.chown(path, USER, USER)
    return site.folder


def test_a_peer_that_gets_no_more_threads_goes_on_answering(site, programs):
    others = site.found(3)
    peer = site.new_peer("--max-cores", 4)
    peer.launcher, peer.program, peer.publisher_key = AS_USER, programs / "mosaic", programs / "own.key"
    join(others[0], [peer])

    def limit_tasks(most):
        subprocess.run([*AS_USER, "prlimit", f"--pid={peer.process.pid}", f"--nproc={most}:"], check=True)

    limit_tasks(1)
    picture = encoded(detailed(1))
    assert peer.search(picture).status == 503
    # So many candidates are compared on spare cores.
    original = descriptors(0)
    copies = {peer.save(original[first:]) for first in range(1, 9)}
    assert {result["id"] for result in complete(lambda: peer.search(original))["results"]} == copies
    limit_tasks(1000)
    assert peer.has(peer.save(picture))


@pytest.mark.parametrize("ending", ["jpg", "webp", "avif", "heic"])
def test_a_refused_thread_is_not_blamed_on_the_picture(programs, ending):
    subprocess.run(["vips", "copy", save("a.png", detailed(1)), f"a.{ending}"], check=True)

    def extract(tasks):
        words = ["prlimit", f"--nproc={tasks}", *AS_USER, programs / "mosaic-extract", f"a.{ending}"]
        return subprocess.run(words, capture_output=True, timeout=60)

    features = extract(1000).stdout
    assert features
    for done in map(extract, (1, 2, 3)):
        assert done.stdout == features or b"limit on tasks" in done.stderr, done.stderr
