"""No client takes a partial catalogue for the whole, or a lost listing for a published one."""

import json

import pytest
from proxy import proxying

from local_network import mosaic
from mosaic_client import Busy, Client

LOST = {"id": "0" * 32, "name": "a", "title": "", "url": "", "rights": "", "lost": True}


@pytest.fixture
def url():
    def answer(request):
        if request.is_write():
            return 200, b'{"saved": true, "removed": 1, "other_listings": 0}'
        return 200, json.dumps({"publisher": "0" * 64, "listings": [LOST], "next": "", "partial": True}).encode()

    with proxying(answer) as address:
        yield address


def test_list_shows_what_there_is_and_says_so(url):
    done = mosaic("list", "--peer", url)
    assert "LOST" in done.stdout and "partial" in done.stderr
    assert json.loads(mosaic("list", "--json", "--peer", url).stdout) == {"listings": [LOST], "partial": True}


def test_a_command_that_would_act_on_it_is_busy(url):
    done = mosaic("remove", "--name", "a", "--patience", 1, "--peer", url, check=False)
    assert done.returncode == 1 and "still being mended" in done.stderr


def test_python_yields_what_there_is_and_raises(url):
    listings = Client(url).listings()
    assert next(listings).lost
    with pytest.raises(Busy):
        next(listings)
