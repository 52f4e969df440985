"""Invites that run out, expulsions, blocks and stewards, as their users meet them."""

import json
import os
import random
import signal
import struct
import subprocess
import time
from contextlib import contextmanager, suppress

import pytest

from local_network import PROGRAM, Peer, first_port, mosaic, running_network, wait_for
from mosaic_client import Client

SHUT_OUT = 6
IMAGES = 200


@pytest.fixture
def stewarded(monkeypatch):
    """Starts networks whose steward's key the commands find."""

    @contextmanager
    def start(size):
        with running_network(size) as network:
            monkeypatch.setenv("MOSAIC_STEWARD_KEY", str(network.folder / "steward.key"))
            yield network

    return start


@pytest.fixture
def volunteers(tmp_path):
    """Starts peers by hand, each with a publisher key of its own."""
    processes = []

    def start(name, invite, *options):
        address = f"127.0.0.{2 + len(processes)}:{first_port()}"
        command = [PROGRAM, "peer", "--data", tmp_path / name, "--join", invite, "--listen", address]
        command += ["--http", address, "--token-file", tmp_path / "token"]
        command += ["--publisher-key", tmp_path / f"{name}.key", *options]
        (tmp_path / "token").write_text("volunteer")
        with (tmp_path / f"{name}.log").open("a") as log:
            processes.append(subprocess.Popen(command, stderr=log))
        url = f"http://{address}"
        return Peer(name, processes[-1].pid, url, "", tmp_path / name, command, "volunteer"), processes[-1]

    yield start
    for process in processes:
        process.kill()
        process.wait()


def is_ready(peer):
    try:
        return peer.status()["ready"]
    except ConnectionError:
        return False


def log_of(peer):
    return peer.data.with_suffix(".log").read_text()


def steward(peer, command, *arguments, check=True):
    return mosaic("steward", command, "--peer", peer.url, *arguments, check=check, token=peer.token)


def refusal(done):
    assert done.returncode == 1
    return done.stdout + done.stderr


def states_at(peer):
    return {member["id"]: member["state"] for member in peer.ask("members")["members"]}


def picture(seed):
    """Features with a thumbnail."""
    noise = random.Random(seed).randbytes
    thumbnail = b"\xff\xd8\xff" + noise(500) + b"\xff\xd9"
    return struct.pack("<4sIIIHHI", b"MOSF", 1, 640, 480, 50, 50, len(thumbnail)) + noise(134 * 50) + thumbnail


def publishers_shown(peer, image):
    answer = Client(peer.url).search(image)
    assert not answer.partial
    return {listing.publisher for result in answer.results if result.score == 1 for listing in result.listings}


@contextmanager
def checked_load(network, record):
    network.load("preload", "--images", IMAGES)
    mix = ("--images", IMAGES, "--searches", 50, "--publishes", 2, "--duration", 1000)
    command = (PROGRAM, "load", "--dir", network.folder, *mix, "--out", record, "--json")
    with subprocess.Popen(map(str, command), stdout=subprocess.PIPE) as load:
        try:
            yield
        finally:
            load.terminate()
        summary = json.load(load.stdout)
    print(json.dumps({kind: summary[kind] for kind in ("seconds", "search", "publish")}))
    assert (summary["wrong_answers"], summary["first_problems"]) == (0, [])
    assert summary["search"]["complete"] >= 0.99 * summary["search"]["sent"] > 100


