"""What was published under version 4 of the features is still shown, synced and removed by its file."""

import socket
import struct
import subprocess
import tempfile
import threading
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from PIL import Image, ImageEnhance, ImageSequence

from .marks import open_bug, takes_minutes
from .peers import PROGRAM, patiently, sure
from .pictures import detailed, save
from .test_tiff_and_raw_files import raw_file
from .timing import together


def features_of_version_4(path):
    """Asked for as a peer of 0.5.0 asks, which may outlive its package."""
    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
    extractor = subprocess.Popen([PROGRAM.with_name("mosaic-extract"), "--serve"], stdin=theirs)
    with ours, theirs, path.open("rb") as file, tempfile.TemporaryFile() as answer:
        socket.send_fds(ours, [struct.pack("IIIddddq", 0, 4, 0, 0, 0, 1, 1, 60_000)], [file.fileno(), answer.fileno()])
        status = ours.recv(4)
        extractor.kill()
        extractor.wait()
        answer.seek(0)
        assert (status, answer.read(10)) == (bytes(4), struct.pack("<BIIB", 0, 1, 1, 0))
        return answer.read()


def lossy_jpeg_xl():
    subprocess.run(["vips", "copy", save("plain.png", detailed(1)), "lossy.jxl[distance=3]"], check=True)
    return Path("lossy.jxl").read_bytes()


def cut_out():
    grey = detailed(1).convert("L")
    header = b"8BPS" + struct.pack(">H6xHIIHHII", 1, 2, grey.height, grey.width, 8, 1, 0, 0)
    alpha = (b"\xff" * 200).ljust(grey.width, b"\0") * grey.height
    return header + struct.pack(">IIhH", 6, 2, -1, 0) + grey.tobytes() + alpha


def masked_raw_file():
    return raw_file("nikon", has_jpeg_directory=True, mask=detailed(2, (800, 600)).convert("L"))


def album():
    pages = (detailed(page, (300, 220)).resize((2400 >> page, 1760 >> page)) for page in range(4))
    return save("album.tif", *pages).read_bytes()


KINDS = {"a.jxl": lossy_jpeg_xl, "a.psd": cut_out, "a.dng": masked_raw_file, "a.tif": album}
each_kind = pytest.mark.parametrize("name", KINDS)


@pytest.fixture
def peer(site):
    return site.found(3)[0]


def published_formerly(peer, name):
    Path("scans").mkdir()
    Path("scans", name).write_bytes(KINDS[name]())
    return peer.save(features_of_version_4(Path("scans", name)), name=name, title="Kept")


def listed(peer):
    return sorted((listing["name"], listing["title"]) for listing in peer.catalogue())


@each_kind
def test_a_sync_keeps_its_title_and_withdrawal(peer, name):
    former = published_formerly(peer, name)
    sure(lambda: peer.edit(former, name=name, thumbnail=False))
    assert peer.ask("get", f"scans/{name}")["id"] == former
    peer.must("publish", "scans")
    assert listed(peer) == [(name, "Kept")] * (4 if name == "a.tif" else 1)
    assert peer.listings_of(f"scans/{name}")
    assert {peer.get(listing["id"], "/thumbnail").status for listing in peer.catalogue()} == {404}


@each_kind
def test_its_file_removes_it(peer, name):
    published_formerly(peer, name)
    peer.must("remove", f"scans/{name}")
    assert listed(peer) == []


@each_kind
@pytest.mark.parametrize("new_name", ["a", "renamed"])
def test_it_stays_removed(peer, name, new_name):
    published_formerly(peer, name)
    sure(lambda: peer.remove_named(name))
    file = Path("scans", name).rename(name)
    save("scans/other.png", detailed(9))
    peer.must("publish", "scans")
    file.rename(Path("scans", name).with_stem(new_name))
    peer.must("publish", "scans")
    assert listed(peer) == [("other.png", "")]


