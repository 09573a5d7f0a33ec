"""Sends TCP and UDP traffic, and prints each flow's counters as the sender's kernel saw them.

Usage: live_traffic.py serve ADDRESS
       live_traffic.py send ADDRESS FIRST_PORT SECONDS
       live_traffic.py burst ADDRESS FLOWS PACKETS_PER_FLOW PACKET_BYTES TTL [SECONDS [TTL_STEP]]
       live_traffic.py steady ADDRESS
       live_traffic.py ports ADDRESS COUNT
       live_traffic.py tunnel INTERFACE udp-sender|tcp-server|tcp-client ADDRESS PORT
"""

import fcntl
import json
import os
import signal
import socket
import struct
import sys
import time
from itertools import cycle

SERVER_PORT = 5001
IP_MTU_DISCOVER = 10
TUNSETIFF = 0x400454CA
TUN_FLAGS = 0x1001  # IFF_TUN and IFF_NO_PI.
FLOW_COUNT = 20  # Per protocol.
DATAGRAM_COUNT = 50
TCP_PAYLOAD_BYTES = 500_000  # The kernel forwards most of it as GSO packets.
UDP_HEADER_BYTES = 28
TCP_HEADER_BYTES = 52  # With the IP header and the timestamp option.
SYN_OPTION_BYTES = 8
# tcpi_segs_out and tcpi_bytes_sent of struct tcp_info. Both include retransmissions.
TCP_INFO = struct.Struct("=136xI60xQ")


def serve_connections(address: str) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
        udp_socket.bind((address, SERVER_PORT))
        listener = socket.create_server((address, SERVER_PORT))
        while True:
            with listener.accept()[0] as connection:
                while connection.recv(1 << 20):
                    pass


def send_tcp_flow(address: str, port: int) -> list[int]:
    with socket.create_connection((address, SERVER_PORT), 30, ("", port)) as connection:
        connection.sendall(bytes(TCP_PAYLOAD_BYTES + port))
        connection.shutdown(socket.SHUT_WR)
        connection.recv(1)
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO.size)
    packet_count, payload_bytes = TCP_INFO.unpack(info)
    byte_count = payload_bytes + packet_count * TCP_HEADER_BYTES + SYN_OPTION_BYTES
    return [port, packet_count, byte_count]


def send_udp_flows(address: str, ports: range, seconds: float) -> list[list[int]]:
    for _ in range(DATAGRAM_COUNT):
        for payload_bytes, port in enumerate(ports):
            with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
                udp_socket.bind(("", port))
                udp_socket.sendto(bytes(payload_bytes), (address, SERVER_PORT))
        time.sleep(seconds / DATAGRAM_COUNT)
    return [
        [port, DATAGRAM_COUNT, DATAGRAM_COUNT * (UDP_HEADER_BYTES + payload_bytes)]
        for payload_bytes, port in enumerate(ports)
    ]


def send_flows(address: str, first_port: int, seconds: float) -> None:
    """Print a JSON list of [source port, packet count, byte count]."""
    ports = range(first_port, first_port + 2 * FLOW_COUNT)
    flows = send_udp_flows(address, ports[:FLOW_COUNT], seconds)
    print(json.dumps(flows + [send_tcp_flow(address, port) for port in ports[FLOW_COUNT:]]))


def send_bursts(
    address: str,
    flow_count: int,
    burst_count: int,
    packet_bytes: int,
    ttl: int,
    seconds: int = 0,
    ttl_step: int = 0,
) -> None:
    """Each burst has one datagram, which may be fragmented, for each port from 1.

    The TTL of every second burst is lower by `ttl_step`.
    """
    start_time = time.monotonic()
    with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
        udp_socket.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, 0)
        for index in range(burst_count):
            udp_socket.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, ttl - index % 2 * ttl_step)
            time.sleep(max(0, start_time + seconds * index / burst_count - time.monotonic()))
            for port in range(1, flow_count + 1):
                udp_socket.sendto(bytes(packet_bytes - UDP_HEADER_BYTES), (address, port))


def send_until_terminated(address: str) -> None:
    """Print a JSON list of [source port, packet count, byte count] after SIGTERM."""
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    ports = range(1000, 1000 + FLOW_COUNT)
    round_count = 0
    while True:
        flows = send_udp_flows(address, ports, 0.5)
        round_count += 1
        if signal.SIGTERM in signal.sigpending():
            break
    print(json.dumps([[port, *(round_count * count for count in flow)] for port, *flow in flows]))


def send_from_ports(address: str, port_count: int) -> None:
    """Send 100 + N bytes through each interface portN, from the UDP port 2000 + N."""
    for index in range(port_count):
        with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
            udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"port%d" % index)
            udp_socket.bind(("", 2000 + index))
            udp_socket.sendto(bytes(100 + index - UDP_HEADER_BYTES), (address, SERVER_PORT))


def run_tunnel(interface: str, mode: str, address: tuple[str, int]) -> None:
    """Carry IPv4 packets in one direction. Only the mode tcp-client receives them."""
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", interface.encode(), TUN_FLAGS))
    if mode == "tcp-client":
        stream = socket.create_connection(address).makefile("rb")
        while header := stream.read(4):
            os.write(device, header + stream.read(int.from_bytes(header[2:], "big") - 4))
        return
    if mode == "tcp-server":
        outer_sockets = cycle([socket.create_server(address).accept()[0]])
    else:
        # No router records the flows that the sending router owns, so there must be others.
        outer_sockets = cycle([socket.socket(type=socket.SOCK_DGRAM) for _ in range(60)])
    while packet := os.read(device, 1 << 16):
        if packet[0] >> 4 == 4:
            next(outer_sockets).sendto(packet, address)


if __name__ == "__main__":
    if sys.argv[1] == "serve":
        serve_connections(sys.argv[2])
    elif sys.argv[1] == "tunnel":
        run_tunnel(sys.argv[2], sys.argv[3], (sys.argv[4], int(sys.argv[5])))
    elif sys.argv[1] == "steady":
        send_until_terminated(sys.argv[2])
    elif sys.argv[1] == "ports":
        send_from_ports(sys.argv[2], int(sys.argv[3]))
    elif sys.argv[1] == "burst":
        send_bursts(sys.argv[2], *map(int, sys.argv[3:]))
    else:
        send_flows(sys.argv[2], int(sys.argv[3]), float(sys.argv[4]))
