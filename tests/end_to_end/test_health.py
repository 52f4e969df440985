"""What operators are told when peers die, fill up, slow down or are cut off."""

import json
import os
import re
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import pytest

from local_network import PROGRAM, REPOSITORY, Peer, mosaic, running_network, wait_for

EXIT_CODES = {"healthy": 0, "degraded": 2, "unavailable": 3}


def await_health(peers, **expected):
    """Returns the health at the last of the peers."""
    seen = {}

    def agrees(peer):
        seen.update(peer.status()["health"], at=peer.name)
        return expected.items() <= seen.items()

    try:
        wait_for(lambda: all(map(agrees, peers)), expected, 60)
    except TimeoutError as error:
        pytest.fail(f"{error}: {seen}")
    return seen


def assert_told_everywhere(network, peer, state, words):
    command = peer.run("status", check=False)
    assert command.returncode == EXIT_CODES[state]
    assert re.match(rf"health +{state}\n", command.stdout) and words in command.stdout
    metrics = peer.request("GET", "/metrics").body.decode()
    assert re.findall(r'mosaic_health\{state="(\w+)"\} 1', metrics) == [state]
    log = network.folder / f"{peer.name}.log"
    wait_for(lambda: re.search(f"health: {state}.*{re.escape(words)}", log.read_text()), "the log to tell", 30)


@pytest.fixture
def join():
    """Starts a peer with options of its own."""
    with ExitStack() as stack:

        def start(network, name, *options):
            data, first = network.folder / name, network.peers[0]
            token, log = data.with_suffix(".token"), data.with_suffix(".log")
            token.write_text(first.token)
            command = [PROGRAM, "peer", "--data", data, "--join", first.ask("invite")["invite"], "--machine", name]
            command += ["--token-file", token, "--listen", "127.0.0.1:0", "--http", "127.0.0.1:0", *options]
            process = stack.enter_context(subprocess.Popen(command, stderr=stack.enter_context(log.open("w"))))
            stack.callback(process.kill)
            started = re.compile(r"peer at (\S+) \(UDP\), web page at (\S+),")
            wait_for(lambda: started.search(log.read_text()), f"{name} to start")
            address, url = started.search(log.read_text()).groups()
            return Peer(name, process.pid, url, address, data, command, first.token)

        yield start


def publish(peer, descriptors, query=""):
    return peer.request("POST", f"/v1/images?{query}", descriptors.tobytes(), "application/x-descriptors").status


@contextmanager
def paused(peers):
    try:
        for peer in peers:
            os.kill(peer.pid, signal.SIGSTOP)
        yield
    finally:
        for peer in peers:
            os.kill(peer.pid, signal.SIGCONT)


def test_a_network_without_its_quorum_is_unavailable(join, new_descriptors):
    with running_network(6) as network:
        holders = network.peers
        client = join(network, "client", "--client-only")
        await_health([*holders, client], state="healthy", reasons=[], copies=4)
        assert_told_everywhere(network, client, "healthy", "")
        for peer in holders[2:]:
            peer.kill()

        gone = sorted(peer.address for peer in holders[2:])
        health = await_health([*holders[:2], client], state="unavailable", gone=gone)
        assert health["copies"] <= 2 and "recover" not in str(health)
        assert publish(client, new_descriptors(), "deadline_ms=3000") == 503
        assert_told_everywhere(network, holders[0], "unavailable", gone[0])
        words = holders[0].request("GET", "/v1/words?deadline_ms=500").json()
        assert not {holder for word in words["largest"] for holder in word["holders"]} & set(gone)

        network.cluster("up")
        await_health([*holders, client], state="healthy", copies=4)


def test_a_lost_peer_is_missed_but_one_that_left_is_not(join, new_descriptors):
    with running_network(4) as network:
        *others, last = network.peers
        others.append(join(network, "client", "--client-only"))
        await_health(others, state="healthy")
        last.kill()
        health = await_health(others, state="degraded", copies=3, gone=[last.address])
        assert health["reasons"][0] == f"The peer at {last.address} is gone. Start it again, or add peers instead."
        assert publish(others[0], new_descriptors()) == 200
        assert_told_everywhere(network, others[-1], "degraded", last.address)

        network.cluster("up")
        await_health(network.peers, state="healthy", copies=4)
        last.run("leave")
        await_health(others, state="healthy", copies=3)


