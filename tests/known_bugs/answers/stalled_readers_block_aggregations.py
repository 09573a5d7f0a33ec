#!/usr/bin/python3
"""S8, Q7: two `query --group-by ... | less` block every other large aggregation of a collector, and
clients do not move to the two idle collectors.

Needs root: each collector gets a private mount namespace in which its control group states 600 MB,
so that 80,000 groups count as large. --control has one stalled reader instead of two.
"""

import subprocess
import time

from cluster import PROGRAM, Cluster, run_main

TIMEOUT_SECONDS = 15
LAUNCHER = [
    "unshare",
    "-m",
    "sh",
    "-c",
    "mount -t tmpfs none /sys/fs/cgroup && mkdir /sys/fs/cgroup/memory && echo 600000000 | "
    'tee /sys/fs/cgroup/memory.max > /sys/fs/cgroup/memory/memory.limit_in_bytes && exec "$@"',
    "sh",
]


def shows_bug(is_control):
    with Cluster(
        [("a", "b", 1)],
        [("a", "b", 5000)],
        2,
        16,
        10000,
        traffic={"ipv6_share": 1, "mean_packets_per_flow": 1},
        collector_launcher=LAUNCHER,
    ) as cluster:
        cluster.sleep_until(33)
        query = [PROGRAM, "query", f"--config={cluster.config_path}", "--format=jsonl"]
        grouped = [*query, "--group-by=src_addr,dst_addr,src_port,dst_port,epoch"]
        for index in range(1 if is_control else 2):
            reader = subprocess.Popen(grouped, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
            cluster.processes[f"reader-{index}"] = reader
            assert reader.stdout.readline(), "the query printed no row"
        time.sleep(1)

        def measure_query(name, command):
            start_seconds = time.monotonic()
            try:
                subprocess.run(command, capture_output=True, check=True, timeout=TIMEOUT_SECONDS)
            except subprocess.TimeoutExpired:
                print(f"{name}: expected an answer, actual none within {TIMEOUT_SECONDS} s")
                return False
            print(f"{name}: answered in {time.monotonic() - start_seconds:.2f} s")
            return True

        assert measure_query("small aggregation", [*query, "--total"])
        assert measure_query(
            "large aggregation on collector 1",
            [*grouped, f"--url=https://{cluster.api_addresses[1]}"],
        )
        return not measure_query("large aggregation with failover", grouped)


run_main(shows_bug, __doc__)
