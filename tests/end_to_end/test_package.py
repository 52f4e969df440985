"""The Debian package, unpacked outside the checkout, does the main job."""

import os
import site
import subprocess
import sys
from pathlib import Path

import local_network
from demo import make_edited_copy, wallpapers

FIND = "import sys, mosaic_client; print(mosaic_client.Client(sys.argv[1]).search(sys.argv[2]).results[0].match)"


def test_the_unpacked_package_publishes_and_finds_a_picture(tmp_path, monkeypatch):
    build = local_network.PROGRAM.parent.parent
    subprocess.run(["cpack", "-B", tmp_path], cwd=build, check=True)
    (package,) = tmp_path.glob("mosaic_*.deb")
    needs = subprocess.check_output(["dpkg-deb", "--field", package, "Depends"])
    assert b"libvips42" in needs and b"libcurl4" in needs
    recommended = subprocess.check_output(["dpkg-deb", "--field", package, "Recommends"], text=True).strip().split(", ")
    assert "python3-numpy" in recommended
    recipe = (local_network.REPOSITORY / "packaging/Containerfile").read_text()
    assert set(recommended) <= set(recipe.split()), "the container installs only those that it names"
    subprocess.run(["dpkg-deb", "--extract", package, tmp_path], check=True)
    assert (
        "Apache" in (tmp_path / "usr/share/doc/mosaic/copyright").read_text()
        or not Path("/usr/share/doc/libssl-dev/copyright").exists()
    )

    program = tmp_path / "usr/bin/mosaic"
    needed = subprocess.check_output(["readelf", "--dynamic", program], text=True)
    libraries = {line.split("[")[1].split(".")[0] for line in needed.splitlines() if "(NEEDED)" in line}
    # Its licence, the LGPL, lets users replace libgcrypt.
    assert libraries - {"libc", "libm", "ld-linux-x86-64"} == {"libgcrypt"}

    monkeypatch.setattr(local_network, "PROGRAM", program)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "usr/lib/python3/dist-packages"))
    monkeypatch.chdir(tmp_path)
    make_edited_copy(wallpapers()[0], tmp_path / "copy.jpg")
    with local_network.running_network(3) as network:
        assert network.peers[0].command[0] == str(program)
        network.peers[0].run("publish", wallpapers()[0])
        assert subprocess.check_output([sys.executable, "-c", FIND, network.peers[2].url, "copy.jpg"]) == b"copy\n"

    # Otherwise Python's caches would keep the client's folder, and its import would still succeed.
    client = tmp_path / "usr/lib/python3/dist-packages/mosaic_client"
    (client / "__pycache__").mkdir(exist_ok=True)
    subprocess.run(["dpkg-deb", "--control", package, tmp_path / "control"], check=True)
    subprocess.run([tmp_path / "control/prerm", "remove"], env={"DPKG_ROOT": tmp_path}, check=True)
    assert not (client / "__pycache__").exists()


def test_installing_under_usr_local_puts_the_python_client_on_the_path(tmp_path):
    build = local_network.PROGRAM.parent.parent
    subprocess.run(["cmake", "--install", build], env={**os.environ, "DESTDIR": str(tmp_path)}, check=True)
    (client,) = tmp_path.glob("**/mosaic_client")
    assert f"/{client.parent.relative_to(tmp_path)}" in site.getsitepackages()
