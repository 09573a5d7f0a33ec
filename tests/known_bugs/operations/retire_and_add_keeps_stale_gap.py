#!/usr/bin/python3
"""Checks cached summaries after one revision retires router b and adds router d.

The revision is published five epochs after `init --update`. --control only retires router b.
"""

from operations_cluster import IS_CONTROL, run_scenario


def check_scenario(cluster):
    cluster.node_options["controller"] = []
    cluster.start(links=["ac", "ab"], spare="d")
    cluster.run_client("drain", "b")
    cluster.stop_nodes("router-b")
    cluster.run_init("--update", cluster.write_topology(["ac"] if IS_CONTROL else ["ac", "ad"]))
    cluster.sleep_until_epoch(cluster.get_epoch() + 2)
    epoch = cluster.send_epoch()
    cluster.sleep_until_epoch(epoch + 3)

    def read_gaps():
        summary = cluster.wait_for_json("query", f"--epoch={epoch}")["summary"]["coverage"]
        report = cluster.wait_for_json("coverage", f"--epoch={epoch}")
        return [
            [(gap["router"], gap["reason"]) for gap in answer["gaps"]]
            for answer in (summary, report)
        ]

    print("before publish:", read_gaps())
    cluster.run_client("publish")
    cluster.sleep_until_epoch(cluster.get_epoch() + 2)
    gaps = read_gaps()
    print("expected no gap of retired router b; actual summary and report:", gaps)
    return any(router == "b" for answer in gaps for router, _ in answer)


run_scenario(check_scenario)
