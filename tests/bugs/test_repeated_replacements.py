import time
from concurrent.futures import ThreadPoolExecutor

from .images import descriptors
from .marks import require
from .peers import sure
from .timing import each


def test_an_acknowledged_edit_survives_a_replacement_and_its_repetition(site):
    peer, *_ = site.found(4)
    far = site.distant_client(peer, 40)

    def is_lost(n):
        name, new = f"n{n}", descriptors(2 * n + 1)[:20]
        old = peer.save(descriptors(2 * n)[:20], name=name, title="wrong")
        with ThreadPoolExecutor() as pool:
            replacing = pool.submit(far.save, new, name=name, replace=True)
            time.sleep(n * 0.01)
            edit = peer.edit(old, name=name, title="corrected")
            replacing.result()
        sure(lambda: peer.publish(new, name=name, replace=True))
        titles = [listing["title"] for listing in peer.catalogue(name=name)]
        return edit.status, edit.status == 200 and "corrected" not in titles

    outcomes = each(is_lost, range(60), 4)
    require(any(status == 200 for status, _ in outcomes), outcomes)
    assert sum(lost for _, lost in outcomes) == 0
