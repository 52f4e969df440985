"""Plays one failure. It exits with 1 if an answer was wrong, a target was missed, or the network did not heal."""

import argparse
import sys
from collections.abc import Callable
from functools import partial

from isolation import enter_own_network

from local_network import running_network

from .copies import doze, lose_the_last_copy
from .places import cut_off_a_tenth, lose_quorums, lose_region, night
from .sequences import die_in_a_row, fall_below_teams, restart_in_waves, restart_the_last_two
from .stage import Stage

SCENARIOS: dict[str, Callable[[Stage], None]] = {
    "region": lose_region,
    "night": night,
    "tenth": cut_off_a_tenth,
    "quorums": lose_quorums,
    "row": die_in_a_row,
    "waves": restart_in_waves,
    "last-two": restart_the_last_two,
    "shrink": fall_below_teams,
    "doze": partial(doze, says_so=True),
    "unannounced-doze": partial(doze, says_so=False),
    "last-copy": lose_the_last_copy,
}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--peers", type=int, default=120, help="in three regions")
    parser.add_argument("--images", type=int, default=1500)
    parser.add_argument("--searches", type=float, default=15, help="a second")
    parser.add_argument("--publishes", type=float, default=2, help="a second, with a quarter as many removals")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    enter_own_network()
    rates = ("--searches", options.searches, "--publishes", options.publishes, "--removals", options.publishes / 4)
    with running_network(options.peers, ("--max-cores", 1), ("--regions", 3)) as network:
        network.load("preload", "--images", options.images, "--concurrency", 64)
        network.settle()
        stage = Stage(network, options.images, rates, options.seed)
        SCENARIOS[options.scenario](stage)
        stage.verify()
    return 1 if stage.misses else 0


if __name__ == "__main__":
    sys.exit(main())
