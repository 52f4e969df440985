"""Once faults within the documented limits end, the network serves again with no operator."""

import itertools
import time
from functools import partial

import numpy as np

from .faults import cut, heal, on_own_disks, on_own_lines, shell, slow_disks
from .images import clustered, descriptors
from .marks import open_bug, require, takes_minutes
from .peers import found, kill, ranges, running, settle, start, stop, wait_until_ready
from .timing import each, steadily, timed, until


def can_read(peer, ids):
    return all(answer.status == 200 for answer in each(peer.get, ids.values(), 50))


@takes_minutes(2)
def test_two_crashes_of_five_are_survived_after_one_path_was_broken(site):
    peers = site.found(5)
    ids, view = peers[0].save_numbered(range(200)), ranges(peers)[0]
    first, second, witness = map(site.at, (*view["serving"][:2], view["witnesses"][0]))
    cut(first, witness)
    time.sleep(40)
    kill([first, second])
    heal()

    def can_publish():
        answers = each(lambda seed: witness.publish(descriptors(seed, 24), deadline_ms=2000), range(1000, 1032), 32)
        return all(answer.status == 200 for answer in answers)

    assert until(lambda: can_read(witness, ids) and can_publish(), 75, pause=5)


@takes_minutes(2)
def test_a_dead_holder_is_replaced_although_another_member_has_its_address(site):
    *peers, dead = site.found(5)
    ids, mover = peers[0].save_numbered(range(100)), peers[-1]
    dead.kill()
    time.sleep(5)
    mover.stop()
    mover.port = dead.port
    mover.start()
    time.sleep(75)
    assert [view for view in ranges(peers) if len(view["serving"]) < 4] == []
    stop(peers)
    start(peers)
    assert until(lambda: can_read(peers[0], ids), 60, pause=2)


@takes_minutes(1)
def test_a_peer_that_keeps_crashing_stops_few_publishes(site):
    asked, *_, faulty = site.found(7)
    asked.save_numbered(range(50))
    began = time.monotonic()

    def publish(number):
        if number % 4 == 0:
            faulty.kill()
            faulty.start()
        return asked.publish(descriptors(1000 + number, 24)).status, time.monotonic() - began

    # The first 20 s are left for the network to get over it.
    statuses = [status for status, ended in steadily(publish, 120, per_second=2) if 20 < ended < 60]
    assert statuses.count(200) >= max(1, len(statuses) / 2)


@takes_minutes(4)
def test_a_slow_peer_is_left_out_although_two_others_share_a_machine(site):
    *others, slow = site.found(["a", "a", "b", "c", "d"])

    def publish(seed):
        rows = np.random.default_rng(seed).integers(0, 128, (100, 128), np.uint8)
        return others[0].publish(rows, name=f"n{seed}", deadline_ms=10000, timeout=15).status

    require(set(each(publish, range(100), 4)) == {200}, "a publish was refused")
    for other in others:
        cut(other, slow, "udp length gt 1100")
    statuses = steadily(lambda second: publish(1000 + second), 200, per_second=1)
    assert statuses[140:].count(200) >= 57


@takes_minutes(3)
def test_a_client_publishes_again_after_all_holders_restart_and_some_move(site):
    holders = site.found([f"m{number % 4}" for number in range(32)])
    client, seeds = site.client(holders[0]), itertools.count()

    def can_publish(peer):
        return all(answer.status == 200 for answer in each(peer.publish, [clustered(next(seeds)) for _ in range(4)]))

    each(client.save, [clustered(next(seeds)) for _ in range(100)], 4)
    kill(holders)
    time.sleep(2)
    for peer in holders[3::4]:
        peer.port += 100
    start(holders)
    wait_until_ready(holders)
    time.sleep(10)
    assert until(lambda: can_publish(client), 120, pause=10)


@open_bug("K19-power-cut-and-one-death")
@takes_minutes(2)
def test_four_of_five_peers_serve_after_a_power_cut(site):
    peers = site.found(5)
    ids = peers[0].save_numbered(range(1))
    time.sleep(5)
    kill(peers)
    start(peers[:4])
    serves = until(lambda: can_read(peers[0], ids), 120, pause=1)
    require(all(peer.status() for peer in peers[:4]), "a peer has not come back")
    assert serves


def held_up(peer, seconds, first_seed):
    """For each of four publishes a second, whether it failed or took over 3 s."""

    def publish(number):
        took, answer = timed(partial(peer.publish, descriptors(first_seed + number, 48)))
        return took > 3 or answer.status != 200

    return steadily(publish, 4 * seconds, per_second=4)


LARGE_DATAGRAMS = "meta length > 700"


@takes_minutes(1)
def test_one_bad_line_is_left_out_soon_after_a_general_stall(site):
    peers = site.new_peers(5)
    lines = on_own_lines(peers)
    held_up(found(peers)[0], 5, 0)
    # Every line all but stops for a few seconds, and what queued meanwhile arrives late.
    for limit, seconds in [("rate 1kbit burst 1600", 2.5), ("rate 1gbit burst 1m", 1)] * 2:
        for machine in range(5):
            shell(f"tc -n m{machine} qdisc replace dev eth0 root tbf {limit} limit 1m")
        time.sleep(seconds)
    settle(peers)
    with lines.spoiled_line(4, LARGE_DATAGRAMS):
        late = held_up(peers[0], 35, 1000)[4 * 20 :]
    assert sum(late) <= len(late) / 2


@takes_minutes(2)
def test_three_holders_on_bad_lines_are_replaced_by_sound_peers(site):
    peers = site.new_peers(8, "--split-at", 300)
    lines = on_own_lines(peers)
    held_up(found(peers)[0], 8, 0)
    sound, *slow = map(site.at, ranges(peers)[0]["serving"][:4])
    for peer in slow:
        site.enter_context(lines.spoiled_line(peers.index(peer), LARGE_DATAGRAMS))
    late = held_up(sound, 60, 1000)[4 * 35 :]
    assert sum(late) <= len(late) / 4


@open_bug("K20-slow-syncs-and-one-death", sometimes=True)
@takes_minutes(2)
def test_one_death_among_slow_disks_stops_reads_only_briefly(site):
    peers = found(on_own_disks(site.new_peers(5)))
    ids = list(peers[0].save_numbered(range(48)).values())
    time.sleep(5)
    settle(peers)

    def unreadable(_second):
        return each(lambda image_id: peers[0].get(image_id, deadline_ms=900).status != 200, ids, len(ids))

    with slow_disks(peers, 4, open_for=0):
        time.sleep(5)
        peers[4].kill()
        seconds = steadily(unreadable, 90, per_second=1)
    require(running(peers) == peers[:4], "another peer has died")
    require(until(lambda: peers[0].get(ids[0]).status == 200, 60), "reads do not return with sound disks")
    worst = max(map(sum, zip(*seconds, strict=True)))
    require(worst <= 40, f"an image was unreadable for {worst} s, which is more than the known issue")
    assert worst <= 8
