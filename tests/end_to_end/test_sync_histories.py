"""Random histories of a collection, each checked against what its owner did.

MOSAIC_HISTORIES=FIRST:END runs other seeds.
"""

import json
import os
import random
import shutil
from dataclasses import dataclass, field
from itertools import count
from pathlib import Path

import pytest
from PIL import ImageEnhance
from proxy import proxying
from system.pictures import picture
from test_remote_pictures import site  # noqa: F401
from test_syncs import client, peer, scan  # noqa: F401

from local_network import mosaic

# ruff: noqa: F811
SEEDS = range(*map(int, os.environ.get("MOSAIC_HISTORIES", "0:4").split(":")))
SEEDS_FOR_A_NETWORK = 4
STEPS = 24
MIRRORING = ("--replace", "--delete", "--force")
USUAL = {
    "add": 1,
    "rename": 3,
    "rescan": 2,
    "take_away": 3,
    "bring_back": 4,
    "edit": 2,
    "withdraw": 1,
    "remove": 0.5,
    "settle": 6,
}
# How often each step is taken.
KINDS = {
    "folder": USUAL,
    "names used again": USUAL | {"swap": 1},
    "syncs in part": USUAL | {"sync_in_part": 2},
    "syncs that break off": USUAL | {"break_off": 5},
    "copied folder": USUAL | {"copy_folder": 3},
    "manifest": USUAL,
    "urls": USUAL,
}


class InDoubt(Exception):
    """A sync has asked the user, which ends the history."""


@dataclass
class Work:
    number: int
    scan: int = 0
    name: str = ""
    title: str = ""
    is_withdrawn: bool = False
    is_removed: bool = False
    names: list = field(default_factory=list)
    id_of_scan: dict = field(default_factory=dict)


