"""Writes that overlap end as some order of them would, and one that was given up overrides nothing."""

import random
import socket
import subprocess
import sys
import time
from contextlib import ExitStack
from functools import partial

from local_network import REPOSITORY

from .images import descriptors, features, id_of
from .marks import needs_prompt_cores, open_bug, require, takes_minutes
from .peers import NO_ANSWER, sure
from .pictures import picture, save
from .timing import timed, together

pytestmark = needs_prompt_cores


@takes_minutes(2)
def test_an_edit_does_not_undo_a_removal(site):
    peers = site.found(5)
    distant = site.distant_client(peers[0], 100)
    removed = []

    def race(number, name, removal, lead):
        image_id = peers[0].save(descriptors(number), name=name, title="old")
        edit = partial(peers[1].edit, image_id, name=name, title="new")
        if together(edit, partial(removal, image_id), delays=[max(lead, 0), max(-lead, 0)])[1].status == 200:
            removed.append(number)

    for number in range(150):
        race(number, "", peers[2].remove, random.uniform(-0.0015, 0.0005))
    for number in range(150, 170):
        race(number, f"n{number}", distant.remove, random.uniform(-0.1, 0.25))
    for number in range(170, 190):
        race(number, f"n{number}", lambda _, n=number: distant.remove_named(f"n{n}"), random.uniform(-0.1, 0.25))
    require(sum(number >= 150 for number in removed) >= 20, "too few removals were acknowledged")
    # Longer than any holder's finishing.
    time.sleep(30)
    assert peers[4].tally({number: id_of(descriptors(number)) for number in removed}) == {"missing": len(removed)}


def scan(seed):
    return features(descriptors(seed), seed, thumbnail=b"\xff\xd8\xff thumbnail %d" % seed)


def test_a_replacement_keeps_an_edit_that_it_overlaps(site):
    peers = site.found(5)
    for number in range(60):
        name = f"scan{number}.tif"
        took, old = timed(partial(peers[0].save, scan(2 * number), name=name, rights="CC0"))
        edit = partial(peers[1].edit, old, name=name, rights="All rights reserved", thumbnail=False)
        replacement = partial(peers[2].publish, scan(2 * number + 1), name=name, replace=True)
        if all(answer.status == 200 for answer in together(edit, replacement, delays=[0, random.uniform(0, took)])):
            # Either the replacement took the edit over, or the edited listing stays beside it.
            assert "All rights reserved" in [listing["rights"] for listing in peers[3].catalogue(name=name)]


def test_a_replacement_keeps_the_texts_of_one_that_it_overlaps(site):
    peers = site.found(5)
    distant = site.distant_client(peers[0], 60)
    for number in range(20):
        name = f"scan{number}.tif"
        peers[0].save(scan(3 * number), name=name, rights="CC0")
        first = partial(distant.publish, scan(3 * number + 1), name=name, replace=True, rights="All rights reserved")
        second = partial(peers[2].publish, scan(3 * number + 2), name=name, replace=True)
        if all(answer.status == 200 for answer in together(first, second, delays=[0, random.uniform(0.2, 0.7)])):
            assert [listing["rights"] for listing in peers[3].catalogue(name=name)] != ["CC0"]


def test_an_edit_keeps_a_correction_of_the_size_that_it_overlaps(site):
    peers = site.found(5)
    distant = site.distant_client(peers[0], 60)
    for number in range(20):
        rows, name = descriptors(number), f"scan{number}.tif"
        image_id = peers[0].save(features(rows), name=name)
        edit = partial(distant.edit, image_id, name=name, title="new title")
        correction = partial(peers[1].publish, features(rows, 2, size=(6400, 6400)), name=name)
        if together(edit, correction, delays=[0, random.uniform(0, 0.3)])[1].status == 200:
            assert sure(partial(peers[2].get, image_id))["width"] == 6400


