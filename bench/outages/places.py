"""Failures that take whole places at once."""

import signal
import time
from collections import Counter

from .stage import Phase, Stage, members_of, region_of


def lose_region(stage: Stage) -> None:
    """After the balancer has had a minute of searches, the region with the most majorities is lost for good."""
    stage.play([Phase("calm", 70)], stage.peers)
    ranges = stage.ranges()
    majorities = Counter({region_of(peer): 0 for peer in stage.peers})
    # A range that is on the move has members without a vote.
    for members in (members for members in map(members_of, ranges) if len(members) == 7):
        region, votes = Counter(region_of(stage.at(address)) for address in members).most_common(1)[0]
        majorities[region] += votes > 3
    stage.expect(majorities.total() == 0, f"a region has the majority in {majorities.total()} of {len(ranges)} ranges")
    lost = [peer for peer in stage.peers if region_of(peer) == majorities.most_common(1)[0][0]]
    stage.play(
        [Phase("a region is lost", 10, lambda: stage.stop(lost)), Phase("afterwards", 80, searches=0.999)],
        stage.besides(lost),
    )


def cut_off_a_tenth(stage: Stage) -> None:
    """A tenth of the peers, all in one region, are cut off and return."""
    cut = stage.random.sample([peer for peer in stage.peers if region_of(peer) == "r0"], len(stage.peers) // 10)
    phases = [
        Phase("calm", 20),
        Phase("cut off", 25, lambda: stage.cut_off(cut), searches=0.999),
        Phase("returning", 15, lambda: stage.cut_off([]), searches=0.999),
        Phase("afterwards", 20, searches=0.999, publishes=0.999),
    ]
    stage.play(phases, stage.besides(cut))


def night(stage: Stage) -> None:
    """A third of the peers say that they are part-time. Later they all go off at once, and return with their disks."""
    laptops = stage.random.sample(stage.peers, len(stage.peers) // 3)

    def declare() -> None:
        for laptop in laptops:
            stage.stop([laptop], signal.SIGTERM)
            stage.start([laptop], "--part-time")
            time.sleep(1)

    phases = [
        Phase("they say so", len(laptops) + 40, declare),
        Phase("dusk", 60, lambda: stage.stop(laptops), searches=0.999),
        Phase("night", 30, searches=0.999, publishes=0.999),
        Phase("morning", 30, lambda: stage.start(laptops, "--part-time"), searches=0.999),
    ]
    stage.play(phases, stage.besides(laptops))


def lose_quorums(stage: Stage) -> None:
    """A third of the peers go off unannounced, so that some ranges have no quorum until they return."""
    off = stage.random.sample(stage.peers, len(stage.peers) // 3)
    phases = [
        Phase("calm", 15),
        Phase("a third goes off", 20, lambda: stage.stop(off)),
        Phase("without them", 20),
        Phase("they return", 30, lambda: stage.start(off)),
    ]
    calm, _, stuck, _ = (summary["search"] for summary in stage.play(phases, stage.besides(off)))
    stage.expect(2 * stuck["complete"] < stuck["sent"], "most searches need a range without a quorum")
    stage.expect(stuck["p50_ms"] <= 2 * calm["p50_ms"], "their median is within twice the calm one")
