"""An answer that is not `partial` is complete, and its order and verdicts are right."""

import itertools
import random
import struct
import subprocess
import time
from functools import partial
from pathlib import Path

import numpy as np
from PIL import Image, ImageDraw, ImageFilter, ImageFont

from local_network import PROGRAM, wait_for

from .images import clustered, descriptors, features, one_changed
from .marks import require, takes_minutes
from .peers import calm_down, complete, sure
from .pictures import colour, detailed, encoded, save
from .timing import each, timed, until


def save_all(peers, images, threads=8):
    """Returns their ids, once the words have split."""
    ids = each(lambda n: peers[n % len(peers)].save(images[n]), range(len(images)), threads)
    time.sleep(4)
    calm_down(peers)
    return ids


def lacks_on_top(search, image_id):
    """A partial answer that lacks it proves nothing either way, so the search is then repeated."""
    for _ in range(10):
        answer = sure(search)
        if [result["id"] for result in answer["results"][:1]] == [image_id]:
            return False
        if not answer["partial"]:
            break
        time.sleep(1)
    return True


def features_of(file, *options):
    return subprocess.check_output([PROGRAM.with_name("mosaic-extract"), *options, file])


def speckled(seed):
    chance, image = random.Random(seed), Image.new("RGB", (480, 360), "grey")
    pen = ImageDraw.Draw(image)
    for _ in range(700):
        x, y = chance.randrange(480), chance.randrange(360)
        pen.polygon([(x + chance.randint(-22, 22), y + chance.randint(-22, 22)) for _ in range(4)], colour(chance))
    return image.filter(ImageFilter.GaussianBlur(0.7))


def with_a_spot(image, seed, side):
    chance, copy = random.Random(seed), image.copy()
    x, y = chance.randrange(20, 450), chance.randrange(20, 330)
    copy.paste(colour(chance), (x, y, x + side, y + side))
    return copy


@takes_minutes(1)
def test_400_excluded_or_removed_copies_do_not_hide_the_live_ones(site):
    peers = site.found(5)
    other, original, me = site.client(peers[0], own_key=True), speckled(1), peers[0].status()["publisher"]
    copies = ((original, 60), (original.resize((320, 240)), 50), (original.crop((90, 70, 480, 360)), 40))
    theirs = {other.save(encoded(copy, quality=quality)) for copy, quality in copies}

    def is_honest(**options):
        answer = sure(lambda: peers[1].search(encoded(original, "PNG"), deadline_ms=30000, **options))
        return answer["partial"] or theirs <= {result["id"] for result in answer["results"]}

    require(is_honest(exclude_publisher=me), "the three copies are not found even when they are alone")
    each(lambda n: peers[n % 5].save(encoded(with_a_spot(original, n, 10), "PNG"), name="print"), range(400), 5)
    assert is_honest(exclude_publisher=me)
    assert is_honest(exclude_publisher=me, exhaustive=True)
    sure(lambda: peers[0].remove_named("print"))
    assert is_honest()
    time.sleep(30)
    assert is_honest()


def test_60_near_twins_do_not_hide_the_original(site):
    peers = site.found(4)
    for seed in range(10):
        original = descriptors(seed, 300)
        image_id = peers[0].save(original)
        # Each differs from the original in one descriptor, and so from every query in two.
        each(peers[seed % 4].save, [one_changed(original, place, 1000 * seed + place) for place in range(60)], 16)
        for place in range(100, 120):
            query = one_changed(original, place, 1000 * seed + place)
            assert not lacks_on_top(partial(peers[1].search, query, deadline_ms=20000), image_id)


def test_retouched_copies_come_after_the_original(site):
    peers = site.found(4)
    for seed in range(5):
        files = [save(f"{n}.png", with_a_spot(speckled(seed), 100 * seed + n, 3)) for n in range(8)]
        copies = [features_of(file) for file in files]
        for place, (copy, image_id) in enumerate(zip(copies, list(map(peers[0].save, copies)), strict=True)):
            start = struct.calcsize("<4sIIIHHI") + 128 * place
            query = copy[:start] + descriptors(place, 1).tobytes() + copy[start + 128 :]
            assert not lacks_on_top(partial(peers[1].search, query, deadline_ms=20000), image_id)


