"""Two folders have one picture. One's sync runs whole, in turn before each request that the other's makes about it."""

import itertools
import json
import shutil
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pytest
from proxy import proxying
from test_syncs import client, peer  # noqa: F401

from local_network import mosaic

# ruff: noqa: F811


@dataclass
class Folders:
    peer: object
    client: object
    f: Path
    g: Path
    name: str
    image: str

    def titles(self):
        return [listing.title for listing in self.client.listings(name=self.name)]

    def publish_with_title(self):
        self.peer.run("publish", self.f)
        self.client.edit(self.image, name=self.name, title="One")

    def delete(self, folder):
        (folder / self.name).unlink()
        self.peer.run("publish", folder, "--delete")

    def race(self, slow, quick, turn):
        """Returns whether `slow` has made so many requests. Only a --delete may give way."""
        turns, results = itertools.count(), []

        def run(command, url):
            done = mosaic(
                "publish", *command, "--jobs", "1", "--json", "--peer", url, token=self.peer.token, check=False
            )
            results.append((command, done))

        def answer(request):
            is_about_it = self.image in request.target or (
                request.method == "PUT" and self.image in request.body.decode()
            )
            if is_about_it and next(turns) == turn:
                run(quick, self.peer.url)
            return request.send_to(self.peer)

        with proxying(answer) as url:
            run(slow, url)
        for command, done in results:
            assert done.returncode == 0 or ("--delete" in command and "changed meanwhile" in done.stdout + done.stderr)
            assert "skipped" not in [file["status"] for file in json.loads(done.stdout)["files"]], turn
        return len(results) == 2


@pytest.fixture
def turns(peer, client, new_descriptors, tmp_path, monkeypatch):
    """Yields numbers, each with new folders. Another file in each keeps --delete from doubting."""

    monkeypatch.chdir(tmp_path)

    def each():
        for turn in itertools.count():
            f, g, name = Path(f"f{turn}"), Path(f"g{turn}"), f"{turn}.npy"
            for folder in (f, g):
                folder.mkdir()
                np.save(folder / f"{folder}.npy", new_descriptors())
            np.save(f / name, new_descriptors())
            shutil.copy(f / name, g)
            yield turn, Folders(peer, client, f, g, name, peer.ask("publish", f / name, "--dry-run")["files"][0]["id"])

    return each()


@pytest.mark.parametrize("deleter", ["slow", "quick"])
@pytest.mark.parametrize("listing", ["new", "deleted", "replaced"])
def test_two_syncs_that_list_one_picture_both_claim_it(peer, turns, new_descriptors, listing, deleter):
    for turn, two in turns:
        options = ["--force"] if listing == "replaced" else []
        if listing != "new":
            two.publish_with_title()
            if listing == "deleted":
                two.delete(two.f)
            else:
                np.save(two.f / two.name, new_descriptors())
                successor = peer.ask("publish", two.f / two.name, "--replace")["files"][0]["id"]
                peer.run("remove", successor)
            shutil.copy(two.g / two.name, two.f)
        if not two.race([two.f, *options], [two.g, *options], turn):
            break
        first, second = (two.f, two.g) if deleter == "slow" else (two.g, two.f)
        two.delete(first)
        assert two.titles() == ["One" if listing == "deleted" else ""], turn
        two.delete(second)
        assert two.titles() == [], turn
    assert turn >= 3


@pytest.mark.parametrize("slow", ["ending", "joining"])
@pytest.mark.parametrize("ending", ["deletion", "move"])
def test_a_folder_that_joins_a_listing_as_it_ends_has_it(peer, turns, ending, slow):
    for turn, two in turns:
        two.publish_with_title()
        if ending == "deletion":
            (two.f / two.name).unlink()
        else:
            (two.f / two.name).rename(two.f / f"moved{turn}.npy")
        commands = [two.f, *(["--delete"] if ending == "deletion" else [])], [two.g]
        if not two.race(*(commands if slow == "ending" else reversed(commands)), turn):
            break
        assert two.titles() == ["One"], turn
        peer.run("publish", two.f, "--delete")
        assert two.titles() == ["One"], turn
        two.delete(two.g)
        assert two.titles() == [], turn
    assert turn >= 3
