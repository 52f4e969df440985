"""What `mosaic publish --delete` must know before it ends a listing."""

import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from advice import YES, follow, settle
from proxy import BUSY, before_first_write, proxying
from system.marks import require
from test_mirroring import ALL, edit, folder, names, titles, write_manifest, write_names  # noqa: F401
from test_remote_pictures import site  # noqa: F401
from test_syncs import client, peer, scan  # noqa: F401

from local_network import mosaic

# ruff: noqa: F811


@pytest.mark.parametrize(("box", "row"), [("box", "box\\5.tif"), ("box", "5.tif"), (b"caf\xe9", None)])
def test_an_unmounted_subfolder_is_noticed_however_its_files_are_named(peer, client, scan, box, row):
    box = Path("f", os.fsdecode(box))
    for number in (1, 2, 3):
        scan(f"f/{number}.tif", number)
    scan(box / "5.tif", 5)
    Path("f/always empty").mkdir()
    manifest = write_names({"1.tif": "A", "2.tif": "B", "3.tif": "C", row: "D"}) if row else ()
    peer.run("publish", "f", *manifest)
    Path("f/1.tif").unlink()
    peer.run("publish", "f", "--delete", *manifest, check=False)
    (box / "5.tif").unlink()
    assert "its disk may only be away" in peer.run("publish", "f", "--delete", *manifest, check=False).stderr
    assert len(names(client)) == 3


def test_a_file_that_returns_during_the_sync_stays(peer, client, scan, folder):
    away = (folder / "1.tif").rename("away.tif")
    scan("f/5.tif", 5)
    with proxying(before_first_write(peer, lambda: away.rename("f/1.tif"))) as url:
        mosaic("publish", "f", "--delete", "--peer", url, token=peer.token)
    assert names(client) == [*ALL, "5.tif"]


def test_a_removal_that_was_never_acknowledged_is_sent_again(peer, client, folder):
    """The record shows its ending, and the catalogue does not, as when only the first holder has the tombstone."""
    catalogue, removals = {}, []

    def answer(request):
        if request.method == "GET" and request.target.startswith("/v1/listings"):
            return catalogue.setdefault(request.target, request.send_to(peer))
        answered = request.send_to(peer)
        if request.method == "DELETE":
            removals.append(answered[0])
            if len(removals) == 1:
                return 403, b'{"error": "forbidden", "message": "this stops the command"}'
        return answered

    (folder / "1.tif").unlink()
    with proxying(answer) as url:
        command = ("publish", "f", "--delete", "--peer", url)
        assert mosaic(*command, token=peer.token, check=False).returncode != 0
        assert "removed " in mosaic(*command, token=peer.token).stdout
    assert removals == [200, 200]
    assert names(client) == [name for name in ALL if name != "1.tif"]


def test_a_row_that_returns_during_the_sync_stays(peer, client, folder):
    command = ("publish", "f", "--delete", *write_manifest(*ALL[1:]))
    with proxying(before_first_write(peer, lambda: write_manifest(*ALL))) as url:
        assert "has changed" in mosaic(*command, "--peer", url, token=peer.token, check=False).stderr
    assert names(client) == ALL


@pytest.mark.parametrize("is_readable", [True, False])
def test_a_canvas_that_may_have_returned_during_the_sync_stays(peer, client, site, is_readable):
    def show(*numbers):
        bodies = [{"id": f"{site.url}/{number}.tif", "type": "Image"} for number in numbers]
        canvases = [{"items": [{"items": [{"body": body}]}]} for body in bodies]
        Path("www/book").write_text(json.dumps({"type": "Manifest", "items": canvases}))
        return "--iiif", f"{site.url}/book"

    peer.run("publish", *show(1, 2, 3))
    change = (lambda: show(1, 2, 3, 4)) if is_readable else Path("www/book").unlink
    with proxying(before_first_write(peer, change)) as url:
        done = mosaic("publish", "--delete", *show(2, 3, 4), "--peer", url, token=peer.token, check=False)
    assert (done.returncode, len(names(client))) == (0 if is_readable else 1, 4)


