"""What returns with a file whose listing has ended, and what must not."""

import shutil
import unicodedata
from pathlib import Path

import pytest
from advice import in_doubt
from proxy import before_first_write, proxying
from system.marks import open_bug
from test_mirroring import ALL, edit, folder, names, titles  # noqa: F401
from test_syncs import client, has_thumbnail, peer, scan  # noqa: F401

from local_network import mosaic

# ruff: noqa: F811


def removing_before(peer, method, *, breaks_off=False):
    """An `answer` that removes 1.tif just before the first such request, and may refuse all that follow."""
    removals = [("remove", "--name", "1.tif")]

    def answer(request):
        if breaks_off and not removals:
            request.headers["Authorization"] = "Bearer wrong"
        if request.method == method and removals:
            peer.run(*removals.pop())
        return request.send_to(peer)

    return answer


def take_away(peer, name):
    away = Path("f", name).rename("away.tif")
    peer.run("publish", "f", "--delete")
    return away


@pytest.mark.parametrize("past", ["renamed", "twin removed", "earlier scan removed"])
def test_a_deleted_file_returns_whatever_had_ended_before(peer, client, scan, folder, past):
    if past == "renamed":
        (folder / "1.tif").rename("f/one.tif")
        peer.run("publish", "f")
    elif past == "twin removed":
        peer.run("publish", shutil.copy("f/1.tif", "f/twin.tif"))
        Path("f/twin.tif").unlink()
        peer.run("remove", "--name", "twin.tif")
    else:
        (earlier,) = client.listings(name="1.tif")
        peer.run("publish", scan("f/1.tif", 1.1), "--rights", "CC0")
        peer.run("remove", earlier.id)
    take_away(peer, "one.tif" if past == "renamed" else "1.tif").rename("f/1.tif")
    peer.run("publish", "f", "--delete")
    assert {listing.name: listing.rights for listing in client.listings()} == dict.fromkeys(ALL, "CC0")


def test_a_rename_in_a_copy_of_the_folder_keeps_no_file_out(peer, client, folder):
    peer.run("publish", shutil.copytree(folder, "g"))
    Path("g/1.tif").rename("g/one.tif")
    peer.run("publish", "g")
    Path("g/one.tif").unlink()
    peer.run("publish", "g", "--delete")
    peer.run("publish", "f")
    assert {listing.name: listing.rights for listing in client.listings()} == dict.fromkeys(ALL, "CC0")


def test_a_deleted_scan_stays_out_once_its_rescan_was_removed(peer, client, scan, folder):
    away = take_away(peer, "1.tif")
    peer.run("publish", scan("f/1.tif", 1.1))
    peer.run("remove", "f/1.tif")
    away.rename("f/1.tif")
    peer.run("publish", "f")
    assert names(client) == ALL[1:]


def test_a_rescan_that_was_away_gets_the_texts_of_the_scan_that_went_with_it(peer, client, scan, folder):
    peer.run("publish", scan("f/1.tif", 1.1))
    take_away(peer, "1.tif").rename("f/1.tif")
    peer.run("publish", "f", "--replace")
    assert [listing.rights for listing in client.listings(name="1.tif")] == ["CC0"]


def test_a_deleted_text_is_still_owed_when_its_name_is_used_again(peer, scan, folder):
    take_away(peer, "1.tif")
    peer.run("publish", scan("f/1.tif", 5))
    scan("f/one.tif", 1.1)
    assert "lacks its texts" in in_doubt(peer, "f")["f/one.tif"]["message"]


def test_a_cleared_title_does_not_return_from_before_the_folder_moved(peer, client, folder):
    edit(client, "1.tif", title="Private")
    take_away(peer, "1.tif").rename("f/second.tif")
    peer.run("publish", folder.rename("g"), "--take-over")
    edit(client, "second.tif", title="")
    away = Path("g/second.tif").rename("away.tif")
    peer.run("publish", "g", "--delete")
    away.rename("g/1.tif")
    peer.run("publish", "g")
    assert (names(client), titles(client)) == (ALL, [])


@pytest.mark.parametrize("last_name", ["1.tif", "third.tif"])
def test_a_cleared_title_does_not_return_from_an_earlier_deletion(peer, client, folder, last_name):
    edit(client, "1.tif", title="Private")
    take_away(peer, "1.tif").rename("f/second.tif")
    peer.run("publish", "f")
    edit(client, "second.tif", title="")
    take_away(peer, "second.tif").rename(folder / last_name)
    peer.run("publish", "f")
    assert [(listing.title, listing.rights) for listing in client.listings(name=last_name)] == [("", "CC0")]


@pytest.mark.parametrize("change", ["rescan", "rights"])
def test_another_folder_leaves_a_deleted_file_its_texts(peer, client, scan, folder, change):
    away = take_away(peer, "1.tif")
    scan("g/poster.tif", 1)
    for _ in range(2):
        peer.run("publish", "g", *(["--rights", "Sold"] if change == "rights" else []))
    if change == "rescan":
        scan("g/poster.tif", 1.1)
        peer.run("publish", "g", "--replace")
    away.rename("f/1.tif")
    peer.run("publish", "f")
    assert [listing.rights for listing in client.listings(name="1.tif")] == ["CC0"]


def test_a_removed_title_does_not_return_from_an_earlier_deletion(peer, client, scan, folder):
    edit(client, "1.tif", title="Private")
    take_away(peer, "1.tif")
    peer.run("publish", scan("f/1.tif", 1.1))
    assert titles(client) == [("1.tif", "Private")]
    peer.run("remove", "f/1.tif")
    peer.run("publish", "f/1.tif")
    assert titles(client) == []


