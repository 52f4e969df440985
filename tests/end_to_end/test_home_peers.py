"""Peers as volunteers run them: behind a router, on a slow line, or as a service."""

import configparser
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np
import pytest
from internet import HOME_ADDRESS, is_possible

from demo import wallpapers
from local_network import PROGRAM, REPOSITORY, wait_for

pytestmark = pytest.mark.skipif(not is_possible(), reason="network namespaces need root, with the right to make them")

NOBODY = 65534


@pytest.fixture
def new_folder(tmp_path):
    generator = np.random.default_rng(1)

    def make(images):
        folder = Path(tempfile.mkdtemp(dir=tmp_path))
        for number in range(images):
            np.save(folder / f"{folder.name}-{number}.npy", generator.integers(0, 120, (300, 128), np.uint8))
        return folder

    return make


def expect_found(machine, folder):
    for answer in machine.ask("search", folder)["files"]:
        assert not answer["partial"]
        assert answer["results"][0]["listings"][0]["name"] == Path(answer["file"]).name


def test_clients_behind_routers_follow_splits_a_new_address_and_a_crash(internet, new_folder):
    servers, invite = internet.found(5, "--split-at", 2000)
    publisher, searcher = internet.home(), internet.home()
    for home in (publisher, searcher):
        home.start_peer("--client-only", "--join", invite, "--listen", "0.0.0.0:7100")
        home.wait_until_ready()
    first = new_folder(20)
    publisher.ask("publish", first)
    wait_for(lambda: searcher.status()["vocabulary"]["splits"] > 0, "a client to hear of a split")
    expect_found(searcher, first)

    for home in (publisher, searcher):
        internet.renumber(home.router)
    servers[0].peer.kill()
    second = new_folder(2)
    publisher.ask("publish", second)
    expect_found(searcher, second)
    assert publisher.status()["stored"]["postings"] == 0


def test_a_peer_behind_a_router_holds_copies_only_if_its_port_is_forwarded(internet, new_folder):
    servers, invite = internet.found(3)
    closed, forwarded = internet.home(), internet.home(forwarded_port=7100)
    closed.start_peer("--join", invite, "--listen", f"{HOME_ADDRESS}:7100")
    forwarded.start_peer(
        "--join", invite, "--listen", "0.0.0.0:7100", "--advertise", f"{forwarded.router.address}:7100"
    )
    forwarded.wait_until_ready()
    folder = new_folder(1)
    forwarded.ask("publish", folder)
    wait_for(lambda: servers[0].ask("audit", *folder.iterdir())["min_copies"] == 4, "a fourth copy")
    expect_found(forwarded, folder)

    wait_for(lambda: closed.status().get("client_only"), "the peer to stand by")
    assert "--client-only" in closed.status()["reachability"]["explanation"]
    assert closed.status()["stored"]["postings"] == 0
    assert servers[0].status()["peers"] == 4


def test_holders_follow_a_change_of_their_public_address(internet, new_folder):
    servers, invite = internet.found(3)
    home = internet.home(forwarded_port=7100)
    options = ("--join", invite, "--listen", "0.0.0.0:7100", "--advertise", f"{home.router.address}:7100")
    home.start_peer(*options)
    home.wait_until_ready()

    def expect_holder_at(machine, host):
        wait_for(lambda: machine.status().get("address") == f"{host}:7100", "the new address")
        machine.wait_until_ready()
        folder = new_folder(1)
        machine.ask("publish", folder)
        wait_for(lambda: servers[0].ask("audit", *folder.iterdir())["min_copies"] == 4, "a fourth copy")

    expect_holder_at(home, home.router.address)
    internet.renumber(home.router)
    expect_holder_at(home, home.router.address)
    internet.renumber(servers[2])
    expect_holder_at(servers[2], servers[2].address)

    # A power cut brings a new address too, and the options still have the first.
    home.peer.kill()
    home.peer.wait()
    internet.renumber(home.router)
    home.start_peer(*options)
    expect_holder_at(home, home.router.address)


def test_a_machine_with_two_addresses_answers_a_client_from_the_one_it_was_asked_at(internet, new_folder):
    servers = [internet.server() for _ in range(3)]
    places = [("--listen", "0.0.0.0:7100", "--advertise", f"198.51.100.{200 + i}:7100") for i in range(3)]
    invite = servers[0].ask("init", "--data", servers[0].folder / "data", *places[0])["invite"]
    for i, server in enumerate(servers):
        server.run(f"ip address add 198.51.100.{200 + i}/24 dev eth0")
        server.start_peer("--join", invite, *places[i])
    home = internet.home()
    home.start_peer("--client-only", "--join", invite)
    home.wait_until_ready()
    folder = new_folder(1)
    home.ask("publish", folder)
    expect_found(home, folder)