@pytest.mark.parametrize("is_removed", [False, True])
def test_a_url_has_former_ids_too(peer, is_removed):
    with ThreadingHTTPServer(("127.0.0.1", 0), partial(SimpleHTTPRequestHandler, directory="scans")) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}/a.dng"
        former = published_formerly(peer, "a.dng")
        if is_removed:
            peer.erase(former)
        Path("urls.csv").write_text(f"file,listing_name\n{url},a.dng\n")
        peer.must("publish", "--manifest", "urls.csv")
        server.shutdown()
    assert listed(peer) == ([] if is_removed else [("a.dng", "Kept")])
    assert not peer.has(former)


@pytest.mark.parametrize("by_sync", [False, True])
def test_the_photograph_outlasts_its_cut_out_whose_former_id_it_has(peer, by_sync):
    former = published_formerly(peer, "a.psd")
    whole = save("whole.png", detailed(1).convert("L"))
    if by_sync:
        peer.must("publish", whole, "--name", "whole")
    else:
        peer.save(whole.read_bytes(), name="whole")
    assert [listing["id"] for listing in peer.catalogue()] == [former] * 2
    peer.must("remove", "scans/a.psd")
    assert [Path(name).stem for name, _ in listed(peer)] == ["whole"]


def test_it_stays_blocked(peer):
    peer.must("block", "--image", published_formerly(peer, "a.jxl"), "--reason", "a complaint")
    assert "blocked" in peer.run("publish", "scans").stderr
    assert not peer.listings_of("scans/a.jxl")


@each_kind
def test_unless_removed_moves_it_and_keeps_it_removed(peer, name):
    former = published_formerly(peer, name)
    file = Path("scans", name)
    peer.save(features_of_version_4(file), name="removed")
    sure(lambda: peer.remove_named("removed"))
    sure(lambda: peer.edit(former, name=name, thumbnail=False))
    for _ in range(2):
        assert peer.get(peer.save(file.read_bytes(), name=name, unless_removed=True), "/thumbnail").status == 404
        assert patiently(lambda: peer.publish(file.read_bytes(), name="removed", unless_removed=True)).status == 404
    assert listed(peer) == [(name, "Kept")]


def test_unless_removed_takes_no_page_for_the_one_that_had_its_number(peer):
    pages = [detailed(page, (300, 220)).resize((2400 >> page, 1760 >> page)) for page in range(4)]
    file = save("a.tif", *pages, detailed(7)).read_bytes()
    last = peer.save(file, name="a.tif", page=5, title="Last")
    peer.save(file, name="a.tif", page=2, title="Second", unless_removed=True)
    assert listed(peer) == [("a.tif", "Last"), ("a.tif", "Second")]

    peer.erase(last)
    assert patiently(lambda: peer.publish(file, name="b.tif", page=2, unless_removed=True)).status == 200


def test_nor_does_it_for_the_page_after_a_blank_one(peer):
    pages = [detailed(page, (300, 220)).resize((2400 >> page, 1760 >> page)) for page in range(4)]
    pages[0].paste("white", (0, 0, *pages[0].size))
    file = save("a.tif", *pages, detailed(7)).read_bytes()
    peer.save(file, name="a.tif", page=5, title="Last")
    peer.save(file, name="a.tif", title="Second", unless_removed=True)
    assert listed(peer) == [("a.tif", "Last"), ("a.tif", "Second")]


@takes_minutes(1)
def test_a_move_undoes_no_removal_that_races_with_it(site, peer):
    distant = site.distant_client(peer, 100)
    Path("a.psd").write_bytes(file := cut_out())
    former = features_of_version_4(Path("a.psd"))
    for step in range(12):
        name = f"{step}.psd"
        peer.save(former, name=name)
        move = partial(distant.publish, file, name=name, unless_removed=True)
        moved, removal = together(move, partial(peer.remove_named, name), delays=[0, step / 10])
        if moved.status in (200, 404) and removal.status == 200:
            assert peer.catalogue(name=name) == []


@open_bug("move-from-a-former-id-undoes-a-removal", sometimes=True)
@takes_minutes(1)
def test_nor_a_removal_by_the_former_id(site, peer):
    distant = site.distant_client(peer, 100)
    Path("a.psd").write_bytes(file := cut_out())
    features = features_of_version_4(Path("a.psd"))
    for step in range(24):
        name = f"{step}.psd"
        remove = partial(peer.remove, peer.save(features, name=name), name=name)
        move = partial(distant.publish, file, name=name, unless_removed=True)
        moved, removal = together(move, remove, delays=[0, step / 10])
        if moved.status in (200, 404) and removal.status == 200 and removal.body["removed"]:
            assert peer.catalogue(name=name) == []


