"""`mosaic cluster`."""

import json
import os
import shutil
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_network import Network, first_port, mosaic, running_network, wait_for

IMAGES = ("--images", 60)


def assert_all_images_are_there(network):
    assert network.load("verify", *IMAGES)["checked"] == {"found": 120, "gone": 0, "audited": 60}


def is_ready(peer):
    try:
        return peer.status()["ready"]
    except ConnectionError:
        return False


@pytest.fixture
def loaded():
    with running_network(5, ["--split-at", 2000]) as network:
        network.load("preload", *IMAGES)
        yield network


def test_images_and_vocabulary_survive_down_and_up(loaded):
    wait_for(lambda: loaded.peers[0].status()["vocabulary"]["splits"] > 0, "a split")
    splits = loaded.peers[0].status()["vocabulary"]["splits"]
    assert loaded.cluster("down") == "Stopped 5 peers.\n"
    assert not any(is_ready(peer) for peer in loaded.peers)
    loaded.cluster("up")
    assert loaded.peers[0].status()["vocabulary"]["splits"] >= splits
    assert_all_images_are_there(loaded)


def test_up_restarts_only_the_peers_that_are_down(loaded):
    before = loaded.peers
    before[1].kill()
    loaded.cluster("up", "--peers", 5)
    assert [old.pid == new.pid for old, new in zip(before, loaded.peers, strict=True)] == [True, False] + [True] * 3
    assert_all_images_are_there(loaded)


def test_the_founders_command_rejoins_without_its_data_and_down_finds_it(loaded):
    founder = loaded.peers[0]
    founder.kill()
    shutil.rmtree(founder.data)
    with subprocess.Popen(founder.command, stderr=subprocess.DEVNULL) as restarted:
        try:
            wait_for(lambda: is_ready(founder), "the founder to rejoin")
            loaded.settle()
            assert loaded.load("verify", *IMAGES, "--only", founder.name)["checked"]["found"] == 120
            assert len(founder.ask("list")["listings"]) == 60
        finally:
            loaded.cluster("down")
        assert restarted.wait(30) == 0


def test_up_leaves_out_a_peer_that_has_left_and_restores_the_key(loaded):
    publisher = loaded.peers[0].status()["publisher"]
    loaded.peers[4].run("leave")
    loaded.cluster("down")
    (loaded.folder / "publisher.key").unlink()
    loaded.cluster("up", "--", "--max-disk", "50MB")
    assert [peer.status()["publisher"] for peer in loaded.peers] == [publisher] * 4
    assert not any(argument.startswith("mosaic1-") for argument in loaded.peers[0].command)
    loaded.peers[0].kill()
    loaded.cluster("up", "--", "--capacity", "1")
    assert [peer.status()["stored"]["room_bytes"] < 50e6 for peer in loaded.peers] == [False, True, True, True]


def test_added_peers_answer_for_earlier_images(loaded):
    loaded.cluster("add", "--peers", 2)
    assert [peer.name for peer in loaded.peers[5:]] == ["peer5", "peer6"]
    assert loaded.load("verify", *IMAGES, "--only", "peer5,peer6")["checked"]["found"] == 120


@pytest.mark.parametrize(("abrupt", "event"), [(1, "was killed"), (0, "has left")])
def test_churn_replaces_a_peer_under_load(loaded, abrupt, event):
    with ThreadPoolExecutor() as pool:
        load = pool.submit(loaded.load, *IMAGES, "--searches", 30, "--publishes", 5, "--duration", 6)
        events = loaded.cluster("churn", "--percent-an-hour", 20_000, "--abrupt", abrupt, "--duration", 3, "--seed", 3)
    assert events.count(event) == 1
    assert load.result()["search"]["complete"] > 0
    assert len(loaded.peers) == 5 and loaded.peers[-1].name == "peer5"
    loaded.settle()
    assert_all_images_are_there(loaded)


def test_down_spares_a_process_that_took_a_peers_id():
    with running_network(3) as network, subprocess.Popen(["sleep", "600"]) as stranger:
        try:
            network.peers[0].kill()
            path = network.folder / "cluster.json"
            file = json.loads(path.read_text())
            file["peers"][0]["pid"] = stranger.pid
            path.write_text(json.dumps(file))
            assert network.cluster("down") == "Stopped 2 peers.\n"
            assert stranger.poll() is None
        finally:
            stranger.kill()


def test_labels_are_dealt_out_and_the_file_is_private():
    with running_network(6, cluster_options=["--machines", 3, "--regions", 2]) as network:
        labels = [(peer.status()["machine"], peer.status()["region"]) for peer in network.peers]
        assert labels == [("m0", "r0"), ("m1", "r1"), ("m2", "r0")] * 2
        assert (network.folder / "cluster.json").stat().st_mode & 0o077 == 0


def free_ports(count):
    """The first of `count` ports in a row that nothing uses."""
    for base in range(first_port(), 32_000, count):
        try:
            for port in range(base, base + count):
                for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                    with socket.socket(type=kind) as probe:
                        probe.bind(("127.0.0.1", port))
        except OSError:
            continue
        return base
    raise AssertionError("no free ports")


