"""With default settings, a peer fills a thin line without making the household wait."""

import statistics

import numpy as np
import pytest
from household import household
from internet import is_possible
from system.marks import needs_prompt_cores

pytestmark = pytest.mark.skipif(not is_possible(), reason="network namespaces need root, with the right to make them")

KBIT_A_SECOND, BUFFER_MS = 1000, 1000
LONG_WAIT_MS = 150


def new_pictures(folder, count):
    folder.mkdir()
    generator = np.random.default_rng(1)
    for number in range(count):
        np.save(folder / f"{number}.npy", generator.integers(0, 120, (300, 128), np.uint8))
    return folder


def has_gauged_its_line(machine):
    return "so uploads keep to that" in (machine.folder / "log").read_text()


# An overload turns the gauge off: journal/bugs/a-gauge-gives-way-to-pressure.md.
@needs_prompt_cores
def test_a_bulk_publish_does_not_make_the_household_wait(internet, tmp_path):
    _, invite = internet.found(internet.farm([f"198.18.{number}.1" for number in range(6)]))
    home = internet.home()
    home.start_peer("--client-only", "--join", invite)
    home.wait_until_ready()
    home.router.thin_line(KBIT_A_SECOND, BUFFER_MS)
    with household(internet, home) as waits:
        assert home.ask("publish", new_pictures(tmp_path / "pictures", 30))["counts"] == {"published": 30}
    assert has_gauged_its_line(home)
    assert statistics.median(waits) < LONG_WAIT_MS


def test_a_holder_that_passes_on_writes_does_not_make_the_household_wait(internet, tmp_path):
    founder, other = internet.farm(["198.18.0.1", "198.18.1.1"])
    invite = founder.ask("init", "--data", founder.folder / "data", "--listen", f"{founder.address}:7100")["invite"]
    home = internet.home(forwarded_port=7100)
    founder.start_peer()
    other.start_peer("--join", invite, "--listen", f"{other.address}:7100")
    home.start_peer("--join", invite)
    founder.wait_until_ready()
    home.router.thin_line(KBIT_A_SECOND, BUFFER_MS)
    with household(internet, home) as waits:
        assert founder.ask("publish", new_pictures(tmp_path / "pictures", 25))["counts"] == {"published": 25}
    assert has_gauged_its_line(home)
    assert statistics.median(waits) < LONG_WAIT_MS
