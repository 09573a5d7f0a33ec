"""The status and coverage commands, the API and the web page, after a router's restart."""

import http.client
import json
from urllib.parse import urlsplit

import pytest
from browser import start_browser
from cluster_support import append_table, start_cluster, wait_until
from selenium.webdriver import ActionChains
from selenium.webdriver.support.select import Select

RESTARTED_ROUTER = "<img src=x>"
EDGE_ROUTERS = ("ams", "fra", RESTARTED_ROUTER)
SCENARIO = """seed = 1
epoch_seconds = 4
epoch_count = 2
record_budget = 5000
topology = "links.csv"
demands = "demands.csv"
"""
PAGE_TIMEOUT_SECONDS = 60


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("views")
    links = [f"{router},core,1\n" for router in EDGE_ROUTERS]
    demands = [f"{source},{target},300\n" for source in EDGE_ROUTERS for target in EDGE_ROUTERS]
    (directory / "links.csv").write_text("source,target,weight\n" + "".join(links))
    (directory / "demands.csv").write_text("source,target,flows\n" + "".join(demands))
    scenario_path = directory / "scenario.toml"
    scenario_path.write_text(SCENARIO)
    node = f"router:{RESTARTED_ROUTER}"
    append_table(scenario_path, "event", at=6.0, kind="kill", node=node, duration=0.3)
    with start_cluster(scenario_path, directory / "run") as running_cluster:
        assert running_cluster.wait_for_summary()["violations"] == []
        yield running_cluster


def test_coverage_lists_every_path_and_explains_the_loss(cluster):
    report = json.loads(
        cluster.run_client("coverage", "--epoch", cluster.first_epoch, "--format", "json")
    )
    assert [path["coverage"] for path in report["paths"]] == [1] * len(EDGE_ROUTERS) ** 2
    assert report["gaps"] == []
    table = cluster.run_client("coverage", "--epoch", cluster.first_epoch + 1)
    assert f"100% not_recording at {RESTARTED_ROUTER}" in table
    assert str(cluster.first_epoch) in cluster.run_client("coverage", "--from", "10m")
    cluster.run_client("coverage", "--ingress", "unknown", expected_status=2)


def test_replicas_publish_equal_reports(cluster):
    parameters = {"epoch": cluster.first_epoch + 1, "paths": "true"}
    assert len({cluster.get_text("/v1/report", index, **parameters) for index in range(3)}) == 1


def test_status_ranks_the_restarted_router_first(cluster):
    arguments = ("status", "--epoch", cluster.first_epoch + 1)
    status = json.loads(cluster.run_client(*arguments, "--format", "json"))
    assert status["coverage"]["gaps"][0]["router"] == RESTARTED_ROUTER
    assert [replica["state"] for replica in status["replicas"]] == ["healthy"] * 3
    table = cluster.run_client(*arguments)
    assert f"{RESTARTED_ROUTER}  not_recording" in table
    assert f"controller-{status['controller']['leader_index']} leads" in table


def send_request(cluster, method, target, token, **headers):
    address = urlsplit(cluster.api_urls[0]).netloc
    connection = http.client.HTTPSConnection(address, context=cluster.tls_context)
    connection.request(
        method.upper(), target, headers={"Authorization": f"Bearer {token}", **headers}
    )
    status = connection.getresponse().status
    connection.close()
    return status


def test_openapi_describes_exactly_the_served_methods_and_their_security(cluster):
    public_paths = set()
    for path, operations in cluster.get_json("/v1/openapi.json")["paths"].items():
        for method in ("get", "post", "put", "delete"):
            status = send_request(cluster, method, f"{path}?undeclared=1", cluster.token)
            assert status == (400 if method in operations else 404), (method, path)
        for method, operation in operations.items():
            assert operation["summary"] and operation["responses"]["200"]["description"], path
            if send_request(cluster, method, path, "wrong") != 401:
                assert operation["security"] == []
                public_paths.add(path)
    assert public_paths == {"/healthz", "/v1/openapi.json"}


