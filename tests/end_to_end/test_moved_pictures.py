"""Texts, withdrawals and removals follow a picture, wherever its file goes and whatever fails on the way."""

import json
import os
import random
import shutil
from dataclasses import dataclass, field
from pathlib import Path

import pytest
from advice import NO, UNANSWERED, YES, follow, in_doubt, settle
from proxy import proxying
from test_syncs import client, has_thumbnail, peer, scan, sync, titles  # noqa: F401

from local_network import mosaic

# ruff: noqa: F811

SEEDS = range(int(os.environ.get("MOSAIC_SYNC_SEEDS", "2")))


def listed(peer):
    return sorted((listing["name"], listing["title"]) for listing in peer.ask("list")["listings"])


def ids_by_file(peer, *arguments):
    return {file["file"]: file["id"] for file in peer.ask("publish", *arguments)["files"]}


def number(scan, *pictures):
    shutil.rmtree("scans", ignore_errors=True)
    for place, picture in enumerate(pictures, 1):
        scan(f"scans/{place}.tif", picture)


def fail_to_sync(peer, *arguments):
    assert mosaic("publish", *arguments, "--peer", peer.url, token="wrong", check=False).returncode == 1


@pytest.mark.parametrize("synced_first", [False, True])
def test_renumbered_pictures_keep_their_own_texts_and_thumbnails(peer, client, scan, synced_first):
    number(scan, 1, 2, 3)
    first, _, third = ids_by_file(peer, "scans").values()
    client.edit(first, name="1.tif", title="Harbour", thumbnail=False)
    client.edit(third, name="3.tif", title="Meadow")
    number(scan, 4, 1, 2, 3)
    if synced_first:
        peer.run("publish", "scans")
    ids = ids_by_file(peer, "scans", "--replace").values()
    assert listed(peer) == [("1.tif", ""), ("2.tif", "Harbour"), ("3.tif", ""), ("4.tif", "Meadow")]
    assert [has_thumbnail(peer, image_id) for image_id in ids] == [True, False, True, True]


def test_a_picture_that_moves_back_to_a_leftover_name_brings_its_edit(peer, client, scan):
    number(scan, 1, 2)
    second = ids_by_file(peer, "scans", "--title", "Old")["scans/2.tif"]
    number(scan, 2)
    settle(peer, {"scans/1.tif": YES}, "scans", "--replace")
    client.edit(second, name="1.tif", title="Edited", thumbnail=False)
    number(scan, 3, 2)
    peer.run("publish", "scans", "--replace")
    assert listed(peer) == [("1.tif", ""), ("2.tif", "Edited")]
    assert not has_thumbnail(peer, second)


def test_a_rescan_takes_the_texts_of_an_earlier_scan_that_was_set_aside(peer, scan):
    sync(peer, Path(scan("scans/a.tif", 1)).parent, "--title", "Wave")
    scan("scans/a-old.tif", 1), scan("scans/a.tif", 1.1)
    settle(peer, {"scans/a.tif": YES}, "scans", "--replace")
    peer.run("publish", "scans", "--replace")
    assert listed(peer) == [("a-old.tif", "Wave"), ("a.tif", "Wave")]


def test_a_sync_does_not_take_the_last_listing_of_a_picture_that_it_skips(peer, scan):
    number(scan, 3, 3)
    *_, last = ids_by_file(peer, "scans").values()
    peer.run("remove", "--name", "2.tif")
    Path("scans/2.tif").rename("scans/3.tif"), scan("scans/1.tif", 4)
    assert [one["id"] for one in in_doubt(peer, "scans", "--replace")["scans/1.tif"]["keeps"]] == [last]
    assert last in titles(peer)


@pytest.mark.parametrize("pictures", [[2, 1], [1.1]], ids=["renumbered", "rescanned"])
def test_a_sync_that_wrote_nothing_does_not_undo_a_later_removal(peer, scan, pictures):
    number(scan, 1)
    sync(peer, "scans")
    number(scan, *pictures)
    fail_to_sync(peer, "scans", "--replace")
    peer.run("remove", "--name", "1.tif")
    assert peer.ask("publish", "scans", "--replace")["files"][-1]["status"] == "skipped"


@pytest.mark.parametrize("options", [[], ["--replace"]])
def test_the_rescan_of_a_removed_picture_stays_removed_in_a_renumbered_folder(peer, scan, options):
    number(scan, 1, 2, 3)
    peer.run("remove", ids_by_file(peer, "scans")["scans/2.tif"])
    for pictures in ([4, 1, 2, 3], [4, 1, 2.1, 3], [4, 1, 3, 5, 2.1]):
        number(scan, *pictures)
        done = peer.run("publish", "scans", *options, "--json", check=False)
        assert done.returncode == (2.1 in pictures)
        files = json.loads(done.stdout)["files"]
        assert files[[int(picture) for picture in pictures].index(2)]["id"] not in titles(peer)


