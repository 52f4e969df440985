"""What the tests of syncs share."""

import os
import shutil
from pathlib import Path

import pytest

from .marks import require
from .pictures import save


@pytest.fixture(autouse=True, params=["cache", "no cache"])
def cache(request, site, monkeypatch):
    """The cache only saves time, so every test of a module that imports this also runs without one."""
    if request.param == "no cache":
        monkeypatch.setenv("XDG_CACHE_HOME", os.devnull)


def listed(peer):
    return sorted((listing["name"], listing["title"]) for listing in peer.catalogue())


def sync(peer, *arguments):
    return {file["name"]: file["id"] for file in peer.ask("publish", *arguments)["files"] if "name" in file}


def lay_out(*pictures):
    shutil.rmtree("scans", ignore_errors=True)
    for place, image in enumerate(pictures, 1):
        save(f"scans/{place}.jpg", image)


def publish_with_titles(peer, *pictures):
    lay_out(*pictures)
    ids = [file["id"] for file in peer.ask("publish", "scans")["files"]]
    for place, image_id in enumerate(ids, 1):
        require(peer.edit(image_id, name=f"{place}.jpg", title=f"Picture {place}").status == 200, "the edit failed")
    return ids


def make(kind, source, target):
    Path(target).parent.mkdir(exist_ok=True)
    {"hard": os.link, "soft": os.symlink, "copy": shutil.copy}[kind](Path(source).absolute(), target)


LINKS = pytest.mark.parametrize("kind", ["hard", "soft", "copy"], ids=["bug-hard", "bug-soft", "control"])