def test_a_long_range_header_is_ignored(cluster):
    ranges = "bytes=" + ",".join(["0-"] * 2700)
    assert send_request(cluster, "get", "/v1/openapi.json", "", Range=ranges) == 200


class Page:
    def __init__(self, browser):
        self.browser = browser

    def find_element(self, selector):
        return self.browser.find_element("css selector", selector)

    def count_elements(self, selector):
        return len(self.browser.find_elements("css selector", selector))

    def wait_for_text(self, selector, expected):
        wait_until(lambda: expected in self.find_element(selector).text, PAGE_TIMEOUT_SECONDS)

    def sign_in(self, token):
        self.wait_for_text("#sign-in", "API token")
        self.find_element("#token").send_keys(token + "\n")

    def select_epoch(self, epoch):
        # One script, because a refresh can replace the element between a search and a click.
        self.browser.execute_script(f"document.getElementById('epoch-{epoch}').click()")
        self.wait_for_text("#epoch-label", str(epoch))


@pytest.fixture(scope="module")
def page(cluster):
    with start_browser() as browser:
        browser.get(cluster.api_urls[1])
        signed_in_page = Page(browser)
        signed_in_page.sign_in("wrong")
        signed_in_page.wait_for_text("#error", "token is missing or wrong")
        signed_in_page.sign_in(cluster.token)
        signed_in_page.wait_for_text("#tiles", "Expected coverage")
        yield signed_in_page
        log = browser.get_log("browser")
        assert [entry for entry in log if entry["source"] in ("javascript", "security")] == []
        script = "return performance.getEntriesByType('resource').map((entry) => entry.name)"
        assert all(url.startswith(cluster.api_urls[1]) for url in browser.execute_script(script))


def test_page_shows_a_gap_with_the_router_name_as_text(cluster, page):
    page.select_epoch(cluster.first_epoch + 1)
    page.wait_for_text("#paths", f"100% not recording at {RESTARTED_ROUTER}")
    for selector in ("#gaps", "#path-details", "#utilization", "#ingress"):
        page.wait_for_text(selector, RESTARTED_ROUTER)
    assert page.count_elements("#path-details .track .critical") == 1
    assert page.count_elements("main img") == 0


def test_page_shows_the_nodes(page):
    page.wait_for_text("#rollout", "4 / 4")
    assert page.find_element("#replicas").text.count("healthy") == 3


def test_heat_map_selects_a_pair(cluster, page):
    routers = cluster.get_json("/v1/report/routers", epoch=cluster.first_epoch)["routers"]
    page.select_epoch(cluster.first_epoch)
    for router in routers:
        page.wait_for_text("#utilization", f"{router['record_count']:,} / 5,000")
    canvas = page.find_element("#heat-map canvas")
    offset = canvas.size["width"] // 3
    ActionChains(page.browser).move_to_element_with_offset(
        canvas, offset, -offset
    ).click().perform()
    names = cluster.get_json("/v1/report/pairs", epoch=cluster.first_epoch)["routers"]
    wait_until(lambda: page.count_elements("#paths tbody tr") == 1, PAGE_TIMEOUT_SECONDS)
    page.wait_for_text("#paths", f"{names[0]} → core → {names[2]}")
    assert page.count_elements("#path-details .track") == 4


def test_search_finds_a_true_flow_and_reports_bad_input(cluster, page):
    flow = next(row for row in cluster.read_dump("truth") if row["epoch"] == cluster.first_epoch)
    page.find_element("[name=port]").send_keys(flow["src_port"])
    page.find_element("[name=address]").send_keys(flow["src_addr"] + "\n")
    page.wait_for_text("#search-results", flow["dst_addr"])
    page.wait_for_text("#search-summary", "Coverage: at least 0%")
    view = Select(page.find_element("#search-view"))
    for index in range(1, len(view.options)):
        view.select_by_index(index)
        page.find_element("#search button").click()
        page.wait_for_text("#search-results", "Flows")
    page.find_element("[name=address]").send_keys("/999\n")
    page.wait_for_text("#search-summary", "999")
    assert page.count_elements("#search-results tr") == 0
