"""A small Internet of network namespaces, with home routers. Nothing in it can reach this machine's own network."""

import json
import os
import re
import subprocess
import uuid
from contextlib import ExitStack
from pathlib import Path

from local_network import PROGRAM, wait_for

HOME_ADDRESS = "192.168.1.2"
# miniupnpd maps nothing unless it can report an address outside the reserved blocks. Peers never ask it for that.
REPORTED_ADDRESS = "11.0.0.1"


def is_possible():
    return os.geteuid() == 0 and subprocess.run(["unshare", "--net", "true"]).returncode == 0


class Machine:
    """With its own loopback and home folder, so that the commands' defaults apply."""

    def __init__(self, stack: ExitStack, folder: Path):
        self._stack = stack
        self.folder = folder
        self.token = None
        self.mapper = None
        folder.mkdir()
        self.pid = self._keep(["unshare", "--net", "sleep", "1h"]).pid
        own = Path("/proc/self/ns/net").readlink()
        wait_for(lambda: Path(f"/proc/{self.pid}/ns/net").readlink() != own, "a namespace")
        self.run("ip link set lo up")

    def _keep(self, command, **options):
        process = self._stack.enter_context(subprocess.Popen(command, **options))
        self._stack.callback(process.kill)
        return process

    def _inside(self, *command):
        environment = [f"PATH={os.environ['PATH']}:/usr/sbin", f"HOME={self.folder}"]
        environment += [f"MOSAIC_TOKEN={self.token}"] if self.token else []
        return ["nsenter", f"--net=/proc/{self.pid}/ns/net", "env", "-i", *environment, *map(str, command)]

    def run(self, command, text=""):
        subprocess.run(self._inside(*command.split()), input=text, text=True, check=True)

    def output(self, command):
        return subprocess.check_output(self._inside(*command.split()), text=True)

    def mosaic(self, *arguments):
        return subprocess.run(self._inside(PROGRAM, *arguments), capture_output=True, text=True)

    def ask(self, *arguments):
        done = self.mosaic(*arguments, "--json")
        assert done.returncode == 0, done.stdout + done.stderr
        return json.loads(done.stdout)

    def start(self, *command):
        with (self.folder / "log").open("a") as log:
            return self._keep(self._inside(*command), stdout=log, stderr=log)

    def start_peer(self, *options):
        self.peer = self.start(PROGRAM, "peer", "--data", self.folder / "data", "--machine", self.folder.name, *options)

    def status(self):
        """Empty until the peer listens."""
        done = self.mosaic("status", "--json")
        return json.loads(done.stdout) if done.returncode != 1 else {}

    def wait_until_ready(self):
        wait_for(lambda: self.status().get("ready"), f"{self.folder.name} to be ready")

    def get(self, target):
        command = self._inside("curl", "--silent", "--fail", f"http://127.0.0.1:7101{target}")
        return json.loads(subprocess.run(command, capture_output=True, check=True).stdout)

    def drop_incoming(self, condition):
        chain = f"chain input {{ type filter hook input priority 0; iifname eth0 {condition} drop; }}"
        self.run("nft -f -", f"table ip firewall {{\n{chain}\n}}\n")

    def forward(self, port):
        """For a router. None ends the forwarding, though not for exchanges that are under way."""
        self.run("nft flush chain ip router inward")
        if port:
            self.run(f"nft add rule ip router inward iifname eth0 udp dport {port} dnat to {HOME_ADDRESS}")

    def let_in_hosts_called_from(self, port):
        """Makes a router a restricted cone, which does not look at a known host's port."""
        rules = f"""
            add set ip router called {{ type ipv4_addr; flags dynamic; }}
            insert rule ip router outward oifname eth0 udp sport {port} add @called {{ ip daddr }}
            add rule ip router inward ip saddr @called udp dport {port} dnat to {HOME_ADDRESS}
        """
        self.run("nft -f -", rules)

    def serve_mappings(self, protocol, *settings):
        """Starts miniupnpd on a router, for "upnp" or "natpmp". Called again, it forgets its mappings."""
        if self.mapper:
            self.mapper.kill()
            self.mapper.wait()
        rules = """
            table inet mapper {}
            delete table inet mapper
            table inet mapper {
                chain forwards {}
                chain mappings {}
                chain sources {}
                chain inward { type nat hook prerouting priority dstnat; jump mappings; }
            }
        """
        self.run("nft -f -", rules)
        lines = [
            *("ext_ifname=eth0", f"ext_ip={REPORTED_ADDRESS}", "listening_ip=lan", "ipv6_disable=yes"),
            *(f"enable_{name}={'yes' if name == protocol else 'no'}" for name in ("upnp", "natpmp")),
            *("upnp_table_name=mapper", "upnp_nat_table_name=mapper", "upnp_forward_chain=forwards"),
            *("upnp_nat_chain=mappings", "upnp_nat_postrouting_chain=sources", "secure_mode=yes"),
            *(f"minissdpdsocket={self.folder}/none", f"uuid={uuid.uuid4()}", *settings),
        ]
        config, pid_file = self.folder / "miniupnpd.conf", self.folder / "miniupnpd.pid"
        config.write_text("".join(f"{line}\n" for line in lines))
        pid_file.unlink(missing_ok=True)
        self.mapper = self.start("miniupnpd", "-d", "-f", config, "-P", pid_file)
        port = {"upnp": 1900, "natpmp": 5351}[protocol]
        wait_for(lambda: self.output(f"ss -Hlun sport {port}"), "miniupnpd to listen")

    def mappings(self):
        """Where miniupnpd has the kernel send each public port."""
        rules = self.output("nft list chain inet mapper mappings")
        return {int(port): target for port, target in re.findall(r"dport (\d+).* dnat ip to (\S+)", rules)}

    def loop_back(self, hosts):
        """Lets the machines behind a router reach each other's port 7100 at its public address, by the public port."""
        rules = ["add rule ip router outward oifname lan ip saddr 192.168.1.0/24 masquerade"]
        for ports, host in hosts.items():
            rules += [
                f"add rule ip router inward iifname lan ip daddr {self.address} udp dport {ports} dnat to {host}:7100"
            ]
        self.run("nft -f -", "\n".join(rules))

    def count_requests_for_mappings(self):
        """Returns a function that tells how many datagrams of SSDP and NAT-PMP the machine has sent since."""
        chain = "chain output { type filter hook output priority 0; udp dport { 1900, 5351 } counter; }"
        self.run("nft -f -", f"table ip requests {{\n{chain}\n}}\n")
        return lambda: int(re.search(r"packets (\d+)", self.output("nft list table ip requests"))[1])

    def bytes_sent(self):
        """As the kernel counts them, with Ethernet, IP and UDP headers."""
        lines = Path(f"/proc/{self.pid}/net/dev").read_text().splitlines()
        return next(int(line.split()[9]) for line in lines if line.split()[0] == "eth0:")


