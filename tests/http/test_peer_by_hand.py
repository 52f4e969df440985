"""`mosaic init`, `peer` and `key`, without `mosaic cluster`."""

import base64
import contextlib
import http.client
import json
import os
import shutil
import socket
import subprocess
from pathlib import Path

import pytest

from demo import wallpapers
from local_network import PROGRAM, Peer, first_port, mosaic, wait_for

needs_mounts = pytest.mark.skipif(
    os.geteuid() != 0 or subprocess.run(["unshare", "--mount", "true"]).returncode != 0, reason="needs to mount"
)


def free_port_pairs():
    for port in range(first_port() + 200, 32_000, 2):
        with socket.socket(type=socket.SOCK_DGRAM) as udp, socket.socket() as tcp:
            try:
                udp.bind(("127.0.0.1", port))
                tcp.bind(("127.0.0.1", port + 1))
            except OSError:
                continue
        yield port


class Operator:
    def __init__(self, folder):
        self.folder = folder
        self.free_ports = free_port_pairs()
        self.ports = {}
        self.processes = {}

    def place(self, name):
        if name not in self.ports:
            self.ports[name] = next(self.free_ports)
        return ["--data", str(self.folder / name), "--listen", f"127.0.0.1:{self.ports[name]}"]

    def init(self, name):
        return mosaic("init", *self.place(name)).stdout.strip()

    def start(self, name, *options, launcher=()):
        command = [*launcher, PROGRAM, "peer", *self.place(name), *map(str, options)]
        process = self.processes[name] = subprocess.Popen(command)

        def listening():
            assert process.poll() is None
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", self.ports[name] + 1)) == 0

        wait_for(listening, f"{name} to listen")
        token = (self.folder / "mosaic/token").read_text().strip()
        url, address = f"http://127.0.0.1:{self.ports[name] + 1}", f"127.0.0.1:{self.ports[name]}"
        return Peer(name, process.pid, url, address, self.folder / name, [], token)

    def stop(self, name):
        process = self.processes.pop(name)
        process.terminate()
        return process.wait()

    def found(self):
        invite = self.init("a")
        peers = [self.start("a"), self.start("b", "--join", invite), self.start("c", "--join", invite)]
        wait_until_ready(*peers)
        return invite, peers


def wait_until_ready(*peers):
    wait_for(lambda: all(peer.status()["ready"] for peer in peers), "the peers to be ready")


def refusal(*arguments):
    done = mosaic(*arguments, check=False)
    assert done.returncode != 0
    return done.stderr


@pytest.fixture
def operator(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))
    started = Operator(tmp_path)
    monkeypatch.setenv("MOSAIC_PEER", f"http://127.0.0.1:{next(started.free_ports) + 1}")
    yield started
    for process in started.processes.values():
        process.kill()
        process.wait()


def test_a_network_is_founded_once_and_resumes_without_its_invite(operator, descriptors, tmp_path):
    invite, peers = operator.found()
    image_id = peers[1].request("POST", "/v1/images", descriptors.tobytes(), "application/x-descriptors").json()["id"]
    for secret in ["mosaic/token", "mosaic/publisher.key", "b/membership.json"]:
        assert (tmp_path / secret).stat().st_mode & 0o077 == 0

    assert [operator.stop(name) for name in "abc"] == [0, 0, 0]
    assert "already belongs" in refusal("init", *operator.place("a"))
    assert "another network" in refusal("peer", *operator.place("a"), "--join", operator.init("other"))
    assert "mistyped" in refusal("peer", *operator.place("d"), "--join", invite[:-4])
    assert "--join" in refusal("peer", *operator.place("d"))
    peers = [operator.start(name) for name in "abc"]
    wait_until_ready(*peers)
    assert peers[2].request("GET", f"/v1/images/{image_id}").status == 200


