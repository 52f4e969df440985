"""The only copies outside one machine, which come back after the other holders have forgotten their deletions."""

import struct
import time

from local_network import wait_for

from .faults import shell
from .images import descriptors
from .marks import takes_minutes
from .peers import calm_down, found, is_settled, ranges, settle, start, statuses, stop
from .timing import each

# Time passes for all peers alike, as if their machines had slept. The file holds the seconds.
CLOCKS = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  static int (*real)(clockid_t, struct timespec*);
  static volatile long* skipped;
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  if (!skipped) skipped = mmap(0, 8, PROT_READ, MAP_SHARED, open(SKIPPED, O_RDONLY), 0);
  int result = real(clock, time);
  if (clock == CLOCK_REALTIME || clock == CLOCK_BOOTTIME) time->tv_sec += *skipped;
  return result;
}
// The kernel's stamps would make every datagram seem hours old.
int setsockopt(int socket, int level, int name, const void* value, socklen_t size) {
  int (*real)(int, int, int, const void*, socklen_t) = dlsym(RTLD_NEXT, "setsockopt");
  return level == SOL_SOCKET && name == SO_TIMESTAMP ? 0 : real(socket, level, name, value, size);
}
"""
POSTINGS_EACH = 300
KEPT, REMOVED = 200, 100


def found_with_clocks(site, peers):
    (site.folder / "skipped").write_bytes(bytes(8))
    (site.folder / "clocks.c").write_text(CLOCKS.replace("SKIPPED", f'"{site.folder}/skipped"'))
    shell(f"gcc -shared -fPIC {site.folder}/clocks.c -o {site.folder}/clocks.so")
    for peer in peers:
        peer.launcher = ["env", f"LD_PRELOAD={site.folder}/clocks.so"]
    found(peers)


def are_only_holders(peers):
    addresses = {peer.address for peer in peers}
    return is_ready(peers) and all(set(view["serving"]) == addresses for view in ranges(peers))


def is_ready(peers):
    return all(status.get("ready") for status in statuses(peers))


def forget_deletions(site, peers):
    # A restart puts the tombstones into segments, as an hour of use would.
    for peer in peers:
        peer.stop()
        peer.start()
        wait_for(lambda: are_only_holders(peers), "the restarted holder")
    calm_down(peers)
    with (site.folder / "skipped").open("r+b") as file:
        file.write(struct.pack("q", 7200))
    # No status shows when the tombstones are gone. One that is left only spares the pruning some work.
    time.sleep(10)
    calm_down(peers)


def miss_removals(site):
    """Returns the peers of the large machine, and the two others, which are stopped."""
    # All postings stay in one list.
    options = ("--split-at", "1000000")
    large, small = site.new_peers(["a"] * 4, *options), site.new_peers(["b", "c"], *options)
    found_with_clocks(site, large + small)
    ids = each(lambda n: large[0].save(descriptors(n, POSTINGS_EACH), name=f"n{n}"), range(KEPT + REMOVED))
    settle(large + small)
    # A holder dates its copy within a second of its first lease, and shows that nowhere.
    time.sleep(8)
    stop(small)
    wait_for(lambda: are_only_holders(large), "new holders")
    each(large[0].erase, ids[:REMOVED])
    wait_for(lambda: all(postings(peer) == KEPT * POSTINGS_EACH for peer in large), "the removals")
    forget_deletions(site, large)
    return large, small


def postings(peer):
    return peer.status().get("stored", {}).get("postings")


@takes_minutes(2)
def test_a_pruning_erases_forgotten_postings_and_no_others(site):
    large, small = miss_removals(site)
    counts = []

    def is_over():
        counts.append([postings(peer) or 0 for peer in small])
        return is_settled(large + small) and counts[-1] == [KEPT * POSTINGS_EACH] * 2

    start(small)
    wait_for(lambda: all(statuses(small)), "the returning peers")
    wait_for(is_over, "two pruned copies")
    # Once one of them serves, the other may erase its copy.
    assert min(map(max, counts)) == KEPT * POSTINGS_EACH


@takes_minutes(2)
def test_old_copies_come_to_serve_without_room_to_rewrite_a_list(site):
    large, small = miss_removals(site)
    for peer in small:
        peer.start("--max-disk", 2 * peer.store_bytes())
    addresses = {peer.address for peer in small}
    wait_for(lambda: all(addresses & set(view["serving"]) for view in ranges(large)), "copies on a second machine")
    large[0].save(descriptors(1000, POSTINGS_EACH))
