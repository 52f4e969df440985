"""Which pictures and rights a IIIF document stands for, and which documents have not been read whole."""

import json
from pathlib import Path

import pytest
from system.marks import open_bug
from test_remote_pictures import site, titles  # noqa: F401
from test_syncs import client, peer, scan  # noqa: F401

# ruff: noqa: F811


def image(number, **fields):
    return {"id": f"SITE/{number}.tif", "type": "Image", **fields}


def canvas(label, body, **annotation):
    return {"label": label, "items": [{"items": [{"body": body, **annotation}]}]}


def manifest(*canvases, **fields):
    return {"type": "Manifest", "items": canvases, **fields}


def collection(*members, **fields):
    items = [{"id": f"SITE/{member}"} if isinstance(member, str) else member for member in members]
    return {"type": "Collection", "items": items, **fields}


@pytest.fixture
def sync(peer, site):
    def serve_and_sync(**documents):
        for name, document in documents.items():
            text = document if isinstance(document, str) else json.dumps(document)
            Path("www", name).write_text(text.replace("SITE", site.url))
        return peer.run("publish", "--delete", "--iiif", f"{site.url}/top", check=False)

    return serve_and_sync


@pytest.fixture
def three_works(sync):
    works = {name: manifest(canvas("", image(number)), label=name) for number, name in enumerate("abc", 1)}
    assert sync(top=collection(*works), **works).returncode == 0


def test_a_document_without_its_contents_is_not_taken_for_empty(sync, client, three_works):
    for stub in (
        {"type": "Manifest", "items": None},
        {"@type": "sc:Manifest", "sequences": [{"@id": "SITE/sequence"}]},
        {"@type": "sc:Manifest", "sequences": [{"canvases": ["SITE/canvas"]}]},
        {"type": "Collection"},
        manifest(),
        manifest({"id": "SITE/canvas"}),
        manifest(canvas("", None)),
        collection({"id": "SITE/a#part", "type": "Collection"}),
        collection(collection(id="SITE/missing")),
    ):
        done = sync(a=stub)
        assert (done.returncode, titles(client)) == (1, ["a", "b", "c"]), stub
    assert (sync(a=manifest({"label": "a blank page", "items": []})).returncode, titles(client)) == (0, ["b", "c"])


def test_a_picture_is_not_lost_by_the_way_in_which_it_is_typed(sync, client, three_works):
    video = image(2, type="dctypes:MovingImage", format="video/mp4")
    for body, exit_code in (
        ({"type": "Composite", "items": [{"type": "TextualBody"}, image(1)]}, 0),
        (image(1, type="image"), 0),
        (image(1, type=["schema:Photograph", "Image"]), 0),
        (image(1, type=["Image", "List"]), 0),
        (image(1, type="foaf:Document", format="image/tiff"), 0),
        (image(1, type="foaf:Document", format="image/x-tiff"), 0),
        (image(1, type="foaf:Document", format="image/x-adobe-dng"), 0),
        (image(1, type="dctypes:MovingImage"), 0),
        (image(1, type=["StillImage", "MovingImage"], format="application/octet-stream"), 0),
        ({"type": "Choice", "items": [image(2, type="Video"), image(1), image(4)]}, 0),
        ({"@type": "oa:Choice", "default": image(2, type="dctypes:Sound"), "item": image(1)}, 0),
        ({"type": "Choice", "items": [image(2, type="Text", format="image/svg+xml"), image(1)]}, 0),
        ({"type": "Choice", "items": [{"type": "SpecificResource", "source": image(2, type="Video")}, image(1)]}, 0),
        ({"@type": "oa:Choice", "default": video, "item": image(1)}, 0),
        ({"type": "Composite", "items": [video, image(1)]}, 0),
        ({"type": "Choice", "items": [video | {"type": ["dctypes:MovingImage", "dctypes:Image"]}, image(1)]}, 0),
        ({"@type": "oa:Choice", "default": "rdf:nil", "item": image(1)}, 0),
        ({"type": "Choice", "items": [image(2, format="image/svg+xml"), image(1)]}, 0),
        ({"@type": "oa:Choice", "default": "rdf:nil"}, 1),
        (image(1, type="schema:Photograph"), 1),
        ({"type": "List"}, 1),
    ):
        done = sync(a=manifest(canvas("", body), label="a"))
        assert (done.returncode, titles(client)) == (exit_code, ["a", "b", "c"]), body
    assert (sync(a=manifest(canvas("", image(1, type="Video")))).returncode, titles(client)) == (0, ["b", "c"])


