"""Real peers, started with the commands of the manual, and the requests of their users."""

import http.client
import json
import signal
import subprocess
import time
from collections import Counter
from contextlib import ExitStack, suppress
from typing import Any, NamedTuple
from urllib.parse import quote, urlencode

import numpy as np

from local_network import PROGRAM, wait_for

from .images import descriptors
from .marks import require
from .timing import each

TOKEN = "0123456789abcdef0123456789abcdef"
NO_ANSWER = 0


class Answer(NamedTuple):
    status: int
    body: Any

    @property
    def is_complete(self):
        return self.status == 200 and not self.body["partial"]

    @property
    def ids(self):
        return [result["id"] for result in self.body["results"]] if self.status == 200 else []


def patiently(request, seconds=90):
    """Repeats a request while it is answered `busy`, or not at all."""
    end = time.monotonic() + seconds
    while (answer := request()).status in (NO_ANSWER, 503) and time.monotonic() < end:
        time.sleep(0.2)
    return answer


def sure(request):
    """The body of the answer to a request that must succeed."""
    answer = patiently(request)
    require(answer.status == 200, answer)
    return answer.body


def complete(search):
    """The body of the first answer that is not `partial`, as any may be while peers wait for a core."""
    for _ in range(10):
        if not (answer := sure(search))["partial"]:
            break
        time.sleep(1)
    require(not answer["partial"], answer)
    return answer


