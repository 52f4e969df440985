"""The workload from which `make profile` learns what code is hot. Code that it never reaches is compiled for size."""

import time
from collections.abc import Iterator
from contextlib import contextmanager

import many_peers
import standard

from local_network import Network, running_network

PEERS = 240
IMAGES = 3 * PEERS
BULK_IMAGES = 6000


@contextmanager
def light_peers() -> Iterator[Network]:
    """With teams and hubs, as at full size."""
    with running_network(PEERS, ("--hubs-from", PEERS // 2), ("--machines", 12)) as network:
        many_peers.populate(network, IMAGES)
        yield network


def many_light_peers() -> None:
    with light_peers() as network:
        many_peers.run_load(network, IMAGES, searches=3, publishes=1, seconds=30)


def few_full_peers() -> None:
    """Long lists, with their merges, splits and repair."""
    with running_network(6) as network:
        network.load("preload", "--images", BULK_IMAGES)
        network.settle()
        network.load("--images", BULK_IMAGES, "--duration", 10)
        network.peers[-1].kill()
        network.cluster("add", "--peers", 1)
        time.sleep(10)


if __name__ == "__main__":
    many_light_peers()
    few_full_peers()
    standard.main()
