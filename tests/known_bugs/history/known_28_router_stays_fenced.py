#!/usr/bin/env python3
"""A returned router stays fenced while each leader's term is shorter than three epochs.

--control omits the controller's restarts.
"""

import signal

from cluster import Cluster, get_router_states, list_versions, run_main, wait_until

EPOCH_SECONDS, RESTART_COUNT = 3, 6


def shows_bug(is_control):
    with Cluster(
        [("a", "b", 1), ("b", "c", 1)], [("a", "c", 200), ("c", "a", 200)], EPOCH_SECONDS, 40, 5000
    ) as cluster:
        cluster.sleep_until(1)
        cluster.set_partition("router:b", True)
        wait_until(lambda: list_versions(cluster)[-1]["fenced_routers"], 60, "fence of b", 0.5)
        cluster.set_partition("router:b", False)
        return_seconds = cluster.get_elapsed_seconds()
        for index in range(1, RESTART_COUNT + 1):
            if not is_control:
                cluster.stop_node("controller:0", signal.SIGTERM)
                cluster.start_node("controller:0")
            cluster.sleep_until(return_seconds + 1.5 * index * EPOCH_SECONDS)
        state = get_router_states(cluster)["b"]
    print(
        f"state of b, {1.5 * RESTART_COUNT:.0f} epochs after its return: expected active, "
        f"actual {state}"
    )
    return state == "fenced"


run_main(shows_bug, __doc__)
