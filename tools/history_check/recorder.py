"""Runs a scenario on the testbed and records the clients' history."""

import json
import re
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from datetime import datetime
from functools import partial
from pathlib import Path

from .clients import Clients, read_clock_us
from .commands import CommandRunner
from .followers import Followers
from .history import Fault, History, Row, Setup
from .operator_actions import Operator
from .prefixes import select_sample_prefix
from .route_tables import RouteImporter
from .scenario import list_link_events, list_testbed_events, read_scenario, read_table
from .scenario import write_testbed_scenario
from .truth import read_true_arrivals, read_true_flows

FILE_POLL_SECONDS = 0.05
TRUE_EPOCH_FIELDS = ("true_byte_count", "true_flow_count", "missing_flow_count")
DAY_US = 86_400_000_000
RETENTION_PATTERN = re.compile(r"--retention-(days|bytes)=(\S+)")
FAULT_START_PATTERN = re.compile(r"^(\S+) info \S+ s: (\w+) of (\S+) begins$", re.MULTILINE)


def wait_for_json(path: Path, key: str, testbed: subprocess.Popen[bytes]) -> Row:
    """Returns the document at `path` once `key` has a nonzero value."""
    while testbed.poll() is None:
        with suppress(FileNotFoundError, json.JSONDecodeError):
            document: Row = json.loads(path.read_text())
            if document.get(key):
                return document
        time.sleep(FILE_POLL_SECONDS)
    raise RuntimeError(f"the testbed exited with status {testbed.returncode} before writing {path}")


def build_setup(scenario: Row, cluster: Row) -> Setup:
    flow_count = sum(float(row["flows"]) for row in read_table(scenario["demands"]))
    network, traffic = scenario["network"], scenario["traffic"]
    return Setup(
        first_epoch=cluster["start_us"] // cluster["epoch_us"],
        epoch_count=scenario["epoch_count"],
        epoch_us=cluster["epoch_us"],
        clock_skew_us=round(1000 * network.get("clock_skew_ms", 0)),
        record_budget=scenario["record_budget"],
        collector_count=len(cluster["api_urls"]),
        sample_prefix=select_sample_prefix(flow_count),
        link_event_times_us=[
            cluster["start_us"] + round(event["at"] * 1e6) for event in list_link_events(scenario)
        ],
        path_delay_us=round(1000 * network.get("path_delay_ms", 0)),
        convergence_us=round(1e6 * max(network.get("convergence_seconds", [0]))),
        has_unplanned_paths=any(traffic.get(key) for key in ("detour_share", "reentry_share")),
    )


