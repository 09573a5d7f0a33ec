#!/usr/bin/env python3
"""Flows in transit at a hash key rotation are recorded nowhere, although every bound is 1.

The deployment has the default bounds (25 ms clock error, 150 ms path delay), exact clocks, and no
fault. --control omits `rotate-key`.
"""

from cluster import Cluster, HarnessError, get_flow_key, run_main

EPOCH_SECONDS, EPOCH_COUNT = 3, 9


def shows_bug(is_control):
    with Cluster(
        [("a", "b", 1), ("b", "c", 1)],
        [("a", "c", 2500), ("c", "a", 2500)],
        EPOCH_SECONDS,
        EPOCH_COUNT,
        5000,
        network={"path_delay_ms": 150},
        traffic={"mean_packets_per_flow": 3},
        has_truth=True,
    ) as cluster:
        cluster.sleep_until(1.3 * EPOCH_SECONDS)
        if not is_control:
            cluster.run_command("rotate-key")
        truth = cluster.read_truth()
        period = {"epoch": cluster.first_epoch, "epoch_count": EPOCH_COUNT}
        coverage = cluster.get_json("/v1/coverage", **period)
        recorded_keys = set(map(get_flow_key, cluster.get_rows("/v1/records", **period)))
        versions = cluster.get_json("/v1/versions", **period)["versions"]
    rotations = [version["next_hash_key"] for version in versions if version["next_hash_key"]]
    if not is_control and not rotations:
        raise HarnessError("no version schedules the key")
    missing_flows = [
        flow
        for epoch in sorted(truth)[1:-1]
        for key, flow in truth[epoch].items()
        if key not in recorded_keys
    ]
    print(f"scheduled rotations: {rotations[:1]}")
    print(
        f"period: min_coverage {coverage['min_coverage']}, measured_flow_coverage "
        f"{coverage['measured_flow_coverage']}, gaps {coverage['gaps']}"
    )
    print(f"flows without a record in any epoch: expected 0, actual {len(missing_flows)}")
    for flow in missing_flows[:3]:
        print(f"  {flow}")
    return bool(missing_flows) and coverage["min_coverage"] == 1


run_main(shows_bug, __doc__)
