#!/usr/bin/python3
"""Followers that start while collector 0's clock is two hours fast omit later epochs.

The clock is corrected before any flow is sent. --control leaves the clock right.
"""

import os
import subprocess
import time
from unittest import mock

from operations_cluster import IS_CONTROL, run_scenario, wait_until

FLOW_COUNT = 50
CLOCK_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock_id, struct timespec* time) {
  const int status = syscall(SYS_clock_gettime, clock_id, time);
  if (clock_id == CLOCK_REALTIME) time->tv_sec += 7200;
  return status;
}
"""


def check_scenario(cluster):
    cluster.start()
    cluster.stop_nodes("collector-0")
    library_path = cluster.directory / "clock.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library_path],
        input=CLOCK_SOURCE,
        text=True,
        check=True,
    )
    environment = {} if IS_CONTROL else {"LD_PRELOAD": str(library_path)}
    with mock.patch.dict(os.environ, environment):
        cluster.start_node("collector-0")
    wait_until(lambda: cluster.request_api(0, "/v1/replica")[0] == 200, "collector 0")
    rows_path, ipfix_path = cluster.directory / "query.out", cluster.directory / "flows.ipfix"
    for name, option in [("query", "--format=jsonl"), ("export", f"--destination={ipfix_path}")]:
        command = [
            cluster.program,
            name,
            option,
            "--follow",
            cluster.get_url_option(0),
            f"--state-directory={cluster.directory}/{name}",
            f"--config={cluster.admin_directory}/deployment.toml",
        ]
        with open(cluster.directory / f"{name}.out", "w") as output:
            cluster.processes[name] = subprocess.Popen(command, stdout=output)
    time.sleep(4)
    cluster.stop_nodes("collector-0")
    cluster.start_node("collector-0")
    cluster.wait_for_healthy_replicas()
    epoch = cluster.send_epoch(FLOW_COUNT)
    cluster.wait_for_final_report(epoch)
    time.sleep(10)
    expected_count = len(cluster.wait_for_json("query", f"--epoch={epoch}")["rows"])
    row_count = len(rows_path.read_text().splitlines())
    print(
        f"followed rows: expected {expected_count}, actual {row_count}; "
        f"exported bytes: {ipfix_path.stat().st_size}"
    )
    return row_count < expected_count or ipfix_path.stat().st_size == 0


run_scenario(check_scenario)
