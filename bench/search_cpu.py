"""CPU and recall of a network's searches for the edits of a copy set, without the queries that match nothing."""

import argparse
import hashlib
import http.client
import json
import struct
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import accumulate
from pathlib import Path

from local_network import Network, Peer

DESCRIPTOR_BYTES = 128


@dataclass(frozen=True)
class Query:
    descriptors: bytes
    original: str


class ImageFile:
    def __init__(self, path: Path) -> None:
        self.file = path.open("rb")
        (self.count,) = struct.unpack("i", self.file.read(4))
        sizes, self.truth = (struct.unpack(f"{self.count}i", self.file.read(4 * self.count)) for _ in range(2))
        self.starts = list(accumulate((size * DESCRIPTOR_BYTES for size in sizes), initial=self.file.tell()))

    def descriptors(self, image: int) -> bytes:
        self.file.seek(self.starts[image])
        return self.file.read(self.starts[image + 1] - self.starts[image])


def image_id(descriptors: bytes) -> str:
    rows = sorted(descriptors[at : at + DESCRIPTOR_BYTES] for at in range(0, len(descriptors), DESCRIPTOR_BYTES))
    return hashlib.blake2b(b"".join(rows), digest_size=16).hexdigest()


def read_queries(copy_set: Path, edit: str) -> list[Query]:
    collection, edits = ImageFile(copy_set / "collection"), ImageFile(copy_set / edit)
    return [Query(edits.descriptors(i), image_id(collection.descriptors(edits.truth[i]))) for i in range(edits.count)]


def cpu_ms(peers: list[Peer]) -> float:
    threads = (thread for peer in peers for thread in Path(f"/proc/{peer.pid}/task").iterdir())
    return sum(int((thread / "schedstat").read_text().split()[0]) for thread in threads) / 1e6


def count_found(peers: list[Peer], queries: list[Query], parameters: str) -> int:
    """Asks the peers in turn, one search at a time."""
    connections = [http.client.HTTPConnection(peer.url.removeprefix("http://")) for peer in peers]
    found = 0
    for number, query in enumerate(queries):
        connection = connections[number % len(connections)]
        headers = {"Content-Type": "application/x-descriptors"}
        connection.request("POST", f"/v1/search?{parameters}", query.descriptors, headers)
        answer = json.load(connection.getresponse())
        if answer.get("partial", True):
            raise RuntimeError(f"an answer was not complete: {answer}")
        found += [result["id"] for result in answer["results"][:1]] == [query.original]
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path, help="the folder of a local cluster that holds the whole collection")
    parser.add_argument("copy_set", type=Path)
    parser.add_argument("parameters", nargs="+", help="one run for each, such as k=10 or max_words=40")
    parser.add_argument("--concurrency", type=int, default=4)
    args = parser.parse_args()

    peers = Network(args.cluster).peers
    edits = {edit: read_queries(args.copy_set, edit) for edit in ("easy", "hard")}
    for parameters in args.parameters:
        before, line = cpu_ms(peers), parameters
        for edit, queries in edits.items():
            with ThreadPoolExecutor(args.concurrency) as pool:
                shares = (queries[first :: args.concurrency] for first in range(args.concurrency))
                counts = [pool.submit(count_found, peers, share, parameters) for share in shares]
            line += f" {edit} {sum(count.result() for count in counts) / len(queries):.4f}"
        print(f"{line} cpu_ms {(cpu_ms(peers) - before) / sum(map(len, edits.values())):.3f}", flush=True)


if __name__ == "__main__":
    main()
