"""Time the simultaneous uploads of many routers, which are in a fourth site, to one shard."""

import argparse
import statistics
import subprocess
import tempfile
from pathlib import Path

from collectors import BUILD_DIRECTORY, REPLICA_COUNT, measure_command, read_cpu_seconds
from distant_sites import DistantSites, Link
from measure_distant_sites import SiteCluster

ROUTER_SITE = REPLICA_COUNT
ROUND_TRIP_COUNT = 3


def measure_bursts(cluster: SiteCluster, arguments: argparse.Namespace) -> None:
    launcher = cluster.sites.get_launcher(ROUTER_SITE)
    setting = f"net.ipv4.tcp_congestion_control={arguments.congestion_control}"
    subprocess.run([*launcher, "sysctl", "--quiet", setting], check=True)
    cluster.initialize_deployment("--collectors", ",".join(cluster.sites.hosts[:REPLICA_COUNT]))
    for index in range(REPLICA_COUNT):
        cluster.start_replica(index)
    cluster.wait_until_healthy()
    if arguments.without_third_replica:
        cluster.kill_replica(REPLICA_COUNT - 1)
    command = [*launcher, BUILD_DIRECTORY / "upload_bursts", cluster.get_config_path()]
    result = measure_command([*command, arguments.routers, arguments.bursts, arguments.interval])
    rows = result.parse_rows()
    for burst in range(arguments.bursts):
        times = [row["seconds"] for row in rows if row["burst"] == burst]
        megabytes = sum(row["bytes"] for row in rows if row["burst"] == burst) / 1e6
        limit = megabytes / arguments.link_mb_s + ROUND_TRIP_COUNT * arguments.round_trip_ms / 1e3
        deciles = statistics.quantiles(times, n=10)
        print(
            f"{megabytes:.0f} MB, limit {limit:.2f} s: "
            f"half {deciles[4]:.2f} s, 90% {deciles[8]:.2f} s, last {max(times):.2f} s"
        )
    sent_share = cluster.sites.offered_bytes[0] / sum(row["bytes"] for row in rows)
    print(f"bytes sent to replica 0: {sent_share:.2f} times the objects' size")
    print(f"CPU seconds of replica 0: {read_cpu_seconds(cluster.process_ids[0]):.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--routers", type=int, default=300)
    parser.add_argument("--bursts", type=int, default=4)
    parser.add_argument("--interval", type=int, default=8, help="seconds between two bursts")
    parser.add_argument("--round-trip-ms", type=float, default=80)
    parser.add_argument("--link-mb-s", type=float, default=150, help="rate into each site")
    parser.add_argument("--queue-mb", type=float, default=100, help="a fuller link drops packets")
    parser.add_argument("--mtu", type=int, default=60000, help="1500 suits only a few routers")
    parser.add_argument("--congestion-control", default="bbr", help="the routers' default")
    parser.add_argument("--without-third-replica", action="store_true")
    arguments = parser.parse_args()
    link = Link(arguments.mtu, arguments.link_mb_s * 1e6, arguments.queue_mb * 1e6)
    sites = DistantSites(REPLICA_COUNT + 1, arguments.round_trip_ms / 1e3, link)
    with tempfile.TemporaryDirectory() as directory:
        cluster = SiteCluster(Path(directory), arguments.routers, sites)
        try:
            measure_bursts(cluster, arguments)
        finally:
            for index in list(cluster.process_ids):
                cluster.kill_replica(index)


if __name__ == "__main__":
    main()
