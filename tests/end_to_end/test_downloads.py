"""What web servers are sent, what is made of their answers, and the cache of those."""

import gzip
import json
import os
import signal
import subprocess
import threading
import time
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from system.marks import open_bug, require
from test_syncs import scan  # noqa: F401

from local_network import PROGRAM

# ruff: noqa: F811

MONDAY, TUESDAY = "Mon, 01 Jan 2024 00:00:00 GMT", "Tue, 02 Jan 2024 00:00:00 GMT"


class Website(BaseHTTPRequestHandler):
    """Each of the server's `pages` is a status, headers and a body, or a function of the request that returns those."""

    def do_GET(self):
        self.server.requests.append(self)
        page = self.server.pages[self.path]
        self.status, headers, body = page(self) if callable(page) else page
        if self.headers["If-None-Match"] == headers.get("ETag", "") or self.headers["If-Modified-Since"] == TUESDAY:
            self.status, body = 304, b""
        self.send_response_only(self.status)
        for name, value in headers.items():
            self.send_header(name, value)
        self.end_headers()
        with suppress(OSError):
            self.wfile.write(body if self.command == "GET" else b"")

    do_HEAD = do_CONNECT = do_GET


@contextmanager
def serving(tls=None, host="127.0.0.1", port=0):
    with ThreadingHTTPServer((host, port), Website) as server:
        server.pages, server.requests, server.url = {}, [], f"http://{host}:{server.server_port}"
        if tls:
            server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield server
        finally:
            server.shutdown()


@pytest.fixture
def site():
    with serving() as server:
        yield server


@pytest.fixture
def peer(network):
    return network.peers[0]


@pytest.fixture
def picture(scan):
    return lambda number: Path(scan(f"{number}.tif", number)).read_bytes()


def id_at(peer, source, *options):
    return peer.ask("publish", "--dry-run", source, *options)["files"][0]["id"]


def refusal_of(peer, *arguments):
    done = peer.run("publish", "--dry-run", *arguments, check=False)
    assert done.returncode == 1
    return done.stderr


def downloads(site):
    return sum((request.command, request.status) == ("GET", 200) for request in site.requests)


def test_neither_a_server_nor_the_cache_chooses_a_header_or_a_file(peer, site, picture):
    Path("a:b").write_text("Password: secret\n")
    site.pages["/1"] = 200, {"ETag": '"1"\n@a:b\nCookie: secret'}, picture(1)
    for _ in range(2):
        assert id_at(peer, f"{site.url}/1") == id_at(peer, "1.tif")
    (copy,) = (file for file in Path("cache").glob("*/fetched-*/*") if not file.suffix)
    for ending in (".conditions", ".receipt"):
        copy.with_suffix(ending).write_text("@a:b\nCookie: secret\n")
    assert id_at(peer, f"{site.url}/1") == id_at(peer, "1.tif")
    assert not any("secret" in str(request.headers) for request in site.requests)


@pytest.mark.parametrize("scheme", ["http:", ""])
def test_a_password_goes_to_its_own_host_alone(peer, site, picture, monkeypatch, scheme):
    monkeypatch.setenv("HOME", str(Path.cwd()))
    Path(".curlrc").write_text('user = "ann:secret"\n')
    site.pages["/1"] = 302, {"Location": "/2"}, b""
    site.pages["/2"] = 302, {"Location": f"{scheme}//localhost:{site.server_port}/3"}, b""
    site.pages["/3"] = 200, {}, picture(1)
    id_at(peer, site.url.replace("//", "//ann:secret@") + "/1")
    assert [request.path for request in site.requests if request.headers["Authorization"]] == ["/1", "/2"]


def test_a_password_follows_an_absolute_redirect_within_its_site(peer, site, picture):
    with serving() as stranger:
        site.pages["/1"] = 302, {"Location": f"{site.url}/2"}, b""
        site.pages["/2"] = 302, {"Location": f"{stranger.url}/3"}, b""
        stranger.pages["/3"] = 302, {"Location": f"{site.url}/4"}, b""
        site.pages["/4"] = 200, {}, picture(1)
        id_at(peer, site.url.replace("//", "//ann:secret@") + "/1")
    assert [one.path for one in site.requests + stranger.requests if one.headers["Authorization"]] == ["/1", "/2"]


