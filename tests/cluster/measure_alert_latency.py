"""Runs `flowstitch watch` beside a testbed with floods, which alternately enter at one router and
at all. Collector 0 is down throughout, or is paused just before the last flood but one."""

import argparse
import csv
import json
import os
import random
import statistics
import subprocess
import threading
import time
from pathlib import Path
from tempfile import TemporaryDirectory

from cluster_support import PROGRAM, Cluster, append_table, generate_scenario, start_testbed
from watch_process import format_rules

FIRST_FLOOD_SECONDS = 4
FLOOD_INTERVAL_SECONDS = 6
FLOOD_SECONDS = 5.2


def write_scenario(directory, options):
    """Returns its path, and each flood's start and source."""
    arguments = ["--realistic", f"--epochs={options.epochs}", "--packets-per-flow=2"]
    arguments += [f"--epoch-seconds={options.epoch_seconds}", "--skew=1"]
    sizes = {"routers": options.routers, "flows": options.flows, "seed": options.seed}
    path = generate_scenario(directory, *arguments, **sizes)
    with (directory / "demands.csv").open() as stream:
        edge_routers = sorted({row["source"] for row in csv.DictReader(stream)})
    generator = random.Random(options.seed)
    duration = options.epochs * options.epoch_seconds
    floods = []
    for start in range(FIRST_FLOOD_SECONDS, duration - 7, FLOOD_INTERVAL_SECONDS):
        source, target = generator.sample(edge_routers, 2)
        floods.append((start + generator.random() / 2, "*" if len(floods) % 2 else source))
        flood = {"at": floods[-1][0], "source": floods[-1][1], "target": target}
        rate = {"flows_per_second": options.rate, "duration": FLOOD_SECONDS}
        append_table(path, "event", kind="flood", **flood, **rate)
    at = floods[-2][0] - 0.1 if options.fault == "pause" else 0.5
    fault = {"kind": options.fault, "node": "collector:0"}
    append_table(path, "event", at=at, duration=duration - at - 1, **fault)
    return path, floods


def read_cpu_seconds(process_id):
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def collect_alerts(cluster, directory, options):
    """Returns the firing alerts of the whole run, with the time at which each was read."""
    rule = {"name": "flood", "prefixes": ["0.0.0.0/0", "::/0"]}
    rule[f"min_{options.metric}_per_second"] = options.threshold
    (directory / "rules.toml").write_text(format_rules("rule", rule))
    command = [PROGRAM, "watch", "--config", cluster.config_path, "--rules", "rules.toml"]
    end_time = cluster.description["start_us"] / 1e6 + options.epochs * options.epoch_seconds
    with subprocess.Popen(command, cwd=directory, stdout=subprocess.PIPE) as watch:

        def stop_watch():
            print(
                f"watch used {read_cpu_seconds(watch.pid):.1f} CPU s; load {os.getloadavg()[0]:.0f}"
            )
            watch.terminate()

        threading.Timer(end_time - 1.5 - time.time(), stop_watch).start()
        alerts = [json.loads(line) | {"read_time": time.time()} for line in watch.stdout]
    return [alert for alert in alerts if alert["kind"] == "firing"]


def print_results(cluster, floods, alerts):
    delays = {"one router": [], "all routers": []}
    for start, source in floods:
        start_time = cluster.description["start_us"] / 1e6 + start
        candidates = [
            alert
            for alert in alerts
            if 0 < alert["read_time"] - start_time < FLOOD_INTERVAL_SECONDS
            and (source == "*") == (alert["ingress_router_count"] > 20)
            and source in ("*", alert["ingress"][0]["router"])
        ]
        delay = candidates[0]["read_time"] - start_time if candidates else float("inf")
        alerts = [alert for alert in alerts if alert not in candidates[:1]]
        delays["all routers" if source == "*" else "one router"].append(delay)
        print(f"flood at {start:.2f} s from {source}: {delay:.2f} s")
    for name, values in delays.items():
        print(f"{name}: median {statistics.median(values):.2f} s, worst {max(values):.2f} s")
    print("other alerts:", [(alert["prefix"], alert["packets_per_second"]) for alert in alerts])
    for name, node in cluster.description["nodes"].items():
        if name in ("collector:1", "collector:2"):
            print(f"{name} used {read_cpu_seconds(node['process_id']):.1f} CPU s")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--routers", type=int, default=1000)
    parser.add_argument("--flows", type=int, default=12_000_000, help="per epoch")
    parser.add_argument("--epochs", type=int, default=2)
    parser.add_argument("--epoch-seconds", type=int, default=60)
    parser.add_argument("--rate", type=int, default=100_000, help="packets per second of a flood")
    parser.add_argument("--threshold", type=int, default=50_000)
    parser.add_argument("--metric", choices=["packets", "flows"], default="packets")
    parser.add_argument("--fault", choices=["kill", "pause"], default="kill")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    with TemporaryDirectory() as name:
        directory = Path(name)
        scenario_path, floods = write_scenario(directory, options)
        with start_testbed(scenario_path, directory / "run") as process:
            cluster = Cluster(process, directory / "run")
            print_results(cluster, floods, collect_alerts(cluster, directory, options))


if __name__ == "__main__":
    main()