def test_the_undo_file_has_the_texts_of_a_file_that_returns(peer, client, folder):
    take_away(peer, "1.tif").rename("f/1.tif")
    peer.run("publish", "f", "--rights", "A mistake")
    peer.run("publish", "f", "--manifest", *Path("state/mosaic/undo").iterdir())
    assert [listing.rights for listing in client.listings()] == ["CC0"] * 4


def test_a_deleted_name_is_removed_however_its_accents_are_encoded(peer, client, scan, folder):
    name = unicodedata.normalize("NFD", "café.tif")
    peer.run("publish", scan(f"f/{name}", 5))
    away = take_away(peer, name)
    peer.run("remove", "--name", unicodedata.normalize("NFC", name))
    away.rename(folder / name)
    peer.run("publish", "f")
    assert names(client) == ALL


@pytest.mark.parametrize("ending", ["publish f/1.tif --replace", "remove g/one.tif", "remove --name 1.tif"])
def test_a_withdrawal_that_no_sync_has_seen_outlasts_its_listing(peer, client, scan, folder, ending):
    image = edit(client, "1.tif", rights="", thumbnail=False)
    scan("g/one.tif", 1), scan("f/1.tif", 5)
    peer.run(*ending.split())
    peer.run("publish", "g/one.tif")
    assert not has_thumbnail(peer, image)


@pytest.mark.parametrize("endings", ["id", "name", "id id", "replace", "replace id"])
def test_a_withdrawal_outlasts_a_removal_by_another_client(peer, client, scan, folder, endings):
    image = edit(client, "1.tif", thumbnail=False)
    end = {
        "id": lambda: client.remove(image),
        "name": lambda: client.remove_named("1.tif"),
        "replace": lambda: client.publish(scan("g/other.tif", 5), name="1.tif", replace=True, thumbnail=True),
    }
    for ending in endings.split():
        end[ending]()
    peer.run("publish", "f/1.tif")
    assert client.get(image)
    assert not has_thumbnail(peer, image)
    peer.run("publish", "f/1.tif", "--force")
    client.remove(image)
    peer.run("publish", "f/1.tif")
    assert has_thumbnail(peer, image)


def test_a_restored_thumbnail_returns_with_its_file(peer, client, folder):
    image = edit(client, "1.tif", thumbnail=False)
    (folder / "1.tif").rename("f/one.tif")
    peer.run("publish", "f")
    peer.run("publish", "f", "--force")
    take_away(peer, "one.tif").rename("f/one.tif")
    peer.run("publish", "f")
    assert has_thumbnail(peer, image)


def test_the_rescan_of_a_file_that_was_kept_out_is_not_published(peer, client, scan, folder):
    peer.run("remove", "--keep-out", scan("f/private.tif", 5))
    assert in_doubt(peer, Path(scan("f/private.tif", 5.1)).parent).keys() == {"f/private.tif"}
    assert names(client) == ALL


@pytest.mark.parametrize("before", ["PUT", "POST"], ids=["before the notes", "before the listing"])
@pytest.mark.parametrize(("name", "picture"), [("one.tif", 1), ("1.tif", 1.1)], ids=["renamed", "rescanned"])
def test_a_removal_that_overtakes_a_move_stands(peer, client, scan, folder, name, picture, before):
    (folder / "1.tif").unlink()
    scan(f"f/{name}", picture)
    with proxying(removing_before(peer, before)) as url:
        mosaic("publish", "f", "--replace", "--peer", url, token=peer.token)
    assert names(client) == ALL[1:]
    peer.run("publish", "f", "--replace")
    assert names(client) == ALL[1:]


@pytest.mark.parametrize("rights", ["Private", ""])
def test_a_listed_rescan_keeps_no_text_of_a_scan_that_is_removed_meanwhile(peer, client, scan, folder, rights):
    earlier = edit(client, "1.tif", rights=rights)
    # To one heir alone, the peer itself hands the texts.
    peer.run("publish", scan("f/1.tif", 1.1, 1.2))
    with proxying(before_first_write(peer, lambda: client.remove(earlier))) as url:
        mosaic("publish", "f", "--replace", "--peer", url, token=peer.token)
    assert [listing.rights for listing in client.listings(name="1.tif")] == ["", ""]


@pytest.mark.parametrize(
    ("before", "title"),
    [("PUT", ""), ("PUT", "Newer"), ("DELETE", "")],
    ids=["cleared before the move", "changed before the move", "cleared during the move"],
)
def test_an_edit_that_overtakes_a_move_stands(peer, client, folder, before, title):
    edit(client, "1.tif", title="Private")
    (folder / "1.tif").rename("f/one.tif")
    waiting = [title]

    def answer(request):
        if request.method == before and waiting:
            edit(client, "1.tif", title=waiting.pop())
        return request.send_to(peer)

    with proxying(answer) as url:
        mosaic("publish", "f", "--peer", url, token=peer.token)
    assert names(client) == [*ALL[1:], "one.tif"] and not waiting
    assert [listing.title for listing in client.listings(name="one.tif")] == [title]


@open_bug("running-sync-undoes-a-removal")
def test_a_removal_stands_if_the_move_that_it_overtook_breaks_off(peer, client, folder):
    (folder / "1.tif").rename("f/one.tif")
    with proxying(removing_before(peer, "POST", breaks_off=True)) as url:
        mosaic("publish", "f", "--peer", url, token=peer.token, check=False)
    peer.run("publish", "f")
    assert names(client) == ALL[1:]