def test_a_cookie_lasts_for_the_redirects_of_one_url_and_goes_to_its_own_host(peer, site, picture):
    site.pages["/1"] = 302, {"Location": f"http://localhost:{site.server_port}/2", "Set-Cookie": "a=1; HttpOnly"}, b""
    site.pages["/2"] = 302, {"Location": f"{site.url}/3"}, b""
    site.pages["/3"] = 200, {"Last-Modified": MONDAY}, picture(1)
    for _ in range(2):
        id_at(peer, f"{site.url}/1")
    assert [request.headers["Cookie"] for request in site.requests] == [None, None, "a=1"] * 2


def test_the_password_of_a_iiif_document_goes_to_its_own_site_alone(peer, site, picture):
    with serving() as stranger:
        bodies = [{"body": {"id": f"{server.url}/picture"}} for server in (site, stranger)]
        documents = {
            "/top": {"type": "Collection", "items": [{"id": f"{site.url}/work"}]},
            "/work": {"type": "Manifest", "items": [{"items": [{"items": bodies}]}]},
        }
        site.pages = {path: (200, {}, json.dumps(document).encode()) for path, document in documents.items()}
        site.pages["/picture"] = stranger.pages["/picture"] = 200, {}, picture(1)
        done = peer.run("publish", "--dry-run", "--iiif", site.url.replace("//", "//ann:secret@") + "/top")
    assert ["Authorization" in request.headers for request in site.requests + stranger.requests] == [1, 1, 1, 0]
    assert "secret" not in done.stdout


def test_a_server_on_the_proxys_port_is_not_taken_for_the_proxy(peer, site, picture, monkeypatch):
    proxy = f"http://ann:secret@localhost:{site.server_port}"
    for name, value in {"http_proxy": proxy, "no_proxy": "", "NO_PROXY": ""}.items():
        monkeypatch.setenv(name, value)
    with serving(host="127.0.0.2", port=site.server_port) as stranger:
        url = f"{stranger.url}/1"
        site.pages = stranger.pages = {url: (200, {}, picture(1))}
        assert id_at(peer, url) == id_at(peer, "1.tif")
    assert site.requests[0].headers["Proxy-Authorization"] and not stranger.requests


@pytest.mark.parametrize("status", [407, 503])
def test_a_proxy_that_refuses_a_tunnel_is_named(peer, site, monkeypatch, status):
    for name, value in {"https_proxy": site.url, "no_proxy": "", "NO_PROXY": ""}.items():
        monkeypatch.setenv(name, value)
    site.pages[f"localhost:{site.server_port}"] = status, {}, b""
    assert f"the proxy answers {status}" in refusal_of(peer, f"https://localhost:{site.server_port}/1")


def test_no_process_shows_the_urls_of_a_manifest(peer, site, picture):
    path, shown = f"/1?signature={os.urandom(8).hex()}", []

    def watched(_):
        for command in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                shown.append(path.encode() in (command / "cmdline").read_bytes())
        return 200, {}, picture(1)

    site.pages[path] = watched
    Path("m.csv").write_text(f"file,title\n{site.url}{path},Oak\n")
    peer.run("publish", "--dry-run", "--manifest", "m.csv")
    assert set(shown) == {False}


@pytest.mark.parametrize("is_compressed", [False, True])
def test_a_download_ends_at_the_limit_on_its_size(peer, site, is_compressed):
    body = bytes(65 << 20)
    headers, body = ({"Content-Encoding": "gzip"}, gzip.compress(body, 1)) if is_compressed else ({}, body)
    # Whoever reads on finds that the last chunk is missing, and complains of that.
    site.pages["/1"] = 200, {"Transfer-Encoding": "chunked", **headers}, b"%x\r\n%b\r\n" % (len(body), body)
    assert "over the limit of 64 MiB" in refusal_of(peer, "--iiif", f"{site.url}/1")


def test_a_server_that_says_to_come_back_much_later_holds_up_no_other(peer, site, picture):
    site.pages["/1"] = lambda _: (503, {"Retry-After": 1}, b"") if len(site.requests) == 1 else (200, {}, picture(1))
    with serving() as limited:
        limited.pages = {f"/{number}": (429, {"Retry-After": 600}, b"") for number in range(12)}
        urls = [limited.url + path for path in limited.pages]
        done = peer.run("publish", "--dry-run", "--json", *urls, f"{site.url}/1", check=False)
    files = {file["file"]: file for file in json.loads(done.stdout)["files"]}
    assert all("come back in" in files[url]["message"] for url in urls)
    assert files[f"{site.url}/1"]["id"] == id_at(peer, "1.tif") and len(limited.requests) <= 6


