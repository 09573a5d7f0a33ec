"""The web page of a deployment of 400 routers, none of which runs, with two days of summaries."""

import os
import shutil
import subprocess
import time
from contextlib import ExitStack

import pytest
from browser import start_browser
from cluster_support import PROGRAM, wait_until
from collector_processes import CollectorProcesses
from collectors import EPOCH_SECONDS

ROUTER_COUNT = 400
EPOCH_COUNT = 2 * 86_400 // EPOCH_SECONDS
GAP_COUNT = 20


@pytest.fixture(scope="module")
def first_epoch():
    return int(time.time()) // EPOCH_SECONDS - EPOCH_COUNT


@pytest.fixture(scope="module")
def collectors(tmp_path_factory, first_epoch):
    processes = CollectorProcesses(tmp_path_factory.mktemp("history"), ROUTER_COUNT)
    processes.initialize_deployment()
    first, *others = map(processes.get_data_directory, range(3))
    sizes = map(str, [first_epoch, EPOCH_COUNT, ROUTER_COUNT, GAP_COUNT])
    subprocess.run([PROGRAM.with_name("write_summaries"), first, *sizes], check=True)
    # What retention leaves behind. It would not delete files that were written just now.
    (first / "first-retained-epoch").mkdir()
    (first / f"first-retained-epoch/{first_epoch}").touch()
    for other in others:
        shutil.copytree(first, other, copy_function=os.link)
    with ExitStack() as stack:
        for index in range(3):
            stack.enter_context(processes.run_replica(index))
        wait_until(lambda: processes.try_client("coverage", "--from=5m"), 60, poll_seconds=0.2)
        yield processes


@pytest.fixture(scope="module")
def url(collectors):
    return collectors.get_client_options(0)[-1]


@pytest.fixture(scope="module")
def page(collectors, url):
    directory = collectors.get_config_path().parent
    with start_browser(collectors.directory, directory / "ca.crt") as new_page:
        new_page.open_url(url)
        new_page.sign_in((directory / "operator/api.token").read_text().strip())
        yield new_page


def test_any_pair_of_400_routers_can_be_selected(page, url):
    page.open_url(url)
    page.wait_until_loaded()
    assert page.evaluate_all("#heat-map canvas", "element.width") == [ROUTER_COUNT]
    assert len(page.read_table("#utilization")) == ROUTER_COUNT
    page.select_option("#ingress", "r399")
    page.select_option("#egress", "r24")
    page.wait_until_loaded()
    assert [row["Path"] for row in page.read_table("#paths")] == ["r399 → r99 → r24"]
    assert "r399 → r24: at least 0%" in page.get_text("#heat-map")


def test_a_past_day_can_be_selected(page, url):
    page.open_url(url)
    page.enter_text("#from", "36h")
    page.enter_text("#to", "12h\n")
    page.wait_for_text("#timeline", "byte coverage 50%")
    assert "No report" not in page.get_text("#timeline")
    assert page.count_elements(".bar") == page.count_elements(".column") > 50
    page.click_element(".column")
    age_hours = (time.time() - int(page.get_text("#epoch-label").split()[1]) * EPOCH_SECONDS) / 3600
    assert age_hours == pytest.approx(36, abs=0.5)


def test_traffic_view_asks_for_the_whole_period(page, url):
    page.open_url(url, view="traffic", **{"from": "30h", "to": "1h"})
    page.wait_for_text("#links", "traffic counters")  # The stored epochs have none.
    page.wait_until_loaded()
    for route in ("links", "matrix"):
        [request] = page.list_requests(route)
        assert int(request["epoch_count"]) >= 29 * 60


def test_link_to_a_deleted_epoch_says_so_and_leads_to_the_latest(page, url, first_epoch):
    page.open_url(url, epoch=first_epoch - 1)
    page.wait_for_text("#tiles", f"epoch {first_epoch - 1} has been deleted")
    page.wait_until_loaded()
    assert page.count_elements("#paths tr") == 0 and page.count_elements(".bar") > 0
    page.click_element("#follow-latest")
    page.wait_for_text("#paths", "Hash ranges")
