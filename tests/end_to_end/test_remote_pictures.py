"""Pictures that the commands fetch: by their URL, from a manifest's rows, and from IIIF."""

import json
import subprocess
import threading
import zlib
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs, unquote

import pytest
from advice import YES, settle
from test_syncs import client, peer, scan  # noqa: F401

from local_network import PROGRAM

# ruff: noqa: F811


class Website(BaseHTTPRequestHandler):
    """Serves the folder `www`, by the path or the parameter `file`, and notes what it has sent whole."""

    def do_GET(self):
        path, _, query = self.path.partition("?")
        file = Path("www", *parse_qs(query).get("file", [unquote(path[1:])]))
        body = file.read_bytes() if file.is_file() else b""
        tag = f'"{zlib.crc32(body)}"'
        status = (
            302 if file.suffix == ".link" else 404 if not body else 304 if self.headers["If-None-Match"] == tag else 200
        )
        self.send_response_only(status)
        self.send_header(*(("Location", body.decode()) if status == 302 else ("ETag", tag)))
        self.end_headers()
        if status == 200:
            self.server.sent.append(file.name)
            self.wfile.write(body)


@pytest.fixture
def site(scan):
    for number in range(1, 5):
        scan(f"www/{number}.tif", number)
    with ThreadingHTTPServer(("127.0.0.1", 0), Website) as server:
        server.sent, server.url = [], f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield server
        server.shutdown()


def manifest(*files):
    Path("m.csv").write_text("file,title\n" + "".join(f"{file},{Path(file).stem}\n" for file in files))
    return "--manifest", "m.csv"


def titles(client):
    return sorted(listing.title for listing in client.listings())


def test_a_manifest_of_urls_is_mirrored_and_only_changes_are_fetched(peer, client, scan, site):
    scan("www/été 5.tif", 5, 6)
    urls = [f"{site.url}/{name}.tif" for name in (1, 2, 3, "été 5")]
    assert peer.ask("publish", *manifest(*urls))["counts"] == {"published": 4}
    assert titles(client) == ["1", "2", "3", "été 5", "été 5"]
    assert client.search("www/1.tif").results[0].match == "identical"
    assert client.thumbnail(next(client.listings(name=urls[0])))

    site.sent.clear()
    scan("www/1.tif", 1.1)
    peer.run("remove", urls[1])
    counts = peer.ask("publish", "--replace", "--delete", *manifest(*urls[:2], urls[3]))["counts"]
    assert (counts, site.sent) == ({"published": 1, "skipped": 1, "unchanged": 1}, ["1.tif"])
    assert titles(client) == ["1", "été 5", "été 5"]
    assert client.search("www/1.tif").results[0].match == "identical"

    Path("list.csv").write_text(peer.run("list", "--csv").stdout)
    assert peer.ask("publish", "--manifest", "list.csv")["counts"] == {"unchanged": 2}


def test_what_cannot_be_fetched_or_is_mistyped_keeps_its_listing(peer, client, scan, site):
    urls = [f"{site.url}/{number}.tif" for number in range(1, 5)]
    peer.run("publish", "f", *manifest(*urls, scan("f/5.tif", 5)))
    Path("www/1.tif").unlink()
    Path("www/2.tif").write_text("<html>Please log in</html>")
    done = peer.run("publish", "f", "--delete", *manifest(*urls, "f/5.tif"), check=False)
    assert "404" in done.stderr and "2 failed, 3 unchanged" in done.stdout
    done = peer.run("publish", "--delete", *manifest(*urls[:3], urls[3][1:]), check=False)
    assert "--delete has removed nothing" in done.stderr
    assert titles(client) == ["1", "2", "3", "4", "5"]


def test_a_doubt_about_a_url_is_settled_by_its_advice(peer, client, scan, site):
    table = manifest(f"{site.url}/1.tif", f"{site.url}/2.tif")
    peer.run("publish", *table, "--rights", "Only for the first picture")
    scan("www/1.tif", 7)
    settle(peer, {f"{site.url}/1.tif": YES}, "--replace", *table)
    assert titles(client) == ["1", "2"]
    assert client.search("www/1.tif").results[0].listings[0].title == "1"


def test_one_placeholder_does_not_replace_several_pictures(peer, client, scan, site):
    urls = [f"{site.url}/{number}.tif" for number in (1, 2, 3)]
    command = ("--replace", *manifest(*urls))
    peer.run("publish", *command)
    before = set(client.listings())
    scan("www/1.tif", 9), scan("www/2.tif", 9)
    assert "may be a placeholder" in peer.run("publish", *command, check=False).stderr
    assert set(client.listings()) == before
    settle(peer, dict.fromkeys(urls[:2], YES), *command)
    assert len(client.search("www/1.tif").results[0].listings) == 2


