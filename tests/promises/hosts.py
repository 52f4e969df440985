"""Where the peers of a run on one machine live: on loopback, or in network namespaces that can be cut apart."""

from __future__ import annotations

import os
import socket
import subprocess
from collections.abc import Collection, Iterable, Iterator
from contextlib import contextmanager

from local_network import first_port

# Runs a command where it sees no network and no process but its own, all of which end with it.
ISOLATE = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]


def can_isolate() -> bool:
    return os.geteuid() == 0 and subprocess.run([*ISOLATE, "true"]).returncode == 0


class Loopback:
    def __init__(self) -> None:
        self._next_port = first_port()

    def host(self, machine: int) -> str:
        return "127.0.0.1"

    def launcher(self, machine: int) -> list[str]:
        return []

    def take_port(self) -> int:
        """A port that is free for both UDP and TCP, so that one number serves a peer."""
        while True:
            self._next_port += 1
            with socket.socket(type=socket.SOCK_DGRAM) as udp, socket.socket() as tcp:
                try:
                    udp.bind(("127.0.0.1", self._next_port))
                    tcp.bind(("127.0.0.1", self._next_port))
                except OSError:
                    continue
            return self._next_port


def _run(command: str, text: str = "") -> None:
    subprocess.run(command.split(), input=text, text=True, check=True)


class Namespaces(Loopback):
    """One namespace for each machine, on a bridge. Requires that this process was started through ISOLATE."""

    def __init__(self, machines: int) -> None:
        super().__init__()
        self._machines = machines
        _run("mount -t tmpfs tmpfs /run")
        _run("ip link set lo up")
        _run("ip link add switch up type bridge")
        _run("ip address add 10.213.0.254/24 dev switch")
        for machine in range(machines):
            _run(f"ip netns add m{machine}")
            _run(f"ip link add v{machine} up master switch type veth peer name eth0 netns m{machine}")
            _run(f"ip -n m{machine} address add {self.host(machine)}/24 dev eth0")
            _run(f"ip -n m{machine} link set eth0 up gso_max_segs 1")  # Rules then meet each datagram of a burst.
            _run(f"ip -n m{machine} link set lo up")

    def host(self, machine: int) -> str:
        return f"10.213.0.{machine + 1}"

    def launcher(self, machine: int) -> list[str]:
        return ["nsenter", f"--net=/run/netns/m{machine}"]

    def deafen(self, machines: Collection[int], to: Collection[int]) -> None:
        """`machines` receive nothing from `to`. Clients still reach everyone."""
        self._drop(machines, f"ip saddr {{ {', '.join(map(self.host, to))} }}")

    def isolate(self, ports: Iterable[int]) -> None:
        """The peers at these ports hear only each other, and nobody else hears them. It replaces all other rules."""
        side = f"{{ {', '.join(map(str, [0, *ports]))} }}"
        crossing = (f"udp sport {side} udp dport != {side}", f"udp sport != {side} udp dport {side}")
        self._drop(range(self._machines), *crossing, first="flush ruleset")

    def lose_datagrams(self, percent: int) -> None:
        self._drop(range(self._machines), f"meta l4proto udp numgen random mod 100 < {percent}")

    @contextmanager
    def spoiled_line(self, machine: int, condition: str) -> Iterator[None]:
        """The datagrams to and from the machine are lost if they meet this condition of nftables."""
        self._drop([machine], f"iifname eth0 meta l4proto udp {condition}")
        others = set(range(self._machines)) - {machine}
        self._drop(others, f"ip saddr {self.host(machine)} meta l4proto udp {condition}")
        yield
        self.heal()

    def heal(self) -> None:
        for machine in range(self._machines):
            _run(f"ip netns exec m{machine} nft flush ruleset")

    @contextmanager
    def throttled(self, machines: Collection[int], kbit_per_s: int) -> Iterator[None]:
        """The datagrams that each of these sends queue for up to 400 ms, and are dropped beyond that.

        Answers to clients pass by. Linux silently ends a connection that finds its own queue full for some seconds.
        """
        commands = f"""
            qdisc add dev eth0 root handle 1: htb
            class add dev eth0 parent 1: classid 1:1 htb rate 1gbit quantum 1500
            qdisc add dev eth0 parent 1:1 tbf rate {kbit_per_s}kbit burst 16k latency 400ms
            filter add dev eth0 parent 1: protocol ip u32 match ip protocol {socket.IPPROTO_UDP} 0xff flowid 1:1
        """
        for machine in machines:
            _run(f"tc -n m{machine} -batch -", commands)
        yield
        for machine in machines:
            _run(f"tc -n m{machine} qdisc delete dev eth0 root")

    def _drop(self, machines: Collection[int], *packets: str, first: str = "") -> None:
        rules = f"""
            {first}
            add table ip cut
            add chain ip cut input {{ type filter hook input priority 0; }}
        """
        rules += "".join(f"add rule ip cut input {kind} drop\n" for kind in packets)
        for machine in machines:
            _run(f"ip netns exec m{machine} nft -f -", rules)
