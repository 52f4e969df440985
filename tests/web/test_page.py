"""The web page in headless Chromium, against real peers. Screenshots go to build/screenshots."""

import os
import signal
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlencode

import numpy as np
import pytest
from browsing import PHONE, Page
from paintings import mirrored, on_wall, paint, village
from PIL import Image
from selenium.webdriver.common.action_chains import ActionChains
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.select import Select

from local_network import running_network


def publish(network, path, **label):
    target = "/v1/images?" + urlencode({"name": path.name, **label})
    assert network.peers[0].request("POST", target, path.read_bytes(), "image/jpeg").status == 200


def test_copies_are_shown_side_by_side_with_their_areas(page, network, tmp_path):
    art = village(1)
    publish(
        network, paint(tmp_path / "village.jpg", art), title="Village on five hills", url="https://museum.example/1"
    )
    publish(network, paint(tmp_path / "room-4.jpg", on_wall(art)), title="Room 4, east wall", rights="CC BY 4.0")
    publish(network, paint(tmp_path / "poster.jpg", mirrored(art)), title="Poster", url="https://shop.example/poster")
    publish(network, paint(tmp_path / "other.jpg", village(2)), title="Another village")

    page.search(paint(tmp_path / "detail.jpg", art, "300 220 480 360"))
    page.until_it_says("detail.jpg: Found 3 copies")
    page.until(lambda: all(image.get_property("naturalWidth") for image in page.all("#results img")))
    cards = {card.find_element(By.TAG_NAME, "strong").text: card for card in page.all(".result")}
    assert "mirrored" in cards["Poster"].text
    original = cards["Village on five hills"]
    assert "Copy" in original.text and "mirrored" not in original.text
    assert original.find_element(By.TAG_NAME, "a").get_attribute("href") == "https://museum.example/1"
    found, area = (original.find_elements(By.CLASS_NAME, name)[1].rect for name in ("picture", "area"))
    assert (area["x"] - found["x"]) / found["width"] == pytest.approx(300 / 800, abs=0.06)
    assert area["height"] / found["height"] == pytest.approx(360 / 600, abs=0.1)
    page.photograph("search")


@pytest.mark.parametrize("how", ["drop", "paste"])
def test_a_picture_can_be_dropped_or_pasted(page, network, tmp_path, how):
    path = paint(tmp_path / "picture.jpg", village(3))
    publish(network, path)
    page.hand_over(how, path)
    page.until_it_says(f"{how}.jpg: Found 1 copy")
    assert page.one(".verdict").text == "Identical"


@pytest.mark.parametrize(("field", "is_taken"), [("publish-title", False), ("publish-files", True), ("publish", True)])
def test_text_that_is_pasted_with_a_picture_of_it_goes_to_its_field(page, field, is_taken):
    page.enter_token()
    script = """
        const clipboardData = new DataTransfer();
        clipboardData.setData("text/plain", "A title");
        clipboardData.items.add(new File(["pixels"], "image.png"));
        const paste = new ClipboardEvent("paste", {clipboardData, bubbles: true, cancelable: true});
        document.getElementById(arguments[0]).dispatchEvent(paste);
        return [paste.defaultPrevented, document.getElementById("publish-files").files.length];"""
    assert page.browser.execute_script(script, field) == [is_taken, is_taken]


def test_it_says_when_nothing_is_found_and_what_is_wrong_with_a_file(page, tmp_path):
    page.search(paint(tmp_path / "unknown.png", '<text y="300" font-size="110">Not published</text>'))
    page.until_it_says("Nothing was found.")
    page.search(tmp_path / "unknown.svg")
    page.until_it_says("This is not a kind of picture that Mosaic reads. Save it as JPEG or PNG")
    (tmp_path / "empty.jpg").touch()
    page.search(tmp_path / "empty.jpg")
    page.until_it_says("empty.jpg: This file is empty.")
    (tmp_path / "cut.png").write_bytes((tmp_path / "unknown.png").read_bytes()[:200])
    page.search(tmp_path / "cut.png")
    page.until_it_says("cut.png: This picture cannot be read, and may be damaged. Save it again")


def test_it_says_which_page_of_several_was_searched_for(page, tmp_path):
    sheet = paint(tmp_path / "sheet.png", '<text y="200" font-size="110">Two pages</text>')
    subprocess.run(["vips", "copy", sheet, f"{tmp_path}/pages.tif[page-height=300]"], check=True)
    page.search(tmp_path / "pages.tif")
    page.until_it_says("Only page or frame 1 of this file's 2")