def test_racing_moves_all_succeed(site, peer):
    distant = site.distant_client(peer, 100)
    Path("a.psd").write_bytes(file := cut_out())
    former = features_of_version_4(Path("a.psd"))
    names = [f"{step}.psd" for step in range(6)]
    for step, name in enumerate(names):
        peer.save(former, name=name, title="Kept")
        moves = (
            partial(patiently, partial(at.publish, file, name=name, unless_removed=True)) for at in (distant, peer)
        )
        assert [answer.status for answer in together(*moves, delays=[0, step / 5])] == [200, 200]
    assert listed(peer) == [(name, "Kept") for name in names]


def test_a_new_cut_out_takes_nothing_from_its_photograph(peer):
    peer.save(save("whole.png", detailed(1).convert("L")).read_bytes(), name="whole", title="Whole")
    Path("a.psd").write_bytes(cut_out())
    assert peer.run("get", "a.psd").returncode == 1
    peer.must("publish", "a.psd")
    assert listed(peer) == [("a.psd", ""), ("whole", "Whole")]


def test_an_albums_new_pages_follow_its_first_under_another_name(peer):
    former = published_formerly(peer, "a.tif")
    sure(lambda: peer.edit(former, name="a.tif", thumbnail=False))
    Path("scans/a.tif").rename("scans/b.tif")
    peer.must("publish", "scans")
    assert listed(peer)[-4:] == [("b.tif", "Kept")] * 4
    assert {peer.get(listing["id"], "/thumbnail").status for listing in peer.catalogue()} == {404}


def scan_album(light, pages=4):
    scans = (detailed(page, (300, 220)).resize((2400 >> page, 1760 >> page)) for page in range(pages))
    return save("scans/a.tif", *(ImageEnhance.Brightness(scan).enhance(light) for scan in scans))


def sync_album(peer, *options):
    (pages,) = (file["page_ids"] for file in peer.ask("publish", "scans", *options)["files"] if "page_ids" in file)
    return pages


@pytest.mark.parametrize("is_deleted", [False, True])
def test_a_rescanned_albums_pages_keep_their_own_titles_and_thumbnails(peer, is_deleted):
    save("scans/other.png", detailed(9))
    album = scan_album(1)
    for page, image in enumerate(sync_album(peer)):
        sure(partial(peer.edit, image, name="a.tif", title=f"page {page}", thumbnail=page > 0))
    if is_deleted:
        album.unlink()
        peer.must("publish", "scans", "--delete", "--force")
    scan_album(1.05)
    pages = sync_album(peer, "--replace")
    titles = {listing["id"]: listing["title"] for listing in peer.catalogue()}
    assert [titles[image] for image in pages] == [f"page {page}" for page in range(4)]
    assert [peer.get(image, "/thumbnail").status for image in pages] == [404, 200, 200, 200]


def test_a_page_that_a_renamed_album_gains_takes_nothing_from_its_first(peer):
    album = scan_album(1, pages=4)
    sure(partial(peer.edit, sync_album(peer)[0], name="a.tif", title="Cover"))
    scan_album(1, pages=5)
    album.rename("scans/b.tif")
    sync_album(peer)
    assert listed(peer) == [("b.tif", "")] * 4 + [("b.tif", "Cover")]


def test_a_removed_cover_keeps_out_no_rescan_of_the_other_pages(peer):
    with Image.open(scan_album(1)) as album:
        cover = album.copy()
    peer.must("remove", sync_album(peer)[0])
    with Image.open(scan_album(1.05)) as album:
        rescans = [page.copy() for page in ImageSequence.Iterator(album)]
    save("scans/a.tif", cover, *rescans[1:])
    earlier = {listing["id"] for listing in peer.catalogue()}
    peer.must("publish", "scans", "--replace")
    later = {listing["id"] for listing in peer.catalogue()}
    assert len(later) == len(later - earlier) == 3
