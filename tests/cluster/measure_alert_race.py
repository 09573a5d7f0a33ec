"""Sends floods through router a, on whose port FastNetMon listens too, and times both alerts."""

import argparse
import json
import random
import socket
import statistics
import sys
import time
from pathlib import Path
from tempfile import TemporaryDirectory

from cluster_support import PROGRAM, wait_until
from two_live_routers import start_two_live_routers
from watch_process import format_rules

VICTIM_PREFIX = "10.9.0.0/24"
FASTNETMON_CONFIG = """disable_usage_report = on
enable_api = off
prometheus = off
mirror_afpacket = on
interfaces = to-client
monitor_local_ip_addresses = off
networks_list_path = {directory}/networks
notify_script_path = {directory}/notify
cli_stats_file_path = {directory}/ipv4.dat
cli_stats_ipv6_file_path = {directory}/ipv6.dat
process_incoming_traffic = on
enable_ban = on
ban_time = 1900
ban_details_records_count = 20
ban_for_pps = on
threshold_pps = {threshold}
speed_calculation_delay = 1
average_calculation_time = {average_seconds}
"""
NOTIFY_SCRIPT = '#!/bin/sh\n[ "$4" = ban ] && echo "$1 $(date +%s.%N)" >>{path}\ncat >/dev/null\n'


def send_flood(address, packets_per_second, seconds):
    """Prints the Unix time of the first packet, and the achieved rate."""
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        start_time, packet_count = time.time(), 0
        while (elapsed_seconds := time.time() - start_time) < seconds:
            if packet_count > elapsed_seconds * packets_per_second:
                time.sleep(0.001)
            for _ in range(20):
                sender.sendto(bytes(72), (address, 1 + packet_count % 65535))
                packet_count += 1
    print(json.dumps([start_time, packet_count / seconds]))


def start_fastnetmon(cluster, options):
    """Returns the file to which it appends each banned address and the time."""
    directory = cluster.directory / "fastnetmon"
    directory.mkdir()
    (directory / "networks").write_text(VICTIM_PREFIX + "\n")
    (directory / "notify").write_text(NOTIFY_SCRIPT.format(path=directory / "bans"))
    (directory / "notify").chmod(0o755)
    (directory / "bans").touch()
    (directory / "config").write_text(
        FASTNETMON_CONFIG.format(directory=directory, **vars(options))
    )
    command = ["fastnetmon", "--configuration_file=config", "--log_to_console"]
    cluster.network.start_process("a", "fastnetmon", *command, "--disable_pid_logic")
    return directory / "bans"


def start_watch(cluster, options):
    """Returns the file that gets its output."""
    rule = {"name": "a", "prefixes": [VICTIM_PREFIX], "min_packets_per_second": options.threshold}
    rules_path = cluster.directory / "rules.toml"
    rules_path.write_text(format_rules("rule", rule))
    command = [PROGRAM, "watch", cluster.config_option, f"--rules={rules_path}"]
    cluster.network.start_process("management", "watch", *command)
    return cluster.directory / "watch/log"


def run_race(cluster, options):
    cluster.network.run_ip("a", f"route add {VICTIM_PREFIX} via 10.0.0.2")
    cluster.network.run_ip("c", f"route add {VICTIM_PREFIX} via 10.2.0.2")
    bans_path, alerts_path = start_fastnetmon(cluster, options), start_watch(cluster, options)

    def read_alert_times():
        lines = alerts_path.read_text().split("\n")[:-1]
        alerts = [json.loads(line) for line in lines if line.startswith("{")]
        bans = map(str.split, bans_path.read_text().splitlines())
        return {
            "flowstitch": {
                alert["address"]: alert["since_us"] / 1e6 for alert in alerts if "address" in alert
            },
            "FastNetMon": {address: float(text) for address, text in bans},
        }

    def run_flood(address, seconds):
        command = [sys.executable, __file__, f"--send={address}", f"--rate={options.rate}"]
        return json.loads(cluster.network.run_command("client", *command, f"--seconds={seconds}"))

    def is_each_ready():
        run_flood("10.9.0.255", 2)
        return all(read_alert_times().values())

    wait_until(is_each_ready, 120)
    delays = {name: [] for name in read_alert_times()}
    for index in range(1, options.floods + 1):
        time.sleep(random.random())  # Both have timers of at most a second.
        address = f"10.9.0.{index}"
        start_time, rate = run_flood(address, options.seconds)
        for name, times in read_alert_times().items():
            delays[name].append(times.get(address, float("inf")) - start_time)
        print(f"{rate:.0f} packets/s:", *(f"{name} {delays[name][-1]:.2f} s" for name in delays))
    for name, values in delays.items():
        print(
            f"{name}: median {statistics.median(values):.2f} s,",
            f"{min(values):.2f} to {max(values):.2f} s",
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, default=30_000, help="packets per second of a flood")
    parser.add_argument("--threshold", type=int, default=5_000, help="packets per second")
    parser.add_argument("--seconds", type=float, default=3, help="duration of a flood")
    parser.add_argument("--floods", type=int, default=15)
    parser.add_argument("--average-seconds", type=int, default=1, help="FastNetMon's default is 5")
    parser.add_argument("--send", metavar="ADDRESS", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.send:
        return send_flood(options.send, options.rate, options.seconds)
    with TemporaryDirectory() as directory:
        with start_two_live_routers(Path(directory), epoch_seconds=60) as cluster:
            run_race(cluster, options)


if __name__ == "__main__":
    main()
