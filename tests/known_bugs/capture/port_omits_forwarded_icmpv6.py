#!/usr/bin/python3
"""M1, M12: a port does not count forwarded ICMPv6 of the types 133 to 137 with the hop limit 255.

The packets have a global destination, cross all three routers and reach the server. The control
sends them with the hop limit 254.
"""

import sys
import time

from live_harness import run_scenario, select_fields

SEND_ICMPV6_SOURCE = """
import socket, sys, time
raw_socket = socket.socket(socket.AF_INET6, socket.SOCK_RAW, socket.IPPROTO_ICMPV6)
raw_socket.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_UNICAST_HOPS, int(sys.argv[1]))
for _ in range(100):
    raw_socket.sendto(bytes([135]) + bytes(959), ("fd09::1", 0))
    time.sleep(0.001)
"""
SENT_BYTES = 100 * 1000


def check_port_bills(harness, arguments):
    harness.create_line_network()
    hosts = ["client", "a", "b", "c", "server"]
    for index, (sender, receiver) in enumerate(zip(hosts, hosts[1:])):
        harness.run_commands(
            f"""
            {sender} ip address add fd00:{index}::1/64 dev to-{receiver} nodad
            {receiver} ip address add fd00:{index}::2/64 dev to-{sender} nodad
            {sender} ip route add fd09::/16 via fd00:{index}::2"""
        )
    for router in "abc":
        command = "echo 1 > /proc/sys/net/ipv6/conf/all/forwarding"
        harness.network.run_command(router, "sh", "-c", command)
    harness.start_cluster()
    harness.register_ports()
    command = [sys.executable, "-S", "-c", SEND_ICMPV6_SOURCE]
    harness.network.run_command("client", *command, 64)  # Resolves the neighbors.
    time.sleep(3)
    first_epoch = harness.sleep_until_next_epoch()
    harness.network.run_command("client", *command, 254 if arguments.control else 255)
    last_epoch = harness.get_current_epoch()
    harness.wait_for_final_report(last_epoch)
    bills = harness.fetch_bills(first_epoch, last_epoch)
    assert bills["server"]["inbound_bytes"] == SENT_BYTES
    print("expected outbound_bytes of the client's port, as the server's port counted:", SENT_BYTES)
    print("actual:", select_fields(bills["client"], "outbound_bytes", "min_coverage"))
    return bills["client"]["outbound_bytes"] != SENT_BYTES and bills["client"]["min_coverage"] == 1


run_scenario(check_port_bills)
