import csv
import io
import json
import struct
import subprocess

import generated_captures as captures
import pytest
from cluster_support import PROGRAM, SHARED, requires_shared

CAPTURE_DIRECTORY = SHARED / "data" / "captures"
PCAP_HEADER = struct.pack("<IHHIIII", 0xA1B2C3D4, 2, 4, 0, 0, 96, 101)


def build_record(seconds, source_port=1000):
    addresses = bytes([192, 0, 2, 1, 192, 0, 2, 2])
    frame = struct.pack(">BxH5xB2x8sHH", 0x45, 100, 17, addresses, source_port, 53)
    return struct.pack("<IIII", seconds, 0, len(frame), 100) + frame


def run_meter(*arguments, capture=None):
    return subprocess.run([PROGRAM, "meter", *arguments], input=capture, capture_output=True)


def parse_rows(result):
    return [json.loads(line) for line in result.stdout.splitlines()]


def assert_capture_totals(path, frame_count, packet_count, byte_count):
    result = run_meter(path, "--format", "jsonl")
    assert result.returncode == 0, result.stderr
    rows = parse_rows(result)
    assert sum(row["packets"] for row in rows) == packet_count, path
    assert sum(row["bytes"] for row in rows) == byte_count, path
    assert f"frames={frame_count} " in result.stderr.decode()
    assert run_meter("-", capture=path.read_bytes()).stdout == result.stdout


@pytest.mark.parametrize("byte_order", "<>")
@pytest.mark.parametrize("encode", [captures.encode_pcap, captures.encode_pcapng])
@pytest.mark.parametrize(
    "link_type",
    [captures.ETHERNET, captures.RAW_IP, captures.LINUX_COOKED, captures.LINUX_COOKED_V2],
)
def test_generated_capture_has_the_expected_totals(link_type, encode, byte_order, tmp_path):
    capture = captures.generate_capture(link_type, encode, byte_order)
    path = tmp_path / "capture"
    path.write_bytes(capture.data)
    assert_capture_totals(path, capture.frame_count, capture.packet_count, capture.byte_count)


@requires_shared
def test_public_captures_have_the_expected_totals():
    expectations = list(csv.DictReader((CAPTURE_DIRECTORY / "expected.csv").read_text().split()))
    assert expectations
    for expected in expectations:
        totals = [int(expected[name]) for name in ("total_packets", "ip_packets", "ip_bytes")]
        assert_capture_totals(CAPTURE_DIRECTORY / expected["file"], *totals)


def test_unordered_packets_give_one_row_per_flow_and_epoch():
    times = (61, 59, 7000, 0, 60, 119)
    records = [build_record(seconds, port) for seconds in times for port in range(3000)]
    rows = parse_rows(run_meter("-", capture=PCAP_HEADER + b"".join(records)))
    assert len(rows) == 9000
    assert {(row["epoch"], row["bytes"], row["first_us"], row["last_us"]) for row in rows} == {
        (0, 200, 0, 59_000_000),
        (1, 300, 60_000_000, 119_000_000),
        (116, 100, 7_000_000_000, 7_000_000_000),
    }


def test_csv_has_the_same_rows_as_json_lines():
    capture = PCAP_HEADER + build_record(1) + build_record(2, 7)
    text = run_meter("-", "--format", "csv", capture=capture).stdout.decode()
    rows = parse_rows(run_meter("-", capture=capture))
    assert [(row["src_addr"], row["src_port"]) for row in rows] == [
        ("192.0.2.1", 1000),
        ("192.0.2.1", 7),
    ]
    assert list(csv.DictReader(io.StringIO(text))) == [
        {name: str(value) for name, value in row.items()} for row in rows
    ]


def test_reorder_seconds_prints_an_epoch_while_the_pipe_is_open():
    command = ["timeout", "30", PROGRAM, "meter", "-", "--reorder-seconds", "5"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        process.stdin.write(PCAP_HEADER + build_record(1) + build_record(65))
        process.stdin.flush()
        assert json.loads(process.stdout.readline())["epoch"] == 0
        assert json.loads(process.communicate()[0])["epoch"] == 1


def test_truncated_capture_gives_its_intact_rows_and_status_2():
    result = run_meter("-", capture=PCAP_HEADER + build_record(1) + build_record(2)[:-1])
    assert result.returncode == 2
    assert b"the file is truncated" in result.stderr
    assert [row["packets"] for row in parse_rows(result)] == [1]


def test_unparsed_frames_are_counted_by_reason():
    malformed = build_record(1).replace(b"\x45", b"\x15", 1)
    truncated = struct.pack("<IIIIB", 1, 0, 1, 100, 0x45)
    result = run_meter("-", capture=PCAP_HEADER + malformed + truncated * 2)
    assert b"frames=3 parsed=0 not_ip=0 truncated=2 malformed=1" in result.stderr
