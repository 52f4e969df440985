"""The HTTP interface of real peers, as docs/openapi.json describes it."""

import io
import re
import subprocess
import time
from base64 import b64decode
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from unittest.mock import ANY
from urllib.parse import urlencode

import numpy as np
import pytest

from local_network import mosaic


def npy(array):
    file = io.BytesIO()
    np.save(file, array)
    return file.getvalue()


def form(parts):
    body = b"".join(b"--edge\r\nContent-Disposition: form-data; %s\r\n\r\n%s\r\n" % part for part in parts)
    return body + b"--edge--\r\n", "multipart/form-data; boundary=edge"


def png(pixels, folder):
    (folder / "p.pgm").write_bytes(b"P5 %d %d 255\n" % pixels.shape[::-1] + pixels.tobytes())
    subprocess.run(["vips", "copy", folder / "p.pgm", folder / "p.png"], check=True)
    return (folder / "p.png").read_bytes()


def test_an_image_is_published_found_and_removed_at_different_peers(apis, descriptors):
    label = {"name": 'Nøkken "1904"+.tif', "title": "<b>水の精</b> & co", "url": "https://e.org/?a=1", "rights": "CC0"}
    began = int(time.time())
    image_id = apis[0].publish(descriptors, urlencode(label))
    label["published_at"] = apis[0].call("GET", "/v1/images/{id}", image_id=image_id)["listings"][0]["published_at"]
    assert began <= datetime.fromisoformat(label["published_at"]).timestamp() <= time.time()
    listing = label | {"publisher": apis[0].call("GET", "/v1/status")["publisher"]}

    answer = apis[1].search(descriptors[::-1])
    top = answer["results"][0]
    assert (top["id"], top["score"], top["match"], top["listings"]) == (image_id, 1, "identical", [listing])
    assert not answer["partial"]
    assert answer["words"]["total"] == 100
    assert apis[2].call("GET", "/v1/images/{id}", image_id=image_id)["listings"] == [listing]
    audit = apis[2].call("GET", "/v1/images/{id}/audit", image_id=image_id)
    assert audit == {"postings": 100, "min_copies": 4, "min_machines": 4}
    assert label | {"id": image_id} in apis[3].call("GET", "/v1/listings")["listings"]

    assert apis[3].call("DELETE", "/v1/images/{id}", image_id=image_id) == {
        "saved": True,
        "removed": 1,
        "other_listings": 0,
    }
    assert apis[3].call("DELETE", "/v1/images/{id}", image_id=image_id) == {
        "saved": True,
        "removed": 0,
        "other_listings": 0,
    }
    assert image_id not in [result["id"] for result in apis[1].search(descriptors)["results"]]
    apis[0].call("GET", "/v1/images/{id}", image_id=image_id, status=404)


def test_every_form_of_the_same_descriptors_has_one_id(api, descriptors):
    bodies = [
        (npy(descriptors), "application/x-npy"),
        (npy(descriptors.astype(np.float32)), "Application/X-NPY; charset=binary"),
        (npy(np.asfortranarray(descriptors.astype(">f4"))), "application/x-npy"),
        (npy(descriptors), "application/x-www-form-urlencoded"),
        (npy(descriptors), ""),
        form([(b'name="image"; filename="a;b.npy"', npy(descriptors))]),
    ]
    ids = {api.call("POST", "/v1/images", "", body, content_type)["id"] for body, content_type in bodies}
    assert ids == {api.publish(descriptors)}


def test_a_picture_gets_a_thumbnail_and_a_crop_of_it_is_placed(api, tmp_path):
    blocks = np.random.default_rng(1).integers(0, 256, (30, 40), dtype=np.uint8)
    pixels = np.kron(blocks, np.ones((16, 16), np.uint8))
    body, content_type = form([(b'name="title"', b"Tiles"), (b'name="f"; filename="p"', png(pixels, tmp_path))])
    image_id = api.call("POST", "/v1/images", "", body, content_type)["id"]
    assert api.call("GET", "/v1/images/{id}/thumbnail", image_id=image_id).startswith(b"\xff\xd8")

    top = api.call("POST", "/v1/search", "", png(pixels[:, 200:], tmp_path), "image/jpeg")["results"][0]
    assert (top["id"], top["match"], top["listings"][0]["title"]) == (image_id, "copy", "Tiles")
    assert top["result_area"]["x"] > 0.25
    assert api.call("POST", "/v1/search", f"id={image_id}&region=0,0,0.7,1")["results"][0]["id"] == image_id
    publisher = top["listings"][0]["publisher"]
    assert api.call("POST", "/v1/search", f"id={image_id}&exclude_publisher={publisher}")["results"] == []

    route = "/v1/images/{id}/thumbnail"
    assert api.call("GET", route, f"publisher={publisher}&name=", image_id=image_id).startswith(b"\xff\xd8")
    api.call("GET", route, f"publisher={'0' * 64}", image_id=image_id, status=404)
    api.call("GET", route, "name=other", image_id=image_id, status=404)
    assert api.call("PATCH", "/v1/images/{id}", "thumbnail=false", image_id=image_id)["title"] == "Tiles"
    api.call("GET", route, image_id=image_id, status=404)