@pytest.mark.takes_minutes(1)
def test_a_peer_and_then_an_invite_are_expelled_under_load_and_for_good(stewarded, volunteers, tmp_path):
    with stewarded(7) as network:
        first, *_, single = network.peers
        standing = first.ask("invite")["invite"]
        with checked_load(network, tmp_path / "run.json"):
            network.settle()
            single_id = single.status()["id"]
            assert first.ask("expel", single_id, "--reason", "spam") == {"in_force": True, "handing_over": []}
            wait_for(lambda: not single.is_running(), "the expelled peer to end", 5)
            assert log_of(single).endswith("expelled this peer: spam\n")

            network.cluster("add", "--peers", 5)
            group = network.peers[7:]
            wait_for(lambda: all(peer.status()["stored"]["postings"] for peer in group), "the five to hold data")
            ids = {peer.status()["id"] for peer in group}
            (invite,) = {member["invite"] for member in first.ask("members")["members"] if member["id"] in ids}
            began = time.monotonic()
            first.run("expel", "--invite", invite)
            wait_for(lambda: not any(peer.is_running() for peer in group), "the five to end")
            ended = time.monotonic()
            wait_for(lambda: "handing over" not in states_at(first).values(), "the five to be shut out")
            print(f"ended after {ended - began:.1f} s, and shut out after {time.monotonic() - began:.1f} s")

        network.cluster("down")
        network.cluster("up")
        assert len(network.peers) == 6
        assert network.load("verify", "--of-run", tmp_path / "run.json")["checked"]["audited"] > 0
        network.load("verify", "--images", IMAGES)
        for forgotten in ([], ["expelled"], ["expelled", "orders"]):
            for name in forgotten:
                (single.data / name).unlink()
            assert subprocess.run(single.command, timeout=20).returncode == SHUT_OUT
        stranger, process = volunteers("stranger", standing)
        assert process.wait(20) == SHUT_OUT
        assert "invite has ended" in log_of(stranger)


def test_invites_run_out(stewarded, volunteers, monkeypatch):
    with stewarded(3) as network:
        sponsor, other, _ = network.peers
        brief = sponsor.ask("invite", "--expires", "1s")
        leaked = sponsor.ask("invite", "--uses", 100)
        assert "no member" in refusal(sponsor.run("expel", "--invite", "1" * 16, check=False))
        assert "fewer than 3" in refusal(sponsor.run("expel", other.status()["id"], check=False))
        sponsor.run("expel", "--invite", leaked["id"])
        monkeypatch.delenv("MOSAIC_STEWARD_KEY")
        assert "may not invite" in refusal(other.run("invite", "--uses", 1, check=False))
        assert "only a steward" in refusal(other.run("block", "--image", "0" * 32, "--reason", "x", check=False))
        invite = sponsor.run("invite", "--uses", 1, "--expires", "2h").stdout.strip()

        member, process = volunteers("member", invite)
        wait_for(lambda: is_ready(member), "the invited peer")
        assert "may not invite" in refusal(member.run("invite", check=False))
        wait_for(lambda: time.time() > brief["expires"], "the brief invite's end")
        for name, given, reason in [
            ("second", invite, "is used up"),
            ("late", brief["invite"], "has expired"),
            ("thief", leaked["invite"], "was ended"),
        ]:
            peer, refused = volunteers(name, given)
            assert refused.wait(20) == SHUT_OUT
            assert reason in log_of(peer)

        network.settle()
        process.terminate()
        process.wait()
        member, _ = volunteers("member", invite)
        wait_for(lambda: is_ready(member), "a restart on the used invite")


def test_a_refused_invite_does_not_replace_the_one_by_which_a_member_joined(stewarded, volunteers):
    with stewarded(3) as network:
        holder = network.peers[0]
        brief = holder.ask("invite", "--expires", "1s")
        member, process = volunteers("member", holder.ask("invite")["invite"], "--client-only")
        wait_for(lambda: is_ready(member) and time.time() > brief["expires"], "the member, and the invite's end")
        process.terminate()
        process.wait()
        assert volunteers("member", brief["invite"])[1].wait(60) == SHUT_OUT
        again, process = volunteers("member", "")
        wait_for(lambda: is_ready(again) or process.poll() is not None, "the start without an invite")
        assert process.poll() is None


def test_an_invite_that_a_later_one_has_replaced_needs_no_sponsor(stewarded, volunteers):
    with stewarded(4) as network:
        old, new = (peer.ask("invite", "--role", "publish")["invite"] for peer in network.peers[:2])
        for invite in (old, new, old):
            member, process = volunteers("member", invite)
            wait_for(lambda m=member, p=process: is_ready(m) or p.poll() is not None, "the start")
            assert process.poll() is None
            process.terminate()
            process.wait()
            if invite == new:
                network.peers[0].ask("leave")


def test_a_guest_that_became_a_holder_stays_one_though_its_first_invite_is_given_again(stewarded, volunteers):
    with stewarded(3) as network:
        old, new = (network.peers[0].ask("invite", "--role", role)["invite"] for role in ("publish", "hold"))
        for invite, is_guest in ((old, True), (new, False), (old, False)):
            member, process = volunteers("member", invite)
            wait_for(lambda m=member: is_ready(m), "the start")
            assert member.status()["client_only"] == is_guest
            process.terminate()
            process.wait()


