"""A `region` works like cropping by hand, also when it is the whole picture, as a drag from corner to corner gives."""

import pytest
from PIL import Image, ImageOps

from .marks import require
from .pictures import detailed, encoded, save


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
