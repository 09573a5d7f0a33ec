#!/usr/bin/python3
"""A router saves nothing if its host's spool holds the last epoch of a retired router.

Router a is retired, and its host is added as the router ams. Both units use one data directory.
--control empties that directory in between.
"""

import random
import shutil
import socket
import time

from operations_cluster import (
    IS_CONTROL, SERVER_ADDRESS, HarnessError, call_in_namespace, run_scenario, wait_until
)  # fmt: skip

FLOW_COUNT = 200
UPLOAD_WINDOW_BYTES = 768 << 10


def send_many_flows():
    for _ in range(60):
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            for port in random.sample(range(1, 65_536), 1800):
                sender.sendto(bytes(random.randrange(1400)), (SERVER_ADDRESS, port))
        time.sleep(0.01)


def check_scenario(cluster):
    budgets_path = cluster.write_table("budgets.csv", ["router,budget", "a,150000", "c,150000"])
    cluster.wait_for_full_coverage = cluster.wait_for_healthy_replicas  # Saves two epochs.
    cluster.start(init_options=[f"--budgets={budgets_path}"])
    cluster.run_client("drain", "c")  # Router a then records every flow.
    cluster.sleep_until_epoch(cluster.get_epoch() + 1)
    call_in_namespace("client", send_many_flows)
    time.sleep(0.3)
    cluster.stop_nodes("router-a")
    cluster.run_client("drain", "c", "--return")
    data_directory = cluster.directory / "router-a/data"
    spool_bytes = sum(path.stat().st_size for path in data_directory.rglob("*") if path.is_file())
    print(f"the spool has {spool_bytes} bytes")
    if spool_bytes < UPLOAD_WINDOW_BYTES:
        raise HarnessError("the open epoch had too few records")
    if IS_CONTROL:
        shutil.rmtree(data_directory)
    print(cluster.run_init("--update", cluster.write_topology([("ams", "c")])).stdout)
    cluster.run_client("publish", cluster.write_interfaces(name_a="ams"))
    cluster.copy_files("router-ams")
    shutil.rmtree(cluster.get_config_directory("router-a"))
    cluster.get_config_directory("router-ams").rename(cluster.get_config_directory("router-a"))
    cluster.start_node("router-a", "ams")
    wait_until(lambda: cluster.read_log("router-a").count("recording under") == 2, "ams records")
    cluster.sleep_until_epoch(cluster.get_epoch() + 2)  # The ranges of a move meanwhile.
    epoch = cluster.send_epoch(FLOW_COUNT)
    cluster.sleep_until_epoch(epoch + 1.5)
    rows = cluster.wait_for_json("query", f"--epoch={epoch}")["rows"]
    gaps = cluster.wait_for_json("coverage", f"--epoch={epoch}")["gaps"]
    gaps = [(gap["router"], gap["reason"]) for gap in gaps]
    print(f"expected {FLOW_COUNT} rows and a manifest of ams; actual {len(rows)} rows, gaps {gaps}")
    print(
        *[line for line in cluster.read_log("collector-0").splitlines() if "discarded" in line][-1:]
    )
    return ("ams", "no_manifest") in gaps


run_scenario(check_scenario, epoch_seconds=20)