def loan_slip(number):
    fields = "Lender,Borrower,Purpose of loan,Sent on,Due back,Packed by,Carrier,Number of crates,Remarks,Signature"
    chance, image = random.Random(number), Image.new("RGB", (1200, 900), "white")
    pen = ImageDraw.Draw(image)

    def write(at, text, size):
        pen.text(at, text, "black", ImageFont.truetype("/usr/share/fonts/truetype/dejavu/DejaVuSans.ttf", size))

    write((260, 25), "OUTGOING LOAN SLIP", 62)
    for place, field in enumerate(fields.split(",")):
        x, y = 40 + place % 2 * 570, 150 + place // 2 * 145
        pen.rectangle((x - 10, y - 5, x + 550, y + 130), outline="black", width=3)
        write((x, y), field, 46)
        write((x + chance.randint(10, 150), y + 70), "".join(chance.choices("aeiou lnrstdm", k=12)), 38)
    return image


def test_a_slip_is_no_copy_of_others_on_the_same_form(site):
    peer, *_ = site.found(4)
    for number in range(6):
        save(f"slips/{number}.png", loan_slip(number))
    save("slips/0-again.png", loan_slip(0).resize((1000, 750)))
    peer.must("publish", "slips")
    expected = {number: [f"{number}.png"] for number in range(6)} | {0: ["0-again.png", "0.png"], 6: []}
    for number, names in expected.items():
        rescanned = loan_slip(number).rotate(1.5, Image.BICUBIC, fillcolor="white").resize((840, 630))
        results = peer.ask("search", save("query.jpg", rescanned, quality=80))["results"]
        assert sorted(result["listings"][0]["name"] for result in results if result["match"] != "similar") == names


def one_descriptor_repeated():
    return np.tile(clustered(5555, 1), (300, 1))


@takes_minutes(1)
def test_odd_first_images_do_not_narrow_later_searches(site):
    peers = site.found(4)
    save_all(peers, [one_changed(one_descriptor_repeated(), seed=number) for number in range(15)])
    save_all(peers, list(map(clustered, range(2000))))
    breadths = []
    for number in range(300):
        # A copy that keeps a tenth of the descriptors, slightly changed.
        kept = clustered(number)[:30] + np.random.default_rng([9, number]).normal(0, 4, (30, 128))
        crop = np.concatenate([kept.clip(0, 255).astype(np.uint8), clustered(10**6 + number, 270)])
        if (answer := peers[number % 4].search(crop)).is_complete:
            breadths.append(answer.body["words"]["answered"])
    assert min(breadths) >= 60


@takes_minutes(2)
def test_blank_first_images_that_were_removed_do_not_narrow_searches_for_pictures(site):
    peers = site.found(4)
    blanks = [peers[0].save(np.zeros((1024 - number, 128), np.uint8)) for number in range(4)]
    until(lambda: peers[0].status()["vocabulary"]["words"] > 1, 10)
    originals = list(map(detailed, range(100)))
    save_all(peers, [encoded(original, quality=90) for original in originals], 2)
    each(peers[0].erase, blanks)
    # Longer than a merge waits.
    time.sleep(45)
    calm_down(peers)
    narrow = 0
    for seed, original in enumerate(originals):
        page = detailed(1000 + seed)
        page.paste(original.crop((144, 108, 480, 360)).resize((288, 216)).rotate(8, Image.BICUBIC), (96, 72))
        answer = complete(partial(peers[seed % 4].search, encoded(page, quality=50)))
        # A query with keypoints looks up 192 descriptors of each view.
        narrow += answer["words"]["answered"] < 72 * answer.get("views", 1)
    assert narrow <= 50


@takes_minutes(2)
def test_a_descriptor_that_many_images_repeat_hides_no_other_postings(site):
    def pattern(number):
        rows = one_descriptor_repeated()
        rows[0, np.argsort(rows[0])[-12:]] -= np.array([number >> bit & 1 for bit in range(12)], np.uint8)
        return rows

    peers, ids = site.found(4), {}
    ordinary = {number: clustered(number, 20 if number % 4 else 300) for number in range(100, 1200, 25)}
    for first in range(0, 1200, 100):
        numbers = range(first, first + 100)
        ids.update(zip(numbers, save_all(peers[:1], [ordinary.get(n, pattern(n)) for n in numbers]), strict=True))
        calm_down(peers)
        for number in ordinary.keys() & ids.keys():
            searches = (partial(peer.search, one_changed(ordinary[number])) for peer in peers)
            assert not any(lacks_on_top(search, ids[number]) for search in searches)


