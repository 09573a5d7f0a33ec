#!/usr/bin/python3
"""R11, M1: interface changes while the process is down give wrong port bills with coverage 1.

While router c's process is stopped:
- session: a customer's interface is created, carries traffic and is deleted, as a PPP or VPN
  session's is. Its bill has 0 bytes and states no uncounted time.
- rename: an interface is renamed from one customer's name to another's. The former customer is
  billed for the new one's traffic.
The control makes the same changes while the process runs.
"""

import signal
import time

from live_harness import PORT_ROWS, run_scenario, select_fields

BILL_FIELDS = ("inbound_bytes", "min_coverage", "unmeasured_epoch_count", "missing_epoch_count")


def check_port_bills(harness, arguments):
    network = harness.network
    harness.create_line_network()
    for host in ("session", "former"):
        network.add_host(host)
        harness.add_delivery_counter(host)
    network.connect_hosts("c", "former", "10.6.0")
    customers = ["session", "former", "next"]
    harness.start_cluster([*PORT_ROWS, *[f"to-{name},external,{name}" for name in customers]])
    harness.processes["controller-0"].send_signal(signal.SIGSTOP)  # Excludes a fence as the cause.
    harness.register_ports([f"{name},c,{name}" for name in customers])
    harness.resolve_neighbors()
    harness.sleep_until_next_epoch()
    if not arguments.control:
        harness.stop_router("c")
    network.connect_hosts("c", "session", "10.5.0")
    harness.run_commands(
        """
        c ip route add 10.9.5.0/24 via 10.5.0.2
        c ip link set to-former down
        c ip link set to-former name to-next
        c ip link set to-next up
        c ip route add 10.9.6.0/24 via 10.6.0.2"""
    )
    time.sleep(1)
    first_epoch = harness.sleep_until_next_epoch()
    session_bytes = harness.send_udp("10.9.5.1", 10, 10, 1000)
    next_bytes = harness.send_udp("10.9.6.1", 10, 20, 1000)
    assert harness.take_delivered_counts("session")[1] == session_bytes
    assert harness.take_delivered_counts("former")[1] == next_bytes
    last_epoch = harness.get_current_epoch()
    harness.run_commands("c ip link del to-session")
    if not arguments.control:
        harness.restart_router("c")
    harness.wait_for_final_report(harness.get_current_epoch() + 1)
    bills = harness.fetch_bills(first_epoch, last_epoch)
    has_bug = False
    for name, expected_bytes in zip(customers, [session_bytes, 0, next_bytes]):
        bill = select_fields(bills[name], *BILL_FIELDS)
        is_wrong = bill["inbound_bytes"] > expected_bytes or (
            bill["inbound_bytes"] < expected_bytes and bill["min_coverage"] == 1
        )
        print(f"{name}: expected {expected_bytes} bytes, actual {bill}", "WRONG" * is_wrong)
        has_bug |= is_wrong
    return has_bug


run_scenario(check_port_bills, epoch_seconds=3)
