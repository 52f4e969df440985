"""How often a picture's edits hide it from a heavier edit, with and without the search's last resort.

It needs a build whose `SearchRun::round_behind_edits` returns nothing while the file of the second argument exists.
"""

import sys
from pathlib import Path
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from system.images import descriptors

from local_network import running_network
from mosaic_client import Client

# Edits, the share that each keeps, and its noise.
CROWDS = [(20, 0.9, 3), (100, 0.8, 5), (600, 0.9, 3), (600, 0.7, 8)]
QUERIES = [(0.06, 2), (0.1, 6), (0.15, 9), (0.25, 12), (0.5, 15), (0.5, 16), (0.7, 17), (0.9, 18)]
SEED = int(sys.argv[1]) * 10**7


def edit(original, seed, share, noise):
    chance = np.random.default_rng([3, seed])
    part = chance.permutation(original)[: round(150 * share)]
    part = (part + chance.normal(0, noise, part.shape)).clip(0, 255).astype(np.uint8)
    return np.concatenate([part, descriptors(seed, 151 - len(part))])


with running_network(3) as network, ThreadPoolExecutor(3) as pool:
    peer = network.peers[0]
    client = Client(peer.url, peer.token)
    publish = lambda images: list(pool.map(client.publish, images))
    search = lambda query: client.search(query, deadline_ms=30000)
    has_copy = lambda answer: any(result.match == "copy" for result in answer.results)
    publish(descriptors(SEED + n, 150) for n in range(400))
    for number, (count, share, noise) in enumerate(CROWDS, 1):
        seed = SEED + number * 10**5
        original = descriptors(seed, 150)
        (listed,) = publish([original])
        is_hidden = lambda answer: not has_copy(answer) and getattr(listed, "id", listed) not in [result.id for result in answer.results]
        queries = [(kind, edit(original, seed + 50000 + n, *kind)) for n, kind in enumerate(QUERIES * 8)]
        queries = [(kind, query) for kind, query in queries if has_copy(search(query))]
        publish(edit(original, seed + 1 + n, share, noise) for n in range(count))
        network.settle()
        for is_off in (True, False):
            Path(sys.argv[2]).touch() if is_off else Path(sys.argv[2]).unlink()
            answers = [search(query) for _, query in queries]
            print((count, share, noise), "without" if is_off else "with", len(answers), sum(map(is_hidden, answers)),
                  sum(not has_copy(answer) for answer in answers), sum(answer.partial for answer in answers), flush=True)
