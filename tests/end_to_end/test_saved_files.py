"""The files and tables that commands write."""

import os
import re
import signal
import stat
import subprocess
from pathlib import Path

from proxy import proxying
from test_syncs import client, peer, scan  # noqa: F401

from local_network import PROGRAM

# ruff: noqa: F811


def test_a_file_is_replaced_whole_or_not_at_all(peer, client, scan):
    command = [PROGRAM, "get", client.publish(scan("a.tif", 1)), "--peer", peer.url, "--thumbnail"]
    file = Path("saved/thumbnail")
    file.parent.mkdir()
    file.write_text("earlier")
    file.chmod(0o660)
    Path("link").symlink_to(file)
    on_a_full_disk = ["sh", "-c", 'trap "" XFSZ; ulimit -f 1; exec "$@"', "sh"]
    assert b"cannot write" in subprocess.run([*on_a_full_disk, *command, "link"], capture_output=True).stderr
    assert [one.read_bytes() for one in file.parent.iterdir()] == [b"earlier"]

    subprocess.run([*command, "link"], check=True)
    thumbnail = client.thumbnail(next(client.listings()))
    assert (file.read_bytes(), stat.S_IMODE(file.stat().st_mode)) == (thumbnail, 0o660)
    assert thumbnail in subprocess.check_output([*command, "/dev/stdout"])


def test_a_file_may_have_the_longest_name(peer, client, scan):
    peer.run("get", client.publish(scan("a.tif", 1)), "--thumbnail", file := Path("n" * 255))
    assert file.read_bytes() == client.thumbnail(next(client.listings()))


def test_a_writable_file_may_lie_in_a_read_only_folder(peer, client, scan):
    file = Path(scan("saved/thumbnail", 2))
    file.parent.chmod(0o555)
    unprivileged = ["setpriv", "--bounding-set=-dac_override", "--inh-caps=-dac_override"] if os.geteuid() == 0 else []
    command = [PROGRAM, "get", client.publish(scan("a.tif", 1)), "--peer", peer.url, "--thumbnail", file]
    subprocess.run([*unprivileged, *command], check=True)
    assert file.read_bytes() == client.thumbnail(next(client.listings()))


def test_no_separator_makes_a_formula_of_a_text_and_a_manifest_gives_it_back(peer, client, scan):
    title = ' a;=1+1\n@b\t+c|-d\n"=e;\u2060=f;\u2060g; =h'
    peer.run("publish", Path(scan("f/a;=1.tif", 1)).parent, "--title", title)
    table = peer.run("list", "--csv").stdout
    assert not re.search(r'[;|\t\n]"*[-+=@]', table)
    Path("list.csv").write_text(table)
    assert peer.ask("publish", "f", "--manifest", "list.csv")["counts"] == {"unchanged": 1}
    assert next(client.listings()).title == title


def test_no_file_is_written_in_place_of_standard_output(peer, client, scan):
    image = client.publish(scan("a.tif", 1))
    for words in (["backup"], ["words", "--export"], ["get", image, "--thumbnail"]):
        done = peer.run(*words, "-", check=False)
        assert done.returncode == 1 and "standard output" in done.stderr and not Path("-").exists()
    assert "a backup needs a file" in peer.run("backup", "/dev/stdout", check=False).stderr
    peer.run("backup", "./-")
    peer.run("restore", "./-")


def test_a_killed_backup_leaves_no_file(peer, tmp_path):
    def answer(request):
        return command.kill() if request.target.startswith("/v1/backup") else request.send_to(peer)

    (folder := tmp_path / "saved").mkdir()
    with proxying(answer) as url:
        environment = {**os.environ, "MOSAIC_TOKEN": peer.token}
        command = subprocess.Popen([PROGRAM, "backup", folder / "all", "--peer", url], env=environment)
        assert command.wait() == -signal.SIGKILL
    assert list(folder.iterdir()) == []
