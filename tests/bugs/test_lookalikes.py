"""Another picture that looks much the same is `similar`, and no `copy`."""

import random
from functools import partial

import pytest
from PIL import Image, ImageDraw, ImageFont

from .marks import open_bug, require
from .peers import sure
from .pictures import colour, detailed, encoded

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
