"""The cache remembers that a picture has left a name, although a restore has undone its arrival at the other."""

import shutil
from pathlib import Path

from .marks import require
from .peers import start, stop, wait_until_ready
from .pictures import picture, rescan, save


def test_a_sync_after_a_restore_keeps_the_texts_of_the_backup(site):
    peer, *_ = peers = site.found(3)
    save("scans/1.jpg", picture(1))
    peer.must("publish", "scans", "--title", "The Great Wave")
    stop(peers)
    for one in peers:
        shutil.copytree(one.data, f"{one.data}.backup")
    start(peers)
    wait_until_ready(peers)

    Path("scans/1.jpg").rename("scans/2.jpg")
    save("scans/1.jpg", picture(0))
    peer.must("publish", "scans", "--replace")
    save("scans/2.jpg", rescan(picture(1)))
    peer.must("publish", "scans", "--replace")
    titles = {one["name"]: one["title"] for one in peer.catalogue()}
    require(titles == {"1.jpg": "", "2.jpg": "The Great Wave"}, titles)

    stop(peers)
    for one in peers:
        shutil.rmtree(one.data)
        shutil.copytree(f"{one.data}.backup", one.data)
    start(peers)
    wait_until_ready(peers)
    peer.run("publish", "scans", "--replace")
    titled = [one["name"] for one in peer.catalogue() if one["title"] == "The Great Wave"]
    assert titled
