import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from .images import descriptors
from .marks import require
from .timing import each


@pytest.mark.parametrize("overlaps", [True, False])
def test_a_repeated_replacement_takes_over_only_the_text_that_was_edited(site, overlaps):
    peer, *_ = site.found(4)
    far = site.distant_client(peer, 40)

    def titles(n):
        """After the replacement and after its repetition. Nothing if the edit came too late."""
        name, (draft, final, new) = f"n{n}", (descriptors(3 * n + i)[:20] for i in range(3))
        old = peer.save(draft, name=name, title="draft")
        peer.save(final, name=name, title="final", url="url", rights="rights")
        if not overlaps:
            edit = peer.edit(old, name=name, url="edited url")
        with ThreadPoolExecutor() as pool:
            replacing = pool.submit(far.save, new, name=name, replace=True)
            if overlaps:
                time.sleep(0.3 + n * 0.005)
                edit = peer.edit(old, name=name, url="edited url")
            heir = replacing.result()
        listings = peer.catalogue(name=name)
        assert len(listings) == 1, "the edit has outlived the replacement"
        if edit.status != 200:
            return None
        peer.save(new, name=name, replace=True)
        (last,) = peer.catalogue(name=name)
        return next(listing["title"] for listing in listings if listing["id"] == heir), last["title"]

    outcomes = [pair for pair in each(titles, range(40), 4) if pair]
    require(len(outcomes) >= 5, outcomes)
    wrong = [pair for pair in outcomes if pair != ("final", "final")]
    assert not wrong, f"{len(wrong)} of {len(outcomes)} went {wrong[0]}"
