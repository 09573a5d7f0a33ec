"""Changes the links of three FRR routers under traffic, and prints one JSON line per epoch."""

import argparse
import itertools
import json
import random
import time
from pathlib import Path
from tempfile import TemporaryDirectory

from live_cluster import TRAFFIC_COMMAND, start_live_cluster
from live_network import CLIENT_ADDRESS, SERVER_ADDRESS

EPOCH_SECONDS = 60
EVENTS_PER_EPOCH = 5
FLOW_COUNT = 200
FLOWS_PER_CUSTOMER = 20
PACKETS_PER_FLOW = 600
PACKET_BYTES = 200


def sleep_until(unix_time):
    time.sleep(max(0, unix_time - time.time()))


def run_epoch(network, epoch, link_states):
    start_time = epoch * EPOCH_SECONDS
    sleep_until(start_time + 0.5)
    arguments = [FLOW_COUNT, PACKETS_PER_FLOW, PACKET_BYTES, 64, EPOCH_SECONDS - 2]
    sender = network.start_process(
        "client", "client", *TRAFFIC_COMMAND, "burst", SERVER_ADDRESS, *arguments
    )
    for offset in sorted(random.uniform(1, EPOCH_SECONDS - 1) for _ in range(EVENTS_PER_EPOCH)):
        sleep_until(start_time + offset)
        network.run_ip("a", f"link set to-c {next(link_states)}")
    assert sender.wait() == 0


def is_settled(report):
    """A gap of a router, such as a capture drop, can leave byte_coverage null for good."""
    has_figures = report["byte_coverage"] is not None or report["min_coverage"] == 0
    return report["is_final"] and has_figures


def measure_epoch(cluster, epoch):
    report = cluster.wait_for_report(is_settled, f"--epoch={epoch}")
    flows = [row for row in cluster.query_rows([report]) if row["src_addr"] == CLIENT_ADDRESS]
    customer_bytes = [0] * (FLOW_COUNT // FLOWS_PER_CUSTOMER)
    for flow in flows:
        customer_bytes[flow["dst_port"] % len(customer_bytes)] += flow["bytes"]
    flow_bytes = PACKETS_PER_FLOW * PACKET_BYTES
    return {
        "min_coverage": report["min_coverage"],
        "byte_coverage": report["byte_coverage"],
        "true_byte_coverage": sum(customer_bytes) / (FLOW_COUNT * flow_bytes),
        "missing_flow_count": FLOW_COUNT - len(flows),
        "overcounted_flow_count": sum(flow["bytes"] > flow_bytes for flow in flows),
        "worst_customer_loss": 1 - min(customer_bytes) / (FLOWS_PER_CUSTOMER * flow_bytes),
        "gaps": sorted({gap["reason"] for gap in report["gaps"]}),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--epochs", type=int, default=4)
    parser.add_argument("--stop-feed", action="store_true")
    options = parser.parse_args()
    with (
        TemporaryDirectory() as directory,
        start_live_cluster(Path(directory), ["a", "b", "c"], EPOCH_SECONDS) as cluster,
    ):
        cluster.network.wait_for_route(["a", "c"])
        cluster.wait_for_recording(["a", "b", "c"])
        time.sleep(20)  # OSPF elects the designated router of b-c.
        if options.stop_feed:
            cluster.processes["feed"].terminate()
        first_epoch = cluster.get_current_epoch() + 1
        epochs = range(first_epoch, first_epoch + options.epochs)
        link_states = itertools.cycle(["down", "up"])
        for epoch in epochs:
            run_epoch(cluster.network, epoch, link_states)
        for epoch in epochs:
            print(json.dumps(measure_epoch(cluster, epoch)), flush=True)


if __name__ == "__main__":
    main()
