"""A network that had room before a `recover` has room after it."""

import time

from .images import clustered
from .marks import open_bug, takes_minutes
from .peers import kill, settle
from .timing import each, until


@takes_minutes(2)
@open_bug("repair-fills-disks", sometimes=True)
def test_stores_at_two_thirds_of_their_limit_keep_room_after_recover(site):
    limit = ("--max-disk", "32MiB")
    survivor, *others = peers = site.found(4, *limit)
    each(lambda number: survivor.save(clustered(number), name=f"n{number}"), range(416), 4)
    settle(peers)
    kill(others)
    time.sleep(10)
    survivor.must("recover", "--accept-data-loss")
    site.join(survivor, 3, *limit)
    assert not until(lambda: "Make room" in str(survivor.status().get("health")), 45, pause=1)
