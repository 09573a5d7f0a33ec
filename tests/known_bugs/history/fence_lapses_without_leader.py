#!/usr/bin/env python3
"""A fence lapses while no controller leads, although the router's ranges stay with its neighbors.

Router b is partitioned until it is fenced. The controller is then killed, and b returns.
--control keeps the controller running.
"""

from cluster import Cluster, group_records, list_gaps, run_main, wait_until

EPOCH_SECONDS = 2


def shows_bug(is_control):
    with Cluster(
        [("a", "b", 1), ("b", "c", 1)], [("a", "c", 500), ("c", "a", 500)], EPOCH_SECONDS, 40, 5000
    ) as cluster:

        def have_ranges_moved():
            versions = cluster.get_json("/v1/status")["controller"]["versions"]
            return versions and versions[0]["fenced_routers"] == ["b"]

        cluster.sleep_until(EPOCH_SECONDS)
        cluster.set_partition("router:b", True)
        wait_until(have_ranges_moved, 40, "fence of router b", 0.5)
        first_index = int(cluster.get_elapsed_seconds() // EPOCH_SECONDS) + 1
        if not is_control:
            cluster.stop_node("controller:0")
        cluster.sleep_until((first_index + 6) * EPOCH_SECONDS)
        cluster.set_partition("router:b", False)
        cluster.sleep_until((first_index + 9) * EPOCH_SECONDS)
        total_count = 0
        for index in range(first_index, first_index + 6):
            epoch = cluster.first_epoch + index
            groups = group_records(cluster.get_rows("/v1/records", epoch=epoch))
            count = sum(
                len(rows) > 1 and any(row["router"] == "b" for row in rows)
                for rows in groups.values()
            )
            total_count += count
            print(
                f"epoch {index}: {count} of {len(groups)} flows saved by b and a neighbor, gaps "
                f"{list_gaps(cluster.get_json('/v1/report', epoch=epoch))}"
            )
    print(f"flows with double coverage: expected 0, actual {total_count}")
    return total_count > 0


run_main(shows_bug, __doc__)