def test_a_guest_leaves(stewarded, volunteers):
    with stewarded(3) as network:
        guest, process = volunteers("guest", network.peers[0].ask("invite", "--role", "publish")["invite"])
        wait_for(lambda: is_ready(guest), "the guest")
        assert guest.request("POST", "/v1/leave?deadline_ms=10000").status == 200
        assert process.wait(60) == 0


def test_guests_of_a_closed_network_cannot_invite_recover_or_import(stewarded, volunteers, tmp_path):
    with stewarded(3) as network:
        holder = network.peers[0]
        client, _ = volunteers("client", holder.ask("invite")["invite"], "--client-only")
        wait_for(lambda: "client" in states_at(holder).values(), "the client to be listed")
        steward(holder, "close")
        searcher, _ = volunteers("searcher", holder.ask("invite", "--role", "search")["invite"])
        wait_for(lambda: is_ready(client) and is_ready(searcher), "the guests")

        image_id = Client(client.url, client.token).publish(picture(1), name="one")
        assert publishers_shown(searcher, picture(1)) == {client.status()["publisher"]}
        assert searcher.request("POST", "/v1/images", picture(2), "application/octet-stream").status == 403
        holder.run("words", "--export", tmp_path / "words")
        for guest in (client, searcher):
            assert "may only search" in refusal(guest.run("invite", check=False))
            assert "may only search" in refusal(guest.run("words", "--import", tmp_path / "words", check=False))
            refusal(guest.run("recover", "--accept-data-loss", check=False))
            assert guest.ask("audit", image_id)["min_copies"] == 3
            assert guest.ask("words")["peers_answered"] == 3
            assert all(peer["answered"] for peer in guest.request("GET", "/v1/peers").json()["peers"])
            assert guest.status()["health"] == holder.status()["health"]
        client.run("backup", "--mine", tmp_path / "backup")
        client.run("remove", image_id)
        assert publishers_shown(searcher, picture(1)) == set()
        client.run("restore", "--bring-back", tmp_path / "backup")
        assert publishers_shown(searcher, picture(1))


def test_blocks_hide_everywhere_and_erase_thumbnails(stewarded, volunteers):
    with stewarded(5) as network:
        first, second, *_, absent = network.peers
        spammer, _ = volunteers("spammer", first.ask("invite")["invite"], "--client-only")
        wait_for(lambda: is_ready(spammer), "the spammer")
        museum, spam = first.status()["publisher"], spammer.status()["publisher"]
        illegal, shared = (Client(first.url, first.token).publish(picture(seed)) for seed in (1, 2))
        advert = [Client(spammer.url, spammer.token).publish(picture(seed)) for seed in (2, 3)][1]

        def shown_at(peer):
            return [publishers_shown(peer, picture(seed)) for seed in (1, 2, 3)]

        def has_thumbnail(image, publisher):
            return second.request("GET", f"/v1/images/{image}/thumbnail?publisher={publisher}").status == 200

        def thumbnails():
            return [has_thumbnail(*of) for of in [(illegal, museum), (shared, museum), (shared, spam), (advert, spam)]]

        assert thumbnails() == [True] * 4
        absent.kill()
        first.run("block", "--image", illegal, "--reason", "court order")
        second.run("block", "--publisher", spam, "--reason", "adverts")
        hidden = [set(), {museum}, set()]
        wait_for(lambda: all(shown_at(peer) == hidden for peer in [*network.peers[:4], spammer]), "the blocks", 10)
        assert second.request("GET", f"/v1/images/{illegal}").status == 404
        assert second.request("POST", f"/v1/search?id={illegal}").status == 404
        assert second.request("GET", f"/v1/listings?publisher={spam}").json()["listings"] == []
        assert "court order" in spammer.run("blocks").stdout
        for peer, seed, reason in [(second, 1, "court order"), (spammer, 4, "adverts")]:
            with pytest.raises(Exception, match=reason):
                Client(peer.url, peer.token).publish(picture(seed))
        network.cluster("up")
        assert shown_at(absent) == hidden
        network.settle()
        # Nothing shows an erasure while the block hides it anyway. A holder looks once a second.
        time.sleep(4)

        first.run("unblock", "--image", illegal, "--publisher", spam)
        restored = [{museum}, {museum, spam}, {spam}]
        wait_for(lambda: all(shown_at(peer) == restored for peer in network.peers), "the listings", 10)
        assert thumbnails() == [False, True, False, False]
        Client(first.url, first.token).publish(picture(1))
        assert has_thumbnail(illegal, museum)


