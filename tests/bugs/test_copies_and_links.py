"""A copy or a link is no move, and a file that has moved is still known."""

import os
import shutil
from pathlib import Path

import pytest

from .marks import require
from .pictures import detailed, picture, rescan, save
from .test_histories_of_files import listed, sync


def rot(peer, file):
    """Flips a bit that changes the picture and that the decoder cannot see. Returns the sound picture's id."""
    whole = file.read_bytes()
    sound = peer.search(whole).ids[0]
    for place in range(len(whole) // 3, len(whole)):
        rotten = whole[:place] + bytes([whole[place] ^ 4]) + whole[place + 1 :]
        answer = peer.search(rotten)
        if answer.status == 200 and answer.body["results"][0]["match"] != "identical":
            file.write_bytes(rotten)
            return sound
    return require(False, "all damage was seen")


@pytest.mark.parametrize("has_copy", [True, False], ids=["bug", "control"])
def test_a_withdrawn_thumbnail_stays_away_although_a_copy_of_the_folder_was_synced(site, has_copy):
    peer, *_ = site.found(3)
    save("scans/1.jpg", picture(1))
    sync(peer, "scans", "--no-thumbnails", "--title", "Wave")
    if has_copy:
        shutil.copytree("scans", "backup")
        sync(peer, "backup")
    save("scans/1.jpg", rescan(picture(1)))
    new = sync(peer, "scans", "--replace")["1.jpg"]
    assert peer.get(new, "/thumbnail").status == 404, listed(peer)


def make(kind, source, target):
    Path(target).parent.mkdir(exist_ok=True)
    {"hard": os.link, "soft": os.symlink, "copy": shutil.copy}[kind](Path(source).absolute(), target)


LINKS = pytest.mark.parametrize("kind", ["hard", "soft", "copy"], ids=["bug-hard", "bug-soft", "control"])


@LINKS
def test_a_removal_holds_although_a_link_to_the_file_was_published(site, kind):
    peer, *_ = site.found(3)
    save("members/anna.jpg", picture(1))
    Path("rows.csv").write_text('file,title\nanna.jpg,"Anna Berg, 4 Mill Lane"\n')
    sync(peer, "members", "--manifest", "rows.csv")
    make(kind, "members/anna.jpg", "album/7.jpg")
    sync(peer, "album", "--title", "A member")
    peer.must("remove", "--name", "anna.jpg")
    sync(peer, "members", "--manifest", "rows.csv")
    assert listed(peer) == [("7.jpg", "A member")]


@LINKS
def test_a_link_without_a_thumbnail_leaves_the_original_its_own(site, kind):
    peer, *_ = site.found(3)
    save("scans/a.jpg", picture(1))
    image = sync(peer, "scans")["a.jpg"]
    make(kind, "scans/a.jpg", "album/7.jpg")
    sync(peer, "album", "--no-thumbnails")
    peer.must("remove", "--name", "7.jpg")
    sync(peer, "scans")
    assert peer.get(image, "/thumbnail").status == 200


@LINKS
def test_a_rotten_file_fails_although_a_link_to_it_was_published(site, kind):
    peer, *_ = site.found(3)
    file = save("scans/a.jpg", detailed(1))
    sync(peer, "scans", "--title", "Wave")
    make(kind, file, "album/7.jpg")
    sync(peer, "album")
    sound = rot(peer, file)
    done = peer.run("publish", "scans", "--replace")
    assert (done.returncode, [one["id"] for one in peer.catalogue(name="a.jpg")]) == (1, [sound])


@LINKS
def test_a_new_photograph_takes_the_texts_although_a_link_to_the_file_was_published(site, kind):
    peer, *_ = site.found(3)
    save("scans/a.jpg", picture(1))
    sync(peer, "scans", "--title", "Wave")
    make(kind, "scans/a.jpg", "album/7.jpg")
    sync(peer, "album", "--title", "Album")
    save("scans/a.jpg", picture(2))
    sync(peer, "scans", "--replace")
    assert ("a.jpg", "Wave") in listed(peer)


@pytest.mark.parametrize("change", ["chmod", "upgrade", "saved anew", "nothing"])
def test_a_removal_holds_although_a_copy_was_published_alone(site, change):
    peer, *_ = site.found(3)
    file = save("club/anna.jpg", picture(1))
    Path("rows.csv").write_text('file,title\nanna.jpg,"Anna Berg, 4 Mill Lane"\n')
    sync(peer, "club", "--manifest", "rows.csv")
    if change == "chmod":
        file.chmod(0o664)
    if change == "upgrade":
        (log,) = Path.home().glob(".cache/mosaic/published-files-*")
        log.rename(log.with_name("published-files-2"))
    if change == "saved anew":
        shutil.copy(file.rename("club/7.jpg"), file)
    else:
        shutil.copy(file, "club/7.jpg")
    sync(peer, "club/7.jpg", "--title", "A member")
    peer.must("remove", "--name", "anna.jpg")
    sync(peer, "club", "--manifest", "rows.csv")
    assert listed(peer) == [("7.jpg", "A member")]


@pytest.mark.parametrize("slip", ["prefix", "parent", "none"], ids=["bug-prefix", "bug-parent", "control"])
def test_a_file_may_be_renamed_after_another_name_of_it_was_removed(site, slip):
    peer, *_ = site.found(3)
    save("all/scans/box/1.jpg", picture(1))
    sync(peer, "all/scans", "--title", "Wave")
    if slip != "none":
        (name,) = sync(peer, *{"prefix": ["all/scans", "--name-prefix", "test/"], "parent": ["all"]}[slip])
        peer.must("remove", "--name", name)
    sync(peer, "all/scans")
    require(listed(peer) == [("box/1.jpg", "Wave")], "the slip was not undone")
    Path("all/scans/box").rename("all/scans/case")
    peer.must("publish", "all/scans")
    peer.must("remove", "--name", "box/1.jpg")
    peer.must("publish", "all/scans")
    assert listed(peer) == [("case/1.jpg", "Wave")]


@pytest.mark.parametrize("slip", [True, False], ids=["bug", "control"])
def test_a_removal_by_name_follows_a_file_that_has_a_second_name(site, slip):
    peer, *_ = site.found(3)
    save("club/members/anna.jpg", picture(1))
    Path("rows.csv").write_text('file,title\nanna.jpg,"Anna Berg, 4 Mill Lane"\n')
    sync(peer, "club", "--manifest", "rows.csv")
    Path("album").mkdir(), (os.link if slip else shutil.copy)("club/members/anna.jpg", "album/7.jpg")
    sync(peer, "club", "--manifest", "rows.csv")
    sync(peer, "album", "--title", "A member")
    peer.must("remove", "--name", "members/anna.jpg")
    Path("club/members").rename("club/members-2026")
    sync(peer, "club", "--manifest", "rows.csv")
    assert listed(peer) == [("7.jpg", "A member")]


@pytest.mark.parametrize("how", ["renamed", "copied", "none"], ids=["bug-renamed", "bug-copied", "control"])
def test_a_rotten_file_fails_although_its_folder_has_moved(site, how):
    peer, *_ = site.found(3)
    file = save("scans/a.jpg", detailed(1))
    sync(peer, "scans", "--name-prefix", "ours/")
    sound = rot(peer, file)
    if how != "none":
        (os.rename if how == "renamed" else shutil.copytree)("scans", "moved")
    done = peer.run("publish", "scans" if how == "none" else "moved", "--name-prefix", "ours/", "--replace")
    assert (done.returncode, [one["id"] for one in peer.catalogue() if one["name"] == "ours/a.jpg"]) == (1, [sound])
