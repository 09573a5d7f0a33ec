#!/usr/bin/env python3
"""A router that restarts with a full table is `unreachable` for the rest of the epoch.

A surge fills the table. The next process has no budget left, so its retained share is 0, and the
controller refuses each report that states this. --control omits the restart.
"""

import signal
import time

from cluster import Cluster, get_router_states, run_main, wait_until

EPOCH_SECONDS = 16


def shows_bug(is_control):
    events = [
        {"at": 1, "kind": "surge", "source": "a", "target": "*", "factor": 100, "duration": 12}
    ]
    with Cluster(
        [("a", "b", 1)], [("a", "a", 40), ("a", "b", 20)], EPOCH_SECONDS, 2, 100, events=events
    ) as cluster:
        cluster.sleep_until(2)
        wait_until(
            lambda: cluster.get_json("/v1/status")["controller"]["routers"][0]["retained_share"]
            < 1,
            3,
            "overflow of router a",
        )
        if not is_control:
            cluster.stop_node("router:a", signal.SIGTERM)
            cluster.start_node("router:a")
        cluster.sleep_until(9)
        states = []
        for _ in range(5):
            states.append(get_router_states(cluster)["a"])
            time.sleep(1)
        lines = [
            line
            for line in cluster.get_log_path("controller:0").read_text().splitlines()
            if "retained_share" in line
        ]
    print(f"{len(lines)} refusals in the controller's log: {lines[:1]}")
    print(f"state of the running router a: expected active, actual {states}")
    return set(states) == {"unreachable"}


run_main(shows_bug, __doc__)