def test_another_page_can_be_chosen_also_after_a_blank_one(page, network, tmp_path):
    last = paint(tmp_path / "last-page.png", village(51))
    publish(network, last)
    first, blank = Image.open(paint(tmp_path / "first.png", village(50))), Image.new("RGB", (800, 600), "white")
    first.save(tmp_path / "book.tif", save_all=True, append_images=[blank, Image.open(last)])

    def choose(number):
        page.one("#search-page").clear()
        page.one("#search-page").send_keys(str(number), Keys.ENTER)

    page.search(tmp_path / "book.tif")
    page.until_it_says("Only page or frame 1 of this file's 3")
    choose(2)
    page.until(lambda: page.all("#search-status .error"))
    choose(3)
    page.until_it_says("Found 1 copy. Only page or frame 3")
    assert page.texts(".result strong") == ["last-page.png"]
    page.photograph("pages")
    page.click("Show related pictures too")
    page.until_it_says("Only page or frame 3")
    page.search(last)
    page.until_it_says("last-page.png: Found 1 copy")
    assert not page.one("#page-form").is_displayed()


def test_what_strangers_write_stays_text(page, network, tmp_path):
    path = paint(tmp_path / "picture.jpg", village(4))
    markup = "<img src=x onerror=alert(1)><script>alert(2)</script>"
    publish(network, path, name="<b>" + "x" * 300, title=markup, rights="\u202eeno</p>")
    page.search(path)
    page.until_it_says(markup)
    assert page.all(".listing :is(img, script, b)") == []
    page.photograph("strangers")


def rewrite_answers(page, statements):
    """Has the page see answers that real peers give only at moments which a test cannot choose."""
    page.browser.execute_script(f"""
        const realFetch = fetch;
        window.fetch = async (...request) => {{
          const answer = await (await realFetch(...request)).json();
          {statements}
          return Response.json(answer);
        }};""")


def test_a_partial_answer_is_called_so_and_only_web_addresses_are_links(page, network, tmp_path):
    path = paint(tmp_path / "picture.jpg", village(5))
    publish(network, path)
    rewrite_answers(
        page,
        """Object.assign(answer, {partial: true, coverage: 0.75, unverified: 2, words: {failed: 32}});
           answer.results[0].listings[0].url = "javascript:alert(1)";""",
    )
    page.search(path)
    page.until_it_says("partial: only 75% of the lookups were answered, and 2 candidates could not be checked")
    assert page.one("#search-status").text.startswith("This answer is partial")
    assert "javascript:alert(1)" in page.one(".listing").text
    assert page.all(".listing a") == []


def test_publishing_listing_and_removing_by_keyboard(page, network, tmp_path):
    page.press(Keys.TAB, Keys.TAB, Keys.ENTER)
    page.until_it_says("need this peer's token")
    page.press(Keys.TAB, Keys.TAB, Keys.TAB, network.peers[1].token, Keys.ENTER)
    page.until(page.one("#publish").is_displayed)
    mine = paint(tmp_path / "Åsa & Bo's 村 +1.jpg", village(6))
    page.press(f"{mine}\n{mine.with_suffix('.svg')}")
    page.one("#publish-title").send_keys("Summer", Keys.ENTER)
    page.until_it_says("Published 1 of 2 pictures.")
    page.until_it_says("+1.svg: This is not a kind of picture")
    page.until_it_says(mine.name)
    page.photograph("mine")
    [result] = network.peers[2].request("POST", "/v1/search?k=1", mine.read_bytes(), "image/jpeg").json()["results"]
    assert [(listing["name"], listing["title"]) for listing in result["listings"]] == [(mine.name, "Summer")]

    for clear, title in ((False, "Summer"), (True, "")):
        page.one("#publish-title").clear()
        page.one("#publish-files").clear()
        page.one("#publish-files").send_keys(str(mine))
        page.one("#publish-rights").send_keys(f"Rights {clear}")
        if clear:
            page.one("#publish-clear").click()
        page.one("#publish").click()
        page.until_it_says(f"Rights {clear}")
        assert network.peers[2].request("GET", f"/v1/images/{result['id']}").json()["listings"][0]["title"] == title

    page.one(f'button[aria-label="Remove {mine.name}"]').send_keys(Keys.ENTER)
    page.browser.switch_to.alert.accept()
    page.until_it_says(f"Removed {mine.name}.")
    assert mine.name not in page.one("#listings").text
    assert network.peers[2].request("GET", f"/v1/images/{result['id']}").status == 404


