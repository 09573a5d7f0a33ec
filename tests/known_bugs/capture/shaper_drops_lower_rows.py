#!/usr/bin/python3
"""R10: a flow loses packets if the egress router's shaper drops only some of them.

The control has no shaper.
"""

import signal
import time

from live_harness import SHARED_DEMAND_FLOWS, list_gaps, run_scenario


def check_rows(harness, arguments):
    harness.create_line_network()
    harness.start_cluster(demand_flows=SHARED_DEMAND_FLOWS)
    # Keeps the first plan, as a load of SHARED_DEMAND_FLOWS would.
    harness.processes["controller-0"].send_signal(signal.SIGSTOP)
    harness.resolve_neighbors()
    if not arguments.control:
        harness.run_commands(
            "c tc qdisc add dev to-server root tbf rate 1mbit burst 3000 limit 6000"
        )
    harness.sleep_until_next_epoch()
    first_epoch = harness.sleep_until_next_epoch()
    sent_bytes = harness.send_udp("10.9.0.1", 120, 16, 500, seconds=1)
    time.sleep(0.5)
    last_epoch = harness.get_current_epoch()
    report = harness.wait_for_merged_report(first_epoch)
    harness.wait_for_final_report(last_epoch)
    rows = harness.fetch_rows(first_epoch, last_epoch)
    row_bytes = sum(row["bytes"] for row in rows)
    print(
        f"bytes: expected {sent_bytes}, actual {row_bytes};",
        f"unproven_bytes {sum(row['unproven_bytes'] for row in rows)},",
        f"min_coverage {report['min_coverage']:.3f}, gaps {list_gaps(report)}",
    )
    return row_bytes != sent_bytes


run_scenario(check_rows, epoch_seconds=3)
