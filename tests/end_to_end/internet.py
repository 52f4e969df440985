"""A small Internet of network namespaces, with home routers. Nothing in it can reach this machine's own network."""

import copy
import ctypes
import json
import os
import re
import subprocess
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from local_network import PROGRAM, wait_for

HOME_ADDRESS = "192.168.1.2"
# miniupnpd maps nothing unless it can report an address outside the reserved blocks. Peers never ask it for that.
REPORTED_ADDRESS = "11.0.0.1"
# Servers are in 198.51.100.0/24, and the tenants of farms in here.
FARMLAND = "198.18.0.0/15"


def is_possible():
    return os.geteuid() == 0 and subprocess.run(["unshare", "--net", "true"]).returncode == 0


class Machine:
    """With its own loopback and home folder, so that the commands' defaults apply."""

    def __init__(self, stack: ExitStack, folder: Path):
        self._stack = stack
        self.folder = folder
        self.token = None
        self.mapper = None
        self.http = None
        # Of the peer's command.
        self.prefix = []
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
        environment += [f"MOSAIC_PEER=http://{self.http}"] if self.http else []
        return ["nsenter", f"--net=/proc/{self.pid}/ns/net", "env", "-i", *environment, *map(str, command)]

    def run(self, command, text=""):
        subprocess.run(self._inside(*command.split()), input=text, text=True, check=True)

    def output(self, command):
        return subprocess.check_output(self._inside(*command.split()), text=True)

    def call(self, function):
        """Runs it on a thread in this namespace, where the sockets that it opens stay."""

        def entered():
            with Path(f"/proc/{self.pid}/ns/net").open() as namespace:
                if ctypes.CDLL(None).setns(namespace.fileno(), 0) != 0:
                    raise OSError("cannot enter the namespace")
            return function()

        with ThreadPoolExecutor(1) as pool:
            return pool.submit(entered).result()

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
        options += ("--http", self.http) if self.http else ()
        self.peer = self.start(
            *self.prefix, PROGRAM, "peer", "--data", self.folder / "data", "--machine", self.folder.name, *options
        )

    def status(self):
        """Empty until the peer listens."""
        done = self.mosaic("status", "--json")
        return json.loads(done.stdout) if done.returncode != 1 else {}

    def wait_until_ready(self):
        wait_for(lambda: self.status().get("ready"), f"{self.folder.name} to be ready")

    def get(self, target):
        command = self._inside("curl", "--silent", "--fail", f"http://{self.http or '127.0.0.1:7101'}{target}")
        return json.loads(subprocess.run(command, capture_output=True, check=True).stdout)

    def drop_incoming(self, condition):
        chain = f"chain input {{ type filter hook input priority 0; iifname eth0 {condition} drop; }}"
        self.run("nft -f -", f"table ip firewall {{\n{chain}\n}}\n")

    def forward(self, port):
        """For a router. None ends the forwarding, though not for exchanges that are under way."""
        self.run("nft flush chain ip router inward")
        if port:
            self.run(f"nft add rule ip router inward iifname eth0 udp dport {port} dnat to {HOME_ADDRESS}")

    def thin_line(self, kbit_a_second, buffer_ms):
        """For a router: its way out."""
        self.run(f"tc qdisc replace dev eth0 root tbf rate {kbit_a_second}kbit burst 3000 latency {buffer_ms}ms")

    def block_udp(self):
        """For a router."""
        self.run("nft add rule ip router passing ip protocol udp drop")

    def limit_flows(self, size):
        """For a router: it drops the UDP for which its table has no room. An idle flow ends after 30 s."""
        rules = f"""
            add set ip router flows {{
                type ipv4_addr . inet_service . inet_service; flags dynamic; timeout 30s; size {size};
            }}
            add rule ip router passing iifname eth0 update @flows {{ ip saddr . udp sport . udp dport }} accept
            add rule ip router passing oifname eth0 update @flows {{ ip daddr . udp dport . udp sport }} accept
            add rule ip router passing ip protocol udp drop
        """
        self.run("nft -f -", rules)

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
        # Only what is led back in. The searches for the router cross its bridge too, and would get no answer.
        rules = ["add rule ip router outward oifname lan ip saddr 192.168.1.0/24 ct status dnat masquerade"]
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
        server.run("ip link set eth0 up")
        self._give_address(server)
        self._servers.append(server)
        return server

    def _give_address(self, server):
        server.run(f"ip address add {server.address}/24 dev eth0")
        server.run(f"ip route replace {FARMLAND} dev eth0")

    def farm(self, addresses):
        """A server for each of these addresses of FARMLAND. They start quickly, since they share one namespace."""
        farm, tenants = self.server(), []
        farm.run("ip -batch -", "".join(f"address add {address}/32 dev eth0\n" for address in addresses))
        for number, address in enumerate(addresses):
            tenant = copy.copy(farm)
            tenant.address, tenant.http = address, f"127.0.0.1:{20000 + number}"
            tenant.folder = farm.folder.with_name(f"{farm.folder.name}-{number}")
            tenant.folder.mkdir()
            tenants.append(tenant)
        return tenants

    def home(self, forwarded_port=None, keeps_ports=False, carrier=None):
        """A machine at HOME_ADDRESS. Its `router` loops nothing back, and may pick a new port for each destination."""
        router = self.machine_behind(carrier, "100.64.0.2") if carrier else self.server()
        self._make_router(router, "192.168.1.1", keeps_ports)
        router.forward(forwarded_port)
        return self.machine_behind(router, HOME_ADDRESS)

    def carrier(self):
        """A provider's router, with the public `address` of the one home behind it."""
        carrier = self.server()
        self._make_router(carrier, "100.64.0.1", keeps_ports=False)
        return carrier

    def _make_router(self, router, gateway, keeps_ports):
        router.gateway = gateway
        router.run("ip link add lan up address 02:00:00:00:00:01 type bridge mcast_snooping 0")
        router.run(f"ip address add {gateway}/24 dev lan")
        router.run("dd status=none of=/proc/sys/net/ipv4/ip_forward", "1")
        ports = "" if keeps_ports else "fully-random"
        rules = f"""
            table ip router {{
                chain inward {{ type nat hook prerouting priority dstnat; }}
                chain outward {{ type nat hook postrouting priority srcnat; oifname eth0 masquerade {ports}; }}
                chain passing {{ type filter hook forward priority 0; }}
            }}
        """
        router.run("nft -f -", rules)
        if keeps_ports:
            # Or a stranger's packet would take the port for the router itself.
            router.drop_incoming("ct state new")

    def machine_behind(self, router, address):
        home = self._machine()
        home.router = router
        router.run(f"ip link add v{self._machines} up master lan type veth peer name eth0 netns {home.pid}")
        # A kernel that filters bridges sends what it loops back out of the port that it came in at.
        router.run(f"ip link set v{self._machines} type bridge_slave hairpin on")
        home.run(f"ip address add {address}/24 dev eth0")
        home.run("ip link set eth0 up")
        home.run(f"ip route add default via {router.gateway}")
        return home

    def give_ipv6(self, home, servers):
        """Native and unfiltered, between one home and these servers. Each gets an `address6`."""
        home.router.run("dd status=none of=/proc/sys/net/ipv6/conf/all/forwarding", "1")
        home.router.run("ip address add 2001:db8:1::ffff/64 dev eth0 nodad")
        home.router.run("ip address add 2001:db8:2::1/64 dev lan nodad")
        home.address6 = "2001:db8:2::2"
        home.run(f"ip address add {home.address6}/64 dev eth0 nodad")
        home.run("ip route add default via 2001:db8:2::1")
        for number, server in enumerate(servers, 1):
            server.address6 = f"2001:db8:1::{number}"
            server.run(f"ip address add {server.address6}/64 dev eth0 nodad")
            server.run("ip route replace 2001:db8:2::/64 via 2001:db8:1::ffff")

    def renumber(self, router):
        """As a provider does at night. The router forgets its mappings."""
        self._machines += 1
        router.run("ip address flush dev eth0")
        router.address = f"198.51.100.{self._machines}"
        self._give_address(router)
        # Or its neighbours would still deliver to the old address, for half a minute.
        for server in self._servers:
            server.run("ip neighbour flush dev eth0")

    def found(self, peers, *options):
        """Of a number of new servers, or of these. Returns the servers, ready, and the invite."""
        servers = [self.server() for _ in range(peers)] if isinstance(peers, int) else peers
        first = servers[0]
        founding = first.mosaic(
            "init", "--data", first.folder / "data", "--listen", f"{first.address}:7100", "--peers", len(servers)
        )
        (invite,) = (word for word in founding.stdout.split() if word.startswith("mosaic1-"))
        for server in servers:
            server.start_peer("--listen", f"{server.address}:7100", "--join", invite, *options)
        for server in servers:
            server.wait_until_ready()
        return servers, invite