def test_racing_replacements_of_one_name_succeed_or_name_their_rivals(site):
    peers = site.found(5)
    answers = together(*(partial(peers[n % 5].publish, descriptors(n), name="n", replace=True) for n in range(64)))
    refused = [answer for answer in answers if answer.status != 200]
    assert all(status == 503 and "other replacements of this name" in body["message"] for status, body in refused)
    # Time for a holder to finish one that was cut short.
    time.sleep(30)
    assert len(refused) < 64
    assert len(peers[0].catalogue()) == 1


def test_64_racing_replacements_of_one_name_all_succeed(site):
    peers = site.found(5)
    answers = together(*(partial(peers[n % 5].publish, descriptors(n), name="n", replace=True) for n in range(64)))
    assert [answer.status for answer in answers] == [200] * 64
    assert len(peers[0].catalogue()) == 1


def test_a_paused_peer_drops_the_writes_of_clients_that_have_hung_up(site):
    first, second, _, paused = site.found(4)
    gone, kept = first.save(descriptors(1), name="gone.jpg"), first.save(descriptors(2), name="kept.jpg")
    paused.pause()
    require(paused.publish(descriptors(1), name="gone.jpg", timeout=2).status == NO_ANSWER, "a paused peer answers")
    require(paused.remove(kept, timeout=2).status == NO_ANSWER, "a paused peer answers")
    time.sleep(10)
    first.erase(gone)
    first.save(descriptors(2), name="kept.jpg")
    paused.resume()
    time.sleep(12)
    assert (second.has(kept), second.has(gone)) == (True, False)


@open_bug("K1-late-write-overrides")
def test_a_plain_write_that_a_proxy_passes_on_late_overrides_nothing(site):
    peer, *_ = site.found(3)
    image_id = peer.save(descriptors(1), name="kept")
    with ExitStack() as stack:
        proxy = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        url = f"http://127.0.0.1:{proxy.getsockname()[1]}/v1/images/{image_id}"
        client = subprocess.run(["curl", "-s", "-m1", "-XDELETE", "-H", f"Authorization: Bearer {peer.token}", url])
        require(client.returncode == 28, "the client gives up")
        held = stack.enter_context(proxy.accept()[0]).recv(9999)
        peer.save(descriptors(1), name="kept", title="Later")
        upstream = stack.enter_context(socket.create_connection((peer.http_host, peer.http_port)))
        upstream.sendall(held)
        require(upstream.recv(9999).split()[1] in (b"200", b"503"), "the peer understands it")
    assert peer.has(image_id)


def test_a_paused_peer_drops_the_writes_of_commands_that_were_ended(site, monkeypatch):
    other, *_, paused = site.found(5)
    kept, gone = save("kept.jpg", picture(1)), save("gone.jpg", picture(2))
    other.must("publish", kept, gone)
    paused.pause()
    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY / "python"))
    script = f"import mosaic_client as m; m.Client({paused.url!r}, {paused.token!r}).publish('gone.jpg', title='New')"
    clients = [paused.begin("remove", kept), subprocess.Popen([sys.executable, "-c", script])]
    time.sleep(5)
    for client in clients:
        client.terminate()
        client.communicate()
    other.must("publish", kept, "--force")
    other.must("remove", gone)
    paused.resume()
    time.sleep(15)
    assert other.listings_of(kept)
    assert not other.listings_of(gone)


def test_a_publish_does_not_keep_the_texts_of_a_removal_that_it_overlaps(site):
    peer, other, *_ = site.found(4)
    distant = site.distant_client(peer, 60)
    for number in range(30):
        rows, name = descriptors(number), f"n{number}"
        image_id = peer.save(rows, name=name, title="private")
        calls = partial(distant.remove, image_id), partial(peer.publish, rows, name=name)
        require({answer.status for answer in together(*calls, delays=[0, 0.08 + number * 0.003])} == {200}, "busy")
        assert not other.has(image_id) or not sure(partial(other.get, image_id))["listings"][0]["title"]
