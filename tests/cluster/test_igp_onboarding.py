"""A network goes from the package to exact answers without a written table, and then changes.

ROUTER_COUNT (at most 26) and PORT_COUNT in the environment choose the size.
"""

import json
import os
import signal
import subprocess

import pytest
from live_cluster import TRAFFIC_COMMAND, is_complete, requires_namespaces
from live_network import SERVER_ADDRESS, poll_until
from packaged_network import start_packaged_cluster

pytestmark = requires_namespaces

ROUTER_COUNT = int(os.environ.get("ROUTER_COUNT", 4))
PORT_COUNT = int(os.environ.get("PORT_COUNT", 30))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_packaged_cluster(tmp_path_factory.mktemp("isis"), "isis", ROUTER_COUNT) as started:
        yield started


def wait_for_report_without_gaps(cluster):
    """Waits for such a report of an epoch that begins after the call."""
    first_epoch = cluster.get_current_epoch() + 1

    def has_report_without_gaps():
        epochs = range(first_epoch, cluster.get_current_epoch())[-3:]
        reports = [cluster.network.read_json("coverage", f"--epoch={epoch}") for epoch in epochs]
        return any(report and not report["gaps"] for report in reports)

    poll_until(has_report_without_gaps, timeout_seconds=120, poll_seconds=0.5)


def read_reports_without_gaps(cluster, first_epoch):
    reports = cluster.wait_for_epochs(
        first_epoch, lambda report: is_complete(report) and report["byte_coverage"] is not None
    )
    for report in reports:
        assert not report["gaps"], cluster.run_client("coverage", f"--epoch={report['epoch']}")
    assert {report["min_coverage"] for report in reports} == {1}
    return reports


def check_first_query(cluster):
    wait_for_report_without_gaps(cluster)
    first_epoch = cluster.get_current_epoch()
    flows = cluster.send_flows(10_000)
    reports = read_reports_without_gaps(cluster, first_epoch)
    assert cluster.query_flows(reports) == flows
    assert set() < list_first_hops(cluster, reports) <= {"b", cluster.network.routers[-1]}


def format_period(cluster, reports):
    first_epoch, last_epoch = reports[0]["epoch"], reports[-1]["epoch"]
    seconds = cluster.epoch_seconds
    return [f"--from={first_epoch * seconds}", f"--to={(last_epoch + 1) * seconds}"]


def list_first_hops(cluster, reports):
    """The neighbors to which the first router has sent the client's traffic."""
    options = ["--links", "--format=json", *format_period(cluster, reports)]
    routers = {cluster.get_name(router): router for router in cluster.network.routers}
    return {
        routers[link["target"]]
        for link in json.loads(cluster.run_client("matrix", *options))
        if routers[link["source"]] == cluster.first_router and link["bytes"] > 10_000
    }


def fetch_outbound_bytes(cluster, reports):
    rows = cluster.run_client("billing", "--format=json", *format_period(cluster, reports))
    return {row["customer"]: row["outbound_bytes"] for row in json.loads(rows)}


def register_ports(cluster, names):
    router = cluster.get_name(cluster.first_router)
    rows = [f"{name},{router},{name},2020-01-01" for name in names]
    option = cluster.write_input("customers", ["customer,router,port,from", *rows])
    cluster.run_client("billing", "register", option.partition("=")[2])


def test_the_first_query_is_exact(cluster):
    check_first_query(cluster)


