"""`flowstitch query` against a running cluster, compared with the testbed's true flows."""

import csv
import ipaddress
import json
import subprocess
from collections import Counter, defaultdict

import pytest
from cluster_support import REPOSITORY, parse_json_lines, run_flowstitch
from test_export import get_destination_options, run_nfcapd

KEY_FIELDS = ("src_addr", "dst_addr", "src_port", "dst_port", "protocol")
DUCKDB_COMMAND = ["node", REPOSITORY / "build/duckdb/run_statement.js"]  # scripts/install-duckdb


def query_rows(cluster, *options):
    return parse_json_lines(
        cluster.run_client("query", "--from", "1d", "--format", "jsonl", *options)
    )


def sum_bytes(rows, *fields):
    totals = Counter()
    for row in rows:
        totals[tuple(str(row[field]) for field in fields)] += int(row["bytes"])
    return totals


def test_address_search_finds_the_true_flows_with_their_context_and_ingress(cluster):
    truth = cluster.read_dump("truth")
    address = truth[0]["dst_addr"]
    expected = [row for row in truth if address in (row["src_addr"], row["dst_addr"])]
    rows = query_rows(cluster, "--address", address)
    assert sum_bytes(rows, *KEY_FIELDS).keys() == sum_bytes(expected, *KEY_FIELDS).keys()
    paths = {tuple(map(row.get, KEY_FIELDS)): row["paths"][0] for row in expected}
    for row in rows:
        hops = [None, *paths[tuple(map(row.get, KEY_FIELDS))], None]
        assert (row["previous"], row["router"], row["next"]) in zip(hops, hops[1:], hops[2:])
        assert hops[1] in row["ingress_routers"]


@pytest.mark.parametrize(
    ("header", "line", "encoding"),
    [
        ("", "{}\n", "utf-8"),
        ("# Blocklist\n# Updated daily\n\n", "{}\r\n", "utf-8"),
        ("; Blocklist\n", "{} ; entry 1\n", "utf-8"),
        ("Known servers;\r\n;\r\nFamily;IP Address\r\n", 'bot;" {} "\r\n', "utf-8-sig"),
        ("CIDR\tNote\r\n", "{}\tseen\r\n", "utf-8"),
    ],
)
def test_prefix_file_with_100000_entries(cluster, tmp_path, header, line, encoding):
    flows = cluster.read_dump("flows")
    addresses = {row["dst_addr"] for row in flows[::50]}
    unused = (f"{ipaddress.IPv6Address(0xFD << 120 | index << 64)}/64" for index in range(100_000))
    path = tmp_path / "prefixes.csv"
    path.write_bytes((header + "".join(map(line.format, [*addresses, *unused]))).encode(encoding))
    rows = query_rows(cluster, "--prefix-file", path, "--prefix-list", "dst_addr")
    expected = [row for row in flows if row["dst_addr"] in addresses]
    assert sum_bytes(rows, *KEY_FIELDS) == sum_bytes(expected, *KEY_FIELDS)


NFDUMP_FILTERS = """
proto tcp and not (dst port 443 or src net 10.0.0.0/8) and bytes > 1000
proto udp or proto 6 and packets < 2
! inet6 && (port in [53, 80 123] || src and dst port > 1k)
host {ipv4} or dst ip {ipv6}
not ip in [{ipv4} {ipv6}] and ipv6
dst net {ipv4} 255.255.0.0 or src or dst net {ipv6}/48
flags S and not flags AFRPU
not (flags FR and packets > 1)
not (not flags SF or port 443)
duration > 100 and bytes >= 2k
pps > 20 and bps lt 1M
bpp <= 100
"""


def test_filters_select_the_same_flows_as_nfdump(cluster, tmp_path):
    with run_nfcapd(tmp_path / "flows") as port:
        cluster.run_client("export", "--from=1h", *get_destination_options(port))
    flows = cluster.read_dump("flows")
    addresses = {
        f"ipv{ipaddress.ip_address(row['dst_addr']).version}": row["dst_addr"] for row in flows
    }
    for expression in NFDUMP_FILTERS.format(**addresses).strip().splitlines():
        output_options = ["-q", "-N", "-6", "-o", "fmt:%sa %da %pkt %byt"]
        command = ["nfdump", "-R", tmp_path / "flows", *output_options, expression]
        expected = sorted(map(str.split, subprocess.check_output(command, text=True).splitlines()))
        fields = ["--fields", "src_addr,dst_addr,packets,bytes"]
        rows = query_rows(cluster, "--filter", expression, *fields)
        assert 0 < len(rows) < len(flows), expression
        assert sorted(list(map(str, row.values())) for row in rows) == expected, expression


