"""What the web page does when a write fails, is slow, or arrives late."""

import os
import zlib

import numpy as np
import pytest
from paintings import paint, village
from selenium.webdriver.common.keys import Keys


def spoil_writes(page, statements):
    """Runs them in place of each write. `send()` passes it on, and `count` is its number."""
    page.browser.execute_script(f"""
        const realFetch = fetch, busy = () => Response.json({{error: "busy"}}, {{status: 503}});
        let count = 0;
        window.fetch = async (url, options) => {{
          const send = () => realFetch(url, options);
          const released = () => new Promise((resolve) => (window.release = resolve));
          if (options.method === "GET" || url.includes("search")) return send();
          ++count;
          {statements}
          return send();
        }};""")


def release_write(page):
    page.until(lambda: page.browser.execute_script("return 'release' in window"))
    page.browser.execute_script("release(); delete window.release")


@pytest.fixture
def pair(page, network, request):
    """The names of two listings with the title "Old", which the page shows."""
    names = [f"{zlib.crc32(request.node.name.encode())}-{letter}" for letter in "ab"]
    for name in names:
        body = np.random.default_rng(list(name.encode())).integers(0, 120, (5, 128), np.uint8).tobytes()
        network.peers[0].request("POST", f"/v1/images?name={name}&title=Old", body, "application/x-descriptors")
    page.enter_token()
    page.one("#filter").send_keys(names[0][:-2])
    page.until(lambda: len(page.all("#listings .card")) == 2)
    return names


def saved_titles(network, name):
    return [
        listing["title"] for listing in network.peers[2].request("GET", f"/v1/listings?name={name}").json()["listings"]
    ]


def type_title(page, title, *keys, opening=None):
    if opening:
        page.one(f'button[aria-label="Edit {opening}"]').click()
    page.one('#editor [name="title"]').clear()
    page.one('#editor [name="title"]').send_keys(title, *keys)


def test_a_text_that_is_typed_back_after_a_failed_save_is_saved(page, network, pair):
    spoil_writes(page, "if (count === 1) return await send(), busy();")
    type_title(page, "Unwanted", Keys.ENTER, opening=pair[0])
    page.until(lambda: "busy" in page.one("#edit-status").text)
    type_title(page, "Old", Keys.ENTER)
    page.until_it_says(f"Saved {pair[0]}.")
    assert saved_titles(network, pair[0]) == ["Old"]


def test_a_save_that_fails_after_its_dialog_was_closed_is_reported(page, pair):
    spoil_writes(page, "if (count === 1) return await released(), busy();")
    type_title(page, "New", Keys.ENTER, Keys.ESCAPE, opening=pair[0])
    type_title(page, "Other", opening=pair[1])
    release_write(page)
    page.until(lambda: "may not be saved" in page.texts("#mine-status")[0])
    assert page.one("#edit-status").text == ""
    page.click("Save")
    page.until_it_says(f"Saved {pair[1]}.")
    page.until_it_says(f"{pair[0]}: Your change may not be saved.")


@pytest.mark.parametrize("moves_on", [True, False])
def test_a_slow_save_discards_nothing_that_was_typed_meanwhile(page, network, pair, moves_on):
    spoil_writes(page, "if (count === 1) await released();")
    type_title(page, "First", Keys.ENTER, *[Keys.ESCAPE] * moves_on, opening=pair[0])
    type_title(page, "Second", opening=moves_on and pair[1])
    release_write(page)
    page.until(lambda: "Saved" in page.texts("#mine-status")[0])
    assert page.one("#editor").is_displayed()
    page.click("Save")
    page.until(lambda: saved_titles(network, pair[moves_on]) == ["Second"])
    page.until(lambda: not page.one("#editor").is_displayed())


def test_a_write_that_a_proxy_passes_on_late_overrides_nothing(page, network, pair):
    spoil_writes(
        page,
        """window.late = () => realFetch(url, {...options, signal: null});
           return new Response("<html>", {status: 504});""",
    )
    type_title(page, "Abandoned", Keys.ENTER, opening=pair[0])
    page.until(lambda: "did not answer" in page.one("#edit-status").text)
    assert page.browser.execute_script("return late().then((response) => response.status)") == 503
    assert saved_titles(network, pair[0]) == ["Old"]


def publish_by_page(page, path, title=""):
    page.one("#publish-files").send_keys(str(path))
    page.one("#publish-title").send_keys(title, Keys.ENTER)


