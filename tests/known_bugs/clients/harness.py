"""A small testbed cluster, an IPFIX decoder and the exit status convention of the scripts."""

import argparse
import collections
import contextlib
import ipaddress
import json
import os
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

PROGRAM = os.path.abspath(os.environ.get("FLOWSTITCH", "build/flowstitch"))
KEY_FIELDS = ("src_addr", "dst_addr", "src_port", "dst_port", "protocol")


def wait_until(get_value, timeout_seconds=90, poll_seconds=0.25):
    deadline = time.monotonic() + timeout_seconds
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"no true result within timeout_seconds={timeout_seconds}")
        time.sleep(poll_seconds)
    return value


def run_program(*arguments, check=True, **options):
    options.setdefault("timeout", 120)
    result = subprocess.run(
        [PROGRAM, *map(str, arguments)], capture_output=True, text=True, **options
    )
    if check and result.returncode != 0:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr}")
    return result


def stop_process(process, signal_number=signal.SIGTERM):
    if process.poll() is None:
        process.send_signal(signal_number)
        try:
            process.wait(20)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()
    return process.returncode


class Cluster:
    def __init__(self, directory, stack):
        self.directory = directory
        self.stack = stack
        self.description = json.loads((directory / "run/cluster.json").read_text())
        self.config_path = self.description["config_path"]
        self.epoch_seconds = self.description["epoch_us"] / 1e6
        self.first_epoch = self.description["start_us"] // self.description["epoch_us"]

    def run_client(self, *arguments, **options):
        return run_program(*arguments, "--config", self.config_path, **options)

    def start_client(self, name, *arguments, **options):
        """Appends the client's output to NAME.out and NAME.err in the cluster's directory."""
        with open(self.directory / f"{name}.out", "ab") as output:
            with open(self.directory / f"{name}.err", "ab") as errors:
                command = [PROGRAM, *map(str, arguments), "--config", self.config_path]
                process = subprocess.Popen(command, stdout=output, stderr=errors, **options)
        self.stack.callback(stop_process, process, signal.SIGKILL)
        return process

    def read_text(self, file_name):
        return (self.directory / file_name).read_text()

    def get_current_epoch(self):
        return int(time.time() / self.epoch_seconds)

    def get_start_seconds(self, epoch):
        return int(epoch * self.epoch_seconds)

    def sleep_until_epoch(self, epoch, offset_seconds=0):
        time.sleep(max(0, epoch * self.epoch_seconds + offset_seconds - time.time()))

    def query_flows(self, first_epoch, last_epoch, *options):
        period = ["--from", self.get_start_seconds(first_epoch)]
        period += ["--to", self.get_start_seconds(last_epoch + 1)]
        text = self.run_client("query", *period, "--format=jsonl", *options).stdout
        return [json.loads(line) for line in text.splitlines()]

    def list_nodes(self, role):
        return [name for name in self.description["nodes"] if name.split(":")[0] == role]

    def signal_node(self, name, signal_number):
        os.kill(self.description["nodes"][name]["process_id"], signal_number)


@contextlib.contextmanager
def start_cluster(
    routers=4,
    flows=600,
    epoch_seconds=3,
    epochs=60,
    events=(),
    testbed_options=(),
    generate_options=("--ideal",),
):
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="clients-")))
        run_program(
            "generate",
            *generate_options,
            "--routers",
            routers,
            "--flows",
            flows,
            "--epoch-seconds",
            epoch_seconds,
            "--epochs",
            epochs,
            "--output",
            directory,
        )
        with open(directory / "scenario.toml", "a") as scenario:
            for event in events(directory) if callable(events) else events:
                scenario.write("\n[[event]]\n")
                scenario.writelines(
                    f"{key} = {json.dumps(value)}\n" for key, value in event.items()
                )
        command = [
            PROGRAM,
            "testbed",
            directory / "scenario.toml",
            "--output",
            directory / "run",
            "--keep-running",
            "--no-check",
            "--demands",
            *testbed_options,
        ]
        with open(directory / "testbed.log", "wb") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log)
        stack.callback(stop_process, process, signal.SIGINT)

        def is_started():
            if process.poll() is not None:
                raise RuntimeError((directory / "testbed.log").read_text())
            path = directory / "run/cluster.json"
            return path.exists() and "start_us" in path.read_text()

        wait_until(is_started)
        yield Cluster(directory, stack)


class IpfixDecoder:
    """Decodes one session. Counts the data sets that arrive without their template."""

    def __init__(self):
        self.templates = {}
        self.records = []
        self.undecodable_set_count = 0

    def decode_messages(self, content):
        offset = 0
        while offset < len(content):
            version, length = struct.unpack_from("!HH", content, offset)
            if version != 10 or length < 16 or offset + length > len(content):
                raise ValueError(f"invalid IPFIX message at offset={offset}")
            position = offset + 16
            while position < offset + length:
                set_id, set_length = struct.unpack_from("!HH", content, position)
                self.decode_set(set_id, content[position + 4 : position + set_length])
                position += set_length
            offset += length
        return self.records

    def decode_set(self, set_id, body):
        position = 0
        while set_id == 2 and position < len(body):
            template_id, field_count = struct.unpack_from("!HH", body, position)
            fields = body[position + 4 : position + 4 + 4 * field_count]
            self.templates[template_id] = list(struct.iter_unpack("!HH", fields))
            position += 4 + 4 * field_count
        if set_id != 2 and set_id not in self.templates:
            self.undecodable_set_count += 1
            return
        while position < len(body):
            values = {}
            for element, size in self.templates[set_id]:
                values[element] = body[position : position + size]
                position += size
            numbers = {element: int.from_bytes(value, "big") for element, value in values.items()}
            self.records.append(
                {
                    "src_addr": str(ipaddress.ip_address(values.get(8) or values[27])),
                    "dst_addr": str(ipaddress.ip_address(values.get(12) or values[28])),
                    "src_port": numbers[7],
                    "dst_port": numbers[11],
                    "protocol": numbers[4],
                    "packets": numbers[2],
                    "bytes": numbers[1],
                    "tcp_flags": numbers[6],
                    "first_ms": numbers[152],
                    "last_ms": numbers[153],
                    "elements": numbers,
                }
            )


def decode_ipfix(content):
    return IpfixDecoder().decode_messages(content)


def get_flow_key(row):
    return tuple(row[field] for field in KEY_FIELDS)


def sum_bytes_by_flow(rows):
    totals = collections.Counter()
    for row in rows:
        totals[get_flow_key(row)] += row["bytes"]
    return totals


def run_script(shows_bug):
    """Exits with 1 if shows_bug(is_control) is true, 0 if it is false and 2 if it raises."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("--control", action="store_true", help="omit the trigger")
    is_control = parser.parse_args().control
    try:
        has_bug = shows_bug(is_control)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("result:", "the bug shows" if has_bug else "no bug")
    sys.exit(1 if has_bug else 0)
