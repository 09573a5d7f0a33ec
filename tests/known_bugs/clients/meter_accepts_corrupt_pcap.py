#!/usr/bin/python3
"""`meter` exits with 0 for pcap files whose record headers are impossible, and omits packets.

In one file a captured length exceeds both the snapshot length and the original length. In the other
a range of the file is zeroed, as after a power loss. The control leaves both files intact.
"""

import struct
import subprocess

from harness import PROGRAM, run_script

PACKET_COUNT = 1000
FILE_HEADER = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 48, 101)
RECORD_BYTES = 64


def make_record(source_port):
    packet = struct.pack("!BBHHHBBH", 0x45, 0, 100, 0, 0, 64, 17, 0) + bytes(
        [10, 0, 0, 1, 10, 0, 0, 2]
    )
    packet += struct.pack("!HHHH", source_port, 53, 80, 0) + bytes(20)
    return struct.pack("<IIII", 1_700_000_000, 0, len(packet), 100) + packet


def shows_bug(is_control):
    intact = FILE_HEADER + b"".join(map(make_record, range(PACKET_COUNT)))
    flipped, zeroed = bytearray(intact), bytearray(intact)
    offset = len(FILE_HEADER) + 10 * RECORD_BYTES
    if not is_control:
        flipped[offset + 9] ^= 0x80
        zeroed[offset : offset + 4096] = bytes(4096)
    has_bug = False
    for name, content in (("one flipped bit", flipped), ("4,096 zeroed bytes", zeroed)):
        result = subprocess.run(
            [PROGRAM, "meter", "-"], input=content, capture_output=True, timeout=60
        )
        row_count = result.stdout.count(b"\n")
        print(
            f"{name}: expected status 2 or {PACKET_COUNT} rows, "
            f"actual status {result.returncode} and {row_count} rows"
        )
        has_bug |= result.returncode == 0 and row_count != PACKET_COUNT
    return has_bug


run_script(shows_bug)
