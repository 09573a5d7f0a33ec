#!/usr/bin/python3
"""M1: a customer who is attached by a tunnel is billed for the outer and the inner packets.

The client holds 10.1.0.0/16, and sends through a VXLAN tunnel from 10.1.0.2 to router a.
Both of a's
interfaces are `external`. The control sends without the tunnel.
"""

import time

from live_harness import PORT_ROWS, list_gaps, run_scenario, select_fields


def check_prefix_bill(harness, arguments):
    harness.create_line_network()
    if not arguments.control:
        harness.run_commands(
            """
            a ip link add tunnel up type vxlan id 1 remote 10.1.0.2 dstport 4789
            client ip link add tunnel up type vxlan id 1 remote 10.0.0.1 dstport 4789 nolearning
            a ip address add 10.1.1.1/24 dev tunnel
            client ip address add 10.1.1.2/24 dev tunnel
            client ip route add 10.9.0.0/16 via 10.1.1.1"""
        )
    harness.start_cluster([*PORT_ROWS, "tunnel,external,"])
    harness.register_ports()
    harness.register_prefixes(["prefix,10.1.0.0/16"])
    harness.resolve_neighbors()
    harness.sleep_until_next_epoch()
    first_epoch = harness.sleep_until_next_epoch()
    sent_bytes = harness.send_udp("10.9.0.1", 20, 10, 1000)
    time.sleep(0.3)
    last_epoch = harness.get_current_epoch()
    assert harness.take_delivered_counts()[1] == sent_bytes
    report = harness.wait_for_merged_report(last_epoch)
    bills = harness.fetch_bills(first_epoch, last_epoch)
    wire_bytes = bills["client"]["outbound_bytes"]
    print("report:", select_fields(report, "min_coverage", "byte_coverage"), list_gaps(report))
    print(f"expected outbound_bytes: {sent_bytes}, or at most the {wire_bytes} on the wire")
    print("actual:", select_fields(bills["prefix"], "outbound_bytes", "unproven_bytes"))
    return bills["prefix"]["outbound_bytes"] > wire_bytes


run_scenario(check_prefix_bill, epoch_seconds=3)
