"""What the searches of `mosaic load` cost. Synthetic strangers fill most lookups with near hits, but are no crowd."""

from local_network import running_network

IMAGES = ("--images", 2000)
ONLY_SEARCHES = ("--searches", 50, "--publishes", 0, "--removals", 0, "--duration", 3, "--run", 1)
DATAGRAMS_OF_SEARCHES = 'mosaic_class_datagrams_sent_total{class="search"}'


def test_an_ordinary_search_reads_little():
    with running_network(6) as network:
        network.load("preload", *IMAGES)
        network.settle()
        summary = network.load(*IMAGES, *ONLY_SEARCHES)
        assert summary["peers"]["records_per_search"] < 5
        # At most 48 kB, where one record takes 17.
        assert summary["peers"]["metric_sums"][DATAGRAMS_OF_SEARCHES] < 40 * summary["search"]["sent"]
