"""Partitions among peers on loopback, which touch no other traffic. They need root."""

import os
import subprocess
import sys
from collections.abc import Collection

MARK = "MOSAIC_HAS_OWN_NETWORK"


def enter_own_network() -> None:
    """Starts this program again in a new network namespace, and returns only there."""
    if MARK not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", *sys.orig_argv], os.environ | {MARK: "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def cut_off(udp_ports: Collection[int]) -> None:
    """From all the others. With no ports, it heals the network."""
    ports = "{" + ", ".join(map(str, udp_ports)) + "}"
    rules = ["add table ip cut", "add chain ip cut input { type filter hook input priority 0; }", "flush table ip cut"]
    if udp_ports:
        rules.append(f"add rule ip cut input udp sport {ports} udp dport != {ports} drop")
        rules.append(f"add rule ip cut input udp dport {ports} udp sport != {ports} drop")
    subprocess.run(["nft", "-f", "-"], input="\n".join(rules), text=True, check=True)
