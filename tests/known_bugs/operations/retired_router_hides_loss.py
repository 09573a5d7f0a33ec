#!/usr/bin/python3
"""While a retired router still forwards packets, a bill that lacks half states byte_coverage 1.

--control leaves the stopped router in the topology.
"""

from operations_cluster import IS_CONTROL, PACKET_BYTES, run_scenario

FLOW_COUNT = 400


def check_scenario(cluster):
    cluster.start(links=["ac", "bc"])
    customers_path = cluster.write_table("customers.csv", ["customer,prefix", "acme,10.1.0.0/24"])
    cluster.run_client("billing", "register", customers_path)
    cluster.stop_nodes("router-a")
    cluster.run_init("--update", cluster.write_topology(["ac", "bc"] if IS_CONTROL else ["bc"]))
    cluster.run_client("publish")
    cluster.sleep_until_epoch(cluster.get_epoch() + 5)
    epoch = cluster.send_epoch(FLOW_COUNT)
    cluster.sleep_until_epoch(epoch + 5)
    coverage = cluster.wait_for_json("query", f"--epoch={epoch}")["summary"]["coverage"]
    [bill] = cluster.wait_for_json("billing", *cluster.get_period_options(epoch, epoch))
    billed_share = bill["outbound_bytes"] / (FLOW_COUNT * PACKET_BYTES)
    print(
        f"the bill has {billed_share:.1%} of the bytes, and byte_coverage {bill['byte_coverage']}"
    )
    print(
        "query:", {key: coverage[key] for key in ("byte_coverage", "is_complete", "min_coverage")}
    )
    print("gaps:", [(gap["router"], gap["reason"]) for gap in coverage["gaps"]])
    return (bill["byte_coverage"] or 0) > billed_share


run_scenario(check_scenario)
