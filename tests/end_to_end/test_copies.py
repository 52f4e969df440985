"""`mosaic copies`, and the same report in Python."""

import csv
import json

import numpy as np
import pytest
from proxy import BUSY, proxying
from test_syncs import client, peer, scan  # noqa: F401

from local_network import another_publisher, mosaic, wait_for
from mosaic_client import Client

# ruff: noqa: F811
FORMULA = '=cmd|"é"\x1b[2J'


@pytest.fixture
def stranger(peer, scan):
    """Lists a rescan of `stolen`, the very image of `shared`, and a picture of its own."""
    for name, number in {"a": 1, "a-rescan": 1.1, "a-twin": 1, "stolen": 2, "shared": 3, "alone": 4, "lone": 5}.items():
        scan(f"mine/{name}.tif", number)
    peer.run("publish", "mine")
    with another_publisher(peer) as other:
        other.run("publish", scan("theirs/poster.tif", 2.1), "--title", FORMULA)
        other.run("publish", scan("theirs/loan.tif", 3), scan("theirs/own.tif", 6))
        yield other


DUPLICATES = ["a-rescan.tif", "a-twin.tif", "a.tif"]
HELD_BY_OTHERS = [("shared.tif", "loan.tif", "identical"), ("stolen.tif", "poster.tif", "copy")]


def pairs(report):
    return [(match["listing"]["name"], match["copy"]["name"], match["match"]) for match in report["matches"]]


def groups(report):
    return [[listing["name"] for listing in group["listings"]] for group in report["groups"]]


def test_each_form_has_the_matches_and_nothing_else(peer, stranger):
    others, mine, both = (peer.ask("copies", *flags) for flags in (["--others"], ["--mine"], []))
    assert (pairs(others), groups(others)) == (HELD_BY_OTHERS, [])
    assert groups(mine) == groups(both) == [DUPLICATES]
    assert all(one < other for one, other, _ in pairs(mine))
    assert (pairs(both), both["images"], both["partial"]) == (pairs(mine) + HELD_BY_OTHERS, 6, [])

    text = peer.run("copies").stdout
    assert len(text.splitlines()) == 8 and "lone" not in text and "\x1b" not in text
    table = peer.run("copies", "--others", "--csv").stdout
    assert table.startswith("\ufeff")
    assert [row["copy title"] for row in csv.DictReader(table.splitlines())] == ["", " " + FORMULA]

    python = Client(peer.url)
    found = [
        (one.listing.name, one.results[0].listings[0].name, one.results[0].match) for one in python.copies("others")
    ]
    assert sorted(found) == HELD_BY_OTHERS
    named = {each.name for one in python.copies("mine") for result in one.results for each in result.listings}
    assert sorted(named) == DUPLICATES


def test_new_has_only_what_has_appeared(peer, stranger, scan):
    assert pairs(peer.ask("copies", "--others", "--new")) == HELD_BY_OTHERS
    assert groups(peer.ask("copies", "--mine", "--new")) == [DUPLICATES]
    for form in ([], ["--csv"]):
        quiet = peer.run("copies", "--new", *form)
        assert quiet.stdout == quiet.stderr == ""

    stranger.run("remove", "theirs/poster.tif")
    stranger.run("publish", scan("theirs/card.tif", 4.1))
    assert pairs(peer.ask("copies", "--new")) == [("alone.tif", "card.tif", "copy")]
    stranger.run("publish", "theirs/poster.tif")
    assert pairs(peer.ask("copies", "--new")) == HELD_BY_OTHERS[1:]


def test_an_alert_says_only_once_that_an_image_has_too_many_copies(peer, client):
    random = np.random.default_rng(200)
    original = random.integers(0, 120, (40, 128), np.uint8)
    client.publish(original, name="famous")
    with another_publisher(peer) as other:
        for _ in range(210):
            Client(other.url, other.token).publish(original + random.integers(0, 3, original.shape, np.uint8))
    assert "famous" in peer.run("copies", "--others", "--new").stderr
    assert peer.run("copies", "--others", "--new").stderr == ""
    assert "famous" in peer.run("copies", "--others").stderr


def test_a_partial_answer_is_named_and_makes_no_old_match_new(peer, stranger):
    stolen = peer.ask("copies", "--others")["matches"][1]["listing"]["id"]

    def answer(request):
        is_hit = f"{stolen}/copies" in request.target
        return (200, b'{"results": [], "partial": true}') if is_hit else request.send_to(peer)

    with proxying(answer) as url:
        done = mosaic("copies", "--others", "--json", "--peer", url)
    assert [listing["name"] for listing in json.loads(done.stdout)["partial"]] == ["stolen.tif"]
    assert "partial" in done.stderr and "stolen.tif" in done.stderr
    assert pairs(peer.ask("copies", "--others", "--new")) == []


def test_a_run_that_broke_off_is_resumed(peer, stranger):
    searches = []

    def answer(request):
        if "/copies" in request.target:
            searches.append(request.target)
            if len(searches) == 6:
                return BUSY
        return request.send_to(peer)

    with proxying(answer) as url:
        command = ("copies", "--others", "--new", "--json", "--jobs", 1, "--patience", 0, "--peer", url)
        assert mosaic(*command, check=False).returncode == 1
        assert pairs(json.loads(mosaic(*command).stdout)) == HELD_BY_OTHERS
        resumed = len(searches) - 6
        assert resumed <= len(HELD_BY_OTHERS) + 1
        mosaic(*command)
    assert len(searches) == 6 + resumed + 6


def test_a_blocked_image_is_named_and_the_others_are_searched(new_network, peer, client, stranger):
    (blocked,) = client.listings(name="alone.tif")
    peer.run(
        "block", "--image", blocked.id, "--reason", "a complaint", "--steward-key", new_network.folder / "steward.key"
    )
    wait_for(lambda: peer.request("GET", f"/v1/images/{blocked.id}").status == 404, "the block", 30)
    report = peer.ask("copies")
    assert (groups(report), [listing["name"] for listing in report["partial"]]) == ([DUPLICATES], ["alone.tif"])
    assert [(found.listing, found.results) for found in client.copies() if found.partial] == [(blocked, [])]
