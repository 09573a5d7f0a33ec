"""`query --follow` and `export --follow` with records that arrive 15 epochs late."""

import csv
import json
import resource
import signal
import socket
import subprocess
import time
import tomllib
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
from cluster_support import PROGRAM, run_flowstitch, wait_until
from collectors import EPOCH_SECONDS, LOADER, Collectors

KEY_FIELDS = ("epoch", "src_addr", "src_port", "dst_addr", "dst_port", "protocol")
FILTER = "--filter=src port < 3000"
TIMEOUT_SECONDS = 90
TEMPLATE_SET_ID = 2


@pytest.fixture(scope="module")
def config_path(tmp_path_factory):
    collectors = Collectors(tmp_path_factory.mktemp("following"), 3)
    collectors.initialize_deployment()
    with ExitStack() as stack:
        for index in range(3):
            stack.enter_context(collectors.run_replica(index))
        for log_path in collectors.directory.glob("collector-*.log"):
            wait_until(lambda: "caught up" in log_path.read_text())
        yield collectors.get_config_path()


def get_past_epoch(age):
    return int(time.time()) // EPOCH_SECONDS - age


def upload_routers(config_path, epoch, router_count):
    command = [LOADER, "upload", config_path, "1", str(epoch), str(router_count)]
    return json.loads(subprocess.check_output(command, stdin=subprocess.DEVNULL))["flows"]


@contextmanager
def run_follower(config_path, directory, *arguments):
    command = [PROGRAM, *arguments, "--follow", "--config", config_path]
    with (directory / "output").open("ab") as output, (directory / "log").open("ab") as log:
        with subprocess.Popen(command, stdout=output, stderr=log) as process:
            try:
                yield
            finally:
                process.terminate()
    assert process.returncode == 0, (directory / "log").read_text()


def wait_for_log(directory, text):
    wait_until(lambda: text in (directory / "log").read_text(), TIMEOUT_SECONDS)


def wait_for_lines(directory, line_count):
    path = directory / "output"
    wait_until(lambda: path.read_text().count("\n") >= line_count, TIMEOUT_SECONDS)


def list_flows(rows):
    return sorted(tuple(str(row[field]) for field in (*KEY_FIELDS, "bytes")) for row in rows)


def test_followed_query_prints_each_flow_once_across_a_restart(config_path, tmp_path):
    def read_expected_flows():
        options = ["--config", config_path, "--from=20m", FILTER, "--format=jsonl"]
        return list_flows(map(json.loads, run_flowstitch("query", *options).stdout.splitlines()))

    epoch = get_past_epoch(15)
    query = ["query", "--from=20m", FILTER]
    for router_count in (1, 2):
        state = f"--state-directory={tmp_path / 'state'}"
        with run_follower(config_path, tmp_path, *query, "--format=jsonl", state):
            upload_routers(config_path, epoch, router_count)
            upload_routers(config_path, epoch + router_count, 1)
            expected = read_expected_flows()
            wait_for_lines(tmp_path, len(expected))
    rows = list(map(json.loads, (tmp_path / "output").read_text().splitlines()))
    assert list_flows(rows) == expected
    assert {row["change"] for row in rows} == {"new"}

    (tmp_path / "output").unlink()
    with run_follower(config_path, tmp_path, *query, "--format=csv"):
        wait_for_lines(tmp_path, 1 + len(expected))
    assert list_flows(csv.DictReader((tmp_path / "output").read_text().splitlines())) == expected


def test_resumed_query_removes_a_torn_row_and_repeats_no_header(config_path, tmp_path):
    epoch = get_past_epoch(160)
    upload_routers(config_path, epoch, 1)
    query = ["query", FILTER, "--format=csv", f"--from={epoch * EPOCH_SECONDS}"]
    line_count = run_flowstitch(*query, "--config", config_path).stdout.count("\n")
    query += ["--revision-window=1000", f"--state-directory={tmp_path / 'state'}"]
    with run_follower(config_path, tmp_path, *query):
        wait_for_lines(tmp_path, line_count)

    # The files after a power loss within the first row.
    output_path, state_path = tmp_path / "output", tmp_path / "state/state.json"
    lines = output_path.read_text().splitlines()
    output_path.write_text(f"{lines[0]}\n{lines[1][:20]}" + "\0" * 70_000)
    state = json.loads(state_path.read_text())
    state_path.write_text(json.dumps({**state, "revisions": [[state["revisions"][0][0], ""]]}))
    for log_path in tmp_path.glob("state/*.log"):
        log_path.unlink()
    with run_follower(config_path, tmp_path, *query):
        wait_for_lines(tmp_path, line_count)
    assert sorted(output_path.read_text().splitlines()) == sorted(lines)


