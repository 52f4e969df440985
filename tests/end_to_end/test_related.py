"""Searches for related pictures, through the command, HTTP and Python."""

import json
from urllib.parse import urlencode

import pytest
from PIL import Image, ImageDraw
from system.pictures import detailed, rescan, save

from local_network import another_publisher, running_network, wait_for
from mosaic_client import Client

# Of the source, and where it lies in the poster: left, top, right and bottom.
MOTIF, PLACE = (160, 120, 320, 240), (300, 220, 460, 340)


def poster_of(source, seed):
    poster = detailed(seed)
    mask = Image.new("L", (160, 120))
    ImageDraw.Draw(mask).ellipse((0, 0, 160, 120), fill=255)
    poster.paste(source.crop(MOTIF), PLACE[:2], mask)
    return poster


@pytest.fixture(scope="module")
def network():
    with running_network(5) as running:
        yield running


@pytest.fixture(scope="module")
def folder(network, tmp_path_factory):
    """All published: a poster, a copy of it, the source of its motif, and strangers."""
    folder = tmp_path_factory.mktemp("related")
    poster = poster_of(detailed(1), 2)
    pictures = {"source": detailed(1), "poster": poster, "reprint": rescan(poster)}
    client = Client(network.peers[0].url, network.peers[0].token)
    for name, picture in (pictures | {f"stranger-{seed}": detailed(seed) for seed in range(10, 40)}).items():
        client.publish(save(folder / f"{name}.png", picture), name=name)
    return folder


def over_http(peer, file, **options):
    response = peer.request("POST", f"/v1/search?{urlencode(options)}", file.read_bytes(), "image/png")
    assert response.status == 200 and not response.json()["partial"], response.body
    return response.json()["results"]


def names(results):
    return [result["listings"][0]["name"] for result in results]


def test_the_source_of_a_motif_follows_the_copies(network, folder):
    peer, poster = network.peers[1], folder / "poster.png"
    ordinary, related = over_http(peer, poster), over_http(peer, poster, related="true")
    assert names(ordinary) == ["poster", "reprint"]
    assert related[:2] == ordinary
    assert names(related)[2] == "source"
    assert [result["match"] for result in related[2:]] == ["related"] * 8
    scores = [result["score"] for result in related[2:]]
    assert scores == sorted(scores, reverse=True) and 0.1 < scores[0] < 0.2
    for key, (left, top, right, bottom) in (("query_area", PLACE), ("result_area", MOTIF)):
        area = related[2][key]
        assert area["x"] + area["width"] / 2 == pytest.approx((left + right) / 2 / 480, abs=0.08)
        assert area["y"] + area["height"] / 2 == pytest.approx((top + bottom) / 2 / 360, abs=0.08)


def test_the_command_and_python_find_it_by_file_and_by_id(network, folder):
    peer, poster = network.peers[1], folder / "poster.png"
    for query in (poster, over_http(peer, poster)[0]["id"]):
        third = peer.run("search", "--related", "-k", 3, query).stdout.splitlines()[2].split()
        assert (third[0], third[3]) == ("related", "source")
        found = Client(peer.url).search(query, related=True, k=3).results
        assert [(result.match, result.listings[0].name) for result in found[2:]] == [("related", "source")]


def test_a_file_with_only_related_pictures_is_unmatched(network, folder, tmp_path):
    save(tmp_path / "queries/new.png", detailed(99))
    answer = json.loads(network.peers[1].run("search", "--related", "--json", tmp_path / "queries", check=False).stdout)
    assert answer["files"][0]["status"] == "unmatched"
    assert {result["match"] for result in answer["files"][0]["results"]} == {"related"}


def test_options_combine(network, folder):
    peer, poster = network.peers[1], folder / "poster.png"
    related = over_http(peer, poster, related="true", k=20)
    assert len(related) == 20
    assert over_http(peer, poster, related="true", k=2) == related[:2]
    between = (related[2]["score"] + related[3]["score"]) / 2
    assert names(over_http(peer, poster, related="true", min_score=between)) == ["poster", "reprint", "source"]
    assert over_http(peer, poster, related="true", min_score=0.2) == related[:2]
    for options in ({"exhaustive": "true", "deadline_ms": 60_000}, {"max_words": 250}):
        assert names(over_http(peer, poster, related="true", **options))[2] == "source"
    assert peer.request("POST", f"/v1/search?id={related[0]['id']}&related=yes").status == 400


def test_a_region_decides_what_is_related(network, folder):
    peer = network.peers[1]
    poster = over_http(peer, folder / "poster.png")[0]["id"]
    for query in (poster, folder / "poster.png"):
        sources = {}
        for part, region in (("motif", "0.4,0.4,0.6,0.6"), ("rest", "0,0,0.6,1")):
            results = peer.ask("search", "--related", "--region", region, "-k", 50, query)["results"]
            sources[part] = [result for result in results if names([result]) == ["source"]]
        assert sources["motif"][0]["query_area"]["x"] > 0.55
        assert all(result["score"] < sources["motif"][0]["score"] / 2 for result in sources["rest"])


def test_removed_blocked_and_excluded_pictures_give_up_their_places(tmp_path):
    with running_network(4) as network, another_publisher(network.peers[0]) as other:
        peer = network.peers[1]
        mine, theirs = (Client(one.url, one.token) for one in (peer, other))
        for seed in range(10, 30):
            mine.publish(save(tmp_path / "stranger.png", detailed(seed)), name="stranger")
        ids = {
            name: publisher.publish(save(tmp_path / "poster.png", poster_of(detailed(1), seed)), name=name)
            for seed, (name, publisher) in enumerate(
                (("removed", mine), ("blocked", mine), ("mine", mine), ("theirs", theirs)), 2
            )
        }
        source = save(tmp_path / "source.png", detailed(1))
        mine.publish(source, name="source")
        assert set(names(over_http(peer, source, related="true", k=5))) == {"source", *ids}

        mine.remove(ids["removed"])
        peer.run("block", "--image", ids["blocked"], "--reason", "why", "--steward-key", network.folder / "steward.key")
        wait_for(lambda: peer.request("GET", f"/v1/images/{ids['blocked']}").status == 404, "the block", 30)
        shown = names(over_http(peer, source, related="true", k=5))
        assert sorted(shown) == ["mine", "source", "stranger", "stranger", "theirs"]
        others = peer.ask("search", "--related", "--others-only", source)
        assert names(others["results"]) == ["theirs"] and not others["partial"]