def test_a_link_and_ports_are_added_under_traffic_without_a_gap(cluster):
    network, first, last = cluster.network, cluster.first_router, cluster.last_router
    register_ports(cluster, ["former", "next", *(f"p{index}" for index in range(PORT_COUNT))])
    network.run_ip(first, "link set to-client alias customer:former")
    wait_for_report_without_gaps(cluster)
    first_epoch = cluster.get_current_epoch()
    command = network.wrap_command("client", *TRAFFIC_COMMAND, "steady", SERVER_ADDRESS)
    with subprocess.Popen(command, stdout=subprocess.PIPE) as sender:
        try:
            cluster.add_link_across_ring()
            cluster.add_ports(PORT_COUNT)
            network.run_ip(first, "link set to-client alias customer:next")
            poll_until(lambda: f"to-{first}{last}" in network.run_ip(first, "route get 10.2.0.2"))
            network.run_command("customers", *TRAFFIC_COMMAND, "ports", SERVER_ADDRESS, PORT_COUNT)
            cluster.wait_for_epochs(cluster.get_current_epoch())
        finally:
            sender.send_signal(signal.SIGTERM)
        sent_flows = {port: counters for port, *counters in json.loads(sender.stdout.read())}

    reports = read_reports_without_gaps(cluster, first_epoch)
    assert last in list_first_hops(cluster, reports)
    assert cluster.query_flows(reports) == sent_flows
    rows = cluster.query_rows(reports)
    port_bytes = {f"p{index}": 100 + index for index in range(PORT_COUNT)}
    assert port_bytes == {
        f"p{row['src_port'] - 2000}": row["bytes"]
        for row in rows
        if row["src_addr"].startswith(("10.100.", "10.101.", "10.102.", "10.103."))
    }
    sent_bytes = sum(byte_count for _, byte_count in sent_flows.values())

    def fetch_complete_bills():
        bills = fetch_outbound_bytes(cluster, reports)
        return bills["former"] + bills["next"] >= sent_bytes and bills

    bills = poll_until(fetch_complete_bills)
    assert min(bills["former"], bills["next"]) > 0
    assert bills.pop("former") + bills.pop("next") == sent_bytes
    assert bills == port_bytes


def test_a_link_that_a_table_maps_as_external_is_a_gap_that_names_it(cluster):
    def list_unmapped_links(report):
        gaps = [gap for gap in report["gaps"] if gap["reason"] == "unmapped_link"]
        return [(gap["router"], gap["interfaces"]) for gap in gaps]

    table_path = cluster.directory / "etc-b/interfaces.csv"
    table_path.write_text("interface,neighbor\nto-ab,core-a\n*,external\n")
    report = cluster.wait_for_report(list_unmapped_links)
    assert list_unmapped_links(report) == [("core-b", ["to-bc"])]
    assert "IGP neighbor of to-bc" in cluster.run_client("coverage", f"--epoch={report['epoch']}")
    period = json.loads(cluster.run_client("coverage", "--from=1m", "--format=json"))
    assert list_unmapped_links(period) == [("core-b", ["to-bc"])]

    table_path.write_text("interface,neighbor\nto-ab,unknown\n")
    poll_until(lambda: "keeping the former interface map" in cluster.read_router_log("b"))
    table_path.write_text("interface,neighbor\nto-ab,core-a\n*,igp\n")
    wait_for_report_without_gaps(cluster)


def test_a_table_that_a_router_cannot_apply_does_not_block_the_revision(cluster):
    table_path = cluster.directory / "etc-c/interfaces.csv"
    table_path.write_text("interface,neighbor\nto-bc,unknown\n")
    budgets = cluster.write_input("budgets", ["router,budget", "core-c,5000"])
    assert "5000" in cluster.run_init("--update", cluster.socket_option, budgets)
    command = [cluster.program, "publish", "--timeout=5", cluster.config_option]
    result = subprocess.run(
        cluster.network.wrap_command("management", *command), capture_output=True, text=True
    )
    assert "router-core-c" in result.stdout + result.stderr
    assert "keeps its former interface map" in result.stdout + result.stderr
    assert "applied revision 1" in cluster.read_router_log("c")

    def list_budgets():
        status = json.loads(cluster.run_client("status", "--format=json"))
        routers = (status["controller"] or {}).get("routers", [])
        return [router["record_budget"] for router in routers]

    poll_until(lambda: 5000 in list_budgets())
