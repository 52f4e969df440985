"""`published`, `unchanged`, `removed`, the output and the exit code are true."""

import dataclasses
import json
import os
import subprocess
import time
import unicodedata
from functools import partial
from pathlib import Path

import numpy as np

from local_network import PROGRAM, wait_for
from mosaic_client import Client, MosaicError

from .images import descriptors
from .marks import require, takes_minutes
from .peers import calm_down, finish, kill, ranges, running, settle, stop, sure, wait_until_ready
from .pictures import picture, rescan, save
from .timing import each, together, until


def save_arrays(folder, seeds, count):
    Path(folder).mkdir()
    for seed in seeds:
        np.save(f"{folder}/{seed:04}.npy", descriptors(seed, count))


def lose_peer_during(sync, peer, seconds_after_100_files):
    for _ in range(100):
        sync.stdout.readline()
    time.sleep(seconds_after_100_files)
    peer.kill()
    finish(sync)


@takes_minutes(1)
def test_a_sync_overrides_the_texts_of_an_earlier_one_that_failed(site):
    other, *_, peer = site.found(5)
    save_arrays("scans", range(400), 100)
    for word in ("right", "wrong"):
        Path(f"{word}.csv").write_text("file,title\n" + "".join(f"{n:04}.npy,{word} {n}\n" for n in range(400)))
    ids = [file["id"] for file in other.ask("publish", "scans", "--manifest", "right.csv")["files"]]

    def has_wrong_title(image_id):
        return any(listing["title"].startswith("wrong") for listing in other.ask("get", image_id)["listings"])

    for attempt in range(4):
        lose_peer_during(peer.begin("publish", "scans", "--manifest", "wrong.csv"), peer, 0.01 * attempt)
        other.must("publish", "scans", "--manifest", "right.csv")
        wait_until_ready([peer.start()])
        assert until(lambda: not any(map(has_wrong_title, ids)), 45, pause=5)


@takes_minutes(1)
def test_a_resumed_publish_to_a_second_network_saves_every_image(site):
    boxes = [f"box{attempt}" for attempt in range(6)]
    for attempt, box in enumerate(boxes):
        save_arrays(box, range(1000 * attempt, 1000 * attempt + 300), 300)
    first = site.found(3)
    first[0].must("publish", *boxes)
    stop(first)
    second = site.found(5)
    for attempt, box in enumerate(boxes):
        peer, other = second[attempt % 5], second[(attempt + 1) % 5]
        lose_peer_during(peer.begin("publish", box), peer, 0.007 * attempt)
        for file in other.ask("publish", box)["files"][::-1]:
            if file["status"] == "unchanged" and (audit := other.get(file["id"], "/audit")).status == 200:
                assert audit.body["min_copies"] >= 3, file
        peer.start()
        calm_down(second)


@takes_minutes(1)
def test_a_sync_after_recover_puts_lost_images_back(site):
    peers = site.found(7)
    save_arrays("pictures", range(160), 100)
    saved = {int(Path(file["file"]).stem): file["id"] for file in peers[0].ask("publish", "pictures")["files"]}
    time.sleep(8)
    settle(peers)
    kill([site.at(holder) for holder in ranges(peers)[0]["serving"]])
    survivor = running(peers)[0]
    time.sleep(15)
    survivor.run("recover", "--accept-data-loss")
    time.sleep(5)
    wait_for(lambda: survivor.health() != "unavailable", "the recovery")
    assert survivor.run("publish", "pictures").returncode != 0 or not survivor.tally(saved)["missing"]


def test_a_page_that_is_put_back_is_published_or_named_as_skipped(site):
    peer, other, *_ = site.found(4)
    pages = [picture(number) for number in range(3)]
    for version in (pages, pages[:2], pages):
        album = save("albums/album.tif", *version)
        sync = peer.run("publish", "albums", "--replace")
        assert sync.returncode == (version != pages)
    assert other.listings_of(album, "--page", 3) or "skipped" in sync.stdout + sync.stderr


def test_remove_does_not_take_busy_for_a_removal(site):
    peer, *others = site.found(4)
    for number in (1, 2):
        save(f"scans/{number}.jpg", picture(number))
    peer.must("publish", "scans")
    Path("scans/1.jpg").unlink()
    save("scans/2.jpg", rescan(picture(2)))
    for other in others:
        other.pause()
    time.sleep(3)
    removals = {name: peer.begin("remove", f"scans/{name}") for name in ("1.jpg", "2.jpg")}
    time.sleep(12)
    for other in others:
        other.resume()
    said_to_be_removed = {name for name, removal in removals.items() if finish(removal).returncode == 0}
    assert not said_to_be_removed & {listing["name"] for listing in peer.catalogue()}


