"""A sync removes only what the user named, brings back nothing that was removed, and reports what is so."""

import json
import os
import shutil
import unicodedata
import zlib

import numpy as np
import pytest
from advice import YES, in_doubt, settle
from proxy import before_first_write, proxying
from test_picture_files import tiff, tiles

from local_network import mosaic
from mosaic_client import Client, MosaicError


@pytest.fixture
def peer(new_network):
    return new_network.peers[0]


@pytest.fixture
def client(peer):
    return Client(peer.url, peer.token)


@pytest.fixture
def scan(tmp_path, monkeypatch, request):
    """Writes a file of pictures that no other test has. 1.1 is a rescan of 1."""
    monkeypatch.chdir(tmp_path)

    def page(number):
        picture = tiles([zlib.crc32(request.node.name.encode()), int(number)])
        return np.roll(picture, round(30 * (number % 1)), axis=1)

    def write(name, *numbers):
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_bytes(tiff([page(number) for number in numbers]))
        return name

    return write


def sync(peer, *arguments):
    (result,) = peer.ask("publish", *arguments)["files"]
    return result


def titles(peer):
    return {listing["id"]: listing["title"] for listing in peer.ask("list")["listings"]}


def has_thumbnail(peer, image_id):
    return peer.request("GET", f"/v1/images/{image_id}/thumbnail").status == 200


def through(url, peer, *arguments):
    return json.loads(mosaic(*arguments, "--peer", url, "--json", token=peer.token).stdout)["files"][0]


@pytest.mark.parametrize("picture", [1.1, 2])
def test_replace_after_a_plain_sync_takes_over_the_texts_and_the_withdrawal(peer, scan, picture):
    scan("scans/a.tif", 1)
    sync(peer, "scans", "--title", "Wave", "--no-thumbnails")
    scan("scans/a.tif", picture)
    new = sync(peer, "scans")["id"]
    assert not has_thumbnail(peer, new)
    assert sync(peer, "scans/a.tif" if picture == 2 else "scans", "--replace", "--dry-run")["title"] == "Wave"
    if picture == 2:
        settle(peer, {"scans/a.tif": YES}, "scans", "--replace")
    sync(peer, "scans", "--replace")
    assert titles(peer) == {new: "Wave"}
    assert not has_thumbnail(peer, new)


@pytest.mark.parametrize("is_asked", [True, False])
def test_a_scan_does_not_return_beside_its_redacted_copy(peer, scan, is_asked):
    ids = []
    for picture in (1, 1.1):
        scan("scans/a.tif", picture)
        ids.append(sync(peer, "scans", "--replace")["id"])
    scan("scans/a.tif", 1)
    if is_asked:
        settle(peer, {"scans/a.tif": "--keep-out"}, "scans")
    else:
        peer.run("remove", ids[0], "--under", "a.tif", "--keep-out")
    assert sync(peer, "scans", "--replace")["status"] == "skipped"
    assert list(titles(peer)) == ids[1:]


def test_twins_that_fill_their_room_move_in_one_sync(peer, client, scan):
    for box in range(16):
        scan(f"scans/new/{box}/cover.tif", 1)
    peer.run(
        "publish", "scans", "--title", "t" * 2048, "--url", "http://e.org/".ljust(2048, "u"), "--rights", "r" * 1024
    )
    shutil.move("scans/new", "scans/done")
    files = peer.ask("publish", "scans")["files"]
    assert [len(file["moved_from"]) for file in files] == [1] * 16
    assert {(one.name[:5], len(one.title)) for one in client.listings()} == {("done/", 2048)}


def test_a_namesake_that_is_published_meanwhile_stays(peer, scan):
    scan("paintings/1.tif", 1)
    sync(peer, "paintings")
    scan("paintings/1.tif", 1.1)
    scan("prints/1.tif", 3)
    with proxying(before_first_write(peer, lambda: sync(peer, "prints", "--title", "Print"))) as url:
        assert through(url, peer, "publish", "paintings", "--replace")["replaced"] == 1
    assert sorted(titles(peer).values()) == ["", "Print"]


def test_an_edit_during_a_replacement_is_taken_over(peer, client, scan):
    scan("scans/a.tif", 1)
    old = sync(peer, "scans", "--title", "Old")["id"]
    scan("scans/a.tif", 1.1)
    with proxying(before_first_write(peer, lambda: client.edit(old, name="a.tif", title="Edited"))) as url:
        new = through(url, peer, "publish", "scans", "--replace")["id"]
    assert titles(peer) == {new: "Edited"}


def test_a_namesake_stays_even_if_it_looks_the_same(peer, scan):
    scan("old/1.tif", 1)
    sync(peer, "old")
    assert peer.ask("search", scan("new/1.tif", 1.1))["results"][0]["match"] == "copy"
    assert sync(peer, "new", "--replace")["unrelated_of_this_name"] == 1
    assert len(titles(peer)) == 2