class History:
    def __init__(self, peer, client, site, kind, seed):
        self.peer, self.client, self.site, self.kind, self.seed = peer, client, site, kind, seed
        self.chance = random.Random(f"{kind} {seed}")
        self.folder, self.copy = Path(f"www/{seed}"), Path(f"copies/{seed}")
        self.works, self.names, self.story = [], [], [f"seed {seed}"]
        self.edits = count()
        self.full_checks = 0

    def run(self):
        for _ in range(3):
            self.add()
        self.sync()
        for work in self.works[:2]:
            self.entitle(work)
        for step in self.chance.choices(list(KINDS[self.kind]), KINDS[self.kind].values(), k=STEPS):
            self.story.append(step)
            try:
                getattr(self, step)()
            except InDoubt:
                return
            self.story[-1] += f" -> {[(work.name, work.scan, work.title) for work in self.works]}"

    def expect(self, condition, wrong):
        assert condition, "\n".join([*self.story, wrong])

    def present(self):
        return [work for work in self.works if work.name]

    def free_name(self, known, chance_of_known=0.5):
        free = [name for name in known if all(work.name != name for work in self.works)]
        if free and self.chance.random() < chance_of_known:
            return self.chance.choice(free)
        self.names.append(f"{self.seed}-{len(self.names)}.jpg")
        return self.names[-1]

    def new_name(self, work):
        return self.free_name(self.names if self.kind == "names used again" else work.names)

    def put(self, work, name):
        work.name = name
        work.names.append(name)
        image = picture(self.seed * 100 + work.number)
        image = image.crop((work.scan, work.scan, image.width - work.scan, image.height - work.scan))
        self.folder.mkdir(parents=True, exist_ok=True)
        ImageEnhance.Brightness(image).enhance(1 + work.scan / 100).save(self.folder / name)
        if work.scan not in work.id_of_scan:
            (file,) = self.peer.ask("publish", self.folder / name, "--dry-run", "--force", "--name", "probe")["files"]
            work.id_of_scan[work.scan] = file["id"]

    def listings_of(self, work):
        return [listing for listing in self.client.listings() if listing.id in work.id_of_scan.values()]

    def add(self):
        work = Work(len(self.works))
        self.works.append(work)
        self.put(work, self.new_name(work))

    def rename(self):
        work = self.chance.choice(self.present())
        (self.folder / work.name).unlink()
        self.put(work, self.new_name(work))

    def swap(self):
        works = self.chance.sample(self.present(), min(2, len(self.present())))
        for work, name in zip(works, [work.name for work in reversed(works)], strict=True):
            self.put(work, name)

    def rescan(self):
        work = self.chance.choice(self.present())
        work.scan += 1
        self.put(work, work.name)

    def take_away(self):
        if len(self.present()) > 1:
            work = self.chance.choice(self.present())
            (self.folder / work.name).unlink()
            work.name = ""

    def bring_back(self):
        if away := [work for work in self.works if not work.name]:
            work = self.chance.choice(away)
            self.put(work, self.free_name(work.names[-1:], 0.7))

    def entitle(self, work, is_cleared=False):
        title = "" if is_cleared else f"work {work.number}, edit {next(self.edits)}"
        for listing in self.listings_of(work):
            self.client.edit(listing.id, name=listing.name, title=title)
            work.title = title

    def edit(self):
        self.entitle(self.chance.choice(self.works), self.chance.random() < 0.2)

    def withdraw(self):
        work = self.chance.choice(self.works)
        for listing in self.listings_of(work):
            self.client.edit(listing.id, name=listing.name, thumbnail=False)
            self.story[-1] += f" {listing.name}"
            work.is_withdrawn = True

    def remove(self):
        work, is_by_name = self.chance.choice(self.works), self.chance.random() < 0.5
        for listing in self.listings_of(work):
            self.peer.run("remove", listing.id, "--keep-out", *(["--under", listing.name] if is_by_name else []))
            self.story[-1] += f" {listing.name}"
            work.is_removed = True

    def address_of(self, work):
        return f"{self.site.url}/{self.seed}/{work.name}" if self.kind == "urls" else work.name

    def source(self):
        if self.kind not in ("manifest", "urls"):
            return [self.folder]
        manifest = Path(f"{self.seed}.csv")
        manifest.write_text("file,rights\n" + "".join(f"{self.address_of(work)},CC0\n" for work in self.present()))
        return ["--manifest", manifest, *([self.folder] if self.kind == "manifest" else [])]

    def sync(self, source=None, options=MIRRORING):
        def outcome(*more):
            done = self.peer.run("publish", *(source or self.source()), "--json", *options, *more, check=False)
            report = json.loads(done.stdout)
            files = [
                (one["file"], one["status"].replace("planned", "published"), one.get("moved_from"))
                for one in report["files"]
            ]
            gone = report.get("gone", [])
            doubts = [one["message"] for one in report["files"] + gone if "advice" in one]
            self.expect(done.returncode == 0 or doubts, f"it failed without advice: {done}")
            return done.returncode, files, [one["name"] for one in gone], doubts

        planned, done = outcome("--dry-run"), outcome()
        self.story.append(f"  sync {source or ''} {options}: {done}")
        self.expect(planned == done, f"the dry run had {planned}")
        self.check_nothing_is_back()
        if done[0] != 0:
            raise InDoubt

    def settle(self):
        self.sync()
        if not self.copy.exists():
            self.check_all()

    def sync_in_part(self):
        self.sync(options=self.chance.choice([(), ("--replace",), ("--delete", "--force")]))

    def break_off(self):
        writes_left = count(self.chance.randrange(5), -1)

        def answer(request):
            if not request.is_write() or next(writes_left) > 0:
                return request.send_to(self.peer)
            # The peer's own refusal stops the command at once.
            request.headers["Authorization"] = "Bearer wrong"
            return request.send_to(self.peer)

        with proxying(answer) as url:
            mosaic("publish", self.folder, *MIRRORING, "--jobs", 1, "--peer", url, token=self.peer.token, check=False)
        self.check_nothing_is_back()

    def copy_folder(self):
        shutil.rmtree(self.copy, ignore_errors=True)
        shutil.copytree(self.folder, self.copy)
        for folder in self.chance.sample([self.folder, self.copy], 2) * 2:
            self.sync([folder])
        self.check_all()

    def check_nothing_is_back(self):
        for work in self.works:
            for listing in self.listings_of(work):
                self.expect(not work.is_removed, f"removed, and back: {listing}")
                self.expect(
                    not work.is_withdrawn or self.client.thumbnail(listing) is None, f"withdrawn, and back: {listing}"
                )
                self.expect(listing.title.split(",")[0] in ("", f"work {work.number}"), f"another's title: {listing}")

    def check_all(self):
        for work in self.works:
            is_wanted = work.name and not work.is_removed
            wanted = [(self.address_of(work), work.id_of_scan[work.scan], work.title)] if is_wanted else []
            listed = [(listing.name, listing.id, listing.title) for listing in self.listings_of(work)]
            self.expect(listed == wanted, f"{listed} should be {wanted}")
        self.full_checks += 1


@pytest.mark.parametrize("first", SEEDS[::SEEDS_FOR_A_NETWORK])
@pytest.mark.parametrize("kind", KINDS)
def test_the_listings_follow_what_the_owner_did(peer, client, site, kind, first):
    histories = [History(peer, client, site, kind, first + number) for number in range(SEEDS_FOR_A_NETWORK)]
    for history in histories:
        history.run()
    assert any(history.full_checks for history in histories)