def test_an_empty_subfolder_keeps_no_dropped_row_whose_file_is_there(peer, client, folder):
    (folder / "empty").mkdir()
    peer.run("publish", "f", *write_manifest(*ALL))
    write_names({name: name for name in ALL[1:]})
    peer.run("publish", "f", "--manifest", "m.csv", "--delete")
    assert names(client) == ALL[1:]


def test_nothing_goes_from_a_folder_that_cannot_be_read_again(peer, client, scan, folder):
    (folder / "1.tif").unlink()

    def answer(request):
        if request.method == "POST" and folder.exists():
            folder.rename("away")
        return request.send_to(peer)

    scan("f/5.tif", 5)
    with proxying(answer) as url:
        done = mosaic("publish", "f", "--delete", "--peer", url, token=peer.token, check=False)
    assert "has removed nothing" in done.stderr and "1.tif" in names(client)


def test_a_placeholder_that_is_kept_out_ends_no_listing_of_a_url(peer, client, scan, site):
    command = ("publish", "--replace", "--delete", *write_manifest(*(f"{site.url}/{name}" for name in ALL[:3])))
    peer.run(*command)
    before = set(client.listings())
    peer.run("remove", "--keep-out", scan("www/1.tif", 9))
    peer.run(*command)
    assert set(client.listings()) == before


@pytest.mark.parametrize("has_names", [False, True])
@pytest.mark.parametrize("is_kept_out", [False, True])
def test_a_placeholder_ends_no_listing_of_a_url_that_is_signed_anew(peer, client, scan, site, has_names, is_kept_out):
    def sync(signature, files):
        rows = {f"{site.url}/{name}?signature={signature}": name for name in files}
        peer.run("publish", "--delete", *(write_names(rows) if has_names else write_manifest(*rows)))
        return {listing.id for listing in client.listings()}

    before = sync(1, ALL)
    deleted = client.search("www/4.tif").results[0].id
    scan("www/1.tif", 9), scan("www/2.tif", 9)
    if is_kept_out:
        peer.run("remove", "--keep-out", "www/1.tif")
    assert before - sync(2, ALL[:3]) == {deleted}


def test_a_placeholder_that_is_kept_out_ends_no_listings_of_several_files(peer, client, scan, folder):
    peer.run("remove", "--keep-out", scan("placeholder.tif", 9))
    for name in ALL[:2]:
        scan(f"f/{name}", 9)
    gone = peer.ask("publish", "f", "--replace", "--delete")["gone"]
    assert names(client) == ALL
    for listing in gone:
        follow(peer, listing)
    assert names(client) == ALL[2:]


@pytest.mark.parametrize("name", [".cover.tif", "#recycle/5.tif"])
def test_a_file_that_syncs_leave_out_stays_until_it_is_gone(peer, client, scan, folder, name):
    peer.run("publish", scan(f"f/{name}", 5), "--folder", "f")
    peer.run("publish", "f", "--delete")
    assert names(client) == [name, *ALL]
    (folder / name).unlink()
    peer.run("publish", "f", "--delete", "--force")
    assert names(client) == ALL


@pytest.mark.parametrize("first_run", ["refused", "without --delete", "broken off"])
def test_another_disks_pictures_never_outvote_the_missing_ones(peer, client, scan, folder, first_run):
    folder.rename("away")
    for number in range(5, 10):
        scan(f"f/{number}.tif", number)

    def answer(request):
        return BUSY if first_run == "broken off" and "name=9.tif" in request.target else request.send_to(peer)

    with proxying(answer) as url:
        options = [] if first_run == "without --delete" else ["--delete"]
        mosaic("publish", "f", *options, "--jobs", 1, "--patience", 1, "--peer", url, token=peer.token, check=False)
    for _ in range(2):
        assert "add --force" in peer.run("publish", "f", "--delete", check=False).stderr
    assert names(client)[:4] == ALL
    peer.run("publish", "f", "--delete", "--force")
    Path("f/5.tif").unlink()
    peer.run("publish", "f", "--delete")
    assert names(client) == ["6.tif", "7.tif", "8.tif", "9.tif"]


