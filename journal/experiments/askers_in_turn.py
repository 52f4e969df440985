"""Times several programs as askers of one network, in turn. See ../fewer-teams.md.

PYTHONPATH=scripts:bench python3 journal/experiments/askers_in_turn.py PEERS SEED_FILE PROGRAM...
"""

import json
import sys
from contextlib import ExitStack
from pathlib import Path

from many_peers import populate

import local_network

IMAGES = 2000
SEARCHES, SECONDS = 20, 20

peers, seed, *programs = sys.argv[1:]
with local_network.running_network(int(peers), ("--freeze-vocabulary",), ("--machines", 16)) as network, ExitStack() as stack:
    populate(network, IMAGES, Path(seed))
    usual, askers = local_network.PROGRAM, []
    for program, sponsor in zip(programs, network.peers):
        local_network.PROGRAM = program
        askers.append(stack.enter_context(local_network.another_publisher(sponsor)))
    local_network.PROGRAM = usual
    words = network.peers[0].status()["vocabulary"]["words"]
    local_network.wait_for(lambda: all(a.status()["vocabulary"]["words"] == words for a in askers), "the words")
    for turn in range(4):
        for program, asker in zip(programs, askers):
            options = ("--images", IMAGES, "--searches", SEARCHES, "--publishes", 0, "--removals", 0)
            run = asker.run("load", *options, "--duration", SECONDS if turn else 4, "--json", check=False)
            summary = json.loads(run.stdout)
            print(turn, Path(program).name, json.dumps({**summary, "timeline": None}), flush=True)
