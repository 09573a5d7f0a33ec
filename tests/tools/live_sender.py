"""Sends UDP flows from random addresses of 64.0.0.0/3, and writes the true flows of one prefix.

Usage, in the client's namespace: live_sender.py ADDRESS EPOCH_US END_US PREFIX TRUTH_PATH
"""

import json
import random
import socket
import struct
import sys
import time
from ipaddress import ip_address, ip_network
from pathlib import Path

from live_traffic import SERVER_PORT, UDP_HEADER_BYTES

PACKETS_PER_SECOND = 5000  # Half of them are flows of one packet.
PACKETS_PER_BURST = 25
LONG_FLOW_COUNT = 2000
HEADERS = struct.Struct("!B7xBB2xI4sHHH2x")  # The kernel fills in the IP length and checksum.


def draw_source():
    return 64 << 24 | random.getrandbits(29), random.randrange(1024, 65536)


def send_packets(address, end_us):
    """Yields each packet's source address and port, size, and the times around its system call."""
    long_flows = [draw_source() for _ in range(LONG_FLOW_COUNT)]
    destination = socket.inet_aton(address)
    with socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_RAW) as raw_socket:
        while time.time_ns() < 1000 * end_us:
            time.sleep(PACKETS_PER_BURST / PACKETS_PER_SECOND)
            for index in range(PACKETS_PER_BURST):
                skewed_index = int(LONG_FLOW_COUNT * random.random() ** 3)
                source, port = long_flows[skewed_index] if index % 2 else draw_source()
                payload = bytes(random.randrange(1000))
                fields = (socket.IPPROTO_UDP, source, destination, port, SERVER_PORT)
                packet = HEADERS.pack(0x45, 64, *fields, 8 + len(payload)) + payload
                before_us = time.time_ns() // 1000
                raw_socket.sendto(packet, (address, 0))
                after_us = time.time_ns() // 1000
                yield source, port, UDP_HEADER_BYTES + len(payload), before_us, after_us


def main():
    address, epoch_us, end_us, prefix, truth_path = sys.argv[1:]
    network = ip_network(prefix)
    flows = {}
    for source, port, size, before_us, after_us in send_packets(address, int(end_us)):
        if ip_address(source) in network:
            epoch = before_us // int(epoch_us)
            flow = dict(epoch=epoch, src_addr=str(ip_address(source)), dst_addr=address)
            flow.update(src_port=port, dst_port=SERVER_PORT, protocol=socket.IPPROTO_UDP)
            flow.update(packets=0, bytes=0, first_us=before_us)
            flow.update(paths=[], shortest_paths=[], is_planned=False)  # The routes are unknown.
            flow = flows.setdefault((epoch, source, port), flow)
            flow.update(packets=flow["packets"] + 1, bytes=flow["bytes"] + size, last_us=after_us)
    Path(truth_path).write_text(json.dumps(list(flows.values())))


if __name__ == "__main__":
    main()
