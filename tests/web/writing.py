"""Writes through the web page, and spoils its writes."""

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


def saved_titles(network, name):
    return [
        listing["title"] for listing in network.peers[2].request("GET", f"/v1/listings?name={name}").json()["listings"]
    ]


def type_title(page, title, *keys, opening=None):
    if opening:
        page.one(f'button[aria-label="Edit {opening}"]').click()
    page.one('#editor [name="title"]').clear()
    page.one('#editor [name="title"]').send_keys(title, *keys)


def publish_by_page(page, path, title=""):
    page.one("#publish-files").send_keys(str(path))
    page.until(lambda: not page.one("#publish-files").get_attribute("aria-busy"))
    page.one("#publish-title").send_keys(title, Keys.ENTER)


def remove_by_page(page, name):
    page.one(f'button[aria-label="Remove {name}"]').send_keys(Keys.ENTER)
    page.browser.switch_to.alert.accept()
