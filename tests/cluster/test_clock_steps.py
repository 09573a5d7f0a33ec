"""Wrong system clocks on running nodes, and the reset of a wrong time that was admitted."""

import json
import re
import subprocess
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

from cluster_support import (
    PROGRAM,
    append_table,
    generate_scenario,
    run_flowstitch,
    start_cluster,
    wait_until,
)
from collector_processes import CollectorProcesses
from collectors import LOADER

DAY_US = 86_400 * 10**6
CUSTOMERS = "customer,prefix,from\nall,0.0.0.0/0,2020-01-01\nall,::/0,2020-01-01\n"


def upload_epoch(collectors, epoch, seed):
    """Returns the bytes of one router's records."""
    command = [LOADER, "upload", collectors.get_config_path(), str(seed), str(epoch), "1"]
    output = subprocess.check_output(command, stdin=subprocess.DEVNULL, timeout=120)
    return json.loads(output)["bytes"]


def restart_collectors(collectors, stack, clock_seconds):
    stack.close()
    offset_us = round(1e6 * (clock_seconds - time.time()))
    for index in range(3):
        stack.enter_context(collectors.run_replica(index, clock_offset_us=offset_us))


def read_answer(collectors, *arguments):
    return json.loads(wait_until(lambda: collectors.try_client(*arguments, "--format=json"), 60))


def sum_rows(collectors, epoch, field):
    answer = read_answer(collectors, "query", f"--epoch={epoch}", "--total")
    return sum(row[field] for row in answer["rows"])


def read_billed_bytes(collectors, epoch):
    def read_complete_statement():
        statements = read_answer(collectors, "billing", f"--from={epoch}", f"--to={epoch + 1}")
        return next((row for row in statements if row["missing_epoch_count"] == 0), None)

    return wait_until(read_complete_statement, 60)["inbound_bytes"]


def sum_flow_bytes(cluster, dump_name):
    """Over all epochs, because the clocks' small offsets move some packets to an adjacent one."""
    totals = Counter()
    for row in cluster.read_dump(dump_name):
        totals[row["src_addr"], row["dst_addr"], row["src_port"], row["dst_port"]] += row["bytes"]
    return totals


def step_system_clock(node, step_us):
    path = Path(node["data_directory"]).with_name("clock-step-us")
    path.with_suffix(".new").write_text(str(step_us))
    path.with_suffix(".new").rename(path)


def test_one_fast_collector_clock_makes_no_report_final(tmp_path):
    options = ["--family", "mesh", "--epochs", 1, "--epoch-seconds", 6]
    scenario = generate_scenario(tmp_path, *options)
    append_table(scenario, "event", at=0, kind="kill", node="router:r1", duration=3600)
    with start_cluster(scenario, tmp_path / "run") as cluster:
        epoch_us = cluster.description["epoch_us"]
        step_system_clock(cluster.description["nodes"]["collector:0"], 60 * epoch_us)
        wait_until(lambda: cluster.get_json("/v1/status", 1)["clock_errors"])
        wait_until(lambda: cluster.get_json("/v1/report")["epoch"] >= cluster.first_epoch)
        for path in ("/v1/report", "/v1/coverage"):
            coverage = cluster.get_json(path, epoch=cluster.first_epoch)
            assert "r1" in [gap["router"] for gap in coverage["gaps"]]
            assert not coverage["is_final"]


def test_steps_of_all_system_clocks_lose_and_misdate_no_flow(tmp_path):
    options = ["--epochs", 5, "--epoch-seconds", 3, "--budget", 20_000]
    with start_cluster(generate_scenario(tmp_path, *options), tmp_path / "run") as cluster:
        nodes = [
            node
            for name, node in cluster.description["nodes"].items()
            if not name.startswith("etcd")
        ]

        def list_offsets_us():
            return [error["offset_us"] for error in cluster.get_json("/v1/status")["clock_errors"]]

        wait_until(lambda: time.time() * 1e6 > cluster.description["start_us"])
        for step_us in (20 * DAY_US, -DAY_US):
            for node in nodes:
                step_system_clock(node, step_us)
            expected_offsets = [step_us // DAY_US] * len(nodes)
            wait_until(
                lambda: [round(offset / DAY_US) for offset in list_offsets_us()] == expected_offsets
            )
        summary = cluster.wait_for_summary()
        assert summary["violations"] == []
        assert sum_flow_bytes(cluster, "flows") == sum_flow_bytes(cluster, "truth") != {}
        for node in nodes:
            step_system_clock(node, 0)
        wait_until(lambda: list_offsets_us() == [])


def test_reset_replaces_the_rows_bills_and_export_of_a_wrong_time(tmp_path):
    collectors = CollectorProcesses(tmp_path, router_count=2)
    collectors.initialize_deployment("--epoch-seconds=1")
    config_option = f"--config={collectors.get_config_path()}"
    (tmp_path / "customers.csv").write_text(CUSTOMERS)
    past_epoch = int(time.time()) - 5
    epoch = past_epoch + 600
    command = [PROGRAM, "export", config_option, f"--from={epoch}", "--revision-window=0"]
    command += [f"--destination={tmp_path}/flows.ipfix", f"--state-directory={tmp_path}/state"]

    def export_records():
        counts = []

        def run_export():
            result = subprocess.run(command, stderr=subprocess.PIPE, text=True, timeout=120)
            counts.extend(re.findall(rf"exported (\d+) records of epoch {epoch}", result.stderr))
            return result.returncode == 0

        wait_until(run_export, 60)
        return sum(map(int, counts))

    def reset_clock(index, *options, expected_status=0):
        options += (config_option, f"--data-directory={collectors.get_data_directory(index)}")
        return run_flowstitch("reset-clock", *options, expected_status=expected_status)

    with ExitStack() as stack:
        # New collectors have no other time than that of their system clocks.
        restart_collectors(collectors, stack, epoch + 40)
        wait_until(lambda: collectors.try_client("billing", "register", tmp_path / "customers.csv"))
        past_bytes = upload_epoch(collectors, past_epoch, seed=1)
        wrong_bytes = upload_epoch(collectors, epoch, seed=2)
        assert read_billed_bytes(collectors, past_epoch) == past_bytes
        assert read_billed_bytes(collectors, epoch) == wrong_bytes
        assert export_records() == sum_rows(collectors, epoch, "flows") > 0

        restart_collectors(collectors, stack, time.time())
        status = read_answer(collectors, "status")
        assert status["time_us"] > epoch * 10**6
        assert "another process" in reset_clock(0, expected_status=2).stderr
        stack.close()
        for index in range(3):
            assert "--delete-future-data" in reset_clock(index, expected_status=2).stderr
            reset_clock(index, "--delete-future-data")
        restart_collectors(collectors, stack, time.time())
        assert sum_rows(collectors, past_epoch, "bytes") == past_bytes
        assert read_answer(collectors, "status")["time_us"] < epoch * 10**6

        stack.close()
        for index in range(3):
            reset_clock(index, "--delete-future-data")
        restart_collectors(collectors, stack, epoch + 40)  # Instead of waiting for that time.
        real_bytes = upload_epoch(collectors, epoch, seed=3)
        assert sum_rows(collectors, epoch, "bytes") == real_bytes != wrong_bytes
        assert read_billed_bytes(collectors, epoch) == real_bytes
        assert read_billed_bytes(collectors, past_epoch) == past_bytes
        assert export_records() == sum_rows(collectors, epoch, "flows")
        assert export_records() == 0
