"""How long a search by a picture file takes, and how fast a folder is published, with one build or two in turn.

PYTHONPATH=scripts:python python3 bench/picture_wait.py NEW/mosaic [OLD/mosaic] [--pictures FOLDER...]
Each folder is one kind of picture. By default the kinds are cut from the wallpapers that `make demo` installs.
Both networks must give each file one id, and each search must find it first. `taskset` chooses the cores.
"""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import quote

from demo import wallpapers
from local_network import Network, Peer, first_port
from mosaic_client import Client

JPEG = "jpg[Q=90,subsample_mode=on,strip]"
# The width, the height, how to save, and of how many wallpapers.
KINDS = {
    "small JPEG": (500, 375, JPEG, None),
    "12 MP JPEG": (4000, 3000, JPEG, None),
    "12 MP HEIC": (4000, 3000, "heic[Q=50,effort=0,strip]", 3),
    "24 MP TIFF": (6000, 4000, "tif[strip]", 3),
}
WAYS = ["http", "pause", "command", "python", "page", "publish"]
PAUSE_S = 6
# What a network does after an answer must not count against the other.
REST_S = 0.03
# From the choice of the file to the first result on the page.
WATCH_PAGE = """
    window.waited = new Promise((resolve) => addEventListener("change", () => {
        const start = performance.now();
        new MutationObserver(() => document.querySelector("#results .card") && resolve(performance.now() - start))
            .observe(document.body, {childList: true, subtree: true});
    }, {capture: true}));"""


@dataclass(frozen=True)
class Build:
    """Each way of searching returns its wait in ms."""

    program: Path
    peer: Peer

    def run(self, command: str, *arguments: object) -> tuple[Any, float]:
        words = [str(word) for word in (self.program, command, "--json", "--peer", self.peer.url, *arguments)]
        environment = os.environ | {"MOSAIC_TOKEN": self.peer.token, "XDG_CACHE_HOME": os.devnull}
        done, wait = timed(lambda: subprocess.run(words, capture_output=True, env=environment))
        return json.loads(done.stdout), wait

    def publish(self, file: Path) -> str:
        """Empty for a blank picture."""
        answer = self.peer.request("POST", f"/v1/images?name={quote(file.name)}", file.read_bytes()).json()
        require(answer.get("error") in (None, "no_features"), f"{file}: {answer}")
        return str(answer.get("id", ""))

    def by_http(self, file: Path, image: str) -> float:
        response, wait = timed(partial(self.peer.request, "POST", "/v1/search", file.read_bytes()))
        require(response.json()["results"][0]["id"] == image, f"{file} did not find itself")
        return wait

    def by_command(self, file: Path, image: str) -> float:
        answer, wait = self.run("search", file)
        require(answer["results"][0]["id"] == image, f"{file} did not find itself")
        return wait

    def by_python(self, file: Path, image: str) -> float:
        answer, wait = timed(lambda: Client(self.peer.url).search(file))
        require(answer.results[0].id == image, f"{file} did not find itself")
        return wait

    def by_page(self, file: Path, _image: str, browser: Any) -> float:
        browser.get(self.peer.url)
        browser.execute_script(WATCH_PAGE)
        time.sleep(10 * REST_S)
        browser.find_element("id", "search-file").send_keys(str(file.resolve()))
        wait = browser.execute_async_script("waited.then(arguments[0])")
        require(file.name in browser.find_element("css selector", "#results .card").text, f"{file} did not find itself")
        return float(wait)

    def publishes_a_second(self, folder: Path) -> float:
        answer, wait = self.run("publish", folder)
        require(answer["counts"].keys() <= {"published", "failed"}, f"{folder} was not new")
        return float(1000 * answer["counts"]["published"] / wait)


def require(condition: bool, or_else: str) -> None:
    if not condition:
        raise SystemExit(or_else)


def timed(action: Callable[[], Any]) -> tuple[Any, float]:
    start = time.perf_counter()
    return action(), 1000 * (time.perf_counter() - start)


