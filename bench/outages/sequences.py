"""Deaths and restarts that follow each other closely."""

import signal
import time
from collections.abc import Sequence

from local_network import Peer

from .stage import Phase, Stage, members_of, region_of


def restart(stage: Stage, peers: Sequence[Peer], seconds: float, *options: str) -> None:
    """They are down for one of these seconds."""
    end = time.monotonic() + seconds
    stage.stop(peers, signal.SIGTERM)
    time.sleep(1)
    stage.start(peers, *options)
    time.sleep(max(0, end - time.monotonic()))


def die_in_a_row(stage: Stage) -> None:
    """In a mass outage, a range loses a holder, another 15 s later, and two witnesses 15 s after that."""
    ranges = stage.ranges()
    chosen = max(ranges, key=lambda one: int(one["bytes"]))
    victims = [*chosen["serving"][2:4], *chosen["witnesses"][:2]]
    # The outage itself costs no range more than one vote.
    others: list[str] = []
    for address in sorted({holder for one in ranges for holder in one["serving"]}):
        beside = {member for members in map(members_of, ranges) if address in members for member in members}
        if len(others) < len(stage.peers) // 12 and beside.isdisjoint([*victims, *others]):
            others.append(address)
    stage.expect(len(others) == len(stage.peers) // 12, f"the outage takes {len(others)} peers")
    outage, row = list(map(stage.at, others)), list(map(stage.at, victims))
    phases = [
        Phase("an outage", 8, lambda: stage.stop(outage)),
        Phase("a holder dies", 15, lambda: stage.stop(row[:1])),
        Phase("another", 15, lambda: stage.stop(row[1:2])),
        Phase("two witnesses", 40, lambda: stage.stop(row[2:]), searches=0.999, publishes=0.999),
    ]
    stage.play(phases, stage.besides([*outage, *row]))


def restart_in_waves(stage: Stage) -> None:
    """A twentieth of the peers restart every 4 s. Each half takes the requests while the other has its turn."""
    order = stage.random.sample(stage.peers, len(stage.peers))
    size = len(order) // 20
    for half in order[::2], order[1::2]:
        waves = [half[first : first + size] for first in range(0, len(half), size)]

        def roll(waves: Sequence[Sequence[Peer]] = waves) -> None:
            for wave in waves:
                restart(stage, wave, 4)

        stage.play([Phase("waves", 4 * len(waves), roll, searches=0.999, publishes=0.999)], stage.besides(half))


def restart_the_last_two(stage: Stage) -> None:
    """Two holders of a range die, and the other two restart before any copy of it can have been made."""
    holders = list(map(stage.at, max(stage.ranges(), key=lambda one: int(one["bytes"]))["serving"]))
    dead, last = holders[:2], holders[2:]
    # A thin line keeps the copying from ending.
    for peer in last:
        restart(stage, [peer], 10, "--max-upload", "50KB")

    def restart_both() -> None:
        short = [one for one in stage.ranges() if set(one["serving"]) <= {peer.address for peer in last}]
        stage.expect(len(short) > 0, f"{len(short)} ranges have no other copy")
        restart(stage, last, 1, "--max-upload", "100MB")

    phases = [
        Phase("two die", 15, lambda: stage.stop(dead)),
        Phase("the others restart", 15, restart_both),
        Phase("afterwards", 30, searches=0.999, publishes=0.999),
    ]
    stage.play(phases, stage.besides(holders))


def fall_below_teams(stage: Stage) -> None:
    """A region is lost, and by default too few peers for teams are left. The last phase outlasts the mass outage."""
    lost = [peer for peer in stage.peers if region_of(peer) == "r0"]
    left = stage.besides(lost)
    # Hot words split under the first searches, outage or not.
    stage.play([Phase("calm", 90)], left)
    before = left[0].status()["vocabulary"]["words"]
    stage.play([Phase("a region is lost", 10, lambda: stage.stop(lost)), Phase("afterwards", 130)], left)
    after = left[0].status()["vocabulary"]["words"]
    stage.expect(after <= 1.2 * before, f"{before} words have become {after}")
