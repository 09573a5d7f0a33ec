"""Stores and queries the benchmark's records with nfcapd and nfdump."""

import socket
import time
from pathlib import Path

from collectors import LOADER, Measurement, measure_command, read_cpu_seconds, run_process

SETTLE_SECONDS = 0.5  # For nfcapd to open its socket, and to read the last datagrams.
FLOW_FORMAT = "fmt:%sa,%da,%sp,%dp,%pr,%pkt,%byt"
SOURCE_COLUMN = 4
BYTES_COLUMN = 9


def collect_records(directory: Path, workload: list[int], is_compressed: bool) -> float:
    """Return the CPU seconds of nfcapd. `workload` is the seed, the epoch and the router count."""
    directory.mkdir()
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        port = probe.getsockname()[1]
    command = ["nfcapd", "-b", "127.0.0.1", "-p", port, "-B", 4000000, "-t", 86400, "-w", directory]
    with run_process(command + ["-y"] * is_compressed, directory.with_suffix(".log")) as process_id:
        time.sleep(SETTLE_SECONDS)
        measure_command([LOADER, "ipfix", port, *workload])
        time.sleep(SETTLE_SECONDS)
        return read_cpu_seconds(process_id)


def search_address(directory: Path, address: str) -> Measurement:
    """The output has one CSV line per flow."""
    options = ["-q", "-N", "-6", "-o", FLOW_FORMAT, f"host {address}"]
    measurement = measure_command(["nfdump", "-R", directory, *options])
    measurement.output = measurement.output.replace(" ", "")
    return measurement


def find_top_sources(directory: Path) -> Measurement:
    """The output has one CSV line per source: its address and its bytes."""
    options = ["-q", "-N", "-6", "-o", "csv", "-s", "srcip/bytes", "-n", 10]
    measurement = measure_command(["nfdump", "-R", directory, *options])
    rows = [line.split(",") for line in measurement.output.splitlines() if line[:1].isdigit()]
    measurement.output = "".join(f"{row[SOURCE_COLUMN]},{row[BYTES_COLUMN]}\n" for row in rows)
    return measurement


def check_flow_count(directory: Path, expected_count: int) -> None:
    summary = measure_command(["nfdump", "-R", directory, "-I"]).output
    if f"Flows: {expected_count}" not in summary.splitlines():
        raise SystemExit(f"nfcapd lost some of {expected_count} records:\n{summary}")
