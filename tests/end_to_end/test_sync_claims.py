"""Whose a listing is, where folders, copies of folders and manifests overlap."""

import json
import os
import shutil
import subprocess
from pathlib import Path

import numpy as np
import pytest
from proxy import before_first_write, proxying
from system.marks import open_bug
from test_mirroring import ALL, edit, folder, names, titles, write_manifest, write_names  # noqa: F401
from test_remote_pictures import site  # noqa: F401
from test_syncs import client, has_thumbnail, peer, scan  # noqa: F401

from local_network import PROGRAM, mosaic

# ruff: noqa: F811


def test_a_namesake_in_another_folder_keeps_no_deleted_picture(peer, client, scan, folder):
    scan("g/1.tif", 5)
    peer.run("publish", "f", "g")
    (folder / "1.tif").unlink()
    peer.run("publish", "f", "g", "--delete")
    assert [listing.rights for listing in client.listings(name="1.tif")] == [""]


def test_another_view_of_an_object_keeps_no_deleted_picture(peer, client, scan):
    rows = {scan("f/front.tif", 1): "A", scan("f/back.tif", 2): "A", scan("f/other.tif", 3): "B"}
    peer.run("publish", "f", *write_names(rows))
    del rows["f/back.tif"]
    peer.run("publish", "f", "--delete", *write_names(rows))
    assert names(client) == ["A", "B"]


def test_a_removed_picture_that_takes_its_name_keeps_no_deleted_one(peer, client, folder):
    peer.run("remove", "f/2.tif")
    (folder / "2.tif").rename("f/1.tif")
    peer.run("publish", "f", "--replace", "--delete")
    assert names(client) == ALL[2:]


def test_taking_over_spares_what_only_another_manifest_has(peer, client, folder):
    peer.run("publish", "f", *write_manifest("4.tif", name="maps.csv"))
    for name in ("prints.csv", "m.csv"):
        peer.run("publish", "f", *write_manifest(*ALL[:3], name=name))
    report = peer.ask("publish", "f", "--delete", "--take-over", *write_manifest(*ALL[1:3]))
    assert ([gone["name"] for gone in report["gone"]], names(client)) == (["1.tif"], ALL[1:])


def test_a_renamed_manifest_takes_over_the_rows_that_it_has_dropped(peer, client, folder):
    peer.run("publish", "f", *write_manifest(*ALL[2:], name="maps.csv"))
    peer.run("publish", "f", *write_manifest(*ALL[:3], name="monday.csv"))
    peer.run("publish", "f", "--delete", "--take-over", *write_manifest(*ALL[1:3], name="tuesday.csv"))
    assert names(client) == ALL[1:]


@pytest.mark.parametrize(("before", "after"), [("", "A"), ("A", "")])
def test_a_manifest_keeps_its_listings_with_its_first_name_and_without_its_last(peer, client, scan, before, after):
    rows = {scan(f"f/{name}", int(name[0])): "" for name in ALL}
    peer.run("publish", "f", "--rights", "CC0", *write_names(rows | {"f/4.tif": before}))
    del rows["f/1.tif"]
    scan("f/2.tif", 2.1)
    peer.run("publish", "f", "--replace", "--delete", *write_names(rows | {"f/4.tif": after}))
    assert names(client) == ["2.tif", "3.tif", after or "4.tif"]
    assert {listing.rights for listing in client.listings()} == {"CC0"}


def test_a_manifest_without_a_lasting_path_cannot_delete(peer, folder):
    write_manifest(*ALL[1:])
    line = f"{PROGRAM} publish f --delete --peer {peer.url} --manifest <(cat m.csv)"
    done = subprocess.run(
        ["bash", "-c", line], env=os.environ | {"MOSAIC_TOKEN": peer.token}, capture_output=True, check=False
    )
    assert done.returncode == 1 and b"save it as a file" in done.stderr


def test_a_file_loses_its_thumbnail_under_every_name_that_it_was_synced_with(peer, scan, folder):
    image = peer.ask("publish", scan("f/box/5.tif", 5))["files"][0]["id"]
    peer.run("publish", "f", "--no-thumbnails")
    assert not has_thumbnail(peer, image)


def test_a_rescan_takes_the_texts_of_a_scan_that_a_copy_of_the_folder_keeps(peer, client, scan, folder):
    peer.run("publish", shutil.copytree(folder, "g"))
    earlier = edit(client, "1.tif", title="One")
    scan("f/1.tif", 1.1)
    later = peer.ask("publish", "f", "--replace")["files"][0]["id"]
    assert {one.id: one.title for one in client.listings(name="1.tif")} == {earlier: "One", later: "One"}
    client.edit(later, name="1.tif", title="")
    Path("g/1.tif").unlink()
    for synced in ("f", "g", "f"):
        peer.run("publish", synced, "--replace", "--delete")
    assert {one.id: one.title for one in client.listings(name="1.tif")} == {later: ""}


def test_a_listing_goes_back_to_its_folder_when_a_copy_lets_go(peer, client, scan, folder):
    peer.run("publish", shutil.copytree(folder, "g"))
    Path("g/1.tif").unlink()
    peer.run("publish", "g", "--delete")
    scan("f/1.tif", 1.1)
    assert peer.ask("publish", "f", "--replace")["files"][0]["replaced"] == 1


