#!/usr/bin/python3
"""A revoked key keeps its open etcd connection. With --https, a TLS client that trusts ca.crt
accepts a revoked collector's certificate instead.

--control restarts etcd after the revocation. With --https, it stops the collector.
"""

import http.client
import ssl
import sys

from operations_cluster import IS_CONTROL, run_scenario, wait_until


def check_etcd_connection(cluster):
    cluster.start()
    directory = cluster.admin_directory
    context = ssl.create_default_context(cafile=directory / "etcd-ca.crt")
    context.load_cert_chain(directory / "operator/etcd.crt", directory / "operator/etcd.key")
    address = cluster.read_deployment()["etcd"][0]["client_address"]
    connection = http.client.HTTPSConnection(address, context=context, timeout=30)

    def can_write():
        try:
            connection.request("POST", "/v3/kv/put", '{"key": "YQ==", "value": "YQ=="}')
            return b"revision" in connection.getresponse().read()
        except (OSError, http.client.HTTPException):
            connection.close()
            return False

    wait_until(can_write, "a write to etcd")
    cluster.run_client("revoke", "operator")
    cluster.run_client("publish")
    if IS_CONTROL:
        cluster.stop_nodes("etcd-0")
        cluster.start_node("etcd-0")
    return can_write()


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


run_scenario(check_https_client if "--https" in sys.argv else check_etcd_connection)
