"""Removing a folder takes what was published from its files, and no more. In doubt, it fails and says so."""

import shutil
from pathlib import Path

import pytest
from end_to_end.advice import follow, in_doubt
from end_to_end.proxy import BUSY, proxying

from .marks import require
from .peers import command
from .pictures import picture, rescan, save
from .syncs import (
    cache,  # noqa: F401
    listed,
    sync,
)


@pytest.mark.parametrize("is_rescanned", [True, False], ids=["bug", "control"])
def test_removing_a_folder_takes_the_earlier_scan_of_a_renamed_file(site, is_rescanned):
    peer, *_ = site.found(3)
    save("scans/a.jpg", picture(1))
    sync(peer, "scans")
    Path("scans/a.jpg").rename("scans/b.jpg")
    sync(peer, "scans", "--replace")
    if is_rescanned:
        save("scans/b.jpg", rescan(picture(1)))
    sync(peer, "scans", "--replace")
    peer.must("remove", "scans")
    assert listed(peer) == []


def test_removing_a_folder_removes_what_was_published_from_its_bins(site):
    peer, other, *_ = site.found(4)
    save("share/1.jpg", picture(1))
    preview = "@eaDir/1.jpg/SYNOPHOTO_THUMB_XL.jpg"
    peer.must("publish", save(f"share/{preview}", rescan(picture(1))), "--name", preview)
    save("share/#recycle/moved.jpg", picture(2))
    Path("share/#recycle/broken.jpg").write_text("no picture")
    peer.must("publish", "share", save("elsewhere/moved.jpg", picture(2)))
    peer.must("remove", "share")
    assert [listing["name"] for listing in other.catalogue()] == ["moved.jpg"]


def synced(site, *options):
    peer, *_ = site.found(3)
    save("scans/a.jpg", picture(1))
    save("scans/b.jpg", picture(2))
    peer.must("publish", "scans", *options)
    return peer


def left_after_refusal(peer, name, folder="scans"):
    """It follows the advice."""
    (failed,) = in_doubt(peer, folder, command="remove").values()
    assert f'stays as "{name}"' in failed["message"]
    follow(peer, failed)
    return sorted(listing["name"] for listing in peer.catalogue())


def retouch():
    save("scans/b.jpg", rescan(picture(2)))


def overwrite():
    shutil.copy("scans/a.jpg", "scans/b.jpg")


def renumber():
    shutil.move("scans/b.jpg", "scans/a.jpg")


@pytest.mark.parametrize(("change", "name"), [(retouch, "x/b.jpg"), (overwrite, "x/b.jpg"), (renumber, "x/a.jpg")])
def test_a_file_has_changed_since_the_last_sync(site, change, name):
    peer = synced(site, "--name-prefix", "x/")
    change()
    assert left_after_refusal(peer, name) == []


def test_a_removal_that_was_cut_off_is_finished_by_repeating_it(site):
    peer = synced(site)
    retouch()
    peer.must("publish", "scans")
    with proxying(lambda request: BUSY if request.target.startswith("/v1/listings") else request.send_to(peer)) as url:
        command("remove", "scans", "--patience", 1, "--peer", url)
    require(len(peer.catalogue(name="b.jpg")) == 1, "only the earlier scan is left")
    peer.run("remove", "scans")
    assert peer.catalogue() == []


def test_a_changed_file_that_is_given_alone_takes_nothing(site):
    peer = synced(site)
    retouch()
    assert peer.run("remove", "scans/b.jpg").returncode == 1
    assert len(peer.catalogue()) == 2


@pytest.mark.parametrize("name", ['-a "b" $HOME\'s *.jpg', "two\nlines.jpg"], ids=["quotes", "line break"])
def test_the_advice_can_be_pasted_into_a_shell(site, name):
    peer, *_ = site.found(3)
    for file in ("archive/kept.jpg", f"scans/{name}"):
        peer.must("publish", save(file, picture(2)))
    save(f"scans/{name}", rescan(picture(2)))
    assert left_after_refusal(peer, name) == ["kept.jpg"]
