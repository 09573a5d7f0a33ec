"""Neighbors that form an adjacency with FRR and flood the LSAs of a made-up network to it.

Router 0 is FRR, router 1 is the neighbor, and all others exist only in the database.
"""

import socket
import struct
from contextlib import suppress

Links = dict[int, int]  # The cost to each neighbor.
SOURCE_MAC = bytes.fromhex("020000000001")


def add_fletcher_checksum(data: bytes, offset: int) -> bytes:
    first = second = 0
    for byte in data:
        first = (first + byte) % 255
        second = (second + first) % 255
    high = ((len(data) - offset - 1) * first - second) % 255 or 255
    low = (510 - first - high) % 255 or 255
    return data[:offset] + bytes([high, low]) + data[offset + 2 :]


def add_ip_checksum(data: bytes, offset: int) -> bytes:
    total = sum(struct.unpack(f"!{len(data) // 2}H", data)) % 0xFFFF
    return data[:offset] + struct.pack("!H", 0xFFFF - total) + data[offset + 2 :]


def get_link_prefix(router: int, neighbor: int) -> int:
    return 0x40000000 | min(router, neighbor) << 14 | max(router, neighbor) << 1


class Speaker:
    refresh_seconds = 0
    config = ""

    def __init__(self, interface: str) -> None:
        self.socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3))
        self.socket.bind((interface, 0))
        self.socket.setblocking(False)

    def format_id(self, router: int) -> str:
        raise NotImplementedError

    def keep_adjacency(self) -> None:
        raise NotImplementedError

    def send_lsa(self, router: int, sequence: int, links: Links) -> None:
        raise NotImplementedError


class OspfSpeaker(Speaker):
    refresh_seconds = 1800
    config = """interface frr
 ip ospf area 0
 ip ospf network point-to-point
router ospf
 ospf router-id 10.255.0.0
"""
    FIRST_ID = 0x0AFF0000
    description_sequence = 0

    def format_id(self, router: int) -> str:
        return socket.inet_ntoa(struct.pack("!I", self.FIRST_ID + router))

    def send_packet(self, kind: int, body: bytes) -> None:
        header = struct.pack("!BBHII12x", 2, kind, 24 + len(body), self.FIRST_ID + 1, 0)
        ip_header = struct.pack("!BxH4xBB2xII", 0x45, 44 + len(body), 1, 89, 0x0A000002, 0xE0000005)
        frame = bytes.fromhex("01005e000005") + SOURCE_MAC + b"\x08\x00"
        self.socket.send(
            frame + add_ip_checksum(ip_header, 10) + add_ip_checksum(header + body, 12)
        )

    def keep_adjacency(self) -> None:
        self.send_packet(1, struct.pack("!IHBBI8xI", 0xFFFFFF00, 10, 2, 1, 40, self.FIRST_ID))
        with suppress(BlockingIOError):
            while frame := self.socket.recv(2000):
                if frame[6:12] == SOURCE_MAC or frame[12:14] != b"\x08\x00" or frame[23] != 89:
                    continue
                is_description = frame[35] == 2
                is_initial = is_description and frame[61] & 4
                if is_initial or (is_description and self.description_sequence == 1):
                    self.description_sequence = 1 if is_initial else 2
                    flags = 7 if is_initial else 1
                    body = struct.pack("!HBBI", 1500, 2, flags, self.description_sequence)
                    self.send_packet(2, body)

    def send_body(self, kind: int, lsa_id: int, router: int, sequence: int, body: bytes) -> None:
        fields = (2, kind, lsa_id, self.FIRST_ID + router, 0x80000000 + sequence, 20 + len(body))
        lsa = add_fletcher_checksum(struct.pack("!BBIII2xH", *fields) + body, 14)
        self.send_packet(4, struct.pack("!IH", 1, 1) + lsa)

    def send_lsa(self, router: int, sequence: int, links: Links) -> None:
        body = struct.pack("!2xH", 2 * len(links))
        for neighbor, cost in links.items():
            prefix = get_link_prefix(router, neighbor)
            address = 0x0A000002 if neighbor == 0 else prefix
            body += struct.pack("!IIBxH", self.FIRST_ID + neighbor, address, 1, cost)
            body += struct.pack("!IIBxH", prefix, 0xFFFFFFFE, 3, cost)
        self.send_body(1, self.FIRST_ID + router, router, sequence, body)

    def send_summary(self, number: int) -> None:
        self.send_body(3, 0x20000000 + (number << 8), 1, 1, struct.pack("!II", 0xFFFFFF00, 10))


class IsisSpeaker(Speaker):
    refresh_seconds = 900
    config = """interface frr
 ip router isis core
 isis network point-to-point
 no isis three-way-handshake
router isis core
 is-type level-2-only
 lsp-gen-interval 1
 net 49.0001.0000.0001.0000.00
"""

    def format_id(self, router: int) -> str:
        return f"0000.0001.{router:04x}"

    def pack_id(self, router: int) -> bytes:
        return struct.pack("!2xHH", 1, router)

    def send_pdu(self, kind: int, header_length: int, body: bytes) -> None:
        pdu = bytes([0xFE, 0xFE, 3, 0x83, header_length, 1, 0, kind, 1, 0, 0]) + body
        frame = bytes.fromhex("09002b000005") + SOURCE_MAC + struct.pack("!H", len(pdu))
        self.socket.send(frame + pdu)

    def keep_adjacency(self) -> None:
        tlvs = bytes.fromhex("8101cc 010403490001 84040a000002")
        fields = struct.pack("!HHB", 30, 20 + len(tlvs), 1)
        self.send_pdu(17, 20, b"\x02" + self.pack_id(1) + fields + tlvs)

    def send_lsa(self, router: int, sequence: int, links: Links) -> None:
        name = f"router-{router}".encode()
        tlvs = bytes.fromhex("8101cc 010403490001") + bytes([137, len(name)]) + name
        for neighbor, cost in links.items():
            tlvs += b"\x16\x0b" + self.pack_id(neighbor) + struct.pack("!IB", cost, 0)
            tlvs += b"\x87\x09" + struct.pack("!IBI", cost, 31, get_link_prefix(router, neighbor))
        lsp = self.pack_id(router) + struct.pack("!2xI2xB", sequence, 3) + tlvs
        body = struct.pack("!HH", 12 + len(lsp), 1200) + add_fletcher_checksum(lsp, 12)
        self.send_pdu(20, 27, body)
