"""A manifest names a file that also has another name. One of the two is removed, and the file is renamed."""

from pathlib import Path

import pytest

from .marks import open_bug
from .pictures import picture, save
from .test_histories_of_files import listed, sync


def names_after_a_rename(site, removed):
    peer, *_ = site.found(3)
    save("scans/1.jpg", picture(1))
    Path("rows.csv").write_text("file,listing name\n1.jpg,INV-1\n")
    sync(peer, "scans", "--manifest", "rows.csv")
    sync(peer, "scans", "--name-prefix", "album/")
    peer.must("remove", "--name", removed)
    Path("scans/1.jpg").rename("scans/2.jpg")
    Path("rows.csv").write_text("file,listing name\n2.jpg,INV-2\n")
    peer.run("publish", "scans", "--manifest", "rows.csv")
    return dict(listed(peer))


@open_bug("sync-under-the-other-name-forgets-a-removal")
@pytest.mark.parametrize(("removed", "is_listed"), [("INV-1", False), ("album/1.jpg", True)])
def test_only_the_removed_name_stays_away(site, removed, is_listed):
    assert ("INV-2" in names_after_a_rename(site, removed)) == is_listed
