import json
import os
import re
import select
import signal
import socket
import subprocess
import time
import tomllib
from contextlib import ExitStack, contextmanager
from pathlib import Path

from cluster_support import PROGRAM, run_flowstitch, wait_until
from collectors import EPOCH_SECONDS, LOADER, Collectors

KEY_FIELDS = ("src_addr", "dst_addr", "protocol")
# With 30,000 flows each, an epoch's stream is larger than the socket buffers.
ROUTER_COUNT = 5
# Far above the time to detect a paused collector, and far below the client's read timeout.
EXPORT_TIMEOUT_SECONDS = 90
MESSAGES_PER_BURST = 50  # Fits into a default receive buffer.
MIN_STREAM_BYTES = 10_000  # More than an idle connection holds.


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
            yield port
            wait_until(lambda: get_queued_bytes(port) == 0)
        finally:
            process.terminate()


def get_destination_options(port):
    return [f"--destination=udp://127.0.0.1:{port}", "--rate=300"]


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


def read_nfdump_summary(directory):
    summary = subprocess.check_output(["nfdump", "-R", directory, "-I"], text=True)
    return dict(line.lower().split(": ") for line in summary.splitlines())


def read_merged_flows(cluster):
    fields = (*KEY_FIELDS, "packets", "bytes")
    return sorted(tuple(row[field] for field in fields) for row in cluster.read_dump("flows"))


def test_nfcapd_receives_every_merged_flow(cluster, tmp_path):
    with run_nfcapd(tmp_path / "flows") as port:
        cluster.run_client("export", "--from=1h", *get_destination_options(port))
    assert read_nfdump_flows(tmp_path / "flows") == read_merged_flows(cluster)
    # At this rate the export lasts two template intervals.
    assert read_nfdump_summary(tmp_path / "flows")["sequence failures"] == "0"


def test_akvorado_config_names_every_interface_index(cluster):
    routers = tomllib.loads(Path(cluster.config_path).read_text())["router"]
    expected = [(str(router["id"] + 1), router["name"]) for router in routers]
    config = cluster.run_client("export", "--akvorado-config=192.0.2.7")
    assert re.findall(r'(\d+): {name: "(.*?)"', config) == [*expected, ("65536", "external")]


def test_continuous_export_resumes_in_the_middle_of_an_epoch(cluster, tmp_path):
    state_directory = tmp_path / "state"
    with run_nfcapd(tmp_path / "flows") as port:
        options = get_destination_options(port)
        options += [f"--state-directory={state_directory}", "--from=1h"]
        command = [PROGRAM, "export", "--follow", "--config", cluster.config_path, *options]
        with subprocess.Popen(command) as process:
            wait_until(lambda: any(log.stat().st_size for log in state_directory.glob("*.log")))
            process.terminate()
        assert process.returncode == 0
        cluster.run_client("export", *options)
        cluster.run_client("export", *options)
    assert read_nfdump_flows(tmp_path / "flows") == read_merged_flows(cluster)


