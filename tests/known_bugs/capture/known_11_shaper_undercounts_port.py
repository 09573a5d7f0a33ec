#!/usr/bin/python3
"""Known bug 11: a port behind a shaper is undercounted. It depends on the kernel.

The control has no shaper.
"""

import time

from live_harness import run_scenario, select_fields


def check_port_bill(harness, arguments):
    harness.create_line_network()
    if not arguments.control:
        harness.run_commands(
            "c tc qdisc add dev to-server root tbf rate 3mbit burst 3000 latency 100ms"
        )
    harness.start_cluster()
    harness.register_ports()
    harness.resolve_neighbors()
    harness.sleep_until_next_epoch()
    first_epoch = harness.sleep_until_next_epoch()
    harness.send_udp("10.9.0.1", 10, 1000, 500, 9)
    time.sleep(0.5)
    last_epoch = harness.get_current_epoch()
    delivered_bytes = harness.take_delivered_counts()[1]
    harness.wait_for_final_report(last_epoch)
    bill = harness.fetch_bills(first_epoch, last_epoch)["server"]
    print("expected inbound_bytes:", delivered_bytes)
    print("actual:", select_fields(bill, "inbound_bytes", "min_coverage", "unmeasured_epoch_count"))
    return bill["inbound_bytes"] != delivered_bytes


run_scenario(check_port_bill)
