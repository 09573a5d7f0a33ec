#!/usr/bin/python3
"""The router on the feed's host cannot start if a neighbor was renamed while it was stopped.

--control gives the feed a configuration directory of its own.
"""

import time

from operations_cluster import IS_CONTROL, run_scenario


def check_scenario(cluster):
    if not IS_CONTROL:
        get_config_directory = cluster.get_config_directory
        cluster.get_config_directory = lambda name: get_config_directory(
            name.replace("feed-0", "router-a")
        )
        copy_files = cluster.copy_files
        cluster.copy_files = lambda name: [
            copy_files(node) for node in (name, "feed-0", "router-a")
        ]
    cluster.start()
    cluster.stop_nodes("router-a")
    cluster.run_init("--update", "--rename", "c", "fra")
    interfaces_option = cluster.write_interfaces(name_c="fra")
    print(cluster.run_client("publish", interfaces_option, "--timeout=6", check=False).stdout)
    cluster.wait_for_router_directory("router-c", "fra")
    cluster.stop_nodes("router-c")
    cluster.start_node("router-c", "fra")
    cluster.start_node("router-a")
    time.sleep(8)
    exit_status = cluster.processes["router-a"].poll()
    print(f"expected a running router a; its exit status is {exit_status}")
    print(cluster.read_log("router-a").splitlines()[-1])
    return exit_status is not None


run_scenario(check_scenario)