def test_block_list_range_and_as_table(cluster, tmp_path):
    flows = [row for row in cluster.read_dump("flows") if "." in row["dst_addr"]]
    network = ipaddress.ip_network(flows[0]["dst_addr"]).supernet(new_prefix=24)
    (tmp_path / "list").write_text(f"Start\tEnd\tNetblock\n{network[0]}\t{network[-1]}\t24\n")
    (tmp_path / "routes").write_text(f"prefix,asn\n0.0.0.0/0,1\n{network},AS64500\n")
    files = ["--prefix-file", tmp_path / "list", "--as-table", tmp_path / "routes"]
    (row,) = query_rows(
        cluster, *files, "--prefix-list", "dst_addr", "--group-by", "dst_as,dst_addr/24"
    )
    assert (row["dst_as"], row["dst_addr"]) == (64500, str(network))
    assert row["flows"] == sum(ipaddress.ip_address(flow["dst_addr"]) in network for flow in flows)


def test_ingress_shares_match_the_true_flows(cluster):
    truth = [row for row in cluster.read_dump("truth") if row["protocol"] == 6]
    counts = Counter(row["paths"][0][0] for row in truth)
    rows = query_rows(cluster, "--ingress", "--filter", "proto tcp")
    assert sum(row["share"] for row in rows) == pytest.approx(1)
    shares = [(row, counts[row["ingress_router"]] / len(truth)) for row in rows]
    assert all(share > 0 for _, share in shares)
    # Each interval has a confidence of 99%, and the hash key is random.
    assert (
        sum(
            not row["share_low"] - 1e-9 <= share <= row["share_high"] + 1e-9
            for row, share in shares
        )
        <= 2
    )


def test_distinct_peers_match_the_true_flows(cluster):
    peers = defaultdict(set)
    for row in cluster.read_dump("truth"):
        peers[row["src_addr"]].add(row["dst_addr"])
    rows = query_rows(cluster, "--group-by", "src_addr", "--distinct", "dst_addr", "--top", 5)
    assert [row["distinct"] for row in rows] == sorted(map(len, peers.values()), reverse=True)[:5]
    assert all(row["distinct"] == len(peers[row["src_addr"]]) for row in rows)


def test_every_replica_has_the_same_revisions_and_flows(cluster):
    epoch = cluster.first_epoch + 1
    answers = [
        (
            sorted(cluster.get_text("/v1/flows", index, epoch=epoch).splitlines()),
            cluster.get_json("/v1/epochs", index, epoch=epoch),
        )
        for index in range(3)
    ]
    assert answers[0] == answers[1] == answers[2]
    assert len(answers[0][0]) == answers[0][1]["epochs"][0]["flow_count"] > 0


@pytest.mark.parametrize("output_format", ["table", "csv", "jsonl", "json"])
def test_every_answer_states_its_coverage(cluster, output_format):
    options = ["query", "--config", cluster.config_path, "--format", output_format, "--epoch"]
    covered = run_flowstitch(*options, cluster.first_epoch + 1)
    assert "at least 100% on every path" in covered.stderr
    unrecorded = run_flowstitch(*options, cluster.first_epoch - 1000)
    assert "at least 0% on every path" in unrecorded.stderr
    assert "Gap: " in unrecorded.stderr
    if output_format == "json":
        assert json.loads(covered.stdout)["summary"]["coverage"]["min_coverage"] == 1


def test_quiet_mentions_only_a_period_without_reports(cluster):
    options = ["query", "--config", cluster.config_path, "--quiet", "--total", "--epoch"]
    assert run_flowstitch(*options, cluster.first_epoch + 1).stderr == ""
    assert "No epoch" in run_flowstitch(*options, cluster.first_epoch - 1000).stderr


def test_invalid_input_names_the_cause(cluster, tmp_path):
    path = tmp_path / "prefixes.txt"
    path.write_text("192.0.2.0/24\n192.0.2.300\n")
    utf16_path = tmp_path / "utf16.txt"
    utf16_path.write_text("192.0.2.0/24\n", encoding="utf-16")
    for options, message in [
        (["--prefix-file", utf16_path], "save it as CSV in UTF-8"),
        (["--prefix-file", path], "prefixes.txt:2: '192.0.2.300' is not an IP address"),
        (["--prefix-list", "src_addr"], "need a prefix list"),
        (["--prefix-column", "ip"], "need a prefix list"),
        (["--group-by", "source"], "is not one of epoch, src_addr"),
    ]:
        result = run_flowstitch(
            "query", "--config", cluster.config_path, *options, expected_status=2
        )
        assert message in result.stderr


@pytest.mark.parametrize(
    ("command", "table"),
    [
        (["sqlite3", "-csv", "-header", ":memory:", ".import /dev/stdin flows"], "flows"),
        (DUCKDB_COMMAND, "read_csv('/dev/stdin')"),
    ],
    ids=["sqlite", "duckdb"],
)
def test_csv_pipes_into_a_sql_engine(cluster, command, table):
    statement = f"SELECT dst_port, sum(bytes) AS bytes FROM {table} GROUP BY dst_port"
    rows = cluster.run_client("query", "--from", "1d", "--format", "csv")
    output = subprocess.check_output([*command, statement], input=rows, text=True)
    expected = sum_bytes(cluster.read_dump("flows"), "dst_port")
    assert sum_bytes(csv.DictReader(output.splitlines()), "dst_port") == expected