def test_empty_list_matches_nothing(config_path, tmp_path):
    epoch = get_past_epoch(50)
    upload_routers(config_path, epoch, 1)
    (tmp_path / "list").write_text("# No entries today\n")
    (tmp_path / "origins").write_text("10.0.0.0/8,64500\n")
    query = ["query", "--config", config_path, "--epoch", epoch, "--format=jsonl", "--limit=1"]
    assert run_flowstitch(*query).stdout != ""
    for options in ([], ["--as-table", tmp_path / "origins"]):
        assert run_flowstitch(*query, "--prefix-file", tmp_path / "list", *options).stdout == ""


def test_export_sends_late_records_and_reports_those_beyond_its_window(config_path, tmp_path):
    epoch = get_past_epoch(30)
    flow_count = upload_routers(config_path, epoch, 1)
    upload_routers(config_path, epoch + 1, 1)
    export = ["export", "--from=35m", "--destination=/dev/null"]
    export += ["--state-directory", tmp_path / "state"]
    with run_follower(config_path, tmp_path, *export):
        wait_for_log(tmp_path, f"exported {flow_count} records of epoch {epoch + 1}")
    (tmp_path / "log").unlink()
    with run_follower(config_path, tmp_path, *export):
        upload_routers(config_path, epoch, 2)
        wait_for_log(tmp_path, f"exported {flow_count} records of epoch {epoch}")
    export += ["--revision-window=0", "--config", config_path]
    assert "omitted" not in run_flowstitch(*export).stderr
    upload_routers(config_path, epoch, 3)
    assert f"{flow_count} records of epoch {epoch} (" in run_flowstitch(*export).stderr
    assert "omitted" not in run_flowstitch(*export).stderr


def make_export_command(config_path, directory, first_epoch, epoch_count):
    start, end = (EPOCH_SECONDS * epoch for epoch in (first_epoch, first_epoch + epoch_count))
    return [
        *("export", f"--config={config_path}", f"--from={start}", f"--to={end}"),
        *(f"--destination={directory / 'flows.ipfix'}", f"--state-directory={directory / 'state'}"),
    ]


def run_with_file_size_limit(limit_bytes, *arguments, stdout=None):
    def set_limit():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (limit_bytes, limit_bytes))

    options = {"stdout": stdout, "stderr": subprocess.PIPE, "timeout": TIMEOUT_SECONDS}
    result = subprocess.run([PROGRAM, *arguments], preexec_fn=set_limit, text=True, **options)
    assert result.returncode == 1 and "cannot write to" in result.stderr, result.stderr


@pytest.mark.parametrize("window_minutes, age", [(1000, 100), (0, 110)])
def test_epoch_that_is_saved_after_a_later_one_is_output_or_reported(
    config_path, tmp_path, window_minutes, age
):
    epoch = get_past_epoch(age)
    export = make_export_command(config_path, tmp_path, epoch, 3)
    export.append(f"--revision-window={window_minutes}")
    upload_routers(config_path, epoch + 2, 1)
    run_flowstitch(*export)
    flow_count = upload_routers(config_path, epoch, 1)
    log = run_flowstitch(*export).stderr
    assert f"{flow_count} records of epoch {epoch}" in log
    assert ("omitted" in log) == (window_minutes == 0)


@pytest.mark.parametrize("free_bytes", [0, 10])
def test_failed_write_removes_only_its_own_bytes(config_path, tmp_path, free_bytes):
    epoch = get_past_epoch(120 + free_bytes)
    upload_routers(config_path, epoch, 1)
    path = tmp_path / "flows.ipfix"
    size = 100_000_000  # Greater than any file of the state.
    with path.open("ab") as output:
        output.truncate(size)
        export = make_export_command(config_path, tmp_path, epoch, 1)
        run_with_file_size_limit(size + free_bytes, *export)
        assert path.stat().st_size == size
        query = ["query", "--follow", FILTER, *export[1:3]]
        run_with_file_size_limit(size + free_bytes, *query, stdout=output)
        assert path.stat().st_size == size


