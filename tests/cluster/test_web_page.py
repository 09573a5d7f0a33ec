"""The web page in Chromium, served by a cluster of two shards after a router's restart."""

import csv
import os
import signal
import time
from collections import Counter
from urllib.parse import parse_qsl, urlencode

import pytest
from browser import PAGE_TIMEOUT_SECONDS, start_browser
from cluster_support import wait_until
from mrt_dumps import encode_dump, make_route, parse_prefix
from restarted_router import EDGE_ROUTERS, RESTARTED_ROUTER, run_restart_scenario
from selenium.webdriver import ActionChains, Keys

CUSTOMER = "<b>acme</b>"
RESULTS = "#search-results"
PHONE_WIDTH = 390


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("web")
    with run_restart_scenario(directory, "--shards=2") as running_cluster:
        start = running_cluster.description["start_us"] // 10**6
        table_path = directory / "customers.csv"
        table_path.write_text(
            f"customer,prefix,from\n{CUSTOMER},0.0.0.0/0,{start}\nCafé,::/0,{start}\n"
        )
        running_cluster.run_client("billing", "register", table_path)
        routes = {parse_prefix(prefix): make_route(64500) for prefix in ("0.0.0.0/0", "::/0")}
        (directory / "rib").write_bytes(encode_dump(start, routes))
        running_cluster.run_client("routes", "import", directory / "rib")
        yield running_cluster


@pytest.fixture(scope="module")
def flows(cluster):
    return cluster.read_dump("flows")


@pytest.fixture(scope="module")
def page(cluster, tmp_path_factory):
    home_directory = tmp_path_factory.mktemp("home")
    with start_browser(home_directory, cluster.description["authority_path"]) as new_page:
        new_page.open_url(cluster.api_urls[1] + "/?utm_source=chat")
        new_page.sign_in(cluster.token)
        yield new_page


