"""Drives the web page in headless Chromium, confined to the loopback interface."""

import os
import shutil
import subprocess
from contextlib import contextmanager
from urllib.parse import parse_qsl, urlencode

from cluster_support import wait_until
from selenium import webdriver
from selenium.common.exceptions import TimeoutException
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.support.select import Select

PAGE_TIMEOUT_SECONDS = 30
CHROMIUM_ARGUMENTS = (
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--no-first-run",
    "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    "--window-size=1400,1300",
)
# Polling would take CPU time from the collectors' queries, which run at a low priority.
WAIT_SCRIPT = """
    const [selector, text, isPresent, resolve] = arguments;
    const hasText = (element) => element.checkVisibility() && element.innerText.includes(text);
    const observer = new MutationObserver(checkText);
    function checkText() {
        if ([...document.querySelectorAll(selector)].some(hasText) !== isPresent) return;
        observer.disconnect();
        resolve();
    }
    observer.observe(document.body, {subtree: true, childList: true, attributes: true});
    checkText();
"""


def trust_authority(home_directory, authority_path):
    """Adds the certificate to the NSS database in which Chromium keeps a user's authorities."""
    database = home_directory / ".pki/nssdb"
    database.mkdir(parents=True)
    command = ["certutil", "-d", f"sql:{database}"]
    subprocess.run([*command, "-N", "--empty-password"], check=True)
    subprocess.run([*command, "-A", "-n", "ca", "-t", "C,,", "-i", authority_path], check=True)


@contextmanager
def start_browser(home_directory, authority_path):
    """Yields a Page. Any script error or violation of the content security policy fails it."""
    browser_path, driver_path = shutil.which("chromium"), shutil.which("chromedriver")
    assert browser_path and driver_path, "install the packages chromium and chromium-driver"
    trust_authority(home_directory, authority_path)
    options = webdriver.ChromeOptions()
    options.binary_location = browser_path
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    for argument in CHROMIUM_ARGUMENTS + (("--no-sandbox",) if os.geteuid() == 0 else ()):
        options.add_argument(argument)
    service = Service(driver_path, env={**os.environ, "HOME": str(home_directory)})
    with webdriver.Chrome(options=options, service=service) as browser:
        yield Page(browser, home_directory / "Downloads")
        log = browser.get_log("browser")
        assert [entry for entry in log if entry["source"] in ("javascript", "security")] == [], log


class Page:
    """Reads and clicks in single scripts, because a refresh can replace an element at any time."""

    def __init__(self, browser, download_directory):
        self.browser = browser
        self.download_directory = download_directory

    def open_url(self, url, **state):
        self.browser.get("about:blank")  # A new fragment alone would not reload the page.
        self.browser.get(f"{url}#{urlencode(state)}" if state else url)
        self.wait_for_text("#sign-in, #views", "")  # `get` can return before the modules have run.

    def sign_in(self, token):
        self.enter_text("#token", token + "\n")
        self.wait_for_text("#views", "Coverage")

    def find_element(self, selector):
        return self.browser.find_element("css selector", selector)

    def evaluate_all(self, selector, expression):
        """The value of a JavaScript `expression` for each matching `element`."""
        script = f"return [...document.querySelectorAll(arguments[0])].map(element => {expression})"
        return self.browser.execute_script(script, selector)

    def count_elements(self, selector):
        return len(self.evaluate_all(selector, "true"))

    def get_text(self, selector):
        """The visible text of all matching elements."""
        texts = self.evaluate_all(selector, "element.checkVisibility() ? element.innerText : ''")
        return "\n".join(texts)

    def list_requests(self, route):
        """The parameters of each finished request to /v1/`route`."""
        script = "return performance.getEntriesByType('resource').map(entry => entry.name)"
        queries = (url.partition(f"/v1/{route}?")[2] for url in self.browser.execute_script(script))
        return [dict(parse_qsl(query)) for query in queries if query]

    def read_table(self, selector):
        expression = "[...element.cells].map(cell => cell.textContent)"
        headings, *rows = self.evaluate_all(f"{selector} tr", expression)
        return [dict(zip(headings, row)) for row in rows]

    def wait_for_text(self, selector, text, is_present=True):
        try:
            self.browser.execute_async_script(WAIT_SCRIPT, selector, text, is_present)
        except TimeoutException as error:
            error.add_note(
                f"{text=}, {is_present=}; {selector} has {self.get_text(selector)!r:.500}"
            )
            raise

    def wait_until_loaded(self):
        self.wait_for_text("main", "Loading…", is_present=False)

    def click_element(self, selector, text=""):
        """Clicks the first matching element that contains `text`."""
        script = """[...document.querySelectorAll(arguments[0])]
            .find(element => element.textContent.includes(arguments[1])).click()"""
        self.browser.execute_script(script, selector, text)

    def enter_text(self, selector, text):
        self.find_element(selector).clear()
        self.find_element(selector).send_keys(text)

    def select_option(self, selector, text):
        Select(self.find_element(selector)).select_by_visible_text(text)

    def download_file(self, selector, file_name):
        self.click_element(f"{selector} .download")
        path = self.download_directory / file_name
        text = wait_until(lambda: path.exists() and path.read_text(), PAGE_TIMEOUT_SECONDS)
        path.unlink()
        return text

    @contextmanager
    def emulate_phone(self, width):
        metrics = {"width": width, "height": 844, "deviceScaleFactor": 1, "mobile": True}
        self.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
        try:
            yield
        finally:
            self.browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})
