"""Folders from another founding, a backup or a lone `recover` change nothing in a live network."""

import json
import shutil
import time
from functools import partial

import pytest

from local_network import wait_for

from .images import descriptors, near_copy
from .marks import require, takes_minutes
from .peers import command, is_settled, kill, patiently, ranges, running, settle, start, stop, succeeded, sure
from .timing import each, together, until


def restart(peers):
    stop(peers)
    start(peers)
    settle(peers)


def back_up(peers):
    stop(peers)
    for peer in peers:
        shutil.copytree(peer.data, f"{peer.data}.backup")
    start(peers)
    settle(peers)


def put_back(peers):
    for peer in peers:
        shutil.rmtree(peer.data)
        shutil.copytree(f"{peer.data}.backup", peer.data)


def restore(peers):
    """Requires that every peer of the network has stopped."""
    put_back(peers)
    start(peers)
    settle(peers)


def assert_unharmed_by(stranger, peers):
    saved = peers[0].save_numbered(range(30))
    settle(peers)
    stranger.start("--join", peers[0].new_invite())
    time.sleep(20)
    stranger.stop()
    time.sleep(10)
    assert peers[1].tally(saved) == {"found": 30}


@takes_minutes(1)
def test_a_folder_of_another_network_with_a_damaged_membership_does_no_harm(site):
    former = site.found(4)
    former[0].save_numbered(range(1000, 1030))
    # Each restart raises its epochs.
    restart(former)
    restart(former)
    stop(former)
    (former[0].data / "membership.json").write_text("")
    assert_unharmed_by(former[0], site.found(4))


@takes_minutes(1)
def test_a_folder_of_an_earlier_founding_with_the_same_secret_does_no_harm(site):
    folder, hosts, secret = (site.folder / name for name in ("cluster", "hosts", "secret"))
    secret.write_text("the-secret-of-this-test\n")
    site.callback(command, "cluster", "down", "--dir", folder)

    def up(places):
        hosts.write_text(places[0].address + "\n")
        succeeded(command("cluster", "up", "--dir", folder, "--peers", 4, "--hosts", hosts, "--secret-file", secret))
        for place in places:
            place.token = json.loads((folder / "cluster.json").read_text())["token"]
            place.http_port = place.port + 1
        return places

    former = up(site.new_peers(4))
    (volunteer,) = site.join(former[0], 1)
    former[0].save_numbered(range(1000, 1030))
    for _ in range(2):
        command("cluster", "down", "--dir", folder)
        settle([*up(former), volunteer])
    volunteer.stop()
    command("cluster", "down", "--dir", folder)
    shutil.rmtree(folder)
    assert_unharmed_by(volunteer, up(site.new_peers(4)))


@takes_minutes(2)
def test_recover_at_a_long_absent_peer_does_no_harm(site):
    sleeper, *old = site.found(4)
    early = old[0].save_numbered(range(20))
    settle([*old, sleeper])
    sleeper.stop()
    # Until it has lost its votes.
    time.sleep(35)
    new = site.join(old[0], 4)
    settle(old + new)
    for peer in old:
        peer.must("leave")
    settle(new)
    later = new[0].save_numbered(range(20, 60))
    each(new[0].erase, early.values())
    sleeper.start()
    time.sleep(15)
    sleeper.run("recover", "--accept-data-loss")
    time.sleep(5)
    sleeper.stop()
    sleeper.start("--join", new[0].new_invite())
    time.sleep(15)
    until(lambda: is_settled(running([*new, sleeper])), 45)
    assert new[1].tally(later) == {"found": 40}
    assert not new[1].tally(early)["found"]


@takes_minutes(2)
@pytest.mark.parametrize("kind", [["--client-only"], []], ids=["client", "holder"])
def test_a_newer_vocabulary_does_not_hide_the_restored_images(site, kind):
    def let_words_rest(peers):
        def digest_after(seconds):
            time.sleep(seconds)
            settle(peers)
            return peers[0].status()["vocabulary"]["digest"]

        wait_for(lambda: digest_after(0) == digest_after(5), "the vocabulary to rest")

    peers = site.found(4)
    saved = peers[0].save_numbered(range(30))
    let_words_rest(peers)
    back_up(peers)
    peers[0].save_numbered(range(30, 150))
    let_words_rest(peers)
    (latecomer,) = site.join(peers[0], 1, *kind)
    let_words_rest([*peers, latecomer])
    stop([*peers, latecomer])
    restore(peers)
    let_words_rest(peers)
    latecomer.start("--join", peers[0].new_invite())
    # A refusal to start is a sound answer too.
    until(lambda: not latecomer.is_running() or latecomer.status().get("ready"), 30)
    time.sleep(15)
    for peer in running([*peers, latecomer]):
        assert not peer.tally(saved, near_copy)["missing"], peer
    answers = {number: latecomer.publish(descriptors(number)) for number in range(2000, 2005)}
    fresh = {number: answer.body["id"] for number, answer in answers.items() if answer.status == 200}
    assert peers[1].sure_tally(saved | fresh, near_copy) == {"found": len(saved | fresh)}
    for image_id in (saved | fresh).values():
        assert sure(partial(peers[0].get, image_id, "/audit"))["min_copies"] >= 3


