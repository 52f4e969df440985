"""The holder that finishes a failed replacement is cut off, and the user backs out. The old image must stay."""

import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count

import pytest

from .faults import heal, shell
from .images import descriptors, id_of
from .marks import takes_minutes
from .peers import ranges, settle, sure
from .timing import each, until

NAMES = 6


def images(views, wanted, first):
    def holders(rows):
        key = int.from_bytes(bytes.fromhex(id_of(rows))[:8], "little")
        return next(view["serving"] for view in reversed(views) if int(view["range"].split("/")[0], 16) <= key)

    fitting = (rows for rows in (descriptors(n, 20) for n in count(first)) if wanted(holders(rows)))
    return [next(fitting) for _ in range(NAMES)]


def aim(has_hit, what):
    if not has_hit:
        pytest.skip(f"the faults have missed their moment: {what}")


@takes_minutes(1)
@pytest.mark.parametrize("run", range(2))
def test_the_old_image_stays_though_the_finisher_was_away(site, run):
    peers = site.found(6, "--freeze-vocabulary", "--no-adapt", "--impair-delay-ms", 100)
    settle(peers)
    peers[0].save(descriptors(1))
    views = ranges(peers)

    def postings(peer):
        return peer.status()["stored"]["postings"]

    leaders = {view["serving"][0] for view in views}
    victim = next(peer for peer in peers if not postings(peer) and peer.address in leaders)
    peer = next(peer for peer in peers if postings(peer))
    far = site.distant_client(peer, 300)
    olds = images(views, lambda at: victim.address not in at, 1000)
    news = images(views, lambda at: at[0] == victim.address, 50000)
    each(lambda n: peer.save(olds[n], name=f"n{n}"), range(NAMES))
    time.sleep(4)
    records = victim.status()["stored"]["images"]
    # The coordinator dies between the records and the postings.
    with ThreadPoolExecutor(NAMES) as pool:
        for n in range(NAMES):
            pool.submit(far.publish, news[n], name=f"n{n}", replace=True)
        aim(until(lambda: victim.status()["stored"]["images"] > records, 10, pause=0.01), "the records")
        time.sleep(0.25)
        far.kill()
    time.sleep(3)
    before = postings(peer)
    shell("nft add table ip cut \\; add chain ip cut input '{ type filter hook input priority 0; }'")
    # The first holder begins to finish, and drops out while it saves the postings.
    aim(until(lambda: postings(peer) > before, 30, pause=0.005), "finishing")
    time.sleep(0.12)
    shell(f"nft add rule ip cut input udp sport {victim.port} drop")
    time.sleep(0.7)
    shell(f"nft add rule ip cut input udp dport {victim.port} drop")
    victim.pause()
    time.sleep(6)
    both = [n for n in range(NAMES) if peer.has(id_of(news[n])) and peer.has(id_of(olds[n]))]
    aim(both, "both were listed")
    each(lambda n: sure(lambda: peer.remove(id_of(news[n]))), both)
    time.sleep(10)
    both = [n for n in both if peer.has(id_of(olds[n]))]
    aim(both, "backed out")
    heal()
    victim.resume()
    time.sleep(8)
    lost = [n for n in both if not peer.has(id_of(olds[n]))]
    assert not lost, f"{len(lost)} of {len(both)} names lost both images: {peer.catalogue(name=f'n{lost[0]}')}"
