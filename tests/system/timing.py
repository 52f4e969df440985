"""Waiting, and doing things at once."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager


def until(condition, seconds, pause=0.25):
    """Whether the condition came true in time."""
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > end:
            return False
        time.sleep(pause)
    return True


def timed(call):
    """The seconds that it took, and its result."""
    began = time.monotonic()
    result = call()
    return time.monotonic() - began, result


def each(function, items, threads=8):
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(function, items))


def together(*calls, delays=None):
    """Starts the calls at one moment, each after its delay in seconds, and returns their results."""
    barrier = threading.Barrier(len(calls))

    def one(place):
        barrier.wait()
        time.sleep(delays[place] if delays else 0)
        return calls[place]()

    return each(one, range(len(calls)), len(calls))


def steadily(call, count, per_second):
    """Starts call(n) at even intervals, whether or not the earlier ones have ended, and returns the results."""
    began, started = time.monotonic(), []
    with ThreadPoolExecutor(count) as pool:
        for number in range(count):
            started.append(pool.submit(call, number))
            time.sleep(max(0, began + (number + 1) / per_second - time.monotonic()))
    return [one.result() for one in started]


@contextmanager
def meanwhile(call, pause=0):
    """Repeats the call in the background. Yields the list that its results are added to."""
    over, results = threading.Event(), []

    def repeat():
        while not over.wait(pause):
            results.append(call())

    with ThreadPoolExecutor(1) as pool:
        repeating = pool.submit(repeat)
        try:
            yield results
        finally:
            over.set()
        repeating.result()
