"""A sync after a recovery has lost some of its notes, or while the catalogue lags behind a record."""

import json
import re
from contextlib import contextmanager
from pathlib import Path

import pytest
from advice import in_doubt
from proxy import proxying
from system.marks import open_bug
from test_mirroring import ALL, folder, names  # noqa: F401
from test_syncs import client, has_thumbnail, peer, scan  # noqa: F401

from local_network import mosaic

# ruff: noqa: F811


@contextmanager
def rewriting(peer, rewrite):
    """Yields a way to run commands, whose answers pass through `rewrite(request, answer)`."""

    def answer(request):
        status, body, clock = request.send_to(peer)
        return status, json.dumps(rewrite(request, json.loads(body))).encode(), clock

    with proxying(answer) as url:
        yield lambda *arguments: mosaic(*arguments, "--peer", url, token=peer.token)


@pytest.fixture
def lose(peer, scan):
    """Syncs the folder f. The result erases those of its notes whose kind starts with the pattern."""
    saved = []

    def record(request, answer):
        saved.extend(json.loads(request.body)["notes"] if request.method == "PUT" else [])
        return answer

    def erase(kind):
        keys = {(note["kind"], note["key"]) for note in saved if re.match(kind, note["kind"])}
        notes = [{"kind": kind, "key": key, "value": ""} for kind, key in keys]
        assert notes and peer.request("PUT", "/v1/notes", json.dumps({"notes": notes}).encode()).status == 200

    for name in ALL:
        scan(f"f/{name}", int(name[0]))
    with rewriting(peer, record) as run:
        run("publish", "f")
    return erase


def sync_in_era(era, peer, *options):
    """Returns how many looks it has read."""
    targets = []

    def rewrite(request, answer):
        targets.append(request.target)
        return answer | {"era": era} if "notes" in answer else answer

    with rewriting(peer, rewrite) as run:
        run("publish", "f", *options)
    return sum("kind=look" in target for target in targets)


def test_deleted_files_are_found_though_their_index_was_lost(peer, client, lose):
    lose("listings of")
    Path("f/1.tif").unlink()
    sync_in_era(1, peer, "--delete")
    assert names(client) == ALL[1:]
    Path("f/2.tif").unlink()
    sync_in_era(1, peer, "--delete")
    assert names(client) == ALL[2:]


@pytest.mark.parametrize("has_receipt", [True, False])
def test_deleted_files_are_found_though_their_note_was_lost(peer, client, lose, has_receipt):
    lose("listing$")
    if not has_receipt:
        lose("claims on")
    Path("f/1.tif").unlink()
    sync_in_era(1, peer)
    assert [(gone["name"], gone["removed"]) for gone in peer.ask("publish", "f", "--delete")["gone"]] == [
        ("1.tif", has_receipt)
    ]
    assert names(client) == (ALL[1:] if has_receipt else ALL)


@open_bug("delete-misses-a-listing-whose-note-is-lost")
def test_a_deleted_file_is_found_though_its_note_and_index_were_lost(peer, client, lose):
    lose("listing")
    Path("f/1.tif").unlink()
    sync_in_era(1, peer, "--delete")
    assert names(client) == ALL[1:]


@pytest.mark.parametrize("how", ["in a new era", "once its file is back", "by force"])
def test_a_lost_look_is_saved_again(peer, scan, lose, how):
    lose("look")
    if how == "once its file is back":
        away = Path("f/1.tif").rename("away.tif")
        sync_in_era(1, peer)
        away.rename("f/1.tif")
    if how == "by force":
        peer.run("publish", "f", "--force")
    else:
        sync_in_era(1, peer)
    peer.run("remove", "--name", "1.tif")
    Path("f/1.tif").unlink()
    scan("f/one.tif", 1.1)
    assert "which you removed" in in_doubt(peer, "f")["f/one.tif"]["message"]


def test_looks_are_checked_once_after_each_recovery(peer, folder):
    assert [sync_in_era(era, peer) for era in (0, 1, 1, 2, 2)] == [0, len(ALL), 0, len(ALL), 0]


def test_a_removal_counts_as_later_than_a_deletion_though_the_run_number_was_lost(peer, client, scan, lose):
    away = Path("f/1.tif").rename("away.tif")
    peer.run("publish", "f", "--delete")
    lose("sync")
    peer.run("publish", scan("g/1.tif", 1.1))
    peer.run("remove", "g/1.tif")
    away.rename("f/1.tif")
    assert "which you removed" in in_doubt(peer, "f")["f/1.tif"]["message"]
    assert names(client) == ALL[1:]


@pytest.mark.parametrize(
    "command",
    ["publish f --delete", "publish f --replace", "publish f --no-thumbnails", "remove f", "publish f/1.tif --replace"],
)
def test_a_listing_that_the_catalogue_still_lacks_is_found(peer, client, scan, folder, command):
    (unfinished,) = client.listings(name="1.tif")

    def hide(request, answer):
        if request.target.startswith("/v1/listings") and "listings" in answer:
            answer["listings"] = [one for one in answer["listings"] if one["id"] != unfinished.id]
        return answer

    (folder / "1.tif").unlink()
    if "--delete" not in command:
        peer.run("publish", scan("f/1.tif", 1.1))
    with rewriting(peer, hide) as run:
        run(*command.split())
    assert not has_thumbnail(peer, unfinished.id)
