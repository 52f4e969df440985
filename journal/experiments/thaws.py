"""Random freezes of real peers, beside other faults. The thawed peers keep their leases, and are asked for what changed.

Copy it to tests/system as test_thaws.py. PEERS, ROUNDS, SEEDS (first:last), KINDS and FROZEN choose the runs.
"""

import os
import random
import shutil
import struct
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest

from .faults import heal, shell
from .images import descriptors, near_copy
from .peers import found, is_settled, kill, ranges, running, start, stop
from .timing import each, until

SHIM = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static int (*real)(clockid_t, struct timespec*);
static volatile long* lost;
__attribute__((constructor)) static void set_up(void) {
  real = dlsym(RTLD_NEXT, "clock_gettime");
  lost = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("LOST"), O_RDONLY), 0);
}
int clock_gettime(clockid_t clock, struct timespec* time) {
  int result = real(clock, time);
  if (clock == CLOCK_BOOTTIME) {
    long ns = time->tv_sec * 1000000000L + time->tv_nsec - *lost;
    time->tv_sec = ns / 1000000000L, time->tv_nsec = ns % 1000000000L;
  }
  return result;
}
"""
KINDS = "plain long crash_all stop_all rolling old_disks empty_disks second_freeze newcomers lossy quick".split()


def with_clock(site, peer):
    peer.lost = site.folder / f"{peer}.lost"
    peer.lost.write_bytes(bytes(8))
    peer.launcher = ["env", f"LD_PRELOAD={site.folder}/clock.so", f"LOST={peer.lost}"]
    return peer


def freeze(peers):
    for peer in peers:
        peer.pause()
    time.sleep(0.03)
    for peer in peers:
        peer.frozen_at = time.monotonic_ns()


def thaw(peers):
    for peer in peers:
        with peer.lost.open("r+b") as file:
            (lost,) = struct.unpack("<q", file.read())
            file.seek(0)
            file.write(struct.pack("<q", lost + time.monotonic_ns() - peer.frozen_at))
    for peer in peers:
        peer.resume()


def shut_out(*pairs, loss=0):
    """Replaces all rules. The two sides of each pair hear nothing of each other."""
    rules = "flush ruleset; add table ip cut; add chain ip cut input { type filter hook input priority 0; }\n"
    for pair in pairs:
        one, other = (", ".join(str(peer.port) for peer in side) for side in pair)
        for first, second in ((one, other), (other, one)) if one and other else ():
            rules += f"add rule ip cut input udp sport {{ {first} }} udp dport {{ {second} }} drop\n"
    rules += f"add rule ip cut input meta l4proto udp numgen random mod 100 < {loss} drop\n" if loss else ""
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def meanwhile_do(kind, site, chance, live, frozen, copies):
    if kind == "long":
        time.sleep(28)
    elif kind in ("crash_all", "stop_all"):
        time.sleep(chance.choice([0, 1, 3.2, 5]))
        (kill if kind == "crash_all" else stop)(live)
        start(live)
    elif kind == "rolling":
        for peer in chance.sample(live, len(live)):
            chance.choice([peer.stop, peer.stop, peer.kill])()
            peer.start()
            time.sleep(chance.choice([0.3, 1]))
    elif kind in ("old_disks", "empty_disks"):
        time.sleep(chance.choice([0, 3.2, 5]))
        victims = [peer for peer in copies if peer in live]
        kill(live if len(frozen) == 1 and chance.random() < 0.5 else victims)
        for peer in victims:
            shutil.rmtree(peer.data)
            if kind == "old_disks":
                shutil.copytree(copies[peer], peer.data)
        start([peer for peer in live if not peer.is_running()])


def one_round(site, chance, kind, peers, askers, first):
    old, new = range(first, first + 16), range(first + 16, first + 32)
    ids = peers[0].save_numbered(old)
    copies = {}
    if kind in ("old_disks", "empty_disks"):
        for peer in chance.sample(peers[1:], 2):
            peer.pause()
            copies[peer] = site.folder / f"{peer}-{first}"
            shutil.copytree(peer.data, copies[peer])
            peer.resume()
    # They learn the voters of their panels.
    each(lambda asker: [asker.search(near_copy(n)) for n in old], [*askers, *peers[:24]])
    most = 1 if kind in ("crash_all", "old_disks", "empty_disks") else 2 if kind in ("stop_all", "rolling") else None
    count = int(os.environ.get("FROZEN", 0)) or chance.randint(1, most or len(peers) // chance.choice([2, 3, 4]))
    holders = [site.at(address) for address in chance.choice(ranges(peers))["serving"]][: chance.randint(0, 3)]
    pool = dict.fromkeys([*holders, *chance.sample(peers, len(peers))])
    frozen = [peer for peer in pool if peer not in copies][:count]
    live = [peer for peer in peers if peer not in frozen]
    freeze([*frozen, *askers])
    loss = 15 if kind == "lossy" else 0
    shut_out(([*frozen, *askers], live), loss=loss)
    meanwhile_do(kind, site, chance, live, frozen, copies)
    if kind == "recover":
        time.sleep(12)
        live[0].run("recover", "--accept-data-loss")
        time.sleep(5)
    if kind == "newcomers":
        for peer in (with_clock(site, peer) for peer in site.new_peers(3)):
            peer.invite = peers[0].invite
            live.append(peer.start())
            peers.append(peer)
        shut_out(([*frozen, *askers], live))
        time.sleep(25)
    if kind == "second_freeze":
        time.sleep(chance.choice([2.5, 3.1, 3.4, 6]))
        more = chance.sample(live, chance.randint(1, 2))
        freeze(more)
        frozen, live = frozen + more, [peer for peer in live if peer not in more]
        shut_out(([*frozen, *askers], live))

    end, removed, added = time.monotonic() + 16, set(), {}

    def write(number):
        # A repeat that finds nothing to do counts as acknowledged too.
        while time.monotonic() < end and not (kind == "quick" and len(removed) + len(added) > 6):
            peer = chance.choice(live)
            if number in new:
                if (answer := peer.publish(descriptors(number), name=f"n{number}", deadline_ms=1500)).status == 200:
                    return added.update({number: answer.body["id"]})
            else:
                by_name = number % 2
                answer = (peer.remove_named if by_name else peer.remove)(
                    f"n{number}" if by_name else ids[number], deadline_ms=1500
                )
                if answer.status in (200, 404):
                    return removed.add(number)
            time.sleep(0.05)

    each(write, [*old, *new], 32)
    if len(frozen) == 1 and len(added) < len(new) and kind != "quick":
        print("ROUND stuck", frozen, live[0].status().get("health"), *ranges(live), sep="\n", flush=True)
    views = ranges(live)
    heard = chance.sample(live, chance.choice([0, 0, 1, 2]) * (kind != "recover"))
    asks_all = chance.random() < 0.7 and kind != "recover"
    # The thawed holders hear only the askers, which may hear everybody.
    shut_out((frozen, [peer for peer in live if peer not in heard]), ([] if asks_all else askers, live), loss=loss)
    tally, wrong = Counter(), []

    def ask(asker):
        mine, until_then = random.Random(asker.port), time.monotonic() + 2.5
        while time.monotonic() < until_then and (removed or added):
            number = mine.choice([*removed, *added])
            how = mine.choice(["same", "same", "near", "id", "get"])
            image = added.get(number) or ids[number]
            if how in ("get", "id"):
                answer = (
                    asker.get(image) if how == "get" else asker.call("POST", "/v1/search", id=image, deadline_ms=700)
                )
                is_wrong = answer.status == (200 if number in removed else 404)
            else:
                answer = asker.search((descriptors if how == "same" else near_copy)(number), deadline_ms=700)
                is_wrong = image in answer.ids if number in removed else answer.is_complete and image not in answer.ids
            tally[answer.status] += 1
            if is_wrong:
                wrong.append((kind, asker, how, number in removed, number, answer))

    with ThreadPoolExecutor(64) as threads:
        thaw([*frozen, *askers])
        list(threads.map(ask, [*askers, *askers, *frozen[:6]]))
    heal()
    print(
        f"ROUND {kind} frozen {len(frozen)}/{len(peers)} removed {len(removed)} added {len(added)}",
        dict(tally),
        end=" ",
    )
    print("wrong", len(wrong), str(wrong[:2])[:600], flush=True)
    if kind == "recover":
        # Overruled holders answer for their own ranges by any rule.
        kept = [view["range"].split("/") for view in views if view["epoch"] < 1 << 24]

        def is_kept(image):
            key = int.from_bytes(bytes.fromhex(image[:16]), "little")
            return any(not (key ^ int(first, 16)) >> (64 - int(depth)) for first, depth in kept)

        returned = [(one[2], is_kept(ids[one[4]])) for one in wrong if one[3]]
        print(
            f"ROUND {len(kept)} of {len(views)} kept their quorum; removed, yet shown (how, kept):", Counter(returned)
        )
        return wrong
    is_back = until(lambda: len(running(peers)) == len(peers) and is_settled(peers), 120, 1)
    if not is_back:
        print("ROUND never settled", [(peer, peer.is_running(), peer.status().get("health")) for peer in peers[:4]])
    assert is_back
    assert peers[0].sure_tally(added, near_copy) == Counter(found=len(added))
    assert not any(peers[0].has(ids[number]) for number in removed)
    return wrong


FIRST, LAST = map(int, os.environ.get("SEEDS", "1:1").split(":"))


def found_with_askers(site, chance):
    (site.folder / "clock.c").write_text(SHIM)
    shell(f"gcc -shared -fPIC {site.folder}/clock.c -o {site.folder}/clock.so")
    count = int(chance.choice(os.environ.get("PEERS", "5 8 12 16").split()))
    peers = found([with_clock(site, peer) for peer in site.new_peers(count, *os.environ.get("OPTIONS", "").split())])
    askers = [with_clock(site, site.new_peer("--client-only")) for _ in range(3)]
    for asker in askers:
        asker.invite = peers[0].invite
        asker.start()
        until(lambda asker=asker: asker.status().get("ready"), 60)
    # An emptied peer needs one that names others.
    invite = peers[1].new_invite()
    for peer in peers:
        peer.invite = invite if peer is not peers[1] else peers[0].new_invite()
    return peers, askers


@contextmanager
def logs_kept_on_failure(site, seed):
    try:
        yield
    except BaseException:
        kept = Path(os.environ.get("TMPDIR", "/tmp"), f"thaw-{seed}")
        kept.mkdir(exist_ok=True)
        for log in site.folder.glob("*.log"):
            shutil.copy(log, kept)
        raise


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_thawed_peers_give_no_old_answer(site, seed):
    chance = random.Random(seed)
    peers, askers = found_with_askers(site, chance)
    wrong = []
    with logs_kept_on_failure(site, seed):
        for turn in range(int(os.environ.get("ROUNDS", "5"))):
            kind = chance.choice(os.environ.get("KINDS", "").split() or KINDS)
            wrong += one_round(site, chance, kind, peers, askers, 100 * turn)
        assert not wrong


class Stories:
    """Each write is followed at once by reads of it, at the askers and at the peers that are in trouble."""

    def __init__(self, peers, askers):
        self.peers, self.askers, self.troubled = peers, askers, []
        self.tally, self.wrong, self.kept, self.gone, self.is_over = Counter(), [], {}, {}, False
        self.readers = ThreadPoolExecutor(200)

    def sure(self, write, *statuses):
        while not self.is_over:
            peer = random.choice([peer for peer in self.peers if peer not in self.troubled])
            if (answer := write(peer)).status in statuses:
                self.tally["writes"] += 1
                return answer
            time.sleep(0.05)

    def read(self, asker, number, image, is_listed):
        how = random.choice(["same", "near", "near", "get"])
        if how == "get":
            answer = asker.get(image, timeout=15)
            is_wrong = answer.status == (404 if is_listed else 200)
        else:
            answer = asker.search((descriptors if how == "same" else near_copy)(number), deadline_ms=800, timeout=15)
            is_wrong = answer.is_complete and image not in answer.ids if is_listed else image in answer.ids
        self.tally[answer.status] += 1
        if is_wrong and not (is_listed and number in self.gone):
            self.wrong.append((time.strftime("%T"), asker, how, is_listed, number, answer))

    def read_everywhere(self, *what):
        return [self.readers.submit(self.read, asker, *what) for asker in [*self.askers, *self.troubled[:2]]]

    def tell(self, first):
        for number in range(first, first + 10**5):
            if not (saved := self.sure(lambda peer, n=number: peer.publish(descriptors(n), name=f"n{n}"), 200)):
                return
            self.kept[number] = saved.body["id"]
            self.read_everywhere(number, self.kept[number], True)
            # An older image, so that the reads above are not excused.
            if (older := number - 4) in self.kept and older % 5:
                image = self.gone[older] = self.kept.pop(older)
                if self.sure(lambda peer, image=image: peer.remove(image), 200, 404):
                    self.read_everywhere(older, image, False)
                else:
                    del self.gone[older]
            time.sleep(0.25)


def strike(site, chance, kind, peers, stories):
    view = chance.choice(ranges(chance.sample(peers, min(len(peers), 8))))
    holders = [site.at(address) for address in view["serving"]]
    chance.shuffle(holders)
    victims = stories.troubled = holders[: 2 if kind in ("two", "two_wiped") else 1]
    others = [peer for peer in peers if peer not in victims]
    if kind == "voters":
        # The holder still reaches its panel, while the others of its range drop it.
        members = [site.at(address) for role in ("serving", "witnesses") for address in view[role]]
        shut_out((victims, [peer for peer in members if peer not in victims]))
        for _ in range(chance.randint(2, 5)):
            time.sleep(2)
            if chance.random() < 0.3:
                juror = chance.choice([peer for peer in others if peer not in members])
                chance.choice([juror.kill, juror.stop])()
                juror.start()
        shut_out()
        time.sleep(chance.uniform(1, 6))
        return
    if kind == "leap":
        voters = chance.sample(others, min(len(others), max(4, len(peers) // 2)))
        kill(voters)
        start(voters)
        time.sleep(chance.uniform(2.5, 4.5))
    is_frozen = chance.random() < 0.5
    if is_frozen:
        freeze(victims)
    shut_out((victims, others), (victims * is_frozen, stories.askers))
    if kind == "restart":
        time.sleep(chance.uniform(0.3, 1.2))
        voter = chance.choice(others)
        chance.choice([voter.kill, voter.stop])()
        voter.start()
    time.sleep(chance.uniform(4, 6) if kind == "two_wiped" else chance.uniform(0.7, 4))
    if kind == "two_wiped":
        kill(wiped := holders[2:4])
        for peer in wiped:
            shutil.rmtree(peer.data)
        start(wiped)
    shut_out((victims, others))
    if is_frozen:
        thaw(victims)
        time.sleep(chance.choice([0, 1, 2]))
    shut_out()
    stories.troubled = []
    time.sleep(chance.uniform(0, 5))
    if kind in ("two_wiped", "leap", "restart"):
        assert until(lambda: is_settled(peers), 150, 1), [peer.status().get("health") for peer in peers[:3]]


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_short_stalls_give_no_old_answer(site, seed):
    chance = random.Random(seed)
    peers, askers = found_with_askers(site, chance)
    stories, struck = Stories(peers, askers), Counter()
    kinds = os.environ.get("KINDS", "one one one voters voters two two two_wiped restart leap").split()
    with logs_kept_on_failure(site, seed), ThreadPoolExecutor(4) as threads:
        tellers = threads.map(stories.tell, range(0, 4 * 10**5, 10**5))
        try:
            end = time.monotonic() + int(os.environ.get("SECONDS_OF_FAULTS", "150"))
            while time.monotonic() < end:
                struck[kind := chance.choice(kinds)] += 1
                strike(site, chance, kind, peers, stories)
        finally:
            stories.is_over = True
        list(tellers)
        stories.readers.shutdown()
        print(
            f"ROUND {len(peers)} peers",
            dict(struck),
            dict(stories.tally),
            "wrong",
            len(stories.wrong),
            stories.wrong[:2],
        )
        assert not stories.wrong
        assert until(lambda: is_settled(peers), 150, 1), [peer.status().get("health") for peer in peers[:3]]
        assert peers[0].sure_tally(stories.kept, near_copy) == Counter(found=len(stories.kept))
        assert not any(each(peers[0].has, stories.gone.values()))