def test_the_right_to_found_is_used_up_expires_and_can_be_renewed(operator, tmp_path):
    invite = operator.init("a")
    operator.init("old")
    assert operator.start("a").status()["state"].startswith("founding")
    operator.stop("a")
    peer = operator.start("a")
    assert peer.status()["state"].startswith("looking")
    assert peer.request("GET", "/v1/listings").json()["error"] == "busy"
    operator.stop("a")

    membership = json.loads((tmp_path / "old/membership.json").read_text())
    membership["right_to_found"]["granted"] -= 11 * 60
    del membership["checksum"]
    (tmp_path / "old/membership.json").write_text(json.dumps(membership, separators=(",", ":")))
    assert operator.start("old").status()["state"].startswith("looking")
    operator.stop("old")

    assert operator.found()[0] == invite


def test_a_folder_brings_no_key_from_an_abandoned_founding_into_the_next(operator, tmp_path):
    abandoned = operator.init("old")
    secret = base64.urlsafe_b64decode(abandoned.removeprefix("mosaic1-") + "==")[4:36]

    def has_that_key(name):
        orders = tmp_path / name / "orders"
        return orders.exists() and secret in orders.read_bytes()

    operator.start("old")
    operator.start("b", "--join", abandoned)
    wait_for(lambda: has_that_key("b"), "the key to be saved")
    assert [operator.stop(name) for name in ("old", "b")] == [0, 0]

    invite = operator.init("a")
    returned = operator.start("b", "--join", invite)
    assert not has_that_key("b")
    wait_until_ready(operator.start("a"), returned, operator.start("c", "--join", invite))
    assert not any(map(has_that_key, "abc"))


def test_a_client_from_a_config_file_holds_nothing_and_has_its_own_key(operator, descriptors, tmp_path):
    invite, peers = operator.found()
    key = tmp_path / "own.key"
    config = tmp_path / "peer.conf"
    config.write_text(f'join = {invite}\nclient-only = true\nregion = home\nmachine = x\npublisher-key = "{key}"\n')
    client = operator.start("d", "--config", config, "--machine", "laptop", "--max-disk", "50MB")
    wait_until_ready(client)
    image_id = client.request("POST", "/v1/images", descriptors.tobytes(), "application/x-descriptors").json()["id"]

    status = client.status()
    assert (status["peers"], status["stored"]["postings"]) == (3, 0)
    assert 25e6 < status["stored"]["room_bytes"] < 50e6
    assert (status["region"], status["machine"]) == ("home", "laptop")
    assert peers[0].request("DELETE", f"/v1/images/{image_id}").json() == {
        "saved": True,
        "removed": 0,
        "other_listings": 1,
    }

    mosaic("key", "export", tmp_path / "copy.key", "--publisher-key", key)
    assert "--force" in refusal("key", "import", tmp_path / "copy.key")
    mosaic("key", "import", tmp_path / "copy.key", "--force")
    assert mosaic("key", "show").stdout.strip() == status["publisher"]

    assert "negative" in refusal("peer", "--config", config, "--max-disk", "-5")
    for text, cause in (
        ("max-dsik = 1GB\n", "max-dsik"),
        ("\ufeff# Saved on Windows\r\nregion = a\r\nmachine = m\r\nregion = b\r\n", "'region' is given twice"),
        ('machine = "attic#2"\n', "begins a comment"),
        ("rejoin = true\n", "not an option that a file can give"),
    ):
        config.write_text(text)
        assert cause in refusal("peer", "--config", config)


def test_a_token_is_one_word_and_is_never_cut(operator, tmp_path):
    operator.init("a")
    token = tmp_path / "mosaic/token"
    token.parent.mkdir(exist_ok=True)
    for text in ["open sesame\n", "open\nsesame\n"]:
        token.write_text(text)
        assert "must hold one word" in refusal("peer", *operator.place("a"))
    token.write_bytes(b" open-sesame \r\n\n")
    assert operator.start("a").request("POST", "/v1/invite").status == 200


