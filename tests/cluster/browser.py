"""Starts headless Chromium, confined to the loopback interface."""

import os
import shutil

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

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
    "--window-size=1400,1600",
)


def start_browser():
    browser_path, driver_path = shutil.which("chromium"), shutil.which("chromedriver")
    assert browser_path and driver_path, "install the packages chromium and chromium-driver"
    options = webdriver.ChromeOptions()
    options.binary_location = browser_path
    options.accept_insecure_certs = True  # Each testbed run has a new certificate authority.
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    for argument in CHROMIUM_ARGUMENTS + (("--no-sandbox",) if os.geteuid() == 0 else ()):
        options.add_argument(argument)
    return webdriver.Chrome(options=options, service=Service(driver_path))