def test_a_wrong_token_is_asked_for_again(page, tmp_path):
    page.one('nav a[href="#mine"]').click()
    page.until_it_says("need this peer's token")
    page.one("#token").send_keys("wrong", Keys.ENTER)
    page.until_it_says("not this peer's token")
    assert page.one("#token").is_displayed() and not page.one("#publish").is_displayed()

    page.enter_token()
    page.browser.execute_script("sessionStorage['mosaic-token'] = 'since replaced'")
    page.one("#publish-files").send_keys(str(paint(tmp_path / "picture.jpg", village(7))))
    page.one("#publish").click()
    page.until_it_says("not this peer's token")
    page.until_it_says("Stopped with 1 to go")
    assert page.one("#token").is_displayed()


def test_a_collection_is_counted_filtered_sorted_and_edited(page, network):
    def publish_plate(number):
        label = urlencode({"name": f"plate-{number}.tif", "title": f"Étude {200 - number}"})
        body = np.random.default_rng(number).integers(0, 120, (5, 128), np.uint8).tobytes()
        return network.peers[0].request("POST", f"/v1/images?{label}", body, "application/x-descriptors").status

    with ThreadPoolExecutor(8) as pool:
        assert set(pool.map(publish_plate, range(130))) == {200}
    # The page must follow the catalogue's cursor.
    page.browser.execute_script("""
        const realFetch = fetch;
        window.fetch = (url, options) => realFetch(url.replace("listings?", "listings?limit=50&"), options);""")
    page.enter_token()
    total = len(network.peers[0].request("GET", "/v1/listings").json()["listings"])
    page.until(lambda: page.one("#listing-count").text == f"{total} pictures")

    page.one("#filter").send_keys("ETUDE plate")
    assert page.texts("#listings .quiet") == [f"plate-{number}.tif" for number in range(60)]
    page.browser.execute_script("for (let i = 0; i < 3; ++i) document.getElementById('more-listings').click()")
    assert page.texts("#listings .quiet") == [f"plate-{number}.tif" for number in range(130)]

    remove = page.one('button[aria-label="Remove plate-70.tif"]')
    page.browser.execute_script("arguments[0].scrollIntoView({block: 'center'})", remove)
    position = page.browser.execute_script("return scrollY")
    remove.click()
    page.browser.switch_to.alert.accept()
    page.until_it_says("Removed plate-70.tif.")
    assert page.browser.execute_script("return scrollY") == pytest.approx(position, abs=30) and position > 1000
    assert (
        0 < page.browser.execute_script("return document.getElementById('mine-status').getBoundingClientRect().y") < 900
    )

    Select(page.one("#order")).select_by_visible_text("Title")
    assert page.texts("#listings .quiet")[0] == "plate-129.tif"
    page.one("#filter").send_keys("-129")
    assert page.one("#listing-count").text == f"1 of {total - 1} pictures"
    page.one('button[aria-label="Edit plate-129.tif"]').click()
    page.one('#editor [name="rights"]').send_keys("Public domain")
    page.photograph("edit")
    page.click("Save")
    page.until_it_says("Saved plate-129.tif.")
    assert "Public domain" in page.one("#listings").text
    [saved] = network.peers[2].request("GET", "/v1/listings?name=plate-129.tif").json()["listings"]
    assert (saved["title"], saved["rights"]) == ("Étude 71", "Public domain")


def test_a_partial_list_and_a_lost_picture_are_called_so(page, pair):
    rewrite_answers(page, "answer.partial = true; answer.listings?.forEach((listing) => (listing.lost = true));")
    page.open("search")
    page.open("mine")
    page.until_it_says("This list may be incomplete")
    assert page.texts("#listings .notice") == ["The network has lost this. Publish its file again."] * len(pair)


def test_going_back_closes_the_editor(page, pair):
    page.one(f'button[aria-label="Edit {pair[0]}"]').click()
    page.browser.back()
    page.until(page.one("#search-view").is_displayed)
    page.open("network")


