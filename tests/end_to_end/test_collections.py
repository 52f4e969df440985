"""The client commands, as a museum would use them."""

import json
import os
import shutil
import socket

import numpy as np
import pytest
from stand_in import serving

from demo import make_edited_copy, wallpapers
from local_network import mosaic, wait_for


@pytest.fixture
def network(new_network):
    return new_network


@pytest.fixture
def peer(network):
    return network.peers[0]


@pytest.fixture
def folder(tmp_path, new_descriptors):
    root = tmp_path / "collection"
    (root / "prints").mkdir(parents=True)
    for name in ("a.npy", "prints/b.npy"):
        np.save(root / name, new_descriptors())
    return root


def names(peer):
    return [listing["name"] for listing in peer.ask("list")["listings"]]


def test_publishes_a_folder_under_relative_names_and_skips_unchanged_files(network, peer, folder):
    assert peer.ask("publish", folder)["counts"] == {"published": 2}
    assert names(network.peers[3]) == ["a.npy", "prints/b.npy"]
    assert peer.ask("publish", folder)["counts"] == {"unchanged": 2}
    assert peer.ask("publish", folder, "--title", "New")["counts"] == {"published": 2}


def texts(peer):
    return [(listing["title"], listing["url"], listing["rights"]) for listing in peer.ask("list")["listings"]]


def test_a_text_that_is_left_out_stays_and_an_empty_one_is_cleared(peer, folder, new_descriptors):
    manifest = folder / "list.csv"
    manifest.write_text("file,title,url,rights\na.npy,A,https://a,CC0\nb.npy,B,https://b,CC0\n")
    peer.run("publish", folder, "--manifest", manifest)
    assert peer.ask("publish", folder)["counts"] == {"unchanged": 2, "ignored": 1}
    peer.run("publish", folder, "--force")
    np.save(folder / "a.npy", new_descriptors())
    peer.run("publish", folder, "--replace")
    assert texts(peer) == [("A", "https://a", "CC0"), ("B", "https://b", "CC0")]

    manifest.write_text("file,title\na.npy,\nb.npy,New\n")
    assert (
        "a.npy  <https://a>  (CC0)  (clears the title)"
        in peer.run("publish", folder, "--manifest", manifest, "--dry-run").stdout
    )
    peer.run("publish", folder, "--manifest", manifest)
    assert texts(peer) == [("", "https://a", "CC0"), ("New", "https://b", "CC0")]
    peer.run("publish", "--url=", folder, "--rights", "")
    assert texts(peer) == [("", "", ""), ("New", "", "")]


def test_a_sync_does_not_bring_back_what_was_removed(network, peer, folder, tmp_path, new_descriptors):
    removed = peer.ask("publish", folder)["files"][0]["id"]
    network.peers[1].request("DELETE", f"/v1/images/{removed}")
    assert peer.ask("publish", folder)["counts"] == {"skipped": 1, "unchanged": 1}
    shutil.rmtree(tmp_path / "cache")
    assert "--force publishes it again" in peer.run("publish", folder, "--replace", "--title", "New").stdout
    assert names(peer) == ["prints/b.npy"]

    for on_purpose in ([folder, "--force"], [folder / "a.npy"]):
        peer.run("publish", *on_purpose)
        assert "removed 1 listing" in peer.run("remove", "--name", "a.npy").stdout
    np.save(folder / "a.npy", new_descriptors())
    for _ in range(2):
        assert peer.ask("publish", folder)["counts"] == {"skipped": 1, "unchanged": 1}
    peer.run("publish", folder / "a.npy")
    assert peer.ask("publish", folder)["counts"] == {"unchanged": 2}


def test_a_manifest_publishes_only_its_rows(peer, folder):
    manifest = folder / "list.csv"
    for rows in ("", "gone.npy,G\n"):
        manifest.write_text("file,title\n" + rows)
        assert peer.run("publish", folder, "--manifest", manifest, check=False).returncode == 1
    assert names(peer) == []
    manifest.write_text("file,title\na.npy,A\n")
    assert peer.ask("publish", folder, "--manifest", manifest)["counts"] == {"published": 1, "skipped": 1}
    assert names(peer) == ["a.npy"]


