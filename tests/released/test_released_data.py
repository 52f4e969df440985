"""What each release stored opens whole in this build."""

import json
import subprocess
import tarfile
from contextlib import contextmanager
from datetime import datetime
from pathlib import Path

import pytest
from fixture import DESCRIPTORS, IN_LOG, REMOVED_IN_FILES, REMOVED_IN_LOG, features_of, label_of, thumbnail_of

from local_network import PROGRAM, Network, first_port, mosaic, running_network, wait_for
from mosaic_client import Client

REMOVED = {*REMOVED_IN_FILES, *REMOVED_IN_LOG}
WITH_STAMPS = {"f5658c8b", "ad6085a2"}


@contextmanager
def released_network(archive, tmp_path):
    with tarfile.open(archive) as packed:
        packed.extractall(tmp_path)
    cluster = json.loads((tmp_path / "cluster.json").read_text())
    # The ports of that day may be taken, so the peers move to some that a new network finds free.
    with running_network(len(cluster["peers"])) as other:
        for peer, free in zip(cluster["peers"], other.peers, strict=True):
            peer.update(address=free.address, http=free.url)
    (tmp_path / "cluster.json").write_text(json.dumps(cluster))
    try:
        Network(tmp_path).cluster("up")
        yield Network(tmp_path)
    finally:
        mosaic("cluster", "down", "--dir", tmp_path, check=False)


@pytest.fixture(params=["0.1.0", "0.2.0", "0.3.0", "0.4.0", "9d7d5af", "96fc6b6", "f5658c8b", "ad6085a2"])
def network(request, tmp_path):
    with released_network(Path(__file__).with_name(f"{request.param}.tar.xz"), tmp_path) as network:
        yield network


def assert_whole(network, ids):
    network.settle()
    for image, image_id in enumerate(ids):
        peer = network.peers[image % len(network.peers)]
        client = Client(peer.url, peer.token)
        # The edited copy has another id, and so can be found only through postings.
        answers = [client.search(features_of(image, edited)) for edited in (False, True)]
        assert not any(answer.partial for answer in answers)
        if image in REMOVED:
            assert image_id not in [result.id for answer in answers for result in answer.results]
            assert peer.request("GET", f"/v1/images/{image_id}").status == 404
            continue
        assert [answer.results[0].id for answer in answers] == [image_id, image_id]
        (listing,) = client.get(image_id)
        assert label_of(image).items() <= vars(listing).items()
        assert peer.request("GET", f"/v1/images/{image_id}/thumbnail").body == thumbnail_of(image)
        audit = peer.request("GET", f"/v1/images/{image_id}/audit").json()
        assert (audit["postings"], audit["min_copies"]) == (DESCRIPTORS, 3)
    assert {listing.id for listing in client.listings()} == {ids[n] for n in range(len(ids)) if n not in REMOVED}
    for peer in network.peers:
        assert b"\nmosaic_disk_damage_total 0\n" in peer.request("GET", "/metrics").body


def test_released_folders_open_whole_and_take_more(network, request):
    began = datetime.now()
    facts = json.loads((network.folder / "facts.json").read_text())
    ids = facts["ids"]
    assert len(ids) == IN_LOG.stop
    assert_whole(network, ids)
    assert {peer.status()["vocabulary"]["digest"] for peer in network.peers} == {facts["digest"]}
    for peer in network.peers:
        assert peer.ask("upgrade")["level"] == 3
        # Earlier releases refuse any other format than 1, before they touch the folder.
        assert json.loads((peer.data / "membership.json").read_text())["format"] > 1

    # Old files now merge with new ones, and must open again.
    client = Client(network.peers[0].url, network.peers[0].token)
    ids += [client.publish(features_of(image), **label_of(image)) for image in range(len(ids), 2 * len(ids))]
    network.cluster("down")
    network.cluster("up")
    assert_whole(network, ids)

    # An old listing is not dated by the upgrade, nor by an edit.
    old = next(image for image in range(IN_LOG.stop) if image not in REMOVED)
    client.edit(ids[old], name=label_of(old)["name"], title="edited")
    assert len(client.search(ids[-1], since=began).results) == 1
    assert client.search(ids[old], since=began).results == []
    assert (client.get(ids[old])[0].published_at is not None) == (
        request.node.callspec.params["network"] in WITH_STAMPS
    )


@pytest.mark.parametrize("network", ["0.1.0", "96fc6b6"], indirect=True)
def test_a_released_network_gets_a_steward_and_its_invite_works_until_the_first_expulsion(network):
    first, _, expelled = network.peers
    network.cluster("add", "--peers", 1)
    network.settle()
    assert first.ask("members")["stewards"] == []
    done = first.run("expel", expelled.status()["id"], "--steward-key", network.folder / "steward.key")
    assert "had no steward" in done.stderr
    wait_for(lambda: not expelled.is_running(), "the expelled peer to end")
    network.cluster("down")
    network.cluster("up")
    assert_whole(network, json.loads((network.folder / "facts.json").read_text())["ids"])

    command = [PROGRAM, "peer", "--data", network.folder / "late", "--join", first.data.with_suffix(".invite")]
    command += ["--client-only", "--http", f"127.0.0.2:{first_port()}", "--token-file", network.folder / "token"]
    command += ["--publisher-key", network.folder / "publisher.key"]
    assert "invite has ended" in subprocess.run(command, capture_output=True, text=True, timeout=20).stderr


@pytest.mark.parametrize("network", ["96fc6b6"], indirect=True)
def test_only_the_founder_or_the_operators_name_a_released_networks_first_steward(network):
    named, other = (("--steward-key", network.folder / name) for name in ("named.key", "other.key"))
    block = ("block", "--image", "ab" * 16, "--reason", "spam")
    assert "Only the founder's peer" in network.peers[1].run(*block, *named, check=False).stderr
    key = mosaic("steward", "key", *named).stdout.strip()
    network.cluster("down")
    network.cluster("up", "--", "--first-steward", key)
    network.settle()
    assert "Only the founder's peer" in network.peers[1].run(*block, *other, check=False).stderr
    network.peers[1].run(*block, *named)
    assert network.peers[2].ask("members")["stewards"] == [key]