def test_followed_query_syncs_its_output_before_its_state(config_path, tmp_path):
    epoch = get_past_epoch(140)
    upload_routers(config_path, epoch, 1)
    log_name = f"{epoch * EPOCH_SECONDS * 10**6}.log"
    command = ["strace", "-D", "-y", "-e", "trace=fsync,fdatasync", PROGRAM, "query", "--follow"]
    command += [FILTER, f"--config={config_path}", f"--from={epoch * EPOCH_SECONDS}"]
    command.append(f"--state-directory={tmp_path / 'state'}")
    with (tmp_path / "output").open("ab") as output, (tmp_path / "log").open("ab") as log:
        with subprocess.Popen(command, stdout=output, stderr=log) as process:
            try:
                wait_for_log(tmp_path, log_name)
            finally:
                process.terminate()
    assert f"{tmp_path / 'output'}>" in (tmp_path / "log").read_text().partition(log_name)[0]


def test_export_repeats_its_templates_while_its_clock_stands_still(config_path):
    epoch = get_past_epoch(150)
    upload_routers(config_path, epoch, 1)
    [library_path] = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    environment = {
        "LD_PRELOAD": str(library_path),
        "FAKETIME": time.strftime("%F %T", time.gmtime()),
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "TZ": "UTC",
    }
    with socket.socket(type=socket.SOCK_DGRAM) as receiver:
        receiver.bind(("127.0.0.1", 0))
        receiver.settimeout(TIMEOUT_SECONDS)
        command = [PROGRAM, "export", f"--config={config_path}", f"--epoch={epoch}", "--rate=10"]
        command.append(f"--destination=udp://127.0.0.1:{receiver.getsockname()[1]}")
        with subprocess.Popen(command, env=environment) as process:
            try:
                set_ids = [int.from_bytes(receiver.recv(2000)[16:18]) for _ in range(25)]
            finally:
                process.kill()
    assert set_ids.count(TEMPLATE_SET_ID) >= 2


def start_shard(stack, collectors, shard, *options, first_clock_offset_us=0):
    for index in range(3 * shard, 3 * shard + 3):
        offset_us = first_clock_offset_us if index == 0 else 0
        stack.enter_context(collectors.run_replica(index, *options, clock_offset_us=offset_us))


def test_expiry_on_one_shard_removes_no_row(tmp_path):
    collectors = Collectors(tmp_path, 3)
    collectors.initialize_deployment("--collectors=" + ",".join(["127.0.0.1"] * 6))
    config_path, old_epoch = collectors.get_config_path(), get_past_epoch(100)
    query = ["query", FILTER, "--format=jsonl", "--from=3h", f"--state-directory={tmp_path}/state"]

    def follow_until(epoch):
        upload_routers(config_path, epoch, 1)
        with run_follower(config_path, tmp_path, *query, "--revision-window=600"):
            output_path = tmp_path / "output"
            wait_until(lambda: f'"epoch":{epoch}' in output_path.read_text(), TIMEOUT_SECONDS)

    with ExitStack() as stack:
        start_shard(stack, collectors, 0)
        with ExitStack() as first_run:
            start_shard(first_run, collectors, 1)
            collectors.wait_until_ready()
            follow_until(old_epoch)
            upload_routers(config_path, get_past_epoch(1), 1)
        start_shard(stack, collectors, 1, "--retention-bytes=1")
        expired_paths = [tmp_path / f"collector-{index}/epochs/{old_epoch}" for index in (3, 4, 5)]
        wait_until(lambda: not any(map(Path.exists, expired_paths)), TIMEOUT_SECONDS)
        follow_until(get_past_epoch(2))
    lines = (tmp_path / "output").read_text().splitlines()
    assert {json.loads(line)["change"] for line in lines} == {"new"}


def test_follower_outvotes_a_fast_collector_clock(tmp_path):
    collectors = Collectors(tmp_path, 3)
    collectors.initialize_deployment()
    config_path = collectors.get_config_path()
    address = tomllib.loads(config_path.read_text())["collector"][0]["api_address"]
    with ExitStack() as stack:
        start_shard(stack, collectors, 0, first_clock_offset_us=7200 * 10**6)
        collectors.wait_until_ready()
        upload_routers(config_path, get_past_epoch(15), 1)
        options = [FILTER, "--format=jsonl", "--from=30m", f"--url=https://{address}"]
        with run_follower(config_path, tmp_path, "query", *options):
            wait_for_lines(tmp_path, 1)


@pytest.mark.parametrize("option", ["--from", "--to", "--epoch"])
def test_empty_time_option_is_refused(config_path, option):
    result = run_flowstitch("query", option, "", "--config", config_path, expected_status=2)
    assert f"{option}: the value is empty" in result.stderr