@pytest.mark.parametrize("edited", ["after a copy", "during a move"])
def test_an_edit_that_the_pictures_other_file_lacks_keeps_its_listing(peer, client, folder, edited):
    def correct():
        edit(client, "1.tif", rights="CC BY")

    shutil.copy("f/1.tif", "f/one.tif")
    if edited == "after a copy":
        peer.run("publish", "f")
        correct()
    (folder / "1.tif").unlink()
    correcting = before_first_write(peer, correct)

    def answer(request):
        # An edit that comes before the new name is listed moves along.
        is_early = edited == "during a move" and request.method != "DELETE"
        return request.send_to(peer) if is_early else correcting(request)

    with proxying(answer) as url:
        done = mosaic("publish", "f", "--delete", "--json", "--peer", url, token=peer.token, check=False)
        assert (done.returncode, names(client)) == (1, [*ALL, "one.tif"])
        follow(peer, json.loads(done.stdout)["gone"][0])
    peer.run("publish", "f", "--delete")
    assert [listing.name for listing in client.listings() if listing.rights == "CC BY"] == ["one.tif"]


def test_a_scan_that_was_set_aside_keeps_the_texts_that_its_rescan_lacks(peer, client, scan, folder):
    (folder / "1.tif").rename("f/old.tif")
    scan("f/new.tif", 1.1)
    peer.run("publish", "f")
    Path("f/old.tif").unlink()
    assert "lacks its texts" in peer.run("publish", "f", "--delete", check=False).stdout
    assert "old.tif" in names(client)


@pytest.mark.parametrize("is_remote", [False, True])
def test_a_rescan_that_cannot_be_read_keeps_the_texts_that_it_lacks(peer, client, scan, site, is_remote):
    def sync():
        rows = "".join(f"{site.url}/{file.name},CC0\n" for file in Path("www").iterdir())
        Path("m.csv").write_text(f"file,rights\n{rows}")
        return peer.run("publish", *(["--manifest", "m.csv"] if is_remote else ["www"]), "--delete", check=False)

    sync()
    name = f"{site.url}/1.tif" if is_remote else "1.tif"
    edit(client, name, title="One")
    Path("www/1.tif").unlink()
    Path("www/4.tif").unlink()
    rescan = Path(scan("www/new.tif", 1.1))
    assert "lacks its texts" in sync().stdout
    rescan.write_bytes(rescan.read_bytes()[:100])
    Path("www/3.tif").unlink()
    assert "lacks its texts" in sync().stdout
    assert titles(client) == [(name, "One")] and len(names(client)) == 3


@pytest.mark.parametrize("is_signed", [False, True])
@pytest.mark.parametrize("is_blank", [False, True])
def test_a_night_of_placeholders_drops_no_texts_that_a_rescan_lacks(peer, client, scan, site, is_signed, is_blank):
    def sync(night):
        rows = "".join(f"{site.url}/{file.name}{f'?night={night}' * is_signed},CC0\n" for file in Path("www").iterdir())
        Path("m.csv").write_text(f"file,rights\n{rows}")
        return peer.run("publish", "--manifest", "m.csv", "--replace", "--delete", check=False)

    sync(1)
    (name,) = (name for name in names(client) if "/1.tif" in name)
    edit(client, name, title="One")
    Path("www/1.tif").unlink()
    scan("www/new.tif", 1.1)
    assert "lacks its texts" in sync(2).stdout
    for file in Path("www").iterdir():
        subprocess.run(["vips", "black", file, "300", "300"], check=True) if is_blank else scan(file, 9)
    assert "--title" not in sync(3).stdout
    assert titles(client) == [(name, "One")]


