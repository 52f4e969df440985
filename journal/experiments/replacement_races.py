"""Racing replacements, their latency, and removal by name, on six real peers. See ../replacing-and-amending.md.

MOSAIC_PROGRAM=PROGRAM PYTHONPATH=scripts:python python3 journal/experiments/replacement_races.py
"""

import statistics
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from local_network import running_network
from mosaic_client import Client


def publish(client: Client, name: str, replace: bool = True) -> float:
    descriptors = np.random.default_rng().integers(0, 128, (20, 128), dtype=np.uint8)
    began = time.monotonic()
    client.publish(descriptors, name=name, replace=replace)
    return 1000 * (time.monotonic() - began)


with running_network(6) as network, ThreadPoolExecutor(12) as pool:
    clients = [Client(peer.url, peer.token) for peer in network.peers]
    for racers in (1, 2, 6):
        times = []
        for name in (f"{racers} {number}" for number in range(20)):
            times += pool.map(publish, clients[:racers], [name] * racers)
        names = Counter(listing.name for listing in clients[0].listings())
        left = Counter(names[f"{racers} {number}"] for number in range(20))
        print(f"{racers} at once: left {dict(left)}, median {statistics.median(times):.0f} ms, most {max(times):.0f}")
    print(f"plain: median {statistics.median(publish(clients[0], f'p{n}', False) for n in range(20)):.0f} ms")
    list(pool.map(publish, clients * 50, ["same"] * 300, [False] * 300))
    began = time.monotonic()
    print(f"removed {clients[0].remove_named('same').removed} of 300 in {time.monotonic() - began:.2f} s")
