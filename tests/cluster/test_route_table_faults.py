"""A change of the route tables that its client has given up never replaces a confirmed one."""

import http.client
import os
import signal
import ssl
from contextlib import ExitStack

import pytest
from cluster_support import wait_until
from mrt_dumps import encode_dump, make_route, parse_prefix
from test_route_tables import RouteCluster

TABLE_TIME = 1_700_000_000


def count_sockets_in_close_wait(port):
    with open("/proc/net/tcp") as table:
        rows = [line.split() for line in table]
    return sum(row[1].endswith(f":{port:04X}") and row[3] == "08" for row in rows)


@pytest.mark.parametrize("paused_index", [1, 4], ids=["same shard", "other shard"])
def test_paused_collector_discards_an_abandoned_removal(paused_index, tmp_path):
    def import_table(origin):
        table = {parse_prefix("0.0.0.0/0"): make_route(origin)}
        (tmp_path / "rib").write_bytes(encode_dump(TABLE_TIME, table))
        cluster.run_client("routes", "import", tmp_path / "rib", index=0)

    with ExitStack() as stack:
        cluster = RouteCluster(tmp_path, stack)
        import_table(1)
        directory = cluster.config_path.parent
        token = (directory / "operator/api.token").read_text().strip()
        headers = {"Authorization": f"Bearer {token}"}
        connection = http.client.HTTPSConnection(
            cluster.get_url(paused_index).removeprefix("https://"),
            context=ssl.create_default_context(cafile=directory / "ca.crt"),
        )
        connection.request("GET", "/v1/route-tables", headers=headers)
        connection.getresponse().read()

        process_id = cluster.process_ids[paused_index]
        os.kill(process_id, signal.SIGSTOP)
        try:
            os.waitid(os.P_PID, process_id, os.WSTOPPED | os.WNOWAIT)
            target = f"/v1/route-tables/remove?time={TABLE_TIME}"
            connection.request("POST", target, headers=headers)
            connection.close()
            import_table(2)
            tables = cluster.list_tables()
        finally:
            os.kill(process_id, signal.SIGCONT)

        # SIGTERM lets the running requests finish.
        wait_until(lambda: count_sockets_in_close_wait(connection.port) == 0)
        cluster.replicas[paused_index].close()
        assert cluster.list_tables() == tables != []
