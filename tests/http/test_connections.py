"""Who may connect, and what happens to requests that are unusual on the wire."""

import http.client
import json
import socket

import pytest

SEARCH = b"POST /v1/search HTTP/1.1\r\nContent-Type: application/x-descriptors\r\n"


@pytest.fixture
def connection(api):
    host, port = api.peer.url.removeprefix("http://").split(":")
    with socket.create_connection((host, int(port)), timeout=60) as opened:
        yield opened


def answer_on(connection):
    response = http.client.HTTPResponse(connection)
    response.begin()
    return response.status, json.loads(response.read())


def status_of(api, method, path, headers):
    connection = http.client.HTTPConnection(api.peer.url.removeprefix("http://"), timeout=60)
    connection.request(method, path, headers=headers)
    status = connection.getresponse().status
    connection.close()
    return status


def test_exactly_the_documented_routes_need_the_token(api, openapi):
    for route, operations in openapi["paths"].items():
        for method, operation in operations.items():
            for headers in [{}, {"Authorization": "Bearer " + "0" * 64}, {"Authorization": "Bearer "}]:
                status = status_of(api, method.upper(), route.format(id="0" * 32), headers)
                assert (status == 401) == ("security" in operation), (method, route)


@pytest.mark.parametrize(
    ("path", "headers", "status"),
    [
        ("/v1/status", {"Origin": "https://elsewhere.example"}, 403),
        ("/v1/status", {"Origin": "null"}, 403),
        ("/v1/status", {"Sec-Fetch-Site": "cross-site"}, 403),
        ("/v1/status", {"Sec-Fetch-Site": "same-site"}, 403),
        ("/v1/status", {"Host": "rebound.example", "Origin": "http://rebound.example"}, 403),
        ("/v1/status", {"Host": "127.0.0.1.rebound.example"}, 403),
        ("/v1/status", {"Host": "localhost:1", "Origin": "http://localhost:1", "Sec-Fetch-Site": "same-origin"}, 200),
        ("/", {"Sec-Fetch-Site": "cross-site"}, 200),
    ],
)
def test_other_sites_can_link_to_the_page_but_not_use_the_peer(api, path, headers, status):
    assert status_of(api, "GET", path, headers) == status


def test_a_connection_outlives_refused_requests(connection, descriptors):
    body = descriptors.tobytes()
    for path, status in [(b"/v1/images", 401), (b"/nowhere", 404), (b"/v1/search", 200)]:
        connection.sendall(SEARCH.replace(b"/v1/search", path) + b"Content-Length: %d\r\n\r\n" % len(body) + body)
        assert answer_on(connection)[0] == status


def test_a_chunked_body_is_read(connection, descriptors):
    chunks = b"".join(b"80\r\n" + row.tobytes() + b"\r\n" for row in descriptors)
    connection.sendall(SEARCH + b"Transfer-Encoding: chunked\r\n\r\n" + chunks + b"0\r\n\r\n")
    assert answer_on(connection)[1]["words"]["total"] == len(descriptors)


def test_a_client_that_asks_first_is_told_to_continue(connection, descriptors):
    connection.sendall(SEARCH + b"Expect: 100-continue\r\nContent-Length: %d\r\n\r\n" % descriptors.size)
    assert connection.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"
    connection.sendall(descriptors.tobytes())
    assert answer_on(connection)[0] == 200


def test_an_oversized_body_is_refused_before_it_is_sent(connection):
    connection.sendall(b"POST /v1/search HTTP/1.1\r\nContent-Type: image/tiff\r\nContent-Length: 9000000000\r\n\r\n")
    status, answer = answer_on(connection)
    assert status == 413
    assert str(256 << 20) in answer["message"]


@pytest.mark.parametrize("hangs_up", [True, False])
def test_a_body_that_is_cut_off_is_a_bad_request(connection, hangs_up):
    connection.sendall(SEARCH + b"Content-Length: 256\r\n\r\n" + b"x" * 128)
    if hangs_up:
        connection.shutdown(socket.SHUT_WR)
    assert answer_on(connection)[1]["error"] == "bad_request"


@pytest.mark.parametrize(
    ("sent", "error"),
    [(b"\x16\x03\x01 not HTTP\r\n\r\n", "bad_request"), (b"GET /" + b"a" * 40_000 + b" HTTP/1.1\r\n\r\n", "too_large")],
    ids=["garbage", "long"],
)
def test_bad_headers_get_an_error(connection, sent, error):
    connection.sendall(sent)
    assert answer_on(connection)[1]["error"] == error
