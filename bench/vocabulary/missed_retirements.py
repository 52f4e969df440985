"""Stops a peer while a thousand words retire, and checks what it answers from the moment that it runs again."""

import os
import signal
import time

from measuring import settle_for_good, vocabulary

from local_network import running_network


def main() -> None:
    with running_network(8, ["--split-at", 400]) as network:
        *others, absent = network.peers
        names = ",".join(peer.name for peer in others)
        os.kill(absent.pid, signal.SIGSTOP)
        try:
            preloaded = 0
            while vocabulary(network)["splits"] < 1000:
                network.load("preload", "--from", preloaded, "--images", preloaded + 500, "--only", names)
                preloaded += 500
            missed = vocabulary(network)
        finally:
            os.kill(absent.pid, signal.SIGCONT)
        resumed = time.monotonic()
        known = absent.status()["vocabulary"]["splits"]
        mix = ("--searches", 200, "--publishes", 20, "--removals", 2, "--duration", 3, "--verify")
        summary = network.load("--images", preloaded, "--only", absent.name, *mix)
        print(
            f"it knew {known} of {missed['splits']} splits when it resumed; wrong answers: {summary['wrong_answers']}"
        )
        for second, row in enumerate(summary["timeline"]):
            for kind, of in row.items():
                print(f"second {second}: {of['complete']} of {of['sent']} {kind} complete, p99 {of['p99_ms']} ms")
        print(f"after {time.monotonic() - resumed:.1f} s it knows {absent.status()['vocabulary']['splits']}")
        settle_for_good(network)
        print("checked through it:", network.load("verify", "--images", preloaded, "--only", absent.name)["checked"])


if __name__ == "__main__":
    main()
