"""`mosaic publish --delete` and `mosaic list --csv`."""

import json
import shutil
from pathlib import Path

import pytest
from proxy import BUSY, before_first_write, proxying
from test_syncs import client, peer, scan  # noqa: F401

from local_network import mosaic

# ruff: noqa: F811
ALL = ["1.tif", "2.tif", "3.tif", "4.tif"]


@pytest.fixture
def folder(peer, scan):
    for name in ALL:
        scan(f"f/{name}", int(name[0]))
    peer.run("publish", "f", "--rights", "CC0")
    return Path("f")


def names(client):
    return sorted(listing.name for listing in client.listings())


def write_manifest(*files):
    Path("m.csv").write_text("file,title\n" + "".join(f"{file},A title\n" for file in files))
    return "--manifest", "m.csv"


def test_only_this_folders_missing_files_go_and_only_when_asked(peer, client, scan, folder):
    peer.run("publish", Path(scan("elsewhere/5.tif", 5)).parent)
    client.publish(scan("6.tif", 6))
    (folder / "1.tif").unlink()
    (folder / "2.tif").rename(folder / "two.tif")
    (folder / "3.tif").write_bytes(b"damaged")
    stay = ["3.tif", "4.tif", "5.tif", "6.tif", "two.tif"]

    assert "1.tif stays listed" in peer.run("publish", "f", check=False).stderr
    assert "would remove" in peer.run("publish", "f", "--delete", "--dry-run", check=False).stdout
    assert names(client) == ["1.tif", *stay]
    report = json.loads(peer.run("publish", "f", "--delete", "--json", check=False).stdout)
    assert [(gone["name"], gone["removed"]) for gone in report["gone"]] == [("1.tif", True)]
    assert names(client) == stay
    assert client.search(scan("query.tif", 1)).results == []


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_a_file_that_returns_is_published_again_as_it_was(peer, client, scan, folder, is_interrupted):
    (first,) = client.listings(name="1.tif")
    client.edit(first.id, name="1.tif", thumbnail=False)
    (folder / "1.tif").unlink()
    peer.run("publish", "f", "--delete")
    scan("f/1.tif", 1)
    if is_interrupted:
        with proxying(lambda request: BUSY if request.method == "POST" else request.send_to(peer)) as url:
            assert mosaic("publish", "f", "--peer", url, "--patience", 0, token=peer.token, check=False).returncode == 1
    peer.run("publish", "f")
    assert names(client) == ALL
    assert client.thumbnail(first) is None
    peer.run("publish", "f", "--manifest", *Path("state/mosaic/undo").iterdir())
    assert list(client.listings(name="1.tif")) == [first]


@pytest.mark.parametrize("left", ["nothing", "one file", "other pictures"])
def test_over_half_go_only_by_force_which_brings_nothing_back(peer, client, scan, folder, left):
    peer.run("remove", "f/4.tif")
    shutil.rmtree(folder)
    folder.mkdir()
    numbers = {"nothing": [], "one file": [1, 4], "other pictures": [5, 6, 7, 8]}[left]
    files = [Path(scan(f"f/{number}.tif", number)).name for number in numbers]
    refusal = peer.run("publish", "f", "--delete", check=False)
    assert refusal.returncode == 1 and "add --force" in refusal.stderr
    assert set(ALL[:3]) <= set(names(client))
    peer.run("publish", "f", "--delete", "--force")
    assert names(client) == [name for name in files if name != "4.tif"]


def test_a_deleted_row_goes_unless_a_bad_row_may_be_its_own(peer, client, folder):
    assert peer.run("publish", "f", "--delete", *write_manifest(*ALL[:3], "4.tfi"), check=False).returncode == 1
    assert names(client) == ALL
    peer.run("publish", "f", "--delete", *write_manifest(*ALL[:3]))
    assert names(client) == ALL[:3]


def test_a_deleted_name_that_is_then_removed_stays_away(peer, client, scan, folder):
    (folder / "1.tif").unlink()
    peer.run("publish", "f", "--delete")
    peer.run("remove", "--name", "1.tif")
    scan("f/1.tif", 1)
    peer.run("publish", "f")
    assert names(client) == ALL[1:]


@pytest.mark.parametrize("trouble", ["unmounted", "linked", "renamed and damaged"])
def test_a_file_that_may_only_be_out_of_sight_goes_only_by_force(peer, client, scan, folder, trouble):
    scan("f/box/deep/5.tif", 5)
    peer.run("publish", "f")
    away = (folder / "box").rename("away")
    if trouble == "unmounted":
        (folder / "box").mkdir()
    elif trouble == "linked":
        (folder / "box").symlink_to(away.absolute())
    else:
        (folder / "five.tif").write_bytes((away / "deep/5.tif").read_bytes()[:100])
    assert "add --force" in peer.run("publish", "f/", "--delete", check=False).stderr
    assert names(client) == [*ALL, "box/deep/5.tif"]
    peer.run("publish", "f", "--delete", "--force", check=False)
    assert names(client) == ALL


def test_part_of_a_folder_is_refused(peer, client, folder):
    for part in (["f/1.tif"], ["f/1.tif", "--folder", "f"], ["missing"]):
        assert "whole folders" in peer.run("publish", *part, "--delete", check=False).stderr
    assert "gone" not in peer.ask("publish", "f/1.tif")
    assert names(client) == ALL


def test_an_edit_that_overtakes_the_deletion_stays(peer, client, folder):
    (first,) = client.listings(name="1.tif")
    (folder / "1.tif").unlink()
    with proxying(before_first_write(peer, lambda: client.edit(first.id, name="1.tif", title="New"))) as url:
        assert mosaic("publish", "f", "--delete", "--peer", url, token=peer.token, check=False).returncode == 1
    assert client.get(first.id)[0].title == "New"


def test_a_list_is_a_manifest_that_restores_its_texts(peer, client, scan, folder):
    peer.run("publish", scan("f/box/été, 1.tif", 5, 6), "--folder", "f", "--title", '=1+1, "so"\nthey say')
    before = set(client.listings())
    table = peer.run("list", "--csv").stdout
    assert '"=' not in table
    Path("list.csv").write_text(table)
    peer.run("publish", "f", "--title", "A mistake", "--rights", "")
    peer.run("publish", "f", "--manifest", "list.csv")
    assert set(client.listings()) == before