@pytest.mark.parametrize("headers", [{"Retry-After": 1}, {}])
def test_a_brief_outage_fails_only_the_urls_that_were_under_way(peer, site, picture, headers):
    body = picture(1)

    def busy_until_a_third_try(request):
        earlier = [other.path for other in site.requests if other is not request]
        return (200, {}, body) if any(earlier.count(path) == 3 for path in earlier) else (503, headers, b"")

    site.pages = {f"/{number}": busy_until_a_third_try for number in range(18)}
    done = peer.run("publish", "--dry-run", "--json", *(site.url + path for path in site.pages), check=False)
    assert len({request.path for request in site.requests if request.status == 503}) <= 6
    assert sum("id" in file for file in json.loads(done.stdout)["files"]) >= 12


def test_a_limit_on_the_rate_fails_no_url(peer, site, picture):
    body, first_in_second = picture(1), {}

    def one_a_second(request):
        is_first = first_in_second.setdefault(int(time.monotonic()), request) is request
        return (200, {}, body) if is_first else (429, {"Retry-After": 1}, b"")

    site.pages = {f"/{number}": one_a_second for number in range(7)}
    files = peer.ask("publish", "--dry-run", *(site.url + path for path in site.pages))["files"]
    assert [file["id"] for file in files] == [id_at(peer, "1.tif")] * 7


def test_a_hung_server_gets_one_try_for_its_later_urls(peer, site):
    is_over = threading.Event()
    site.pages = {f"/{number}": lambda _: (is_over.wait() and 500, {}, b"") for number in range(12)}
    try:
        refusal_of(peer, *(site.url + path for path in site.pages))
    finally:
        is_over.set()
    assert len(site.requests) == 6 * 3 + 6


@pytest.mark.parametrize("headers", [{"ETag": '"1"'}, {"Last-Modified": TUESDAY}])
def test_a_link_that_leads_elsewhere_is_fetched_again(peer, site, picture, headers):
    for number in (1, 1, 2, 2):
        site.pages = {"/link": (302, {"Location": f"/{number}"}, b""), f"/{number}": (200, headers, picture(number))}
        assert id_at(peer, f"{site.url}/link") == id_at(peer, f"{number}.tif")
    assert downloads(site) == 2


@pytest.mark.parametrize(
    "before, after, options",
    [
        ({"Last-Modified": TUESDAY}, {"Last-Modified": MONDAY}, []),
        ({"Last-Modified": TUESDAY, "Date": TUESDAY}, {"Last-Modified": TUESDAY}, []),
        ({"ETag": '"1"'}, {"ETag": '"1"'}, ["--force"]),
    ],
)
def test_another_file_is_fetched_though_it_is_no_newer(peer, site, picture, before, after, options):
    for number, headers in enumerate((before, after)):
        site.pages["/1"] = 200, headers, picture(number)
        assert id_at(peer, f"{site.url}/1", *options) == id_at(peer, f"{number}.tif")


@pytest.mark.parametrize("start", [0, 4096])
def test_a_damaged_copy_in_the_cache_is_fetched_again(peer, site, picture, start):
    site.pages["/1"] = 200, {"ETag": '"1"'}, picture(1)
    sound = id_at(peer, f"{site.url}/1")
    (copy,) = (file for file in Path("cache").glob("*/fetched-*/*") if not file.suffix)
    with copy.open("r+b") as file:
        file.seek(start)
        file.write(bytes(512))
    assert id_at(peer, f"{site.url}/1") == sound


def cached():
    return sorted(file for file in Path("cache").glob("*/fetched-*/*") if not file.suffix)


def read_rows(peer, site, table, *paths, only=()):
    Path(table).write_text("file,title\n" + "".join(f"{site.url}{path},Oak\n" for path in paths))
    peer.run("publish", "--dry-run", "--manifest", table, *only)


def test_the_cache_drops_the_urls_that_a_manifest_has_dropped_and_no_others(peer, site, picture):
    site.pages = {f"/get?{query}": (200, {"ETag": '"1"'}, picture(1)) for query in ("a", "b", 1, 2, 3)}
    for signature in (1, 2, 3):
        read_rows(peer, site, "other.csv", "/get?a", "/get?b", only=[f"{site.url}/get?a"] * (signature == 2))
        read_rows(peer, site, "signed.csv", f"/get?{signature}")
    assert (len(cached()), downloads(site)) == (3, 5)


def test_the_cache_drops_what_is_long_unused(peer, site, picture):
    site.pages = {f"/{number}": (200, {"ETag": '"1"'}, picture(number)) for number in (1, 2, 3)}
    read_rows(peer, site, "once.csv", "/1")
    id_at(peer, f"{site.url}/2"), id_at(peer, f"{site.url}/3")
    for days, left in ((32, 3), (50, 1)):
        for file in Path("cache").rglob("*"):
            os.utime(file, (time.time() - days * 86400,) * 2)
        id_at(peer, f"{site.url}/2")
        assert (len(cached()), downloads(site)) == (left, 3)