def test_a_peer_that_missed_a_block_neither_shows_nor_takes_the_image(stewarded, volunteers):
    def first_verdict(peer, path):
        answers = []

        def is_given():
            with suppress(ConnectionError):
                answers.append(peer.request("POST", path, picture(1), "application/octet-stream"))
            return answers and answers[-1].status != 503

        wait_for(is_given, "an answer other than busy")
        return answers[-1]

    with stewarded(3) as network:
        holder = network.peers[0]
        far_client = ("client", holder.ask("invite")["invite"], "--client-only", "--impair-delay-ms", "100")
        client, process = volunteers(*far_client)
        image = Client(holder.url, holder.token).publish(picture(1))
        wait_for(lambda: first_verdict(client, "/v1/search").json()["results"], "the client to find the image")
        os.kill(client.pid, signal.SIGSTOP)
        holder.run("block", "--image", image, "--reason", "court order")
        time.sleep(10)
        os.kill(client.pid, signal.SIGCONT)
        assert first_verdict(client, "/v1/images").status == 403
        assert first_verdict(client, "/v1/search").json()["results"] == []

        process.terminate()
        process.wait()
        (client.data / "orders").write_bytes(b"damaged")
        assert first_verdict(volunteers(*far_client)[0], "/v1/images").status == 403


def test_a_founder_without_a_home_gets_the_steward_key_beside_its_data_folder(tmp_path, monkeypatch):
    (tmp_path / "file").touch()
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path / "file"))
    key = tmp_path / "data.steward.key"
    assert str(key) in mosaic("init", "--data", tmp_path / "data").stderr
    assert key.stat().st_mode & 0o777 == 0o600


def test_a_repeated_init_keeps_the_steward_with_the_invite(tmp_path):
    key, safe, other = (tmp_path / name for name in ("key", "safe", "other"))
    init = ("init", "--data", tmp_path / "data", "--steward-key")
    invite = mosaic(*init, key).stdout
    key.rename(safe)
    again = mosaic(*init, key)
    assert again.stdout == invite
    assert mosaic("steward", "key", "--steward-key", safe).stdout.strip() in again.stderr
    assert not key.exists()
    mosaic("steward", "key", "--steward-key", other)
    assert "another steward" in refusal(mosaic(*init, other, check=False))


def test_two_of_three_stewards_sign_offline(stewarded, tmp_path):
    with stewarded(3) as network:
        peer = network.peers[1]
        order = tmp_path / "order"
        ann, ben, cyd = (("--steward-key", tmp_path / name) for name in ("ann", "ben", "cyd"))
        keys = [mosaic("steward", "key", *who).stdout.strip() for who in (ann, ben, cyd)]
        steward(peer, "set", *keys, "--out", order)
        for who in ((), ann, ben):
            assert "needs the signatures" in refusal(steward(peer, "submit", order, check=False))
            assert keys[2] in mosaic("steward", "sign", order, *who).stdout
        steward(peer, "submit", order)
        assert (peer.ask("members")["stewards"], peer.ask("members")["need"]) == (sorted(keys), 2)

        block = ("--image", "ab" * 16, "--reason", "\x1b[2J")
        assert "only a steward" in refusal(peer.run("block", *block, check=False))
        assert "2 stewards must sign" in refusal(peer.run("block", *block, *ann, check=False))
        peer.run("block", *block, "--out", order)
        assert "\x1b" not in mosaic("steward", "show", order).stdout
        for who in (ann, ann, (), cyd):
            refusal(steward(peer, "submit", order, check=False))
            mosaic("steward", "sign", order, *who)
        steward(peer, "submit", order)
        wait_for(lambda: network.peers[2].ask("blocks")["blocks"], "the block", 10)
