"""The page sends only what the user has just confirmed, and so undoes nothing that was done elsewhere meanwhile."""

import pytest
from paintings import paint, village
from selenium.webdriver.common.keys import Keys
from writing import publish_by_page, release_write, saved_titles, spoil_writes, type_title


def listing_of(network, name):
    [listing] = network.peers[0].request("GET", f"/v1/listings?name={name}").json()["listings"]
    return listing


def publish_elsewhere(network, path, title):
    target = f"/v1/images?name={path.name}&title={title}"
    assert network.peers[0].request("POST", target, path.read_bytes(), "image/jpeg").status == 200


def change_elsewhere(network, name, title):
    """None removes the listing. Returns the titles that the name has then."""
    target = f"/v1/images/{listing_of(network, name)['id']}?name={name}"
    request = ("DELETE", target) if title is None else ("PATCH", f"{target}&title={title}")
    assert network.peers[0].request(*request).status == 200
    return [] if title is None else [title]


def report(page):
    page.until(lambda: "Published" in page.one("#batch").text)
    return page.one("#batch").text


@pytest.mark.parametrize("dismisses", [True, False])
def test_an_abandoned_title_is_never_sent(page, network, pair, dismisses):
    spoil_writes(page, "if (count === 1) return busy();")
    type_title(page, "Abandoned", Keys.ENTER, opening=pair[0])
    page.until(lambda: "busy" in page.one("#edit-status").text)
    page.click("Cancel")
    if dismisses:
        page.click("Dismiss")
    change_elsewhere(network, pair[0], "Newer")
    page.one(f'button[aria-label="Edit {pair[0]}"]').send_keys(Keys.ENTER)
    page.one('#editor [name="rights"]').send_keys("CC0", Keys.ENTER)
    page.until_it_says(f"Saved {pair[0]}.")
    saved = listing_of(network, pair[0])
    assert (saved["title"], saved["rights"]) == ("Newer", "CC0")
    assert "Newer" in page.one("#listings").text and "had changed meanwhile" in page.one("#mine-status").text
    assert page.browser.switch_to.active_element.get_attribute("aria-label") == f"Edit {pair[0]}"


def test_a_text_that_was_not_saved_comes_back_when_asked_for(page, network, pair):
    spoil_writes(page, "if (count === 1) return await released(), busy();")
    type_title(page, "Typed with care", Keys.ENTER, Keys.ESCAPE, opening=pair[0])
    release_write(page)
    page.until_it_says("may not be saved")
    page.click("Edit again")
    assert page.one('#editor [name="title"]').get_property("value") == "Typed with care"
    page.click("Save")
    page.until_it_says(f"Saved {pair[0]}.")
    assert saved_titles(network, pair[0]) == ["Typed with care"]


@pytest.mark.parametrize("before", ["nothing", "edit again", "typed back"])
def test_a_newer_title_is_shown_before_it_is_replaced(page, network, pair, before):
    type_title(page, "Mine", opening=pair[0])
    if before != "nothing":
        spoil_writes(page, "if (count === 1) return await released(), busy();")
        page.click("Save")
        page.until(lambda: page.browser.execute_script("return 'release' in window"))
    change_elsewhere(network, pair[0], "Newer")
    if before != "nothing":
        release_write(page)
        page.until(lambda: "Newer" in page.texts("#listings")[0])
    if before == "edit again":
        page.click("Cancel")
        page.click("Edit again")
    elif before == "typed back":
        type_title(page, "Old")
    page.click("Save")
    page.until(lambda: "Saving" not in page.texts("#mine-status")[0])
    assert saved_titles(network, pair[0]) == ["Newer"]
    assert "Title: “Newer”" in page.one("#edit-status").text
    page.click("Replace it with mine")
    page.until_it_says(f"Saved {pair[0]}.")
    assert saved_titles(network, pair[0]) == ["Old" if before == "typed back" else "Mine"]
    assert page.one("#mine-status").text == f"Saved {pair[0]}."


def test_a_second_press_of_enter_replaces_no_newer_title(page, network, pair):
    type_title(page, "Mine", opening=pair[0])
    change_elsewhere(network, pair[0], "Newer")
    for _ in range(2):
        page.one('#editor [name="title"]').send_keys(Keys.ENTER)
        page.until(lambda: "Saving" not in page.texts("#mine-status")[0])
        assert saved_titles(network, pair[0]) == ["Newer"]
        assert "Title: “Newer”" in page.one("#edit-status").text


@pytest.mark.parametrize("was_listed", [False, True])
def test_publishing_again_replaces_no_title_that_the_list_has_not_shown(page, network, pair, tmp_path, was_listed):
    path = paint(tmp_path / f"again-{was_listed}.jpg", village(107))
    if was_listed:
        publish_by_page(page, path, "Old")
        report(page)
        page.one("#filter").send_keys(Keys.BACKSPACE * 20, path.name)
        page.until(lambda: len(page.all("#listings .card")) == 1)
    publish_elsewhere(network, path, "Newer")
    publish_by_page(page, path, "Mine")
    assert "were kept" in report(page) and saved_titles(network, path.name) == ["Newer"]
    page.click("Publish the 1 held back anyway")
    page.until_it_says("Published 1 of 1 picture.")
    assert saved_titles(network, path.name) == ["Mine"]


