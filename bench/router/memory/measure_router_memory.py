"""Print the peak memory of a live router whose table overflows across every epoch's end.

The flows are IPv6 with random addresses, so the batches hardly compress. Each has two TTLs, which
fills the part pool. The collectors are paused at first, and then receive the backlog.
"""

import argparse
import multiprocessing
import os
import random
import signal
import socket
import struct
import tempfile
import time
from contextlib import ExitStack, chdir
from pathlib import Path

from live_router import (
    INPUT_MAC_ADDRESS,
    RECORD_BUDGET,
    Cluster,
    create_network,
    fetch_report,
    read_peak_mib,
    sleep_until,
    start_cluster,
    wait_until,
)

EPOCH_SECONDS = 3
PAUSED_EPOCH_COUNT = 3
EPOCH_COUNT = 5
FLOW_COUNT = 2 * RECORD_BUDGET
# Ethernet, IPv6 and UDP headers. The random bytes end the destination and include both ports.
FRAME = struct.Struct("!6s6xH IHBB 1s15s 6s14s H2x")


def build_frames(flow_count: int) -> list[bytes]:
    mac_address = bytes.fromhex(INPUT_MAC_ADDRESS.replace(":", ""))
    frames = []
    for _ in range(flow_count):
        addresses = (
            b"\x2a",
            random.randbytes(15),
            bytes.fromhex("20010db80002"),
            random.randbytes(14),
        )
        for ttl in (64, 60):
            frames.append(
                FRAME.pack(mac_address, 0x86DD, 6 << 28, 8, socket.IPPROTO_UDP, ttl, *addresses, 8)
            )
    return frames


def send_forever(cpu: int, frames: list[bytes]) -> None:
    os.sched_setaffinity(0, {cpu})
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as sender:
        sender.bind(("source", 0))
        while True:
            for frame in frames:
                sender.send(frame)


def read_bpf_mib(process_id: int) -> tuple[float, float]:
    """Return the size of the process's BPF objects, and of its resident mappings of them."""
    object_bytes = 0
    for path in Path(f"/proc/{process_id}/fdinfo").iterdir():
        words = path.read_text().split()
        object_bytes += int(words[words.index("memlock:") + 1]) if "memlock:" in words else 0
    mappings = Path(f"/proc/{process_id}/smaps").read_text().split("anon_inode:bpf-map")[1:]
    mapped_kib = sum(int(mapping.split("Rss:")[1].split()[0]) for mapping in mappings)
    return object_bytes / 2**20, mapped_kib / 1024


def measure_router(cluster: Cluster) -> None:
    first_epoch = int(time.time() // EPOCH_SECONDS) + 1
    cluster.signal_collectors(signal.SIGSTOP)
    sleep_until((first_epoch + PAUSED_EPOCH_COUNT) * EPOCH_SECONDS)
    cluster.signal_collectors(signal.SIGCONT)
    sleep_until((first_epoch + EPOCH_COUNT) * EPOCH_SECONDS)
    for epoch in range(first_epoch, first_epoch + EPOCH_COUNT):
        wait_until(
            lambda: int(fetch_report(epoch).get("record_count", 0)) > 0.99 * RECORD_BUDGET,
            f"full table in epoch {epoch}",
        )
    bpf_mib, mapped_mib = read_bpf_mib(cluster.router.pid)
    print(f"capture queues and programs: {bpf_mib:.1f} MiB for {os.cpu_count()} CPUs")
    peak_mib = read_peak_mib(cluster.router.pid) - mapped_mib
    print(f"peak of the process without them: {peak_mib:.1f} MiB")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--senders", type=int, default=8, help="at most one less than the CPU count"
    )
    cpus = sorted(os.sched_getaffinity(0))[1:][: parser.parse_args().senders]
    if not cpus:
        parser.error("there must be at least one sender and two CPUs")
    create_network()
    with tempfile.TemporaryDirectory() as directory, chdir(directory), ExitStack() as cleanup:
        cluster = start_cluster(cleanup, EPOCH_SECONDS)
        for cpu in cpus:
            frames = build_frames(FLOW_COUNT // len(cpus))
            sender = multiprocessing.Process(target=send_forever, args=(cpu, frames))
            sender.start()
            cleanup.callback(sender.kill)
        measure_router(cluster)


if __name__ == "__main__":
    main()
