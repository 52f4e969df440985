"""What the web page does when a write fails, is slow, or arrives late."""

import os

import pytest
from browsing import PHONE
from paintings import paint, village
from selenium.webdriver.common.keys import Keys
from writing import publish_by_page, release_write, remove_by_page, saved_titles, spoil_writes, type_title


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


@pytest.mark.parametrize("then", ["reload while saving", "reload", "save of the rights"])
def test_an_unsaved_title_and_its_warning_stay(page, network, pair, then):
    spoil_writes(page, "if (count === 1) return await released(), busy();")
    type_title(page, "Typed with care", Keys.ENTER, Keys.ESCAPE, opening=pair[0])
    if then != "reload while saving":
        release_write(page)
        page.until_it_says("may not be saved")
    asks = page.browser.execute_script("return !dispatchEvent(new Event('beforeunload', {cancelable: true}))")
    assert asks == (then == "reload while saving")
    if then == "save of the rights":
        page.one(f'button[aria-label="Edit {pair[0]}"]').send_keys(Keys.ENTER)
        page.one('#editor [name="rights"]').send_keys("CC0", Keys.ENTER)
        page.until_it_says(f"Saved {pair[0]}.")
    else:
        page.browser.refresh()
        page.until(lambda: page.all("#listings .card"))
    assert f"{pair[0]}: Your change may not be saved." in page.one("#mine-status").text
    page.click("Edit again")
    page.click("Save")
    page.until(lambda: page.one("#mine-status").text == f"Saved {pair[0]}.")
    assert saved_titles(network, pair[0]) == ["Typed with care"]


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


def test_a_removal_that_a_balancer_has_repeated_overrides_nothing(page, pair):
    spoil_writes(
        page,
        """if (count === 1) {
             window.late = () => realFetch(url, {...options, signal: null});
             await new Promise((resolve) => setTimeout(resolve, 1000));
             return Response.json({error: "busy"}, {status: 503, headers: {"Mosaic-Clock": "0123456789abcdef.0"}});
           }""",
    )
    remove_by_page(page, pair[0])
    page.until_it_says(f"Removed {pair[0]}.")
    assert page.browser.execute_script("return late().then((response) => response.status)") == 503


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
    page.until(lambda: "Published 1" in page.one("#batch").text or "held back" in page.one("#batch").text)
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
    page.until(lambda: "Published 2" in page.one("#batch").text or "held back" in page.one("#batch").text)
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


def test_a_picture_that_was_renamed_meanwhile_is_not_called_removed(page, network, tmp_path):
    picture = paint(tmp_path / "moving.jpg", village(193)).read_bytes()
    peer = network.peers[0]
    peer.request("POST", "/v1/images?name=moving-old.jpg", picture, "image/jpeg")
    page.enter_token()
    page.one("#filter").send_keys("moving-")
    page.until_it_says("moving-old.jpg")
    page.until(lambda: "so far" not in page.one("#listing-count").text)
    peer.request("POST", "/v1/images?name=moving-new.jpg", picture, "image/jpeg")
    peer.request("DELETE", "/v1/listings?name=moving-old.jpg")
    page.one('button[aria-label="Remove moving-old.jpg"]').click()
    page.browser.switch_to.alert.accept()
    page.until_it_says("Nothing was removed: moving-old.jpg")
    page.until_it_says("moving-new.jpg")


def test_the_id_of_a_request_is_no_acknowledgement(page, pair):
    spoil_writes(page, 'return Response.json({id: "444535f9378a3dfa1b8604bc9e05a303"});')
    type_title(page, "New", Keys.ENTER, opening=pair[0])
    page.until(lambda: "Saving" not in page.texts("#mine-status")[0])
    assert "did not answer" in page.one("#edit-status").text


def test_a_picture_is_sent_at_most_twice_through_a_proxy_that_rotates(page, tmp_path):
    page.browser.execute_script("""
        const realFetch = fetch;
        let turn = 0;
        window.uploads = 0;
        window.fetch = async (url, options) => {
          const run = (turn++ % 256).toString(16).padStart(16, "0");
          const {"Mosaic-Not-After": limits = run, ...headers} = options.headers ?? {};
          uploads += Boolean(options.body);
          const busy = Response.json({error: "busy"}, {status: 503});
          const {body, status} = limits.includes(run) ? await realFetch(url, {...options, headers}) : busy;
          return new Response(body, {status, headers: {"Mosaic-Clock": `${run}.0`}});
        };""")
    page.enter_token()
    publish_by_page(page, paint(tmp_path / "rotated.jpg", village(93)))
    page.until_it_says("Published ")
    assert page.one("#batch").text == "Published 1 of 1 picture."
    assert page.browser.execute_script("return uploads") == 2


def test_a_reload_keeps_the_count_and_the_causes(page, tmp_path):
    sound = paint(tmp_path / "sound.png", village(94))
    (tmp_path / "cut.png").write_bytes(sound.read_bytes()[:200])
    page.enter_token()
    publish_by_page(page, f"{sound}\n{tmp_path / 'cut.png'}")
    page.until_it_says("Published 1 of 2 pictures.")
    for _ in range(2):
        page.browser.refresh()
        page.until_it_says("Published ")
        assert "Published 1 of 2 pictures." in page.one("#batch").text
        assert "cut.png: This picture cannot be read" in page.one("#batch").text


def test_a_doubt_ends_when_the_list_shows_the_removal(page, pair):
    spoil_writes(page, "if (count === 1) return await send(), busy();")
    remove_by_page(page, pair[0])
    page.until(lambda: len(page.all("#listings .card")) == 1)
    assert page.one("#mine-status").text == ""


def test_the_repeat_of_a_removal_that_took_effect_says_removed(page, network, pair):
    spoil_writes(page, "if (count === 1) return (window.late = send), busy();")
    remove_by_page(page, pair[0])
    page.until_it_says("It may still be published.")
    spoil_writes(page, "await late();")
    remove_by_page(page, pair[0])
    page.until(lambda: len(page.all("#listings .card")) == 1)
    assert page.one("#mine-status").text == f"Removed {pair[0]}."
    assert saved_titles(network, pair[0]) == []


def test_failures_leave_most_of_a_phones_screen_free(page, network):
    names = [f"stacked-{number}" for number in range(6)]
    for name in names:
        network.peers[0].request("POST", f"/v1/images?name={name}", bytes(range(128)), "application/x-descriptors")
    spoil_writes(page, "return busy();")
    page.resize(PHONE)
    page.enter_token()
    page.one("#filter").send_keys("stacked")
    page.until(lambda: len(page.all("#listings .card")) == len(names))
    for name in names:
        remove_by_page(page, name)
    page.until(lambda: page.texts("#mine-status")[0].count("It may still be published.") == len(names))
    assert page.one("#mine-status").rect["height"] < PHONE[1] / 2
    page.photograph("failures")
    page.click("Dismiss")
    assert page.texts("#mine-status") == [""]


def test_a_batch_stops_when_its_peer_has_fallen_silent(page, tmp_path):
    page.enter_token()
    page.browser.execute_script("window.fetch = () => Promise.reject(new TypeError())")
    (tmp_path / "box").mkdir()
    files = [paint(folder / "silent.jpg", village(95 + n)) for n, folder in enumerate((tmp_path, tmp_path / "box"))]
    publish_by_page(page, "\n".join(map(str, files)))
    page.until_it_says("Published 0 of 2")
    assert "Stopped with 1 to go" in page.one("#batch").text
    assert f"silent.jpg ({files[0].stat().st_size:,} bytes): This peer did not answer" in page.one("#batch").text