class Internet:
    def __init__(self, stack: ExitStack, folder: Path):
        self._stack = stack
        self._folder = folder
        self._machines = 0
        self._servers = []
        self._backbone = self._machine()
        self._backbone.run("ip link add switch up type bridge")

    def _machine(self):
        self._machines += 1
        return Machine(self._stack, self._folder / f"machine{self._machines}")

    def server(self):
        """A machine with a public `address`."""
        server = self._machine()
        server.address = f"198.51.100.{self._machines}"
        self._backbone.run(
            f"ip link add v{self._machines} up master switch type veth peer name eth0 netns {server.pid}"
        )
        server.run(f"ip address add {server.address}/24 dev eth0")
        server.run("ip link set eth0 up")
        self._servers.append(server)
        return server

    def home(self, forwarded_port=None, keeps_ports=False):
        """A machine at HOME_ADDRESS. Its `router` loops nothing back, and may pick a new port for each destination."""
        router = self.server()
        router.run("ip link add lan up address 02:00:00:00:00:01 type bridge mcast_snooping 0")
        router.run("ip address add 192.168.1.1/24 dev lan")
        router.run("dd status=none of=/proc/sys/net/ipv4/ip_forward", "1")
        ports = "" if keeps_ports else "fully-random"
        rules = f"""
            table ip router {{
                chain inward {{ type nat hook prerouting priority dstnat; }}
                chain outward {{ type nat hook postrouting priority srcnat; oifname eth0 masquerade {ports}; }}
            }}
        """
        router.run("nft -f -", rules)
        router.forward(forwarded_port)
        if keeps_ports:
            # Or a stranger's packet would take the port for the router itself.
            router.drop_incoming("ct state new")
        return self.machine_behind(router, HOME_ADDRESS)

    def machine_behind(self, router, address):
        home = self._machine()
        home.router = router
        router.run(f"ip link add v{self._machines} up master lan type veth peer name eth0 netns {home.pid}")
        # A kernel that filters bridges sends what it loops back out of the port that it came in at.
        router.run(f"ip link set v{self._machines} type bridge_slave hairpin on")
        home.run(f"ip address add {address}/24 dev eth0")
        home.run("ip link set eth0 up")
        home.run("ip route add default via 192.168.1.1")
        return home

    def renumber(self, router):
        """As a provider does at night. The router forgets its mappings."""
        self._machines += 1
        router.run("ip address flush dev eth0")
        router.address = f"198.51.100.{self._machines}"
        router.run(f"ip address add {router.address}/24 dev eth0")
        # Or its neighbours would still deliver to the old address, for half a minute.
        for server in self._servers:
            server.run("ip neighbour flush dev eth0")

    def found(self, peers, *options):
        """Returns the servers, ready, and the invite."""
        servers = [self.server() for _ in range(peers)]
        first = servers[0]
        founding = first.mosaic(
            "init", "--data", first.folder / "data", "--listen", f"{first.address}:7100", "--peers", peers
        )
        (invite,) = (word for word in founding.stdout.split() if word.startswith("mosaic1-"))
        for server in servers:
            server.start_peer("--listen", f"{server.address}:7100", "--join", invite, *options)
        for server in servers:
            server.wait_until_ready()
        return servers, invite
