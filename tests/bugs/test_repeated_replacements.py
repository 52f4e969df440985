import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from .images import descriptors
from .marks import require
from .peers import sure
from .timing import each, together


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


def test_texts_that_were_all_set_on_the_new_listing_survive_the_next_replacement(site):
    peer, *_ = site.found(4)
    far = site.distant_client(peer, 40)

    def texts_at_the_end(number):
        """Nothing unless the edit that overlaps the first replacement is acknowledged."""
        name, (first, second, third) = f"n{number}", (descriptors(3 * number + place, 20) for place in range(3))
        old = peer.save(first, name=name, title="old", url="old", rights="old")
        _, edit = together(
            partial(far.save, second, name=name, replace=True, title="new", url="new", rights="new"),
            partial(peer.edit, old, name=name, url="edited"),
            delays=[0, 0.1 + number * 0.005],
        )
        assert len(peer.catalogue(name=name)) == 1, "the edit has outlived the replacement"
        if edit.status != 200:
            return None
        peer.save(third, name=name, replace=True)
        (listing,) = peer.catalogue(name=name)
        return listing["title"], listing["rights"]

    outcomes = [texts for texts in each(texts_at_the_end, range(80), 4) if texts]
    require(len(outcomes) >= 10, outcomes)
    assert set(outcomes) == {("new", "new")}