def test_a_name_that_the_manifest_gives_to_two_files_stands_for_neither(peer, scan, tmp_path):
    scan("front.tif", 1), scan("back.tif", 2)
    (tmp_path / "list.csv").write_text("file,listing name,title\nfront.tif,7,Front\nback.tif,7,Back\n")
    peer.run("publish", "front.tif", "back.tif", "--manifest", "list.csv")
    for number in (1, 3):
        peer.run("publish", scan("front.tif", number), "--manifest", "list.csv", "--replace")
        assert sorted(titles(peer).values()) == ["Back", "Front"]


def test_python_replaces_only_by_a_chosen_name_and_never_a_whole_document(peer, client, scan):
    pages = sync(peer, scan("album.tif", 1, 2))["page_ids"]
    for call in (
        lambda: client.publish(scan("prints/album.tif", 3), replace=True),
        lambda: client.publish("album.tif", name="album.tif", replace=True),
    ):
        with pytest.raises(MosaicError):
            call()
    assert titles(peer).keys() == set(pages)


@pytest.mark.parametrize("synced_first", [False, True])
def test_rescanned_pages_keep_their_own_texts(peer, client, scan, synced_first):
    scan("albums/a.tif", 1, 2, 3, 4)
    for number, image_id in enumerate(sync(peer, "albums")["page_ids"], 1):
        client.edit(image_id, name="a.tif", title=f"Plate {number}", thumbnail=False if number == 3 else None)
    # Two pages have changed places, and the last does not look like its earlier scan.
    scan("albums/a.tif", 1, 3.1, 2.1, 5)
    if synced_first:
        sync(peer, "albums")
    settle(peer, {"albums/a.tif": YES}, "albums", "--replace")
    ids = sync(peer, "albums", "--replace")["page_ids"]
    assert titles(peer) == dict(zip(ids, ["Plate 1", "Plate 3", "Plate 2", "Plate 4"], strict=True))
    assert [has_thumbnail(peer, image_id) for image_id in ids] == [True, False, True, True]


def test_a_page_whose_texts_would_be_lost_is_kept(peer, client, scan):
    scan("albums/a.tif", 1, 2)
    second = sync(peer, "albums")["page_ids"][1]
    client.edit(second, name="a.tif", title="Plate 2")
    scan("albums/a.tif", 1, 3, 4)
    assert [listing["id"] for listing in in_doubt(peer, "albums", "--replace")["albums/a.tif"]["keeps"]] == [second]
    assert titles(peer)[second] == "Plate 2"


def test_a_shorter_document_loses_pages_only_if_it_is_given_alone(peer, scan):
    scan("albums/a.tif", 1, 2, 3)
    ids = sync(peer, "albums")["page_ids"]
    for pages in ([1], [1, 2]):
        scan("albums/a.tif", *pages)
        assert "fewer pages" in in_doubt(peer, "albums", "--replace")["albums/a.tif"]["message"]
        assert titles(peer).keys() == set(ids)
    assert sync(peer, "albums/a.tif", "--replace")["replaced"] == 1

    scan("albums/a.tif", 1, 2, 3)
    for _ in range(2):
        result = sync(peer, "albums", "--replace")
        assert (result["status"], result["skipped_page_ids"]) == ("unchanged", [ids[2]])
    assert "skipped: " in peer.run("publish", "albums").stdout


def test_a_removed_page_stays_removed_through_rescans(peer, scan):
    scan("albums/a.tif", 1, 2, 3)
    peer.run("remove", sync(peer, "albums")["page_ids"][1])
    for pages in ([1, 2, 3.1], [1.1, 2.1, 3.2], [1.1, 2.2, 3.2]):
        scan("albums/a.tif", *pages)
        first, _, third = sync(peer, "albums", "--replace")["page_ids"]
        assert titles(peer).keys() == {first, third}


def test_a_removed_rescan_stays_removed_without_the_cache_and_the_next_is_published(peer, scan, tmp_path):
    scan("scans/a.tif", 1)
    first = sync(peer, "scans")["id"]
    scan("scans/a.tif", 1.1)
    peer.run("remove", sync(peer, "scans")["id"])
    shutil.move(tmp_path / "cache", tmp_path / "aside")
    assert sync(peer, "scans", "--replace")["status"] == "skipped"
    assert titles(peer).keys() == {first}
    shutil.copytree(tmp_path / "aside", tmp_path / "cache", dirs_exist_ok=True)
    scan("scans/a.tif", 1.2)
    assert sync(peer, "scans", "--replace")["replaced"] == 1


