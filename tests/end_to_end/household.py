"""Somebody else behind a volunteer's router, who keeps opening flows, as name lookups do."""

import math
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

from system.timing import meanwhile

PATIENCE_S = 3


def new_socket():
    return socket.socket(type=socket.SOCK_DGRAM)


@contextmanager
def household(internet, home, every_s=0.1):
    """Yields a list that fills with their round trips in ms. A lost one is infinite."""
    server, waits = internet.server(), []
    echo = server.call(new_socket)
    echo.bind((server.address, 5300))
    echo.settimeout(0.2)

    def answer():
        with suppress(TimeoutError):
            echo.sendto(*echo.recvfrom(100))

    def ask():
        with home.call(new_socket) as asker:
            asker.settimeout(PATIENCE_S)
            began = time.monotonic()
            try:
                asker.sendto(b"?", (server.address, 5300))
                asker.recv(100)
                waits.append(1000 * (time.monotonic() - began))
            except OSError:
                waits.append(math.inf)

    askers = ThreadPoolExecutor(math.ceil(PATIENCE_S / every_s))
    with echo, meanwhile(answer), askers, meanwhile(lambda: askers.submit(ask), every_s):
        yield waits
