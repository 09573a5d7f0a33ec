"""Clock steps, size limits, restarts and backups of collectors that hold a stored data set."""

import json
import os
import shutil
import signal
import subprocess
import time
from contextlib import ExitStack

import pytest
from cluster_support import PROGRAM, wait_until
from stored_release import RELEASE_DIRECTORIES, read_first_epoch, restore_collectors

RELEASE_DIRECTORY = RELEASE_DIRECTORIES[2]
EPOCH_SECONDS = 4
START_SECONDS = read_first_epoch(RELEASE_DIRECTORY) * EPOCH_SECONDS
PERIOD = [f"--from={START_SECONDS}", f"--to={START_SECONDS + 2 * EPOCH_SECONDS}"]
FLOWS = list(map(json.loads, (RELEASE_DIRECTORY / "flows.jsonl").read_text().splitlines()))
CLOCK_STEP_US = 20 * 86_400 * 1_000_000


class StoredShard:
    def __init__(self, directory):
        self.collectors = restore_collectors(RELEASE_DIRECTORY, directory)
        self.stacks = [ExitStack() for _ in range(3)]
        self.process_ids = {}

    def restart_replica(self, index, *options, clock_offset_us=0):
        self.stacks[index].close()
        replica = self.collectors.run_replica(index, *options, clock_offset_us=clock_offset_us)
        self.process_ids[index] = self.stacks[index].enter_context(replica)

    def kill_replica(self, index):
        os.kill(self.process_ids.pop(index), signal.SIGKILL)
        self.stacks[index].close()

    def run_client(self, index, *arguments):
        """Asks collector `index`, or all of them in turn if that is None."""
        options = ["--config", self.collectors.get_config_path()]
        if index is not None:
            options = self.collectors.get_client_options(index)
        command = [PROGRAM, *arguments, "--format=json", *options]
        return subprocess.run(command, capture_output=True, text=True, timeout=60)

    def wait_for_json(self, index, *arguments):
        def read_output():
            result = self.run_client(index, *arguments)
            return result.returncode == 0 and result.stdout

        return json.loads(wait_until(read_output, 60, poll_seconds=0.2))

    def wait_until_healthy(self):
        def is_healthy():
            replicas = self.wait_for_json(None, "status")["replicas"]
            return all(replica["state"] == "healthy" for replica in replicas)

        wait_until(is_healthy, 60, poll_seconds=0.2)

    def assert_history_is_served(self, index):
        rows = self.wait_for_json(index, "query", *PERIOD)["rows"]
        assert sorted(row["bytes"] for row in rows) == sorted(row["bytes"] for row in FLOWS)
        [statement] = self.wait_for_json(index, "billing", *PERIOD)
        assert statement["inbound_bytes"] == sum(row["bytes"] for row in FLOWS)


@pytest.fixture
def shard(tmp_path):
    stored_shard = StoredShard(tmp_path)
    with stored_shard.stacks[0], stored_shard.stacks[1], stored_shard.stacks[2]:
        for index in range(3):
            stored_shard.restart_replica(index)
        stored_shard.wait_until_healthy()
        yield stored_shard


def test_replica_with_a_slow_clock_hides_no_epoch(shard):
    shard.restart_replica(1, clock_offset_us=-2 * 3600 * 10**6)
    shard.wait_until_healthy()
    shard.assert_history_is_served(1)


def test_clock_step_is_named_and_deletes_nothing(shard):
    shard.restart_replica(1, clock_offset_us=CLOCK_STEP_US)
    shard.wait_until_healthy()
    for index in (0, 1):
        [error] = wait_until(lambda: shard.wait_for_json(index, "status")["clock_errors"], 60)
        assert error == {"node": "collector-1", "offset_us": pytest.approx(CLOCK_STEP_US, rel=1e-4)}
    for clock_offset_us in (CLOCK_STEP_US, 0):
        for index in range(3):
            shard.restart_replica(index, clock_offset_us=clock_offset_us)
        shard.wait_until_healthy()
        time.sleep(EPOCH_SECONDS / 2)  # Retention runs twice.
        shard.assert_history_is_served(0)


def test_replica_with_a_released_marker_in_the_future_refills_itself(shard):
    shard.kill_replica(0)
    directory = shard.collectors.get_data_directory(0)
    shutil.rmtree(directory / "epochs")
    (directory / "first-retained-epoch").mkdir()
    (directory / f"first-retained-epoch/{int(time.time()) // EPOCH_SECONDS + 100_000}").touch()
    shard.restart_replica(0)
    for index in (1, 0):
        shard.assert_history_is_served(index)


def test_size_limit_of_one_replica_hides_nothing(shard):
    shard.restart_replica(0, "--retention-bytes=1")
    log_path = shard.collectors.get_data_directory(0).with_suffix(".log")
    wait_until(lambda: "above the size limit" in log_path.read_text(), 60)
    for index in (0, 1):
        shard.assert_history_is_served(index)


def test_restart_beside_a_dead_replica_is_served_and_a_crash_names_the_remedy(shard):
    shard.kill_replica(2)
    shard.restart_replica(1)
    for index in (0, 1):
        shard.assert_history_is_served(index)
    shard.kill_replica(1)
    shard.restart_replica(1)
    assert "collector 2, with an empty data" in shard.run_client(0, "query", *PERIOD).stderr


def test_backup_of_a_running_replica_restores_the_shard(shard, tmp_path):
    archive_path = tmp_path / "backup.tar"
    command = ["tar", "-cf", archive_path, "--exclude=merge.overlay", "--ignore-failed-read", "."]
    # Status 1 means that a file changed while it was read.
    assert subprocess.run(command, cwd=shard.collectors.get_data_directory(1)).returncode <= 1
    for index in range(3):
        shard.kill_replica(index)
        shutil.rmtree(shard.collectors.get_data_directory(index))
    shutil.unpack_archive(archive_path, shard.collectors.get_data_directory(2))
    for index in range(3):
        shard.restart_replica(index)
    shard.wait_until_healthy()
    shard.kill_replica(2)
    shard.assert_history_is_served(0)