@pytest.mark.parametrize(("sound", "damaged"), [(",", " "), ('"format":2', '"format":3'), ('"peers":3', '"peers":7')])
def test_a_damaged_membership_is_written_again_from_an_invite(operator, tmp_path, sound, damaged):
    invite = operator.init("a")
    file = tmp_path / "a/membership.json"
    file.write_text(file.read_text().replace(sound, damaged, 1))
    assert "is damaged" in refusal("peer", *operator.place("a"))
    operator.start("a", "--join", invite)
    assert json.loads(file.read_text())["format"] == 2


def test_a_membership_that_cannot_be_read_is_not_taken_for_damaged(operator, tmp_path):
    invite = operator.init("a")
    (tmp_path / "b/membership.json").mkdir(parents=True)
    assert "cannot read" in refusal("peer", *operator.place("b"), "--join", invite)


def test_a_quote_that_a_comment_cuts_short_is_refused(operator, tmp_path):
    operator.init("a")
    for quote in "'\"":
        # The second line ends a peer that lets the first pass.
        (tmp_path / "peer.conf").write_text(f"machine = {quote}a#b{quote}\nunknown = 1\n")
        assert "is not closed" in refusal("peer", *operator.place("a"), "--config", tmp_path / "peer.conf")


def test_advertise_is_undone_like_any_other_option(operator, tmp_path):
    operator.init("a")
    own, other, config = f"127.0.0.1:{operator.ports['a']}", f"127.0.0.9:{operator.ports['a']}", tmp_path / "peer.conf"

    def address(*options):
        found = operator.start("a", *options).status()["address"]
        operator.stop("a")
        return found

    config.write_text(f"advertise = {other}\n")
    assert address("--config", config) == address() == other
    config.write_text("region = north\n")
    assert address("--config", config) == own
    assert address("--advertise", other) == address("--config", config) == other
    assert address("--reset-options") == address() == own


def test_status_explains_an_address_that_others_cannot_reach(operator):
    invite, peers = operator.found()
    with socket.socket(type=socket.SOCK_DGRAM) as silent:
        silent.bind(("127.0.0.1", next(operator.free_ports)))
        wrong = f"127.0.0.1:{silent.getsockname()[1]}"
        hidden = operator.start("d", "--join", invite, "--advertise", wrong)
        wait_for(lambda: hidden.status()["reachability"]["reachable"] is False, "the check to fail")
    assert wrong in hidden.status()["reachability"]["explanation"]
    assert peers[0].status()["peers"] == 3
    wait_for(lambda: peers[0].status()["reachability"]["reachable"], "a sound address to pass")


def test_a_peer_exits_after_leaving_but_three_must_stay(operator):
    invite, peers = operator.found()
    assert peers[0].request("POST", "/v1/leave").json()["error"] == "forbidden"
    wait_until_ready(operator.start("d", "--join", invite))
    wait_for(lambda: peers[0].status()["peers"] == 4, "the fourth peer to be known")
    assert peers[0].request("POST", "/v1/leave").json() == {"left": True}
    assert operator.processes["a"].wait(60) == 0


def test_a_peer_that_leaves_answers_the_requests_that_it_has_taken(operator, tmp_path):
    invite, peers = operator.found()
    wait_until_ready(operator.start("d", "--join", invite))
    wait_for(lambda: peers[0].status()["peers"] == 4, "the fourth peer to be known")
    subprocess.run(["vips", "gaussnoise", tmp_path / "noise.jpg", "3000", "3000"], check=True)
    searches = [http.client.HTTPConnection(peers[0].url.removeprefix("http://"), timeout=120) for _ in range(12)]
    for search in searches:
        search.request("POST", "/v1/search", (tmp_path / "noise.jpg").read_bytes())
    assert peers[0].request("POST", "/v1/leave").json() == {"left": True}
    assert operator.processes["a"].wait(60) == 0
    for search in searches:
        assert search.getresponse().status in (200, 422, 503)
        search.close()