def test_a_field_that_is_left_out_stays_and_an_empty_one_is_cleared(apis, descriptors):
    image_id = apis[0].publish(descriptors, "name=kept&title=Oak&url=u&rights=CC0")
    apis[1].publish(descriptors, "name=kept&url=")
    edited = apis[2].call("PATCH", "/v1/images/{id}", "name=kept&title=Elm", image_id=image_id)
    assert edited.pop("saved") is True
    assert edited == {"id": image_id, "name": "kept", "title": "Elm", "url": "", "rights": "CC0"}
    assert apis[3].call("GET", "/v1/listings", "name=kept")["listings"] == [edited | {"published_at": ANY}]
    apis[3].call("PATCH", "/v1/images/{id}", "name=other&title=Elm", image_id=image_id, status=404)
    apis[3].call("PATCH", "/v1/images/{id}", "name=kept&url=" + "u" * 2049, image_id=image_id, status=413)


def test_of_replacements_that_race_one_remains(apis, descriptors):
    for start in range(0, 100, 20):
        query = f"name=raced{start}"
        scans = np.split(descriptors[start : start + 20], len(apis))
        with ThreadPoolExecutor(len(apis)) as pool:
            ids = list(pool.map(type(apis[0]).publish, apis, scans, [f"{query}&replace=true"] * len(apis)))
        live = [image_id for image_id in ids if apis[0].peer.request("GET", f"/v1/images/{image_id}").status == 200]
        assert len(live) == 1
        assert [item["id"] for item in apis[0].call("GET", "/v1/listings", query)["listings"]] == live


def test_a_rescan_replaces_and_a_name_removes(api, descriptors):
    old = api.publish(descriptors[:50], "name=scan")
    body = descriptors[50:].tobytes()
    new = api.call("POST", "/v1/images", "name=scan&replace=true", body, "application/x-descriptors")
    assert new["replaced"] == 1
    api.call("GET", "/v1/images/{id}", image_id=old, status=404)
    assert [item["id"] for item in api.call("GET", "/v1/listings", "name=scan")["listings"]] == [new["id"]]
    assert [item["id"] for item in api.call("GET", "/v1/listings", "name=scan&removed=true")["listings"]] == [old]
    assert old in [item["id"] for item in api.call("GET", "/v1/listings", "removed=true")["listings"]]
    assert api.call("DELETE", "/v1/listings", "name=scan")["removed"] == 1
    api.call("GET", "/v1/images/{id}", image_id=new["id"], status=404)
    assert api.call("DELETE", "/v1/listings", "name=scan", status=404)["error"] == "not_found"


GOOD = np.full((3, 128), 7, np.uint8)


@pytest.mark.parametrize(
    ("query", "body", "content_type", "status", "says"),
    [
        ("", b"x" * 200, "application/x-descriptors", 400, "128"),
        ("", b"", "application/x-descriptors", 422, "no descriptors"),
        ("", b"x" * 128 * 1025, "application/x-descriptors", 413, "1024"),
        ("", b"x" * 128 * 20_000, "application/x-descriptors", 413, "1024"),
        ("", npy(GOOD)[:-1], "application/x-npy", 400, "384 bytes"),
        ("", npy(GOOD[:, :64]), "application/x-npy", 400, "(3, 64)"),
        ("", npy(GOOD.astype(np.float64)), "application/x-npy", 400, "float32"),
        ("", npy(GOOD.astype(np.float32) * np.nan), "application/x-npy", 400, "nan"),
        ("", b"nonsense", "application/x-mosaic-features", 400, ""),
        ("", b"not a picture", "image/png", 415, "JPEG"),
        ("", b"", "image/png", 400, "empty"),
        ("", b"{}", "application/json", 415, "application/json"),
        ("", *form([(b'name="title"', b"no file")]), 400, "one file"),
        ("titel=x", GOOD.tobytes(), "application/x-descriptors", 400, "titel"),
        ("name=%ff", GOOD.tobytes(), "application/x-descriptors", 400, "UTF-8"),
        ("name=" + "n" * 1025, GOOD.tobytes(), "application/x-descriptors", 413, "1024"),
        ("replace=true", GOOD.tobytes(), "application/x-descriptors", 400, "name"),
    ],
    ids=lambda value: value[:20] if isinstance(value, str) else "",
)
def test_a_bad_publish_names_its_cause_and_changes_nothing(api, query, body, content_type, status, says):
    before = api.call("GET", "/v1/listings")
    assert says in api.call("POST", "/v1/images", query, body, content_type, status=status)["message"]
    assert api.call("GET", "/v1/listings") == before


@pytest.mark.parametrize(
    "query", ["k=0", "k=201", "k=1.5", "k=1&k=2", "deadline_ms=-1", "min_score=nan", "region=0,0,1", "exhaustive=yes"]
)
def test_a_bad_search_parameter_is_named(api, query):
    answer = api.call("POST", "/v1/search", query, GOOD.tobytes(), "application/x-descriptors", status=400)
    assert answer["message"].startswith(query.split("=")[0])


