#!/usr/bin/python3
"""G1, M1: a routing loop multiplies the bytes of a fragmented flow without ports (GRE, ESP, IPIP).

The client sends GRE datagrams of 2,000 bytes, which its kernel splits into two fragments. Router c
routes their destinations back to b, so they loop until their TTL of 30 expires. The control has no
loop.
"""

import signal
import sys
import time

from live_harness import SHARED_DEMAND_FLOWS, list_gaps, run_scenario, select_fields

FLOW_COUNT = 30
ROUND_COUNT = 3
FLOW_BYTES = ROUND_COUNT * 2020  # With the header of the second fragment.
SEND_GRE_SOURCE = f"""
import socket, time
raw_socket = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_GRE)
raw_socket.setsockopt(socket.IPPROTO_IP, 10, 0)  # IP_MTU_DISCOVER off.
raw_socket.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, 30)
for _ in range({ROUND_COUNT}):
    for host in range(1, {FLOW_COUNT} + 1):
        raw_socket.sendto(bytes(1980), (f"10.9.0.{{host}}", 0))
        time.sleep(0.005)
"""


def check_rows(harness, arguments):
    harness.create_line_network()
    if not arguments.control:
        harness.run_commands("c ip route add 10.9.0.0/24 via 10.0.1.1")
    harness.start_cluster(demand_flows=SHARED_DEMAND_FLOWS)
    # Keeps the first plan, as a load of SHARED_DEMAND_FLOWS would.
    harness.processes["controller-0"].send_signal(signal.SIGSTOP)
    harness.register_ports()
    harness.register_prefixes()
    harness.resolve_neighbors()
    harness.sleep_until_next_epoch()
    first_epoch = harness.sleep_until_next_epoch()
    harness.network.run_command("client", sys.executable, "-S", "-c", SEND_GRE_SOURCE)
    time.sleep(0.3)
    last_epoch = harness.get_current_epoch()
    report = harness.wait_for_merged_report(last_epoch)
    rows = [row for row in harness.fetch_rows(first_epoch, last_epoch) if row["protocol"] == 47]
    bills = harness.fetch_bills(first_epoch, last_epoch)
    assert bills["client"]["outbound_bytes"] == FLOW_COUNT * FLOW_BYTES
    print("report:", select_fields(report, "min_coverage", "byte_coverage"), list_gaps(report))
    high_rows = [row for row in rows if row["bytes"] > FLOW_BYTES]
    print(
        f"expected per row: at most {FLOW_BYTES} bytes; {len(high_rows)} of {len(rows)} have more;",
        "greatest:",
        select_fields(max(rows, key=lambda row: row["bytes"]), "router", "packets", "bytes"),
    )
    print("expected inbound_bytes of the prefix: at most", FLOW_COUNT * FLOW_BYTES)
    print("actual:", select_fields(bills["prefix"], "inbound_bytes"))
    return bool(high_rows)


run_scenario(check_rows, epoch_seconds=3)
