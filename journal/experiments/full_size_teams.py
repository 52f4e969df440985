"""The busiest of 15,000 teams, before and after the rules for balance have acted. See ../full-size-balance.md.

python3 full_size_teams.py keys.txt [BUSY_TEAM [COPING_SHARE]]    # from full_size_keys.cpp

The rules are played in turns, with no delay. Each decision takes the mean from a sample of teams, as a peer does.
"""

import sys

import numpy as np

TEAMS, RANGES, IMAGES, SECONDS, SHARDS, SAMPLED = 15_000, 131_072, 600_000, 600, 256, 30
POSTING_BYTES, RECORD_BYTES, CATALOGUE_BYTES = 100, 20_000, 160
BYTES, POSTINGS, PARCELS, LOOKUPS, MESSAGES, CATALOGUES = range(6)
# A peer's CPU in ms a second, fitted to 480 real peers. Half of a lookup's cost is taken to be the asker's.
ANY_PEER, A_MESSAGE, A_PARCEL, A_PARCEL_PASSED_ON = 4.6, 0.095, 0.157, 0.03
A_CATALOGUE = {"prompt": 7.5, "crowded": 4.0, "many publishers": 0}

random = np.random.default_rng(1)
rows = np.loadtxt(sys.argv[1], skiprows=1)
busy_team, coping = map(float, [*sys.argv[2:], *("1.4", "1.75")[len(sys.argv) - 2 :]])


def preloaded(hot_set):
    """Each word's range and loads, and what each range holds besides."""
    words = np.zeros((len(rows), 6))
    words[:, BYTES], words[:, POSTINGS] = POSTING_BYTES * rows[:, 2], rows[:, 2]
    words[:, PARCELS] = rows[:, 5 + 2 * hot_set] / SECONDS
    words[:, [LOOKUPS, MESSAGES]] = rows[:, 8 + 2 * hot_set : 10 + 2 * hot_set]
    besides = np.zeros((RANGES, 6))
    besides[:, CATALOGUES] = np.bincount(random.integers(RANGES, size=SHARDS), minlength=RANGES)
    besides[:, BYTES] = RECORD_BYTES * random.poisson(IMAGES / RANGES, RANGES)
    besides[:, BYTES] += besides[:, CATALOGUES] * CATALOGUE_BYTES * IMAGES / SHARDS
    return rows[:, 0].astype(int), words, besides


def summed(places, loads, count):
    return np.stack([np.bincount(places, column, count) for column in loads.T], axis=1)


def describe(when, teams):
    shares = teams / teams.mean(axis=0)
    print(f"{when}: postings {shares[:, POSTINGS].max():.2f}, parcels {shares[:, PARCELS].max():.2f}, ", end="")
    print(f"lookups {shares[:, LOOKUPS].max():.2f}")
    for name, a_catalogue in A_CATALOGUE.items():
        other = ANY_PEER + A_MESSAGE * teams[:, MESSAGES] / 4 + A_PARCEL_PASSED_ON * teams[:, PARCELS]
        first = other + A_PARCEL * teams[:, PARCELS] + a_catalogue * teams[:, CATALOGUES]
        cpu = first / (first.mean() / 4 + other.mean() * 3 / 4)
        print(f"  CPU, {name}: first holders {cpu.mean():.2f}, busiest {cpu.max():.2f}, {(cpu > 2).sum()} above 2")


def over(teams, measure, limit):
    """The teams that find themselves above the limit, and the mean that each sees."""
    means = teams[random.integers(TEAMS, size=(TEAMS, SAMPLED)), measure].mean(axis=1)
    return np.flatnonzero(teams[:, measure] > limit * means), means


def split_hot_words(places, words, owner, teams):
    busy, means = over(teams, LOOKUPS, coping)
    left, chosen = dict(zip(busy, teams[busy, LOOKUPS], strict=True)), []
    hot = np.flatnonzero(words[:, LOOKUPS] >= means[owner[places]] / 3)
    for word in hot[np.argsort(-words[hot, LOOKUPS])]:
        if left.get(team := owner[places[word]], 0) > coping * means[team]:
            left[team] -= words[word, LOOKUPS]
            chosen.append(word)
    parts = random.dirichlet([8] * 8, len(chosen))[:, :, None] * words[chosen][:, None, :]
    places = np.concatenate([np.delete(places, chosen), random.integers(RANGES, size=8 * len(chosen))])
    return places, np.concatenate([np.delete(words, chosen, axis=0), parts.reshape(-1, 6)]), len(chosen)


def move_ranges(ranges, owner, teams, limits):
    mean, moves = teams.mean(axis=0)[[BYTES, LOOKUPS]], 0
    for team in np.unique(np.concatenate([over(teams, measure, limit)[0] for measure, limit in limits])):
        held = np.flatnonzero(owner == team)
        near = (team + random.choice([*range(-6, 0), *range(1, 7)], 10, replace=False)) % TEAMS
        mine, moved = teams[team, [BYTES, LOOKUPS]] / mean, ranges[held][:, None, [BYTES, LOOKUPS]] / mean
        theirs = teams[near][None, :, [BYTES, LOOKUPS]] / mean
        gain = (mine**4 - (mine - moved) ** 4 - (theirs + moved) ** 4 + theirs**4).sum(axis=2)
        gain[(theirs + moved > np.maximum(1.4 if mine.max() > 1.8 else 1.2, mine - moved)).any(axis=2)] = 0
        if gain.max() > 0.3:
            which, to = np.unravel_index(gain.argmax(), gain.shape)
            owner[held[which]] = near[to]
            teams[team] -= ranges[held[which]]
            teams[near[to]] += ranges[held[which]]
            moves += 1
    return moves


for hot_set in (0, 1):
    places, words, besides = preloaded(hot_set)
    owner = (np.arange(1, RANGES + 1) * TEAMS - 1) // RANGES
    assert (owner[places] == rows[:, 1]).all()
    ranges = besides + summed(places, words, RANGES)
    teams = summed(owner, ranges, TEAMS)
    describe(f"hot set {hot_set}, as dealt", teams)
    unread = ranges * (np.arange(6) != LOOKUPS) + 1e-9
    moves = sum(move_ranges(unread, owner, summed(owner, unread, TEAMS), [(BYTES, busy_team)]) for _ in range(8))
    describe(f"after {moves} moves for bytes", summed(owner, ranges, TEAMS))
    splits = moves = 0
    for turn in range(12):
        places, words, count = split_hot_words(places, words, owner, summed(owner, ranges, TEAMS))
        ranges, splits = besides + summed(places, words, RANGES), splits + count
        limits = [(BYTES, busy_team), (LOOKUPS, 1.75)][: 1 + (turn >= 2)]
        moves += move_ranges(ranges, owner, summed(owner, ranges, TEAMS), limits)
    describe(f"after {splits} splits and {moves} more moves", summed(owner, ranges, TEAMS))
