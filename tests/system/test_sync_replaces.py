"""A replacement removes only what the user named, and keeps its texts."""

import json
import random
from pathlib import Path

import pytest
from end_to_end.advice import NO, YES, settle
from PIL import Image, ImageDraw, ImageFont

from mosaic_client import Client, MosaicError

from .marks import require
from .peers import finish
from .pictures import colour, picture, rescan, save
from .syncs import (
    cache,  # noqa: F401
    listed,
    sync,
)
from .test_verdicts_and_regions import form_with_three_entries


def texts_of(listings):
    return [(listing["title"], listing["url"], listing["rights"]) for listing in listings]


def test_replace_after_a_plain_sync_takes_over_the_texts(site):
    peer, other, *_ = site.found(4)
    file = save("scans/0042.jpg", picture(1))
    Path("catalogue.csv").write_text("file,title,url,rights\n0042.jpg,The Great Wave,https://example.org/42,CC BY-NC\n")
    peer.must("publish", "scans", "--manifest", "catalogue.csv")
    save(file, rescan(picture(1)))
    for options in ([], ["--replace", "--dry-run"], ["--replace"]):
        peer.must("publish", "scans", *options)
    assert texts_of(other.listings_of(file)) == [("The Great Wave", "https://example.org/42", "CC BY-NC")]


@pytest.mark.parametrize(("ending", "in_one_command"), [("jpg", False), ("jpe", True)])
def test_syncs_at_once_keep_unrelated_namesakes(site, ending, in_one_command):
    peer, other, *_ = site.found(4)
    for attempt in range(5):
        boxes = [f"{box}{attempt}" for box in ("paintings", "prints")]
        for box in boxes:
            for number in range(20):
                save(f"{box}/{attempt}{number:03}.{ending}", picture(f"{box}{number}"), format="JPEG")
        groups = [boxes] if in_one_command else [[box] for box in boxes]
        syncs = [peer.begin("publish", *folders, "--replace", "--json") for folders in groups]
        files = [file for sync in syncs for file in json.loads(finish(sync).stdout or "{}").get("files", [])]
        saved = [file for file in files if file["status"] == "published"]
        require(in_one_command or len(saved) == 40, files)
        assert [file["file"] for file in saved if not other.has(file["id"])] == []


def test_a_rescanned_page_keeps_its_own_texts(site):
    peer, *_ = site.found(4)
    client = Client(peer.url, peer.token)
    save("albums/album.tif", picture(1), picture(2), picture(3))
    (album,) = peer.ask("publish", "albums")["files"]
    for number, page in enumerate(album["page_ids"], 1):
        terms = {"rights": "CC0"} if number < 3 else {"rights": "All rights reserved", "thumbnail": False}
        client.edit(page, name=album["name"], title=f"Plate {number}", **terms)
    save("albums/album.tif", picture(1), picture(2), rescan(picture(3)))
    third = peer.ask("publish", "albums", "--replace")["files"][0]["page_ids"][2]
    assert [(listing.title, listing.rights) for listing in client.get(third)] == [("Plate 3", "All rights reserved")]
    assert peer.get(third, "/thumbnail").status != 200


def test_pythons_replace_keeps_other_works_and_later_pages(site):
    peer, other, *_ = site.found(4)
    client = Client(peer.url, peer.token)

    def replace_or_be_refused(file, **label):
        try:
            client.publish(file, replace=True, **label)
        except MosaicError as error:
            require(error.code == "bad_request", error)

    painting = client.publish(save("paintings/0001.jpg", picture(1)))
    replace_or_be_refused(save("prints/0001.jpg", picture(2)))
    assert other.has(painting)

    album = save("albums/album.tif", picture(3), picture(4), picture(5))
    pages = peer.ask("publish", "albums")["files"][0]["page_ids"]
    replace_or_be_refused(album, title="An album")
    replace_or_be_refused(album, name="album.tif", title="An album")
    peer.run("publish", "albums")
    assert all(map(other.has, pages))