@open_bug("iiif-body-of-another-type")
@pytest.mark.parametrize("kind", ["Choice", "Composite"])
def test_a_video_without_a_format_is_passed_over(sync, three_works, kind):
    Path("www/film").write_bytes(b"no picture" * 100)
    video = {"id": "SITE/film", "type": "dctypes:MovingImage"}
    assert sync(a=manifest(canvas("", {"type": kind, "items": [video, image(1)]}), label="a")).returncode == 0


def test_a_frame_that_an_image_service_gives_of_a_video_is_a_picture(sync, client, scan):
    scan("www/film/0,0,5,5/max/0/default.jpg", 5)
    service = [{"id": "SITE/film", "type": "ImageService3"}]
    video = {"id": "SITE/a.mp4#xywh=0,0,5,5", "type": ["Image", "MovingImage"], "format": "video/mp4"}
    done = sync(top=manifest(canvas("frame", video | {"service": service}), canvas("film", video)))
    assert (done.returncode, titles(client)) == (0, ["frame"])


def test_pages_that_miss_a_member_delete_nothing(sync, client, three_works):
    def paged(*pages, total=3):
        documents = {"top": {"@type": "sc:Collection", "total": total, "first": "SITE/0"}}
        for number, members in enumerate(pages):
            following = {"next": f"SITE/{number + 1}"} if number + 1 < len(pages) else {}
            documents[str(number)] = collection(*members, total=total, **following)
        return documents

    embedded = {"top": {"@type": "sc:Collection", "total": 3, "first": collection("a", id="urn:0", next="SITE/1")}}
    for documents, exit_code in (
        (paged("ab", "c"), 0),
        (paged("ab", "b"), 1),
        (paged("ab", ""), 1),
        (paged("ab", "b", total="3"), 1),
        (paged("", "bc") | embedded, 0),
        (paged("", "ab") | embedded, 1),
        ({"top": collection("a", "b", total=3)}, 1),
        ({"top": collection("a", "inner", total=3), "inner": collection("b", "c")}, 0),
    ):
        done = sync(**documents)
        assert (done.returncode, titles(client)) == (exit_code, ["a", "b", "c"]), documents
        assert ("has 3 members, and names 2" in done.stderr) == bool(exit_code)
    assert (sync(**paged("a", "b", total=2)).returncode, titles(client)) == (0, ["a", "b"])


def test_a_document_that_is_nested_too_deeply_is_bad(sync, client, three_works):
    done = sync(a='{"x": ' + "[" * 200_000 + "]" * 200_000 + ', "type": "Manifest", "items": []}')
    assert done.returncode == 1 and "levels deep" in done.stderr
    assert "2 unchanged" in done.stdout and titles(client) == ["a", "b", "c"]
    assert sync(a=manifest(canvas("", image(1)), summary='\\"' + "[:" * 2000)).returncode == 0


def test_a_collection_may_stand_within_its_parent(sync, client, three_works):
    for inner in (
        collection("a", "b", id="SITE/top#prints"),
        collection("a", collection("b", id="urn:etchings"), id="urn:prints"),
        collection("a", id="SITE/unabridged"),
    ):
        done = sync(top=collection(inner, "c"), unabridged=collection("a", "b"))
        assert (done.returncode, titles(client)) == (0, ["a", "b", "c"]), inner


