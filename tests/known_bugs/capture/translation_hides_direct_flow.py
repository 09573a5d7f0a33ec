#!/usr/bin/python3
"""Q13, B6: an untranslated flow has no row, at coverage 1, if a translated one gets the same key.

Transit router b translates the virtual addresses 10.9.3.N to the backends 10.9.4.N. The
client pings
each virtual address and each backend, as a monitor does. The control pings only the backends.
"""

import signal
import sys
import time

from live_harness import SHARED_DEMAND_FLOWS, list_gaps, run_scenario, select_fields

HOST_COUNT = 60
SEND_PINGS_SOURCE = f"""
import socket, struct, sys, time
raw_socket = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP)
for sequence in range(3):
    for host in range(1, {HOST_COUNT} + 1):
        for subnet in map(int, sys.argv[1:]):
            header = struct.pack("!BBHHH", 8, 0, 0xF7FF - subnet - sequence, subnet, sequence)
            raw_socket.sendto(header + bytes(72), (f"10.9.{{subnet}}.{{host}}", 0))
    time.sleep(0.1)
"""


def check_rows(harness, arguments):
    harness.create_line_network()
    harness.run_commands(
        """
        b nft add table ip t
        b nft add chain ip t destination { type nat hook prerouting priority 0 ; }
        b nft add rule ip t destination ip daddr 10.9.3.0/24 dnat ip prefix to 10.9.4.0/24"""
    )
    harness.start_cluster(demand_flows=SHARED_DEMAND_FLOWS)
    # Keeps the first plan, as a load of SHARED_DEMAND_FLOWS would.
    harness.processes["controller-0"].send_signal(signal.SIGSTOP)
    harness.resolve_neighbors()
    harness.sleep_until_next_epoch()
    epoch = harness.sleep_until_next_epoch()
    subnets = [4] if arguments.control else [3, 4]
    harness.network.run_command("client", sys.executable, "-S", "-c", SEND_PINGS_SOURCE, *subnets)
    time.sleep(0.3)
    assert harness.get_current_epoch() == epoch, "the traffic took longer than one epoch"
    assert harness.take_delivered_counts()[0] == 3 * HOST_COUNT * len(subnets)
    report = harness.wait_for_merged_report(epoch)
    rows = [
        row for row in harness.fetch_rows(epoch, epoch) if row["dst_addr"].startswith("10.9.4.")
    ]
    fields = select_fields(report, "min_coverage", "measured_flow_coverage", "byte_coverage")
    print("report:", fields, list_gaps(report))
    print(f"expected rows of direct pings to the backends: {HOST_COUNT}, actual: {len(rows)}")
    return len(rows) < HOST_COUNT and report["min_coverage"] == 1


run_scenario(check_rows, epoch_seconds=4)
