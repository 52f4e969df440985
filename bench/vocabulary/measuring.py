"""What the vocabulary's benchmarks share. Run them from the repository's root with PYTHONPATH=scripts."""

import time
from collections.abc import Sequence
from typing import Any

from local_network import Network, Peer

# Longer than a peer takes to notice a long list, so that "no handover" means "none to come".
NOTICE_S = 4


def vocabulary(network: Network) -> Any:
    return network.peers[0].status()["vocabulary"]


def words(peer: Peer) -> Any:
    return peer.request("GET", "/v1/words").json()


def metric(peer: Peer, name: str) -> float:
    lines = peer.request("GET", "/metrics").body.decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.split()[0] == name)


def total(peers: Sequence[Peer], name: str) -> float:
    return sum(metric(peer, name) for peer in peers)


def listed_images(peer: Peer) -> list[str]:
    ids: list[str] = []
    after = ""
    while True:
        page = peer.request("GET", "/v1/listings" + (f"?after={after}" if after else "")).json()
        ids += [listing["id"] for listing in page["listings"]]
        if not (after := page["next"]):
            return ids


def settle_for_good(network: Network) -> None:
    digest = None
    while True:
        network.settle(timeout_s=600)
        before, digest = digest, vocabulary(network)["digest"]
        if digest == before:
            return
        time.sleep(NOTICE_S)


def searches_only(rate: float, seconds: float) -> tuple[object, ...]:
    return ("--searches", rate, "--publishes", 0, "--removals", 0, "--duration", seconds)


def balance(summary: Any) -> str:
    busiest = summary["peers"]["busiest_over_mean"]
    return ", ".join(f"{measure} {busiest[measure] or 0:.2f}" for measure in ("postings", "lookups", "cpu"))