def test_a_peer_that_others_cannot_reach_can_become_a_client_and_a_holder_again(internet):
    _, invite = internet.found(3)
    home = internet.home(forwarded_port=7100)
    for options, client_only in (
        (["--join", invite, "--listen", "0.0.0.0:7100", "--advertise", f"{home.router.address}:7999"], None),
        (["--client-only"], True),
        (["--advertise", f"{home.router.address}:7100"], False),
    ):
        home.start_peer(*options)
        wait_for(home.status, "the peer to listen")
        if client_only is not None:
            home.wait_until_ready()
            assert home.status()["client_only"] is client_only
        home.peer.terminate()
        assert home.peer.wait() == 0


def test_a_name_that_means_loopback_only_here_goes_into_no_invite(tmp_path):
    (tmp_path / "hosts").write_text("127.0.0.1 localhost\n127.0.1.1 attic\n")

    def init(name):
        script = f"mount --bind hosts /etc/hosts && {PROGRAM} init --data {name} --listen {name}:7100"
        return subprocess.run(["unshare", "-mn", "sh", "-c", script], cwd=tmp_path, capture_output=True, text=True)

    assert "no other machine can reach it" in init("attic").stderr
    assert init("localhost").stdout.startswith("mosaic1-")


def test_the_users_own_token_goes_to_no_other_machine(internet):
    here, there = internet.server(), internet.server()
    for machine in (here, there):
        (machine.folder / ".config/mosaic").mkdir(parents=True)
        (machine.folder / ".config/mosaic/token").write_text("same")
    there.ask("init", "--data", there.folder / "data", "--listen", f"{there.address}:7100")
    there.start_peer("--http", "0.0.0.0:7101")
    wait_for(there.status, "the peer to listen")
    url = f"http://{there.address}:7101"
    assert there.mosaic("invite", "--peer", url).returncode == 0
    assert "wants its token" in here.mosaic("invite", "--peer", url).stderr


def test_a_bulk_publish_keeps_to_the_upload_limit_and_completes(internet, new_folder):
    bytes_a_second, images = 100_000, 24
    _, invite = internet.found(3)
    home = internet.home()
    home.start_peer("--client-only", "--join", invite, "--max-upload", bytes_a_second)
    home.wait_until_ready()
    folder = new_folder(images)

    began, sent_before = time.monotonic(), home.bytes_sent()
    assert home.ask("publish", folder, "--jobs", images, "--patience", 10)["counts"] == {"published": images}
    sent, seconds = home.bytes_sent() - sent_before, time.monotonic() - began
    # A slow machine only lowers the rate. Ethernet's headers and the exempt gossip come on top.
    assert sent < 1.1 * bytes_a_second * seconds
    assert sent < 1.5 * images * 2 * 300 * 90, "much was sent twice: the codes and the postings, and then again"
    expect_found(home, folder)


def test_the_service_unit_is_valid_and_its_command_works_without_privileges(internet):
    _, invite = internet.found(3)
    server = internet.server()
    with tempfile.TemporaryDirectory() as scratch:
        root = Path(scratch)
        root.chmod(0o755)
        for program in (PROGRAM, PROGRAM.with_name("mosaic-extract")):
            shutil.copy(program, root)
        text = (REPOSITORY / "packaging/mosaic.service").read_text().replace("ExecStart=", f"ExecStart={root}/")
        (root / "mosaic.service").write_text(text)
        verdict = subprocess.run(["systemd-analyze", "verify", root / "mosaic.service"], capture_output=True, text=True)
        assert (verdict.returncode, verdict.stderr) == (0, "")

        settings = (REPOSITORY / "packaging/peer.conf").read_text()
        (root / "peer.conf").write_text(settings.replace("INVITE", invite))
        (root / "state/mosaic").mkdir(mode=0o700, parents=True)
        os.chown(root / "state/mosaic", NOBODY, NOBODY)
        unit = configparser.ConfigParser(interpolation=None)
        unit.read_string(text)
        line = unit["Service"]["ExecStart"].replace("%d", str(root)).replace("%S", f"{root}/state")
        as_nobody = ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups", "--no-new-privs"]

        def start(once=""):
            return server.start(*as_nobody, "env", "-i", *line.replace("$MOSAIC_ONCE", once).split())

        peer = start()
        server.wait_until_ready()

        server.token = (root / "state/mosaic/token").read_text().strip()
        send = ["curl", "--silent", "--fail", "--oauth2-bearer", server.token, "--data-binary", f"@{wallpapers()[0]}"]
        assert server.start(*send, "http://127.0.0.1:7101/v1/images?name=a").wait() == 0
        assert server.ask("search", wallpapers()[0])["results"][0]["match"] == "identical"
        server.ask("leave")
        assert peer.wait() == 0, "or systemd would start it again"

        assert start().wait() == int(unit["Service"]["SuccessExitStatus"])
        start(once="--rejoin")
        server.wait_until_ready()
