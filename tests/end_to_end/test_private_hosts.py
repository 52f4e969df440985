"""No public host gets a command to fetch from the user's own network. All hosts here lie in closed namespaces."""

import sys
from contextlib import ExitStack
from pathlib import Path

import pytest
from internet import Internet, is_possible
from test_picture_files import tiff, tiles

from local_network import wait_for

pytestmark = pytest.mark.skipif(not is_possible(), reason="network namespaces need root, with the right to make them")

PUBLIC, PRIVATE = "http://203.0.113.7", "http://10.1.2.3"


@pytest.fixture(scope="module")
def machine(tmp_path_factory):
    with ExitStack() as stack:
        (machine, *_), _ = Internet(stack, tmp_path_factory.mktemp("hosts")).found(3)
        # It answers at these addresses, though none of its interfaces has them.
        for block in ("203.0.113.0/24", "10.0.0.0/8"):
            machine.run(f"ip route add local {block} dev lo")
        (machine.folder / "picture").write_bytes(tiff([tiles([1, 2])]))
        machine.start(sys.executable, Path(__file__).with_name("linking_site.py"), machine.folder)
        wait_for((machine.folder / "requests").exists, "the website")
        yield machine


def fetch(machine, *arguments):
    """Returns whether the command has succeeded, and how often the picture was asked for."""
    (machine.folder / "requests").write_text("")
    done = machine.mosaic(*arguments)
    assert done.returncode == 0 or "add --allow-host=" in done.stderr, done.stderr
    return done.returncode == 0, (machine.folder / "requests").read_text().split().count("/picture")


@pytest.mark.parametrize(
    "host", ["10.1.2.3", "localhost", "0x7f.1", "0.0.0.0", "[::ffff:10.1.2.3]", "me@10.1.2.3:80", ""]
)
@pytest.mark.parametrize("way", ["manifest", f"manifest?{PUBLIC}/redirect", "collection", "redirect"])
def test_a_public_host_cannot_point_to_a_private_one(machine, way, host):
    url = f"{PUBLIC}/{way}?http://{host or machine.address}/picture"
    assert fetch(machine, "publish", "--iiif", url) == (False, 0)


@pytest.mark.parametrize("command", ["publish", "search"])
def test_the_user_may_allow_a_host(machine, command):
    url = f"{PUBLIC}/redirect?{PRIVATE}/picture"
    assert fetch(machine, command, url, "--allow-host", "10.1.2.4") == (False, 0)
    assert fetch(machine, command, url, "--allow-host", "10.1.2.3") == (True, 1)


def test_trust_ends_at_the_first_public_host(machine):
    def publish(first, second, last):
        return fetch(machine, "publish", "--iiif", f"{first}/collection?{second}/manifest?{last}/redirect?/picture")

    assert publish(PUBLIC, PUBLIC, PUBLIC) == publish(PRIVATE, "http://localhost", PRIVATE) == (True, 1)
    assert publish(PRIVATE, PUBLIC, PRIVATE) == (False, 0)


@pytest.mark.parametrize("host", ["10.1.2.3", "localhost"])
def test_a_row_of_a_manifest_cannot_point_to_a_private_host(machine, host):
    table = machine.folder / "from-a-stranger.csv"
    table.write_text(f"file,title\nhttp://{host}/picture,Oak\n")
    assert fetch(machine, "publish", "--manifest", table) == (False, 0)
    assert fetch(machine, "publish", "--manifest", table, "--allow-host", host) == (True, 1)
