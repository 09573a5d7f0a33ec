#!/usr/bin/python3
"""M1, M12: a port is billed for what a macvlan interface above its interface sends.

Router c has the port `server` on to-server. A second customer has the port `tenant` on a macvlan
interface of to-server. Only the tenant gets traffic. The control gives the tenant its own veth.
"""

import time

from live_harness import PORT_ROWS, run_scenario, select_fields


def check_port_bills(harness, arguments):
    harness.create_line_network()
    if arguments.control:
        namespace = harness.network.get_namespace("server")
        harness.run_commands(f"c ip link add tenant type veth peer name tenant netns {namespace}")
    else:
        harness.run_commands(
            """
            c ip link add tenant link to-server type macvlan mode bridge
            server ip link add tenant link to-c type macvlan mode bridge"""
        )
    harness.run_commands(
        """
        c ip address add 10.6.0.1/24 dev tenant
        server ip address add 10.6.0.2/24 dev tenant
        c ip link set tenant up
        server ip link set tenant up
        c ip route add 10.9.6.0/24 via 10.6.0.2
        server ip route add 10.1.0.2 via 10.6.0.1"""
    )
    harness.start_cluster([*PORT_ROWS, "tenant,external,tenant"])
    harness.register_ports(["server,c,server", "tenant,c,tenant"])
    harness.resolve_neighbors()
    harness.sleep_until_next_epoch()
    first_epoch = harness.sleep_until_next_epoch()
    inbound_bytes = harness.send_udp("10.9.6.1", 10, 20, 1000)
    outbound_bytes = harness.send_udp("10.1.0.2", 10, 5, 1000, host="server")
    time.sleep(0.2)
    last_epoch = harness.get_current_epoch()
    assert harness.take_delivered_counts()[1] == inbound_bytes
    harness.wait_for_final_report(last_epoch)
    bills = harness.fetch_bills(first_epoch, last_epoch)
    has_bug = False
    for name, expected in [("tenant", (inbound_bytes, outbound_bytes)), ("server", (0, 0))]:
        bill = select_fields(bills[name], "inbound_bytes", "outbound_bytes", "min_coverage")
        print(f"{name}: expected (inbound, outbound) {expected}, actual {bill}")
        has_bug |= bill["inbound_bytes"] > expected[0] or bill["outbound_bytes"] > expected[1]
    return has_bug


run_scenario(check_port_bills)
