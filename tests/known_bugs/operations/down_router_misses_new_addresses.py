#!/usr/bin/python3
"""A router that is down while all collectors' node addresses change never catches up.

--control keeps the address of collector 2.
"""

import time

from operations_cluster import IS_CONTROL, MANAGEMENT_ADDRESS, run_scenario

FLOW_COUNT = 400


def check_scenario(cluster):
    cluster.start()
    cluster.stop_nodes("router-a")
    path = cluster.admin_directory / "deployment.toml"
    collectors = cluster.read_deployment()["collector"][: 2 if IS_CONTROL else 3]
    for index, collector in enumerate(collectors):
        path.write_text(
            path.read_text().replace(collector["address"], f"{MANAGEMENT_ADDRESS}:{7500 + index}")
        )
    print(cluster.run_client("publish", "--timeout=6", check=False).stdout)
    cluster.start_node("router-a")
    time.sleep(6)
    epoch = cluster.send_epoch(FLOW_COUNT)
    time.sleep(10)
    row_count = len(cluster.wait_for_json("query", f"--epoch={epoch}")["rows"])
    print(cluster.run_client("status", check=False).stdout, cluster.read_log("router-a")[-400:])
    print(f"expected {FLOW_COUNT} flows, actual {row_count}")
    return row_count < FLOW_COUNT


run_scenario(check_scenario)