@pytest.mark.parametrize("name", ["third.tif", "1.tif"])
def test_a_further_renamed_rescan_is_offered_the_latest_texts_first(peer, client, scan, folder, name):
    command = ("f", "--replace", "--delete")
    edit(client, "1.tif", title="Wrong")
    (folder / "1.tif").unlink()
    peer.run("publish", scan("f/second.tif", 1.1), "--title", "Wrong", "--rights", "CC0")
    peer.run("publish", *command)
    edit(client, "second.tif", title="Corrected")
    (folder / "second.tif").unlink()
    settle(peer, {scan(f"f/{name}", 1.2): YES}, *command)
    peer.run("publish", *command)
    assert titles(client) == [(name, "Corrected")]


def test_a_dry_run_has_the_same_doubt_as_the_sync(peer, scan, folder):
    (folder / "1.tif").unlink()
    scan("f/one.tif", 1.1)
    dry, real = (peer.run("publish", "f", "--delete", "--json", *more, check=False) for more in (["--dry-run"], []))
    assert (dry.returncode, json.loads(dry.stdout)["gone"]) == (1, json.loads(real.stdout)["gone"])


@pytest.mark.parametrize("is_deleted_first", [False, True])
def test_advice_about_one_page_leaves_the_others_alone(peer, client, scan, folder, is_deleted_first):
    pages = peer.ask("publish", scan("f/album.tif", 5, 6, 7))["files"][0]["page_ids"]
    for page, title in zip(pages, ["Five", "Six"], strict=False):
        client.edit(page, name="album.tif", title=title)
    peer.run("remove", pages[2])
    Path("f/album.tif").unlink()
    if is_deleted_first:
        peer.run("publish", "f", "--delete")
    scan("f/new.tif", 5.1, 6.1, 7)
    for _ in range(2):
        report = json.loads(peer.run("publish", "f", "--delete", "--json", check=False).stdout)
        follow(peer, next(one for one in report["files"] + report.get("gone", []) if "advice" in one))
    peer.run("publish", "f", "--delete")
    assert titles(client) == [("new.tif", "Five"), ("new.tif", "Six")]
    assert names(client) == [*ALL, "new.tif", "new.tif"]


def sync_by_queries(peer, site, signature, files, *options):
    """The server tells its pictures apart by the query alone."""
    urls = (f"{site.url}/get?file={name}&signature={signature}" for name in files)
    return peer.run("publish", "--delete", *write_manifest(*urls), *options, check=False)


@pytest.mark.parametrize("kind", ["listed", "kept out", "blank"])
def test_a_placeholder_ends_no_listing_of_signed_urls_at_one_path(peer, client, scan, site, kind):
    files = [Path(scan(f"www/{number}.tif", number)).name for number in range(1, 7)]
    sync_by_queries(peer, site, 1, files)
    before = {listing.id for listing in client.listings()}
    # The second outage shows a placeholder that is known by then.
    for night in (2, 5):
        for broken in ("www/1.tif", "www/2.tif"):
            subprocess.run(["vips", "black", broken, "300", "300"], check=True) if kind == "blank" else scan(broken, 9)
        if kind == "kept out":
            peer.run("remove", "--keep-out", "www/1.tif")
        for signature in (night, night, night + 1):
            done = sync_by_queries(peer, site, signature, files)
            assert before <= {listing.id for listing in client.listings()}
            assert done.returncode == 1 and "may serve a placeholder" in done.stderr
        scan("www/1.tif", 1), scan("www/2.tif", 2)
        assert sync_by_queries(peer, site, night + 2, files).returncode == 0
        assert {listing.id for listing in client.listings()} == before


