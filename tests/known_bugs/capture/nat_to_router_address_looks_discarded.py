#!/usr/bin/python3
"""R10, M12: delivered UDP is shown as discarded if NAT puts it between two routers' addresses.

Router a masquerades the client, and c forwards a port of its own address to the server.
Both have an
unrelated, ignored tun interface, such as a management VPN. The control has no tun interfaces.
"""

import time

from live_harness import PORT_ROWS, run_scenario


def check_rows(harness, arguments):
    harness.create_line_network()
    harness.run_commands(
        """
        a nft add table ip t
        a nft add chain ip t nat { type nat hook postrouting priority 100 ; }
        a nft add rule ip t nat ip daddr 10.0.1.2 masquerade
        c nft add table ip t
        c nft add chain ip t nat { type nat hook prerouting priority 0 ; }
        c nft add rule ip t nat ip daddr 10.0.1.2 udp dport 1-20 dnat to 10.9.0.1"""
    )
    for router in "" if arguments.control else "ac":
        harness.run_commands(f"{router} ip tuntap add vpn0 mode tun\n{router} ip link set vpn0 up")
    harness.start_cluster([*PORT_ROWS, "vpn0,ignore,"])
    if not arguments.control:
        harness.wait_for_tunnel_endpoints(3, ["10.0.0.1", "10.0.1.2"])
    harness.resolve_neighbors()
    harness.sleep_until_next_epoch()
    first_epoch = harness.sleep_until_next_epoch()
    sent_bytes = harness.send_udp("10.0.1.2", 20, 5, 1000)
    time.sleep(0.3)
    last_epoch = harness.get_current_epoch()
    assert harness.take_delivered_counts()[1] == sent_bytes
    harness.wait_for_final_report(last_epoch)
    rows = harness.fetch_rows(first_epoch, last_epoch)
    discarded_count = sum(row["next"] == "(discarded)" for row in rows)
    link_bytes = [row["bytes"] for row in harness.fetch_loads(first_epoch, last_epoch, "--links")]
    print(
        f"expected 0 discarded rows and the link bytes {2 * [sent_bytes]};",
        f"actual {discarded_count} of {len(rows)} and {link_bytes}",
    )
    return discarded_count > 0


run_scenario(check_rows)