@takes_minutes(2)
@pytest.mark.parametrize("latecomers", [1, 4])
def test_peers_that_joined_after_the_backup_undo_nothing_after_the_restore(site, latecomers):
    peers = site.found(4, "--freeze-vocabulary")
    peers[0].save_numbered(range(30))
    settle(peers)
    back_up(peers)
    late = site.join(peers[0], latecomers, "--freeze-vocabulary")
    peers[0].save_numbered(range(30, 150))
    wait_for(lambda: late[0].status()["stored"]["images"] > 0, "ranges to move")
    time.sleep(20)
    settle(peers + late)
    peers[0].save_numbered(range(150, 210))
    stop(peers + late)
    restore(peers)
    removed = peers[0].save_numbered(range(150, 210))
    each(peers[0].erase, removed.values())
    fresh = peers[0].save_numbered(range(300, 360))
    invite = peers[0].new_invite()
    for peer in late:
        peer.start("--join", invite)
    time.sleep(10)
    until(lambda: is_settled(running(peers + late)), 60)
    assert not peers[1].tally(fresh)["missing"]
    assert not peers[1].tally(fresh, near_copy)["missing"]
    assert not peers[1].tally(removed)["found"]


@takes_minutes(2)
@pytest.mark.parametrize("seconds_off", [35, 60])
def test_two_old_disks_of_four_do_not_decide_an_old_epoch_again(site, seconds_off):
    peers = first, second, third, fourth = site.found(4)
    old, erased = first.save_numbered(range(20)), first.save_numbered(range(40, 50))
    for peer in (first, second):
        peer.pause()
        shutil.copytree(peer.data, f"{peer.data}.backup")
        peer.resume()
    fourth.kill()
    kept = first.save_numbered(range(50, 60))
    each(first.erase, erased.values())
    for _ in range(seconds_off):
        first.save(descriptors(0), name="n0")
        time.sleep(1)
    third.kill()
    fourth.start()
    # Without the third, the network may refuse these. Only what it acknowledges is checked.
    publishes = each(lambda number: patiently(partial(first.publish, descriptors(number)), 30), range(20, 40), 20)
    removals = each(lambda number: patiently(partial(first.remove, old[number]), 10), old, 20)
    new = {number: answer.body["id"] for number, answer in enumerate(publishes, 20) if answer.status == 200}
    removed = {number: old[number] for number, answer in enumerate(removals) if answer.status == 200}
    kill([first, second, fourth])
    put_back([first, second])
    start([first, second, third])

    def assert_no_wrong_answer(peer):
        assert not peer.tally(new | kept)["missing"]
        assert not peer.tally(removed | erased)["found"]

    time.sleep(15)
    assert_no_wrong_answer(first)
    fourth.start()
    is_healthy = until(lambda: is_settled(peers), 90)
    time.sleep(5)
    each(assert_no_wrong_answer, peers)
    assert is_healthy
    assert first.sure_tally(new | kept) == {"found": len(new | kept)}
    first.save(descriptors(99))


@takes_minutes(2)
def test_recover_uses_the_disk_of_a_holder_that_has_come_back(site):
    returning, lost, also_lost, paused = map(site.at, ranges(site.found(7))[0]["serving"])
    paused.pause()
    answers = each(lambda seed: returning.publish(descriptors(seed, 200)), range(300))
    saved = [answer.body["id"] for answer in answers if answer.status == 200]
    require(len(saved) >= 150, "too few publishes were acknowledged")
    kill([returning, lost, also_lost])
    paused.resume()
    time.sleep(45)
    # A slow line stands in for a range of ordinary size.
    returning.start("--max-upload", "50kB")
    time.sleep(15)
    for peer in (returning, paused):
        peer.run("recover", "--accept-data-loss")
    time.sleep(10)
    returning.stop()
    returning.start("--max-upload", "0")

    def statuses():
        return {answer.status for answer in each(paused.get, saved, 64)}

    wait_for(lambda: statuses() <= {200, 404}, "every range to answer", 200)
    time.sleep(20)
    # Each was synced on three peers, and only two are missing.
    assert 404 not in statuses()


