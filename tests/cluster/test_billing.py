import json
from collections import Counter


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
        statements = {row["customer"]: row for row in answer}
        assert {(name, field): statements[name][field] for name, field in expected} == expected
        assert {(row["min_coverage"], row["missing_epoch_count"]) for row in answer} == {(1, 0)}


def test_unknown_customer_and_month_are_invalid_input(cluster):
    assert cluster.run_client("billing", "--customer=nobody", expected_status=2) == ""
    assert cluster.run_client("billing", "--month=January", expected_status=2) == ""
