"""What a copy of a photograph takes on the disk and on the wire, and how well and at what cost it is found again.

It publishes the originals of bench/density/make_features.py on a new local network, leaving out every sixth, and
searches by the hard edits at a steady rate. Those of the originals that were left out must find no copy.
"""

import argparse
import struct
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import quantiles
from typing import Any

from publish_cost import IDLE_CORES, REST_S, cpu_seconds, total

from local_network import Network, Peer, running_network

COPIES = 4
LEFT_OUT_EVERY = 6
COUNTERS = ("datagrams_sent", "bytes_sent", "candidates_read")


def read_features(path: Path, photographs: int, is_bare: bool) -> dict[int, tuple[bytes, str]]:
    """A request's body and type for each photograph. Thumbnails are taken off."""
    bodies = {}
    with path.open("rb") as file:
        while head := file.read(8):
            number, size = struct.unpack("<II", head)
            features = file.read(size)
            count, thumbnail_bytes = struct.unpack_from("<H2xI", features, 16)
            keypoints = 0 if is_bare else count
            end = 24 + 128 * count + 6 * keypoints
            start = b"MOSF\1\0\0\0" + features[8:16] if is_bare else features[:16]
            insets = b"" if is_bare else features[end + thumbnail_bytes :]
            if number < photographs:
                body = start + struct.pack("<HHI", count, keypoints, 0) + features[24:end] + insets
                bodies[number] = (body, "application/x-mosaic-features")
    return bodies


def post(peer: Peer, target: str, body: tuple[bytes, str]) -> Any:
    while (answer := peer.request("POST", target, *body).json()).get("error") == "busy":
        time.sleep(0.1)
    return answer


def costs(network: Network) -> Counter[str]:
    counted = {name: round(total(network, f"mosaic_{name}_total")) for name in COUNTERS}
    return Counter(counted | {"cpu_ms": round(1000 * cpu_seconds(network))})


def describe(cost: Counter[str], count: int) -> str:
    return ", ".join(f"{value / count:.2f} {name}" for name, value in cost.items())


def rest(network: Network) -> None:
    network.settle(timeout_s=600)
    before = 0.0
    while cpu_seconds(network) - before > IDLE_CORES * REST_S * len(network.peers) / 8:
        before = cpu_seconds(network)
        time.sleep(REST_S)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("features", type=Path)
    parser.add_argument("--photographs", type=int, default=6000)
    parser.add_argument("--peers", type=int, default=8)
    parser.add_argument("--searches", type=float, default=150, help="a second")
    parser.add_argument("--bare", action="store_true", help="without keypoints")
    args = parser.parse_args()
    originals = read_features(args.features / "originals", args.photographs, args.bare)
    originals = {number: body for number, body in originals.items() if number % LEFT_OUT_EVERY != 1}
    edits = read_features(args.features / "hard", args.photographs, args.bare)

    with running_network(args.peers, ["--no-adapt"]) as network, ThreadPoolExecutor(16) as pool:
        peers = network.peers

        def publish(number: int) -> Any:
            return post(peers[number % len(peers)], "/v1/images", originals[number])["id"]

        def search(number: int, due: float) -> tuple[float, Any]:
            time.sleep(max(due - time.monotonic(), 0))
            began = time.monotonic()
            answer = post(peers[number % len(peers)], "/v1/search", edits[number])
            return 1000 * (time.monotonic() - began), answer["results"]

        def search_by(numbers: list[int]) -> dict[int, tuple[float, Any]]:
            times = [time.monotonic() + turn / args.searches for turn in range(len(numbers))]
            return dict(zip(numbers, pool.map(search, numbers, times), strict=True))

        start = costs(network)
        ids = dict(zip(originals, pool.map(publish, originals), strict=True))
        # Lookups set off the merges that a bulk load puts off.
        search_by(list(edits)[:20])
        rest(network)
        loaded = costs(network)
        stored = total(network, "mosaic_disk_bytes")
        answers = search_by(list(edits))
        searched = costs(network)

    firsts = [(results or [{}])[0] | {"wanted": ids[n]} for n, (_, results) in answers.items() if n in ids]
    found = [first["match"] for first in firsts if first.get("id") == first["wanted"]]
    strangers = [results for number, (_, results) in answers.items() if number not in ids]
    false_copies = sum(any(result["match"] == "copy" for result in results) for results in strangers)
    percentiles = quantiles((ms for ms, _ in answers.values()), n=100)
    print(f"a copy of one of {len(ids)} images: {stored / COPIES / len(ids) / 1000:.1f} kB")
    print(f"a publish, with its tidying: {describe(loaded - start, len(ids))}")
    print(f"a search: {describe(searched - loaded, len(answers))}")
    print(f"search p50 {percentiles[49]:.2f} ms, p99 {percentiles[98]:.2f} ms")
    print(f"of {len(firsts)} edits, {len(found) / len(firsts):.4f} found, {found.count('copy') / len(firsts):.4f} copy")
    print(f"of {len(strangers)} strangers, {false_copies} with a copy")


if __name__ == "__main__":
    main()
