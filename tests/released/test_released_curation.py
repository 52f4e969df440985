"""The orders, notes and backups of each release still do their work in this build."""

from pathlib import Path

import pytest
from curated_fixture import NOTE, draw
from fixture import features_of
from test_released_data import released_network

from local_network import running_network
from mosaic_client import Client


@pytest.fixture(params=sorted(Path(__file__).with_name("curated").iterdir()), ids=lambda path: path.name)
def network(request, tmp_path):
    with released_network(request.param, tmp_path) as network:
        network.settle()
        yield network


def assert_remembered(peer, scans):
    assert peer.request("GET", "/v1/notes?kind=shelf").json()["notes"] == [NOTE]
    # Only its look tells that this rescan is of the removed picture.
    draw(scans / "removed.jpg", 60)
    (scans / "removed.jpg").rename(scans / "rescan.jpg")
    draw(scans / "new.jpg", 80)
    assert "rescan.jpg" in peer.run("publish", scans, check=False).stderr
    rights = {listing.name: listing.rights for listing in Client(peer.url, peer.token).listings()}
    assert rights.keys() - {"blocked"} == {"kept.jpg", "new.jpg"}
    assert rights["kept.jpg"] == "CC0"


def test_orders_and_notes_are_in_force(network):
    for peer in network.peers:
        assert not Client(peer.url, peer.token).search(features_of(0)).results
    assert_remembered(network.peers[0], network.folder / "scans")


def test_the_backup_is_restored_with_its_notes(network):
    folder = network.folder / "new"
    folder.mkdir()
    (folder / "publisher.key").hardlink_to(network.folder / "publisher.key")
    network.cluster("down")
    with running_network(3, folder=folder) as other:
        other.peers[0].run("restore", network.folder / "backup")
        assert_remembered(other.peers[0], network.folder / "scans")