def test_a_link_without_a_scheme_is_refused_with_a_hint(page, network, pair):
    page.one(f'button[aria-label="Edit {pair[0]}"]').click()
    link = page.one('#editor [name="url"]')
    link.send_keys("museum.example/1", Keys.ENTER)
    assert "https://" in link.get_property("validationMessage")
    link.send_keys(Keys.HOME, "https://", Keys.ENTER)
    page.until_it_says(f"Saved {pair[0]}.")
    [saved] = network.peers[2].request("GET", f"/v1/listings?name={pair[0]}").json()["listings"]
    assert saved["url"] == "https://museum.example/1"


def test_a_batch_is_stopped_continued_and_retried(page, network, tmp_path):
    paths = [paint(tmp_path / f"batch-{number}.jpg", village(20 + number)) for number in range(4)]
    # The first file is answered busy once, and the third hangs once.
    page.browser.execute_script("""
        const realFetch = fetch;
        window.sent = [];
        window.fetch = async (url, options) => {
          if (options.method !== "POST") return realFetch(url, options);
          sent.push(options.body.name[6]);
          if (sent.length === 1) return Response.json({error: "busy"}, {status: 503});
          if (sent.length === 3) await new Promise((resolve) => options.signal.addEventListener("abort", resolve));
          return realFetch(url, options);
        };""")

    def warns_of_leaving():
        return not page.browser.execute_script("return dispatchEvent(new Event('beforeunload', {cancelable: true}))")

    page.enter_token()
    page.one("#publish-files").send_keys("\n".join(map(str, paths)))
    page.one("#publish").click()
    page.until(lambda: page.browser.execute_script("return sent.length") == 3)
    assert warns_of_leaving()
    page.click("Stop")
    page.until_it_says("Published 1 of 4 pictures. Stopped with 2 to go.")
    assert not warns_of_leaving()

    page.open("search")
    page.open("mine")
    page.until_it_says("batch-0.jpg: The network is busy.")
    page.photograph("batch")
    paths[3].unlink()
    page.click("Continue")
    page.until_it_says("batch-3.jpg: Your browser cannot open this.")
    page.click("Retry the 2 that failed")
    page.until_it_says("Published 3 of 4 pictures.")
    assert "".join(page.browser.execute_script("return sent")) == "01220"


@pytest.mark.parametrize("orientation", [2, 5, 6, 7, 8])
def test_a_webp_is_shown_as_its_exif_data_turns_it(page, tmp_path, orientation):
    corner = '<rect width="800" height="600" fill="white"/><rect width="400" height="300"/>'
    subprocess.run(["vips", "copy", paint(tmp_path / "a.png", corner), f"{tmp_path}/a.webp[strip]"], check=True)
    pixels = (tmp_path / "a.webp").read_bytes()
    exif = b"II*\0" + struct.pack("<IHHHIII", 8, 1, 0x112, 3, 1, orientation, 0)
    chunks = b"WEBPVP8X" + struct.pack("<II", 10, 8) + (799).to_bytes(3, "little") + (599).to_bytes(3, "little")
    start = pixels.index(b"VP8 ")
    (size,) = struct.unpack_from("<I", pixels, start + 4)
    chunks += pixels[start : start + 8 + size + size % 2] + b"EXIF" + struct.pack("<I", len(exif)) + exif
    (tmp_path / "a.webp").write_bytes(b"RIFF" + struct.pack("<I", len(chunks)) + chunks)
    page.search(tmp_path / "a.webp")
    page.until(lambda: page.all("#search-part button"))
    page.click("Mark a part to search by")
    page.until(lambda: page.one(".marker img").get_property("naturalWidth"))
    is_wide, dark_corner = page.browser.execute_script("""
        const image = document.querySelector(".marker img"), context = new OffscreenCanvas(2, 2).getContext("2d");
        context.drawImage(image, 0, 0, 2, 2);
        const reds = context.getImageData(0, 0, 2, 2).data.filter((_, index) => index % 4 === 0);
        return [image.naturalWidth > image.naturalHeight, reds.indexOf(Math.min(...reds))];""")
    assert (is_wide, dark_corner) == (orientation < 5, {2: 1, 5: 0, 6: 1, 7: 3, 8: 2}[orientation])


def test_the_count_of_details_is_doubted_once_dead_peers_are_no_longer_asked(page):
    rewrite_answers(page, 'if (answer.health) answer.health.state = "unavailable";')
    page.open("network")
    page.until_it_says("the details indexed may be too low")


