"""Plays the stories of tests/app/sync with the real commands, which read only the holdings that they need.

It takes every fourth, or all with MOSAIC_ALL_STORIES=1. stories_test.cpp has the language.
"""

import os
import re
import shlex
import zlib
from pathlib import Path

import pytest

from local_network import REPOSITORY

from .pictures import encoded, picture, rescan, save

PICTURE = re.compile(r"(^|(?<=scan=)|(?<=page=)|(?<=replaces=))[A-Z]\+*$")


def unescaped(word):
    return os.fsdecode(re.sub(rb"\\n|\\x(..)", lambda found: bytes([int(found[1] or "a", 16)]), word.encode()))


def stories():
    for file in sorted((REPOSITORY / "tests/app/sync/stories").iterdir()):
        for story in file.read_text().split("\n== ")[1:]:
            name, *lines = story.splitlines()
            steps = [line.replace("\\", "\0") for line in lines if line and not line.startswith("#")]
            number = zlib.crc32(name.encode())
            if number % 4 == 0 or os.environ.get("MOSAIC_ALL_STORIES"):
                words = [[unescaped(word.replace("\0", "\\")) for word in shlex.split(step)] for step in steps]
                yield pytest.param(words, number // 4 % 2 == 0, id=name)


def drawn(name):
    return rescan(drawn(name[:-1])) if name.endswith("+") else picture(ord(name), (400, 300))


class Player:
    def __init__(self, peer):
        self.peer, self.ids = peer, {}

    def id_of(self, name):
        if name not in self.ids:
            file = save(Path.home() / "picture.png", drawn(name))
            self.ids[name] = self.peer.ask("publish", file, "--dry-run", "--force")["files"][0]["id"]
        return self.ids[name]

    def with_ids(self, word):
        return PICTURE.sub(lambda found: self.id_of(found[0]), word)

    def save(self, file, *pages):
        save(file, *map(drawn, pages), format="TIFF" if pages[1:] else "PNG")
        for page in pages:
            self.id_of(page)

    def write(self, file, text):
        Path(file).parent.mkdir(parents=True, exist_ok=True)
        Path(file).write_bytes(os.fsencode(text))

    def move(self, file, target):
        Path(target).parent.mkdir(parents=True, exist_ok=True)
        Path(file).rename(target)

    def delete(self, file):
        Path(file).unlink()

    def put(self, page, name, *changes):
        self.id_of(page)
        self.peer.save(encoded(drawn(page), "PNG"), name=name, **dict(self.with_ids(c).split("=", 1) for c in changes))

    def run(self, *words):
        command, outcome = (words[: words.index("=>")], words[words.index("=>") :]) if "=>" in words else (words, ())
        befores = ("", *command)
        done = self.peer.run(
            *(w if b == "--title" else self.with_ids(w) for b, w in zip(befores, command, strict=False))
        )
        self.said = done.stdout + done.stderr
        assert (done.returncode != 0) == ("fails" in outcome or "refused" in outcome)

    def publish(self, *words):
        self.run("publish", *words)

    def remove(self, *words):
        self.run("remove", *words)

    def paste(self, *words):
        end = words.index("&&") if "&&" in words else len(words)
        self.run(*words[1:end])
        if words[end:]:
            self.paste(*words[end + 1 :])

    def says(self, text):
        assert text in self.said

    def listed(self, *listings):
        names = {image: name for name, image in self.ids.items()}

        def line(one):
            star = "*" * (self.peer.get(one["id"], "/thumbnail").status == 404)
            return "|".join([one["name"], names[one["id"]] + star, one["title"], one["url"], one["rights"]]).rstrip("|")

        assert sorted(map(line, self.peer.catalogue())) == sorted(listings)


@pytest.mark.parametrize(("steps", "has_cache"), list(stories()))
def test_a_story_ends_as_told(site, monkeypatch, steps, has_cache):
    if not has_cache:
        monkeypatch.setenv("XDG_CACHE_HOME", os.devnull)
    player = Player(site.found(3)[0])
    for verb, *words in steps:
        getattr(player, verb)(*words)
