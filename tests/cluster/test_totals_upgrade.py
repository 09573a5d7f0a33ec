"""Long-term totals during a rolling upgrade. FLOWSTITCH_OLD is the program of release 0.6.0."""

import json
import os
import time
from collections import Counter
from contextlib import ExitStack

import collectors as collector_module
import pytest
from cluster_support import PROGRAM, REPOSITORY, wait_until
from stored_release import restore_collectors
from test_totals import read_totals

OLD_PROGRAM = os.environ.get("FLOWSTITCH_OLD")
RELEASE_DIRECTORY = REPOSITORY / "tests/data/release-0.6.0"
pytestmark = pytest.mark.skipif(not OLD_PROGRAM, reason="needs FLOWSTITCH_OLD")


def test_totals_begin_with_the_last_upgraded_replica(tmp_path, monkeypatch):
    expected = Counter()
    for row in map(json.loads, (RELEASE_DIRECTORY / "flows.jsonl").read_text().splitlines()):
        expected[row["protocol"]] += row["bytes"]
    monkeypatch.setattr(collector_module, "PROGRAM", OLD_PROGRAM)
    collectors = restore_collectors(RELEASE_DIRECTORY, tmp_path)
    stacks = [ExitStack() for _ in range(3)]

    def restart_replica(index, program, retention_days):
        stacks[index].close()
        monkeypatch.setattr(collector_module, "PROGRAM", program)
        option = f"--retention-days={retention_days}"
        stacks[index].enter_context(collectors.run_replica(index, option))

    def read_bytes(index):
        rows = read_totals(collectors, index, "--protocols", "--from=0")
        return {row["protocol"]: row["bytes"] for row in rows}

    def count_flows():
        output = wait_until(lambda: collectors.try_client("query", "--from=0", "--format=json"), 60)
        return len(json.loads(output)["rows"])

    def list_partitions():
        return sorted(tmp_path.glob("collector-?/epochs/[67]????"))

    with stacks[0], stacks[1], stacks[2]:
        for index in range(3):
            restart_replica(index, OLD_PROGRAM, 36500)
        flow_count = count_flows()
        for index in range(2):
            restart_replica(index, PROGRAM, 0)
            assert read_bytes(index) == expected
        # Without the hold, both upgraded replicas would vote within two epochs of 4 s.
        time.sleep(16)
        assert (count_flows(), list_partitions()) == (flow_count, [])
        stacks[2].close()
        restart_replica(0, PROGRAM, 0)  # It has not seen the release of replica 2.
        time.sleep(16)
        assert (count_flows(), list_partitions()) == (flow_count, [])

        restart_replica(2, PROGRAM, 0)
        wait_until(lambda: count_flows() == 0, 90, poll_seconds=0.5)
        assert list_partitions()
        assert [read_bytes(index) for index in range(3)] == [expected] * 3