def test_a_marked_part_is_searched_by(page, network, tmp_path):
    for seed in (30, 31):
        publish(network, paint(tmp_path / f"half-{seed}.jpg", village(seed)))
    halves = (
        f'<svg width="800" height="600">{village(30)}</svg><svg x="800" width="800" height="600">{village(31)}</svg>'
    )
    page.search(paint(tmp_path / "both.jpg", halves, "0 0 1600 600"))
    page.until_it_says("both.jpg: Found 2 copies")

    def copies():
        return page.texts(".result:has(.verdict.copy) strong")

    page.click("Mark a part to search by")
    page.until(lambda: page.one(".marker img").get_property("complete"))
    frame = page.one(".marker")
    width, height = frame.rect["width"], frame.rect["height"]
    drag = ActionChains(page.browser).move_to_element_with_offset(frame, 10, 5 - height / 2).click_and_hold()
    drag.move_by_offset(width / 2, height - 10).release().perform()
    page.photograph("marking")
    page.click("Search by this part")
    page.until_it_says("Part of both.jpg: Found 1 copy")
    assert copies() == ["half-31.jpg"]

    page.click("Mark another part")
    page.press(Keys.LEFT * 11, Keys.TAB, Keys.ENTER)
    page.until(lambda: copies() == ["half-30.jpg"])


def test_results_past_the_first_30_and_many_listings(page, network, tmp_path):
    art = village(40)
    for number in range(35):
        publish(network, paint(tmp_path / f"print-{number}.jpg", art, f"{number} 0 700 600"))
    for number in range(5):
        publish(network, tmp_path / "print-0.jpg", name=f"reprint-{number}.jpg")
    page.search(tmp_path / "print-0.jpg")
    page.until_it_says("Found 30 copies or more")
    assert page.one(".pair").rect["y"] == pytest.approx(page.one(".verdict").rect["y"], abs=20)
    assert page.one(".pair").rect["height"] < page.one(".result").rect["height"] / 1.5
    page.click("Show more results")
    page.until_it_says("Found 35 copies")
    assert len(set(page.texts(".result .listing:first-of-type strong"))) == len(page.all(".result")) >= 35


def test_the_name_stands_clear_of_the_tabs_on_a_phone(page):
    page.resize(PHONE)
    name, tab = page.one(".brand").rect, page.one("nav a").rect
    assert tab["x"] - name["x"] - name["width"] >= 16 or tab["y"] >= name["y"] + name["height"]


def test_it_says_when_the_network_is_busy(browser, tmp_path):
    with running_network(3) as broken:
        page = Page(browser, broken.peers[0])
        for peer in broken.peers[1:]:
            peer.kill()
        path = paint(tmp_path / "picture.jpg", village(8))
        page.until(lambda: broken.peers[0].request("POST", "/v1/search", path.read_bytes(), "image/jpeg").status == 503)
        page.search(path)
        page.until_it_says("The network is busy")
        assert "Nothing was found" not in page.one("main").text
        assert page.one("#search-status button").text == "Try again"

        page.open("network")
        page.until_it_says("Unavailable.")
        page.photograph("unavailable")
        # A peer that hangs leaves its connections open.
        os.kill(broken.peers[0].pid, signal.SIGSTOP)
        try:
            page.until_it_says("These figures are out of date")
            page.until_it_says("This peer took too long to answer.")
        finally:
            os.kill(broken.peers[0].pid, signal.SIGCONT)
        page.until(lambda: not page.one("#status-warning").text)


def test_a_very_long_token_is_called_wrong(page):
    page.open("mine")
    page.browser.execute_script("document.getElementById('token').value = 'x'.repeat(70000)")
    page.one("#token").send_keys(Keys.ENTER)
    page.until(lambda: page.one("#token-status").text)
    assert "not this peer's token" in page.one("#token-status").text


def test_a_link_shows_its_accents_and_no_invisible_mark(page, network, tmp_path):
    path = paint(tmp_path / "accented.jpg", village(96))
    publish(network, path, url="https://museum.example/mus%C3%A9e%E2%80%AE")
    page.search(path)
    page.until(lambda: page.all(".result a"))
    assert page.texts(".result a")[0] == "museum.example/musée%E2%80%AE"
