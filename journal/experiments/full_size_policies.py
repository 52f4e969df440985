"""Counts the splits and moves that rules for balance would make among 15,000 teams. See ../calm-balance.md.

python3 full_size_policies.py words.txt     # from full_size_loads.cpp
"""

import random
import sys
from pathlib import Path

TEAMS, RANGES = 15_000, 131_072


def play(rates, least_word, split_above, until_coping, move_above, fair):
    random.seed(1)
    mean = sum(rates) / TEAMS
    words = [[] for _ in range(RANGES)]
    owner = [r * TEAMS // RANGES for r in range(RANGES)]
    held = [[] for _ in range(TEAMS)]
    load = [0.0] * TEAMS
    for r in range(RANGES):
        held[owner[r]].append(r)

    def place(shares):
        for share in shares:
            r = random.randrange(RANGES)
            words[r].append(share)
            load[owner[r]] += share

    place(rate / mean for rate in rates)
    splits = moves = 0
    for turn in range(12):
        successors = []
        for team in (team for team in range(TEAMS) if load[team] > split_above):
            for word, r in sorted(((w, k) for k in held[team] for w in words[k] if w >= least_word), reverse=True):
                if until_coping and load[team] <= split_above:
                    break
                words[r].remove(word)
                load[team] -= word
                splits += 1
                parts = [random.gammavariate(8, 1) for _ in range(8)]
                successors += [word * part / sum(parts) for part in parts]
        place(successors)
        for team in (team for team in range(TEAMS) if turn >= 2 and load[team] > move_above):
            to = min(((team + random.randrange(1, 12)) % TEAMS for _ in range(5)), key=load.__getitem__)
            best, chosen = 0.3, None
            for r in held[team]:
                share = sum(words[r])
                gain = load[team] ** 4 - (load[team] - share) ** 4 - (load[to] + share) ** 4 + load[to] ** 4
                if load[to] + share <= max(fair, load[team] - share) and gain > best:
                    best, chosen = gain, r
            if chosen is not None:
                held[team].remove(chosen)
                held[to].append(chosen)
                owner[chosen] = to
                load[team] -= sum(words[chosen])
                load[to] += sum(words[chosen])
                moves += 1
    return f"{splits} splits, {moves} moves, busiest {max(load):.2f}"


rows = [line.split() for line in Path(sys.argv[1]).read_text().splitlines()[1:]]
for column in (2, 3):
    for rule in (
        (1 / 3, 1.2, False, 1.4, 1.3),
        (1 / 3, 1.7, True, 1.8, 1.4),
        (2 / 3, 1.7, True, 1.7, 1.4),
        (1, 1.7, True, 1.7, 1.5),
    ):
        print(column, rule, play([float(row[column]) for row in rows], *rule))
