"""Bad lines and bad disks for the peers of a test."""

import random
import subprocess
import time
from contextlib import ExitStack, contextmanager

from promises.disks import Disk
from promises.hosts import Namespaces

from .timing import meanwhile


def shell(line):
    subprocess.run(line, shell=True, check=True)


def drop(sender, receiver, condition=""):
    """Loses the datagrams from one peer on loopback to another that meet this condition of nftables."""
    rules = f"""
        add table ip cut
        add chain ip cut input {{ type filter hook input priority 0; }}
        add rule ip cut input udp sport {sender.port} udp dport {receiver.port} {condition} drop
    """
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def cut(one, other, condition=""):
    drop(one, other, condition)
    drop(other, one, condition)


def heal():
    shell("nft flush ruleset")


def on_own_lines(peers):
    """Puts peers that have not started yet into a network namespace each, numbered as they are."""
    hosts = Namespaces(len(peers))
    for machine, peer in enumerate(peers):
        peer.host = peer.http_host = hosts.host(machine)
        peer.launcher = hosts.launcher(machine)
    return hosts


def on_own_disks(peers):
    """Gives a `disk` to each of these peers, which have not started yet."""
    for peer in peers:
        peer.disk = Disk(peer.site.folder / f"{peer}-disk")
        peer.site.callback(shell, f"umount --lazy {peer.disk.folder}")
        peer.data = peer.disk.folder / "data"
    return peers


@contextmanager
def slow_disks(peers, seconds, open_for):
    """Each of their disks takes writes once in so many seconds."""

    def stall(disk):
        with disk.stalled():
            time.sleep(seconds)

    with ExitStack() as stack:
        for peer in peers:
            time.sleep(random.random() / len(peers))
            stack.enter_context(meanwhile(lambda disk=peer.disk: stall(disk), open_for))
        yield
