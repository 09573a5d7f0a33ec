#!/usr/bin/python3
"""Behind a bridge with br_netfilter, fragments from outside are missing from the bills.

Router a's customer port is a bridge, and a has a firewall rule that tracks connections. The client
sends datagrams of three fragments.
The control sets bridge-nf-call-iptables, whose default is 1, to 0.
"""

from live_harness import SHARED_DEMAND_FLOWS, list_gaps, run_scenario, select_fields


def check_bills(harness, arguments):
    harness.create_line_network()
    if arguments.control:
        harness.run_commands("a sysctl -qw net.bridge.bridge-nf-call-iptables=0")
    harness.run_commands(
        """
        a ip link add customers type bridge
        a ip address flush dev to-client
        a ip link set to-client master customers
        a ip address add 10.1.0.1/24 dev customers
        a ip link set customers up
        a nft add table ip firewall
        a nft add chain ip firewall forward { type filter hook forward priority 0 ; }
        a nft add rule ip firewall forward ct state invalid drop"""
    )
    rows = ["customers,external,client", "to-client,ignore,", "to-server,external,server"]
    harness.start_cluster(rows, demand_flows=SHARED_DEMAND_FLOWS)
    harness.register_ports()
    harness.register_prefixes()
    harness.resolve_neighbors()
    harness.sleep_until_next_epoch()
    first_epoch = harness.sleep_until_next_epoch()
    harness.send_udp("10.9.0.1", 20, 10, 3000)
    last_epoch = harness.sleep_until_next_epoch()
    report = harness.wait_for_final_report(last_epoch)
    delivered_bytes = harness.take_delivered_counts()[1]
    bills = harness.fetch_bills(first_epoch, last_epoch)
    print(f"delivered {delivered_bytes} bytes; gaps {list_gaps(report)}")
    fields = ["inbound_bytes", "outbound_bytes", "unproven_bytes", "min_coverage", "byte_coverage"]
    for name in ("prefix", "client"):
        print(name, select_fields(bills[name], *fields))
    return bills["prefix"]["inbound_bytes"] < 0.98 * delivered_bytes


run_scenario(check_bills)
