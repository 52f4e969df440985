"""Peers beside a later release. The notices are made here from their description, which may never change."""

import base64
import ctypes
import ctypes.util
import os
import select
import socket
import struct
import subprocess
import threading
from contextlib import ExitStack

from local_network import running_network, wait_for

SODIUM = ctypes.CDLL(ctypes.util.find_library("sodium"))
NOTICE = struct.Struct("<I32s24s24s")
NONE = bytes(24)


class LaterRelease:
    """Takes some peers' addresses, and understands nothing but notices."""

    def __init__(self, stack, invite, addresses):
        secret = base64.urlsafe_b64decode(invite.removeprefix("mosaic1-") + "==")[4:36]
        self.key = ctypes.create_string_buffer(32)
        SODIUM.crypto_kdf_derive_from_key(self.key, ctypes.c_size_t(32), ctypes.c_uint64(0), b"versions", secret)
        self.challenge = os.urandom(24)
        self.proven = {}
        self.sockets = [stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in addresses]
        for own, address in zip(self.sockets, addresses, strict=True):
            own.bind(endpoint(address))
        stop = threading.Event()
        thread = threading.Thread(target=self.serve, args=[stop])
        thread.start()
        stack.callback(thread.join)
        stack.callback(stop.set)

    def send(self, own, to, challenge, echo):
        nonce, box = os.urandom(24), ctypes.create_string_buffer(16 + NOTICE.size)
        text = NOTICE.pack(1000, b"99.0.0", challenge, echo)
        SODIUM.crypto_secretbox_easy(box, text, ctypes.c_uint64(len(text)), nonce, self.key)
        own.sendto(b"\0" + nonce + box.raw, to)

    def serve(self, stop):
        text = ctypes.create_string_buffer(NOTICE.size)
        while not stop.is_set():
            for own in select.select(self.sockets, [], [], 0.1)[0]:
                datagram, source = own.recvfrom(2000)
                nonce, box = datagram[1:25], datagram[25:]
                if (datagram[0], len(datagram)) != (0, 125):
                    continue
                assert SODIUM.crypto_secretbox_open_easy(text, box, ctypes.c_uint64(len(box)), nonce, self.key) == 0
                _, release, challenge, echo = NOTICE.unpack(text.raw)
                if echo == self.challenge:
                    self.proven[source] = release.rstrip(b"\0").decode()
                if challenge != NONE:
                    self.send(own, source, self.challenge if echo == NONE else NONE, challenge)


def endpoint(address):
    host, port = address.split(":")
    return host, int(port)


def reasons(peer):
    return " ".join(peer.status()["health"]["reasons"])


def expect_no_other_advice(text):
    assert "99.0.0" in text and "upgrade this one" in text
    assert not any(word in text for word in ("firewall", "connection", "quorum", "recover", "forward"))


def test_peers_that_were_left_behind_name_the_version_and_refuse_to_recover():
    with running_network(5) as network, ExitStack() as stack:
        last, other, *upgraded = network.peers
        invite = last.ask("invite")["invite"]

        for peer in upgraded:
            peer.kill()
        later = LaterRelease(stack, invite, [peer.address for peer in upgraded])

        refusal = last.run("recover", "--accept-data-loss", check=False)
        assert refusal.returncode == 1 and "99.0.0" in refusal.stderr, refusal.stdout + refusal.stderr
        wait_for(lambda: last.status()["health"]["state"] == "unavailable", "the loss of the quorum")
        expect_no_other_advice(reasons(last))
        assert later.proven[endpoint(last.address)] == last.status()["version"]

        # It starts again with no peer of its own version left.
        other.kill()
        last.kill()
        LaterRelease(stack, invite, [other.address])
        stack.callback(stack.enter_context(subprocess.Popen(last.command)).kill)
        wait_for(lambda: last.run("status", check=False).returncode != 1, "the peer to listen")
        wait_for(lambda: last.status()["reachability"]["reachable"] is False, "its calls to fail")
        expect_no_other_advice(reasons(last))
        expect_no_other_advice(last.status()["reachability"]["explanation"])


def test_a_stray_peer_of_another_version_is_told_so_and_troubles_nobody(network):
    with ExitStack() as stack:
        peer = network.peers[0]
        later = LaterRelease(stack, peer.ask("invite")["invite"], ["127.0.0.1:0"])
        later.send(later.sockets[0], endpoint(peer.address), later.challenge, NONE)
        wait_for(lambda: later.proven, "an answer", 10)
        wait_for(lambda: "99.0.0" in peer.data.with_suffix(".log").read_text(), "the log to name it", 10)
        assert "99.0.0" not in reasons(peer)
