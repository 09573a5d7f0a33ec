#!/usr/bin/env python3
"""Paths that deliver packets while routes converge have no entry in the epoch's report.

--control lets all routers adopt each link event at the same instant.
"""

from collections import Counter

from cluster import Cluster, run_main

EPOCH_SECONDS, EPOCH_COUNT = 4, 6
LINKS = [("a", "b", 1), ("b", "d", 1), ("b", "c", 2), ("c", "d", 2), ("a", "e", 2), ("e", "d", 2)]


def shows_bug(is_control):
    events = [
        {
            "at": index * EPOCH_SECONDS + 1,
            "kind": "link_up" if index % 2 else "link_down",
            "source": "b",
            "target": "d",
        }
        for index in range(EPOCH_COUNT)
    ]
    network = {} if is_control else {"convergence_seconds": [0.1, 2]}
    unlisted_counts = Counter()
    with Cluster(
        LINKS,
        [("a", "d", 500), ("d", "a", 500)],
        EPOCH_SECONDS,
        EPOCH_COUNT,
        5000,
        events=events,
        network=network,
        has_truth=True,
    ) as cluster:
        for epoch, flows in cluster.read_truth().items():
            report = cluster.get_json("/v1/report", epoch=epoch, paths="true")
            listed = [path["routers"] for path in report["paths"]]
            unlisted_counts.update(
                "-".join(path)
                for flow in flows.values()
                for path in flow["paths"]
                if all(path) and len(set(path)) == len(path) and path not in listed
            )
    print(
        f"flows by loop-free delivered path without an estimate: expected none, actual "
        f"{dict(unlisted_counts)}"
    )
    return bool(unlisted_counts)


run_main(shows_bug, __doc__)