@pytest.mark.parametrize("by", [["scans/new/gone.tif"], ["--name", "new/gone.tif"]])
def test_removals_and_withdrawals_follow_a_renamed_file(peer, client, scan, tmp_path, by):
    scan("scans/new/gone.tif", 1), scan("scans/new/hidden.tif", 2)
    hidden = peer.ask("publish", "scans")["files"][1]["id"]
    peer.run("remove", *by)
    client.edit(hidden, name="new/hidden.tif", thumbnail=False)
    (tmp_path / "scans/new").rename(tmp_path / "scans/2026")
    assert peer.ask("publish", "scans")["counts"] == {"skipped": 1, "published": 1}
    assert titles(peer).keys() == {hidden}
    assert not has_thumbnail(peer, hidden)


@pytest.mark.parametrize("has_cache", [True, False])
def test_a_removal_during_a_sync_is_not_undone(peer, client, scan, tmp_path, has_cache):
    scan("scans/a.tif", 1)
    image_id = sync(peer, "scans")["id"]
    if not has_cache:
        shutil.rmtree(tmp_path / "cache")
    with proxying(before_first_write(peer, lambda: client.remove(image_id))) as url:
        assert through(url, peer, "publish", "scans", "--title", "New")["status"] == "skipped"
    assert titles(peer) == {}


@pytest.mark.parametrize("change", [{"done": False}, {"title": "Of a failed command"}, {"name": "lost"}])
def test_a_file_is_unchanged_only_if_its_record_says_so(peer, scan, change):
    scan("scans/a.tif", 1)
    sync(peer, "scans", "--title", "Right")

    def answer(request):
        status, body, clock = request.send_to(peer)
        if "/mine" in request.target:
            record = json.loads(body)
            record["listings"][0].update(change)
            body = json.dumps(record).encode()
        return status, body, clock

    assert sync(peer, "scans", "--title", "Right")["status"] == "unchanged"
    with proxying(answer) as url:
        assert through(url, peer, "publish", "scans", "--title", "Right")["status"] == "published"


def test_removing_a_document_that_cannot_be_read_to_its_end_fails(peer, scan, tmp_path):
    sync(peer, scan("a.tif", 1, 2, 3))
    whole = (tmp_path / "a.tif").read_bytes()
    # The last page's pixels are said to begin past the end of the file.
    offset = whole.rindex(b"\x11\x01\x04\x00\x01\x00\x00\x00") + 8
    (tmp_path / "a.tif").write_bytes(whole[:offset] + b"\xff\xff\xff\x00" + whole[offset + 4 :])
    done = peer.run("remove", "a.tif", check=False)
    assert done.returncode == 1 and "--name" in done.stderr


def test_recycle_bins_are_left_out_unless_they_are_given(peer, scan):
    for number, folder in enumerate(("#recycle", "@Recycle", "$Recycle.Bin/S-1", "@eaDir", "#1 box")):
        scan(f"share/{folder}/a.tif", number)
    assert sync(peer, "share")["name"] == "#1 box/a.tif"
    assert sync(peer, "share/#recycle")["status"] == "published"


@pytest.mark.parametrize("prefix", ["", "été/"])
def test_a_name_is_found_however_its_accents_are_spelled(peer, scan, prefix):
    sync(peer, scan(unicodedata.normalize("NFD", "Müller.tif"), 1), "--name-prefix", prefix)
    assert len(peer.ask("list", "--name", f"{prefix}Müller.tif")["listings"]) == 1
    peer.run("remove", "--name", f"{prefix}Müller.tif")
    assert titles(peer) == {}


def test_a_row_is_not_given_to_a_namesake_of_its_file(peer, scan, tmp_path):
    scan("scans/1.tif", 1), scan("scans/loans/1.tif", 2), scan("scans/loans/2.tif", 3)
    (tmp_path / "scans/list.csv").write_text("file,title\n1.tif,Ours\nloans/2.tif,Loan\n")
    peer.run("publish", "scans/loans", "--manifest", "scans/list.csv")
    assert list(titles(peer).values()) == ["Loan"]


def test_utf8_is_not_read_in_another_encoding(peer, scan, tmp_path):
    (tmp_path / "list.csv").write_text("file,title\na.tif,Café\n")
    done = peer.run("publish", scan("a.tif", 1), "--manifest", "list.csv", "--encoding", "windows-1252", check=False)
    assert "it is UTF-8 text" in done.stderr
    assert titles(peer) == {}