def compute_retention_us(testbed_options: list[str], epoch_us: int) -> int | None:
    """A size limit guarantees only the last ended epoch. An age is rounded down to whole epochs."""
    limits = dict(RETENTION_PATTERN.findall(" ".join(testbed_options)))
    if not limits:
        return None
    age_us = 0 if "bytes" in limits else int(float(limits["days"]) * DAY_US)
    return max(age_us // epoch_us, 1) * epoch_us


def list_faults(scenario: Row, start_us: int, testbed_log: str) -> list[Fault]:
    """The testbed logs a fault after applying it, and never ends it before the scheduled time."""
    events = list_testbed_events(scenario)
    faults = []
    for timestamp, kind, node in FAULT_START_PATTERN.findall(testbed_log):
        if node.startswith(("router:", "collector:")):
            event = next(
                item for item in events if (item["kind"], item.get("node")) == (kind, node)
            )
            events.remove(event)
            # The log truncates timestamps to milliseconds.
            logged_us = round(datetime.fromisoformat(timestamp).timestamp() * 1e6) + 1000
            end_us = start_us + round((event["at"] + event["duration"]) * 1e6)
            faults.append(Fault(kind, node, logged_us, end_us))
    return faults


@contextmanager
def start_testbed(
    program: Path, scenario_path: Path, run_directory: Path, options: list[str]
) -> Iterator[subprocess.Popen[bytes]]:
    """The testbed logs to a file with the name of `run_directory` and the suffix .log."""
    command = [str(program), "testbed", str(scenario_path), f"--output={run_directory}", *options]
    with (
        run_directory.with_suffix(".log").open("w") as log,
        subprocess.Popen(command, stdout=log, stderr=log) as testbed,
    ):
        try:
            yield testbed
        finally:
            testbed.send_signal(signal.SIGINT)


def list_true_epochs(summary: Row, setup: Setup, fields: tuple[str, ...]) -> list[Row]:
    if summary.get("sample_divisor") != 1:
        return []
    return [
        {"epoch": epoch, **{name: row[name] for name in fields}}
        for epoch, row in zip(setup.list_epochs(), summary["epochs"])
    ]


def record_clients(
    program: Path,
    scenario: Row,
    run_directory: Path,
    testbed: subprocess.Popen[bytes],
    has_dump: bool,
    retains_all_epochs: bool,
) -> tuple[History, Row]:
    cluster = wait_for_json(run_directory / "cluster.json", "start_us", testbed)
    setup = build_setup(scenario, cluster)
    clients = Clients(cluster, setup)
    with ExitStack() as cleanup:
        runner = CommandRunner(program, Path(cluster["config_path"]), clients.operations)
        importer = RouteImporter(runner, setup)
        if (first_import := importer.import_table(setup.first_epoch - 1)).status != 200:
            raise RuntimeError(f"the first route import failed: {first_import.body}")
        operator = Operator(program, cluster, cleanup, runner)
        followers = Followers(program, cluster, setup, has_export=has_dump)
        followers.add_hunt()
        cleanup.callback(followers.stop_processes)
        follower_loops = [partial(followers.run_followers, clients.stop_event)] * retains_all_epochs
        with clients.start_loops(
            has_dump,
            *follower_loops,
            *(partial(clients.run_traffic_reader, index) for index in range(setup.collector_count)),
            partial(importer.run_importer, clients),
            partial(clients.run_event_reader, run_directory / "router-events.jsonl"),
            partial(clients.run_token_client, operator.create_token()),
            partial(operator.apply_events, scenario["event"], clients.stop_event),
        ):
            summary = wait_for_json(run_directory / "summary.json", "epochs", testbed)
        if retains_all_epochs:
            clients.operations += followers.collect_output()
        recovery_us = read_clock_us()
        clients.read_all_epochs(has_dump)
        clients.read_each_collector(clients.read_final_traffic_views)
        if retains_all_epochs:
            clients.read_whole_run()
        if has_dump and retains_all_epochs:
            clients.read_each_epoch("ports", "ports")
    log = run_directory.with_suffix(".log").read_text()
    faults = list_faults(scenario, cluster["start_us"], log) + operator.faults
    operations = clients.operations + operator.operations
    history = History(setup, operations, faults, recovery_us)
    return history, summary


def record_history(
    program: Path, scenario_path: Path, output_directory: Path, testbed_options: list[str]
) -> tuple[History, Row]:
    """Returns the history and the testbed's summary. `output_directory` must not exist."""
    scenario = read_scenario(scenario_path)
    output_directory.mkdir(parents=True)
    scenario_path, run_directory = output_directory / "scenario.toml", output_directory / "run"
    write_testbed_scenario(scenario_path, scenario)
    has_dump = "--dump" in testbed_options
    needs_reference = has_dump and "--no-check" in testbed_options
    options = [option for option in testbed_options if option != "--dump" or not needs_reference]
    options.append("--keep-running")
    with start_testbed(program, scenario_path, run_directory, options) as testbed:
        history, summary = record_clients(
            program,
            scenario,
            run_directory,
            testbed,
            has_dump,
            retains_all_epochs="--no-check" not in options,
        )
    setup = history.setup
    setup.retention_us = compute_retention_us(testbed_options, setup.epoch_us)
    history.true_epochs = list_true_epochs(summary, setup, TRUE_EPOCH_FIELDS)
    if needs_reference:
        # The traffic depends only on the scenario, so a second run can supply the truth.
        run_directory = output_directory / "reference"
        options = ["--dump", "--keep-running"]
        with start_testbed(program, scenario_path, run_directory, options) as testbed:
            reference = wait_for_json(run_directory / "summary.json", "epochs", testbed)
        history.true_epochs = list_true_epochs(reference, setup, ("true_byte_count",))
    if has_dump:
        history.true_flows = read_true_flows(run_directory, scenario, setup)
        history.true_arrivals = read_true_arrivals(run_directory, setup)
    return history, summary
