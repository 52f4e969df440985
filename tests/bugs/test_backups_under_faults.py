"""Beside full disks, damage and deaths, a backup or a restore succeeds whole, or says that it did not."""

import itertools
import shutil
from pathlib import Path

from end_to_end.proxy import proxying

from .faults import shell
from .images import descriptors, near_copy
from .marks import require, takes_minutes
from .peers import command, kill, stop, succeeded
from .pictures import picture, save
from .timing import each, together


def test_a_backup_onto_a_full_disk_leaves_the_last_one(site):
    first, *_ = site.found(3)
    disk = Path("small").absolute()
    disk.mkdir()
    shell(f"mount -t tmpfs -o size=512k none {disk}")
    site.callback(shell, f"umount {disk}")
    first.save_numbered(range(3))
    first.must("backup", disk / "all")
    before = (disk / "all").read_bytes()
    first.save_numbered(range(3, 100))
    done = first.run("backup", disk / "all")
    assert done.returncode == 1 and "No space left" in done.stderr
    assert {file.name: file.read_bytes() for file in disk.iterdir()} == {"all": before}


@takes_minutes(1)
def test_two_publishers_move_whole_though_peers_die_during_both_commands(site):
    def names(peer):
        return {(listing["id"], listing["name"], listing.get("lost", False)) for listing in peer.catalogue()}

    def run_beside_a_death(peers, verb, *words, fatal_request, delay):
        """The last peer dies so many seconds into that request, whose answer waits for the death."""
        requests = itertools.count(1)

        def answer(request):
            if request.target.startswith(f"/v1/{verb}") and next(requests) == fatal_request:
                return together(lambda: request.send_to(peers[0]), peers[-1].kill, delays=[0, delay])[0]
            return request.send_to(peers[0])

        with proxying(answer) as url:
            succeeded(command(verb, *words, "--peer", url))
        require(not peers[-1].is_running(), "a death")

    old = site.found(5)
    other = site.client(old[0], own_key=True)
    saved = old[0].save_numbered(range(300))
    for number in range(20):
        other.save(descriptors(number), name="theirs")
    each(old[0].erase, [saved[number] for number in range(10, 30)])
    removed = [saved.pop(number) for number in range(20, 30)]
    catalogues = [names(old[0]), names(other)]
    # Pages that are asked of it keep the command waiting.
    old[-1].pause()
    run_beside_a_death(old, "backup", "all", fatal_request=2, delay=0.25)
    kill([*old[:-1], other])

    new = site.found(5)
    run_beside_a_death(new, "restore", "all", "--jobs", 4, fatal_request=100, delay=0)
    assert new[0].sure_tally(saved, near_copy) == {"found": len(saved)}
    assert not any(each(new[0].has, removed))
    shutil.copy(other.publisher_key, site.folder / f"peer{len(site.peers)}.key")
    assert [names(new[0]), names(site.client(new[0], own_key=True))] == catalogues


def test_a_damaged_folder_is_named_and_another_completes_it(site):
    damaged, whole, _ = old = site.found(3)
    saved = damaged.save_numbered(range(30))
    stop(old)
    for file in damaged.data.glob("store-*"):
        file.write_bytes(file.read_bytes().replace(b"\x03n17", b"\x03n71"))
    new, *_ = site.found(3)
    done = new.run("restore", damaged.data)
    assert done.returncode == 1 and f"{damaged.data} is damaged" in done.stderr
    assert not new.has(saved[17])
    new.must("restore", whole.data)
    assert new.sure_tally(saved, near_copy) == {"found": 30}
    assert {listing["name"] for listing in new.catalogue()} == {f"n{number}" for number in saved}


def test_a_sync_puts_back_the_texts_of_records_that_a_backup_lacks(site):
    old, *_ = peers = site.found(3)
    save("scans/fuji.jpg", picture(0))
    old.must("publish", "scans")
    (listing,) = old.catalogue()
    assert old.edit(listing["id"], name="fuji.jpg", title="Typed once").status == 200
    thumbnail = old.get(listing["id"], "/thumbnail").body
    old.must("backup", "all")
    kill(peers)
    Path("all").write_bytes(Path("all").read_bytes().replace(thumbnail, bytes(len(thumbnail))))

    new, *_ = site.found(3)
    assert new.run("restore", "all").returncode == 1
    assert [(one["title"], one.get("lost")) for one in new.catalogue()] == [("Typed once", True)]
    new.must("publish", "scans")
    assert [one["title"] for one in new.listings_of("scans/fuji.jpg")] == ["Typed once"]
    assert [one.get("lost") for one in new.catalogue()] == [None]
