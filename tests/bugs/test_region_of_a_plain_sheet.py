"""A `region` works like cropping by hand, also where the rest of the page is blank."""

import numpy as np
import pytest
from PIL import Image

from .marks import require
from .pictures import detailed, save

SIDE = 8000
STAMP = (96, 72)
REGION = f"0.5,0.5,{STAMP[0] / SIDE},{STAMP[1] / SIDE}"


@pytest.mark.parametrize("has_second_page", [False, True])
def test_a_small_picture_on_a_plain_sheet_is_found_by_its_region(site, has_second_page):
    peer, *_ = site.found(3)
    stamp = detailed(1).convert("L").resize(STAMP)
    image = peer.ask("publish", save("stamp.png", stamp))["files"][0]["id"]
    sheet = Image.new("L", (SIDE, SIDE), 128)
    sheet.paste(stamp, (SIDE // 2, SIDE // 2))
    save("sheet.tif", sheet, *[detailed(2)] * has_second_page, compression="tiff_adobe_deflate")
    require("blank" in peer.run("search", "sheet.tif", "--page", 1).stderr, "the sheet has features of its own")
    done = peer.run("search", "sheet.tif", "--region", REGION, "--deadline-ms", 20000, *["--page", 1] * has_second_page)
    assert image in done.stdout
    assert "no detail" in peer.run("search", "sheet.tif", "--page", 1, "--region", "0,0,0.2,0.2").stderr


def test_a_region_passes_over_a_scanned_blank_page(site):
    peer, *_ = site.found(3)
    page = Image.new("RGB", (2480, 3508), "white")
    page.paste(detailed(1, (800, 600)), (400, 400))
    paper = np.random.default_rng(1).normal(235, 2, (3508, 2480)).clip(0, 255).astype("uint8")
    save("doc.tif", Image.fromarray(paper).convert("RGB"), page)
    assert "page 2 of 2" in peer.must("search", "doc.tif", "--region", "0.15,0.1,0.35,0.2").stderr


def test_the_grain_of_a_blank_page_is_not_searched_in_place_of_a_plain_sheet(site):
    peer, *_ = site.found(3)
    stamp = detailed(1).convert("L").resize(STAMP)
    image = peer.ask("publish", save("stamp.png", stamp))["files"][0]["id"]
    sheet = Image.new("L", (SIDE, SIDE), 128)
    sheet.paste(stamp, (SIDE // 2, SIDE // 2))
    paper = Image.fromarray(np.random.default_rng(1).normal(235, 2, (3508, 2480)).clip(0, 255).astype("uint8"))
    save("sheet.tif", paper, sheet, compression="tiff_adobe_deflate")
    search = ("search", "sheet.tif", "--region", REGION, "--deadline-ms", 20000)
    assert "choose a page" in peer.run(*search).stderr
    assert image in peer.run(*search, "--page", 2).stdout
