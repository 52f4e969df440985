"""The token in the user's own file goes to this machine alone, from the commands and from Python."""

import sys
from contextlib import ExitStack

import pytest
from internet import Internet, is_possible

from local_network import PROGRAM, REPOSITORY, wait_for

pytestmark = pytest.mark.skipif(not is_possible(), reason="needs root and network namespaces")

# Prints whether each request brought the token.
LISTENER = """
import socket
with socket.create_server(("0.0.0.0", 7101)) as server:
    print("listening", flush=True)
    while True:
        with server.accept()[0] as connection:
            print(b"own-token" in connection.recv(9999), flush=True)
            connection.sendall(b"HTTP/1.1 200 OK\\r\\nContent-Length: 2\\r\\nConnection: close\\r\\n\\r\\n{}")
"""


@pytest.mark.parametrize("client", ["command", "python"])
def test_the_token_stays_on_a_machine_that_can_bind_any_address(tmp_path, client):
    with ExitStack() as stack:
        internet = Internet(stack, tmp_path)
        here, there = internet.server(), internet.server()
        here.run("dd status=none of=/proc/sys/net/ipv4/ip_nonlocal_bind", "1")
        here.run("ip address add 198.51.100.200/24 dev eth0")
        (here.folder / ".config/mosaic").mkdir(parents=True)
        (here.folder / ".config/mosaic/token").write_text("own-token")

        def heard(machine):
            return (machine.folder / "log").read_text().split()

        for machine in (here, there):
            machine.start(sys.executable, "-c", LISTENER)
        wait_for(lambda: heard(here) and heard(there), "the listeners")
        for host in ("127.0.0.1", "127.0.0.2", here.address, "198.51.100.200", there.address):
            url = f"http://{host}:7101"
            script = f"import mosaic_client; mosaic_client.Client('{url}').status()"
            python = [f"PYTHONPATH={REPOSITORY / 'python'}", sys.executable, "-B", "-c", script]
            here.start(*(python if client == "python" else [PROGRAM, "invite", "--peer", url])).wait()
        assert [word for word in heard(here) if word in ("True", "False")] == ["True"] * 4
        assert heard(there) == ["listening", "False"]
