"""Which peers count as one machine when nobody names it, and what a peer needs of its file system."""

import subprocess
from contextlib import ExitStack

import numpy as np
import pytest
from internet import Internet, is_possible

from local_network import PROGRAM, wait_for

pytestmark = pytest.mark.skipif(not is_possible(), reason="namespaces need root, with the right to make them")

BOOT_ID = "/proc/sys/kernel/random/boot_id"


def container(name, setup="true"):
    """A command's prefix. Like most images, it has an empty machine id."""
    script = f'hostname {name} && mount --bind /dev/null /etc/machine-id && {setup} && exec "$@"'
    return ["unshare", "--mount", "--uts", "sh", "-c", script, "sh"]


class HostAmongOthers:
    """Four containers on this kernel, and two machines with names."""

    def __init__(self, internet, folder):
        self.servers, _ = internet.found(6)
        self.containers = self.servers[2:]
        self.pictures = [folder / f"{number}.npy" for number in range(4)]
        for number, picture in enumerate(self.pictures):
            np.save(picture, np.random.default_rng(number).integers(0, 120, (300, 128), np.uint8))
        self.servers[0].ask("publish", *self.pictures)

    def restart_containers(self, setup="true"):
        for server in self.containers:
            server.peer.kill()
            server.peer.wait()
        for server in self.containers:
            prefix = container(server.folder.name, setup)
            server.peer = server.start(*prefix, PROGRAM, "peer", "--data", server.folder / "data", "--reset-options")
        for server in self.containers:
            server.wait_until_ready()
        (label,) = {server.status()["machine"] for server in self.containers}
        return label

    def wait_until_spread(self):
        def is_spread():
            audits = [self.servers[0].mosaic("audit", picture).stdout for picture in self.pictures]
            return all("4 peers" in audit and "3 machines" in audit for audit in audits)

        wait_for(is_spread, "copies on all three machines")


def test_containers_that_were_taken_for_machines_become_one_and_stay_one_through_a_reboot(tmp_path):
    with ExitStack() as stack:
        host = HostAmongOthers(Internet(stack, tmp_path), tmp_path)
        label = host.restart_containers()
        host.wait_until_spread()

        another_boot = f"domainname second-boot && mount --bind /proc/sys/kernel/domainname {BOOT_ID}"
        assert host.restart_containers(another_boot) != label
        host.wait_until_spread()


def test_a_container_with_a_boot_id_of_its_own_holds_copies_only_under_a_name(tmp_path):
    with ExitStack() as stack:
        server = Internet(stack, tmp_path).server()
        data = server.folder / "data"
        (tmp_path / "boot_id").write_text("69465f9e-0000-4940-9aff-d8a77c82055a\n")
        program = [*container("lxc", f"mount --bind {tmp_path}/boot_id {BOOT_ID}"), PROGRAM]
        assert server.start(*program, "init", "--data", data).wait() == 0
        command = [*program, "peer", "--data", data]

        assert server.start(*command).wait(timeout=20) == 1
        assert "the same --machine NAME" in (server.folder / "log").read_text()
        server.start(*command, "--machine", "attic")
        wait_for(server.status, "the peer to listen")
        assert server.status()["state"].startswith("founding")


def test_keys_are_made_and_replaced_on_a_disk_without_hard_links(tmp_path):
    (tmp_path / "fat.c").write_text("#include <errno.h>\nint link() { errno = EPERM; return -1; }\n")
    subprocess.run(["clang-19", "-shared", "-fPIC", "-o", "fat.so", "fat.c"], cwd=tmp_path, check=True)
    on_fat = ["env", f"LD_PRELOAD={tmp_path}/fat.so", PROGRAM]
    with ExitStack() as stack:
        server = Internet(stack, tmp_path).server()
        server.ask("init", "--data", server.folder / "data")
        peer = server.start(*on_fat, "peer", "--data", server.folder / "data")
        wait_for(lambda: server.status() or peer.poll() is not None, "the peer to listen")
        assert peer.poll() is None

        key = server.folder / ".config/mosaic/publisher.key"
        first = key.read_text()
        (tmp_path / "other.key").write_text("ab" * 32)
        assert server.start(*on_fat, "key", "import", "--force", tmp_path / "other.key").wait() == 0
        assert key.with_suffix(f".key.{server.status()['publisher'][:16]}").read_text() == first
