"""The hunts of `flowstitch watch`, on two shards."""

import csv
import json
import subprocess
import time
from contextlib import ExitStack

import pytest
from cluster_support import PROGRAM, parse_json_lines, run_flowstitch, wait_until
from collectors import EPOCH_SECONDS, LOADER, Collectors
from watch_process import TIMEOUT_SECONDS, Watch, format_rules, run_alertmanager, run_webhook

KEY_FIELDS = ("epoch", "src_addr", "src_port", "dst_addr", "dst_port", "protocol")
FILTER = "src port < 40"
ROUTER_COUNT = 35


@pytest.fixture(scope="module")
def config_path(tmp_path_factory):
    collectors = Collectors(tmp_path_factory.mktemp("watch"), ROUTER_COUNT)
    collectors.initialize_deployment("--collectors", *["127.0.0.1"] * 6)
    with ExitStack() as stack:
        for index in range(6):
            stack.enter_context(collectors.run_replica(index))
        for log_path in collectors.directory.glob("collector-*.log"):
            wait_until(lambda: "caught up" in log_path.read_text())
        yield collectors.get_config_path()


@pytest.fixture
def watch(config_path, tmp_path):
    return Watch(config_path, tmp_path)


def upload_routers(config_path, epoch, router_count=1):
    command = [LOADER, "upload", config_path, "1", str(epoch), str(router_count)]
    return json.loads(subprocess.check_output(command, stdin=subprocess.DEVNULL))["flows"]


def upload_past_epoch(config_path, age, router_count=1):
    epoch = int(time.time()) // EPOCH_SECONDS - age
    upload_routers(config_path, epoch, router_count)
    return epoch


def query_rows(config_path, epoch, *options):
    options += (f"--config={config_path}", f"--epoch={epoch}", "--format=jsonl")
    return parse_json_lines(run_flowstitch("query", *options).stdout)


def list_keys(rows):
    return sorted(tuple(row[field] for field in KEY_FIELDS) for row in rows)


def list_hit_keys(alerts, epoch):
    return list_keys(alert["match"] for alert in alerts if alert["start_us"] == get_start_us(epoch))


def get_start_us(epoch):
    return epoch * EPOCH_SECONDS * 10**6


def get_period_options(epoch):
    return [f"--from={epoch * EPOCH_SECONDS}", "--revision-window=1000"]


def find_rare_destinations(config_path, epoch):
    options = ["--filter=ipv4", "--group-by=dst_addr", "--order-by=flows", "--order=asc", "--top=3"]
    return [row["dst_addr"] for row in query_rows(config_path, epoch, *options)]


def test_hits_survive_a_crash_and_a_receiver_outage_and_late_records_add_theirs(config_path, watch):
    epoch = upload_past_epoch(config_path, 10)
    watch.rules_path.write_text(format_rules("hunt", {"name": "ports", "filter": FILTER}))
    status = 503
    with run_webhook(lambda alerts: status) as (url, received_alerts):
        options = [*get_period_options(epoch), "--webhook", url]
        with watch.run_process(*options, expected_status=-9) as process:
            first_rows = query_rows(config_path, epoch, "--filter", FILTER)
            watch.wait_for_alerts(len(first_rows), start_us=get_start_us(epoch))
            watch.wait_for_log("webhook-1 answers with status 503")
            wait_until(lambda: list(watch.directory.glob("state/*.log")), TIMEOUT_SECONDS)
            process.kill()
            process.wait()
        status = 200
        upload_routers(config_path, epoch, 2)
        expected_keys = list_keys(query_rows(config_path, epoch, "--filter", FILTER))
        assert 0 < len(first_rows) < len(expected_keys)
        with watch.run_process(*options):
            wait_until(
                lambda: len(list_hit_keys(received_alerts, epoch)) >= len(expected_keys),
                TIMEOUT_SECONDS,
            )
    assert list_hit_keys(received_alerts, epoch) == expected_keys
    assert sorted(set(list_hit_keys(watch.read_alerts(), epoch))) == expected_keys
    assert "p%40ss" not in (watch.directory / "log").read_text()


def test_only_new_list_entries_look_back_and_a_bad_list_changes_nothing(config_path, watch):
    epoch = upload_past_epoch(config_path, 100)
    first, second, third = find_rare_destinations(config_path, epoch)
    list_path = watch.directory / "servers.csv"
    list_path.write_text(f"Servers\n\nAddress;Malware\n{first};Emotet\n")
    hunt = {"name": "servers", "prefix_file": "servers.csv", "prefix_list": "dst_addr"}
    watch.rules_path.write_text(format_rules("hunt", {**hunt, "look_back": "2h"}))
    period = {"start_us": get_start_us(epoch), "is_look_back": True}
    with watch.run_process("--from=now"):
        watch.wait_for_alerts(1, **period)
        list_path.write_text(f"Address;Malware\n{first};Emotet\nexample.com;Emotet\n")
        watch.wait_for_log("the former list stays in force")
        list_path.write_text(f"Address;Malware\n{first};Emotet\n{second};QakBot\n")
        watch.wait_for_alerts(2, **period)
    list_path.write_text(f"{third}\n{second}\n{first}\n")
    with watch.run_process():
        watch.wait_for_alerts(3, **period)
    assert "servers.csv:3: " in (watch.directory / "log").read_text()
    assert [
        (alert["rule"], alert["prefix"], alert["entry_text"], alert["match"]["dst_addr"])
        for alert in watch.read_alerts(**period)
    ] == [
        ("servers", f"{address}/32", text, address)
        for address, text in [(first, "Emotet"), (second, "QakBot"), (third, "")]
    ]


