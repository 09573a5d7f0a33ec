#!/usr/bin/env python3
"""A fenced router's batches revise final epochs through a replica that lacks the fence.

Router b and collector 2 are partitioned until b is fenced, and return together. --control lets
the collector return three epochs before the router.
"""

from cluster import Cluster, get_router_states, list_gaps, run_main, wait_until

EPOCH_SECONDS = 2


def shows_bug(is_control):
    with Cluster(
        [("a", "b", 1), ("b", "c", 1)],
        [("a", "c", 500), ("c", "a", 500)],
        EPOCH_SECONDS,
        40,
        5000,
        has_partition_flags=True,
    ) as cluster:
        cluster.sleep_until(EPOCH_SECONDS)
        cluster.set_partition("router:b", True)
        cluster.set_partition("collector:2", True)
        wait_until(lambda: get_router_states(cluster).get("b") == "fenced", 40, "fence of b", 0.5)
        index = int(cluster.get_elapsed_seconds() // EPOCH_SECONDS) + 1
        period = {"epoch": cluster.first_epoch + index, "epoch_count": 5}
        cluster.sleep_until((index + 6) * EPOCH_SECONDS)
        coverage = cluster.get_json("/v1/coverage", **period)
        revisions = cluster.get_json("/v1/epochs", **period)["epochs"]
        cluster.set_partition("collector:2", False)
        cluster.sleep_until((index + 6 + 3 * is_control) * EPOCH_SECONDS)
        cluster.set_partition("router:b", False)
        cluster.sleep_until(cluster.get_elapsed_seconds() + 3 * EPOCH_SECONDS)
        record_count = sum(
            row["router"] == "b" for row in cluster.get_rows("/v1/records", **period)
        )
        revised_count = sum(
            before["revision"] != after["revision"]
            for before, after in zip(revisions, cluster.get_json("/v1/epochs", **period)["epochs"])
        )
    print(f"before the return: is_final {coverage['is_final']}, gaps {list_gaps(coverage)}")
    print(f"records of b in 5 fenced epochs: expected 0, actual {record_count}")
    print(f"final epochs with a new revision: expected 0, actual {revised_count}")
    return record_count > 0


run_main(shows_bug, __doc__)
