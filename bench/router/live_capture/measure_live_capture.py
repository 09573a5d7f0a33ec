"""Overflow a live router's table with IPv6 flows, and print its peak memory and CPU time."""

import argparse
import signal
import socket
import struct
import tempfile
import time
from contextlib import ExitStack, chdir

from collectors import read_cpu_seconds
from live_router import (
    INPUT_MAC_ADDRESS,
    PACKET_BYTES,
    RECORD_BUDGET,
    Cluster,
    create_network,
    fetch_report,
    fetch_total,
    read_peak_mib,
    sleep_until,
    start_cluster,
    wait_until,
)

PACKETS_PER_FLOW = 2
PACKETS_PER_BURST = 100
TARGET_MIB = 32
# Ethernet, IPv6 and UDP headers, and the payload.
FRAME = struct.Struct("!6s6xH IHBB 8sQ 8sQ HHH2x 16x")


def build_frame(flow_index: int) -> bytes:
    # An odd multiplier gives distinct addresses, which compress as badly as random ones.
    source_id = flow_index * 0x9E3779B97F4A7C15 % 2**64
    destination_id = (source_id ^ source_id >> 29) * 0xD6E8FEB86659FD93 % 2**64
    payload_bytes = PACKET_BYTES - 40
    return FRAME.pack(
        *(bytes.fromhex(INPUT_MAC_ADDRESS.replace(":", "")), 0x86DD),
        *(6 << 28, payload_bytes, socket.IPPROTO_UDP, 64),
        *(bytes.fromhex("20010db80001"), source_id, bytes.fromhex("20010db80002"), destination_id),
        *(source_id >> 48, 443, payload_bytes),
    )


def send_frames(frames: list[bytes], start_time: float, duration_seconds: float) -> None:
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as sender:
        sender.bind(("source", 0))
        for offset in range(0, len(frames), PACKETS_PER_BURST):
            sleep_until(start_time + duration_seconds * offset / len(frames))
            for frame in frames[offset : offset + PACKETS_PER_BURST]:
                sender.send(frame)


def check_epoch(epoch: int, epoch_seconds: int, flow_count: int) -> None:
    """Require a full table of exact records, and every other byte reported as refused."""
    wait_until(lambda: bool(fetch_report(epoch).get("record_count")), f"records of epoch {epoch}")
    report = fetch_report(epoch)
    total = fetch_total(epoch)
    total["refused_bytes"] = sum(gap.get("refused_byte_count", 0) for gap in report["gaps"])
    flow_bytes = PACKETS_PER_FLOW * PACKET_BYTES
    expected = {
        "flows": RECORD_BUDGET,
        "packets": RECORD_BUDGET * PACKETS_PER_FLOW,
        "bytes": RECORD_BUDGET * flow_bytes,
        "refused_bytes": (flow_count - RECORD_BUDGET) * flow_bytes,
    }
    actual = {name: total[name] for name in expected}
    if actual != expected:
        raise SystemExit(f"epoch {epoch} has {actual}, expected {expected}; gaps: {report['gaps']}")
    print(f"epoch {epoch}:", ", ".join(f"{name} {value:,}" for name, value in actual.items()))


def measure_router(cluster: Cluster, epoch_seconds: int, epoch_count: int, flow_count: int) -> None:
    process_id = cluster.router.pid
    start_time, start_cpu_seconds = time.time(), read_cpu_seconds(process_id)
    frames = [build_frame(index) for index in range(flow_count)] * PACKETS_PER_FLOW
    first_epoch = int((time.time() + 1) // epoch_seconds) + 1
    epochs = range(first_epoch, first_epoch + epoch_count)
    sleep_until(first_epoch * epoch_seconds)
    idle_cpu_seconds = read_cpu_seconds(process_id)
    idle_share = (idle_cpu_seconds - start_cpu_seconds) / (time.time() - start_time)

    for epoch in epochs:
        send_frames(frames, (epoch + 0.05) * epoch_seconds, 0.8 * epoch_seconds)
        if time.time() >= (epoch + 1) * epoch_seconds:
            raise SystemExit("sending took longer than the epoch; raise --epoch-seconds")
    sleep_until(epochs.stop * epoch_seconds + 1)  # Includes the export of the last epoch.
    cpu_seconds = read_cpu_seconds(process_id) - idle_cpu_seconds

    cluster.signal_collectors(signal.SIGCONT)
    for epoch in epochs:
        check_epoch(epoch, epoch_seconds, flow_count)
    packet_count = len(frames) * epoch_count
    print(f"peak resident memory: {read_peak_mib(process_id):.1f} MiB (target {TARGET_MIB})")
    print(f"CPU time: {cpu_seconds / packet_count * 1e9:.0f} ns per packet of {packet_count:,}")
    print(f"CPU time without traffic: {idle_share:.1%} of a core")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--epochs", type=int, default=4)
    parser.add_argument("--epoch-seconds", type=int, default=10)
    parser.add_argument("--flows", type=int, default=250_000, help="flows per epoch")
    parser.add_argument("--pause-collectors", action="store_true", help="until the traffic ends")
    options = parser.parse_args()
    if options.flows < RECORD_BUDGET or min(options.epochs, options.epoch_seconds) < 1:
        parser.error(f"--flows must be at least {RECORD_BUDGET}, and the other values positive")
    create_network()
    with tempfile.TemporaryDirectory() as directory, chdir(directory), ExitStack() as cleanup:
        cluster = start_cluster(cleanup, options.epoch_seconds)
        if options.pause_collectors:
            cluster.signal_collectors(signal.SIGSTOP)
        measure_router(cluster, options.epoch_seconds, options.epochs, options.flows)


if __name__ == "__main__":
    main()
