"""Three of FRR's bgpd in network namespaces. AS 64500 dumps what AS 64501 and 64502 announce."""

import ipaddress
import json
import shutil
import tempfile
from contextlib import ExitStack
from pathlib import Path

from live_network import FRR_DIRECTORY, LiveNetwork, poll_until

LOCAL_AS = 64500
PEER_NUMBERS = (1, 2)


def format_bgp_config(number, neighbors, networks, policy):
    """`neighbors` are addresses, and `policy` are the settings for the announced routes."""
    lines = ["route-map out permit 1", *policy, " set ipv6 next-hop global 2001:db8::1"]
    lines += [f"router bgp {LOCAL_AS + number}", f" bgp router-id 10.255.0.{number + 1}"]
    lines += [" no bgp ebgp-requires-policy", " no bgp network import-check"]
    lines += [" bgp bestpath compare-routerid"]
    for neighbor in neighbors:
        lines += [
            f" neighbor {neighbor} remote-as external",
            f" neighbor {neighbor} timers connect 1",
        ]
        lines += [f" neighbor {neighbor} passive"] * (number == 0)
    for version in (4, 6):
        lines.append(f" address-family ipv{version} unicast")
        lines += [f"  network {network}" for network in networks if network.version == version]
        for neighbor in neighbors:
            lines += [f"  neighbor {neighbor} activate", f"  neighbor {neighbor} route-map out out"]
        lines.append(" exit-address-family")
    return "\n".join(lines) + "\n"


def list_networks(addresses, ipv4_length, ipv6_length):
    lengths = {4: ipv4_length, 6: ipv6_length}
    # FRR ignores multicast and reserved prefixes.
    return {
        ipaddress.ip_network((address, lengths[address.version]), strict=False)
        for address in map(ipaddress.ip_address, addresses)
        if address.is_global and not address.is_multicast
    }


def describe_best_path(prefix, paths):
    (path,) = (path for path in paths if path.get("bestpath", {}).get("overall"))
    text = "" if path["aspath"]["string"] == "Local" else path["aspath"]["string"]
    numbers = list(map(int, text.split())) or [LOCAL_AS]
    texts = [path[key]["string"] for key in ("community", "largeCommunity") if key in path]
    return numbers[-1], numbers[0], prefix, text, " ".join(texts)


def dump_frr_table(directory, addresses):
    """Returns the path of the dump, and route_model's values of FRR's best path by network."""
    addresses = sorted(set(addresses))
    shared = list_networks(addresses[::7], 20, 40)
    announced = [
        list_networks(addresses[1::40], 28, 64),
        list_networks(addresses[2::9], 12, 24) | shared,
        list_networks(addresses[3::9], 24, 48) | shared,
    ]
    policies = [
        [" set metric 1"],
        [" set as-path prepend 4200000001 7", " set community 64501:10 64501:20"],
        [" set as-path prepend 9", " set large-community 64502:1:2"],
    ]
    with ExitStack() as stack:
        network = LiveNetwork(stack, directory)
        # The frr user cannot reach pytest's directories.
        frr_directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        frr_directory.chmod(0o777)
        for number in (0, *PEER_NUMBERS):
            network.add_host(f"as{number}")
        for number in PEER_NUMBERS:
            network.connect_hosts("as0", f"as{number}", f"10.0.{number}")
        for number in (0, *PEER_NUMBERS):
            neighbors = [f"10.0.{number}.1"] if number else [f"10.0.{n}.2" for n in PEER_NUMBERS]
            (home := frr_directory / str(number)).mkdir()
            home.chmod(0o777)
            config = format_bgp_config(number, neighbors, announced[number], policies[number])
            (home / "bgpd.conf").write_text(config)
            options = [f"--config_file={home}/bgpd.conf", f"--pid_file={home}/bgpd.pid"]
            options += [f"--vty_socket={home}", "--vty_port=0", "--no_zebra"]
            network.start_process(f"as{number}", f"bgpd-{number}", FRR_DIRECTORY / "bgpd", *options)

        def run_vtysh(*commands):
            options = [f"--vty_socket={frr_directory}/0", "--daemon=bgpd"]
            return network.run_command(
                "as0", "vtysh", *options, *[f"-c{item}" for item in commands]
            )

        def read_routes():
            routes = {}
            for version in (4, 6):
                routes |= json.loads(run_vtysh(f"show bgp ipv{version} json detail"))["routes"]
            routes = {key: [path for path in routes[key] if "aspath" in path] for key in routes}
            is_complete = sum(map(len, routes.values())) == sum(map(len, announced))
            has_best = all(any("bestpath" in path for path in paths) for paths in routes.values())
            return is_complete and has_best and routes

        poll_until((frr_directory / "0/bgpd.vty").exists)
        routes = poll_until(read_routes)
        dump_path = frr_directory / "rib"
        run_vtysh("configure", f"dump bgp routes-mrt {dump_path}")
        poll_until(lambda: dump_path.exists() and dump_path.stat().st_size > 0)
        run_vtysh("show bgp summary")  # bgpd answers once it has finished the dump.
        values = {ipaddress.ip_network(key): describe_best_path(key, routes[key]) for key in routes}
        return shutil.copy(dump_path, directory), values