def test_a_catalogues_name_column_lets_no_work_replace_another(peer, folder, new_descriptors):
    manifest = folder / "list.csv"
    manifest.write_text("Name;Title;File Name\npainting;A;a.npy\npainting;B;prints\\b.npy\n")
    assert "listing name" in peer.run("publish", folder, "--manifest", manifest).stderr
    np.save(folder / "c.npy", new_descriptors())
    manifest.write_text("Name;Title;File Name\npainting;C;c.npy\n")
    peer.run("publish", folder, "--manifest", manifest, "--replace")
    assert names(peer) == ["a.npy", "c.npy", "prints/b.npy"]

    for file in ("a.npy", "prints/b.npy"):
        peer.run("publish", folder / file, "--name", "painting")
    for heading in ("name", "listing name"):
        manifest.write_text(f"{heading};file\npainting;c.npy\n")
        assert "unrelated works" in peer.run("publish", folder, "--manifest", manifest, "--replace", check=False).stderr
        assert names(peer).count("painting") == 2


def test_only_a_column_called_listing_name_lets_one_file_replace_another(peer, folder):
    manifest = folder / "list.csv"
    manifest.write_text("name,title,file\npainting,First,a.npy\n")
    peer.run("publish", folder, "--manifest", manifest, "--replace")
    manifest.write_text("name,title,file\npainting,Second,b.npy\n")
    assert "listing name" in peer.run("publish", folder, "--manifest", manifest, "--replace", check=False).stderr
    assert texts(peer) == [("First", "", "")]
    manifest.write_text("listing name,title,file\npainting,Second,b.npy\n")
    peer.run("publish", folder, "--manifest", manifest, "--replace")
    assert texts(peer) == [("Second", "", "")]


def test_a_dry_run_shows_what_would_be_removed_and_changes_nothing(peer, folder, new_descriptors):
    old = peer.ask("publish", folder, "--title", "Old")["files"][0]["id"]
    np.save(folder / "a.npy", new_descriptors())
    before = peer.ask("list")
    assert f'would remove {old}  a.npy  "Old"' in peer.run("publish", folder, "--replace", "--dry-run").stdout
    assert peer.ask("list") == before


def test_a_file_name_that_is_not_utf8_is_published_and_removed(peer, folder):
    (folder / "a.npy").rename(folder / os.fsdecode(b"caf\xe9.npy"))
    peer.run("publish", folder)
    assert names(peer) == ["caf%E9.npy", "prints/b.npy"]
    assert "removed 1 listing" in peer.run("remove", "--name", os.fsdecode(b"caf\xe9.npy")).stdout


def test_the_flag_beats_the_environment_in_every_command(network, peer, folder, monkeypatch):
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        nowhere = f"http://127.0.0.1:{deaf.getsockname()[1]}"
        monkeypatch.setenv("MOSAIC_PEER", peer.url)
        for command in (
            *(["publish", folder], ["search", folder], ["remove", folder], ["get", "0" * 32], ["audit", "0" * 32]),
            *(["list"], ["status"], ["words"], ["invite"], ["leave"], ["recover", "--accept-data-loss"]),
        ):
            assert (
                f"no answer from {nowhere}" in mosaic(*command, "--peer", nowhere, token=peer.token, check=False).stderr
            )
        assert peer.address in mosaic("status", check=False).stdout
        monkeypatch.setenv("MOSAIC_PEER", nowhere)
        assert peer.address in peer.run("status", check=False).stdout
    monkeypatch.delenv("MOSAIC_PEER")


def test_goes_past_bad_files_and_names_each(peer, folder):
    (folder / "cut.jpg").write_bytes(wallpapers()[0].read_bytes()[:3000])
    (folder / "empty.png").touch()
    (folder / "gone.jpg").symlink_to("nowhere")
    (folder / "loop").symlink_to(folder)
    (folder / "notes.txt").write_text("Not a picture.")
    (folder / ".hidden.jpg").touch()
    np.save(folder / "nan.npy", np.full((5, 128), np.nan, np.float32))
    np.save(folder / "shape.npy", np.zeros((5, 64), np.uint8))
    np.save(folder / "many.npy", np.ones((5000, 128), np.uint8))

    done = peer.run("publish", folder, "--json", check=False)
    assert done.returncode == 1
    assert json.loads(done.stdout)["counts"] == {"published": 2, "failed": 6, "ignored": 2}
    for name in ("cut.jpg", "empty.png", "gone.jpg", "nan.npy", "shape.npy", "many.npy"):
        assert f"failed: {folder / name}: " in done.stderr
    assert names(peer) == ["a.npy", "prints/b.npy"]


