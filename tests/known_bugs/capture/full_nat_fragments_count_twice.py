#!/usr/bin/python3
"""G1, M1, R13: with DNAT and SNAT at the ingress router, fragmented packets count under both keys.

Router a forwards a virtual address to a backend, and rewrites the source too. The client sends UDP
datagrams of 2,000 bytes in two fragments. The control sends datagrams of 1,000 bytes.
"""

import signal
import time
from collections import Counter

from live_harness import SHARED_DEMAND_FLOWS, list_gaps, run_scenario, select_fields


def check_prefix_bill(harness, arguments):
    harness.create_line_network()
    harness.run_commands(
        """
        a nft add table ip t
        a nft add chain ip t destination { type nat hook prerouting priority 0 ; }
        a nft add chain ip t source { type nat hook postrouting priority 100 ; }
        a nft add rule ip t destination ip daddr 10.9.0.1 dnat to 10.9.0.2
        a nft add rule ip t source ip daddr 10.9.0.2 snat to 10.8.0.1"""
    )
    harness.start_cluster(demand_flows=SHARED_DEMAND_FLOWS)
    # Keeps the first plan, as a load of SHARED_DEMAND_FLOWS would.
    harness.processes["controller-0"].send_signal(signal.SIGSTOP)
    harness.register_prefixes()
    harness.resolve_neighbors()
    harness.sleep_until_next_epoch()
    first_epoch = harness.sleep_until_next_epoch()
    harness.send_udp("10.9.0.1", 30, 5, 1000 if arguments.control else 2000)
    time.sleep(0.3)
    last_epoch = harness.get_current_epoch()
    delivered_bytes = harness.take_delivered_counts()[1]
    report = harness.wait_for_merged_report(last_epoch)
    byte_counts = Counter()
    for row in harness.fetch_rows(first_epoch, last_epoch):
        byte_counts[row["src_addr"], row["dst_addr"], row["router"], row["next"]] += row["bytes"]
    print("bytes by source, destination, router and next hop:", dict(byte_counts))
    print("report:", select_fields(report, "min_coverage", "byte_coverage"), list_gaps(report))
    bill = harness.fetch_bills(first_epoch, last_epoch)["prefix"]
    print("expected inbound_bytes, as sent and delivered:", delivered_bytes)
    print("actual:", select_fields(bill, "inbound_bytes", "unproven_bytes"))
    return bill["inbound_bytes"] > delivered_bytes


run_scenario(check_prefix_bill, epoch_seconds=3)
