"""An ordinary change is not refused, and the advice in a refusal is safe to follow."""

import os
import shutil
from pathlib import Path

import pytest

from .marks import open_bug, require
from .pictures import detailed, picture, rescan, save
from .test_copies_and_links import rot
from .test_histories_of_files import listed, sync
from .test_lookalikes import form_with_three_entries


@pytest.mark.parametrize("has_small_copy", [True, False], ids=["bug", "control"])
def test_the_advice_of_a_refusal_spares_the_listing_of_a_file_that_has_not_changed(site, has_small_copy):
    peer, *_ = site.found(3)
    save("scans/cover.jpg", picture(1)), save("scans/wave.jpg", picture(1))
    save("scans/small.jpg", picture(1 if has_small_copy else 3).resize((400, 300)))
    old = sync(peer, "scans", "--title", "Wave")["cover.jpg"]
    save("scans/cover.jpg", picture(2))
    advice = peer.run("publish", "scans", "--replace").stderr
    if "give this one alone with --replace" in advice:
        sync(peer, "scans/cover.jpg", "--replace", "--title", "Cover", "--url", "", "--rights", "")
    if "remove it by its id" in advice:
        sync(peer, "scans/cover.jpg", "--title", "Cover")
        peer.must("remove", old)
    sync(peer, "scans", "--replace")
    assert ("wave.jpg", "Wave") in listed(peer)


@pytest.mark.parametrize(
    "count", [pytest.param(14, marks=open_bug("advice-to-remove-by-id-takes-a-twin")), 0], ids=["bug", "control"]
)
def test_a_form_may_be_corrected_in_place_beside_others_of_its_series(site, count):
    peer, *_ = site.found(3)
    for number in {*range(count), 9}:
        save(f"scans/{number:02}.png", form_with_three_entries(number))
    sync(peer, "scans", "--title", "Slip")
    save("scans/09.png", form_with_three_entries(109))
    done = peer.run("publish", "scans", "--replace")
    if done.returncode != 0:
        peer.must("publish", "scans/09.png", "--replace")
    require([one for one in listed(peer) if one[0] == "09.png"] == [("09.png", "Slip")], "the advice did not help")
    assert done.returncode == 0


@pytest.mark.parametrize("keeps_time", [True, False])
@pytest.mark.parametrize("withdrawn", [1, 0], ids=["bug", "control"])
def test_the_advice_for_a_retouched_document_keeps_a_thumbnail_withdrawn(site, withdrawn, keeps_time):
    peer, *_ = site.found(3)
    file = save("scans/a.tif", detailed(1), detailed(2))
    pages = peer.ask("publish", "scans")["files"][0]["page_ids"]
    require(peer.edit(pages[withdrawn], name="a.tif", thumbnail=False).status == 200, "the edit failed")
    first = detailed(1)
    first.paste((0, 0, 0), (200, 200, 205, 205))
    before = file.stat()
    save(file, first, detailed(2))
    if keeps_time:
        os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
    done = peer.run("publish", "scans", "--replace")
    assert done.returncode == keeps_time
    if done.returncode != 0:
        peer.must("publish", file, *done.stderr.split("give it alone with ")[1].splitlines()[0].split())
    pages = [one["id"] for one in peer.catalogue()]
    assert sorted(peer.get(page, "/thumbnail").status for page in pages) == [200, 404]


@pytest.mark.parametrize("was_synced", [True, False], ids=["bug", "control"])
def test_the_sound_file_may_be_put_back_from_a_backup(site, was_synced):
    peer, *_ = site.found(3)
    file = save("scans/a.jpg", detailed(1))
    whole = file.read_bytes()
    sync(peer, "scans")
    rot(peer, file)
    if was_synced:
        sync(peer, "scans")
    file.write_bytes(whole)
    assert peer.run("publish", "scans", "--replace").returncode == 0


@pytest.mark.parametrize("width", [2540, 2500], ids=["bug", "control"])
def test_a_scratch_of_60_kb_is_no_few_bytes(site, width):
    peer, *_ = site.found(3)
    image = detailed(1, (width, 1500)).convert("CMYK")
    save("scans/a.tif", image)
    sync(peer, "scans")
    image.paste((0, 0, 0, 255), (900, 0, 910, 1500))
    save("scans/a.tif", image)
    assert peer.run("publish", "scans", "--replace").returncode == 0


@pytest.mark.parametrize("folder", ["box/", ""], ids=["bug", "control"])
def test_a_refused_file_that_is_given_alone_gets_its_folders_name(site, folder):
    peer, *_ = site.found(3)
    save(f"scans/{folder}1.jpg", picture(1))
    sync(peer, "scans")
    peer.must("remove", "scans")
    shutil.rmtree(Path.home() / ".cache")
    save(f"scans/{folder}1.jpg", picture(2))
    require("alone" in peer.run("publish", "scans").stderr, "no refusal")
    sync(peer, f"scans/{folder}1.jpg", "--title", "New")
    sync(peer, "scans")
    assert listed(peer) == [(f"{folder}1.jpg", "New")]


def test_removing_the_file_as_advised_succeeds(site):
    peer, *_ = site.found(3)
    save("scans/1.jpg", picture(1))
    sync(peer, "scans")
    peer.must("remove", "scans")
    shutil.rmtree(Path.home() / ".cache")
    save("scans/1.jpg", rescan(picture(1)))
    require("alone" in peer.run("publish", "scans").stderr, "no refusal")
    done = peer.run("remove", "scans/1.jpg")
    sync(peer, "scans")
    assert (done.returncode, listed(peer)) == (0, [])
