#!/usr/bin/python3
"""A TLS client that trusts ca.crt accepts a revoked collector's certificate.

--control stops the collector.
"""

from operations_cluster import IS_CONTROL, run_scenario, wait_until


def check_https_client(cluster):
    cluster.start()
    cluster.stop_nodes("collector-2")
    cluster.run_client("revoke", "collector-2")
    cluster.run_client("publish")
    if not IS_CONTROL:
        cluster.start_node("collector-2")  # Its host still has the revoked key.
    attempts = iter(range(20, -1, -1))
    wait_until(lambda: cluster.request_api(2, "/healthz")[0] or not next(attempts), "20 attempts")
    return cluster.request_api(2, "/healthz")[0] != 0


run_scenario(check_https_client)