def test_bad_rules_are_refused_with_their_line_and_the_former_stay(config_path, watch):
    rules = format_rules("hunt", {"name": "ports", "filter": FILTER})
    bad_rules = rules + format_rules("hunt", {"name": "bad", "filter": "dst prot 3"})
    watch.rules_path.write_text(bad_rules)
    assert "rules.toml: line 4: " in run_flowstitch(*watch.command[1:], expected_status=2).stderr
    watch.rules_path.write_text(rules)
    epoch = int(time.time()) // EPOCH_SECONDS - 4
    with watch.run_process(*get_period_options(epoch)):
        watch.wait_for_log("watching 0 threshold rules and 1 hunts")
        for count, text in enumerate([bad_rules, "[[hunt]\n", ""], 1):
            watch.rules_path.write_text(text)
            watch.wait_for_log("the former rules stay in force", count)
        upload_routers(config_path, epoch)
        watch.wait_for_alerts(1, rule="ports", start_us=get_start_us(epoch))
        watch.rules_path.write_text(rules.replace("ports", "renamed"))
        watch.wait_for_log("watching 0 threshold rules and 1 hunts", 2)
        upload_routers(config_path, epoch + 1)
        watch.wait_for_alerts(1, rule="renamed", start_us=get_start_us(epoch + 1))


def test_search_that_matches_over_a_million_flows_gives_a_summary_and_goes_on(config_path, watch):
    epoch = upload_past_epoch(config_path, 20, ROUTER_COUNT)
    upload_routers(config_path, epoch + 1)
    [totals] = query_rows(config_path, epoch, "--total")
    assert totals["flows"] > 1_000_000
    watch.rules_path.write_text(format_rules("hunt", {"name": "all", "max_hits": 5}))
    with watch.run_process(*get_period_options(epoch)):
        watch.wait_for_alerts(1, kind="summary", start_us=get_start_us(epoch + 1))
    *hits, summary = watch.read_alerts(start_us=get_start_us(epoch))
    assert list_hit_keys(hits, epoch) == list_keys(query_rows(config_path, epoch, "--top=5"))
    assert {**totals, "kind": "summary", "hit_count": totals["flows"]}.items() <= summary.items()

    command = [PROGRAM, "query", "--follow", f"--config={config_path}", "--format=csv"]
    command += get_period_options(epoch)
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        rows = csv.DictReader(process.stdout)
        summary, next_row = next(rows), next(rows)
        process.kill()
    assert {name: value for name, value in summary.items() if value != ""} == {
        "change": "summary",
        "epoch": str(epoch),
        "packets": str(totals["packets"]),
        "bytes": str(totals["bytes"]),
    }
    assert (next_row["change"], next_row["epoch"]) == ("new", str(epoch + 1))


def test_groups_reach_alertmanager_and_a_refused_alert_blocks_no_other(config_path, watch):
    epoch = upload_past_epoch(config_path, 30)
    grouping = ["--group-by=dst_addr", "--distinct=src_addr"]
    groups = query_rows(config_path, epoch, *grouping, "--top=3")
    hunt = {"name": 'busy "servers"', "group_by": ["dst_addr"], "distinct": "src_addr"}
    watch.rules_path.write_text(
        format_rules("hunt", {**hunt, "min_distinct": groups[2]["distinct"]})
    )
    addresses = {group["dst_addr"] for group in groups}

    def get_status(alerts):
        return (
            400 if any(alert["match"] == {"epoch": epoch, **groups[1]} for alert in alerts) else 200
        )

    with run_webhook(get_status) as (url, received_alerts):
        with run_alertmanager(watch.directory) as (alertmanager_url, list_active_alerts):
            options = ["--webhook", url, "--alertmanager", alertmanager_url]
            with watch.run_process(*get_period_options(epoch), *options):
                watch.wait_for_alerts(3, start_us=get_start_us(epoch))
            labels = [alert["labels"] for alert in list_active_alerts()]
    for address in addresses:
        assert {"alertname": hunt["name"], "kind": "hit", "dst_addr": address} in labels
    [refused] = parse_json_lines((watch.directory / "state/webhook-1/refused.jsonl").read_text())
    assert [refused["match"]] + [alert["match"] for alert in received_alerts[:2]] == [
        {"epoch": epoch, **groups[index]} for index in (1, 0, 2)
    ]