def test_a_peer_that_has_left_stays_out_until_it_is_told_to_rejoin(operator):
    invite, peers = operator.found()
    leaver = operator.start("d", "--join", invite)
    wait_until_ready(leaver)
    wait_for(lambda: leaver.status()["peers"] == 4, "the fourth peer to be known")
    leaver.run("leave")
    assert operator.processes["d"].wait(60) == 0
    for options in ([], ["--join", invite]):
        again = mosaic("peer", *operator.place("d"), *options, check=False)
        assert again.returncode == 3 and "--rejoin" in again.stderr
    wait_until_ready(operator.start("d", "--rejoin"))
    operator.stop("d")
    operator.start("d")


def test_a_restart_keeps_the_options_and_the_latest_word_wins(operator, tmp_path, monkeypatch):
    invite, peers = operator.found()
    config = tmp_path / "peer.conf"

    def restart(*options):
        operator.stop("a")
        status = operator.start("a", *options).status()
        return status["machine"], status["region"], status["stored"]["room_bytes"] < 50e6

    default = peers[0].status()["machine"]
    assert restart("--machine", "attic", "--max-disk", "50MB", "--no-thumbnails") == ("attic", "", True)
    assert restart() == ("attic", "", True)
    wait_until_ready(*peers)
    picture = peers[0].request("POST", "/v1/images", wallpapers()[0].read_bytes(), "image/jpeg").json()["id"]
    assert peers[0].request("GET", f"/v1/images/{picture}/thumbnail").status == 404

    config.write_text("machine = cellar\nregion = north\njoin = mistyped\n")
    monkeypatch.setenv("MOSAIC_INVITE", invite)
    assert restart("--config", config) == ("cellar", "north", True)
    monkeypatch.setenv("MOSAIC_INVITE", "mistyped")
    assert restart("--config", config, "--machine", "shed", "--join", invite) == ("shed", "north", True)
    monkeypatch.delenv("MOSAIC_INVITE")
    assert restart() == ("shed", "north", True)
    config.write_text("max-disk = 1GB\n")
    assert restart("--config", config) == ("shed", "", False)
    assert restart("--reset-options") == restart() == (default, "", False)


def test_a_lost_or_swapped_publisher_key_stops_the_start(operator, tmp_path):
    operator.init("a")
    key = tmp_path / "mosaic/publisher.key"

    def publisher(*options):
        peer = operator.start("a", *options)
        found = peer.status()["publisher"]
        operator.stop("a")
        return found

    first = publisher()
    mosaic("key", "export", tmp_path / "first.key")
    key.unlink()
    assert "is missing" in refusal("peer", *operator.place("a"))
    assert "is missing" in refusal("peer", *operator.place("a"), "--publisher-key", tmp_path / "typo.key")
    assert not key.exists() and not (tmp_path / "typo.key").exists()
    key.write_text("ab" * 32)
    assert "holds another key" in refusal("peer", *operator.place("a"))
    key.unlink()
    mosaic("key", "import", tmp_path / "first.key")
    assert publisher() == first

    key.unlink()
    second = publisher("--new-publisher")
    assert second != first and publisher() == second
    mosaic("key", "import", tmp_path / "first.key", "--force")
    assert publisher() == first
    assert mosaic("key", "show", "--publisher-key", f"{key}.{second[:16]}").stdout.strip() == second


def test_a_missing_key_is_noticed_though_the_data_folder_is_new(operator, tmp_path):
    operator.init("a")
    operator.start("a")
    operator.stop("a")
    key = tmp_path / "mosaic/publisher.key"
    key.unlink()
    operator.init("b")
    assert "is missing" in refusal("peer", *operator.place("b"))
    assert not key.exists()
    operator.start("b", "--new-publisher")
    assert key.exists()


