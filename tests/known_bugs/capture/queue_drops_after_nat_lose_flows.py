#!/usr/bin/python3
"""R10: packets that a full output queue refuses after NAT count as forwarded, and their
flows are lost.

Router a rewrites the source, and its queue toward b accepts 3 of 60 packets. The control
has no NAT.
"""

import signal
import time

from live_harness import SHARED_DEMAND_FLOWS, list_gaps, run_scenario

FLOW_COUNT = 60


def check_rows(harness, arguments):
    harness.create_line_network()
    if not arguments.control:
        harness.run_commands(
            """
            a nft add table ip t
            a nft add chain ip t nat { type nat hook postrouting priority 100 ; }
            a nft add rule ip t nat ip daddr 10.9.0.0/16 snat to 10.8.0.1"""
        )
    harness.start_cluster(demand_flows=SHARED_DEMAND_FLOWS)
    # Keeps the first plan, as a load of SHARED_DEMAND_FLOWS would.
    harness.processes["controller-0"].send_signal(signal.SIGSTOP)
    harness.resolve_neighbors()
    harness.run_commands("a tc qdisc add dev to-b root tbf rate 80kbit burst 3000 limit 1100")
    harness.sleep_until_next_epoch()
    first_epoch = harness.sleep_until_next_epoch()
    harness.send_udp("10.9.0.1", FLOW_COUNT, 1, 1000)
    time.sleep(0.5)
    last_epoch = harness.get_current_epoch()
    dropped_count = FLOW_COUNT - harness.take_delivered_counts()[0]
    report = harness.wait_for_merged_report(first_epoch)
    harness.wait_for_final_report(last_epoch)
    rows = harness.fetch_rows(first_epoch, last_epoch)
    discarded_count = sum(row["next"] == "(discarded)" for row in rows)
    print(
        f"expected {FLOW_COUNT} rows, {dropped_count} of them discarded;",
        f"actual {len(rows)} and {discarded_count};",
        f"min_coverage {report['min_coverage']:.3f}, gaps {list_gaps(report)}",
    )
    return (len(rows), discarded_count) != (FLOW_COUNT, dropped_count)


run_scenario(check_rows, epoch_seconds=3)
