"""Filters, profiles and dates, through the commands and Python."""

import csv
import io
import re
import time
from datetime import UTC, datetime, timedelta, timezone

import numpy as np
import pytest

from local_network import another_publisher, running_network, wait_for
from mosaic_client import Client, MosaicError

HOSTILE = '=HYPERLINK("x")\x1b[2J\nStock'


def client_of(peer):
    return Client(peer.url, peer.token)


def blurred(descriptors, noise, seed):
    return (descriptors + np.random.default_rng(seed).integers(0, noise + 1, descriptors.shape)).astype(np.uint8)


@pytest.fixture(scope="module")
def listed(network):
    """Our picture, which a stranger lists a second later, beside 30 of its own that are nearer to `query`."""
    original = np.random.default_rng(60).integers(0, 120, (100, 128), np.uint8)
    museum, ours = client_of(network.peers[0]), blurred(original, 12, 0)
    our_id = museum.publish(ours, name="prints/42.tif", title="Dürer's Hare", rights="CC0 1.0")
    time.sleep(1.1)
    with another_publisher(network.peers[0]) as peer:
        network.peers[0].run("profile", "--name", "The Museum")
        peer.run("profile", "--name", HOSTILE, "--url", "https://stock.example")
        client_of(peer).publish(ours, name="stock")
        ids = [client_of(peer).publish(blurred(original, 2, seed), name="stock") for seed in range(1, 31)]
        return {"query": ids[0], "ours": our_id, "museum": museum.publisher, "stranger": client_of(peer).publisher}


def test_each_filter_of_the_command_applies_before_k(network, listed):
    def found(*filters):
        answer = network.peers[1].ask("search", listed["query"], "-k", 1, *filters)
        assert not answer["partial"]
        return [(result["id"], each["publisher"]) for result in answer["results"] for each in result["listings"]]

    ours = [(listed["ours"], listed["museum"])]
    assert found() == [(listed["query"], listed["stranger"])]
    assert found("--mine") == found("--text", "hare DURER 42") == found("--rights", "cc0") == ours
    assert found("--publisher", "0" * 64, "--publisher", listed["museum"].upper()) == ours
    assert found("--mine", "--since", "2020-01-01") == ours
    assert found("--mine", "--text", "stock") == found("--since", "2999-01-01") == []


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (["--publisher", "1fad0b58"], "64 hexadecimal digits"),
        (["--publisher", ""], "64 hexadecimal digits"),
        (["--since", "yesterday"], "such as 2024-05-17"),
        (["--since", ""], "such as 2024-05-17"),
        (["--mine", "--others-only"], "excludes"),
    ],
)
def test_the_command_names_a_bad_filter(network, listed, arguments, cause):
    done = network.peers[1].run("search", listed["query"], *arguments, check=False)
    assert done.returncode != 0 and cause in done.stderr


def test_python_filters_by_dates_in_any_zone_and_by_keys(network, listed):
    client = client_of(network.peers[1])
    first, second = client.get(listed["ours"])
    assert (first.publisher, second.publisher) == (listed["museum"], listed["stranger"])

    def listings(**filters):
        return client.search(listed["ours"], k=1, **filters).results[0].listings

    assert listings(since=first.published_at) == listings(since=first.published_at.date()) == [first, second]
    for zone in (UTC, timezone(timedelta(hours=5, minutes=30)), timezone(timedelta(hours=-8))):
        assert listings(since=second.published_at.astimezone(zone)) == [second]
    assert listings(since=datetime.fromtimestamp(second.published_at.timestamp())) == [second]
    assert listings(publisher=[second.publisher]) == listings(publisher=second.publisher) == [second]
    assert listings(mine=True, text="hare", rights="CC0") == [first]
    assert client.search(listed["ours"], profiles=True).profiles[first.publisher].name == "The Museum"
    for wrong in ({"publisher": []}, {"mine": True, "others_only": True}, {"since": "May"}):
        with pytest.raises(MosaicError) as refusal:
            listings(**wrong)
        assert refusal.value.code == "bad_request"


def test_commands_show_names_and_dates_as_text_and_keys_that_work(network, listed):
    peer = network.peers[1]
    for arguments in (("search", listed["ours"]), ("get", listed["ours"]), ("copies", "--others")):
        text = peer.run(*arguments).stdout
        assert r'"=HYPERLINK("x")\x1b[2J\nStock"  <https://stock.example>' in text and "\x1b" not in text
        assert listed["stranger"] in re.findall(r"since \d{4}-\S+  by (\w+)", text)
    assert peer.ask("get", listed["ours"])["profiles"][listed["museum"]]["name"] == "The Museum"
    assert peer.ask("search", listed["ours"], "--profiles")["profiles"][listed["stranger"]]["name"] == HOSTILE
    assert peer.ask("profile", listed["stranger"])["url"] == "https://stock.example"
    assert "has no profile" in peer.run("profile", "0" * 64).stdout
    assert "64 hexadecimal digits" in peer.run("profile", "1fad", check=False).stderr

    rows = list(csv.DictReader(io.StringIO(peer.run("copies", "--others", "--csv").stdout.lstrip("\ufeff"))))
    assert len(rows) == 31 and all(row["copy publisher name"].startswith(" =HYPERLINK") for row in rows)
    dates = [rows[0]["published at"], *(row["copy published at"] for row in rows)]
    assert dates == sorted(dates) and dates[0] < dates[1]


def test_a_blocked_publishers_profile_is_not_shown(new_network):
    steward = new_network.peers[0]
    with another_publisher(steward) as peer:
        spammer = client_of(peer)
        spammer.set_profile(name="Spam")
        key_file = new_network.folder / "steward.key"
        steward.run("block", "--publisher", spammer.publisher, "--reason", "spam", "--steward-key", key_file)
        assert client_of(steward).profile(spammer.publisher).name == ""


@pytest.mark.parametrize("options", [[], ["--mine"]])
def test_profiles_and_dates_move_with_a_backup(network, listed, tmp_path, options):
    before = client_of(network.peers[0]).get(listed["ours"])[: 1 if options else 2]
    network.peers[0].run("backup", tmp_path / "backup", *options)
    with running_network(3) as fresh:
        fresh.peers[0].run("restore", tmp_path / "backup")
        client = client_of(fresh.peers[1])
        assert list(map(vars, client.get(listed["ours"]))) == list(map(vars, before))
        assert [each.published_at for each in client.listings(publisher=listed["museum"])] == [before[0].published_at]
        assert client.profile(listed["museum"]).name == "The Museum"


def test_profiles_and_dates_outlast_a_recovery(new_descriptors):
    with running_network(4) as network:
        survivor, *lost = network.peers
        client = client_of(survivor)
        client.set_profile(name="The Museum")
        (before,) = client.get(client.publish(new_descriptors(), name="a"))
        time.sleep(1.1)
        for peer in lost:
            peer.kill()
        wait_for(lambda: survivor.run("recover", "--accept-data-loss", check=False).returncode == 0, "the recovery")
        assert vars(client.get(before.id)[0]) == vars(before)
        assert client.profile().name == "The Museum"