def test_machines_found_one_network_from_a_list_of_hosts(tmp_path):
    base = free_ports(12)
    (tmp_path / "hosts").write_text("".join(f"127.0.0.1:{base + 4 * i} east  # machine {i}\n" for i in range(3)))
    (tmp_path / "secret").write_text(os.urandom(16).hex())
    machines = [Network(tmp_path / f"machine{i}") for i in range(3)]
    shared = ("--peers", 2, "--hosts", tmp_path / "hosts", "--secret-file", tmp_path / "secret")
    try:
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda i: machines[i].cluster("up", *shared, "--host-index", i), range(3)))
        reports = [tmp_path / f"report{i}.json" for i in range(3)]
        for i, machine in enumerate(machines):
            machine.load("preload", *IMAGES, "--shard", f"{i}/3", "--out", reports[i])
        merged = json.loads(mosaic("load", "merge", *reports, "--json").stdout)
        assert (merged["publish"]["complete"], merged["peers"]["measured"]) == (60, 6)
        assert_all_images_are_there(machines[2])
        peer = machines[1].peers[0]
        assert peer.ask("audit", peer.ask("list")["listings"][0]["id"])["min_machines"] == 3
    finally:
        for machine in machines:
            mosaic("cluster", "down", "--dir", machine.folder, check=False)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["up", "--peers", 2], "3 or more"),
        (["up"], "needs --peers"),
        (["up", "--peers", 3, "--ports-from", first_port(), "--", "--no-such-option"], "--no-such-option"),
        (["add"], "first run `mosaic cluster up`"),
        (["down"], "there is no cluster"),
    ],
)
def test_mistakes_are_named_and_leave_no_cluster(tmp_path, arguments, message):
    done = mosaic("cluster", arguments[0], "--dir", tmp_path, *arguments[1:], check=False)
    assert done.returncode == 1
    assert message in done.stderr
    assert not (tmp_path / "cluster.json").exists()


@pytest.mark.parametrize(
    ("region", "secret", "message"),
    [
        ("us-east", "incomprehensibilities are many", "secret must hold one word"),
        ("us east", "incomprehensibilities", '"east" follows the region'),
    ],
)
def test_several_words_are_refused_and_not_cut_to_the_first(tmp_path, region, secret, message):
    (tmp_path / "hosts").write_text(f"127.0.0.1:{free_ports(6)} {region}\n")
    (tmp_path / "secret").write_text(f"{secret}\n")
    files = ("--hosts", tmp_path / "hosts", "--secret-file", tmp_path / "secret")
    done = mosaic("cluster", "up", "--dir", tmp_path / "machine", "--peers", 3, *files, check=False)
    mosaic("cluster", "down", "--dir", tmp_path / "machine", check=False)
    assert done.returncode == 1
    assert message in done.stderr


def test_up_does_not_take_another_clusters_peers_for_its_own(tmp_path):
    with running_network(3) as running:
        shutil.copytree(running.folder, tmp_path / "copy", ignore=lambda _, names: [n for n in names if "peer" in n])
        done = mosaic("cluster", "up", "--dir", tmp_path / "copy", check=False)
    assert done.returncode == 1 and "another program answers" in done.stderr


def test_options_that_no_peer_takes_are_not_saved(tmp_path):
    (tmp_path / "typo.conf").write_text("max-dsik = 1GB\n")
    named_for = {
        ("--bogus",): "--bogus",
        ("--machine", "a"): "--machine",
        ("--token-file", tmp_path / "token"): "--token-file",
        ("--advertise", "nonsense"): "--advertise",
        ("--config", tmp_path / "typo.conf"): "max-dsik",
    }
    with running_network(3) as running:
        saved = (running.folder / "cluster.json").read_text()
        for options, cause in named_for.items():
            done = mosaic("cluster", "up", "--dir", running.folder, "--", *options, check=False)
            assert done.returncode == 1 and cause in done.stderr, options
            assert (running.folder / "cluster.json").read_text() == saved


@pytest.mark.parametrize("options", [("--config", "../peer.conf"), ("--config=../peer.conf",)])
def test_a_cluster_with_a_config_file_restarts_from_another_folder(tmp_path, monkeypatch, options):
    (tmp_path / "peer.conf").write_text("no-adapt = true\n")
    with running_network(3) as running:
        (tmp_path / "work").mkdir()
        monkeypatch.chdir(tmp_path / "work")
        running.cluster("up", "--", *options)
        running.cluster("down")
        monkeypatch.chdir(running.folder)
        (tmp_path / "work").rmdir()
        assert mosaic("cluster", "up", "--dir", running.folder, check=False).returncode == 0


@pytest.mark.parametrize("is_emptied", [False, True])
def test_the_first_host_founds_no_second_network_when_its_command_is_given_again(tmp_path, is_emptied):
    base = free_ports(18)
    (tmp_path / "hosts").write_text("".join(f"127.0.0.1:{base + 6 * i}\n" for i in range(3)))
    (tmp_path / "secret").write_text(os.urandom(16).hex())
    first, *others = machines = [Network(tmp_path / f"machine{i}") for i in range(3)]
    shared = ("--peers", 3, "--founding-peers", 3, "--hosts", tmp_path / "hosts", "--secret-file", tmp_path / "secret")
    try:
        for i, machine in enumerate(machines):
            machine.cluster("up", *shared, "--host-index", i)
        saved = others[0].peers[0].request("POST", "/v1/images", os.urandom(1280), "application/x-descriptors").json()
        for peer in first.peers:
            peer.run("leave")
        first.cluster("down")
        if is_emptied:
            shutil.rmtree(first.folder)
        done = mosaic("cluster", "up", "--dir", first.folder, *shared, "--host-index", 0, check=False)
        if is_emptied:
            assert first.peers[0].request("GET", f"/v1/images/{saved['id']}").status == 200
        else:
            assert "has left" in done.stderr
    finally:
        for machine in machines:
            mosaic("cluster", "down", "--dir", machine.folder, check=False)


def test_a_taken_port_is_named(tmp_path):
    base = free_ports(6)
    with socket.create_server(("127.0.0.1", base + 3)):
        done = mosaic("cluster", "up", "--dir", tmp_path, "--peers", 3, "--base-port", base, check=False)
    assert done.returncode == 1
    assert f"{base + 3} is in use" in done.stderr