def test_a_title_that_changes_during_a_save_stays(page, network, pair):
    spoil_writes(page, "if (count === 1) await released();")
    type_title(page, "Mine", Keys.ENTER, opening=pair[0])
    page.until(lambda: page.browser.execute_script("return 'release' in window"))
    change_elsewhere(network, pair[0], "Newer")
    release_write(page)
    page.until(lambda: "Saving" not in page.texts("#mine-status")[0])
    assert saved_titles(network, pair[0]) == ["Newer"]
    assert "Title: “Newer”" in page.one("#edit-status").text


@pytest.mark.parametrize("title", ["Corrected", "", "Old", None])
@pytest.mark.parametrize("was_listed", [False, True])
def test_a_retry_undoes_no_change(page, network, tmp_path, was_listed, title):
    path = paint(tmp_path / f"retried-{was_listed}-{title}.jpg", village(101))
    if was_listed:
        publish_elsewhere(network, path, "Old")
    spoil_writes(page, "if (count === 1) return await send(), busy();")
    page.enter_token()
    publish_by_page(page, path, "Mistake")
    assert "Published 0 of 1" in report(page)
    titles = change_elsewhere(network, path.name, title)
    page.click("Retry the 1 that failed")
    said = report(page)
    assert saved_titles(network, path.name) == titles
    assert ("has been removed" if title is None else "were kept") in said


@pytest.mark.parametrize("title", ["Corrected", None])
@pytest.mark.parametrize("stops", [False, True])
def test_a_file_that_waited_for_its_turn_undoes_no_change(page, network, tmp_path, stops, title):
    first = paint(tmp_path / "first.jpg", village(102))
    waiting = paint(tmp_path / f"waiting-{stops}-{title}.jpg", village(103))
    publish_elsewhere(network, waiting, "Old")
    spoil_writes(page, "if (count === 1) await send(), await released();")
    page.enter_token()
    publish_by_page(page, f"{first}\n{waiting}", "Of the batch")
    page.until(lambda: page.browser.execute_script("return 'release' in window"))
    titles = change_elsewhere(network, waiting.name, title)
    if stops:
        page.click("Stop")
    release_write(page)
    if stops:
        assert "Stopped with 2 to go" in report(page)
        page.click("Continue")
    report(page)
    assert saved_titles(network, waiting.name) == titles


@pytest.mark.parametrize("namesake_appears", [False, True])
def test_a_retry_still_gives_its_texts_where_it_undoes_nothing(page, network, tmp_path, namesake_appears):
    path = paint(tmp_path / f"retitled-{namesake_appears}.jpg", village(104))
    if not namesake_appears:
        publish_elsewhere(network, path, "Old")
    spoil_writes(page, "if (count === 1) return busy();")
    page.enter_token()
    publish_by_page(page, path, "New")
    assert "Published 0 of 1" in report(page)
    if namesake_appears:
        (tmp_path / "box").mkdir()
        publish_elsewhere(network, paint(tmp_path / "box" / path.name, village(105)), "Other")
    page.click("Retry the 1 that failed")
    assert report(page) == "Published 1 of 1 picture."
    assert sorted(saved_titles(network, path.name)) == ["New", "Other"][: 1 + namesake_appears]


@pytest.mark.parametrize("title", ["Corrected", None])
@pytest.mark.parametrize("held", ["listings?name=", "images?name="])
def test_a_change_just_after_the_confirmation_stays_until_it_is_overridden(page, network, tmp_path, held, title):
    path = paint(tmp_path / f"raced-{held[0]}-{title}.jpg", village(106))
    publish_elsewhere(network, path, "Old")
    page.enter_token()
    page.browser.execute_script(f"""
        const realFetch = fetch, opened = new Promise((resolve) => (window.letThrough = resolve));
        window.fetch = async (url, options) => {{
          if (url.includes("{held}")) (window.isHeld = true), await opened;
          else if (options.method === "POST") await opened;
          return realFetch(url, options);
        }};""")
    page.one("#publish-files").send_keys(str(path))
    page.one("#publish-title").send_keys("Of the batch", Keys.ENTER)
    page.until(lambda: page.browser.execute_script("return window.isHeld"))
    titles = change_elsewhere(network, path.name, title)
    page.browser.execute_script("letThrough()")
    said = report(page)
    assert saved_titles(network, path.name) == titles
    if title and held.startswith("listings"):
        assert "had not yet read them" in said
    page.click("Publish the 1 held back anyway")
    page.until_it_says("Published 1 of 1 picture.")
    assert saved_titles(network, path.name) == ["Of the batch"]