@takes_minutes(3)
def test_recover_rebuilds_a_range_that_has_lost_all_its_members(site):
    peers = site.found(12, "--no-adapt")
    peers[0].save_numbered(range(100))
    time.sleep(10)
    settle(peers)
    chosen = ranges(peers)[0]
    kill([site.at(member) for member in chosen["serving"] + chosen["witnesses"]])
    survivors = running(peers)
    time.sleep(15)
    for peer in survivors * 2:
        peer.run("recover", "--accept-data-loss")
    assert until(lambda: survivors[0].health() != "unavailable", 60)
    each(partial(survivors[0].save, deadline_ms=3000), map(descriptors, range(500, 524)), 4)


def lose_holders_of_the_first_word(site, holders):
    kill([site.at(holder) for holder in holders])
    time.sleep(5)
    survivors = running(site.peers)
    for peer in survivors:
        peer.run("recover", "--accept-data-loss")
    survivors[0].save(descriptors(9999, 10))
    return survivors


def holders_of_the_largest_word(peer):
    return sure(lambda: peer.call("GET", "/v1/words"))["largest"][0]["holders"]


def test_publishes_after_recover_of_a_word_in_mid_split_are_found(site):
    # The rate makes a small list take as long to move as a large one.
    peers = site.found(7, "--handover-rate", 200)
    peers[0].save(descriptors(0))
    holders = holders_of_the_largest_word(peers[0])
    publisher, other, _ = (peer for peer in peers if peer.address not in holders)
    # The first word splits at 4,000 postings.
    publisher.save_numbered(range(1, 45))
    wait_for(lambda: sure(lambda: publisher.call("GET", "/v1/words"))["handovers"], "a handover")
    time.sleep(0.5)
    publisher.save(descriptors(45))
    survivors = lose_holders_of_the_first_word(site, holders)
    ids = publisher.save_numbered(range(100, 110)) | other.save_numbered(range(110, 120))
    for peer in survivors:
        assert peer.sure_tally(ids, near_copy) == {"found": 20}


@takes_minutes(1)
def test_newcomers_find_images_after_recover_of_a_retired_word(site):
    peers = site.found(10, "--split-at", 200)
    peers[0].save(descriptors(0))
    holders = holders_of_the_largest_word(peers[0])
    peers[0].save_numbered(range(1, 300))
    settle(peers)
    survivor, *_ = lose_holders_of_the_first_word(site, holders)
    invite, wanted = survivor.new_invite(), survivor.save(descriptors(999))
    ids = {}

    def first_success(newcomer, method, rows):
        while (answer := method(rows)).status != 200:
            require(newcomer.is_running(), newcomer.log())
        return answer

    for first in range(1000, 1090, 3):
        # The delay stands for a line across a country. The requests come before gossip has brought the vocabulary.
        newcomer = site.new_peer("--client-only", "--impair-delay-ms", 20).start("--join", invite)
        search, *publishes = together(
            partial(first_success, newcomer, newcomer.search, near_copy(999)),
            *(partial(first_success, newcomer, newcomer.publish, descriptors(n)) for n in range(first, first + 3)),
        )
        assert wanted in search.ids or search.body["partial"]
        ids |= {number: answer.body["id"] for number, answer in enumerate(publishes, first)}
    assert survivor.sure_tally(ids, near_copy) == {"found": 90}


@takes_minutes(1)
def test_peers_at_a_holders_former_address_do_not_stand_in_for_its_disk(site):
    # These options only keep the first word, and its range, where they are.
    peers = site.found(12, "--no-adapt", "--freeze-vocabulary")
    peers[0].save_numbered(range(10))
    settle(peers)
    word = sure(lambda: peers[0].call("GET", "/v1/words"))["largest"][0]
    first, *late = map(site.at, word["holders"])
    first.pause()
    shutil.copytree(first.data, f"{first.data}.backup")
    first.resume()
    ids = peers[0].save_numbered(range(100, 130))
    settle(peers)
    view = [view for view in ranges(peers) if view["range"][:16] <= word["word"]][-1]
    outsiders = [peer for peer in peers if peer.address not in word["holders"] + view["witnesses"]]

    kill(peers)
    put_back([first])
    for holder, outsider in zip(late[:2], outsiders, strict=False):
        holder.port, outsider.port = outsider.port, holder.port
    start([peer for peer in peers if peer not in late])
    time.sleep(25)
    start(late)
    until(lambda: is_settled(peers), 60)
    assert not peers[0].tally(ids)["missing"]
    assert not peers[0].tally(ids, near_copy)["missing"]