def sync_at(peer, site, pattern, signature, numbers):
    urls = (site.url + pattern.format(number=n, work=n // 2, signature=signature) for n in numbers)
    for number in numbers:
        Path(f"www/{signature}").mkdir(exist_ok=True)
        shutil.copy(f"www/{number}.tif", f"www/{signature}")
    return peer.run("publish", "--delete", *write_manifest(*urls), check=False)


@pytest.mark.parametrize(
    ("pattern", "broken_before"),
    [
        ("/work{work}?file={number}.tif&signature={signature}", ()),
        ("/{signature}/{number}.tif", ()),
        ("/{signature}/{number}.tif?width=1000", ()),
        ("/{signature}/{number}.tif?expires={signature}", ()),
        ("/get?file={number}.tif&signature={signature}", (1, 3)),
    ],
)
def test_a_placeholder_is_noticed_across_the_paths_of_signed_urls(peer, client, scan, site, pattern, broken_before):
    listed = set()
    for night, broken in enumerate((broken_before, (2, 4))):
        for number in range(1, 8):
            scan(f"www/{number}.tif", 9 if number in broken else number)
        sync_at(peer, site, pattern, night, range(1, 8))
        before, listed = listed, {listing.id for listing in client.listings()}
        assert before <= listed


@pytest.mark.parametrize("unsigned", [1, 6, 8])
def test_a_placeholder_at_signed_urls_is_noticed_beside_unsigned_ones(peer, client, scan, site, unsigned):
    posters = [f"{site.url}/{Path(scan(f'www/poster{n}.tif', 20 + n)).name}" for n in range(unsigned)]
    listed = set()
    for night, broken in enumerate(((), (2, 4))):
        Path(f"www/{night}").mkdir()
        for number in range(1, 8):
            scan(f"www/{night}/{number}.tif", 9 if number in broken else number)
        urls = [f"{site.url}/{night}/{number}.tif" for number in range(1, 8)]
        peer.run("publish", "--delete", *write_manifest(*posters, *urls), check=False)
        before, listed = listed, {listing.id for listing in client.listings()}
        require(night > 0 or len(listed) == 7 + unsigned, "the first sync")
        assert before <= listed


def test_a_placeholder_is_noticed_when_urls_return_to_an_earlier_path(peer, client, scan, site):
    for path in "ab":
        require(sync_at(peer, site, "/{signature}/{number}.tif", path, range(1, 5)).returncode == 0, "the first syncs")
    before = {listing.id for listing in client.listings()}
    scan("www/1.tif", 9), scan("www/2.tif", 9)
    sync_at(peer, site, "/{signature}/{number}.tif", "a", range(1, 5))
    assert before <= {listing.id for listing in client.listings()}


@pytest.mark.parametrize(
    "rows",
    ['{0}/1.tif,"Wave\n{0}/2.tif,Print 12",CC0', '{0}/1.tif,"Wave,InC\n{1}/get?file=2,Print 12",CC0'],
    ids=["after a short row", "at another site, without an ending"],
)
def test_an_unclosed_quote_is_refused(peer, site, rows):
    Path("m.csv").write_text("file,title,rights\n" + rows.format(site.url, site.url.replace("127.0.0.1", "localhost")))
    assert "opens with a quote" in peer.run("publish", "--manifest", "m.csv", check=False).stderr


def test_a_single_placeholder_at_a_signed_path_ends_a_listing_only_by_force(peer, client, scan, site):
    sync_at(peer, site, "/{signature}/{number}.tif", 1, range(1, 5))
    before = {listing.id for listing in client.listings()}
    scan("www/1.tif", 9)
    for _ in range(2):
        assert "add --force" in sync_at(peer, site, "/{signature}/{number}.tif", 2, range(1, 5)).stderr
        assert before < {listing.id for listing in client.listings()}
    peer.run("publish", "--delete", "--manifest", "m.csv", "--force")
    assert sync_at(peer, site, "/{signature}/{number}.tif", 3, range(1, 4)).returncode == 0
    assert len(names(client)) == 3


def test_a_placeholder_ends_no_listing_after_the_sync_that_published_it_broke_off(peer, client, scan, site):
    sync_at(peer, site, "/{signature}/{number}.tif", 1, range(1, 5))
    before = {listing.id for listing in client.listings()}
    scan("www/1.tif", 9)
    shutil.copytree("www/1", "www/2")
    shutil.copy("www/1.tif", "www/2")
    manifest = write_manifest(*(f"{site.url}/2/{number}.tif" for number in range(1, 5)))

    def until_it_is_listed(request):
        is_listed = len(list(client.listings())) > len(before)
        return (401, b'{"error": "unauthorized", "message": "no"}') if is_listed else request.send_to(peer)

    with proxying(until_it_is_listed) as url:
        mosaic("publish", "--delete", *manifest, "--jobs", 1, "--peer", url, check=False, token=peer.token)
    require(len(names(client)) == 5, "the placeholder is listed")
    assert "add --force" in sync_at(peer, site, "/{signature}/{number}.tif", 3, range(1, 5)).stderr
    assert before < {listing.id for listing in client.listings()}


def test_plain_urls_that_arrive_during_an_outage_do_not_outvote_the_signed_ones(peer, client, scan, site):
    posters = [f"{site.url}/{Path(scan(f'www/poster{n}.tif', 20 + n)).name}" for n in range(8)]
    listed = []
    for night in range(3):
        Path(f"www/{night}").mkdir()
        for number in range(1, 9):
            scan(f"www/{night}/{number}.tif", 9 if night and number < 4 else number)
        urls = [f"{site.url}/{night}/{number}.tif" for number in range(1, 9)]
        peer.run("publish", "--delete", *write_manifest(*posters[: 8 if night else 5], *urls), check=night == 0)
        listed.append({listing.id for listing in client.listings()})
        assert listed[0] <= listed[night]


@pytest.mark.parametrize(("others", "pages"), [("{number}.tif?signature={night}", 1), ("{night}/{number}.tif", 2)])
def test_a_placeholder_is_noticed_whatever_the_other_signed_urls_are(peer, client, scan, site, others, pages):
    listed = set()
    for night in (0, 1):
        urls = []
        for number in range(1, 8):
            url = ("{night}/{number}.tif" if number < 3 else others).format(number=number, night=night)
            scan("www/" + url.partition("?")[0], *([9] if night and number < 3 else [number, number + 10][:pages]))
            urls.append(f"{site.url}/{url}")
        done = peer.run("publish", "--delete", *write_manifest(*urls), check=night == 0)
        before, listed = listed, {listing.id for listing in client.listings()}
    assert before <= listed and "may serve a placeholder" in done.stderr


@pytest.mark.parametrize("query", ["", "?width=1000"])
def test_a_blank_at_a_signed_path_ends_no_listing(peer, client, site, query):
    sync_at(peer, site, "/{signature}/{number}.tif" + query, 1, range(1, 5))
    before = {listing.id for listing in client.listings()}
    require(len(before) == 4, "the first sync")
    subprocess.run(["vips", "black", "www/1.tif", "300", "300"], check=True)
    sync_at(peer, site, "/{signature}/{number}.tif" + query, 2, range(1, 5))
    assert {listing.id for listing in client.listings()} == before


def test_twins_and_a_blank_hold_up_no_deletion_among_urls_with_signed_queries(peer, client, scan, site):
    scan("www/5.tif", 4)
    subprocess.run(["vips", "black", "www/6.tif", "300", "300"], check=True)
    for night in (1, 2):
        sync_at(peer, site, "/{number}.tif?signature={signature}", night, range(night, 7))
        assert len(names(client)) == 6 - night


@pytest.mark.parametrize("is_removed", [False, True])
def test_new_or_removed_twins_hold_up_no_deletion_among_signed_queries(peer, client, scan, site, is_removed):
    scan("www/5.tif", 9), scan("www/6.tif", 9)
    pattern = "/{number}.tif?signature={signature}"
    sync_at(peer, site, pattern, 1, range(1, 7 if is_removed else 6))
    if is_removed:
        peer.run("remove", next(one.id for one in client.listings() if "/5.tif" in one.name))
    assert sync_at(peer, site, pattern, 2, range(2, 7)).returncode == 0
    assert len(names(client)) == (3 if is_removed else 5)


def test_twins_and_a_rename_hold_up_no_deletion_among_plain_urls(peer, client, scan, site):
    for number, picture in {5: 5, 6: 5, 7: 7, 8: 1}.items():
        scan(f"www/{number}.tif", picture)
    for numbers in (range(1, 5), range(1, 8), range(2, 9), range(4, 9)):
        assert sync_at(peer, site, "/{number}.tif", 0, numbers).returncode == 0
        assert len(names(client)) == len(numbers)


def test_twins_and_an_old_rename_hold_up_no_deletion_of_a_whole_first_batch(peer, client, scan, site):
    for number, picture in {5: 5, 6: 5, 7: 7, 8: 1}.items():
        scan(f"www/{number}.tif", picture)
    for numbers in (range(1, 4), range(1, 8), range(2, 9)):
        require(sync_at(peer, site, "/{number}.tif", 0, numbers).returncode == 0, "the earlier syncs")
    assert sync_at(peer, site, "/{number}.tif", 0, range(4, 9)).returncode == 0


def test_twins_hold_up_no_deletion_of_the_oldest_urls(peer, client, scan, site):
    scan("www/5.tif", 4)
    for numbers in ([1], range(1, 6), range(2, 6)):
        assert sync_at(peer, site, "/{number}.tif", 0, numbers).returncode == 0
        assert len(names(client)) == len(numbers)


@pytest.mark.parametrize("signatures", [(1, 1, 1), (1, 2, 3)])
def test_twins_at_one_path_hold_up_no_deletion(peer, client, scan, site, signatures):
    scan("www/twin.tif", 1)
    for signature, files in zip(signatures, (ALL, [*ALL, "twin.tif"], [*ALL[:3], "twin.tif"]), strict=True):
        assert sync_by_queries(peer, site, signature, files).returncode == 0
        assert len(names(client)) == len(files)


def test_an_undo_file_does_not_keep_the_listing_of_a_url(peer, client, site):
    def sync(title, files):
        Path("m.csv").write_text("file,title\n" + "".join(f"{site.url}/{name},{title}\n" for name in files))
        peer.run("publish", "--delete", "--manifest", "m.csv")

    sync("Right", ALL)
    sync("Wrong", ALL)
    peer.run("publish", "--manifest", *Path("state/mosaic/undo").iterdir())
    assert {listing.title for listing in client.listings()} == {"Right"}
    sync("Right", ALL[1:])
    assert names(client) == [f"{site.url}/{name}" for name in ALL[1:]]


def test_an_undo_file_lists_no_url_that_has_been_signed_anew(peer, client, site):
    for signature, title in ((1, "Right"), (1, "Wrong"), (2, "Wrong")):
        Path("m.csv").write_text(f"file,title\n{site.url}/1.tif?signature={signature},{title}\n")
        peer.run("publish", "--delete", "--manifest", "m.csv")
    before = set(client.listings())
    done = peer.run("publish", "--manifest", *Path("state/mosaic/undo").iterdir(), check=False)
    assert done.returncode == 1 and "copy its texts" in done.stderr
    assert set(client.listings()) == before


@pytest.mark.parametrize(("pages", "options"), [((5, 6, 7), ()), ((5, 6.1), ("--replace",))])
def test_an_undo_file_lists_no_page_that_its_document_has_gained(peer, client, scan, site, pages, options):
    def sync(title, *files):
        Path("m.csv").write_text("file,title\n" + "".join(f"{site.url}/{name},{title}\n" for name in (*files, *ALL)))
        peer.run("publish", "--replace", "--delete", "--manifest", "m.csv")

    scan("www/album.tif", 5, 6)
    sync("Right", "album.tif"), sync("Wrong", "album.tif")
    undo = ("publish", *options, "--manifest", *Path("state/mosaic/undo").iterdir())
    before = {listing.id for listing in client.listings()}
    scan("www/album.tif", *pages)
    done = peer.run(*undo, check=False)
    assert {listing.id for listing in client.listings()} == before
    assert done.returncode == 1 and "sync your manifest first" in done.stderr
    sync("Wrong", "album.tif")
    peer.run(*undo)
    assert {listing.title for listing in client.listings()} == {"Right"}
    sync("Right")
    assert names(client) == [f"{site.url}/{name}" for name in ALL]


def test_an_undo_file_puts_back_the_texts_beside_a_removed_page(peer, client, scan, site):
    scan("www/album.tif", 5, 6)
    for title in ("Right", "Wrong"):
        Path("m.csv").write_text(f"file,title\n{site.url}/album.tif,{title}\n")
        pages = peer.ask("publish", "--manifest", "m.csv")["files"][0]["page_ids"]
    peer.run("remove", pages[1])
    peer.run("publish", "--manifest", *Path("state/mosaic/undo").iterdir())
    assert [(listing.id, listing.title) for listing in client.listings()] == [(pages[0], "Right")]


def sync_rights(peer, site, *files):
    Path("m.csv").write_text("file,rights\n" + "".join(f"{site.url}/{name},CC0\n" for name in (*files, *ALL[1:])))
    return peer.run("publish", "--manifest", "m.csv", "--delete", check=False)


@pytest.fixture
def deleted_pair(peer, client, scan, site):
    """The original had a title, and its renamed rescan a link. One export lacked both rows."""
    sync_rights(peer, site, "1.tif")
    edit(client, f"{site.url}/1.tif", title="One")
    scan("www/new.tif", 1.1)
    require("lacks its texts" in sync_rights(peer, site, "new.tif").stdout, "the doubt")
    edit(client, f"{site.url}/new.tif", url="https://example.org/new")
    require(sync_rights(peer, site).returncode == 0 and len(names(client)) == 3, "the deletion")


@pytest.mark.parametrize(("title", "picture"), [("One", 1.1), ("", 1.1), ("One", 1.2)])
def test_a_rescan_that_was_deleted_with_its_original_is_offered_the_texts(
    peer, client, scan, site, deleted_pair, title, picture
):
    rescan = f"{site.url}/new.tif"
    scan("www/new.tif", picture)
    assert sync_rights(peer, site, "new.tif").returncode == 1
    settle(peer, {rescan: "--title=One" if title else "--title=''"}, "--manifest", "m.csv", "--delete")
    # The answer lasts through another absence.
    for files in (["new.tif"], [], ["new.tif"]):
        assert sync_rights(peer, site, *files).returncode == 0
    assert [(one.title, one.url) for one in client.listings(name=rescan)] == [(title, "https://example.org/new")]


@pytest.mark.parametrize("files", [["1.tif"], ["1.tif", "new.tif"]])
def test_an_original_that_was_deleted_with_its_rescan_returns_without_a_doubt(peer, client, site, deleted_pair, files):
    assert sync_rights(peer, site, *files).returncode == 0
    assert titles(client) == [(f"{site.url}/1.tif", "One")]
    assert len(names(client)) == 3 + len(files)


def test_a_rescan_that_was_first_synced_with_its_original_is_offered_the_texts(peer, client, scan, site):
    scan("www/new.tif", 1.1)
    sync_rights(peer, site, "1.tif", "new.tif")
    edit(client, f"{site.url}/1.tif", title="One")
    require("lacks its texts" in sync_rights(peer, site, "new.tif").stdout, "the doubt")
    sync_rights(peer, site)
    assert sync_rights(peer, site, "new.tif").returncode == 1 or titles(client)
