"""What the searches of `mosaic load` cost. Synthetic strangers fill most lookups with near hits, but are no crowd."""

from local_network import running_network

IMAGES = ("--images", 2000)
ONLY_SEARCHES = ("--publishes", 0, "--removals", 0, "--duration", 3, "--run", 1)


def test_an_ordinary_search_reads_little():
    with running_network(6) as network:
        network.load("preload", *IMAGES)
        network.settle()
        peers = network.load(*IMAGES, "--searches", 50, *ONLY_SEARCHES)["peers"]
        print(peers["records_per_search"], peers["cost_per"]["search"])
        assert peers["records_per_search"] < 5
        assert peers["cost_per"]["search"]["bytes"] < 60_000
