"""`mosaic publish --delete` and `mosaic list --csv`."""

import base64
import json
import shutil
from pathlib import Path

import numpy as np
import pytest
from advice import follow, settle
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


def titles(client):
    """By name, of the listings that have one."""
    return sorted((listing.name, listing.title) for listing in client.listings() if listing.title)


def edit(client, name, **changes):
    (listing,) = client.listings(name=name)
    client.edit(listing.id, name=name, **changes)
    return listing.id


def write_names(rows):
    Path("m.csv").write_text("file,listing name\n" + "".join(f"{file},{name}\n" for file, name in rows.items()))
    return "--manifest", "m.csv"


def write_manifest(*files, name="m.csv"):
    Path(name).write_text("file,title\n" + "".join(f"{file},A title\n" for file in files))
    return "--manifest", name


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
        (folder / "box/.DS_Store").touch()
    elif trouble == "linked":
        (folder / "box").symlink_to(away.absolute())
    else:
        (folder / "five.tif").write_bytes((away / "deep/5.tif").read_bytes()[:100])
    assert "add --force" in peer.run("publish", "f/", "--delete", check=False).stderr
    assert names(client) == [*ALL, "box/deep/5.tif"]
    peer.run("publish", "f", "--delete", "--force", check=False)
    assert names(client) == ALL


@pytest.mark.parametrize("syncs", [["g", "f"], ["f", "g"], ["f g"]], ids=" then ".join)
def test_what_two_folders_have_goes_with_the_last_of_them(peer, client, folder, syncs):
    shutil.copytree(folder, "g")
    for folders in syncs:
        peer.run("publish", *folders.split())
    (folder / "1.tif").unlink()
    assert "another folder or manifest has it too" in peer.run("publish", "f", "--delete").stdout
    assert names(client) == ALL
    Path("g/1.tif").unlink()
    peer.run("publish", "g", "--delete")
    assert names(client) == ALL[1:]


def test_a_manifest_deletes_only_its_own_rows_and_missing_files(peer, client, folder):
    peer.run("publish", "f", *write_manifest(*ALL[2:], name="second.csv"))
    for rows in (ALL[:3], ALL[:2]):
        peer.run("publish", "f", "--delete", *write_manifest(*rows))
        assert names(client) == ALL
    peer.run("publish", "f", "--delete", *write_manifest("4.tif", name="second.csv"))
    assert names(client) == ["1.tif", "2.tif", "4.tif"]
    (folder / "4.tif").unlink()
    peer.run("publish", "f", "--delete", "--manifest", "m.csv")
    assert names(client) == ALL[:2]


def test_a_folder_that_has_moved_takes_over_once(peer, client, folder):
    peer.run("publish", folder.rename("g"))
    Path("g/1.tif").unlink()
    assert "add --take-over" in peer.run("publish", "g", "--delete").stdout
    peer.run("publish", "g", "--delete", "--take-over")
    Path("g/2.tif").unlink()
    peer.run("publish", "g", "--delete")
    assert names(client) == ALL[2:]


@pytest.mark.parametrize(("name", "picture"), [("1.tif", 1), ("one.tif", 1), ("1.tif", 1.1), ("one.tif", 1.1)])
def test_the_longest_texts_return_with_a_deleted_picture_or_its_rescan(peer, client, scan, folder, name, picture):
    texts = {"title": "t" * 2048, "url": "http://e.org/".ljust(2048, "u"), "rights": "r" * 1024}
    client.edit(next(client.listings(name="1.tif")).id, name="1.tif", **texts)
    (folder / "1.tif").unlink()
    peer.run("publish", "f", "--delete")
    scan(f"f/{name}", picture)
    if (name, picture) == ("one.tif", 1.1):
        settle(peer, {"f/one.tif": "ttt"}, "f")
    peer.run("publish", "f", "--delete")
    (back,) = client.listings(name=name)
    assert {key: getattr(back, key) for key in texts} == texts


