"""What filters, profiles and alerts cost through each interface, as a collection grows.

PYTHONPATH=scripts:python python3 bench/filters.py [--listings 100 100000] [--descriptors 300] [--copies 300]
"""

import argparse
import os
import statistics
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any
from urllib.parse import urlencode

import numpy as np
from picture_wait import start_browser

from local_network import Peer, another_publisher, running_network
from mosaic_client import Client

PEERS = 3
ROUNDS = 15
FILTERS: list[dict[str, Any]] = [{}, {"mine": "true"}, {"text": "hare"}, {"rights": "cc0"}, {"since": "2020-01-01"}]

SEARCH_ON_THE_PAGE = """
    const [id, filter, done] = arguments, form = document.getElementById("filter-form");
    for (const name of ["text", "rights", "since"]) form.elements[name].value = filter[name] ?? "";
    form.elements.mine.checked = "mine" in filter;
    new MutationObserver((_, watcher) => {
      if (document.querySelector("#results .result")) done(watcher.disconnect());
    }).observe(document.getElementById("results"), { childList: true });
    location.hash = `#search?id=${id}&round=${Math.random()}`;"""


def compare(label: str, actions: dict[str, Callable[[], object]]) -> None:
    """Takes them in turn, so that the machine's other work falls on all alike."""
    waits: dict[str, list[float]] = {name: [] for name in actions}
    for _ in range(ROUNDS):
        for name, action in actions.items():
            started = time.monotonic()
            action()
            waits[name].append(1000 * (time.monotonic() - started))
    figures = (f"{name} {statistics.median(taken):.1f} ({max(taken):.0f})" for name, taken in waits.items())
    print(f"{label}, median (most) ms: {', '.join(figures)}", flush=True)


def fill(peer: Peer, numbers: range, descriptors: int) -> None:
    def publish(number: int) -> None:
        image = np.random.default_rng(number).exponential(25, (descriptors, 128)).clip(0, 255).astype(np.uint8)
        client.publish(image, name=f"prints/{number}.tif", title=f"Print {number}", rights="CC BY 4.0")

    client = Client(peer.url, peer.token)
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(publish, numbers))


def publish_picture(peer: Peer, stranger: Peer, copies: int) -> str:
    """Ours is the worst copy of the stranger's picture, whose id this returns."""
    random = np.random.default_rng()
    original = random.exponential(25, (300, 128))

    def copy(noise: float) -> Any:
        return (original + random.normal(0, noise, original.shape)).clip(0, 255).astype(np.uint8)

    client, theirs = Client(peer.url, peer.token), Client(stranger.url, stranger.token)
    ours = client.publish(copy(8), name="42.tif", title="Hare", rights="CC0")
    query, *_ = [theirs.publish(copy(3), name="stock") for _ in range(copies)]
    answer = client.search(query, k=1, mine=True)
    if answer.partial or [result.id for result in answer.results] != [ours]:
        print(f"MISSED: our picture behind {copies} copies: {answer}")
    return query


def time_searches(peer: Peer, query: str) -> None:
    client = Client(peer.url, peer.token)
    with start_browser() as browser:
        browser.get(peer.url)
        interfaces: dict[str, Callable[[dict[str, Any]], object]] = {
            "HTTP": lambda given: peer.request("POST", f"/v1/search?id={query}&{urlencode(given)}").json()["results"],
            "Python": lambda given: client.search(query, **given),
            "command": lambda given: peer.run("search", query, *(f"--{name}={text}" for name, text in given.items())),
            "page": lambda given: browser.execute_async_script(SEARCH_ON_THE_PAGE, query, given),
        }
        for label, search in interfaces.items():
            cases = FILTERS + [{"profiles": "true"}] * (label in ("HTTP", "Python"))
            compare(f"  {label}", {next(iter(given), "no filter"): partial(search, given) for given in cases})


def time_profiles(peer: Peer) -> None:
    client = Client(peer.url, peer.token)
    compare(
        "profile",
        {
            "HTTP read": lambda: peer.request("GET", "/v1/profile").json()["name"],
            "HTTP change": lambda: peer.request("PATCH", "/v1/profile?name=Museum").json()["saved"],
            "Python read": client.profile,
            "Python change": lambda: client.set_profile(name="Museum"),
            "command read": lambda: peer.run("profile"),
            "command change": lambda: peer.run("profile", "--name", "Museum"),
        },
    )


def time_alerts(peer: Peer, runs: int) -> None:
    for _ in range(runs):
        started = time.monotonic()
        done = peer.run("copies", "--others", "--new")
        lines = len((done.stdout + done.stderr).splitlines())
        print(f"copies --others --new: {time.monotonic() - started:.1f} s, {lines} lines", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--listings", type=int, nargs="+", default=[100, 100_000])
    parser.add_argument("--descriptors", type=int, default=300, help="of each; at 300, a listing takes 170 kB")
    parser.add_argument("--copies", type=int, default=300)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch, running_network(PEERS) as network:
        os.environ.update(XDG_CACHE_HOME=scratch, XDG_STATE_HOME=scratch)
        peer = network.peers[0]
        for loaded, listings in zip([0, *options.listings], options.listings, strict=False):
            fill(peer, range(loaded, listings), options.descriptors)
            network.settle(600)
            print(f"\n{listings} listings, on {len(os.sched_getaffinity(0))} cores", flush=True)
            for copies in (1, options.copies):
                with another_publisher(peer) as stranger:
                    stranger.run("profile", "--name", "Stock agency")
                    query = publish_picture(peer, stranger, copies)
                print(f"a search with {copies} of a stranger's copies")
                time_searches(peer, query)
            time_profiles(peer)
            time_alerts(peer, 2)


if __name__ == "__main__":
    main()