@contextmanager
def running(program: Path) -> Iterator[Build]:
    with tempfile.TemporaryDirectory(prefix="mosaic-") as folder:

        def cluster(*words: str) -> None:
            subprocess.run([str(program), "cluster", *words, "--dir", folder], check=True, stdout=subprocess.DEVNULL)

        try:
            cluster("up", "--peers", "3", "--ports-from", str(first_port()))
            yield Build(program, Network(Path(folder)).peers[0])
        finally:
            cluster("down")


def start_browser() -> Any:
    from selenium import webdriver
    from selenium.webdriver.chrome.service import Service

    options: Any = webdriver.ChromeOptions()
    for flag in ["--headless", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]:
        options.add_argument(flag)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    return webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options)


def cut_wallpapers(scratch: Path) -> Iterator[Path]:
    for kind, (width, height, saving, count) in KINDS.items():
        (scratch / kind).mkdir()
        for source in wallpapers()[:count]:
            target = f"{scratch / kind}/{source.stem}-{width}.{saving}"
            size = [str(width), "--height", str(height), "--crop", "centre"]
            subprocess.run(["vips", "thumbnail", str(source), target, *size], check=True)
        yield scratch / kind


def in_turn(
    builds: list[Build], ids: dict[Path, str], ask: Callable[[Build, Path, str], float], turn: int, pause_s: float
) -> list[float]:
    """Each build's mean wait over the files."""
    waits: list[list[float]] = [[] for _ in builds]
    for number, (file, image) in enumerate(ids.items()):
        time.sleep(pause_s)
        for side in range(len(builds))[:: 1 if (turn + number) % 2 else -1]:
            time.sleep(REST_S)
            waits[side].append(ask(builds[side], file, image))
    return [statistics.mean(side) for side in waits]


def report(label: str, rounds: list[list[float]], unit: str) -> None:
    medians = " against ".join(f"{statistics.median(side):.1f}" for side in zip(*rounds, strict=True))
    ratios = ", ".join(f"{ours / theirs:.2f}" for ours, *others in rounds for theirs in others)
    print(f"{label}: {medians} {unit}" + (ratios and f"; each round's ratio: {ratios}"), flush=True)


def time_searches(programs: list[Path], folder: Path, options: argparse.Namespace) -> None:
    with ExitStack() as stack:
        builds = [stack.enter_context(running(program)) for program in programs]
        ids = {}
        for file in sorted(folder.iterdir()):
            ours, *theirs = (build.publish(file) for build in builds)
            require(set(theirs) <= {ours}, f"{file} has the id {ours}, and {theirs} in the old build")
            if ours:
                ids[file] = ours
        ways: dict[str, Callable[[Build, Path, str], float]] = {
            "http": Build.by_http,
            "pause": Build.by_http,
            "command": Build.by_command,
            "python": Build.by_python,
        }
        for way in (way for way in WAYS[:-1] if way in options.ways):
            ask = ways.get(way) or partial(Build.by_page, browser=stack.enter_context(start_browser()))
            files, pause_s = (dict(list(ids.items())[:2]), PAUSE_S) if way == "pause" else (ids, 0)
            rounds = [in_turn(builds, files, ask, turn, pause_s) for turn in range(options.rounds)]
            report(f"{folder.name}, {len(files)} files, {way}", rounds, "ms")


def time_publishing(programs: list[Path], folder: Path, rounds: int) -> None:
    def rate(program: Path) -> float:
        with running(program) as build:
            return build.publishes_a_second(folder)

    report(f"{folder.name}, publish", [[rate(program) for program in programs] for _ in range(rounds)], "a second")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("programs", type=Path, nargs="+", help="the new `mosaic` and the old one")
    parser.add_argument("--pictures", type=Path, nargs="+")
    parser.add_argument("--ways", nargs="+", choices=WAYS, default=["http", "pause", "command"])
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    programs = [program.resolve() for program in options.programs]
    with tempfile.TemporaryDirectory(prefix="mosaic-pictures-") as scratch:
        for folder in options.pictures or cut_wallpapers(Path(scratch)):
            if options.ways != ["publish"]:
                time_searches(programs, folder, options)
            if "publish" in options.ways:
                time_publishing(programs, folder, options.rounds)


if __name__ == "__main__":
    main()
