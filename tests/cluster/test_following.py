"""`query --follow` and `export --follow` with records that arrive 15 epochs late."""

import csv
import json
import subprocess
import time
from contextlib import ExitStack, contextmanager

import pytest
from cluster_support import PROGRAM, run_flowstitch, wait_until
from collectors import EPOCH_SECONDS, LOADER, Collectors

KEY_FIELDS = ("epoch", "src_addr", "src_port", "dst_addr", "dst_port", "protocol")
FILTER = "--filter=src port < 3000"
TIMEOUT_SECONDS = 90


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
