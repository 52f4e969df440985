"""The Debian package, unpacked outside the checkout, does the main job."""

import subprocess
import sys

import local_network
from demo import make_edited_copy, wallpapers

FIND = "import sys, mosaic_client; print(mosaic_client.Client(sys.argv[1]).search(sys.argv[2]).results[0].match)"


def test_the_unpacked_package_publishes_and_finds_a_picture(tmp_path, monkeypatch):
    build = local_network.PROGRAM.parent.parent
    subprocess.run(["cpack", "-B", tmp_path], cwd=build, check=True)
    (package,) = tmp_path.glob("mosaic_*.deb")
    assert b"libvips42" in subprocess.check_output(["dpkg-deb", "--field", package, "Depends"])
    subprocess.run(["dpkg-deb", "--extract", package, tmp_path], check=True)

    program = tmp_path / "usr/bin/mosaic"
    needed = subprocess.check_output(["readelf", "--dynamic", program], text=True)
    libraries = {line.split("[")[1].split(".")[0] for line in needed.splitlines() if "(NEEDED)" in line}
    assert libraries <= {"libc", "libm", "ld-linux-x86-64"}

    monkeypatch.setattr(local_network, "PROGRAM", program)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "usr/lib/python3/dist-packages"))
    monkeypatch.chdir(tmp_path)
    make_edited_copy(wallpapers()[0], tmp_path / "copy.jpg")
    with local_network.running_network(3) as network:
        assert network.peers[0].command[0] == str(program)
        network.peers[0].run("publish", wallpapers()[0])
        assert subprocess.check_output([sys.executable, "-c", FIND, network.peers[2].url, "copy.jpg"]) == b"copy\n"
