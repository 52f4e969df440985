"""Removing a folder takes what was published from its files, and no more. In doubt, it fails and says so."""

import re
import shlex
import shutil
import subprocess
from pathlib import Path

import pytest
from end_to_end.proxy import BUSY, proxying

from local_network import PROGRAM

from .marks import require
from .peers import command
from .pictures import picture, rescan, save


def synced(site, *options):
    peer, *_ = site.found(3)
    save("scans/a.jpg", picture(1))
    save("scans/b.jpg", picture(2))
    peer.must("publish", "scans", *options)
    return peer


def left_after_removal(peer, folder="scans"):
    peer.must("remove", folder)
    return sorted(listing["name"] for listing in peer.catalogue())


def paste(peer, words):
    subprocess.run(["bash", "-c", f"{shlex.quote(str(PROGRAM))} {words} --peer {peer.url}"], check=True)


def left_after_refusal(peer, name, folder="scans"):
    """It follows the advice."""
    done = peer.run("remove", folder)
    named = re.search(f'stays as "{re.escape(name)}".*run `mosaic (remove .*)`', done.stderr)
    assert done.returncode == 1 and named
    paste(peer, named[1])
    return sorted(listing["name"] for listing in peer.catalogue())


def retouch():
    save("scans/b.jpg", rescan(picture(2)))


def overwrite():
    shutil.copy("scans/a.jpg", "scans/b.jpg")


def renumber():
    shutil.move("scans/b.jpg", "scans/a.jpg")


def swap():
    for old, new in ("ac", "ba", "cb"):
        shutil.move(f"scans/{old}.jpg", f"scans/{new}.jpg")


@pytest.mark.parametrize(("change", "name"), [(retouch, "x/b.jpg"), (overwrite, "x/b.jpg"), (renumber, "x/a.jpg")])
def test_a_file_has_changed_since_the_last_sync(site, change, name):
    peer = synced(site, "--name-prefix", "x/")
    change()
    assert left_after_refusal(peer, name) == []


def test_two_files_have_swapped_names_since_the_last_sync(site):
    peer = synced(site, "--name-prefix", "x/")
    swap()
    assert left_after_removal(peer) == []


def test_a_file_has_changed_and_its_folder_has_moved(site):
    peer = synced(site)
    retouch()
    Path("scans").rename("done")
    assert left_after_refusal(peer, "b.jpg", "done") == []


def test_a_bad_rescan_was_removed_alone(site):
    peer = synced(site, "--name-prefix", "x/")
    retouch()
    peer.must("publish", "scans", "--name-prefix", "x/")
    peer.must("remove", "scans/b.jpg")
    assert left_after_removal(peer) == []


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


def test_a_changed_file_spares_a_copy_from_elsewhere(site):
    peer, *_ = site.found(3)
    for file in ("archive/kept.jpg", "scans/b.jpg"):
        peer.must("publish", save(file, picture(2)))
    retouch()
    assert peer.run("remove", "scans").returncode == 1
    assert sorted(listing["name"] for listing in peer.catalogue()) == ["b.jpg", "kept.jpg"]
    assert left_after_refusal(peer, "b.jpg") == ["kept.jpg"]


@pytest.mark.parametrize("name", ['-a "b" $HOME\'s *.jpg', "two\nlines.jpg"], ids=["quotes", "line break"])
def test_the_advice_can_be_pasted_into_a_shell(site, name):
    peer, *_ = site.found(3)
    for file in ("archive/kept.jpg", f"scans/{name}"):
        peer.must("publish", save(file, picture(2)))
    save(f"scans/{name}", rescan(picture(2)))
    assert left_after_refusal(peer, name.replace("\n", "\\n")) == ["kept.jpg"]


def test_no_command_is_advised_where_each_would_take_a_sound_picture(site):
    peer, *_ = site.found(3)
    for file, seed in (("archive/kept.jpg", 2), ("archive/b.jpg", 3), ("scans/b.jpg", 2)):
        peer.must("publish", save(file, picture(seed)))
    retouch()
    done = peer.run("remove", "scans")
    assert done.returncode == 1 and "on the web page" in done.stderr and "mosaic remove" not in done.stderr


def test_the_advice_spares_a_namesake_from_another_folder(site):
    peer = synced(site)
    save("archive/b.jpg", picture(3))
    peer.must("publish", "archive")
    retouch()
    assert left_after_refusal(peer, "b.jpg") == ["b.jpg"]


def test_a_changed_file_spares_what_has_been_published_from_another_path_since(site):
    peer = synced(site)
    Path("archive").mkdir()
    shutil.move("scans/b.jpg", "archive/b.jpg")
    peer.must("publish", "archive")
    overwrite()
    assert left_after_removal(peer) == ["b.jpg"]


def test_a_path_that_served_for_many_works_takes_only_the_last(site):
    peer, *_ = site.found(3)
    for seed in (1, 2, 3):
        peer.must("publish", save("scans/latest.jpg", picture(seed)), "--name", f"work {seed}")
    assert left_after_removal(peer) == ["work 1", "work 2"]
