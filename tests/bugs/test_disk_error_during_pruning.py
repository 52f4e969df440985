"""A passing error of a disk with room must not make a pruning peer erase the only copy outside one machine."""

import resource
import time

import pytest

from local_network import wait_for

from .images import descriptors, id_of, one_changed
from .marks import takes_minutes
from .peers import kill
from .test_old_lone_copies import KEPT, POSTINGS_EACH, REMOVED, are_only_holders, miss_removals
from .timing import until


@takes_minutes(2)
def test_a_passing_disk_error_does_not_end_a_pruning(site):
    large, (lone, _) = miss_removals(site)
    for peer in large:
        peer.stop()
        peer.start("--max-upload", "500KB")
        wait_for(lambda: are_only_holders(large), "the restarted holder")
    lone.start(restore_signals=False)
    if not until(lambda: any(view.get("role") == "filling" for view in lone.status(True).get("ranges", [])), 60, 0.05):
        pytest.skip("the fault has missed its moment")
    time.sleep(0.2)
    resource.prlimit(lone.process.pid, resource.RLIMIT_FSIZE, (1, -1))
    time.sleep(3)
    resource.prlimit(lone.process.pid, resource.RLIMIT_FSIZE, (-1, -1))

    def is_erased():
        stored = lone.status()["stored"]
        return stored["postings"] < KEPT * POSTINGS_EACH or stored["images"] < KEPT - 10

    # The large machine is lost at the worst moment, if there is one.
    until(is_erased, 25, 0.05)
    kill(large)
    time.sleep(8)
    wait_for(lambda: lone.run("recover", "--accept-data-loss").returncode == 0, "a recovery")
    ids = {n: id_of(descriptors(n, POSTINGS_EACH)) for n in range(REMOVED, REMOVED + KEPT)}
    assert lone.sure_tally(ids, lambda n: one_changed(descriptors(n, POSTINGS_EACH), seed=n)) == {"found": KEPT}
