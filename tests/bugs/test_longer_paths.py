"""One peer's longer round trips hold up neither the clean-up of removals nor other peers' publishes."""

import heapq
import itertools
import json
import select
import socket
import time
from collections import Counter

from .images import descriptors
from .marks import open_bug, takes_minutes
from .peers import command, settle, succeeded, wait_until_ready
from .timing import each, meanwhile, steadily

OFFSET = 1000


class Relay:
    """The peers advertise its ports. It loses nothing, and delays a datagram by `delay(from_port, to_port)` seconds."""

    def __init__(self, site, peers):
        self.delay = lambda *_: 0
        self.lines, self.held, self.order = {}, [], itertools.count()
        for peer in peers:
            self.lines[peer.port] = line = site.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            line.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 23)
            line.bind(("127.0.0.1", peer.port + OFFSET))
            peer.options += ["--advertise", f"127.0.0.1:{peer.port + OFFSET}"]
        site.enter_context(meanwhile(self.step))

    def step(self):
        wait = max(0, self.held[0][0] - time.monotonic()) if self.held else 0.05
        for line in select.select(list(self.lines.values()), [], [], wait)[0]:
            data, (_, sender) = line.recvfrom(2048)
            to = line.getsockname()[1] - OFFSET
            heapq.heappush(self.held, (time.monotonic() + self.delay(sender, to), next(self.order), sender, to, data))
        while self.held and self.held[0][0] <= time.monotonic():
            *_, sender, to, data = heapq.heappop(self.held)
            self.lines[sender].sendto(data, ("127.0.0.1", to))


@takes_minutes(2)
@open_bug("longer-path-and-removals-refuse-publishes", sometimes=True)
def test_publishes_pass_after_removals_while_one_peers_path_is_longer(site):
    far, near, *_ = peers = site.new_peers(4)
    relay = Relay(site, peers)

    def longer(*ends):
        return 0.1 if far.port in ends else 0

    init = command("init", "--data", far.data, "--listen", far.address, *far.options, "--peers", 4, "--json")
    for peer in peers:
        peer.invite = json.loads(succeeded(init).stdout)["invite"]
        peer.start()
    wait_until_ready(peers)
    ids = list(near.save_numbered(range(100)).values())
    settle(peers)
    time.sleep(3)
    relay.delay = longer
    time.sleep(2)
    each(near.erase, ids, 16)
    answers = steadily(lambda n: near.publish(descriptors(1000 + n, 10)), 120, per_second=2)
    refused = {n // 2: answer.body["message"][:50] for n, answer in enumerate(answers) if answer.status != 200}
    print(Counter(answer.status for answer in answers), list(refused), set(refused.values()))
    assert not refused