def test_removing_a_damaged_document_takes_every_page_or_fails(site):
    peer, other, *_ = site.found(4)
    album = save("albums/album.tif", picture(1), picture(2), picture(3))
    pages = peer.ask("publish", "albums")["files"][0]["page_ids"]
    os.truncate(album, album.stat().st_size * 5 // 6)
    assert peer.run("remove", album).returncode != 0 or not any(map(other.has, pages))


def test_python_does_not_say_that_a_slow_removal_found_nothing(site):
    peer, _, slow = site.found(3)
    client = Client(peer.url, peer.token)
    peer.save_numbered(range(8))

    def says_it_found_nothing(name):
        try:
            # Any further field that is set, such as `at_least`, makes a count of 0 right.
            return not any(dataclasses.asdict(client.remove_named(name)).values())
        except MosaicError as error:
            return error.code == "not_found"

    slow.pause()
    removals = [lambda n=n: says_it_found_nothing(f"n{n}") for n in range(8)]
    *claims, _ = together(*removals, slow.resume, delays=[0] * 8 + [12])
    require(not peer.catalogue(), "something is still listed")
    assert not any(claims)


def test_a_name_from_a_mac_can_be_removed_as_it_is_typed(site):
    peer, *_ = site.found(4)
    typed = unicodedata.normalize("NFC", "Müller café.jpg")
    saved = unicodedata.normalize("NFD", typed)
    file = save(f"scans/{saved}", picture(0))
    save("scans/Muller cafe.jpg", picture(1))
    peer.must("publish", "scans")
    file.unlink()
    peer.save(descriptors(2), name=f"old {saved}")
    assert [peer.run("remove", "--name", name).returncode for name in (typed, f"old {typed}")] == [0, 0]
    assert [listing["name"] for listing in peer.catalogue()] == ["Muller cafe.jpg"]


def test_json_is_printed_for_every_error(site, monkeypatch):
    peer, *others = site.found(4)
    file = save("a.jpg", picture(1))
    Path("bad.csv").write_text('file,title\na.jpg,"The Wave\n')
    outputs = {"not found": peer.run("get", file, "--json")}
    outputs["a bad manifest"] = peer.run("publish", file, "--manifest", "bad.csv", "--json")
    with monkeypatch.context() as patch:
        patch.setenv("MOSAIC_TOKEN", "not-the-token-of-this-peer")
        outputs["unauthorized"] = peer.run("publish", file, "--json")
    kill(others)
    time.sleep(5)
    outputs["busy"] = peer.run("search", file, "--patience", 1, "--json")
    peer.kill()
    outputs["no answer"] = peer.run("list", "--json")
    assert [case for case, done in outputs.items() if not (done.stdout and json.loads(done.stdout))] == []


def test_a_command_fails_if_its_output_cannot_be_written(site):
    peer, *_ = site.found(3)
    peer.save(descriptors(1))
    peer.must("list", "--json")
    with Path("/dev/full").open("w") as output:
        assert subprocess.run([PROGRAM, "list", "--json", "--peer", peer.url], stdout=output).returncode != 0


@takes_minutes(1)
def test_publishing_a_file_puts_it_back_after_a_removal_that_lost_its_peer(site):
    other, *_, peer = site.found(5)
    save_arrays("scans", range(330), 40)
    for attempt in range(3):
        files = other.ask("publish", "scans", "--force")["files"][100:]
        lose_peer_during(peer.begin("remove", "scans", "--jobs", 100), peer, 0.005 + 0.01 * attempt)
        time.sleep(1)
        each(lambda file: other.must("publish", file["file"]), files, 32)
        wait_until_ready([peer.start()])
        time.sleep(5)
        assert [file["file"] for file in files if not other.has(file["id"])] == []


# A file that `mosaic publish` calls unchanged is in the network, whole, and stays there.


def save_scans(count):
    Path("scans").mkdir()
    for number in range(count):
        np.save(f"scans/{number}.npy", descriptors(number))


@takes_minutes(1)
def test_a_sync_right_after_recover_puts_back_lost_postings(site):
    peers = site.found(7)
    save_scans(60)
    saved = [file["id"] for file in peers[0].ask("publish", "scans")["files"]]
    time.sleep(8)
    settle(peers)
    word = sure(lambda: peers[0].call("GET", "/v1/words"))["largest"][0]
    kill([site.at(holder) for holder in word["holders"]])
    operator, publisher, _ = running(peers)
    time.sleep(15)
    operator.must("recover", "--accept-data-loss")
    publisher.must("publish", "scans")
    audits = each(lambda image_id: sure(partial(operator.get, image_id, "/audit")), saved)
    assert [audit["min_copies"] for audit in audits] == [3] * 60
    assert publisher.ask("publish", "scans")["counts"] == {"unchanged": 60}


def test_a_file_that_is_given_alone_outlasts_a_removal_that_is_still_on_its_way(site):
    peer, *_ = site.found(4)
    distant = site.distant_client(peer, 400)
    save_scans(12)
    files = peer.ask("publish", "scans")["files"]

    def give_up_and_publish(place):
        """For some of these limits, the tombstone has been sent and has not arrived."""
        if distant.remove(files[place]["id"], deadline_ms=700 + 100 * place).status != 200:
            peer.must("publish", files[place]["file"], "--name", Path(files[place]["file"]).name)
            return files[place]["id"]

    published = [one for one in together(*(partial(give_up_and_publish, n) for n in range(12))) if one]
    require(len(published) > 3, "too few removals were broken off")
    time.sleep(3)
    assert each(peer.has, published) == [True] * len(published)
