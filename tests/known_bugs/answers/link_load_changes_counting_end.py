#!/usr/bin/python3
"""M12: a link's bytes are inexact, with incomplete_epoch_count 0, after its source has restarted.

The target counts the epoch of the restart, so the packets in transit at its start count twice, and
those at its end are omitted. --control restarts nothing.
"""

from cluster import Cluster, run_main


def shows_bug(is_control):
    events = [
        {"at": 2.0, "kind": "surge", "source": "a", "target": "b", "factor": 3, "duration": 3.0}
    ]
    if not is_control:
        events.append({"at": 5.0, "kind": "kill", "node": "router:a", "duration": 0.5})
    with Cluster(
        [("a", "b", 1)],
        [("a", "b", 3000)],
        4,
        3,
        50000,
        events=events,
        has_truth=True,
        network={"path_delay_ms": 100},
        traffic={"mean_packets_per_flow": 1},
    ) as cluster:
        flows = [flow for flows in cluster.read_truth().values() for flow in flows.values()]
        cluster.sleep_until(18)
        [link] = cluster.get_json("/v1/links", epoch=cluster.first_epoch, epoch_count=4)
    expected = {name: sum(flow[name] for flow in flows) for name in ("packets", "bytes")}
    print(f"expected {expected}, actual {link}")
    return link["incomplete_epoch_count"] == 0 and link["packets"] != expected["packets"]


run_main(shows_bug, __doc__)