@pytest.mark.parametrize(
    "query",
    [
        "publisher=",
        "publisher=1fad0b5816a71618",
        f"publisher={'a' * 64}&publisher={'b' * 64}",
        "publisher=" + ",".join(f"{number:064}" for number in range(17)),
        "mine=yes",
        "since=",
        "since=17.05.2024",
        "since=2023-02-29",
        "since=2024-05-17T24:00",
        "text=" + "a" * 201,
        "rights=" + "a" * 2000,
    ],
    ids=lambda query: query[:30],
)
def test_a_bad_filter_is_named(api, query):
    test_a_bad_search_parameter_is_named(api, query)


def test_a_profile_is_changed_at_one_peer_and_read_at_the_others(apis, descriptors):
    key, nobody = apis[0].call("GET", "/v1/status")["publisher"], "0" * 64
    profile = {"publisher": key, "name": '<b>水</b> & "co"', "url": "https://e.org/?a=1", "contact": ""}
    apis[0].call("PATCH", "/v1/profile", urlencode({"name": profile["name"], "contact": "old"}))
    changed = apis[1].call("PATCH", "/v1/profile", urlencode({"url": profile["url"], "contact": ""}))
    assert changed == profile | {"saved": True}
    assert "200 bytes" in apis[1].call("PATCH", "/v1/profile", "name=" + "a" * 201, status=413)["message"]
    assert apis[2].call("GET", "/v1/profile") == profile
    assert apis[2].call("GET", "/v1/profiles", f"publisher={key},{nobody}")["profiles"] == {
        key: profile,
        nobody: {"publisher": nobody, "name": "", "url": "", "contact": ""},
    }
    apis[2].call("GET", "/v1/profiles", status=400)
    apis[0].publish(descriptors)
    assert "profiles" not in apis[3].search(descriptors)
    assert apis[3].search(descriptors, "profiles=true")["profiles"] == {key: profile}


def test_the_operators_routes(api, openapi):
    assert api.call("GET", "/openapi.json") == openapi
    assert api.call("GET", "/v1/status", "detail=true")["ranges"]
    first = api.call("GET", "/v1/peers", "limit=3")
    rest = api.call("GET", "/v1/peers", f"from={first['next']}")
    assert sorted(peer["machine"] for peer in first["peers"] + rest["peers"]) == ["m0", "m1", "m2", "m3"]
    assert api.call("GET", "/v1/words")["peers_answered"] == 4
    api.call("POST", "/v1/vocabulary", "", api.call("GET", "/v1/vocabulary"))
    api.call("POST", "/v1/vocabulary", "", b"nonsense", status=400)
    assert api.call("POST", "/v1/invite")["invite"].startswith("mosaic1-")
    assert api.call("POST", "/v1/recover") == {"ranges": []}
    for line in api.call("GET", "/metrics").decode().splitlines():
        assert re.fullmatch(r'# (HELP|TYPE) \w+ .+|\w+(\{\w+="[^"]+"(,\w+="[^"]+")*\})? [\d.e+-]+', line)


def test_a_page_past_the_last_listing_is_empty_while_the_image_is_published(api, descriptors):
    image_id, after = api.publish(descriptors), "after=" + "f" * 32
    assert api.call("GET", "/v1/images/{id}", after, image_id=image_id)["listings"] == []
    api.call("GET", "/v1/images/{id}", "after=f", image_id=image_id, status=400)
    api.call("DELETE", "/v1/images/{id}", image_id=image_id)
    api.call("GET", "/v1/images/{id}", after, image_id=image_id, status=404)


def test_each_page_of_a_backup_can_be_restored(api, descriptors):
    api.publish(descriptors)
    for part in range(16):
        archive = b64decode(api.call("GET", "/v1/backup", f"part={part}")["archive"])
        assert api.call("POST", "/v1/restore", "", archive)["refused"] == 0
    api.call("GET", "/v1/backup", status=400)
    api.call("POST", "/v1/restore", "", archive[:-1], status=400)


def test_each_route_takes_exactly_the_documented_parameters(api, openapi):
    for route, operations in openapi["paths"].items():
        for method, operation in operations.items():
            shared = openapi["components"]["parameters"]
            parameters = [
                shared[p["$ref"].split("/")[-1]] if "$ref" in p else p for p in operation.get("parameters", [])
            ]
            documented = {parameter["name"] for parameter in parameters if parameter["in"] == "query"}
            message = api.call(method.upper(), route, "unknown=1", image_id="0" * 32, status=400)["message"]
            assert set(message.split("takes: ")[1].split()) == (documented or {"none"}), route


def test_the_version_is_the_programs(api):
    assert api.call("GET", "/v1/status")["version"] == mosaic("--version").stdout.strip()


def test_a_body_that_is_judged_by_its_content_gets_the_limit_of_what_it_is(api):
    array = npy(np.zeros((1, 128), np.uint8)).ljust(2 << 20)
    field = form([(b'name="k"', b"1" * 40_000), (b'name="f"; filename="f"', b"x")])
    for body, content_type in [(array, ""), form([(b'name="f"; filename="f"', array)]), field]:
        api.call("POST", "/v1/search", "", body, content_type, status=413)