def test_a_file_that_its_row_names_returns_with_its_texts(peer, client, scan):
    rows = ["file,listing name\n", *(f"{scan(f'f/{n}/scan.tif', n)},INV-{n}\n" for n in (1, 2, 3))]
    command = ("publish", "f", "--delete", "--manifest", "m.csv")
    for count, texts in ((3, ["--rights", "CC0"]), (2, []), (3, [])):
        Path("m.csv").write_text("".join(rows[: count + 1]))
        peer.run(*command, *texts)
        assert [listing.rights for listing in client.listings()] == ["CC0"] * count
    Path("f/3/scan.tif").unlink()
    assert "its disk may only be away" in peer.run(*command, check=False).stderr


@pytest.mark.parametrize("is_synced_first", [False, True])
def test_a_listing_stays_until_its_renamed_rescan_has_its_texts(peer, client, scan, folder, is_synced_first):
    (folder / "1.tif").unlink()
    scan("f/one.tif", 1.1)
    if is_synced_first:
        peer.run("publish", "f")
    done = peer.run("publish", "f", "--delete", "--replace", "--json", check=False)
    assert (done.returncode, names(client)) == (1, [*ALL, "one.tif"])
    follow(peer, json.loads(done.stdout)["gone"][0])
    peer.run("publish", "f", "--delete")
    assert {one.name: one.rights for one in client.listings()} == dict.fromkeys([*ALL[1:], "one.tif"], "CC0")


@pytest.mark.parametrize("by", ["name", "id"])
def test_a_removal_erases_the_texts_that_a_deletion_kept(peer, client, folder, by):
    def notes():
        page = peer.request("GET", "/v1/notes?kind=listing").json()
        assert not page["next"]
        return b"".join(base64.b64decode(note["value"]) for note in page["notes"])

    (first,) = client.listings(name="1.tif")
    client.edit(first.id, name="1.tif", title="A secret")
    (folder / "1.tif").unlink()
    peer.run("publish", "f", "--delete")
    assert b"A secret" in notes()
    peer.run("remove", getattr(first, by))
    assert b"A secret" not in notes()


def test_a_sync_reads_no_other_folders_listings(peer, client, scan, folder):
    def bytes_read(*arguments):
        sizes = []

        def count(request):
            answer = request.send_to(peer)
            sizes.append(len(answer[1]) if request.method == "GET" else 0)
            return answer

        with proxying(count) as url:
            mosaic("publish", *arguments, "--jobs", 1, "--peer", url, token=peer.token)
        return sum(sizes)

    before = bytes_read("f/1.tif"), bytes_read("f", "--delete", "--replace")
    peer.run("publish", Path(scan("elsewhere/5.tif", 5)).parent)
    assert (bytes_read("f/1.tif"), bytes_read("f", "--delete", "--replace")) == before


def test_a_large_folder_is_mirrored_as_it_shrinks_to_a_small_one(peer, client, scan, new_descriptors):
    """A sync of 100 files reads the whole catalogue, and one of fewer goes by the folder's index."""
    Path("f").mkdir()
    files = [Path(f"f/{number:03}.npy") for number in range(102)]
    for file in files:
        np.save(file, new_descriptors()[:4])
    peer.run("publish", "f")
    for count in (100, 98):
        while len(files) > count:
            files.pop().unlink()
        peer.run("publish", "f", "--delete")
        assert names(client) == [file.name for file in files]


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


def test_a_list_changes_no_file_whose_name_has_several_sets_of_texts(peer, client, scan, folder):
    pages = peer.ask("publish", scan("f/album.tif", 5, 6))["files"][0]["page_ids"]
    client.edit(pages[1], name="album.tif", title="A page")
    peer.run("publish", scan("maps/1.tif", 7))
    before = set(client.listings())
    Path("list.csv").write_text(peer.run("list", "--csv").stdout)
    done = peer.run("publish", "f", "--manifest", "list.csv", check=False)
    assert set(client.listings()) == before
    assert done.stderr.count("neither was used") == 2


@pytest.mark.parametrize("target", [["1.tif"], ["--name", "1.tif"]], ids=" ".join)
def test_under_is_refused_beside_a_name(peer, client, folder, target):
    assert "--under takes" in peer.run("remove", "f/2.tif", *target, "--under", "2.tif", check=False).stderr
    assert names(client) == ALL
