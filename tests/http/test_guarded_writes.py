"""A write that its client has given up on is dropped, and a write can be held to what the record says."""

import http.client
import os
import signal
import time
from contextlib import closing
from hashlib import blake2b
from unittest.mock import ANY

import pytest


def send(api, method, path, headers=None):
    connection = http.client.HTTPConnection(api.peer.url.removeprefix("http://"), timeout=60)
    connection.request(method, path, headers={"Authorization": f"Bearer {api.peer.token}"} | (headers or {}))
    return connection


def answer(connection):
    response = connection.getresponse()
    connection.close()
    return response.status, response.getheader("Mosaic-Clock")


def limit_in(api, milliseconds):
    run, now = answer(send(api, "GET", "/v1/token"))[1].split(".")
    return f"{run}.{int(now) + milliseconds}"


@pytest.mark.parametrize("gives_up_by", ["closing", "limit", "deadline"])
def test_a_paused_peer_drops_a_removal_that_was_given_up(apis, descriptors, gives_up_by):
    image_id = apis[0].publish(descriptors)
    headers = {"Mosaic-Not-After": limit_in(apis[1], 500)} if gives_up_by == "limit" else {}
    query = "deadline_ms=500" if gives_up_by == "deadline" else ""
    os.kill(apis[1].peer.pid, signal.SIGSTOP)
    try:
        connection = send(apis[1], "DELETE", f"/v1/images/{image_id}?{query}", headers)
        if gives_up_by == "closing":
            connection.close()
        time.sleep(0.7)
    finally:
        os.kill(apis[1].peer.pid, signal.SIGCONT)
    if gives_up_by != "closing":
        assert answer(connection)[0] == 503
    time.sleep(1)
    apis[0].call("GET", "/v1/images/{id}", image_id=image_id)


def test_a_limit_counts_only_at_the_peer_that_it_was_made_for(apis, descriptors):
    path = f"/v1/images/{apis[0].publish(descriptors)}"
    own, other = limit_in(apis[0], 60_000), limit_in(apis[1], 60_000)
    for limit, status in [("soon", 400), (other, 503), (f"{other}, {own}", 200)]:
        got, clock = answer(send(apis[0], "DELETE", path, {"Mosaic-Not-After": limit}))
        assert (got, clock.split(".")[0]) == (status, own.split(".")[0])


def test_the_answer_to_a_write_says_how_long_the_peer_had_it(api, descriptors):
    path = f"/v1/images/{api.publish(descriptors)}"
    began = time.monotonic()
    with closing(send(api, "DELETE", path)) as connection:
        took_ms = int(connection.getresponse().getheader("Mosaic-Took"))
    assert 0 <= took_ms <= 1000 * (time.monotonic() - began) + 100


def test_a_publisher_learns_what_it_has_listed_and_removed(api, descriptors):
    def mine(query=""):
        return api.call("GET", "/v1/images/{id}/mine", query, image_id=image_id)

    def publish_unless_removed(name, status):
        query = f"name={name}&unless_removed=true"
        api.call("POST", "/v1/images", query, descriptors.tobytes(), "application/x-descriptors", status=status)

    image_id = api.publish(descriptors, "name=a&title=t&thumbnail=false")
    texts = {"name": "a", "title": "t", "url": "", "rights": ""}
    listing = texts | {"has_thumbnail": False, "thumbnail_withdrawn": True, "done": True, "version": ANY}
    nothing_removed = {"id": image_id, "other_listings": 0, "removed": False, "any_name_removed": False}
    assert mine() == nothing_removed | {"listings": [listing], "ended": []}

    api.call("DELETE", "/v1/listings", "name=a")
    ended = [{"name_tag": blake2b(b"a", digest_size=16).hexdigest()[:16], "version": ANY, "replaced": False}]
    ended[0]["thumbnail_withdrawn"] = True
    assert mine("name=a") == nothing_removed | {
        "listings": [],
        "ended": ended,
        "any_name_removed": True,
        "name_removed": True,
        "name_tag": ended[0]["name_tag"],
    }
    assert not mine("name=b")["name_removed"]
    publish_unless_removed("a", 404)
    publish_unless_removed("b", 200)

    api.call("DELETE", "/v1/images/{id}", image_id=image_id)
    assert mine()["removed"]
    publish_unless_removed("c", 404)
    api.publish(descriptors, "name=c")
    publish_unless_removed("c", 200)


def test_a_write_can_be_held_to_the_version_that_was_read(api, descriptors):
    def mine():
        return api.call("GET", "/v1/images/{id}/mine", image_id=image_id)

    def remove(query, status=200):
        return api.call("DELETE", "/v1/images/{id}", query, image_id=image_id, status=status)

    def publish_unless_removed_after(version, status):
        query = f"name=moved&unless_removed_after={version}"
        api.call("POST", "/v1/images", query, descriptors.tobytes(), "application/x-descriptors", status=status)

    image_id = api.publish(descriptors, "name=moved")
    [first] = mine()["listings"]
    api.publish(descriptors, "name=moved&title=edited")
    remove(f"name=moved&version={first['version']}", 404)
    remove(f"version={first['version']}", 400)
    remove("name=moved&version=1", 400)
    [edited] = mine()["listings"]
    assert [remove(f"name=moved&version={edited['version']}")["removed"] for _ in range(2)] == [1, 0]

    [ended] = mine()["ended"]
    assert ended["replaced"]
    publish_unless_removed_after("1", 400)
    publish_unless_removed_after(ended["version"], 200)
    assert remove("name=moved")["removed"] == 1
    publish_unless_removed_after(ended["version"], 404)
    remove("")
    publish_unless_removed_after(mine()["removed_version"], 200)


def test_a_replacement_can_name_the_images_that_it_ends(api, descriptors):
    ended = api.publish(descriptors[:50], "name=front&title=ended")
    kept = api.publish(descriptors[50:], "name=front&title=kept&rights=kept")
    new = api.publish(descriptors, f"name=front&replaces={ended}")
    listings = api.call("GET", "/v1/listings", "name=front")["listings"]
    assert {each["id"]: (each["title"], each["rights"]) for each in listings} == {
        kept: ("kept", "kept"),
        new: ("ended", ""),
    }


def test_parameters_in_a_body_that_is_not_read_are_refused(api, descriptors):
    image_id = api.publish(descriptors, "name=kept")
    for method in ["DELETE", "PATCH"]:
        api.call(method, "/v1/images/{id}", "", b"name=other", image_id=image_id, status=400)
    assert api.call("DELETE", "/v1/images/{id}", "", b"{ }\n", image_id=image_id)["removed"] == 1