def test_a_row_for_a_file_behind_a_link_fails(peer, scan, tmp_path):
    scan("scans/1.tif", 1), scan("elsewhere/2.tif", 2)
    (tmp_path / "scans/prints").symlink_to("../elsewhere")
    (tmp_path / "scans/list.csv").write_text("file,title\n1.tif,One\nprints/2.tif,Two\n")
    done = peer.run("publish", "scans", "--manifest", "scans/list.csv", check=False)
    assert done.returncode == 1 and "line 3" in done.stderr
    peer.run("publish", "scans", "scans/prints", "--manifest", "scans/list.csv")
    assert sorted(titles(peer).values()) == ["One", "Two"]


def test_square_brackets_are_part_of_a_name(peer, scan):
    scan("2019/private.tif", 1), scan("[2019]/a.tif", 2)
    assert sync(peer, "[2019]", "--title=[Untitled]")["name"] == "a.tif"
    assert list(titles(peer).values()) == ["[Untitled]"]
    for number, name in enumerate(("Untitled", "[Untitled]"), 3):
        sync(peer, scan("b.tif", number), "--name", name)
    peer.run("remove", "--name", "[Untitled]")
    assert [listing["name"] for listing in peer.ask("list")["listings"]] == ["Untitled", "a.tif"]


def test_namesakes_with_rare_endings_do_not_replace_each_other(peer, scan):
    scan("one/1.ptif", 1), scan("two/1.ptif", 2)
    for _ in range(2):
        peer.run("publish", "one", "two", "--name-prefix", "archive/", "--replace", "--jobs", 1)
        assert len(titles(peer)) == 2


@pytest.mark.parametrize("at_once", [True, False])
def test_renumbered_files_are_not_taken_for_removed_ones(peer, client, scan, tmp_path, at_once):
    scan("scans/1.tif", 1), scan("scans/2.tif", 2), scan("scans/3.tif", 3)
    first, second, third = (file["id"] for file in peer.ask("publish", "scans")["files"])
    client.remove(third)
    client.edit(second, name="2.tif", thumbnail=False)
    # The second picture is replaced under its old name before its turn comes, and takes the path of a removed one.
    (tmp_path / "scans/3.tif").unlink()
    scan("scans/2.tif", 1)
    if not at_once:
        settle(peer, {"scans/2.tif": YES}, "scans", "--replace")
    scan("scans/3.tif", 2)
    if not at_once:
        settle(peer, {"scans/3.tif": YES}, "scans", "--replace")
    peer.run("publish", "scans", "--replace", "--jobs", 1)
    assert titles(peer).keys() == {first, second}
    assert not has_thumbnail(peer, second)

    peer.run("remove", "--name", "3.tif")
    (tmp_path / "scans/3.tif").rename(tmp_path / "scans/4.tif")
    peer.run("publish", "scans")
    assert titles(peer).keys() == {first}


def test_a_picture_that_replaces_bare_descriptors_has_a_thumbnail(peer, client, scan, new_descriptors):
    client.publish(new_descriptors(), name="work")
    assert has_thumbnail(peer, sync(peer, scan("a.tif", 1), "--name", "work", "--replace")["id"])


def test_a_rescan_is_told_from_a_namesake_without_the_cache(peer, scan, tmp_path):
    sync(peer, scan("a.tif", 1))
    shutil.rmtree(tmp_path / "cache")
    assert sync(peer, scan("a.tif", 2), "--replace")["replaced"] == 1


@pytest.mark.parametrize("given", ["scans/loans", "scans/loans/1.tif"])
@pytest.mark.parametrize("has_row", [True, False])
def test_a_part_of_a_collection_gets_no_row_of_a_namesake_above_it(peer, scan, tmp_path, given, has_row):
    scan("scans/1.tif", 1), scan("scans/loans/1.tif", 2), scan("scans/loans/2.tif", 3)
    (tmp_path / "list.csv").write_text("file,title\n1.tif,Ours\nloans/2.tif,Other\n" + "loans/1.tif,Loan\n" * has_row)
    peer.run("publish", given, "--manifest", "list.csv", check=False)
    assert set(titles(peer).values()) - {"Other"} == ({"Loan"} if has_row else set())


def test_a_row_whose_texts_look_like_headings_is_a_row(peer, scan, tmp_path):
    (tmp_path / "list.csv").write_text("file,title,rights\na.tif,Path,Copyright\n")
    peer.run("publish", scan("a.tif", 1), "--manifest", "list.csv")
    assert list(titles(peer).values()) == ["Path"]


def test_python_spells_a_name_that_is_not_utf8_as_the_command_does(peer, client, scan):
    file = scan(os.fsdecode(b"caf\xe9.tif"), 1)
    client.publish(file)
    assert [listing.name for listing in client.listings()] == ["caf%E9.tif"]
    assert client.remove_named(file).removed == 1
    client.publish(file, name=b"caf\xe9.tif")
    assert [listing.name for listing in client.listings()] == ["caf%E9.tif"]
