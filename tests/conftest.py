import os

import local_network

# Each worker keeps to its own ports, so that none takes those of a peer that another has stopped for a moment.
if worker := os.environ.get("PYTEST_XDIST_WORKER"):
    share = len(local_network.first_ports) // int(os.environ["PYTEST_XDIST_WORKER_COUNT"])
    first = share * int(worker.removeprefix("gw"))
    local_network.first_ports = local_network.first_ports[first : first + share // 2]
