"""The cache has a past that cannot be made again, so only the user deletes it."""

from pathlib import Path

from .pictures import picture, rescan, save


def test_a_large_cache_still_keeps_out_the_rescan_of_a_removed_picture(site):
    peer, *_ = site.found(3)
    files = [save("scans/box/withdrawn.jpg", picture(1)), save("scans/kept.jpg", picture(2))]
    peer.must("publish", "scans", "--title", "A title")
    peer.must("remove", files[0])
    (log,) = Path.home().glob(".cache/mosaic/published-files-*")
    with log.open("a") as cache:
        # Lines that a crash has cut are passed over.
        cache.writelines(["1 1".ljust(1 << 20) + "\n"] * 257)
    for seed, file in enumerate(files, 1):
        save(file, rescan(picture(seed)))
    Path("scans/box").rename("scans/box 1")
    peer.run("publish", "scans", "--replace")
    assert [(one["name"], one["title"]) for one in peer.catalogue()] == [("kept.jpg", "A title")]
