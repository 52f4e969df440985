"""Peers find their providers from their addresses, so that a provider's outage stops no range."""

import location
import numpy as np
import pytest
from internet import is_possible

pytestmark = pytest.mark.skipif(not is_possible(), reason="network namespaces need root, with the right to make them")

DATABASE = "/usr/share/libloc-location/location.db"
# From the numbers that are kept for examples. The first has several blocks, which share no prefix of their own.
PROVIDERS = {64496: range(0, 16, 2), 64497: (1, 3, 5), 64498: (7, 9), 64499: (11, 13), 64500: (15,)}


def write_database(path):
    writer = location.Writer()
    for provider, blocks in PROVIDERS.items():
        for block in blocks:
            writer.add_network(f"198.18.{block}.0/24").asn = provider
    writer.write(str(path))


def give_database(servers, path):
    for server in servers:
        server.prefix = ["unshare", "--mount", "sh", "-c", f'mount --bind {path} {DATABASE} && exec "$@"', "sh"]


def log_of(server):
    return (server.folder / "log").read_text()


def test_half_of_the_peers_fail_with_their_provider_and_searches_and_publishes_go_on(internet, tmp_path):
    write_database(tmp_path / "providers.db")
    servers = internet.farm([f"198.18.{block}.1" for block in range(16)])
    give_database(servers, tmp_path / "providers.db")
    internet.found(servers)
    lost, left = servers[::2], servers[1::2]
    assert all("provider is AS64496" in log_of(server) for server in lost)
    before, after = tmp_path / "before.npy", tmp_path / "after.npy"
    for seed, picture in enumerate((before, after)):
        np.save(picture, np.random.default_rng(seed).integers(0, 120, (300, 128), np.uint8))
    left[0].ask("publish", before)

    for server in lost:
        server.peer.kill()
    left[0].ask("publish", after)
    for picture in (before, after):
        answer = left[1].ask("search", picture)
        assert not answer["partial"] and answer["results"][0]["match"] == "identical"


def test_a_peer_runs_with_debians_database_or_a_damaged_one(internet, tmp_path):
    servers = internet.farm([f"198.18.{block}.1" for block in range(3)])
    (tmp_path / "empty").touch()
    give_database(servers[1:2], tmp_path / "empty")
    internet.found(servers)
    assert ["provider is unknown" in log_of(server) for server in servers] == [False, True, False]
