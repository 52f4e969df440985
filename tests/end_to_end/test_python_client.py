import shutil
import subprocess
import sys

import numpy as np
import pytest

from demo import make_edited_copy, wallpapers
from local_network import REPOSITORY, another_publisher, running_network
from mosaic_client import Busy, Client, MosaicError, Removal, Removed


@pytest.fixture
def client(network):
    return Client(network.peers[0].url, network.peers[0].token)


def test_arrays_of_any_type_and_order_are_one_image(client, new_descriptors):
    descriptors = new_descriptors()
    image_id = client.publish(descriptors, name="été & 1+1", title="Oak", rights="CC0")
    answer = client.search(np.asfortranarray(descriptors[::-1], np.float64), k=1, exhaustive=True)
    (result,) = answer.results
    assert (result.id, result.match, result.score, answer.partial) == (image_id, "identical", 1, False)
    assert result.listings == client.get(image_id) == [item for item in client.listings() if item.id == image_id]
    assert (result.listings[0].name, result.listings[0].rights) == ("été & 1+1", "CC0")
    assert client.remove(image_id) == Removal(1, 0)
    assert client.search(descriptors).results == []


def test_none_keeps_a_text_and_an_empty_one_clears_it(client, new_descriptors):
    descriptors = new_descriptors()
    image_id = client.publish(descriptors, name="oak", title="Oak", url="https://e.org", rights="CC0")
    client.publish(descriptors, name="oak", url="")
    client.edit(image_id, name="oak", title="Elm", thumbnail=False)
    (listing,) = client.get(image_id)
    assert (listing.title, listing.url, listing.rights) == ("Elm", "", "CC0")
    client.remove(image_id)


def test_finds_a_picture_from_its_copy(client, tmp_path):
    original = wallpapers()[0]
    make_edited_copy(original, tmp_path / "copy.jpg")
    client.publish(str(original))
    best = client.search((tmp_path / "copy.jpg").read_bytes()).results[0]
    assert (best.match, best.listings[0].name) == ("copy", original.name)
    assert client.remove_named(original.name).removed == 1


def test_a_mistaken_url_is_not_taken_for_a_removal(network, new_descriptors):
    mistaken = Client(network.peers[0].url + "/v1", network.peers[0].token)
    with pytest.raises(MosaicError) as refused:
        mistaken.publish(new_descriptors(), name="new", unless_removed=True)
    assert not isinstance(refused.value, Removed)
    with pytest.raises(MosaicError):
        mistaken.thumbnail("0" * 32)


def test_refusals_carry_their_code(network, client, new_descriptors):
    for call, code in [
        (lambda: client.publish(np.zeros((480, 640, 3), np.uint8)), "bad_request"),
        (lambda: client.publish(np.full((5, 128), np.nan)), "bad_request"),
        (lambda: client.search(b"no picture"), "unsupported_type"),
        (lambda: client.get("0" * 32), "not_found"),
        (lambda: client.publish(new_descriptors(), title=float("nan")), "bad_request"),
        (lambda: Client(network.peers[0].url).publish(new_descriptors()), "unauthorized"),
    ]:
        with pytest.raises(MosaicError) as refused:
            call()
        assert refused.value.code == code


def test_a_peer_without_a_quorum_is_busy(new_descriptors):
    with running_network(3) as network:
        for peer in network.peers[1:]:
            peer.kill()
        with pytest.raises(Busy):
            Client(network.peers[0].url, network.peers[0].token, patience_s=0).publish(new_descriptors())


def test_searches_by_id_region_and_publisher_and_their_thumbnails(network, client):
    picture = wallpapers()[1]
    image_id = client.publish(picture, name="mine")
    assert client.search(image_id).results[0].match == "identical"
    part = client.search(picture, region=(0.4, 0, 0.6, 1)).results[0]
    assert (part.id, part.match, part.mirrored) == (image_id, "copy", False) and part.result_area.x > 0.35
    assert client.search(image_id, others_only=True).results == []
    with another_publisher(network.peers[0]) as peer:
        other = Client(peer.url, peer.token)
        other.publish(picture, name="theirs", thumbnail=False)
        (theirs,) = client.listings(publisher=other.publisher)
    assert client.search(image_id, others_only=True).results[0].listings == [theirs]
    (mine,) = client.search(image_id, exclude_publisher=theirs.publisher).results[0].listings
    jpeg = network.peers[1].request("GET", f"/v1/images/{image_id}/thumbnail").body
    assert [client.thumbnail(image) for image in (image_id, mine, theirs)] == [jpeg, jpeg, None]
    assert client.audit(image_id).min_copies >= 3


def test_a_careful_publish_brings_back_nothing(client, new_descriptors):
    descriptors = new_descriptors()
    client.remove(client.publish(descriptors, name="withdrawn", unless_removed=True))
    with pytest.raises(Removed):
        client.publish(descriptors, name="withdrawn", unless_removed=True)
    assert client.search(descriptors).results == []


def test_pip_installs_it_from_the_repository(tmp_path):
    for name in ("python", "scripts"):
        shutil.copytree(REPOSITORY / name, tmp_path / "clone" / name)
    shutil.copy(REPOSITORY / "pyproject.toml", tmp_path / "clone")
    offline = ["--no-index", "--no-build-isolation", "--no-deps"]
    subprocess.run(
        [sys.executable, "-m", "pip", "install", *offline, "--target=site", "./clone"], cwd=tmp_path, check=True
    )
    installed = {file.name for file in (tmp_path / "site/mosaic_client").glob("*.*")}
    assert installed == {file.name for file in (REPOSITORY / "python/mosaic_client").glob("*.*")}
