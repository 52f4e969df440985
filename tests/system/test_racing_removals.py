"""Removals that overlap with publishes, or with a holder's death."""

import itertools
import subprocess
import time
from functools import partial

import pytest

from .faults import cut, heal
from .images import descriptors, id_of
from .marks import needs_prompt_cores, open_bug, require, takes_minutes
from .peers import kill, patiently, ranges, settle
from .test_unfinished_replacements import are_refused_for_room
from .timing import each, meanwhile, together, until

# A removal by name passes at full peers, also while a client keeps trying to publish under that name.


@needs_prompt_cores
def test_a_removal_by_name_passes_beside_a_publish_that_full_peers_refuse(site):
    peer, *_ = holders = site.found(3, "--max-disk", "4MiB")
    far = site.distant_client(peer, 120)
    for n in range(6):
        peer.save(descriptors(n, 20), name=f"n{n}")
    numbers = itertools.count(100)
    is_full = until(lambda: are_refused_for_room(holders, [next(numbers) for _ in range(4)]), 120, pause=0)
    require(is_full, "the stores do not fill")

    def removal(n):
        name = f"n{n}"
        with meanwhile(lambda: peer.publish(descriptors(50 + n, 300), name=name, deadline_ms=300).status) as tries:
            time.sleep(1)
            status = far.remove_named(name).status
        require(set(tries) == {503}, tries)
        return status

    statuses = each(removal, range(6))
    assert statuses == [200] * 6, statuses


@needs_prompt_cores
def test_a_removal_by_name_ends_beside_two_images_that_take_turns(site):
    peer, *_ = site.found(4)
    far = site.distant_client(peer, 150)

    def removal(n):
        turns = itertools.cycle([(descriptors(2 * n + i, 8), {text: "x"}) for i, text in enumerate(["url", "rights"])])

        def replace():
            rows, text = next(turns)
            return peer.publish(rows, name=f"n{n}", replace=True, **text)

        with meanwhile(replace):
            time.sleep(0.5)
            return far.remove_named(f"n{n}").status

    statuses = each(removal, range(4))
    require(set(statuses) <= {200, 503}, statuses)
    require(all(far.remove_named(f"n{n}").status in (200, 404) for n in range(4)), "it is busy once the images rest")
    assert statuses == [200] * 4


# Once a publish and a removal that overlap are both answered, the catalogue and GET agree on which came last.


def seconds_of_disagreement(peer, rows, name):
    began, seconds = time.monotonic(), 0
    while not peer.has(id_of(rows)) and peer.catalogue(name=name) and seconds < 60:
        time.sleep(0.1)
        seconds = round(time.monotonic() - began, 1)
    return seconds


@pytest.mark.parametrize("gives_name", [False, True])
def test_the_catalogue_agrees_with_get_after_a_removal_by_id_overlaps_a_publish(site, gives_name):
    peer, *_ = site.found(4)
    far = site.distant_client(peer, 40)

    def race(n):
        name, rows = f"n{n}", descriptors(n, 20)
        answers = together(
            lambda: far.publish(rows, name=name),
            lambda: peer.remove(id_of(rows), **({"name": name} if gives_name else {})),
            delays=[0, 0.03 + n * 0.004],
        )
        require([answer.status for answer in answers] == [200, 200], answers)
        return seconds_of_disagreement(peer, rows, name)

    wrong = [seconds for seconds in each(race, range(30), 6) if seconds]
    assert not wrong, f"{len(wrong)} of 30 were 404 but in the catalogue, for {wrong} s"


@takes_minutes(2)
def test_the_catalogue_agrees_with_get_on_lossy_lines(site):
    peer, *_ = site.found(4, "--impair-loss", 10)
    far = site.distant_client(peer, 10)

    def race(n):
        name, rows = f"n{n}", descriptors(n, 200)
        answers = together(
            lambda: far.publish(rows, name=name), lambda: peer.remove(id_of(rows)), delays=[0, 0.02 + n % 50 * 0.0012]
        )
        return seconds_of_disagreement(peer, rows, name) if [answer.status for answer in answers] == [200, 200] else 0

    wrong = [seconds for seconds in each(race, range(1500), 8) if seconds]
    require(all(seconds < 60 for seconds in wrong), "the catalogue stays wrong")
    assert not wrong, f"{len(wrong)} of 1500 were 404 but in the catalogue, for {wrong} s"


def test_a_hurried_removal_by_id_passes_beside_a_broken_path(site):
    peers = site.found(5)
    peer = peers[0]
    ids = list(peer.save_numbered(range(20)).values())
    settle(peers)
    cut(peer, peers[1])
    time.sleep(10)
    # These teach the peer its detours.
    require([peer.remove(one).status for one in ids[:10]] == [200] * 10, "patient removals pass")
    assert [peer.remove(one, deadline_ms=1400).status for one in ids[10:]] == [200] * 10


# A removal by id that only a dying first holder has seen must take no acknowledged listing from the catalogue.


