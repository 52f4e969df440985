"""A pause of a virtual machine is an ordinary fault, although its clock stands still too."""

import struct
import time
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from .faults import drop, heal, shell
from .images import descriptors, near_copy
from .peers import settle
from .timing import together


@contextmanager
def frozen_with_its_clock(site, frozen, peers):
    """The peer stays paused and cut off afterwards, and its clock will leave out the 10 s that have passed."""
    lost, library = site.folder / "lost", site.folder / "clock.so"
    lost.write_bytes(bytes(8))
    shell(f"gcc -shared -fPIC {Path(__file__).with_name('frozen_clock.c')} -o {library}")
    frozen.stop()
    frozen.launcher = ["env", f"LD_PRELOAD={library}", f"LOST={lost}"]
    frozen.start()
    time.sleep(6)
    settle(peers)
    time.sleep(1)

    frozen.pause()
    began = time.monotonic()
    # A frozen machine receives nothing.
    for other in peers:
        if other is not frozen:
            drop(other, frozen)
    yield
    time.sleep(max(0, began + 10 - time.monotonic()))
    with lost.open("r+b") as file:
        file.write(struct.pack("<q", int(time.monotonic() - began)))


def search_while_thawing(frozen, queries):
    searches = [partial(frozen.search, query) for query in queries]
    return together(*searches, frozen.resume, heal, delays=[0] * len(searches) + [0.05, 0.15])[: len(searches)]


def test_a_thawed_holder_does_not_answer_on_an_expired_lease(site):
    other, *_, frozen = peers = site.found(4)
    old = other.save(descriptors(1))
    with frozen_with_its_clock(site, frozen, peers):
        other.erase(old)
        new = other.save(descriptors(2))
    for_old, for_new = search_while_thawing(frozen, [descriptors(1), descriptors(2)])
    assert old not in for_old.ids
    assert new in for_new.ids or not for_new.is_complete


def test_a_thawed_holder_does_not_hide_a_new_image_that_is_only_similar(site):
    # Lookups wait for a record that the same peer holds, so it must hold the one word and only some of the records.
    peers = site.found(8)
    peers[0].save(descriptors(0))
    frozen = next(peer for peer in reversed(peers) if peer.status()["stored"]["postings"] > 0)
    with frozen_with_its_clock(site, frozen, peers):
        new = [peers[0].save(descriptors(seed)) for seed in range(1, 9)]
    answers = search_while_thawing(frozen, map(near_copy, range(1, 9)))
    assert [
        image for image, answer in zip(new, answers, strict=True) if answer.is_complete and image not in answer.ids
    ] == []