class RelayedExport:
    """`export --follow` into a pipe, whose messages the test passes to nfcapd as datagrams.

    The exporter blocks while nothing is relayed, so a fault meets it in the middle of an epoch.
    """

    def __init__(self, stack, collectors, port):
        self.port = port
        self.log_path = collectors.directory / "export.log"
        self.sender = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        command = [PROGRAM, "export", "--follow", "--from=1h", "--destination=-"]
        command += ["--config", collectors.get_config_path()]
        command += ["--state-directory", collectors.directory / "state"]
        log = stack.enter_context(self.log_path.open("wb"))
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, bufsize=0)
        self.pipe = stack.enter_context(process).stdout
        self.process = process
        deployment = tomllib.loads(collectors.get_config_path().read_text())
        self.api_addresses = [collector["api_address"] for collector in deployment["collector"]]
        stack.callback(process.kill)

    def relay_burst(self):
        """Returns False if the exporter has nothing to send."""
        wait_until(lambda: get_queued_bytes(self.port) == 0, poll_seconds=0.001)
        for _ in range(MESSAGES_PER_BURST):
            if not select.select([self.pipe], [], [], 0.05)[0]:
                return False
            header = self.pipe.read(4)  # The pipe gets each message in one atomic write.
            assert header, f"the exporter has exited: {self.log_path.read_text()}"
            body = self.pipe.read(int.from_bytes(header[2:], "big") - len(header))
            self.sender.sendto(header + body, ("127.0.0.1", self.port))
        return True

    def find_serving_replica(self):
        """The index of the collector whose answer waits in the exporter's socket."""
        pattern = rf"^(\d+) +\d+ +\S+ +(\S+) .*pid={self.process.pid},"

        def list_waiting_peers():
            table = subprocess.check_output(["ss", "-Htnp", "state", "established"], text=True)
            sockets = re.findall(pattern, table, re.MULTILINE)
            return [peer for byte_count, peer in sockets if int(byte_count) > MIN_STREAM_BYTES]

        [peer] = wait_until(list_waiting_peers)
        return self.api_addresses.index(peer)

    def count_log_entries(self, text):
        return self.log_path.read_text().count(text)

    @contextmanager
    def interrupt_epoch(self, epoch):
        """Runs the body after the epoch's first messages, then relays the others."""
        completion_text = f"records of epoch {epoch}"
        wait_until(self.relay_burst, EXPORT_TIMEOUT_SECONDS)
        export_count = self.count_log_entries(completion_text)
        retry_count = self.count_log_entries("retrying")
        yield
        wait_until(
            lambda: not self.relay_burst()
            and self.count_log_entries(completion_text) > export_count,
            EXPORT_TIMEOUT_SECONDS,
            poll_seconds=0,
        )
        wait_until(lambda: not self.relay_burst())
        assert self.count_log_entries("retrying") > retry_count


def test_continuous_export_is_exact_when_collectors_fail_in_the_middle_of_an_epoch(tmp_path):
    collectors = Collectors(tmp_path, ROUTER_COUNT)
    collectors.initialize_deployment()
    config_path = collectors.get_config_path()
    first_epoch = int(time.time()) // EPOCH_SECONDS - 10

    def upload_epoch(epoch):
        command = [LOADER, "upload", config_path, "1", str(epoch), str(ROUTER_COUNT)]
        return json.loads(subprocess.check_output(command, stdin=subprocess.DEVNULL))["bytes"]

    with run_nfcapd(tmp_path / "flows") as port, ExitStack() as stack:
        process_ids = [stack.enter_context(collectors.run_replica(index)) for index in range(3)]
        for log_path in tmp_path.glob("collector-*.log"):
            wait_until(lambda: "caught up" in log_path.read_text())
        uploaded_bytes = upload_epoch(first_epoch)
        export = RelayedExport(stack, collectors, port)
        with export.interrupt_epoch(first_epoch):
            killed_index = export.find_serving_replica()
            os.kill(process_ids[killed_index], signal.SIGKILL)

        process_ids[killed_index] = stack.enter_context(collectors.run_replica(killed_index))
        # A part of the epoch would fit the socket buffers, so the exporter must not start early.
        export.process.send_signal(signal.SIGSTOP)
        uploaded_bytes += upload_epoch(first_epoch + 1)
        export.process.send_signal(signal.SIGCONT)
        log_path = tmp_path / f"collector-{killed_index}.log"
        wait_until(lambda: log_path.read_text().count("caught up") >= 2)
        with export.interrupt_epoch(first_epoch + 1):
            paused_id = process_ids[export.find_serving_replica()]
            os.kill(paused_id, signal.SIGSTOP)
            stack.callback(os.kill, paused_id, signal.SIGCONT)

        options = ["--config", config_path, "--from=1h", "--group-by=epoch", "--format=json"]
        rows = json.loads(run_flowstitch("query", *options).stdout)["rows"]

    received = read_nfdump_summary(tmp_path / "flows")
    for field in ("flows", "packets", "bytes"):
        assert int(received[field]) == sum(row[field] for row in rows), field
    assert int(received["bytes"]) == uploaded_bytes