def test_every_descriptor_format_gives_the_same_id(peer, tmp_path, new_descriptors):
    descriptors = new_descriptors()
    np.save(tmp_path / "x.npy", descriptors.astype(np.float32))
    for ending, rows in (("bvecs", descriptors), ("fvecs", descriptors.astype("<f4"))):
        (tmp_path / f"x.{ending}").write_bytes(b"".join(b"\x80\0\0\0" + row.tobytes() for row in rows))
    published = peer.ask("publish", *tmp_path.glob("x.*"))["files"]
    (result,) = peer.request("POST", "/v1/search", descriptors.tobytes(), "application/x-descriptors").json()["results"]
    assert [file["id"] for file in published] == [result["id"]] * 3
    assert len(result["listings"]) == 3


def test_manifest_and_odd_names_survive(peer, folder, new_descriptors):
    odd = 'l\'été "北斎" & 100%+.npy'
    np.save(folder / odd, new_descriptors())
    (folder / "list.csv").write_text(
        "\ufeffSpring accessions;;;\r\nFile name;Title;Link;Licence\r\n"
        'prints\\b.npy;"Wave; great";https://example.org/?a=1&b=2;CC0\r\n;;;\r\n'
        '"l\'été ""北斎"" & 100%+.npy";\x1b[2JÉté;;\r\n'
    )
    done = peer.run("publish", folder, "--manifest", folder / "list.csv", "--rights", "Ask us")
    assert "a.npy: the manifest has no row for it" in done.stdout
    assert [list(listing.values())[1:5] for listing in peer.ask("list")["listings"]] == [
        [odd, "\x1b[2JÉté", "", "Ask us"],
        ["prints/b.npy", "Wave; great", "https://example.org/?a=1&b=2", "CC0"],
    ]
    for shown in (peer.run("list"), peer.run("search", folder / odd), peer.run("get", folder / odd)):
        assert "\\x1b[2JÉté" in shown.stdout


def test_a_manifest_in_another_encoding_is_refused_until_it_is_named(peer, folder):
    (folder / "list.csv").write_bytes("file,title\na.npy,Café\nmissing.npy,X\n".encode("cp1252"))
    refused = peer.run("publish", folder, "--manifest", folder / "list.csv", check=False)
    assert refused.returncode == 1 and "line 2 is not UTF-8" in refused.stderr
    assert names(peer) == []
    done = peer.run("publish", folder, "--manifest", folder / "list.csv", "--encoding", "windows-1252", check=False)
    assert done.returncode == 1 and 'line 3: there is no file "missing.npy"' in done.stderr
    assert peer.ask("list")["listings"][0]["title"] == "Café"


def test_a_rescan_replaces_only_when_asked(peer, folder, new_descriptors):
    old = peer.ask("publish", folder)["files"][0]["id"]
    np.save(folder / "a.npy", new_descriptors())
    assert "see --replace" in peer.run("publish", folder).stdout
    assert names(peer).count("a.npy") == 2
    assert peer.ask("publish", folder, "--replace")["files"][0]["replaced"] == 1
    assert names(peer).count("a.npy") == 1
    assert json.loads(peer.run("get", old, "--json", check=False).stdout)["error"] == "not_found"


def test_a_rescan_leaves_its_namesake_from_another_folder(peer, folder, new_descriptors):
    def titles():
        return sorted(listing["title"] for listing in peer.ask("list")["listings"] if listing["name"] == "a.npy")

    peer.run("publish", folder, "--title", "Painting")
    prints = folder / "prints"
    np.save(prints / "a.npy", new_descriptors())
    assert "come from elsewhere" in peer.run("publish", prints, "--replace").stdout
    assert titles() == ["", "Painting"]
    np.save(folder / "a.npy", new_descriptors())
    assert peer.ask("publish", folder / "a.npy", "--replace")["files"][0]["replaced"] == 1
    assert titles() == ["", "Painting"]
    assert peer.ask("publish", prints / "a.npy", "--replace", "--name", "a.npy")["files"][0]["replaced"] == 1