def test_the_key_commands_take_the_peers_key_or_refuse(operator, tmp_path):
    operator.init("a")
    peer = operator.start("a", "--publisher-key", tmp_path / "own.key")
    (tmp_path / "mosaic/publisher.key").write_text("ab" * 32)
    (tmp_path / "other.key").write_text("cd" * 32)
    for command in (["show"], ["export", tmp_path / "copy.key"], ["import", tmp_path / "other.key", "--force"]):
        assert "--data DIR" in refusal("key", *command, "--peer", peer.url)
    mosaic("key", "export", tmp_path / "copy.key", "--data", peer.data)
    assert (tmp_path / "copy.key").read_text() == (tmp_path / "own.key").read_text()


@needs_mounts
def test_the_key_commands_find_the_services_key(operator, tmp_path):
    (tmp_path / "other.key").write_text("cd" * 32)
    script = f"""
        mount -t tmpfs none /etc; mount -t tmpfs none /var/lib; mkdir /etc/mosaic /var/lib/mosaic
        touch /etc/mosaic/peer.conf; echo {"ab" * 32} > /var/lib/mosaic/publisher.key; chown -R 61234 /var/lib/mosaic
        {PROGRAM} key export copy.key >&2; {PROGRAM} key import other.key --force >&2
        cat copy.key /var/lib/mosaic/publisher.key; stat -c %u /var/lib/mosaic/publisher.key"""
    printed = subprocess.check_output(["unshare", "--mount", "sh", "-ec", script], cwd=tmp_path, text=True)
    assert printed.split() == ["ab" * 32, "cd" * 32, "61234"]


@needs_mounts
def test_a_peer_restarts_and_leaves_on_a_full_disk(operator, descriptors, tmp_path):
    invite, peers = operator.found()
    (tmp_path / "d").mkdir()
    mounting = ["unshare", "--mount", "sh", "-c", "mount -t tmpfs -o size=600m none d && echo && exec cat"]
    with subprocess.Popen(mounting, cwd=tmp_path, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as mount:
        mount.stdout.readline()
        within = ["nsenter", "--mount", "--target", str(mount.pid)]
        disk = Path(f"/proc/{mount.pid}/root{tmp_path}/d")

        def resize(size):
            subprocess.run([*within, "mount", "-o", f"remount,size={size}", tmp_path / "d"], check=True)

        wait_until_ready(operator.start("d", "--join", invite, launcher=within))
        image = peers[0].request("POST", "/v1/images", descriptors.tobytes(), "application/x-descriptors").json()["id"]
        operator.stop("d")
        resize(shutil.disk_usage(disk).used)
        assert shutil.disk_usage(disk).free == 0

        for options in ([], ["--region", "new"]):
            peer = operator.start("d", *options, launcher=within)
            wait_for(lambda: peer.request("GET", f"/v1/images/{image}").status == 200, "an answer")  # noqa: B023
            if not options:
                assert operator.stop("d") == 0
        resize("600m")
        wait_for(lambda: '"new"' in (disk / "membership.json").read_text(), "the option to be saved")
        with contextlib.suppress(OSError), (disk / "ballast").open("wb", buffering=0) as ballast:
            resize(shutil.disk_usage(disk).used + (4 << 20))
            while True:
                ballast.write(bytes(4096))
        peer.run("leave")
        assert operator.processes["d"].wait(60) == 0
        assert (disk / "left").exists()


def test_connections_leave_the_store_some_files_under_a_low_limit(operator):
    operator.init("a")
    peer = operator.start("a", launcher=["prlimit", "--nofile=512"])
    with contextlib.ExitStack() as stack:
        address = ("127.0.0.1", operator.ports["a"] + 1)
        connections = [stack.enter_context(socket.create_connection(address, timeout=60)) for _ in range(512)]
        assert connections[300].recv(12) == b"HTTP/1.1 503"
        assert len(list(Path(f"/proc/{peer.pid}/fd").iterdir())) < 400