def test_a_file_that_is_given_alone_never_replaces_its_namesake_in_the_folder_above(peer, client, scan):
    prefix = ("--name-prefix", "p/")
    scan("f/1.tif", 1), scan("f/box/1.tif", 2)
    for synced in ("f", shutil.copytree("f", "g")):
        peer.run("publish", synced, *prefix)
    above = list(client.listings(name="p/1.tif"))
    assert peer.ask("publish", scan("f/box/1.tif", 2.1), "--replace", *prefix)["files"][0]["name"] == "p/box/1.tif"
    for unknown in (scan("f/new/1.tif", 3), scan("moved/box/1.tif", 2.2)):
        assert "--folder" in peer.run("publish", unknown, "--replace", *prefix, check=False).stderr
    assert list(client.listings(name="p/1.tif")) == above


def test_more_folders_than_a_note_has_claims_can_share_a_file(peer, client, scan, new_descriptors):
    albums, logo = [Path(f"album{number}") for number in range(65)], new_descriptors()
    for album in albums:
        album.mkdir()
        np.save(album / "logo.npy", logo)
    # A plan that never ends would take all memory.
    command = [PROGRAM, "publish", *albums, "--peer", peer.url]
    subprocess.run(command, env=os.environ | {"MOSAIC_TOKEN": peer.token}, timeout=40, check=True)
    for album in albums[:-1]:
        (album / "logo.npy").unlink()
    peer.run("publish", *albums[:-1], "--delete", "--force")
    assert names(client) == ["logo.npy"]


@pytest.mark.parametrize("rival", ["folder", "manifest"])
def test_of_two_first_syncs_at_once_neither_loses_its_claim(peer, client, scan, rival):
    for name in ALL:
        scan(f"f/{name}", int(name[0]))
    shutil.copytree("f", "g")
    slow, quick = ["f"], ["g"]
    if rival == "manifest":
        slow, quick = (["f", *write_manifest(*ALL, name=name)] for name in ("f.csv", "g.csv"))

    def delete_first(source, command):
        if rival == "manifest":
            write_manifest(*ALL[1:], name=f"{source}.csv")
        else:
            Path(source, "1.tif").unlink()
        peer.run("publish", *command, "--delete")

    with proxying(before_first_write(peer, lambda: peer.run("publish", *quick))) as url:
        mosaic("publish", *slow, "--peer", url, token=peer.token)
    delete_first("f", slow)
    assert names(client) == ALL
    delete_first("g", quick)
    assert names(client) == ALL[1:]


@pytest.mark.parametrize("is_at_once", [False, True])
def test_a_rescan_in_the_folder_that_synced_first_gets_the_texts(peer, client, scan, is_at_once):
    scan("f/1.tif", 1), scan("g/1.tif", 1)
    if is_at_once:
        with proxying(before_first_write(peer, lambda: peer.run("publish", "g"))) as url:
            mosaic("publish", "f", "--peer", url, token=peer.token)
    else:
        peer.run("publish", "g"), peer.run("publish", "f")
    edit(client, "1.tif", title="One")
    scan("g/1.tif", 1.1)
    peer.run("publish", "g", "--replace")
    assert titles(client) == [("1.tif", "One")] * 2


@pytest.mark.parametrize("column", ["title", "listing name"])
def test_the_row_of_a_deleted_file_publishes_no_namesake(peer, client, scan, column):
    Path("m.csv").write_text(f"file,{column}\n1.tif,A\n2.tif,B\n3.tif,C\n")
    for number, name in enumerate(["1.tif", "2.tif", "prints/3.tif", "loans/1.tif"], 1):
        scan(f"f/{name}", number)
    sync = ("publish", "f", "--manifest", "m.csv")
    peer.run(*sync)
    published = {listing.id for listing in client.listings()}
    Path("f/1.tif").unlink()
    Path("f/2.tif").rename("f/prints/2.tif")
    for manifest in ("m.csv", "m.csv", shutil.copy("m.csv", "later.csv")):
        refusal = peer.run(*sync[:-1], manifest, check=False)
        assert refusal.returncode == 1 and refusal.stderr.count("add its folder") == 1
        assert {listing.id for listing in client.listings()} == published
    Path("m.csv").write_text(Path("m.csv").read_text().replace("1.tif", "loans/1.tif"))
    peer.run(*sync)
    assert client.search("f/loans/1.tif").results[0].match == "identical"


@pytest.mark.parametrize("password", ["old", pytest.param("new", marks=open_bug("iiif-password-is-part-of-its-place"))])
def test_a_dropped_canvas_goes_whatever_the_password(peer, client, site, password):
    for secret, numbers in (("old", (1, 2, 3)), (password, (2, 3))):
        bodies = [{"id": f"{site.url}/{number}.tif", "type": "Image"} for number in numbers]
        canvases = [{"items": [{"items": [{"body": body}]}]} for body in bodies]
        Path("www/book").write_text(json.dumps({"type": "Manifest", "items": canvases}))
        peer.run("publish", "--iiif", site.url.replace("//", f"//me:{secret}@") + "/book", "--delete")
    assert names(client) == [f"{site.url}/2.tif", f"{site.url}/3.tif"]
