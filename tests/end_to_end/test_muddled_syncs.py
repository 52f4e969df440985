"""Changes that a sync may be unable to tell apart. It does what the user meant, or fails and loses nothing."""

import json
import os
import random
import shutil
from dataclasses import dataclass
from pathlib import Path

import pytest
from advice import YES, settle
from test_moved_pictures import SEEDS, Collection, Work
from test_syncs import client, has_thumbnail, peer, scan  # noqa: F401

# ruff: noqa: F811

COVER = 99


@dataclass
class Document(Work):
    has_cover: bool = False

    def pages(self):
        return [COVER] * self.has_cover + [self.picture + self.scans / 10]


class Muddle:
    """A numbered folder that is also renumbered and rescanned at once, and whose files may share a page, or rot."""

    sync_in_part = Collection.sync_in_part

    def __init__(self, peer, client, scan, seed, has_covers):
        self.peer, self.client, self.scan, self.chance = peer, client, scan, random.Random(seed)
        self.has_covers = has_covers
        self.works = [Document(picture, has_cover=has_covers) for picture in range(1, 5)]
        self.prefix = "x/"
        self.arguments = ["publish", "scans", "--name-prefix", self.prefix]
        self.story, self.lent = [], set()
        self.lay_out()
        self.sync(may_refuse=False)
        for work in self.works:
            self.entitle(work)

    def lay_out(self):
        shutil.rmtree("scans", ignore_errors=True)
        for work in self.works:
            self.scan(self.file_of(work), *work.pages())
        self.story.append([work.pages()[-1] for work in self.works])

    def file_of(self, work):
        return f"scans/{self.works.index(work) + 1}.tif"

    def name_of(self, work):
        return self.prefix + Path(self.file_of(work)).name

    def listings(self):
        return self.peer.ask("list")["listings"]

    def live_works(self):
        return [work for work in self.works if not work.is_removed]

    def entitle(self, work):
        work.title = f"Work {work.picture} at step {len(self.story)}"
        for listing in self.peer.ask("list", "--name", self.name_of(work))["listings"]:
            self.client.edit(listing["id"], name=listing["name"], title=work.title)

    def change_a_work(self):
        work = self.chance.choice(self.live_works())
        change = self.chance.choice(["title", "withdraw", "remove"])
        self.story.append(f"{change} {work.picture}")
        if change == "withdraw":
            work.is_withdrawn = True
            self.client.edit(work.ids[-1], name=self.name_of(work), thumbnail=False)
        elif change == "remove" and len(self.live_works()) > 3 and not self.has_covers:
            work.is_removed = True
            self.client.remove(work.ids[-1])
        else:
            self.entitle(work)

    def renumber(self):
        """Removed works stay where they are: any new picture in their place may be their rescan."""
        moved = self.live_works()
        if len(self.works) < 6 and self.chance.random() < 0.5:
            self.works.append(new := Document(len(self.works) + 1, has_cover=self.has_covers))
            moved.append(new)
        self.chance.shuffle(moved)
        self.works = [work if work.is_removed else moved.pop() for work in self.works]

    def rescan(self):
        for work in self.chance.sample([work for work in self.works if work.ids], self.chance.randint(1, 3)):
            work.scans += 1

    def rot(self):
        work = self.chance.choice(self.live_works())
        self.story.append(f"rot {work.picture}")
        file = Path(self.file_of(work))
        then = file.stat()
        content = bytearray(file.read_bytes())
        for _ in range(6):
            content[len(content) - 2 * self.chance.randrange(20_000, 80_000)] ^= 128
        file.write_bytes(content)
        os.utime(file, ns=(then.st_atime_ns, then.st_mtime_ns))
        before = self.listings()
        self.peer.run(*self.arguments, "--replace", check=False)
        assert self.listings() == before, str(self.story)
        self.lay_out()

    def lend(self):
        """A copy or a link is published without a thumbnail, and removed again. That is nothing to the original."""
        work = self.chance.choice(self.live_works())
        make = self.chance.choice([shutil.copy, os.link, os.symlink])
        self.story.append(f"{make.__name__} {work.picture}")
        before = self.listings(), has_thumbnail(self.peer, work.ids[-1])
        lent = Path(f"album-{len(self.story)}/lent-{len(self.story)}.tif")
        lent.parent.mkdir()
        make(Path(self.file_of(work)).absolute(), lent)
        arguments = self.chance.choice([lent, lent.parent]), "--no-thumbnails", "--title", "Lent"
        if arguments[0] != lent and work.ids[-1] in self.lent:
            settle(self.peer, {str(lent): YES}, *arguments)
        else:
            self.peer.run("publish", *arguments)
        self.lent.add(work.ids[-1])
        self.peer.run("remove", "--name", lent.name)
        assert (self.listings(), has_thumbnail(self.peer, work.ids[-1])) == before, str(self.story)

    def try_to_sync(self):
        done = self.peer.run(*self.arguments, "--replace", "--json", check=False)
        failed = [file for file in json.loads(done.stdout)["files"] if file["status"] == "failed"]
        assert done.returncode == bool(failed), done.stderr
        assert all(file["file"] in done.stderr for file in failed)
        return failed

    def learn_ids(self):
        for work in self.works:
            planned = self.peer.ask("publish", self.file_of(work), "--dry-run", "--force")["files"][0]
            work.ids.append(planned.get("page_ids", [planned["id"]])[-1])

    def check_that_nothing_is_wrong_or_lost(self):
        listings = self.listings()
        for work in self.works:
            titles = {listing["title"] for listing in listings if listing["id"] in work.ids}
            if work.is_removed:
                assert not titles, str(self.story)
            else:
                assert titles - {""} == {work.title} - {""}, str(self.story)

    def put_right(self):
        """As the refusals advise: each file gets its texts, and the images that were kept are removed."""
        for work in self.works:
            if work.is_removed:
                self.peer.run("remove", self.file_of(work), check=False)
            else:
                thumbnail = "--no-thumbnails" if work.is_withdrawn else "--force"
                self.peer.run(
                    "publish", self.file_of(work), "--name", self.name_of(work), "--title", work.title, thumbnail
                )
        listed = {listing["id"] for listing in self.listings()}
        for work in self.works:
            for image_id in listed & set(work.ids) - {work.ids[-1]}:
                self.client.remove(image_id)

    def sync(self, may_refuse):
        failed = self.try_to_sync()
        self.learn_ids()
        self.check_that_nothing_is_wrong_or_lost()
        if failed:
            assert may_refuse, str((failed, self.story))
            self.story.append("refused")
            assert self.try_to_sync(), str(self.story)
            self.check_that_nothing_is_wrong_or_lost()
            self.put_right()
            assert not self.try_to_sync(), str(self.story)
        listings = self.listings()
        wanted = [(self.name_of(work), work.title) for work in self.live_works() for _ in work.pages()]
        assert sorted((listing["name"], listing["title"]) for listing in listings) == wanted, str(self.story)
        for work in self.live_works():
            assert (self.name_of(work), work.ids[-1]) in [(one["name"], one["id"]) for one in listings], str(self.story)
            assert not (work.is_withdrawn and has_thumbnail(self.peer, work.ids[-1])), str(self.story)
            if not work.title:
                self.entitle(work)

    def step(self):
        self.change_a_work()
        changes = self.chance.choice([[self.renumber], [self.rescan], *[[self.renumber, self.rescan]] * 2])
        for change in changes:
            change()
        self.lay_out()
        mishap = self.chance.choice(["none", "none", "broken off", "plain sync", "lost cache"])
        self.story.append(mishap)
        if mishap == "broken off":
            self.sync_in_part()
        elif mishap == "plain sync":
            self.peer.run(*self.arguments, check=False)
        elif mishap == "lost cache":
            shutil.rmtree("cache")
        # A new document may take the place of one with the same cover.
        is_unclear = len(changes) > 1 or (self.has_covers and not all(work.ids for work in self.works))
        self.sync(may_refuse=is_unclear or mishap in ("broken off", "lost cache"))
        if self.chance.random() < 0.3:
            self.rot()


@pytest.mark.parametrize("has_covers", [False, True], ids=["pictures", "documents"])
@pytest.mark.parametrize("seed", SEEDS)
def test_muddled_changes_end_as_meant_or_in_a_refusal(peer, client, scan, seed, has_covers):
    muddle = Muddle(peer, client, scan, seed, has_covers)
    for _ in range(4):
        muddle.step()


@pytest.mark.parametrize("seed", SEEDS)
def test_copies_and_links_change_nothing_for_their_originals(peer, client, scan, seed):
    muddle = Muddle(peer, client, scan, seed, has_covers=False)
    for _ in range(4):
        muddle.lend()
        muddle.step()