@takes_minutes(3)
def test_removed_duplicates_do_not_hide_those_that_were_kept(site):
    peers = site.found(4)
    shared = clustered(4242, 10)
    images = [one_changed(shared, seed=n) for n in range(3000)] + [clustered(10**5 + n, 1024) for n in range(1400)]
    order = random.Random(1).sample(range(len(images)), len(images))
    ids = dict(zip(order, save_all(peers, [images[n] for n in order], 32), strict=True))
    time.sleep(4)
    each(lambda n: peers[n % 4].erase(ids[n]), range(10, 3000), 64)
    wait_for(lambda: all(peer.status()["stored"]["images"] == 1410 for peer in peers), "the clean-up", 180)
    time.sleep(20)
    for peer in peers:
        for exhaustive in (False, True):
            answer = peer.search(one_changed(shared, seed=9999), k=50, exhaustive=exhaustive)
            assert not answer.is_complete or {ids[n] for n in range(10)} <= set(answer.ids)


@takes_minutes(4)
def test_a_word_that_is_striped_again_and_again_does_not_freeze_a_search(site):
    def of_one_code(number, count):
        rows = np.zeros((count, 128), np.uint8)
        rows[:, :8] = 200
        rows[0, :8] += np.unpackbits(np.uint8(number))
        return rows

    # The small limit only saves time: stripes are then 64 wide, and not 8.
    peers = site.found(4, "--split-at", 40)

    def wait_for_words(is_right, seconds):
        until(lambda: is_right(peers[0].status()["vocabulary"]["words"]), seconds)
        time.sleep(1)
        calm_down(peers)

    for turn in range(5):
        before = peers[0].status()["vocabulary"]["words"]
        _, large = (peers[0].save(of_one_code(turn, count)) for count in (24, 1000))
        wait_for_words(lambda words, before=before: words > before, 10)
        # All stripes but one then merge again.
        peers[0].erase(large)
        wait_for_words(lambda words, before=before: words <= before + 1, 100)
        assert timed(lambda: peers[1].search(of_one_code(255, 24), timeout=20))[0] <= 4


def test_parts_of_an_image_come_after_it(site):
    peer, other, *_ = site.found(4)
    for seed in range(10):
        rows = descriptors(seed, 300)
        whole, *_ = (peer.save(part) for part in (rows, rows[250:], rows[:250], rows[1:250], rows[2:250]))
        assert not lacks_on_top(partial(other.search, one_changed(rows, 100, seed)), whole)


def test_an_image_with_few_keypoints_is_found_first(site):
    peer, other, *_ = site.found(4)
    # The original's descriptors, and how many of them a second image without keypoints has.
    for count, shared in (3, 0), (5, 0), (12, 9), (20, 17), (31, 28):
        rows = descriptors(count, count)
        original = peer.save(features(rows))
        if shared:
            peer.save(rows[:shared])
        assert not lacks_on_top(partial(other.search, features(one_changed(rows, -1, count))), original)


def test_versions_of_a_photograph_do_not_hide_its_crops(site):
    peer, *_ = site.found(4)
    other = site.client(peer, own_key=True)

    def copies(photograph):
        query = features_of(save("query.jpg", photograph, quality=99), "--search")
        answer = complete(lambda: peer.search(query, k=50))
        require(len(answer["results"]) < 50, answer)
        return {result["id"] for result in answer["results"] if result["match"] == "copy"}

    for name in ("Picture_1A", "aitzgorri", "life", "picosdeeuropa", "seeding", "Wine"):
        photograph = Image.open(next(Path("/usr/share/backgrounds").glob(f"{name}_by_*.jpg"))).convert("RGB")
        photograph.thumbnail((1000, 1000))
        w, h = photograph.size
        for x, y in itertools.product((0, 0.33, 0.66), repeat=2):
            box = tuple(map(int, (w * x, h * y, w * (x + 0.33), h * (y + 0.33))))
            other.publish(encoded(photograph.crop(box), quality=80))
        crops = copies(photograph)
        for quality in (98, 95, 92, 90, 88, 85, 80, 75):
            peer.save(encoded(photograph, quality=quality))
        assert crops <= copies(photograph)


def test_no_result_of_a_view_is_below_min_score(site):
    peer, *_ = site.found(3)
    part = features(descriptors(1, 300))
    peer.save(part)
    left_half = struct.pack("<4sIIHHHHI", b"MOSF", 2, 0, 0, 0, 32768, 65535, len(part)) + part
    assert all(result["score"] >= 1 for result in sure(lambda: peer.search(left_half, min_score=1))["results"])


def test_a_region_may_end_a_rounding_error_beyond_the_edge(site):
    peer, *_ = site.found(3)
    answer = peer.search(encoded(detailed(1)), region="0.5,0,0.501,1")
    assert answer.status == 200 or "malformed" not in answer.body["message"]
