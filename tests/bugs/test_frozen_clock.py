"""A pause of a virtual machine is an ordinary fault, although its clock stands still too."""

import struct
import time
from functools import partial
from pathlib import Path

from .faults import drop, heal, shell
from .images import descriptors
from .peers import settle
from .timing import together


def test_a_thawed_holder_does_not_answer_on_an_expired_lease(site):
    lost, library = site.folder / "lost", site.folder / "clock.so"
    lost.write_bytes(bytes(8))
    shell(f"gcc -shared -fPIC {Path(__file__).with_name('frozen_clock.c')} -o {library}")
    *others, frozen = peers = site.found(4)
    frozen.stop()
    frozen.launcher = ["env", f"LD_PRELOAD={library}", f"LOST={lost}"]
    frozen.start()
    time.sleep(6)
    settle(peers)
    old = others[0].save(descriptors(1))
    time.sleep(1)

    frozen.pause()
    began = time.monotonic()
    # A frozen machine receives nothing.
    for other in others:
        drop(other, frozen)
    others[0].erase(old)
    new = others[0].save(descriptors(2))
    time.sleep(max(0, began + 9.95 - time.monotonic()))
    with lost.open("r+b") as file:
        file.write(struct.pack("<q", int(time.monotonic() - began)))

    searches = (partial(frozen.search, descriptors(seed)) for seed in (1, 2))
    for_old, for_new, *_ = together(*searches, frozen.resume, heal, delays=[0, 0, 0.05, 0.15])
    assert old not in for_old.ids
    assert new in for_new.ids or not for_new.is_complete
