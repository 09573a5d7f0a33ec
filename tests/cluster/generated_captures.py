"""Builds capture files with known totals, without any of the product's code."""

import random
import struct
from dataclasses import dataclass

ETHERNET, RAW_IP, LINUX_COOKED, LINUX_COOKED_V2 = 1, 101, 113, 276
TCP, UDP, GRE, SCTP = 6, 17, 47, 132
HOP_BY_HOP = 0
SNAP_LENGTH = 128
FLOW_COUNT = 60


@dataclass
class Capture:
    data: bytes
    frame_count: int
    packet_count: int
    byte_count: int


def build_ipv4_packet(host, protocol, payload, fragment_field=0):
    header = struct.pack(">BxHHHBB2x", 0x45, 20 + len(payload), host, fragment_field, 1, protocol)
    return header + bytes([192, 0, 2, host, 198, 51, 100, 1]) + payload


def build_ipv6_packet(host, protocol, payload):
    if host % 2:
        protocol, payload = HOP_BY_HOP, bytes([protocol, 0, 1, 4, 0, 0, 0, 0]) + payload
    prefix = bytes.fromhex("20010db8") + bytes(11)
    header = struct.pack(">IHBB", 6 << 28, len(payload), protocol, 64)
    return header + prefix + bytes([host]) + prefix + b"\xff" + payload


def list_packets(generator):
    """Both IP versions, four protocols, extension headers and fragments, in random order."""
    packets = []
    for host in range(FLOW_COUNT):
        protocol = (TCP, UDP, GRE, SCTP)[host % 4]
        for _ in range(generator.randint(1, 5)):
            payload = struct.pack(">HH8xB", 1024 + host, 443, 5 << 4)
            payload += bytes(generator.randint(100, 1400))
            if host % 3 == 0:
                packets.append(build_ipv6_packet(host, protocol, payload))
            elif protocol == UDP:
                packets.append(build_ipv4_packet(host, protocol, payload[:64], 0x2000))
                packets.append(build_ipv4_packet(host, protocol, payload[64:], 64 // 8))
            else:
                packets.append(build_ipv4_packet(host, protocol, payload))
    generator.shuffle(packets)
    return packets


def build_link_header(link_type, packet):
    """All packets of one source host have the same encapsulation."""
    is_ipv6 = packet[0] >> 4 == 6
    host = packet[23 if is_ipv6 else 15]
    ether_type = b"\x86\xdd" if is_ipv6 else b"\x08\x00"
    vlan = b"\x81\x00\x00\x07" + ether_type
    encapsulations = [
        ether_type,
        vlan,
        b"\x88\xa8\x00\x09" + vlan,
        struct.pack(">HII", 0x8847, 100 << 12 | 64, 200 << 12 | 0x100 | 64),
        struct.pack(">HBxHHH", 0x8864, 0x11, 1, len(packet) + 2, 0x57 if is_ipv6 else 0x21),
    ]
    return {
        ETHERNET: bytes(12) + encapsulations[host % len(encapsulations)],
        RAW_IP: b"",
        LINUX_COOKED: struct.pack(">HHH8x", 0, 1, 6) + ether_type,
        LINUX_COOKED_V2: ether_type + struct.pack(">2xIHBB8x", 1, 1, 0, 6),
    }[link_type]


def encode_pcap(link_type, frames, byte_order):
    data = struct.pack(f"{byte_order}IHH8xII", 0xA1B23C4D, 2, 4, SNAP_LENGTH, link_type)
    for seconds, frame in enumerate(frames):
        captured = frame[:SNAP_LENGTH]
        data += struct.pack(f"{byte_order}4I", seconds, 999_999_999, len(captured), len(frame))
        data += captured
    return data


def encode_pcapng(link_type, frames, byte_order):
    def encode_block(block_type, field_format, *fields, data=b""):
        body = struct.pack(byte_order + field_format, *fields) + data + bytes(-len(data) % 4)
        length = struct.pack(f"{byte_order}I", len(body) + 12)
        return struct.pack(f"{byte_order}I", block_type) + length + body + length

    blocks = [
        encode_block(0x0A0D0D0A, "IHHq", 0x1A2B3C4D, 1, 0, -1),
        encode_block(1, "H2xI", link_type, SNAP_LENGTH),
    ]
    for time_us, frame in enumerate(frames):
        captured = frame[:SNAP_LENGTH]
        blocks.append(encode_block(6, "8xIII", time_us, len(captured), len(frame), data=captured))
    return b"".join(blocks)


def generate_capture(link_type=ETHERNET, encode=encode_pcap, byte_order="<"):
    generator = random.Random(link_type)
    packets = list_packets(generator)
    frames = [build_link_header(link_type, packet) + packet for packet in packets]
    if link_type == ETHERNET:
        frames.append(bytes(12) + b"\x08\x06" + bytes(28))  # ARP.
    data = encode(link_type, frames, byte_order)
    return Capture(data, len(frames), len(packets), sum(map(len, packets)))