def test_files_that_failed_stay_listed_through_another_batch_and_a_reload(page, tmp_path):
    spoil_writes(page, "if (count === 1) return busy();")
    page.enter_token()
    publish_by_page(page, paint(tmp_path / "failed.jpg", village(50)))
    page.until_it_says("failed.jpg: The network is busy.")
    publish_by_page(page, paint(tmp_path / "next.jpg", village(51)))
    page.until_it_says("Published 1 of 2 pictures.")
    page.until_it_says("Retry the 1 that failed")
    page.browser.refresh()
    page.until_it_says("failed.jpg: This may not be published")
    page.click("Dismiss")
    assert "failed.jpg" not in page.one("#batch").text


@pytest.mark.parametrize("change", ["edit", "removal"])
def test_a_retry_does_not_undo_a_later_change(page, network, tmp_path, change):
    name = f"before-{change}.jpg"
    spoil_writes(page, "if (count === 1) return await send(), busy();")
    page.enter_token()
    page.one("#filter").send_keys(name)
    publish_by_page(page, paint(tmp_path / name, village(52 + len(change))), "Mistake")
    page.until(lambda: page.all(f'button[aria-label="Edit {name}"]'))
    if change == "edit":
        type_title(page, "Corrected", Keys.ENTER, opening=name)
    else:
        page.one(f'button[aria-label="Remove {name}"]').click()
        page.browser.switch_to.alert.accept()
    page.until_it_says(f"{'Saved' if change == 'edit' else 'Removed'} {name}.")
    page.click("Retry the 1 that failed")
    page.until(lambda: "Published 1" in page.one("#batch").text or "removed" in page.one("#batch").text)
    assert saved_titles(network, name) == ["Corrected"] * (change == "edit")


def test_a_failed_file_stays_in_the_report_beside_a_namesake_of_its_size(page, tmp_path):
    spoil_writes(page, "if (count === 1) return busy();")
    page.enter_token()
    for box, says in enumerate(("Published 0 of 1 picture.", "Published 1 of 2 pictures.")):
        (tmp_path / str(box)).mkdir()
        file = paint(tmp_path / f"{box}/0001.jpg", village(70 + box))
        os.truncate(file, 1_000_000)
        publish_by_page(page, file)
        page.until_it_says(says)
    page.until_it_says("Retry the 1 that failed")


def test_continuing_does_not_undo_the_removal_of_a_file_that_was_waiting(page, network, tmp_path):
    first, waiting = (paint(tmp_path / f"{name}.jpg", village(72 + len(name))) for name in ("first", "waiting"))
    network.peers[0].request("POST", "/v1/images?name=waiting.jpg", waiting.read_bytes(), "image/jpeg")
    spoil_writes(page, "if (count === 1) await released();")
    page.enter_token()
    page.one("#filter").send_keys("waiting.jpg")
    publish_by_page(page, f"{first}\n{waiting}")
    page.until(lambda: page.browser.execute_script("return 'release' in window"))
    page.click("Stop")
    release_write(page)
    page.until_it_says("Continue")
    page.until(lambda: page.all('button[aria-label="Remove waiting.jpg"]'))
    page.one('button[aria-label="Remove waiting.jpg"]').click()
    page.browser.switch_to.alert.accept()
    page.until_it_says("Removed waiting.jpg.")
    page.click("Continue")
    page.until(lambda: "Published 2" in page.one("#batch").text or "removed" in page.one("#batch").text)
    assert saved_titles(network, "waiting.jpg") == []


def test_a_proxys_own_answer_does_not_pass_for_a_reading_of_the_clock(page):
    assert page.browser.execute_async_script("""
        import(new URL("limits.js", document.querySelector("script[src]").src)).then((limits) => {
          limits.doubtClock();
          limits.noteClock(new Response("<html>", { status: 502 }));
          arguments[0](limits.isClockStale());
        });""")


def test_a_picture_that_was_replaced_meanwhile_is_not_called_removed(page, network, tmp_path):
    def publish(seed, title):
        picture = paint(tmp_path / "rescanned.jpg", village(seed)).read_bytes()
        target = f"/v1/images?name=rescanned.jpg&title={title}&replace=true"
        network.peers[0].request("POST", target, picture, "image/jpeg")

    publish(91, "Faded")
    page.enter_token()
    page.one("#filter").send_keys("rescanned.jpg")
    page.until_it_says("Faded")
    publish(92, "Restored")
    page.one('button[aria-label="Remove rescanned.jpg"]').click()
    page.browser.switch_to.alert.accept()
    page.until_it_says("Nothing was removed: rescanned.jpg")
    page.until_it_says("Restored")
