"""Times the web page's views once per epoch, while the testbed replays a scenario. Not a test."""

import argparse
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from browser import start_browser
from cluster_support import Cluster, start_testbed, wait_until

# For each view, an element that shows its main result.
RESULT_SELECTORS = {
    "coverage": "#tiles strong",
    "search": "#search-results td",
    "traffic": "#traffic-chart svg",
}


def measure_view(page, url, view):
    start = time.monotonic()
    page.open_url(url, view=view)
    wait_until(lambda: page.count_elements(RESULT_SELECTORS[view]), 60)
    first_seconds = time.monotonic() - start
    page.wait_until_loaded()
    total_seconds = time.monotonic() - start
    assert not (errors := page.get_text("main p.danger").strip()), errors
    print(f"{view}: first result {first_seconds:.2f} s, all {total_seconds:.2f} s", flush=True)


def measure_complete_search(cluster):
    """Unlike the page's search, this one waits for the merge of the newest epoch."""
    start = time.monotonic()
    cluster.get_text("/v1/flows", count="true", limit=100)
    return time.monotonic() - start


def measure_epochs(cluster, page, epoch_count):
    url = cluster.api_urls[0]
    page.open_url(url, view="billing")
    page.sign_in(cluster.token)
    for epoch in range(cluster.first_epoch, cluster.first_epoch + epoch_count):
        page.open_url("about:blank")
        wait_until(lambda: cluster.get_json("/v1/report")["epoch"] >= epoch, poll_seconds=1)
        with ThreadPoolExecutor() as executor:
            search = executor.submit(measure_complete_search, cluster)
            for view in RESULT_SELECTORS:
                measure_view(page, url, view)
        print(f"API search with the newest epoch: {search.result():.2f} s", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    scenario_path = parser.parse_args().scenario
    epoch_count = tomllib.loads(scenario_path.read_text())["epoch_count"]
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        with start_testbed(scenario_path, directory / "run", "--no-check") as process:
            cluster = Cluster(process, directory / "run")
            with start_browser(directory, cluster.description["authority_path"]) as page:
                measure_epochs(cluster, page, epoch_count)


if __name__ == "__main__":
    main()
