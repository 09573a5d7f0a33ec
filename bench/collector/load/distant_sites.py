"""Network namespaces on one host with a delay between them. Needs root and /dev/net/tun.

Packets are delayed in this process, so the kernel needs no netem. TCP's windows and handshakes see
the real round trip, but the large MTU shortens slow start, and no packet is lost on purpose.
"""

import ctypes
import fcntl
import os
import queue
import socket
import struct
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

CLONE_NEWNET = 0x40000000
TUNSETIFF = 0x400454CA
TUN_WITHOUT_PACKET_INFO = 0x1001
MTU = 65000
SITE_BYTE_OFFSET = 19  # The last byte of an IPv4 packet's destination address.
SENDER_SCRIPT = """import socket, sys
connection = socket.create_connection((sys.argv[1], int(sys.argv[2])))
while True:
    connection.sendall(bytes(1 << 20))"""


class DistantSites:
    """The creating thread and its later child processes run in site 0."""

    def __init__(self, site_count: int, round_trip_seconds: float) -> None:
        self.hosts = [f"10.99.0.{site + 1}" for site in range(site_count)]
        self.delay_seconds = round_trip_seconds / 2
        self.devices: dict[int, int] = {}
        self.namespaces: dict[int, int] = {}
        for site in reversed(range(site_count)):
            self.enter_new_site(site)
        for device in self.devices.values():
            packets: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()
            for function in (self.receive_packets, self.deliver_packets):
                threading.Thread(target=function, args=(device, packets), daemon=True).start()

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
        request = struct.pack("16sH22x", b"wan", TUN_WITHOUT_PACKET_INFO)
        fcntl.ioctl(self.devices[site], TUNSETIFF, request)
        commands = [
            "link set lo up",
            f"address add {self.hosts[site]}/24 dev wan",
            f"link set wan mtu {MTU} txqueuelen 10000 up",
        ]
        subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)

    def receive_packets(self, device: int, packets: queue.SimpleQueue[tuple[float, bytes]]) -> None:
        while packet := os.read(device, MTU):
            packets.put((time.monotonic() + self.delay_seconds, packet))

    def deliver_packets(self, device: int, packets: queue.SimpleQueue[tuple[float, bytes]]) -> None:
        while True:
            due_time, packet = packets.get()
            if (wait_seconds := due_time - time.monotonic()) > 0:
                time.sleep(wait_seconds)
            destination = self.devices.get(packet[SITE_BYTE_OFFSET] - 1, device)
            if packet[0] >> 4 == 4 and destination != device:
                os.write(destination, packet)
