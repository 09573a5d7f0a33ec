"""An epoch is saved while all clocks are ahead, and is recorded again after their correction."""

import json
import re
import subprocess
import time
from contextlib import ExitStack

from cluster_support import PROGRAM, wait_until
from collector_processes import CollectorProcesses
from collectors import LOADER

# The collectors must run for a few epochs before the epoch arrives, so a slow start needs more.
LEAD_SECONDS = (6, 20, 60)


def upload_epoch(collectors, epoch, router_count):
    """Returns the bytes of all these routers' records."""
    command = [LOADER, "upload", collectors.get_config_path(), "1", str(epoch), str(router_count)]
    output = subprocess.check_output(command, stdin=subprocess.DEVNULL, timeout=120)
    return json.loads(output)["bytes"]


def restart_collectors(collectors, stack, clock_seconds):
    stack.close()
    offset_us = round(1e6 * (clock_seconds - time.time()))
    for index in range(3):
        stack.enter_context(collectors.run_replica(index, clock_offset_us=offset_us))


def read_answer(collectors, *arguments):
    return json.loads(wait_until(lambda: collectors.try_client(*arguments, "--format=json"), 60))


def test_records_dated_in_the_future_stay_out_of_that_epochs_rows_and_bills(tmp_path):
    collectors = CollectorProcesses(tmp_path, router_count=2)
    collectors.initialize_deployment("--epoch-seconds=1")
    epoch = int(time.time())
    customers_path = tmp_path / "customers.csv"
    customers_path.write_text(
        "customer,prefix,from\nall,0.0.0.0/0,2020-01-01\nall,::/0,2020-01-01\n"
    )

    def sum_bytes(*options):
        answer = read_answer(collectors, "query", f"--epoch={epoch}", "--total", *options)
        return sum(row["bytes"] for row in answer["rows"])

    with ExitStack() as stack:
        restart_collectors(collectors, stack, epoch + 1)
        misdated_bytes = upload_epoch(collectors, epoch, router_count=1)
        for lead_seconds in LEAD_SECONDS:
            restart_collectors(collectors, stack, epoch - lead_seconds)
            time.sleep(lead_seconds + 1)
            if sum_bytes("--misdated") > 0:
                break
        assert sum_bytes() == 0

        # The first router's batch is the same again, so only the second router's is new.
        real_bytes = upload_epoch(collectors, epoch, router_count=2) - misdated_bytes
        assert sum_bytes() == real_bytes
        assert sum_bytes("--misdated") == misdated_bytes

        def read_complete_statement():
            collectors.try_client("billing", "register", customers_path)
            statements = read_answer(collectors, "billing", f"--from={epoch}", f"--to={epoch + 1}")
            return next((row for row in statements if row["missing_epoch_count"] == 0), None)

        assert wait_until(read_complete_statement, 60)["inbound_bytes"] == real_bytes


def test_export_sends_the_real_records_after_the_misdated_ones(tmp_path):
    collectors = CollectorProcesses(tmp_path, router_count=2)
    collectors.initialize_deployment("--epoch-seconds=1")
    epoch = int(time.time()) - 10
    command = [PROGRAM, "export", f"--config={collectors.get_config_path()}", f"--from={epoch}"]
    command += [f"--destination={tmp_path}/flows.ipfix", f"--state-directory={tmp_path}/state"]
    command.append("--revision-window=0")

    def export_records():
        counts = []

        def run_export():
            result = subprocess.run(command, stderr=subprocess.PIPE, text=True, timeout=120)
            counts.extend(re.findall(rf"exported (\d+) records of epoch {epoch}", result.stderr))
            return result.returncode == 0

        wait_until(run_export, 60)
        return sum(map(int, counts))

    def count_flows(*options):
        answer = read_answer(collectors, "query", f"--epoch={epoch}", "--total", *options)
        return sum(row["flows"] for row in answer["rows"])

    with ExitStack() as stack:
        restart_collectors(collectors, stack, epoch + 2)
        upload_epoch(collectors, epoch, router_count=1)
        assert export_records() == count_flows() > 0
        for lead_seconds in LEAD_SECONDS:
            restart_collectors(collectors, stack, epoch - lead_seconds)
            time.sleep(lead_seconds + 1)
            if count_flows("--misdated") > 0:
                break
        upload_epoch(collectors, epoch, router_count=2)
        real_count = count_flows()
        assert export_records() == real_count > 0
        assert export_records() == 0
