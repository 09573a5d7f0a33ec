#!/usr/bin/python3
"""C12: a feed whose router is cut off without a carrier loss saves wrong histories as complete.

    client -- a ------- c -- server        The feed polls FRR on d, which has one link, to b.
               `-- b --'                   That link has OSPF's default timers (10 s and 40 s).
                   `-- d

The link b-d starts to lose all packets. Then the link a-c goes down, and traffic takes a-b-c. The
control leaves b-d intact.
"""

import time

from live_harness import PORT_ROWS, PROGRAM, list_gaps, live_network, run_scenario

ROUTERS = ["a", "b", "c", "d"]
format_fast_config = live_network.format_ospf_config


def format_ospf_config(router):
    lines, is_default_link = [], False
    for line in format_fast_config(router).splitlines():
        if not line.startswith(" "):
            is_default_link = router == "d" or line == "interface to-d"
        if not (is_default_link and "-interval" in line):
            lines.append(line)
    return "\n".join(lines) + "\n"


def list_paths(report):
    return ["-".join(path["routers"]) for path in report["paths"]]


def check_histories(harness, arguments):
    network = harness.network
    live_network.ROUTER_IDS["d"] = "10.255.0.4"
    live_network.OSPF_LINKS.append(("b", "d", 10, 10, "point-to-point"))
    live_network.format_ospf_config = format_ospf_config
    links = [link[:2] for link in live_network.OSPF_LINKS]
    network.create_hosts(ROUTERS, links)
    for router in ROUTERS:
        network.start_frr(router, harness.directory / f"frr-{router}")
    harness.write_inputs(ROUTERS, links)
    harness.write_interface_map([*PORT_ROWS, "to-d,d,"])
    harness.start_servers()
    for router in ROUTERS:
        harness.start_live_router(router, harness.pin_directory)
    socket_option = f"--ospf-socket={harness.directory}/frr-d/ospfd.vty"
    harness.start_node("d", "feed", PROGRAM, "feed", harness.ospf_option, socket_option)
    network.wait_for_route(["a", "c"])
    live_network.poll_until(lambda: "to-b" in network.run_ip("d", "route show 10.2.0.0/24"))
    live_network.poll_until(lambda: "to-c" in network.run_ip("b", "route show 10.2.0.0/24"))
    time.sleep(15)
    if not arguments.control:
        for router, interface in [("b", "to-d"), ("d", "to-b")]:
            harness.run_commands(
                f"""
                {router} nft add table ip t
                {router} nft add chain ip t input {{ type filter hook prerouting priority 0 ; }}
                {router} nft add rule ip t input iifname {interface} drop"""
            )
    harness.run_commands("a ip link set to-c down")
    network.wait_for_route(["a", "b", "c"])
    first_epoch = harness.sleep_until_next_epoch()
    harness.send_udp("10.2.0.2", 10, 30, 100, 3 * harness.epoch_seconds - 1)
    time.sleep(35)  # Past the dead interval, so that the feed has noticed its isolation.
    has_bug = False
    for epoch in range(first_epoch, first_epoch + 3):
        report = harness.wait_for_report(lambda report: report["is_final"], f"--epoch={epoch}")
        paths = [path for path in list_paths(report) if path[0] == "a" and path[-1] == "c"]
        loads = harness.fetch_loads(epoch, epoch, "--links")
        used_links = [f"{row['source']}-{row['target']}" for row in loads if row["packets"] > 50]
        print(
            f"epoch +{epoch - first_epoch}: traffic on {sorted(used_links)}; expected the path "
            f"a-b-c",
            f"or an incomplete history; actual paths {paths},",
            f"is_history_complete {report['is_history_complete']}, gaps {list_gaps(report)}",
        )
        has_bug |= report["is_history_complete"] and "a-b-c" not in paths
    print("last line of the feed's log:", harness.read_log("feed").splitlines()[-1])
    return has_bug


run_scenario(check_histories, epoch_seconds=3)