def test_a_download_stays_while_its_command_runs_and_goes_once_that_is_killed(peer, site, picture):
    is_asked, is_over = threading.Event(), threading.Event()
    site.pages = {"/1": (200, {}, picture(1)), "/slow": lambda _: (is_asked.set() or is_over.wait() and 500, {}, b"")}
    Path("m.csv").write_text(f"file,title\n{site.url}/slow,Oak\n")
    with subprocess.Popen([PROGRAM, "publish", "--dry-run", "--manifest", "m.csv", "--peer", peer.url]) as command:
        try:
            assert is_asked.wait(60)
            read_rows(peer, site, "m.csv", "/1")
            assert len(cached()) == 2
        finally:
            command.kill()
            is_over.set()
    read_rows(peer, site, "m.csv", "/1")
    assert len(cached()) == 1


def test_a_compressed_answer_is_decoded(peer, site, picture):
    site.pages["/1"] = 200, {"Content-Encoding": "gzip"}, gzip.compress(picture(1))
    assert id_at(peer, f"{site.url}/1") == id_at(peer, "1.tif")


@pytest.mark.parametrize("encoding", ["aws-chunked", "UTF-8", "gzip"])
def test_a_plain_answer_is_taken_whatever_encoding_it_names(peer, site, picture, encoding):
    site.pages["/1"] = 200, {"Content-Encoding": encoding}, picture(1)
    assert id_at(peer, f"{site.url}/1") == id_at(peer, "1.tif")


@pytest.mark.parametrize("status", [202, 206, 300, 304])
def test_an_answer_that_is_not_the_whole_file_is_refused(peer, site, picture, status):
    site.pages["/1"] = status, {}, picture(1)
    assert f"the server answers {status}" in refusal_of(peer, f"{site.url}/1")


def test_an_address_as_a_browser_shows_it_is_spelled_for_the_wire(peer, site, picture, monkeypatch):
    for name, value in {"LC_ALL": "C", "http_proxy": site.url, "no_proxy": "", "NO_PROXY": ""}.items():
        monkeypatch.setenv(name, value)
    # These wide letters are an international spelling of a name that needs no name server.
    host = "".join(chr(ord(letter) + 0xFEE0) for letter in "localhost")
    site.pages[f"http://localhost:{site.server_port}/100%25%20%C3%A9t%C3%A9"] = 200, {}, picture(1)
    assert id_at(peer, f"http://{host}:{site.server_port}/100% ét%C3%A9") == id_at(peer, "1.tif")


def test_a_server_needs_a_trusted_certificate(peer, picture, certified, monkeypatch):
    with serving(certified) as site:
        site.pages["/1"] = 200, {}, picture(1)
        url = f"https://localhost:{site.server_port}/1"
        assert "certificate" in refusal_of(peer, url)
        monkeypatch.setenv("SSL_CERT_FILE", "certificate.pem")
        monkeypatch.setenv("SSL_CERT_DIR", "")
        assert id_at(peer, url) == id_at(peer, "1.tif")


def test_a_picture_that_rots_on_its_server_replaces_nothing(peer, site, picture):
    for number in (1, 2):
        picture(number)
        subprocess.run(["vips", "copy", f"{number}.tif", f"{number}.jpg"], check=True)
    # Damage keeps a JPEG's length, and may leave nothing of its look.
    sound, rotten = (Path(f"{number}.jpg").read_bytes().ljust(1 << 20, b"\0") for number in (1, 2))
    Path("m.csv").write_text(f"file,title\n{site.url}/rotting,Oak\n")
    site.pages["/rotting"] = 200, {}, sound
    peer.run("publish", "--manifest", "m.csv")
    site.pages["/rotting"] = 200, {}, rotten
    assert "damaged" in refusal_of(peer, "--manifest", "m.csv", "--replace")


@open_bug("killed-command-leaves-files")
def test_a_killed_search_leaves_no_download(peer, site, tmp_path):
    (folder := tmp_path / "temporary").mkdir()
    site.pages["/1"] = lambda _: (command.kill() or 500, {}, b"")
    environment = {**os.environ, "TMPDIR": str(folder)}
    command = subprocess.Popen([PROGRAM, "search", f"{site.url}/1", "--peer", peer.url], env=environment)
    require(command.wait() == -signal.SIGKILL, "the kill")
    assert list(folder.iterdir()) == []
