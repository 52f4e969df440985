"""Drives the web page in a browser."""

import base64

from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.wait import WebDriverWait

from local_network import REPOSITORY

DESKTOP, PHONE = (1100, 900), (360, 740)


class Page:
    def __init__(self, browser, peer):
        self.browser = browser
        self.resize(DESKTOP)
        browser.get(peer.url)
        browser.execute_script("sessionStorage.clear()")
        browser.refresh()
        # Browsers from before 2023 lack it.
        browser.execute_script("delete URL.canParse")
        self.peer = peer

    def all(self, selector):
        return self.browser.find_elements(By.CSS_SELECTOR, selector)

    def one(self, selector):
        return self.browser.find_element(By.CSS_SELECTOR, selector)

    def until(self, condition):
        WebDriverWait(self.browser, 60, 0.05).until(lambda _: condition())

    def until_it_says(self, words):
        try:
            self.until(lambda: words in self.one("main").text)
        finally:
            shown = self.one("main").text
            assert words in shown, f"{words!r} is not in: {shown[:2000]}"

    def press(self, *keys):
        self.browser.switch_to.active_element.send_keys(*keys)

    def click(self, label):
        self.browser.find_element(By.XPATH, f'//button[.="{label}"]').click()

    def open(self, view):
        self.one(f'nav a[href="#{view}"]').click()
        self.until(self.one(f"#{view}-view").is_displayed)

    def enter_token(self):
        self.open("mine")
        self.one("#token").send_keys(self.peer.token, Keys.ENTER)
        self.until(self.one("#publish").is_displayed)

    def texts(self, selector):
        return self.browser.execute_script(
            "return [...document.querySelectorAll(arguments[0])].map((node) => node.textContent)", selector
        )

    def search(self, path):
        self.one("#search-file").send_keys(str(path))

    def hand_over(self, how, path):
        """Drops or pastes the file."""
        script = """
            const [how, content] = arguments, data = new DataTransfer();
            data.items.add(new File([Uint8Array.from(atob(content), (c) => c.charCodeAt(0))], `${how}.jpg`));
            dispatchEvent(how === "drop" ? new DragEvent(how, {dataTransfer: data})
                                         : new ClipboardEvent(how, {clipboardData: data}));"""
        self.browser.execute_script(script, how, base64.b64encode(path.read_bytes()).decode())

    def resize(self, size):
        metrics = {"width": size[0], "height": size[1], "deviceScaleFactor": 1, "mobile": size == PHONE}
        self.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)

    def photograph(self, name):
        """At both sizes, at neither of which the page may scroll sideways."""
        folder = REPOSITORY / "build/screenshots"
        folder.mkdir(parents=True, exist_ok=True)
        for size in (PHONE, DESKTOP):
            self.resize(size)
            assert self.browser.execute_script("return document.documentElement.scrollWidth") <= size[0]
            self.browser.save_screenshot(str(folder / f"{name}-{size[0]}.png"))