def first_holder(views, image):
    key = int.from_bytes(bytes.fromhex(image)[:8], "little")
    return [view for view in views if int(view["range"].split("/")[0], 16) <= key][-1]["serving"][0]


def lose_all(sender, receivers):
    ports = ", ".join(str(peer.port) for peer in receivers)
    rules = f"""
        add table ip cut
        add chain ip cut input {{ type filter hook input priority 0; }}
        add rule ip cut input udp sport {sender.port} udp dport {{ {ports} }} drop
    """
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


@pytest.mark.parametrize("trigger", ["outage_and_death", "control_no_outage", "control_no_death"])
def test_the_catalogue_has_a_listing_whose_removal_died_with_the_first_holder(site, trigger):
    peers = site.found(5)
    doomed = site.at(ranges(peers)[0]["serving"][0])
    others = [peer for peer in peers if peer is not doomed]
    publisher, remover = site.distant_client(others[0], 400), site.distant_client(others[0], 100)
    for n in range(3):
        publisher.save(descriptors(900 + n, 10), name=f"warm{n}")
        remover.save(descriptors(910 + n, 10), name=f"warm{n}")
    views = ranges(peers)
    pictures = [rows for n in range(300) if first_holder(views, id_of(rows := descriptors(n, 10))) == doomed.address][
        :6
    ]
    require(pictures, views)
    ids = [id_of(rows) for rows in pictures]

    def faults():
        """Its line is out for half a second. A moment later its machine, which also runs the remover, dies."""
        if trigger != "control_no_outage":
            lose_all(doomed, others)
        time.sleep(0.55)
        heal()
        time.sleep(0.17)
        if trigger != "control_no_death":
            kill([doomed, remover])

    answers = together(
        *[lambda n=n: publisher.publish(pictures[n], name=f"n{n}") for n in range(len(ids))],
        *[lambda image=image: remover.remove(image) for image in ids],
        faults,
        delays=[0] * len(ids) + [0.75] * len(ids) + [0.985],
    )
    print("publishes and removals", [answer.status for answer in answers[:-1]])
    peer = others[0]

    def missing():
        listed = {listing["id"] for listing in peer.catalogue()}
        return [
            n for n, image in enumerate(ids) if answers[n].status == 200 and peer.has(image) and image not in listed
        ]

    until(lambda: not missing(), 30, 1)
    wrong = missing()
    print("live", [peer.has(image) for image in ids], "not in the catalogue", wrong)
    for n in wrong:
        if n % 2:
            answer = patiently(lambda n=n: peer.publish(descriptors(500 + n, 10), name=f"n{n}", replace=True))
        else:
            answer = patiently(lambda n=n: peer.remove_named(f"n{n}"))
        print("replacement" if n % 2 else "removal by name", answer, "old image still there:", peer.has(ids[n]))
    assert not wrong


# A slow publish that two removals by id overtake.


@pytest.mark.parametrize("unless_removed", [True, False], ids=["unless_removed", "control"])
def test_a_publish_that_two_removals_overtake_is_not_forbidden(site, unless_removed):
    peer, *_ = site.found(4)
    far = site.distant_client(peer, 400)
    stranger = site.client(peer, own_key=True)
    for n in range(3):
        far.save(descriptors(900 + n, 10), name=f"warm{n}")

    def race(n):
        rows = descriptors(n, 10)
        stranger.save(rows, name="theirs")

        def again():
            return [
                peer.remove(id_of(rows)).status,
                peer.publish(rows, name=f"b{n}").status,
                peer.publish(rows, name=f"b{n}", title="new", unless_removed=unless_removed).status,
            ]

        answers = together(
            lambda: far.publish(rows, name=f"a{n}"),
            lambda: peer.remove(id_of(rows)),
            again,
            delays=[0, 0.75, 1.1 + n * 0.06],
        )
        return answers[0].status

    assert set(each(race, range(16), 4)) <= {200, 503}


def test_only_one_of_two_racing_removals_counts_the_listing(site):
    peer, *_ = site.found(3)
    counts = []
    for n in range(10):
        removal = partial(peer.remove, peer.save(descriptors(n, 8), name="a"))
        answers = each(lambda remove: remove(), [removal, removal])
        counts.append(sum(answer.body["removed"] for answer in answers if answer.status == 200))
    assert max(counts) <= 1, counts


@open_bug("overtaken-publish-is-not-counted", sometimes=True)
def test_a_removal_counts_a_publish_that_it_overtakes(site):
    peer, *_ = site.found(3)
    far = site.distant_client(peer, 100)
    for n in range(12):
        rows = descriptors(n, 8)
        published, removal = together(
            partial(far.publish, rows, name="a"), partial(peer.remove, id_of(rows)), delays=[0, 0.1 + 0.03 * n]
        )
        if published.status == removal.status == 200:
            assert removal.body["removed"] + peer.has(id_of(rows)) == 1
