"""Network namespaces on one host with a delay between them. Needs root and /dev/net/tun.

Packets are delayed in this process, so the kernel needs no netem. TCP's windows and handshakes see
the real round trip. The default link has a large MTU, which shortens slow start, and no rate limit.
"""

import ctypes
import fcntl
import math
import os
import queue
import socket
import struct
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

CLONE_NEWNET = 0x40000000
TUNSETIFF = 0x400454CA
TUNSETOFFLOAD = 0x400454D0
# With segmentation offload, one read returns up to 64 KiB of a connection's segments at any MTU.
TUN_WITH_OFFLOAD_HEADER = 0x5001
CHECKSUM_AND_SEGMENTATION_OFFLOAD = 0x3
OFFLOAD_HEADER_BYTES = 10
MAX_READ_BYTES = OFFLOAD_HEADER_BYTES + 65535
SITE_BYTE_OFFSET = OFFLOAD_HEADER_BYTES + 19  # The last byte of the IPv4 destination address.
SENDER_SCRIPT = """import socket, sys
connection = socket.create_connection((sys.argv[1], int(sys.argv[2])))
while True:
    connection.sendall(bytes(1 << 20))"""


@dataclass(frozen=True)
class Link:
    """What all traffic into one site passes."""

    mtu: int = 65000
    bytes_per_second: float = math.inf
    queue_bytes: float = math.inf


class DistantSites:
    """The creating thread and its later child processes run in site 0."""

    def __init__(self, site_count: int, round_trip_seconds: float, link: Link = Link()) -> None:
        self.hosts = [f"10.99.0.{site + 1}" for site in range(site_count)]
        self.delay_seconds = round_trip_seconds / 2
        self.link = link
        self.offered_bytes = [0] * site_count  # By destination, with the dropped packets.
        self.idle_times = [0.0] * site_count  # When each link's queue is empty.
        self.queues = [queue.SimpleQueue[tuple[float, bytes]]() for _ in range(site_count)]
        self.link_lock = threading.Lock()
        self.devices: dict[int, int] = {}
        self.namespaces: dict[int, int] = {}
        for site in reversed(range(site_count)):
            self.enter_new_site(site)
        for site in range(site_count):
            for function in (self.receive_packets, self.deliver_packets):
                threading.Thread(target=function, args=(site,), daemon=True).start()

    def get_launcher(self, site: int) -> list[str]:
        """The command prefix that runs a program in `site`."""
        return ["nsenter", f"--net=/proc/{os.getpid()}/fd/{self.namespaces[site]}"]

    def measure_bytes_per_second(self, stream_count: int = 32, seconds: float = 5) -> float:
        """The rate of plain TCP streams from the other sites to site 0, after 2 s of slow start."""
        server = socket.create_server((self.hosts[0], 0))
        command = [sys.executable, "-c", SENDER_SCRIPT, *map(str, server.getsockname())]
        start = time.monotonic() + 2

        def count_stream_bytes(index: int) -> int:
            launcher = self.get_launcher(1 + index % (len(self.hosts) - 1))
            byte_count = 0
            with subprocess.Popen(launcher + command, stderr=subprocess.DEVNULL):
                with server.accept()[0] as connection:
                    while (now := time.monotonic()) < start + seconds:
                        byte_count += len(connection.recv(1 << 20)) * (now > start)
            return byte_count

        with server, ThreadPoolExecutor(stream_count) as executor:
            return sum(executor.map(count_stream_bytes, range(stream_count))) / seconds

    def enter_new_site(self, site: int) -> None:
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
            raise SystemExit(f"cannot create a namespace: {os.strerror(ctypes.get_errno())}")
        self.namespaces[site] = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        self.devices[site] = os.open("/dev/net/tun", os.O_RDWR)
        request = struct.pack("16sH22x", b"wan", TUN_WITH_OFFLOAD_HEADER)
        fcntl.ioctl(self.devices[site], TUNSETIFF, request)
        fcntl.ioctl(self.devices[site], TUNSETOFFLOAD, CHECKSUM_AND_SEGMENTATION_OFFLOAD)
        commands = [
            "link set lo up",
            f"address add {self.hosts[site]}/24 dev wan",
            f"link set wan mtu {self.link.mtu} txqueuelen 10000 up",
        ]
        subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)

    def receive_packets(self, site: int) -> None:
        while packet := os.read(self.devices[site], MAX_READ_BYTES):
            destination = packet[SITE_BYTE_OFFSET] - 1
            if packet[OFFLOAD_HEADER_BYTES] >> 4 == 4 and destination in self.devices:
                with self.link_lock:
                    self.enqueue_packet(destination, packet)

    def enqueue_packet(self, site: int, packet: bytes) -> None:
        now = time.monotonic()
        self.offered_bytes[site] += len(packet)
        wait_seconds = max(self.idle_times[site] - now, 0)
        if wait_seconds * self.link.bytes_per_second > self.link.queue_bytes:
            return
        self.idle_times[site] = now + wait_seconds + len(packet) / self.link.bytes_per_second
        self.queues[site].put((self.idle_times[site] + self.delay_seconds, packet))

    def deliver_packets(self, site: int) -> None:
        while True:
            due_time, packet = self.queues[site].get()
            if (wait_seconds := due_time - time.monotonic()) > 0:
                time.sleep(wait_seconds)
            os.write(self.devices[site], packet)
