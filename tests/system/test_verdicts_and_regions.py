"""What is called a copy, and what a search by region sees."""

import random
from functools import partial

import numpy as np
import pytest
from PIL import Image, ImageDraw, ImageFont, ImageOps

from .marks import open_bug, require
from .peers import sure
from .pictures import colour, detailed, encoded, save

# Another picture that looks much the same is `similar`, and no `copy`.


font = partial(ImageFont.truetype, "/usr/share/fonts/truetype/dejavu/DejaVuSans.ttf")


def form_with_three_entries(seed):
    fields = "Lender,Borrower,Purpose of loan,Sent on,Due back,Packed by,Carrier,Number of crates,Remarks,Signature"
    chance, image = random.Random(seed), Image.new("RGB", (900, 1200), "white")
    pen = ImageDraw.Draw(image)
    pen.text((60, 30), "OUTGOING LOAN SLIP", "black", font(66))
    for place, field in enumerate(fields.split(",")):
        label, y = f"{field}: ", 170 + place * 100
        pen.text((40, y), label, "black", font(50))
        if place in (0, 3, 6):
            entry = "".join(chance.choices("aeioulnrstdm", k=6))
            pen.text((40 + pen.textlength(label, font(50)), y + 10), entry, "navy", font(38))
    return image


def coin_on_stand(seed):
    chance, image = random.Random(1), Image.new("RGB", (900, 600), (205, 205, 205))
    pen = ImageDraw.Draw(image)
    for patch in range(24):
        x, y = 30 + patch % 6 * 45, 400 + patch // 6 * 45
        pen.rectangle((x, y, x + 38, y + 38), colour(chance), "black", 3)
    pen.text((30, 20), "CITY MUSEUM, COIN CABINET", "black", font(44))
    pen.text((350, 470), "Photographic studio, scale in cm", "black", font(28))
    disc = Image.new("L", (70, 70))
    ImageDraw.Draw(disc).ellipse((0, 0, 70, 70), 255)
    image.paste(
        Image.blend(detailed(seed).resize(disc.size), Image.new("RGB", disc.size, "peru"), 0.6), (445, 215), disc
    )
    return image


def shot_of_a_wall_and_a_post(paces):
    """With each pace to the side the wall shifts by 12 pixels and the nearer post by 30, so it hides another part."""
    image = detailed(1, (720, 480)).crop((12 * paces, 0, 640 + 12 * paces, 480))
    image.paste(detailed(2).crop((0, 0, 50, 260)), (500 - 30 * paces, 220))
    return image


@open_bug("rescanned-form-is-a-copy-of-others")
@pytest.mark.parametrize("draw", [form_with_three_entries, coin_on_stand, shot_of_a_wall_and_a_post])
def test_a_lookalike_is_no_copy(site, draw):
    peer, *_ = site.found(4)
    *_, original = (peer.save(encoded(draw(number), quality=90)) for number in range(6))
    first, *others = sure(lambda: peer.search(encoded(draw(5), quality=80)))["results"]
    require((first["id"], first["match"]) == (original, "copy"), "the true copy does not come first")
    assert [other["match"] for other in others if other["match"] != "similar"] == []


# A `region` works like cropping by hand, also where the rest of the page is blank.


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


# A `region` works like cropping by hand, also when it is the whole picture, as a drag from corner to corner gives.


def missed_by(site, region):
    peer, *_ = site.found(3)
    ids = [peer.save(encoded(detailed(seed), "PNG"), name=str(seed)) for seed in range(16)]
    sheet = Image.new("RGB", (2100, 1620), "white")
    for seed in range(16):
        sheet.paste(detailed(seed), (36 + seed % 4 * 516, 36 + seed // 4 * 396))
    save("negative.jpg", ImageOps.invert(detailed(0)))
    in_sheet = peer.search(encoded(sheet), k=30, deadline_ms=20000, region=region)
    negative = peer.ask("search", "negative.jpg", "--exhaustive", "--deadline-ms", 20000, "--region", region)
    require(in_sheet.is_complete and not negative["partial"], "complete answers")

    def copies(answer):
        return {result["id"] for result in answer["results"] if result["match"] == "copy"}

    return {"of the sheet": len(set(ids) - copies(in_sheet.body)), "the negative": ids[0] not in copies(negative)}


@pytest.mark.parametrize("region", ["0,0,1,1", "0.000001,0,1,0.999999", "0,0,0.999,1"])
def test_the_whole_picture_as_a_region_keeps_its_views(site, region):
    assert missed_by(site, region) == {"of the sheet": 0, "the negative": False}