@pytest.mark.parametrize("picture", [9, 1.1], ids=["a placeholder", "a copy"])
def test_a_picture_that_is_back_takes_its_place_again(peer, client, scan, site, picture):
    command = ("--replace", *manifest(f"{site.url}/1.tif", f"{site.url}/2.tif"))
    peer.run("publish", *command)
    before = set(client.listings())
    scan("www/1.tif", picture)
    assert peer.run("publish", *command, check=False).returncode == (picture == 9)
    assert (set(client.listings()) == before) == (picture == 9)
    scan("www/1.tif", 1)
    if picture != 9:
        settle(peer, {f"{site.url}/1.tif": YES}, *command)
    peer.run("publish", *command)
    assert set(client.listings()) == before


def test_a_placeholder_at_one_signed_url_deletes_nothing(peer, client, scan, site):
    def sync(signature):
        rows = manifest(f"{site.url}/1.tif?sig={signature}", f"{site.url}/2.tif", f"{site.url}/3.tif")
        return peer.run("publish", "--delete", *rows).stdout, {listing.id for listing in client.listings()}

    _, before = sync(1)
    scan("www/1.tif", 9)
    said, listed = sync(2)
    assert before <= listed and "yields no copy of this picture" in said
    scan("www/1.tif", 1)
    assert sync(3)[1] == before


def test_a_row_that_a_line_break_has_cut_is_not_used(peer, client, site):
    for title, exit_code in (("Harbour at night", 0), ("Harbour\nat night", 1)):
        Path("m.csv").write_text(f"file,title,rights\n{site.url}/1.tif,{title},InC\n{site.url}/2.tif,Mill,CC0\n")
        assert peer.run("publish", "--manifest", "m.csv", "--delete", check=False).returncode == exit_code
        assert titles(client) == ["Harbour at night", "Mill"]


@pytest.mark.parametrize("is_remote", [False, True])
def test_a_row_that_is_cut_just_before_a_link_is_not_used(peer, client, site, is_remote):
    start, paths = (f"{site.url}/", []) if is_remote else ("", ["www"])
    link = site.url.replace("127.0.0.1", "localhost") + "/objects/1"
    for title, exit_code in (("Harbour", 0), (f"See\n{link}", 1)):
        Path("m.csv").write_text(f"file,title,rights\n{start}1.tif,{title},InC\n{start}2.tif,Mill,CC0\n")
        assert peer.run("publish", *paths, "--manifest", "m.csv", check=False).returncode == exit_code
        assert sorted((one.title, one.rights) for one in client.listings()) == [("Harbour", "InC"), ("Mill", "CC0")]


@pytest.mark.parametrize("is_remote", [False, True])
@pytest.mark.parametrize(
    ("headings", "cut"),
    [
        ("id,file,title,url,rights", {"title": "Harbour\nat night"}),
        ("file,title,url,rights", {"url": "SITE/a\nSITE/b\nSITE/c"}),
        ("file,title,url,rights", {"file": "START1.tif\n"}),
    ],
    ids=["link under file", "three links", "after the name"],
)
def test_a_cut_row_changes_no_listing(peer, client, site, headings, cut, is_remote):
    start, paths = (f"{site.url}/", []) if is_remote else ("", ["www"])

    def sync(changes):
        first = {"id": "7", "file": "START1.tif", "title": "Harbour", "url": "SITE/a", "rights": "InC"}
        rows = (first | changes, first | {"file": "START2.tif"})
        table = "".join(",".join(row[heading] for heading in headings.split(",")) + "\n" for row in rows)
        Path("m.csv").write_text(f"{headings}\n" + table.replace("START", start).replace("SITE", site.url))
        return peer.run("publish", *paths, "--manifest", "m.csv", check=not changes)

    sync({})
    before = set(client.listings())
    done = sync(cut)
    assert set(client.listings()) == before
    assert done.returncode == 1 and "lines 2 and 3 may be one row" in done.stderr


@pytest.mark.parametrize("link", ["page", "missing", "File:1.tif", "detail"])
def test_a_row_that_is_cut_just_before_a_link_to_its_own_site_is_not_used(peer, client, site, link):
    Path("www/page").write_text("<!doctype html><title>Harbour</title>")
    Path("www/detail").write_bytes(Path("www/3.tif").read_bytes())
    for title, exit_code in (("Harbour", 0), (f"See\n{site.url}/{link}", 1)):
        Path("m.csv").write_text(f"file,title,rights\n{site.url}/1.tif,{title},InC\n{site.url}/2.tif,Mill,CC0\n")
        done = peer.run("publish", "--manifest", "m.csv", "--replace", "--delete", check=False)
        assert done.returncode == exit_code
        assert sorted((one.title, one.rights) for one in client.listings()) == [("Harbour", "InC"), ("Mill", "CC0")]
    assert "lines 2 and 3 may be one row" in done.stderr


