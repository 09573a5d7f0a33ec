import json
import shutil
from collections import Counter
from contextlib import ExitStack

from cluster_support import parse_json_lines, run_flowstitch, wait_until
from stored_release import RELEASE_DIRECTORIES, read_first_epoch, restore_collectors


def test_every_collector_bills_the_true_bytes_by_longest_prefix(cluster, tmp_path):
    truth = cluster.read_dump("truth")
    [(server, _)] = Counter(row["dst_addr"] for row in truth).most_common(1)
    start = cluster.description["start_us"] // 10**6
    end = start + 3 * cluster.description["epoch_us"] // 10**6
    prefixes = {"ipv4": "0.0.0.0/0", "ipv6": "::/0", "server": server}
    rows = [f"{name};{prefix};{start};{end}\r\n" for name, prefix in prefixes.items()]
    (tmp_path / "customers.csv").write_text("\ufeffCustomer;Prefix;From;To\r\n" + "".join(rows))
    cluster.run_client("billing", "register", tmp_path / "customers.csv")
    assert server in cluster.run_client("billing", "customers")

    expected = Counter()
    for row in truth:
        for field, address in [
            ("outbound_bytes", row["src_addr"]),
            ("inbound_bytes", row["dst_addr"]),
        ]:
            customer = "server" if address == server else "ipv6" if ":" in address else "ipv4"
            expected[customer, field] += row["bytes"]
    answers = [cluster.get_json("/v1/billing", index, **{"from": start}) for index in range(3)]
    answers.append(json.loads(cluster.run_client("billing", "--from", start, "--format=json")))
    for answer in answers:
        answer = [row for row in answer if row["basis"] == "prefix"]
        statements = {row["customer"]: row for row in answer}
        assert {(name, field): statements[name][field] for name, field in expected} == expected
        assert {(row["min_coverage"], row["missing_epoch_count"]) for row in answer} == {(1, 0)}
        for row in answer:
            assert row["measured_flow_coverage"] == 1 and 0.8 < row["byte_coverage"] <= 1


def test_ports_are_billed_their_true_bytes(cluster, tmp_path):
    expected = Counter()
    for row in cluster.read_dump("truth"):
        [path] = row["paths"]
        routers = [router for router in path if router]
        expected[routers[0], "outbound_bytes"] += row["bytes"]
        for index, router in enumerate(path):
            if router is None and index + 1 < len(path):  # A re-entry passes the port both ways.
                expected[path[index + 1], "inbound_bytes"] += row["bytes"]
                expected[path[index + 1], "outbound_bytes"] += row["bytes"]
        if path[-1]:
            expected[path[-1], "inbound_bytes"] += row["bytes"]
    rows = [f"at {name},{name},edge,1 Jan 2020,x\n" for name in {name for name, _ in expected}]
    table_path = tmp_path / "ports.csv"
    table_path.write_text("Customer,Router,Port,Start date,Remark\n" + "".join(rows))
    command = ["billing", "register", table_path, "--config", cluster.config_path]
    assert 'ports.csv: ignored columns: ["Remark"]' in run_flowstitch(*command).stderr
    assert json.loads(run_flowstitch(*command).stdout)["changed_count"] == 0
    for index in range(3):
        answer = cluster.get_json("/v1/billing", index, epoch=cluster.first_epoch, epoch_count=3)
        statements = {row["customer"]: row for row in answer if row["basis"] == "port"}
        assert {key: statements[f"at {key[0]}"][key[1]] for key in expected} == expected
        assert {row["min_coverage"] for row in statements.values()} == {1}

    assert "recently reported" not in run_flowstitch(*command).stderr
    router, _ = next(iter(expected))
    table_path.write_text(f"customer,router,port\ntypo,{router},egde\n")
    assert f'["{router}:egde"]' in run_flowstitch(*command, "--dry-run", "--replace").stderr
    assert "typo" not in cluster.run_client("billing", "customers", "--ports")

    table_path.write_text("customer,prefix\na,172.16.20.0/2\n")
    assert f"{table_path}:2: prefix" in run_flowstitch(*command, expected_status=2).stderr


def test_totals_of_release_0_3_0_are_read_without_their_flows(tmp_path):
    [release] = [path for path in RELEASE_DIRECTORIES if path.name == "release-0.3.0"]
    collectors = restore_collectors(release, tmp_path)
    for directory in collectors.get_data_directory(0).glob("epochs/??????*"):
        shutil.rmtree(directory)
    start = read_first_epoch(release) * 4
    with ExitStack() as stack:
        for index in range(3):
            stack.enter_context(collectors.run_replica(index))
        options = [f"--from={start}", f"--to={start + 8}", "--format=json"]
        [statement] = json.loads(wait_until(lambda: collectors.try_client("billing", *options), 60))
        wait_until(
            lambda: collectors.try_client("billing", "close", "--allow-incomplete", *options), 60
        )
    with collectors.run_replica(0), collectors.run_replica(1), collectors.run_replica(2):
        bills = json.loads(wait_until(lambda: collectors.try_client("billing", *options), 60))
    assert bills == [{**statement, "is_closed": True}]
    flows = parse_json_lines((release / "flows.jsonl").read_text())
    assert statement["inbound_bytes"] == sum(row["bytes"] for row in flows)
    assert (statement["min_coverage"], statement["missing_epoch_count"]) == (1, 0)


def test_unknown_customer_and_month_are_invalid_input(cluster):
    assert cluster.run_client("billing", "--customer=nobody", expected_status=2) == ""
    assert cluster.run_client("billing", "--month=January", expected_status=2) == ""


def test_empty_table_path_is_invalid_input(cluster):
    assert cluster.run_client("billing", "register", "", expected_status=2) == ""