def start_command(*words):
    return subprocess.Popen([PROGRAM, *map(str, words)], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def finish(process):
    """Shows what a command printed, and returns it whatever its exit code."""
    output, errors = process.communicate(timeout=700)
    print("$", *process.args[1:], f"\n{(output + errors)[-600:]}[exit {process.returncode}]")
    return subprocess.CompletedProcess(process.args, process.returncode, output, errors)


def command(*words):
    return finish(start_command(*words))


def succeeded(done):
    require(done.returncode == 0, done)
    return done


class Peer:
    def __init__(self, site, name, port, machine, options):
        self.site, self.name, self.port, self.machine, self.options = site, name, port, machine, list(options)
        self.host = self.http_host = "127.0.0.1"
        self.http_port = port
        self.launcher = []
        self.program = PROGRAM
        self.data = site.folder / name
        self.publisher_key = site.folder / "publisher.key"
        self.invite = None
        self.token = TOKEN
        self.process = None

    def __repr__(self):
        return self.name

    @property
    def address(self):
        return f"{self.host}:{self.port}"

    @property
    def url(self):
        return f"http://{self.http_host}:{self.http_port}"

    def start(self, *options, **popen):
        """A new or emptied folder joins with `invite`, unless the options give another."""
        joins = not self.data.exists() and "--join" not in options
        return self.start_with_only(
            *("--data", self.data, "--listen", self.address, "--http", f"{self.http_host}:{self.http_port}"),
            *("--machine", self.machine, "--token-file", self.site.folder / "token"),
            *("--publisher-key", self.publisher_key, *self.options, *options, *["--join", self.invite] * joins),
            **popen,
        )

    def start_with_only(self, *options, **popen):
        words = map(str, [*self.launcher, self.program, "peer", *options])
        with (self.site.folder / f"{self.name}.log").open("ab") as log:
            self.process = subprocess.Popen(list(words), stdin=subprocess.DEVNULL, stdout=log, stderr=log, **popen)
        return self

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def stop(self, how=signal.SIGTERM):
        if self.is_running():
            self.process.send_signal(how)
            self.resume()
            self.process.wait(60)

    def kill(self):
        self.stop(signal.SIGKILL)

    def log(self):
        return (self.site.folder / f"{self.name}.log").read_text(errors="replace")

    def store_bytes(self):
        total = 0
        for file in self.data.glob("store-*"):
            with suppress(FileNotFoundError):
                total += file.stat().st_size
        return total

    def call(self, method, path, body=b"", *, timeout=90, anonymous=False, **query):
        headers = {} if anonymous else {"Authorization": f"Bearer {self.token}"}
        if isinstance(body, np.ndarray):
            body, headers["Content-Type"] = body.tobytes(), "application/x-descriptors"
        query = {key: str(value).lower() if isinstance(value, bool) else value for key, value in query.items()}
        connection = http.client.HTTPConnection(self.http_host, self.http_port, timeout=timeout)
        try:
            connection.request(method, path + (f"?{urlencode(query, quote_via=quote)}" if query else ""), body, headers)
            response = connection.getresponse()
            content = response.read()
            is_json = "json" in response.getheader("Content-Type", "")
            return Answer(response.status, json.loads(content) if is_json else content)
        except (OSError, http.client.HTTPException) as error:
            return Answer(NO_ANSWER, {"error": repr(error)})
        finally:
            connection.close()

    def publish(self, body, **query):
        return self.call("POST", "/v1/images", body, **query)

    def search(self, body, **query):
        return self.call("POST", "/v1/search", body, **query)

    def get(self, image_id, part="", **query):
        return self.call("GET", f"/v1/images/{image_id}{part}", **query)

    def edit(self, image_id, **query):
        return self.call("PATCH", f"/v1/images/{image_id}", **query)

    def remove(self, image_id, **query):
        return self.call("DELETE", f"/v1/images/{image_id}", **query)

    def remove_named(self, name, **query):
        return self.call("DELETE", "/v1/listings", name=name, **query)

    def leave(self, seconds):
        return self.call("POST", "/v1/leave", deadline_ms=1000 * seconds, timeout=seconds + 60)

    def save(self, body, **query):
        """Publishes for sure, and returns the id."""
        return sure(lambda: self.publish(body, **query))["id"]

    def save_numbered(self, numbers):
        """The ids of those images, by number."""
        return dict(zip(numbers, each(lambda n: self.save(descriptors(n), name=f"n{n}"), numbers), strict=True))

    def erase(self, image_id):
        """Removes for sure, if there is anything to remove."""
        answer = patiently(lambda: self.remove(image_id))
        require(answer.status in (200, 404), answer)

    def has(self, image_id):
        answer = patiently(lambda: self.get(image_id))
        require(answer.status in (200, 404), answer)
        return answer.status == 200

    def catalogue(self, **query):
        listings, after = [], ""
        while True:
            page = sure(lambda after=after: self.call("GET", "/v1/listings", after=after, **query))
            listings += page["listings"]
            if not (after := page["next"]):
                return listings

    def tally(self, ids, query=descriptors):
        """How many of these numbered images are `found`, `missing` from a complete answer, or `unsure`."""

        def outcome(number):
            answer = self.search(query(number))
            return "found" if ids[number] in answer.ids else "missing" if answer.is_complete else "unsure"

        return Counter(each(outcome, ids))

    def sure_tally(self, ids, query=descriptors):
        """The same, but asks again while some are `unsure` and none is `missing`."""
        end = time.monotonic() + 90
        while (tally := self.tally(ids, query))["unsure"] and not tally["missing"] and time.monotonic() < end:
            time.sleep(1)
        return tally

    def status(self, detail=False):
        """Empty if the peer does not answer."""
        answer = self.call("GET", "/v1/status", timeout=10, detail=detail)
        return answer.body if answer.status == 200 else {}

    def health(self):
        return self.status().get("health", {}).get("state")

    def new_invite(self):
        return sure(lambda: self.call("POST", "/v1/invite"))["invite"]

    def begin(self, *words):
        return start_command(*words, "--peer", self.url)

    def run(self, *words):
        return finish(self.begin(*words))

    def must(self, *words):
        return succeeded(self.run(*words))

    def ask(self, *words):
        return json.loads(self.must(*words, "--json").stdout)

    def listings_of(self, *file):
        """Those of the identical image, as a complete `mosaic search` returns them."""
        answers = (self.ask("search", *file) for _ in range(20))
        results = next(answer for answer in answers if not answer["partial"])["results"]
        return [listing for result in results if result["match"] == "identical" for listing in result["listings"]]


class Site(ExitStack):
    """All the peers of one test. Unless told otherwise they share a publisher key, and each is on its own machine."""

    def __init__(self, folder):
        super().__init__()
        self.folder = folder
        self.peers = []
        (folder / "token").touch(0o600)
        (folder / "token").write_text(TOKEN)

    def __exit__(self, *error):
        for peer in self.peers:
            if peer.process:
                peer.kill()
                print(f"{peer}, exit {peer.process.returncode}", *peer.log().splitlines()[-5:], sep="\n  ")
        return super().__exit__(*error)

    def new_peer(self, *options, machine=None):
        name = f"peer{len(self.peers)}"
        self.peers.append(Peer(self, name, 20_000 + 2 * len(self.peers), machine or name, options))
        return self.peers[-1]

    def new_peers(self, machines, *options):
        """`machines` is a number of peers, or the machine of each."""
        machines = [None] * machines if isinstance(machines, int) else machines
        return [self.new_peer(*options, machine=machine) for machine in machines]

    def found(self, machines, *options):
        return found(self.new_peers(machines, *options))

    def join(self, sponsor, machines, *options):
        return join(sponsor, self.new_peers(machines, *options))

    def client(self, sponsor, *options, own_key=False):
        peer = self.new_peer("--client-only", *options)
        if own_key:
            peer.publisher_key = self.folder / f"{peer}.key"
        join(sponsor, [peer])
        sure(lambda: peer.call("GET", "/v1/listings"))
        return peer

    def distant_client(self, sponsor, delay_ms):
        return self.client(sponsor, "--impair-delay-ms", delay_ms)

    def at(self, address):
        return next(peer for peer in reversed(self.peers) if peer.address == address)


def begin_founding(peers):
    founder = peers[0]
    init = command("init", "--data", founder.data, "--listen", founder.address, "--peers", len(peers), "--json")
    for peer in peers:
        peer.invite = json.loads(succeeded(init).stdout)["invite"]
    wait_for(founder.start().status, "the founder")
    for peer in peers[1:]:
        peer.start()


def found(peers):
    begin_founding(peers)
    wait_until_ready(peers)
    calm_down(peers)
    return peers


def join(sponsor, peers):
    invite = sponsor.new_invite()
    for peer in peers:
        peer.invite = invite
        peer.start()
    wait_until_ready(peers)
    return peers


def stop(peers):
    for peer in peers:
        peer.stop()


def kill(peers):
    """All at one moment."""
    for peer in peers:
        peer.process.kill()
    for peer in peers:
        peer.process.wait()


def start(peers, **popen):
    for peer in peers:
        peer.start(**popen)


def running(peers):
    return [peer for peer in peers if peer.is_running()]


def statuses(peers, detail=False):
    return each(lambda peer: peer.status(detail), peers, 16)


def wait_until_ready(peers):
    for peer in peers:
        wait_for(lambda peer=peer: peer.status().get("ready"), f"{peer} to be ready")


def is_calm(peers):
    """Whether all are ready, know one vocabulary, and have no handover or repair under way."""
    found = statuses(peers)
    return (
        all(s.get("ready") and s["repairs_in_progress"] == s["vocabulary"]["in_progress"] == 0 for s in found)
        and len({status["vocabulary"]["digest"] for status in found}) == 1
    )


def is_settled(peers):
    return is_calm(peers) and all(peer.health() == "healthy" for peer in peers)


def calm_down(peers):
    wait_for(lambda: is_calm(peers), "a calm network")


def settle(peers):
    wait_for(lambda: is_settled(peers), "a healthy network")


def ranges(peers):
    """The newest view of each range that any of the running peers has, in the order of their keys."""

    def span(view):
        first, depth = view["range"].split("/")
        return int(first, 16), int(first, 16) + (1 << (64 - int(depth)))

    views = [view for status in statuses(running(peers), detail=True) for view in status.get("ranges", [])]
    latest = {span(view): view for view in sorted(views, key=lambda view: view["epoch"])}
    newest = {}
    for (first, end), view in sorted(latest.items(), key=lambda item: -item[1]["epoch"]):
        if not any(first < other_end and other_first < end for other_first, other_end in newest):
            newest[first, end] = view
    return [view for _, view in sorted(newest.items())]
