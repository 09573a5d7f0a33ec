#!/usr/bin/python3
"""R9, R10, Q14: GRE or ESP fragments from outside give a false link_loss gap and low counters.

The client sends GRE datagrams in two fragments, and the server receives all of them. In the second
case each last fragment comes first. The control sends the same fragments as UDP.
"""

import signal
import sys
import time

from live_harness import SHARED_DEMAND_FLOWS, list_gaps, run_scenario

SEND_FRAGMENTS_SOURCE = """
import socket, struct, sys, time
protocol, step = map(int, sys.argv[1:])
raw_socket = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
datagram = struct.pack("!4H", 0, 2048, 2480, 0) + bytes(2472)
for identification in range(1, 91):
    address = f"10.9.0.{1 + identification % 30}"
    addresses = socket.inet_aton("10.1.0.2") + socket.inet_aton(address)
    for flags_and_offset, payload in [(0x2000, datagram[:1480]), (185, datagram[1480:])][::step]:
        fields = (0x45, 0, 20 + len(payload), identification, flags_and_offset, 64, protocol, 0)
        raw_socket.sendto(struct.pack("!BBHHHBBH", *fields) + addresses + payload, (address, 0))
    time.sleep(0.001)
"""


def check_reports(harness, arguments):
    harness.create_line_network()
    harness.start_cluster(demand_flows=SHARED_DEMAND_FLOWS)
    # Keeps the first plan, as a load of SHARED_DEMAND_FLOWS would.
    harness.processes["controller-0"].send_signal(signal.SIGSTOP)
    harness.resolve_neighbors()
    harness.sleep_until_next_epoch()
    cases = []
    for name, step in [("in order", 1), ("reversed", -1)]:
        first_epoch = harness.sleep_until_next_epoch()
        command = [sys.executable, "-S", "-c", SEND_FRAGMENTS_SOURCE]
        harness.network.run_command("client", *command, 17 if arguments.control else 47, step)
        time.sleep(0.3)
        cases.append(
            (name, first_epoch, harness.get_current_epoch(), harness.take_delivered_counts())
        )
    has_bug = False
    for name, first_epoch, last_epoch, expected in cases:
        assert expected == (180, 90 * 2520)
        report = harness.wait_for_merged_report(first_epoch)
        harness.wait_for_final_report(last_epoch)
        rows = harness.fetch_rows(first_epoch, last_epoch)
        actual = tuple(sum(row[field] for row in rows) for field in ("packets", "bytes"))
        print(
            f"{name}: expected (packets, bytes) {expected}, min_coverage 1 and no link_loss;",
            f"actual {actual}, {report['min_coverage']:.3f}, {list_gaps(report)}",
        )
        has_bug |= actual != expected or any(gap[1] == "link_loss" for gap in list_gaps(report))
    return has_bug


run_scenario(check_reports, epoch_seconds=3)
