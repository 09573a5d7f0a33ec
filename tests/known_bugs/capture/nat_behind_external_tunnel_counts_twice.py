#!/usr/bin/python3
"""R12, G8, M1: NAT at the egress router doubles a bill if the packets came through an
`external` tunnel.

A VXLAN tunnel from a to c, through b, is mapped to `external`, as docs/live-capture.md
allows. Router
c rewrites the source on the way to the server. The control maps the tunnel to the
routers at its ends.
"""

import time
from collections import Counter

from live_harness import PORT_ROWS, list_gaps, run_scenario, select_fields


def check_prefix_bill(harness, arguments):
    harness.create_line_network()
    near_name, far_name = ("to-c", "to-a") if arguments.control else ("tunnel", "tunnel")
    harness.run_commands(
        f"""
        a ip link add {near_name} up type vxlan id 1 remote 10.0.1.2 dstport 4789
        c ip link add {far_name} up type vxlan id 1 remote 10.0.0.1 dstport 4789
        a ip address add 10.4.0.1/24 dev {near_name}
        c ip address add 10.4.0.2/24 dev {far_name}
        a ip route replace 10.9.0.0/16 via 10.4.0.2
        c nft add table ip t
        c nft add chain ip t nat {{ type nat hook postrouting priority 100 ; }}
        c nft add rule ip t nat oifname to-server snat to 10.8.0.1"""
    )
    harness.start_cluster([*PORT_ROWS, "tunnel,external,"], backup_links=[("a", "c")])
    harness.wait_for_tunnel_endpoints(3, ["10.0.0.1", "10.0.1.2"])
    harness.register_prefixes()
    harness.resolve_neighbors()
    harness.sleep_until_next_epoch()
    first_epoch = harness.sleep_until_next_epoch()
    sent_bytes = harness.send_udp("10.9.0.1", 20, 10, 1000)
    time.sleep(0.3)
    last_epoch = harness.get_current_epoch()
    assert harness.take_delivered_counts()[1] == sent_bytes
    report = harness.wait_for_merged_report(last_epoch)
    byte_counts = Counter()
    for row in harness.fetch_rows(first_epoch, last_epoch):
        byte_counts[row["src_addr"]] += row["bytes"]
    print("bytes by source:", dict(byte_counts))
    print("report:", select_fields(report, "min_coverage", "byte_coverage"), list_gaps(report))
    bill = harness.fetch_bills(first_epoch, last_epoch)["prefix"]
    print("expected inbound_bytes:", sent_bytes)
    print("actual:", select_fields(bill, "inbound_bytes", "unproven_bytes"))
    return bill["inbound_bytes"] > sent_bytes


run_scenario(check_prefix_bill, epoch_seconds=3)