@pytest.mark.parametrize("pages", [[1.1, 3.1, 2.1], [1.1, 2.1], [2.1, 1.1, 3.1, 4]])
def test_a_removed_page_stays_removed_wherever_the_rescan_has_it(peer, scan, pages):
    scan("albums/a.tif", 1, 2, 3)
    peer.run("remove", sync(peer, "albums")["page_ids"][1])
    scan("albums/a.tif", *pages)
    for _ in range(2):
        is_clear = len(pages) == 3
        album = sync(peer, "albums", "--replace") if is_clear else in_doubt(peer, "albums", "--replace")["albums/a.tif"]
    if 4 in pages:
        follow(peer, album, NO)
        sync(peer, "albums", "--replace")
    ids = dict(zip(pages, album["page_ids"], strict=True))
    assert ids.keys() & {1.1, 3.1} == {page for page, image_id in ids.items() if image_id in titles(peer)}


@pytest.mark.parametrize("how", ["file", "folder", "new file"])
def test_a_removed_file_stays_removed_when_it_is_both_changed_and_moved(peer, scan, how):
    scan("scans/1950/a.tif", 1)
    peer.run("remove", sync(peer, "scans")["id"])
    if how == "file":
        Path(scan("scans/1950/a.tif", 1.1)).rename("scans/b.tif")
    elif how == "folder":
        Path(scan("new.tif", 1.1)).replace("scans/1950/a.tif")
        Path("scans/1950").rename("scans/1950s")
    else:
        shutil.rmtree("scans/1950")
        scan("scans/b.tif", 1.1)
    (failed,) = in_doubt(peer, "scans").values()
    assert listed(peer) == []
    follow(peer, failed, NO)
    assert sync(peer, "scans")["status"] == "skipped"


@pytest.mark.parametrize("prefix", ["", "prints/"])
def test_a_file_that_is_given_alone_keeps_the_name_that_its_folder_gave_it(peer, scan, prefix):
    scan("scans/1.tif", 9), scan("scans/box/1.tif", 1, 2, 3)
    options = ["--name-prefix", prefix, "--replace"]
    peer.run("publish", "scans", *options)
    scan("scans/box/1.tif", 1, 2)
    settle(peer, {"scans/box/1.tif": UNANSWERED}, "scans", *options)
    peer.run("publish", "scans/box/1.tif", *options)
    assert [name for name, _ in listed(peer)] == [f"{prefix}1.tif", *[f"{prefix}box/1.tif"] * 2]


@pytest.mark.parametrize("way", ["alone", "new prefix", "put back", "no cache"])
def test_a_withdrawn_thumbnail_stays_away(peer, scan, tmp_path, way):
    file = scan("scans/box/1.tif", 1)
    sync(peer, "scans", "--no-thumbnails")
    if way == "put back":
        peer.run("remove", file)
    else:
        scan(file, 1.1)
    if way == "no cache":
        shutil.rmtree(tmp_path / "cache")
        fail_to_sync(peer, "scans")
    arguments = {"new prefix": ["scans", "--name-prefix", "x/"], "no cache": ["scans"]}.get(way, [file, "--replace"])
    assert not has_thumbnail(peer, sync(peer, *arguments)["id"])


@pytest.mark.parametrize("options", [[], ["--replace"]])
def test_a_withdrawal_does_not_spread_to_other_pages(peer, client, scan, options):
    scan("albums/a.tif", 1, 2, 3)
    client.edit(sync(peer, "albums")["page_ids"][1], name="a.tif", thumbnail=False)
    scan("albums/a.tif", 1.1, 2.1, 3.1)
    assert [has_thumbnail(peer, page) for page in sync(peer, "albums", *options)["page_ids"]] == [True, False, True]


def test_removing_a_folder_removes_the_earlier_scans_of_its_files(peer, scan):
    scan("elsewhere/a.tif", 2)
    sync(peer, "elsewhere", "--title", "Unrelated")
    for picture in (1, 1.1):
        scan("scans/a.tif", picture)
        sync(peer, "scans")
    assert "keeps 1 other image" in peer.run("remove", "scans").stdout
    assert listed(peer) == [("a.tif", "Unrelated")]


