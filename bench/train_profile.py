"""The workload from which `make profile` learns what code is hot. Code that it never reaches is compiled for size."""

import time

import many_peers
import standard

from local_network import running_network

PEERS = 120
IMAGES = 3 * PEERS
BULK_IMAGES = 6000


def many_light_peers() -> None:
    with running_network(PEERS, cluster_options=("--machines", 7)) as network:
        many_peers.populate(network, IMAGES)
        many_peers.run_load(network, IMAGES, searches=2, publishes=2, seconds=10)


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
