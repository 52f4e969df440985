"""One client floods a peer, and its other users are still served."""

import http.client
import json
import time
from collections import Counter
from contextlib import closing

import pytest

from .images import descriptors, id_of, near_copy
from .marks import needs_many_cores, needs_prompt_cores, require
from .peers import Answer, command, finish, settle, start_command, succeeded
from .timing import steadily

pytestmark = [needs_many_cores, needs_prompt_cores]


def post_from_another_address(peer, path, rows):
    headers = {"Authorization": f"Bearer {peer.token}", "Content-Type": "application/x-descriptors"}
    with closing(http.client.HTTPConnection(peer.http_host, peer.http_port, 30, ("127.0.0.77", 0))) as connection:
        connection.request("POST", path, rows.tobytes(), headers)
        response = connection.getresponse()
        return Answer(response.status, json.loads(response.read()))


@pytest.mark.parametrize(("kind", "searches", "publishes"), [("search", 6000, 0), ("publish", 0, 1500)])
def test_the_other_users_get_99_percent(site, kind, searches, publishes):
    peers = site.found(4, "--max-cores", 1)
    flooded = peers[0]
    load = ("--images", 100, "--peer", flooded.url)
    succeeded(command("load", "preload", *load))
    flooded.save(descriptors(0))
    settle(peers)

    def is_served(number):
        if number % 10 == 9:
            return post_from_another_address(flooded, "/v1/images", descriptors(number)).status == 200
        answer = post_from_another_address(flooded, "/v1/search", near_copy(0))
        return answer.is_complete and answer.ids[0] == id_of(descriptors(0))

    rates = ("--searches", searches, "--publishes", publishes, "--removals", 0)
    flood = start_command("load", *load, *rates, "--duration", 12, "--json")
    time.sleep(2)
    served = Counter(steadily(is_served, 100, 10))
    share_of_flood = json.loads(succeeded(finish(flood)).stdout)[kind]["complete_share"]
    print(f"the flood got {share_of_flood:.1%}, and the other user {served[True]}%")
    require(share_of_flood < 0.9, "the flood was none")
    assert served[True] >= 99