def format_epoch_start(cluster, epoch_offset):
    time_us = (cluster.first_epoch + epoch_offset) * cluster.description["epoch_us"]
    return time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime(time_us // 10**6))


@pytest.fixture(scope="module")
def period(cluster):
    return {"from": format_epoch_start(cluster, 0), "to": format_epoch_start(cluster, 2)}


@pytest.fixture
def open_view(cluster, page, period):
    def open_state(**state):
        page.open_url(cluster.api_urls[1], **(period | state))
        page.wait_until_loaded()

    return open_state


def parse_count(text):
    return float(text.replace(",", ""))


def parse_percentage(text):
    return float(text.removesuffix("%")) / 100


def parse_rate(text):
    number, unit = text.split()
    return float(number) * {"bit/s": 1, "kbit/s": 1e3, "Mbit/s": 1e6}[unit]


def parse_csv(text):
    return list(csv.DictReader(text.splitlines()))


def test_worst_epoch_shows_its_measured_coverage_and_its_gap_as_text(cluster, page, open_view):
    open_view()
    page.click_element("#timeline a", "worst epoch")
    page.wait_until_loaded()
    report = cluster.get_json("/v1/report", epoch=cluster.first_epoch + 1)
    assert str(report["epoch"]) in page.get_text("#epoch-label")
    label, value, note = page.get_text("#tiles > :first-child").splitlines()
    assert label == "Measured flow coverage"
    figures = [value, *note.removeprefix("99% interval ").split(" to ")]
    expected = [report["measured_flow_coverage"], *report["measured_flow_coverage_interval"]]
    assert list(map(parse_percentage, figures)) == pytest.approx(expected, abs=1e-5)
    assert "Worst path\n0%" in page.get_text("#tiles .warning")
    assert f"100% not recording at {RESTARTED_ROUTER}" in page.get_text("#paths")
    for selector in ("#epoch-gaps", ".hops", "#utilization", "#ingress", ".row-labels"):
        assert RESTARTED_ROUTER in page.get_text(selector)
    assert page.count_elements("main img") == 0
    page.click_element("#paths a", "Range values")
    assert page.read_table(".path-details")[-1]["Ranges"] == f"[0, {2**32})"


def test_bar_selects_the_losses_and_tables_of_its_epoch(cluster, page, open_view):
    open_view()
    assert RESTARTED_ROUTER in page.get_text("#period-gaps")
    page.click_element(".column")
    page.wait_until_loaded()
    assert page.get_text("#period-gaps, #epoch-gaps").strip() == "No gaps reported."
    byte_coverage = cluster.get_json("/v1/report", epoch=cluster.first_epoch)["byte_coverage"]
    figures = map(parse_percentage, page.get_text("#tiles strong").splitlines()[:3])
    assert list(figures) == pytest.approx([1, byte_coverage, 1], abs=1e-5)
    for router in cluster.get_json("/v1/report/routers", epoch=cluster.first_epoch)["routers"]:
        assert f"{router['record_count']:,} / 5,000" in page.get_text("#utilization")


def test_nodes_of_both_shards_are_listed(page, open_view):
    open_view()
    page.wait_for_text("#rollout", "4 / 4")
    states = Counter((row["Shard"], row["State"]) for row in page.read_table("#replicas"))
    assert states == {("0", "healthy"): 3, ("1", "healthy"): 3}


def test_heat_map_selects_and_marks_a_pair(cluster, page, open_view):
    open_view(epoch=cluster.first_epoch)
    canvas = page.find_element("#heat-map canvas")
    offset = canvas.size["width"] // 3
    ActionChains(page.browser).move_to_element_with_offset(
        canvas, offset, -offset
    ).click().perform()
    page.wait_until_loaded()
    names = page.get_text("#heat-map .column-labels small").splitlines()
    assert sorted(names) == sorted(EDGE_ROUTERS)
    assert [row["Path"] for row in page.read_table("#paths")] == [f"{names[0]} → core → {names[2]}"]
    [position] = page.evaluate_all(".selection", "[element.offsetLeft, element.offsetTop]")
    assert position == pytest.approx([2 * offset, 0], abs=3)


def test_a_grouped_heat_map_selects_the_worst_pair_of_a_cell(cluster, page, open_view):
    source = """{
        const fetchOriginal = fetch;
        window.fetch = (url, options) =>
            fetchOriginal(String(url).replace(/max_size=\\d+/, 'max_size=2'), options);
    }"""
    script = page.browser.execute_cdp_cmd(
        "Page.addScriptToEvaluateOnNewDocument", {"source": source}
    )
    try:
        open_view(epoch=cluster.first_epoch)
    finally:
        page.browser.execute_cdp_cmd("Page.removeScriptToEvaluateOnNewDocument", script)
    pairs = cluster.get_json("/v1/report/pairs", epoch=cluster.first_epoch, max_size=2)
    names = pairs["routers"]
    assert page.get_text("#heat-map .column-labels small").splitlines() == names[::2]
    canvas = page.find_element("#heat-map canvas")
    offset = canvas.size["width"] // 4
    ActionChains(page.browser).move_to_element_with_offset(
        canvas, offset, -offset
    ).click().perform()
    page.wait_until_loaded()
    ingress = names[pairs["worst_pair"][0][1] // 2]
    assert [row["Path"] for row in page.read_table("#paths")] == [f"{ingress} → core → {names[2]}"]


def test_link_reproduces_the_view_on_another_collector(cluster, page, open_view, period):
    open_view(view="search")
    page.enter_text("#protocol", "udp\n")
    page.wait_until_loaded()
    rows = page.read_table(RESULTS)
    page.click_element("#views a", "Coverage")
    page.wait_until_loaded()
    page.click_element(".column")
    page.select_option("#ingress", "fra")
    page.wait_until_loaded()
    first_hops = page.get_text(".hops")
    page.click_element("#paths tbody tr:nth-child(2)")
    assert page.get_text(".hops") != first_hops
    selector = "#tiles, #timeline, #epoch-gaps, #paths"
    expected = page.get_text(selector)
    page.open_url(page.browser.current_url.replace(cluster.api_urls[1], cluster.api_urls[3]))
    page.sign_in(cluster.token)
    page.wait_until_loaded()
    assert page.get_text(selector) == expected
    assert page.evaluate_all("#from, #to", "element.value") == list(period.values())
    page.click_element("#views a", "Search")
    page.wait_until_loaded()
    assert page.read_table(RESULTS) == rows
    assert {row["Protocol"] for row in rows} == {"udp"}


def test_live_view_keeps_the_focus_and_names_its_epoch_in_the_link(page, open_view):
    open_view(to="")
    page.evaluate_all("#paths tr[tabindex='0']", "element.focus()")
    ActionChains(page.browser).send_keys(Keys.DOWN).perform()
    [path] = page.evaluate_all("tr:focus", "(element.id = 'former-row', element.dataset.key)")
    wait_until(lambda: page.count_elements("#former-row") == 0, PAGE_TIMEOUT_SECONDS)
    assert page.evaluate_all("tr:focus", "element.dataset.key") == [path]
    assert page.count_elements(":is(.column, #paths tr)[tabindex='0']") == 2
    [[label, url]] = page.evaluate_all("#epoch-label", "[element.textContent, location.href]")
    assert f"epoch={label.split()[1]}" in url and page.get_text("#follow-latest") == ""
    page.open_url(url)
    page.wait_for_text("#follow-latest", "Follow latest")


def test_epoch_without_records_has_no_bar(page, open_view):
    open_view(to="")
    heights = page.evaluate_all(".bar", "element.style.height")
    assert heights[0] != "0%" and heights[-1] == "0%"


def test_new_selection_shows_a_loading_state_instead_of_old_paths(page, open_view):
    open_view()
    select_ingress = "element.value = 'ams', element.dispatchEvent(new Event('change'))"
    for selector, action in [("#timeline a", "element.click()"), ("#ingress", select_ingress)]:
        # No response can arrive during one script.
        expression = f"({action}, document.getElementById('paths').innerText)"
        assert page.evaluate_all(selector, expression) == ["Loading…"]
        page.wait_until_loaded()


def test_search_counts_pages_and_downloads_all_rows(page, open_view, flows):
    open_view(view="search", to="")
    sizes = sorted((flow["bytes"] for flow in flows), reverse=True)
    absolute_period = page.get_text(RESULTS).split(".")[0]
    page.click_element(f"{RESULTS} a", "Next")
    page.wait_for_text(RESULTS, f"Rows 101 to 200 of {len(flows):,}")
    assert page.get_text(RESULTS).startswith(absolute_period)
    assert "epoch_count=" in page.browser.current_url
    assert [parse_count(row["Bytes"]) for row in page.read_table(RESULTS)] == sizes[100:200]
    open_view(view="search")  # Only a final period is downloaded in order.
    rows = parse_csv(page.download_file(RESULTS, "flows.csv"))
    assert [int(row["bytes"]) for row in rows] == sizes


def test_address_link_and_pasted_time_refine_a_search(cluster, page, open_view, flows, period):
    open_view(view="search", group_by="dst_addr", order_by="flows")
    address = page.read_table(RESULTS)[0]["Destination"]
    page.click_element(f"{RESULTS} td a")
    matches = [flow for flow in flows if address in (flow["src_addr"], flow["dst_addr"])]
    page.wait_until_loaded()
    assert page.get_text(f"{RESULTS} b").endswith(f" of {len(matches):,}")
    page.enter_text("#from", format_epoch_start(cluster, 1) + "\n")
    page.wait_for_text(RESULTS, f"{format_epoch_start(cluster, 1)} to {period['to']}")
    later_count = sum(flow["epoch"] > cluster.first_epoch for flow in matches)
    assert page.get_text(f"{RESULTS} b").endswith(f" of {later_count:,}")
    assert f"not recording at {RESTARTED_ROUTER}" in page.get_text(RESULTS)
    page.enter_text("#address", "10.0.0.0/999\n")
    page.wait_for_text(f"{RESULTS} .danger", "999")
    assert page.count_elements(f"{RESULTS} tr") == 0


def test_every_preset_applies_the_filter_expression(page, open_view, flows):
    open_view(view="search")
    page.enter_text("#filter", "bytes > 5k")
    for label in page.evaluate_all("#search-preset > option:not([hidden])", "element.text")[1:]:
        page.select_option("#search-preset", label)
        page.wait_until_loaded()
        assert parse_count(page.read_table(RESULTS)[0]["Flows"]) > 0, label
    [total] = page.read_table(RESULTS)
    assert parse_count(total["Flows"]) == sum(flow["bytes"] > 5000 for flow in flows)


def test_edge_sample_shows_estimates_by_port_and_states_its_gap(cluster, page, open_view, period):
    open_view(view="search")
    for label in page.evaluate_all("#search-preset optgroup option", "element.text"):
        page.select_option("#search-preset", label)
        page.wait_until_loaded()
        assert parse_count(page.read_table(RESULTS)[0]["Samples"]) > 0, label
    page.enter_text("#ingress_router", RESTARTED_ROUTER)
    page.click_element("#search .primary")
    page.wait_until_loaded()
    assert {row["Ingress router"] for row in page.read_table(RESULTS)} == {RESTARTED_ROUTER}
    assert f"No sample: {RESTARTED_ROUTER} for" in page.get_text(RESULTS)
    keys = "ingress_router,ingress_port,egress_router,egress_port"
    parameters = {"sampled": "true", "group_by": keys, "ingress_router": RESTARTED_ROUTER}
    [expected] = cluster.get_json("/v1/flows", format="json", top=1, **parameters, **period)["rows"]
    row = page.read_table(RESULTS)[0]
    assert (row["Ingress port"], row["Egress port"]) == ("edge", "edge")
    assert row["Egress router"] == expected["egress_router"]
    limits = [parse_count(row[name]) for name in ("Bytes, at least", "Bytes", "Bytes, at most")]
    assert limits == [expected[name] for name in ("bytes_low", "bytes", "bytes_high")]
    open_view(view="search", source="sample", interval="4s", egress_port="edge")
    assert "leaving packets" in page.get_text(RESULTS) and len(page.read_table(RESULTS)) == 2
    assert "estimated traffic" in page.get_text(RESULTS)


def test_address_list_filters_and_is_required_after_a_reload(page, open_view, flows, tmp_path):
    open_view(view="search", prefix_list="src_addr")
    assert page.read_table(RESULTS)
    (tmp_path / "bots.txt").write_text(flows[0]["src_addr"] + "\n")
    page.find_element("#prefix_file").send_keys(str(tmp_path / "bots.txt"))
    page.click_element("#search .primary")
    page.wait_until_loaded()
    assert {row["Source"] for row in page.read_table(RESULTS)} == {flows[0]["src_addr"]}
    page.open_url(page.browser.current_url)
    page.wait_for_text(RESULTS, "needs the file bots.txt")


def test_back_restores_an_address_list_and_a_link_never_searches_without_it(
    page, open_view, flows, tmp_path
):
    open_view(view="search", prefix_list="src_addr", prefix_file="bots.txt")
    page.click_element("#search .primary")
    page.wait_until_loaded()
    assert "needs the file bots.txt" in page.get_text(RESULTS)
    (tmp_path / "bots.txt").write_text(flows[0]["src_addr"] + "\n")
    page.find_element("#prefix_file").send_keys(str(tmp_path / "bots.txt"))
    page.click_element("#search .primary")
    page.wait_until_loaded()
    rows = page.read_table(RESULTS)
    page.click_element(f"{RESULTS} td a")
    page.wait_until_loaded()
    page.browser.back()
    wait_until(lambda: page.evaluate_all("#prefix_file", "element.files.length") == [1])
    page.click_element("#search .primary")
    page.wait_until_loaded()
    assert page.read_table(RESULTS) == rows


def test_choosing_a_period_applies_the_typed_filters(page, open_view):
    open_view(view="search", bill_page=3)
    page.enter_text("#protocol", "udp")
    page.select_option("#period-preset", "Last hour")
    page.wait_until_loaded()
    assert {row["Protocol"] for row in page.read_table(RESULTS)} == {"udp"}
    assert "bill_page" not in page.browser.current_url


def test_refining_a_shared_search_keeps_its_period(cluster, page, open_view, period):
    open_view(
        view="search", first_epoch=cluster.first_epoch, epoch_count=2, to="", **{"from": "5m"}
    )
    assert page.evaluate_all("#from, #to", "element.value") == list(period.values())
    page.enter_text("#protocol", "udp\n")
    page.wait_until_loaded()
    assert page.get_text(RESULTS).startswith(f"{period['from']} to {period['to']}")
    assert "Provisional" not in page.get_text(RESULTS)


def test_result_with_an_open_epoch_is_marked(cluster, page, open_view):
    open_view(view="search", first_epoch=cluster.first_epoch, epoch_count=1000)
    assert "Provisional" in page.get_text(RESULTS)


@pytest.mark.parametrize("width", [1280, 1000, 900, PHONE_WIDTH])
@pytest.mark.parametrize("view", ["search", "billing"])
def test_no_cell_is_cut_or_covered(page, open_view, tmp_path, view, width):
    selector = RESULTS if view == "search" else "#bills"
    is_hidden = """{
        const box = element.getBoundingClientRect();
        const next = element.nextElementSibling?.getBoundingClientRect();
        return box.right > element.closest('.scroll').getBoundingClientRect().right + 1 ||
            element.scrollWidth > element.clientWidth ||
            (next?.top === box.top && next.left < box.right - 1);
    }"""
    with page.emulate_phone(width):
        open_view(view=view, address="::/0")
        assert page.count_elements(f"{selector} td") > 0
        wait_until(
            lambda: not any(page.evaluate_all(f"{selector} td", is_hidden)), PAGE_TIMEOUT_SECONDS
        )
        page.browser.save_screenshot(str(tmp_path / "page.png"))


def test_selected_path_survives_a_change_of_epoch(cluster, page, open_view):
    open_view(epoch=cluster.first_epoch, ingress="ams", path='["fra","core","ams"]')
    page.click_element("#timeline a", "worst epoch")
    page.wait_until_loaded()
    assert page.read_table("#paths > .scroll")[-1]["Path"] == "fra → core → ams"
    hops = page.get_text(".hops")
    assert hops.index("fra") < hops.index("ams")
    open_view(epoch=cluster.first_epoch, path='["fra","ams"]')
    assert "fra → ams is not listed" in page.get_text("#paths") and page.get_text(".hops") == ""


def test_billing_keeps_its_customer_and_one_period_for_all_requests(page, open_view):
    open_view(view="billing", to="")
    page.enter_text("#customer_filter", "cafe")
    page.wait_for_text("#bill-chart h3", "Café")
    page.find_element("#customer_filter").send_keys(Keys.BACKSPACE * 4)
    page.wait_until_loaded()
    assert len(page.read_table("#bills")) == 2 and "Café" in page.get_text("#bill-chart h3")
    page.download_file("#bills", "bills.csv")
    # Only the first request may choose a period.
    _, *requests = page.list_requests("billing")
    state = dict(parse_qsl(page.browser.current_url.partition("#")[2]))
    assert not any("from" in request for request in requests)
    assert {(request["epoch"], request["epoch_count"]) for request in requests} == {
        (state["bill_first_epoch"], state["bill_epoch_count"])
    }
    assert sum("intervals" in request or "format" in request for request in requests) >= 2


def test_failed_download_is_announced_after_its_button_was_replaced(page, open_view):
    open_view(view="billing")
    page.browser.execute_script(
        """const sendRequest = fetch;
        fetch = (url, options) => !url.includes('format=csv') ? sendRequest(url, options) :
            new Promise((_, reject) => window.failDownload = reject);"""
    )
    page.click_element("#bills .download")
    page.click_element("#bills tbody tr", "Café")
    page.browser.execute_script("failDownload()")
    page.wait_for_text("#download-error", "bills.csv failed")


def test_traffic_view_shows_the_rates_and_the_matrix(cluster, page, open_view, flows, period):
    open_view(view="traffic")
    page.find_element("#traffic-chart .plot").send_keys(Keys.HOME)
    rate = page.get_text("#traffic-chart [role=status]").split("traffic ")[1].rstrip(". ")
    byte_count = sum(flow["bytes"] for flow in flows if flow["epoch"] == cluster.first_epoch)
    expected_rate = 8e6 * byte_count / cluster.description["epoch_us"]
    assert parse_rate(rate) == pytest.approx(expected_rate, rel=0.005)
    demands = cluster.get_json("/v1/matrix", **period)
    assert [
        (row["Ingress"], row["Egress"], parse_count(row["Flows per epoch"]))
        for row in page.read_table("#demands")
    ] == [(row["source"], row["target"], row["flows"]) for row in demands]
    assert len(parse_csv(page.download_file("#demands", "demands.csv"))) == len(demands)
    assert len(page.read_table("#links")) == 2 * len(EDGE_ROUTERS)


def test_each_bill_has_its_chart_and_percentile(cluster, page, open_view, flows, period):
    open_view(view="billing")
    bills = cluster.get_json("/v1/billing", **period)
    for bill, row in zip(bills, page.read_table("#bills"), strict=True):
        assert parse_rate(row["Billable rate"]) == pytest.approx(bill["billable_bps"], rel=0.005)
        assert bill["byte_coverage"] is None or bill["unmeasured_epoch_count"] > 0
        assert "not measured" in row["Byte coverage"]
        page.click_element("#bills tbody tr", bill["customer"])
        page.wait_for_text("#bill-chart h3", bill["customer"])
        assert f"95th percentile: {row['Billable rate']}" in page.get_text("#bill-chart")
    page.enter_text("#customer_filter", "ACME")
    page.wait_for_text("#bill-chart h3", CUSTOMER)
    intervals = parse_csv(page.download_file("#bill-chart", "intervals.csv"))
    ipv4_bytes = sum(flow["bytes"] for flow in flows if "." in flow["dst_addr"])
    assert sum(int(row["inbound_bytes"]) for row in intervals) == ipv4_bytes


def modify_responses(page, route, function):
    """Passes each JSON body of `route` through a JavaScript `function`, until the next reload."""
    page.browser.execute_script(
        f"""const sendRequest = fetch;
        fetch = async (url, options) => {{
            const response = await sendRequest(url, options);
            if (!url.includes('{route}?') || url.includes('csv') || !response.ok) return response;
            return Response.json(({function})(await response.json()), response);
        }};"""
    )


def paste_link(page, **state):
    """Opens a link in the same tab without a reload."""
    page.browser.get(f"{page.browser.current_url.partition('#')[0]}#{urlencode(state)}")
    page.wait_for_text("[aria-current=true]", state["view"].title())
    page.wait_until_loaded()


def test_bill_shows_the_byte_coverage_of_its_whole_period(page, open_view, period):
    open_view()
    figures = "byte_coverage: 0.25, partial_byte_coverage: 1, unmeasured_epoch_count: 7"
    modify_responses(page, "billing", f"rows => rows.map(row => ({{...row, {figures}}}))")
    paste_link(page, view="billing", **period)
    page.wait_for_text("#bills", "7 epochs")
    cells = [row["Byte coverage"] for row in page.read_table("#bills")]
    assert cells == ["25% (7 epochs not measured)"] * 2


def test_bill_with_unmeasured_epochs_shows_the_partial_byte_coverage(page, open_view, period):
    open_view()
    figures = "byte_coverage: null, partial_byte_coverage: 0.75, unmeasured_epoch_count: 1"
    modify_responses(page, "billing", f"rows => rows.map(row => ({{...row, {figures}}}))")
    paste_link(page, view="billing", **period)
    page.wait_for_text("#bills", "75%")
    cells = [row["Byte coverage"] for row in page.read_table("#bills")]
    assert cells == ["75% (1 epoch not measured)"] * 2


def test_closed_period_is_chosen_from_a_list_and_an_open_one_is_labelled(cluster, page, open_view):
    closed_epoch = cluster.first_epoch - 20
    cluster.run_client("billing", "close", f"--epoch={closed_epoch}", "--allow-incomplete")
    label = f"{format_epoch_start(cluster, -20)} to {format_epoch_start(cluster, -19)}"
    open_view(view="billing")
    assert ", open" in page.get_text("#bills > .note")
    wait_until(lambda: label in page.evaluate_all("#closed-period option", "element.text"))
    page.select_option("#closed-period", label)
    page.wait_until_loaded()
    assert f"bill_first_epoch={closed_epoch}&bill_epoch_count=1" in page.browser.current_url
    assert page.evaluate_all("#closed-period", "element.value") == [label]


def test_link_to_a_live_timeline_keeps_its_absolute_period(cluster, page, open_view):
    def read_pinned_epochs():
        state = dict(parse_qsl(page.browser.current_url.partition("#")[2]))
        return int(state["coverage_first_epoch"]), int(state["coverage_epoch_count"])

    open_view(to="", **{"from": "5m"})
    url = page.browser.current_url
    state = dict(parse_qsl(url.partition("#")[2]))
    first, count = int(state["coverage_first_epoch"]), int(state["coverage_epoch_count"])
    wait_until(lambda: read_pinned_epochs()[0] > first, PAGE_TIMEOUT_SECONDS)
    page.open_url(url)
    page.wait_until_loaded()
    offsets = [first - cluster.first_epoch, first + count - cluster.first_epoch]
    expected = [format_epoch_start(cluster, offset) for offset in offsets]
    assert page.evaluate_all("#from, #to", "element.value") == expected
    assert read_pinned_epochs() == (first, count)


@pytest.mark.parametrize("selector", ["#bills", "#bill-chart"])
def test_download_of_a_changed_bill_updates_the_table_instead(page, open_view, selector):
    open_view(view="billing")
    modify_responses(page, "billing", "rows => rows.map(row => ({...row, billable_bps: 777e9}))")
    page.click_element(f"{selector} .download")
    page.wait_for_text("#download-error", "The bills have changed")
    page.wait_for_text("#bills", "777 Gbit/s")
    page.wait_for_text("#bill-chart", "95th percentile: 777 Gbit/s")


def test_chart_of_a_changed_bill_updates_the_table(page, open_view):
    open_view(view="billing")
    modify_responses(page, "billing", "rows => rows.map(row => ({...row, billable_bps: 777e9}))")
    page.click_element("#bills tbody tr", "Café")
    page.wait_for_text("#bills", "777 Gbit/s")
    page.wait_for_text("#bill-chart h3", "Café")


def test_chart_belongs_to_a_customer_that_matches_the_search(page, open_view):
    open_view(view="billing", customer=CUSTOMER, basis="prefix", customer_filter="cafe")
    page.wait_for_text("#bill-chart h3", "Café")


def test_billing_has_the_period_of_the_command_line(cluster, page, open_view, period):
    start_seconds = cluster.description["start_us"] / 10**6
    open_view(view="billing", **{"from": start_seconds + 0.5})
    assert page.get_text("#bills").startswith(format_epoch_start(cluster, 1))
    open_view(view="billing", **{"from": ""})
    epoch_count = 30 * 86400 * 10**6 // cluster.description["epoch_us"]
    assert page.get_text("#bills").startswith(format_epoch_start(cluster, 2 - epoch_count))


def test_link_to_a_relative_period_has_the_same_bills(cluster, page, open_view, period):
    epochs = {"bill_first_epoch": cluster.first_epoch, "bill_epoch_count": 2}
    open_view(view="billing", to="", **epochs, **{"from": "5m"})
    assert page.get_text("#bills").startswith(f"{period['from']} to {period['to']}")


def test_intervals_file_has_only_the_basis_of_the_chart(cluster, page, open_view, tmp_path):
    table_path = tmp_path / "ports.csv"
    start = cluster.description["start_us"] // 10**6
    table_path.write_text(f"customer,router,port,from\nCafé,ams,uplink,{start}\n")
    cluster.run_client("billing", "register", table_path)
    try:
        open_view(view="billing", customer="Café", basis="port")
        intervals = parse_csv(page.download_file("#bill-chart", "intervals.csv"))
        assert {row["basis"] for row in intervals} == {"port"}
    finally:
        cluster.run_client("billing", "withdraw", table_path)


def test_second_link_and_update_keep_the_linked_epochs(cluster, page, open_view, period):
    link = {"view": "search", "first_epoch": cluster.first_epoch, "epoch_count": 2, "from": "5m"}
    open_view(to="", **link)
    paste_link(page, protocol="tcp", **link)
    page.enter_text("#protocol", "udp\n")
    page.wait_until_loaded()
    assert page.get_text(RESULTS).startswith(f"{period['from']} to {period['to']}")
    open_view(to="", prefix_file="bots.txt", **link)
    page.click_element("#period button")
    assert f"first_epoch={cluster.first_epoch}" in page.browser.current_url


def test_link_with_two_periods_keeps_that_of_its_view(cluster, page, open_view, period):
    bill_epochs = {"bill_first_epoch": cluster.first_epoch, "bill_epoch_count": 2}
    search_epochs = {"first_epoch": cluster.first_epoch, "epoch_count": 1}
    open_view(view="billing", to="", **bill_epochs, **search_epochs, **{"from": ""})
    for label in ("Search", "Billing"):
        page.click_element("#views a", label)
        page.wait_until_loaded()
    page.click_element("#period button")
    page.wait_until_loaded()
    assert page.get_text("#bills").startswith(f"{period['from']} to {period['to']}")


def test_link_to_a_relative_period_has_the_same_traffic(cluster, page, open_view, period):
    open_view(view="traffic")
    fragment = dict(parse_qsl(page.browser.current_url.partition("#")[2]))
    open_view(**fragment | {"from": "5m", "to": ""})
    page.wait_for_text("#links", f"{period['from']} to {period['to']}")


def search_list(page, path, address):
    path.parent.mkdir(exist_ok=True)
    path.write_text(address + "\n")
    page.find_element("#prefix_file").send_keys(str(path))
    page.click_element("#search .primary")
    page.wait_for_text(f"{RESULTS} td", address)


def test_back_tells_lists_of_one_name_apart(page, open_view, flows, tmp_path):
    first, second = sorted({flow["src_addr"] for flow in flows})[:2]
    open_view(view="search", prefix_list="src_addr", group_by="src_addr")
    search_list(page, tmp_path / "a/bots.txt", first)
    search_list(page, tmp_path / "b/bots.txt", second)
    page.browser.back()
    page.wait_for_text(f"{RESULTS} td", first)
    assert [row["Source"] for row in page.read_table(RESULTS)] == [first]


def test_edited_list_is_requested_again(page, open_view, flows, tmp_path):
    open_view(view="search")
    search_list(page, tmp_path / "bots.txt", flows[0]["src_addr"])
    (tmp_path / "bots.txt").write_text("# Nothing is blocked at present.\n")
    os.utime(tmp_path / "bots.txt", (1, 1))
    page.click_element("#search .primary")
    page.wait_for_text(RESULTS, "has changed on disk")


def test_preset_keeps_the_minimum_distinct_count(page, open_view):
    open_view(view="search", group_by="dst_addr", distinct="src_port", min_distinct=7)
    page.select_option("#search-preset", "Sources by peer count")
    assert "min_distinct=7" in page.browser.current_url


def test_truncated_path_in_a_link_is_not_listed(cluster, page, open_view):
    open_view(epoch=cluster.first_epoch, path='["fra","co')
    assert "is not listed" in page.get_text("#paths")


def test_action_list_has_everything_that_status_reports(page, open_view):
    open_view()
    modify_responses(
        page,
        "status",
        """status => {
            status.controller.last_feed_update_us -= 100e6;
            status.controller.routers_without_requested_key = ['ams'];
            status.deployment.nodes_behind = [{node: 'fra'}];
            status.deployment.next_certificate_expiry = {node: 'feed', time_us: status.time_us};
            return status;
        }""",
    )
    for text in ("feed has not reported", "hash key: ams", "behind: fra", "Certificate expiry"):
        page.wait_for_text("#actions", text)


def test_traffic_chart_starts_with_the_deployment_and_names_its_interval(cluster, page, open_view):
    open_view(view="traffic", **{"from": format_epoch_start(cluster, -1000)})
    seconds = cluster.description["epoch_us"] // 10**6
    assert f"mean of up to {seconds} s" in page.get_text("#traffic-chart")


def test_period_without_data_says_so(page, open_view):
    panels = {"coverage": "#timeline, #period-gaps", "search": RESULTS, "traffic": "#traffic-view"}
    for view, selector in panels.items():
        open_view(view=view, **{"from": "2020-01-01", "to": "2020-01-02"})
        text = page.get_text(selector)
        assert "No data" in text and "%" not in text and "gaps" not in text.lower()


def test_every_view_fits_a_phone(cluster, page, open_view):
    with page.emulate_phone(PHONE_WIDTH):
        for view in ("search", "traffic", "billing", "coverage"):
            open_view(view=view, epoch=cluster.first_epoch + 1, **{"from": "1h"})
            assert page.evaluate_all("html", "element.scrollWidth") == [PHONE_WIDTH], view
        assert min(page.evaluate_all(".column", "element.offsetWidth")) >= 16
        overflow = "element.scrollWidth - element.clientWidth"
        assert set(page.evaluate_all("#paths td, :is(#paths, #period-gaps) .scroll", overflow)) == {
            0
        }


def test_wrong_and_revoked_tokens_lead_to_the_form(cluster, page):
    page.open_url(cluster.api_urls[0])
    token = cluster.run_client("token", "create", "analyst").strip()
    for wrong_token, message in [("wrong", "token is wrong"), ("ab\u200bc", "Character 3")]:
        page.enter_text("#token", wrong_token + "\n")
        page.wait_for_text("#sign-in-error", message)
        assert page.get_text("main") == ""
    page.enter_text("#token", token)

    def try_sign_in():  # The collector reads a new token within a second.
        page.click_element("#sign-in button")
        return page.get_text("main")

    wait_until(try_sign_in, PAGE_TIMEOUT_SECONDS, poll_seconds=0.3)
    page.wait_for_text("#replicas", "healthy")
    cluster.run_client("token", "revoke", "analyst")
    page.wait_for_text("#sign-in-error", "no longer valid")
    assert page.get_text("main") == ""


def test_paused_or_killed_collector_is_announced_with_links_to_the_others(cluster, page):
    """Leaves collector 5 dead for the last test."""
    process_id = cluster.description["nodes"]["collector:5"]["process_id"]
    page.open_url(cluster.api_urls[5], epoch=cluster.first_epoch)
    page.sign_in(cluster.token)
    page.wait_until_loaded()
    os.kill(process_id, signal.SIGSTOP)
    try:
        page.wait_for_text("#banner", " s ago")
        assert "healthy" not in page.get_text("#replicas") and "100%" in page.get_text("#tiles")
        links = [f"{url}/#epoch={cluster.first_epoch}" for url in cluster.api_urls[:5]]
        assert page.evaluate_all("#banner a", "element.href") == links
        with page.emulate_phone(PHONE_WIDTH):
            expression = "(scrollTo(0, 1000), [scrollY, element.getBoundingClientRect().top])"
            [[scroll_offset, top]] = page.evaluate_all("#banner", expression)
            assert scroll_offset == 1000 and 0 <= top < 100
    finally:
        os.kill(process_id, signal.SIGCONT)
    page.wait_for_text("#replicas", "healthy")
    assert page.get_text("#banner") == ""

    dashboard_tab = page.browser.current_window_handle
    page.browser.switch_to.new_window("tab")
    page.open_url(cluster.api_urls[5])
    os.kill(process_id, signal.SIGKILL)
    page.enter_text("#token", "wrong\n")
    page.wait_for_text("#sign-in-error", "The collector does not answer.")
    assert page.get_text("main") == ""
    page.browser.close()
    page.browser.switch_to.window(dashboard_tab)
    page.wait_for_text("#banner", "The collector does not answer.")


def test_cut_off_collector_says_so_and_links_to_live_views(cluster, page):
    """Collector 5 is dead already."""
    page.open_url(cluster.api_urls[1])
    page.wait_for_text("#actions", 'state "unreachable": collector-5')
    page.open_url(cluster.api_urls[4])
    page.sign_in(cluster.token)
    page.wait_for_text("#replicas", "collector-0")
    page.wait_for_text("#epoch-label", "UTC")
    process_id = cluster.description["nodes"]["collector:3"]["process_id"]
    os.kill(process_id, signal.SIGSTOP)
    try:
        page.wait_for_text("#banner", "neither of its peers")
        assert page.evaluate_all("#banner a", "element.href")[0] == cluster.api_urls[0] + "/#"
        page.wait_for_text("#rollout", "Unknown while this collector is cut off")
    finally:
        os.kill(process_id, signal.SIGCONT)
