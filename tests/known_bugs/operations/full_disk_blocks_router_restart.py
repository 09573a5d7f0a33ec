#!/usr/bin/python3
"""A router whose data directory is full cannot restart within its open epoch.

--control leaves the file system unfilled.
"""

import subprocess
import time

from operations_cluster import IS_CONTROL, run_scenario


def check_scenario(cluster):
    directory = cluster.directory / "router-a/data"
    directory.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", directory], check=True)
    try:
        cluster.start()
        cluster.send_epoch()
        if not IS_CONTROL:
            subprocess.run(
                ["dd", "if=/dev/zero", f"of={directory}/filler", "bs=4k", "count=2000"],
                capture_output=True,
            )
        cluster.stop_nodes("router-a")
        cluster.start_node("router-a")
        time.sleep(2)
        exit_status = cluster.processes["router-a"].poll()
        print(f"exit status after the restart: expected None, actual {exit_status}")
        print(cluster.read_log("router-a")[-900:])
        return exit_status is not None
    finally:
        subprocess.run(["umount", "-l", directory], check=True)


run_scenario(check_scenario, epoch_seconds=5)