def test_removes_by_name_when_the_file_is_gone_and_fails_when_nothing_matches(peer, folder):
    peer.run("publish", folder)
    shutil.rmtree(folder / "prints")
    assert "removed 1 listing" in peer.run("remove", "prints/b.npy").stdout
    assert "removed 1 listing" in peer.run("remove", "--name", "a.npy").stdout
    for target in ("prints/b.npy", folder / "a.npy", "0" * 32):
        again = peer.run("remove", target, check=False)
        assert again.returncode == 1 and "nothing was removed" in again.stderr


def test_removes_a_folder_by_what_its_files_hold_now(peer, folder, new_descriptors):
    peer.run("publish", folder)
    np.save(folder / "a.npy", new_descriptors())
    files = json.loads(peer.run("remove", folder, "--json", check=False).stdout)["files"]
    assert [file["status"] for file in files] == ["failed", "removed"]
    assert names(peer) == ["a.npy"]


def test_a_removal_says_when_listings_are_left(peer, folder):
    peer.run("publish", folder / "a.npy")
    peer.run("publish", folder / "a.npy", "--name", "second")
    assert "still find it through 1 listing" in peer.run("remove", "--name", "second").stdout


def test_searches_a_folder_of_pictures(network, peer, tmp_path):
    published, other = wallpapers()[:2]
    peer.run("publish", published)
    (tmp_path / "found").mkdir()
    make_edited_copy(published, tmp_path / "found/1.jpg")
    make_edited_copy(other, tmp_path / "found/2.jpg")
    copy, stranger = network.peers[2].ask("search", tmp_path / "found")["files"]
    assert (copy["status"], stranger["status"]) == ("matched", "unmatched")
    assert copy["results"][0]["listings"][0]["name"] == published.name
    peer.run("get", copy["results"][0]["id"], "--thumbnail", tmp_path / "small.jpg")
    assert (tmp_path / "small.jpg").read_bytes().startswith(b"\xff\xd8")
    for status in ("published", "unchanged"):
        assert peer.ask("publish", published, "--no-thumbnails")["counts"] == {status: 1}
    assert peer.request("GET", f"/v1/images/{copy['results'][0]['id']}/thumbnail").status == 404


def test_reports_on_the_network(peer, folder):
    peer.run("publish", folder)
    assert "60 postings, each on at least 4 peers" in peer.run("audit", folder / "a.npy").stdout
    wait_for(lambda: peer.run("status", check=False).returncode == 0, "good health")
    assert "5 peers" in peer.run("status", check=False).stdout
    assert "serving: 127.0.0.1:" in peer.run("status", "--ranges", check=False).stdout
    assert "according to 5 of 5 peers" in peer.run("words").stdout
    assert len(peer.run("invite").stdout.split()) == 1
    peer.run("words", "--export", folder / "words")
    assert "Proposed" in peer.run("words", "--import", folder / "words").stdout
    assert peer.ask("recover", "--accept-data-loss") == {"ranges": []}


def test_a_wrong_token_or_address_stops_the_command_with_advice(peer, folder):
    refused = mosaic("publish", folder, "--peer", peer.url, token="wrong", check=False)
    assert refused.returncode == 1 and refused.stderr.count("set MOSAIC_TOKEN") == 1
    assert names(peer) == []
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        unreachable = mosaic("status", "--peer", f"http://127.0.0.1:{deaf.getsockname()[1]}", check=False)
    assert unreachable.returncode == 1 and "Is a peer running there?" in unreachable.stderr


def test_busy_is_tried_again_for_as_long_as_asked(folder):
    with serving("is often busy") as url:
        assert mosaic("publish", folder, "--peer", url, "--jobs", 1).stdout.endswith("2 published\n")
        impatient = mosaic("publish", folder, "--peer", url, "--jobs", 1, "--patience", 0, check=False)
    assert impatient.returncode == 1 and "still busy" in impatient.stderr
