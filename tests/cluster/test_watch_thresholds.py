"""The threshold rules of `flowstitch watch`, under a flood that enters at every edge router."""

import csv
import ipaddress
import json

from cluster_support import append_table, generate_scenario, start_cluster, wait_until
from watch_process import TIMEOUT_SECONDS, Watch, format_rules, run_alertmanager

FLOOD_START_SECONDS = 6
FLOOD_SECONDS = 24
FLOWS_PER_SECOND = 8000


def test_flood_fires_once_and_resolves_across_a_restart_and_a_paused_collector(tmp_path):
    scenario_path = generate_scenario(tmp_path, "--epoch-seconds=10", "--epochs=4")
    target = next(csv.DictReader((tmp_path / "demands.csv").open()))["target"]
    flood = {"source": "*", "target": target, "flows_per_second": FLOWS_PER_SECOND}
    append_table(
        scenario_path,
        "event",
        at=FLOOD_START_SECONDS,
        kind="flood",
        duration=FLOOD_SECONDS,
        **flood,
    )
    append_table(scenario_path, "event", at=2, kind="pause", node="collector:0", duration=32)
    rule = {"prefixes": ["0.0.0.0/0", "::/0"], "resolve_after": "5s"}
    unused_prefixes = [f"ff02:{index:x}::/32" for index in range(5000)] + ["255.255.255.255"]
    rules = format_rules(
        "rule",
        {**rule, "name": "flood", "min_flows_per_second": FLOWS_PER_SECOND / 4},
        {**rule, "name": "larger", "min_flows_per_second": FLOWS_PER_SECOND * 2},
        {"name": "elsewhere", "prefixes": unused_prefixes, "min_packets_per_second": 1000},
    )
    with start_cluster(scenario_path, tmp_path / "run") as cluster:
        watch = Watch(cluster.config_path, tmp_path)
        watch.rules_path.write_text(rules)
        with run_alertmanager(tmp_path) as (url, list_active_alerts):
            with watch.run_process("--alertmanager", url):
                [active] = wait_until(list_active_alerts, TIMEOUT_SECONDS)
            with watch.run_process("--alertmanager", url):
                watch.wait_for_alerts(1, kind="resolved")
            wait_until(lambda: list_active_alerts() == [], TIMEOUT_SECONDS)
        flood_start_us = cluster.description["start_us"] + FLOOD_START_SECONDS * 10**6
        query = ["query", "--group-by=dst_addr", "--order-by=flows", "--top=1", "--format=jsonl"]
        victim = json.loads(cluster.run_client(*query))
    firing, resolved = watch.read_alerts()
    prefix = str(ipaddress.ip_network(victim["dst_addr"]))
    assert (firing["kind"], firing["rule"], firing["prefix"]) == ("firing", "flood", prefix)
    assert (resolved["rule"], resolved["prefix"]) == ("flood", prefix)
    assert flood_start_us < firing["time_us"] == resolved["since_us"]
    assert resolved["time_us"] > flood_start_us + FLOOD_SECONDS * 10**6
    assert len(resolved["ingress"]) > 1
    assert active["labels"] == {"alertname": "flood", "kind": "threshold", "prefix": prefix}
    print("seconds to the alert:", (firing["time_us"] - flood_start_us) / 1e6)
