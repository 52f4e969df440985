"""A removal by id that only a dying first holder has seen must take no acknowledged listing from the catalogue."""

import subprocess
import time

import pytest

from .faults import heal
from .images import descriptors, id_of
from .marks import require
from .peers import kill, patiently, ranges
from .timing import together, until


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
