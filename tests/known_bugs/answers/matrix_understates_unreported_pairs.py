#!/usr/bin/python3
"""M11: the matrix counts an epoch in full although routers have not reported it, and
does not say so.

Routers a and b of the line a-b-c-d are cut off from the collectors in the last three of
four epochs.
They keep forwarding. --control cuts nothing off.
"""

import json
import math

from cluster import Cluster, run_main

DEMANDS = [("a", "b", 20000), ("a", "d", 20000), ("c", "d", 20000)]


def shows_bug(is_control):
    links = [("a", "b", 1), ("b", "c", 1), ("c", "d", 1)]
    traffic = {"long_lived_share": 0, "mean_packets_per_flow": 1}
    with Cluster(links, DEMANDS, 4, 4, 50000, traffic=traffic, has_partition_flags=True) as cluster:
        cluster.sleep_until(7)
        for router in ("router:a", "router:b"):
            cluster.set_partition(router, not is_control)
        cluster.sleep_until(20)
        start = int(cluster.start_seconds)
        result = cluster.run_command("matrix", "--from", start, "--to", start + 16, "--format=json")
    rows = {(row["source"], row["target"]): row for row in json.loads(result.stdout)}
    print(f"expected {DEMANDS}\nactual {list(rows.values())}\nstandard error: {result.stderr!r}")
    row = rows["a", "b"]
    return abs(row["flows"] / DEMANDS[0][2] - 1) > 4 / math.sqrt(row["sample_count"])


run_main(shows_bug, __doc__)