def test_short_rows_of_urls_are_read_once_confirmed_and_a_dead_one_fails_alone(peer, client, site):
    Path("www/1.tif").rename("www/1")
    Path("m.csv").write_text(f"file,title,rights\n{site.url}/1,Harbour\n{site.url}/2.tif,Mill\n{site.url}/3,Weir\n")
    assert "--as-written" in peer.run("publish", "--manifest", "m.csv", check=False).stderr
    assert titles(client) == []
    assert peer.run("publish", "--manifest", "m.csv", "--as-written", check=False).returncode == 1
    assert titles(client) == ["Harbour", "Mill"]


@pytest.mark.parametrize("options", [[], ["--force"]])
def test_a_cut_row_loses_no_listing_whose_name_was_cut_off(peer, client, site, options):
    others = "".join(f"{site.url}/{number}.tif,Mill,M{number}\n" for number in (2, 3, 4))
    for night, title in enumerate(["Harbour", f"See\n{site.url}/page"]):
        Path("m.csv").write_text(f"file,title,listing name\n{site.url}/1.tif?sig={night},{title},H\n{others}")
        peer.run("publish", "--manifest", "m.csv", "--delete", *options, check=False)
        assert titles(client) == ["Harbour", "Mill", "Mill", "Mill"]


def test_no_password_or_signature_is_published_and_no_local_file_is_fetched(peer, client, site):
    peer.run("publish", site.url.replace("//", "//ann:secret@") + "/1.tif?signature=secret")
    (listing,) = client.listings()
    assert listing.name.startswith(f"{site.url}/1.tif") and "secret" not in listing.name
    assert "whole URL" in peer.run("publish", listing.name, check=False).stderr
    Path("www/local.link").write_text(Path("www/2.tif").absolute().as_uri())
    assert "cannot be fetched" in peer.run("publish", f"{site.url}/local.link", check=False).stderr


def test_iiif_collections_of_both_versions(peer, client, site):
    def save(name, document):
        Path("www", name).write_text(json.dumps(document).replace("SITE", site.url))

    def canvas(label, body):
        return {"label": {"none": [label]}, "items": [{"items": [{"body": body}]}]}

    image = {"id": "SITE/1.tif", "type": "Image"}
    choice = {"type": "Choice", "items": [{**image, "id": "SITE/2.tif"}, {**image, "id": "SITE/4.tif"}]}
    canvases = [canvas("recto", image), canvas("verso", choice), canvas("talk", {"id": "SITE/a", "type": "Sound"})]
    texts = {"label": {"nl": ["Brief"]}, "rights": "http://e.org/cc0", "homepage": [{"id": "http://e.org/1"}]}
    save("three", {"type": "Manifest", **texts, "items": canvases})
    images = [{"resource": {"@id": "SITE/3.tif", "@type": "dctypes:Image"}}]
    label = [{"@language": "en", "@value": "Oak"}]
    save(
        "two", {"@type": "sc:Manifest", "label": label, "sequences": [{"canvases": [{"label": "1", "images": images}]}]}
    )
    save("part", {"@type": "sc:Collection", "manifests": [{"@id": "SITE/two"}], "collections": [{"@id": "SITE/all"}]})
    save("all", {"type": "Collection", "items": [{"id": "SITE/three"}, {"id": "SITE/part"}]})
    command = ("publish", "--delete", "--iiif", f"{site.url}/all")
    peer.run(*command)
    assert sorted((one.title, one.url, one.rights) for one in client.listings()) == [
        ("Brief, recto", "http://e.org/1", "http://e.org/cc0"),
        ("Brief, verso", "http://e.org/1", "http://e.org/cc0"),
        ("Oak", "", ""),
    ]
    for broken in (
        "<html>",
        '{"type": "Manifest", "items": [{"items": [{"id": "page"}]}]}',
        "[]",
        '{"type": 7}',
        '{"type": "Manifest", "items": [{"images": [{"resource": {}}]}]}',
    ):
        Path("www/two").write_text(broken)
        done = peer.run(*command, check=False)
        assert done.returncode == 1 and f"{site.url}/two" in done.stderr
        assert len(titles(client)) == 3
    save("part", {"@type": "sc:Collection", "manifests": []})
    peer.run(*command)
    assert titles(client) == ["Brief, recto", "Brief, verso"]


def test_a_search_takes_a_url_or_standard_input(peer, client, site):
    image_id = client.publish("www/1.tif")
    Path("www/moved.link").write_text(f"{site.url}/1.tif")
    assert peer.ask("search", f"{site.url}/moved.link")["results"][0]["id"] == image_id
    command = [PROGRAM, "search", "--peer", peer.url, "-"]
    assert image_id in subprocess.check_output(command, input=Path("www/1.tif").read_bytes()).decode()