def test_a_half_written_document_is_refused_and_keeps_its_pages(site):
    peer, other, *_ = site.found(4)
    album = save("albums/album.tif", *map(picture, range(6)), compression="tiff_lzw")
    whole = album.read_bytes()
    pages = peer.ask("publish", "albums", "--title", "An album")["files"][0]["page_ids"]
    album.write_bytes(whole[: len(whole) * 2 // 5])
    assert peer.run("publish", "albums", "--replace").returncode != 0
    assert peer.search(album.read_bytes()).status != 200
    assert all(map(other.has, pages))
    album.write_bytes(whole)
    peer.must("publish", "albums", "--replace")
    assert all(map(other.has, pages))


def coin_on_a_stand(seed):
    """The stand, with its colour chart and its scale, is the same for all coins."""
    image, chance = Image.new("RGB", (900, 600), (205, 205, 205)), random.Random(1)
    pen = ImageDraw.Draw(image)

    def write(x, y, text, scale):
        strip = Image.new("L", (6 * len(text) + 4, 12))
        ImageDraw.Draw(strip).text((1, 0), text, 255, ImageFont.load_default())
        image.paste((30, 30, 40), (x, y), strip.resize((int(strip.width * scale), int(12 * scale)), Image.BICUBIC))

    for patch in range(24):
        x, y = 30 + patch % 6 * 45, 400 + patch // 6 * 45
        pen.rectangle((x, y, x + 38, y + 38), colour(chance), "black", 3)
    for step in range(11):
        pen.rectangle((350 + step * 48, 520, 398 + step * 48, 545), "black" if step % 2 else "white", "black")
        write(350 + step * 48, 550, str(step), 2)
    write(30, 20, "CITY MUSEUM, COIN CABINET", 4)
    write(350, 470, "Photographic studio, scale in cm", 2.5)
    size = (140, 140)
    disc = Image.new("L", size)
    ImageDraw.Draw(disc).ellipse((0, 0, *size), 255)
    relief = picture(seed).resize(size).convert("L").convert("RGB")
    image.paste(Image.blend(relief, Image.new("RGB", size, (150, 110, 50)), 0.6), (410, 180), disc)
    return image


def test_replace_keeps_other_objects_on_the_same_stand(site):
    peer, other, *_ = site.found(4)
    for number in range(15):
        save(f"tray-a/{number:04}.jpg", coin_on_a_stand(number))
        save(f"tray-b/{number:04}.jpg", coin_on_a_stand(100 + number))
    first = peer.ask("publish", "tray-a", "--replace")["files"]
    peer.must("publish", "tray-b", "--replace")
    assert [file["file"] for file in first if not other.has(file["id"])] == []


@pytest.mark.parametrize("answer", [YES, NO])
@pytest.mark.parametrize("has_small_copy", [True, False], ids=["bug", "control"])
def test_the_advice_of_a_refusal_spares_the_listing_of_a_file_that_has_not_changed(site, has_small_copy, answer):
    peer, *_ = site.found(3)
    save("scans/cover.jpg", picture(1)), save("scans/wave.jpg", picture(1))
    save("scans/small.jpg", picture(1 if has_small_copy else 3).resize((400, 300)))
    sync(peer, "scans", "--title", "Wave")
    sync(peer, "scans/cover.jpg", "--title", "Cover")
    save("scans/cover.jpg", picture(2))
    settle(peer, {"scans/cover.jpg": answer}, "scans", "--replace")
    sync(peer, "scans", "--replace")
    assert ("wave.jpg", "Wave") in listed(peer)


@pytest.mark.parametrize("count", [14, 0], ids=["bug", "control"])
def test_a_form_may_be_corrected_in_place_beside_others_of_its_series(site, count):
    peer, *_ = site.found(3)
    for number in {*range(count), 9}:
        save(f"scans/{number:02}.png", form_with_three_entries(number))
    sync(peer, "scans", "--title", "Slip")
    save("scans/09.png", form_with_three_entries(109))
    sync(peer, "scans", "--replace")
    assert [one for one in listed(peer) if one[0] == "09.png"] == [("09.png", "Slip")]


def test_unreadable_files_of_one_name_stop_no_replacement(site):
    peer, *_ = site.found(3)
    for seed, folder in enumerate("ab"):
        save(f"{folder}/{seed}.jpg", picture(seed)).with_name("inventory.pdf").write_text("%PDF-1.4")
    assert "2 failed, 2 published" in peer.run("publish", "a", "b", "--replace").stdout