def test_a_folder_is_removed_although_an_earlier_scan_has_become_a_file_of_its_own(peer, scan):
    for picture in (1, 1.1):
        number(scan, picture)
        peer.run("publish", "scans")
    number(scan, 1.1, 1)
    peer.run("remove", "scans", "--jobs", 1)
    assert listed(peer) == []


@dataclass
class Work:
    """What the model knows of one picture, through all its scans."""

    picture: int
    scans: int = 0
    ids: list = field(default_factory=list)
    title: str = ""
    is_withdrawn: bool = False
    is_removed: bool = False


class Collection:
    """A numbered folder. Between two whole syncs its files are moved or rescanned, but not both."""

    def __init__(self, peer, client, scan, seed):
        self.peer, self.client, self.scan, self.chance = peer, client, scan, random.Random(seed)
        self.works = [Work(picture) for picture in range(1, 5)]
        # A chosen name lets a sync replace without its cache.
        self.arguments = ["publish", "scans", "--name-prefix", self.chance.choice(["", "x/"])]
        self.story = []
        self.lay_out()
        self.sync()

    def lay_out(self):
        number(self.scan, *(work.picture + work.scans / 10 for work in self.works))

    def renumber(self):
        self.chance.shuffle(self.works)
        # A new picture at the path of a removed one is skipped, as it may be a rescan.
        places = [place for place, work in enumerate(self.before) if not work.is_removed]
        if len(self.works) < 7 and places and self.chance.random() < 0.5:
            self.works.insert(self.chance.choice(places), Work(len(self.works) + 1))
        self.lay_out()

    def rescan(self):
        self.chance.choice([work for work in self.works if work.scans < 9]).scans += 1
        self.lay_out()

    def listings(self, work):
        return [listing for listing in self.peer.ask("list")["listings"] if listing["id"] in work.ids]

    def change_a_work(self):
        work = self.chance.choice([work for work in self.works if work.ids])
        if work.is_removed:
            return
        change = self.chance.choice(["title", "title", "withdraw", "remove by id", "remove by name"])
        self.story.append(f"{change} {work.picture}")
        (listing,) = self.listings(work)
        if change == "title":
            work.title = f"Title {len(self.story)}"
            self.client.edit(listing["id"], name=listing["name"], title=work.title)
        elif change == "withdraw":
            work.is_withdrawn = True
            self.client.edit(listing["id"], name=listing["name"], thumbnail=False)
        else:
            work.is_removed = True
            self.client.remove(listing["id"]) if change == "remove by id" else self.client.remove_named(listing["name"])

    def sync_in_part(self):
        allowed = iter(range(count := self.chance.randrange(6)))
        self.story.append(f"sync with {count} writes")

        def answer(request):
            if request.is_write() and next(allowed, None) is None:
                return 401, b'{"error": "unauthorized", "message": "no"}'
            return request.send_to(self.peer)

        with proxying(answer) as url:
            mosaic(*self.arguments, "--replace", "--peer", url, token=self.peer.token, check=False)

    def sync(self):
        files = {file["file"]: file for file in self.peer.ask(*self.arguments, "--replace")["files"]}
        expected = []
        for place, work in enumerate(self.works, 1):
            work.ids.append(files[f"scans/{place}.tif"]["id"])
            if not work.is_removed:
                expected.append((f"{self.arguments[-1]}{place}.tif", work.ids[-1], work.title, not work.is_withdrawn))
        listings = self.peer.ask("list")["listings"]
        found = [(one["name"], one["id"], one["title"], has_thumbnail(self.peer, one["id"])) for one in listings]
        assert sorted(found) == expected, self.story
        self.before = list(self.works)

    def step(self):
        for _ in range(self.chance.randrange(3)):
            self.change_a_work()
        change = self.chance.choice([self.renumber, self.renumber, self.rescan])
        change()
        self.story.append([work.picture + work.scans / 10 for work in self.works])
        match self.chance.choice(["nothing", "failure", "failure", "plain sync", "lost cache"]):
            case "failure":
                self.sync_in_part()
            case "plain sync":
                self.story.append("plain sync")
                self.peer.run(*self.arguments)
            # Only the cache knows a removed picture's rescan.
            case "lost cache" if self.arguments[-1] and not any(work.is_removed for work in self.works):
                self.story.append("lost cache")
                shutil.rmtree("cache")
        self.sync()


@pytest.mark.parametrize("seed", SEEDS)
def test_random_changes_and_syncs_agree_with_a_model(peer, client, scan, seed):
    collection = Collection(peer, client, scan, seed)
    for _ in range(6):
        collection.step()
