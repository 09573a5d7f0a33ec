import json
import socket
import subprocess
from contextlib import contextmanager
from pathlib import Path

from cluster_support import PROGRAM, wait_until

KEY_FIELDS = ("src_addr", "dst_addr", "protocol")


def get_queued_bytes(port):
    """The receive queue of the loopback UDP socket, or None if there is no such socket."""
    for fields in map(str.split, Path("/proc/net/udp").read_text().splitlines()):
        if fields[1] == f"0100007F:{port:04X}":
            return int(fields[4].split(":")[1], 16)
    return None


@contextmanager
def run_nfcapd(directory):
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        port = probe.getsockname()[1]
    directory.mkdir()
    command = ["nfcapd", "-b", "127.0.0.1", "-p", str(port), "-B", "4000000", "-w", directory]
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: get_queued_bytes(port) == 0)
            yield [f"--destination=udp://127.0.0.1:{port}", "--rate=300"]
            wait_until(lambda: get_queued_bytes(port) == 0)
        finally:
            process.terminate()


def read_nfdump_flows(directory):
    rows = json.loads(subprocess.check_output(["nfdump", "-R", directory, "-o", "json"]))
    return sorted(
        (
            row.get("src4_addr") or row["src6_addr"],
            row.get("dst4_addr") or row["dst6_addr"],
            row["proto"],
            row["in_packets"],
            row["in_bytes"],
        )
        for row in rows
    )


def read_merged_flows(cluster):
    fields = (*KEY_FIELDS, "packets", "bytes")
    return sorted(tuple(row[field] for field in fields) for row in cluster.read_dump("flows"))


def test_nfcapd_receives_every_merged_flow(cluster, tmp_path):
    with run_nfcapd(tmp_path / "flows") as options:
        cluster.run_client("export", "--from=1h", *options)
    assert read_nfdump_flows(tmp_path / "flows") == read_merged_flows(cluster)


def test_continuous_export_resumes_in_the_middle_of_an_epoch(cluster, tmp_path):
    state_directory = tmp_path / "state"
    with run_nfcapd(tmp_path / "flows") as options:
        options += [f"--state-directory={state_directory}", "--from=1h"]
        command = [PROGRAM, "export", "--follow", "--config", cluster.config_path, *options]
        with subprocess.Popen(command) as process:
            wait_until(lambda: any(log.stat().st_size for log in state_directory.glob("*.log")))
            process.terminate()
        assert process.returncode == 0
        cluster.run_client("export", *options)
        cluster.run_client("export", *options)
    assert read_nfdump_flows(tmp_path / "flows") == read_merged_flows(cluster)
