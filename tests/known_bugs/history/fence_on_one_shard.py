#!/usr/bin/python3
"""A fence that only one of two shards saved moves no range, but that shard refuses the records.

One partition of 10 epochs cuts off router a and two collectors of shard 1.
--control sets --fence-after-epochs 0.
"""

from cluster import Cluster, list_gaps, list_versions, run_main

EPOCH_SECONDS, EPOCH_COUNT = 2, 17


def shows_bug(is_control):
    with Cluster(
        [("a", "b", 1), ("b", "c", 1)],
        [("a", "c", 500), ("c", "a", 500)],
        EPOCH_SECONDS,
        EPOCH_COUNT,
        5000,
        has_truth=True,
        shard_count=2,
        has_partition_flags=True,
        controller_options=["--fence-after-epochs=0"] * is_control,
    ) as cluster:
        for epoch_index, is_partitioned in ((1.5, True), (11.5, False)):
            cluster.sleep_until(epoch_index * EPOCH_SECONDS)
            for node in ("router:a", "collector:4", "collector:5"):
                cluster.set_partition(node, is_partitioned)
        truth = cluster.read_truth()
        missing_counts = [
            len(flows) - len(cluster.get_rows("/v1/flows", epoch=epoch, fields="bytes"))
            for epoch, flows in truth.items()
        ]
        print(
            "versions:",
            [
                (
                    version["cause"],
                    version["commit_us"] // (EPOCH_SECONDS * 10**6) - cluster.first_epoch,
                )
                for version in list_versions(cluster)
            ],
        )
        for index in (0, 3):
            print(
                f"gaps of epoch 8 on collector {index}:",
                list_gaps(cluster.get_json("/v1/report", index, epoch=cluster.first_epoch + 8)),
            )
    print(f"missing flows per epoch: expected 0, actual {missing_counts}")
    return any(missing_counts[:11])


run_main(shows_bug, __doc__)