def test_an_embedded_list_does_not_stand_in_for_a_document_that_cannot_be_read(sync, client, three_works):
    top = collection(collection("a", id="SITE/unabridged"), "c")
    for documents in ({}, {"unabridged": "Down for maintenance"}):
        done = sync(top=top, **documents)
        assert (done.returncode, titles(client)) == (1, ["a", "b", "c"]) and "/unabridged" in done.stderr


def test_the_rights_nearest_to_the_picture_count(sync, client):
    canvases = (
        canvas("own", image(1, rights="InC")),
        canvas("several", {"type": "Choice", "items": [image(2, license=["BY", {"@id": "NC"}])]}),
        canvas("annotated", image(3), rights="ND"),
        canvas("plain", image(4, rights=None)),
    )
    assert sync(top=manifest(*canvases, rights="CC0")).returncode == 0
    rights = {listing.title: listing.rights for listing in client.listings()}
    assert rights == {"own": "InC", "several": "BY NC", "annotated": "ND", "plain": "CC0"}


def test_a_picture_gets_as_many_of_its_licences_as_fit(sync, client):
    assert sync(top=manifest(canvas("long", image(1, license=["BY", "terms" * 300, "NC"])))).returncode == 0
    assert next(client.listings()).rights == "BY NC"


def test_a_picture_whose_rights_are_disputed_is_not_published(sync, client):
    canvases = [canvas("free", image(1)), canvas("kept", image(1, rights="InC")), canvas("other", image(2))]
    done = sync(top=manifest(*canvases, canvas("again", image(2)), rights="CC0"))
    assert "InC, and elsewhere CC0" in done.stderr and titles(client) == ["other"]


def test_only_the_part_that_a_canvas_shows_is_published(sync, client, scan):
    def part(**selector):
        return {"type": "SpecificResource", "source": whole, "selector": selector}

    whole = image(1, service=[{"id": "SITE/login"}, {"id": "SITE/scan", "type": "ImageService3"}])
    bodies = {
        "0,0,5,5": part(type="ImageApiSelector", region="0,0,5,5"),
        "pct:5,0,5,5": part(type="FragmentSelector", value="xywh=percent:5,0,5,5"),
        "9,0,5,5": whole | {"id": "SITE/1.tif#xywh=9,0,5,5"},
    }
    files = {region: scan(f"www/scan/{region}/max/0/default.jpg", number) for number, region in enumerate(bodies, 5)}
    done = sync(top=manifest(*map(canvas, bodies, bodies.values()), canvas("oval", part(type="SvgSelector"))))
    assert '"oval" shows a part' in done.stderr and titles(client) == sorted(bodies)
    for region, file in files.items():
        assert client.search(file).results[0].listings[0].title == region


@pytest.mark.parametrize(("wish", "is_replaced"), [("removed", False), ("withdrew", False), ("withdrew", True)])
def test_no_part_brings_back_what_was_taken_of_the_whole(sync, peer, client, scan, site, wish, is_replaced):
    whole = image(1, service=[{"id": "SITE/scan", "type": "ImageService3"}])
    sync(top=manifest(canvas("a", whole)))
    (listing,) = client.listings()
    if wish == "removed":
        client.remove(listing.id)
    else:
        client.edit(listing.id, name=listing.name, thumbnail=False)
    if is_replaced:
        client.publish("www/2.tif", name=listing.name, replace=True, thumbnail=True)
    before = list(client.listings())
    part = scan("www/scan/0,0,5,5/max/0/default.jpg", 5)
    top = manifest(canvas("a", whole | {"id": "SITE/1.tif#xywh=0,0,5,5"}))
    done = sync(top=top)
    assert done.returncode == 1 and f"you {wish}" in done.stderr and list(client.listings()) == before
    peer.run("publish", part.replace("www", site.url), "--iiif", f"{site.url}/top")
    assert peer.ask("publish", "--iiif", f"{site.url}/top")["counts"] == {"unchanged": 1}
