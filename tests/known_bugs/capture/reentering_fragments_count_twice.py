#!/usr/bin/python3
"""R12, G1, M1: packets that are fragmented for a tunnel mapped to `external` count twice.

A VXLAN tunnel from a to c, through b, has the default MTU of 1,450 and is mapped to `external`, as
docs/live-capture.md allows. The client sends packets without DF: 1,500 bytes in one epoch, and
jumbo packets of 9,000 bytes in another. The control maps the tunnel to the routers at its ends.
"""

import time

from live_harness import PORT_ROWS, list_gaps, run_scenario


def check_prefix_bill(harness, arguments):
    harness.create_line_network()
    near_name, far_name = ("to-c", "to-a") if arguments.control else ("tunnel", "tunnel")
    harness.run_commands(
        f"""
        client ip link set to-a mtu 9000
        a ip link set to-client mtu 9000
        a ip link add {near_name} up type vxlan id 1 remote 10.0.1.2 dstport 4789 dev to-b
        c ip link add {far_name} up type vxlan id 1 remote 10.0.0.1 dstport 4789 dev to-b
        a ip address add 10.4.0.1/24 dev {near_name}
        c ip address add 10.4.0.2/24 dev {far_name}
        a ip route replace 10.9.0.0/16 via 10.4.0.2"""
    )
    harness.start_cluster([*PORT_ROWS, "tunnel,external,"], backup_links=[("a", "c")])
    harness.wait_for_tunnel_endpoints(3, ["10.0.0.1", "10.0.1.2"])
    harness.register_prefixes()
    harness.resolve_neighbors()
    harness.sleep_until_next_epoch()
    cases = []
    for ip_bytes in (1500, 9000):
        first_epoch = harness.sleep_until_next_epoch()
        sent_bytes = harness.send_udp("10.9.0.1", 10, 10, ip_bytes)
        time.sleep(0.3)
        delivered_bytes = harness.take_delivered_counts()[1]
        cases.append(
            (ip_bytes, first_epoch, harness.get_current_epoch(), sent_bytes, delivered_bytes)
        )
    has_bug = False
    for ip_bytes, first_epoch, last_epoch, sent_bytes, delivered_bytes in cases:
        report = harness.wait_for_merged_report(last_epoch)
        bill = harness.fetch_bills(first_epoch, last_epoch)["prefix"]
        rows = harness.fetch_rows(first_epoch, last_epoch)
        print(
            f"{ip_bytes}-byte packets: expected inbound_bytes {sent_bytes}",
            f"({delivered_bytes} with all fragment headers), actual {bill['inbound_bytes']},",
            f"of which {sum(row['bytes'] for row in rows if row['dst_port'] == 0)} have the "
            f"ports 0;",
            f"min_coverage {report['min_coverage']}, gaps {list_gaps(report)}",
        )
        has_bug |= bill["inbound_bytes"] > delivered_bytes
    return has_bug


run_scenario(check_prefix_bill, epoch_seconds=3)