def test_full_peers_are_named_with_what_helps(join, new_descriptors):
    with running_network(3) as network:
        full = join(network, "small", "--max-disk", "1MiB")
        client = join(network, "client", "--client-only")
        network.load("preload", "--images", 100)
        health = await_health([*network.peers, client], state="degraded", full=[full.address], gone=[], copies=3)
        assert "raise --max-disk" in health["reasons"][0] and "recover" not in str(health)
        assert publish(client, new_descriptors()) == 200

        network.peers[0].kill()
        await_health(
            [network.peers[1], client], state="unavailable", full=[full.address], gone=[network.peers[0].address]
        )
        assert publish(client, new_descriptors(), "deadline_ms=3000") == 503


def test_a_slow_peer_is_named(join, new_descriptors):
    with running_network(3) as network:
        others = [*network.peers, join(network, "client", "--client-only")]
        slow = join(network, "lossy", "--impair-loss", "30")
        health = await_health(others, state="degraded", slow=[slow.address])
        assert any(reason.startswith(f"The peer at {slow.address} is slow.") for reason in health["reasons"])
        assert publish(others[0], new_descriptors()) == 200


def test_a_peer_that_is_cut_off_says_so(join):
    with running_network(3) as network:
        client = join(network, "client", "--client-only")
        await_health([*network.peers, client], state="healthy", copies=3)
        with paused(network.peers[1:3]):
            await_health([network.peers[0], client], state="unavailable")
            with paused(network.peers[:1]):
                assert "is cut off" in await_health([client], state="unavailable", copies=None)["reasons"][0]
        await_health([*network.peers, client], state="healthy", copies=3)


def test_a_peer_that_turns_searches_away_says_so(network, join, new_descriptors):
    # On so thin a line it runs one search at a time.
    client = join(network, "thin", "--client-only", "--max-upload", "32KiB")
    await_health([client], state="healthy")
    body = new_descriptors().tobytes()

    def search(_):
        return client.request("POST", "/v1/search", body, "application/x-descriptors").status

    with ThreadPoolExecutor(16) as pool:
        assert list(pool.map(search, range(200))).count(503) > 100
    assert "answers most searches busy" in await_health([client], state="unavailable")["reasons"][0]
    await_health([client], state="healthy")


def test_the_version_names_the_sources_without_their_history(network, tmp_path):
    subprocess.run(["cp", "-r", "src", "cmake", "CMakeLists.txt", tmp_path], cwd=REPOSITORY, check=True)

    def digest():
        return subprocess.check_output(["cmake", "-P", tmp_path / "cmake/source_digest.cmake"], text=True).strip()

    version = json.loads(network.peers[0].run("status", "--json", check=False).stdout)["version"]
    assert version == mosaic("--version").stdout.strip() and version.endswith("+" + digest())
    (tmp_path / "src/main.cpp").write_text("")
    assert not version.endswith(digest())


def test_requests_are_timed_and_the_alert_rules_name_real_metrics(network, new_descriptors):
    peer = network.peers[3]
    for body in (new_descriptors().tobytes(), new_descriptors().tobytes(), b"odd"):
        peer.request("POST", "/v1/search", body, "application/x-descriptors")
    text = peer.request("GET", "/metrics").body.decode()
    samples = {name: float(value) for name, value in re.findall(r"^([^#\n].*) (\S+)$", text, re.MULTILINE)}
    search = 'method="POST",route="/v1/search"'
    assert [samples[f'mosaic_http_requests_total{{{search},code="{code}"}}'] for code in (200, 400)] == [2, 1]
    buckets = [value for name, value in samples.items() if f"_bucket{{{search}" in name]
    assert buckets == sorted(buckets) and buckets[-1] == 3
    assert samples[f"mosaic_http_request_duration_seconds_count{{{search}}}"] == 3
    assert 0 < samples[f"mosaic_http_request_duration_seconds_sum{{{search}}}"] < 30

    named = set(re.findall(r"\bmosaic_\w+", (REPOSITORY / "packaging/alerts.yml").read_text()))
    assert named and named <= {name.split("{")[0] for name in samples}
