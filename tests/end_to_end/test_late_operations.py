"""Orders, imports and other operations that a proxy passes on after their command has failed."""

from pathlib import Path

import pytest
from proxy import proxying

from local_network import mosaic


@pytest.mark.parametrize(
    ("command", "target"),
    [
        (f"block --image {'a' * 32} --reason test --steward-key KEY", "/v1/orders"),
        ("leave", "/v1/leave"),
        ("recover --accept-data-loss", "/v1/recover"),
        ("upgrade --now", "/v1/upgrade"),
        ("words --import words", "/v1/vocabulary"),
    ],
)
def test_an_operation_does_not_begin_after_its_command_has_failed(network, tmp_path, monkeypatch, command, target):
    monkeypatch.chdir(tmp_path)
    peer, held = network.peers[0], []
    peer.run("words", "--export", Path("words"))

    def answer(request):
        if (request.method, request.target) != ("POST", target):
            return request.send_to(peer)
        held.append(request)
        return 504, b"<html>"

    with proxying(answer) as url:
        arguments = [network.folder / "steward.key" if word == "KEY" else word for word in command.split()]
        assert mosaic(*arguments, "--peer", url, token=peer.token, check=False).returncode == 1
    (request,) = held
    assert request.send_to(peer)[0] == 503
    # A peer could not compare it while ranges are down.
    assert "Mosaic-Try" not in request.headers
