"""What is copied while holders are away."""

import signal
import time
from collections.abc import Sequence

from local_network import Peer

from .sequences import restart
from .stage import Phase, Stage, members_of, only


def total(metric: str, peers: Sequence[Peer]) -> float:
    lines = [line for peer in peers for line in peer.request("GET", "/metrics").body.decode().splitlines()]
    return sum(float(line.split()[-1]) for line in lines if line.startswith(f"{metric} "))


def doze(stage: Stage, *, says_so: bool) -> None:
    """Eight peers go off 13 s apart, which is no mass outage, and later return together with their disks."""
    copied = "mosaic_repair_bytes_received_total"
    sleepers = stage.random.sample(stage.peers, 8)
    others = stage.besides(sleepers)
    option = f"--part-time={str(says_so).lower()}"
    for sleeper in sleepers:
        restart(stage, [sleeper], 2, option)
    # Hot words split under the first searches, and ranges move. The second phase shows what is left of that.
    stage.play([Phase("warming up", 150), Phase("calm", 60)], others)
    held = sum(one["bytes"] for one in stage.ranges() for sleeper in sleepers if sleeper.address in one["serving"])
    counts = [-total(copied, stage.peers)]

    def go_off() -> None:
        for sleeper in sleepers:
            counts.append(total(copied, [sleeper]))
            stage.stop([sleeper], signal.SIGTERM)
            time.sleep(13)

    phases = [
        Phase("they go off", 13 * len(sleepers), go_off, searches=0.999),
        Phase("night", 120, searches=0.999, publishes=0.999),
        Phase("morning", 90, lambda: stage.start(sleepers, option), searches=0.999, publishes=0.999),
    ]
    stage.play(phases, others)
    # What they missed is theirs too.
    hold = sum(one["bytes"] for one in stage.ranges() for sleeper in sleepers if sleeper.address in one["serving"])
    in_all = sum(counts) + total(copied, stage.peers)
    stage.expect(
        in_all < 1.2 * max(held, hold),
        f"they held {held / 1e6:.1f} MB and hold {hold / 1e6:.1f} MB; {in_all / 1e6:.1f} MB were copied, "
        f"{total(copied, sleepers) / 1e6:.1f} MB of that to them",
    )


def lose_the_last_copy(stage: Stage) -> None:
    """Of a range's voters only one holder is left, and 50 s later that dies too. An operator then recovers."""
    last, *first = map(stage.at, members_of(max(stage.ranges(), key=lambda one: int(one["bytes"]))))
    left = stage.besides([last, *first])
    phases = [
        Phase("six voters die", 50, lambda: stage.stop(first)),
        Phase("the last holder dies", 10, lambda: stage.stop([last])),
        Phase("recover", 40, lambda: stage.expect(left[0].request("POST", "/v1/recover").status == 200, "it ends")),
        Phase("afterwards", 20, searches=0.999, publishes=0.999),
    ]
    stage.play(phases, left)
    stage.network.load("verify", "--images", stage.images, "--sample", stage.images, *only(left))
    print(f"all {stage.images} preloaded images are found")
