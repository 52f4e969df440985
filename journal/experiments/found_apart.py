"""Seconds until real peers in three regions are founded: found_apart.py PEERS MACHINES FAR_MS [LOSS]."""

import os
import sys
import time

from local_network import REPOSITORY, first_port, running_network

peers, machines, far_ms = map(int, sys.argv[1:4])
port = first_port()
os.environ["LD_PRELOAD"] = str(REPOSITORY / "build/libdistance.so")
os.environ["MOSAIC_DISTANCE"] = f"{port} 3 0 {1000 * far_ms}"
began = time.monotonic()
loss = ["--impair-loss", sys.argv[4]] if sys.argv[4:] else []
with running_network(peers, loss, ["--base-port", port, "--machines", machines, "--timeout", 300]):
    print(f"{sys.argv[1:]}: {time.monotonic() - began:.0f} s", flush=True)
