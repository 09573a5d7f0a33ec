"""Edge samples after compaction, a wipe and expiry, on two shards."""

import json
import shutil
import subprocess
import time
from contextlib import ExitStack

import pytest
from cluster_support import PROGRAM, wait_until
from collector_processes import CollectorProcesses
from collectors import BUILD_DIRECTORY, EPOCH_SECONDS, LOADER

ROUTER_COUNT = 3
HOUR_EPOCH_COUNT = 60
DAY_EPOCH_COUNT = 24 * HOUR_EPOCH_COUNT
# The last epochs of an hour, and the first of the next. Each part is on another shard.
PART_EPOCH_COUNT = 3
KEYS = ["epoch", "ingress_port", "egress_router", "ingress_router,egress_port"]


class SampleCluster:
    def __init__(self, directory, stack):
        self.collectors = CollectorProcesses(directory, ROUTER_COUNT)
        self.collectors.initialize_deployment("--collectors", *["127.0.0.1"] * 6)
        self.replicas = [stack.enter_context(ExitStack()) for _ in range(6)]
        past_epoch = int(time.time()) // EPOCH_SECONDS - 2 * DAY_EPOCH_COUNT
        self.first_epoch = past_epoch - past_epoch % (2 * HOUR_EPOCH_COUNT) - PART_EPOCH_COUNT
        self.peer_bytes = []  # By part.
        for part, index in enumerate((3, 0)):
            source = self.collectors.get_data_directory(index)
            source.mkdir()
            sizes = [self.get_part_epoch(part), PART_EPOCH_COUNT, ROUTER_COUNT, ROUTER_COUNT]
            command = [BUILD_DIRECTORY / "write_samples", source, *map(str, sizes)]
            self.peer_bytes.append(int(subprocess.check_output(command)))
            for offset in (1, 2):
                shutil.copytree(source, self.collectors.get_data_directory(index + offset))
        self.restart_replicas(range(6))

    def get_part_epoch(self, part):
        return self.first_epoch + part * PART_EPOCH_COUNT

    def restart_replicas(self, indexes, *options):
        for index in indexes:
            self.replicas[index].close()
            self.replicas[index].enter_context(self.collectors.run_replica(index, *options))

    def run_query(self, index, *options):
        start, end = (self.get_part_epoch(part) * EPOCH_SECONDS for part in (0, 2))
        options += (f"--from={start}", f"--to={end}", *self.collectors.get_client_options(index))
        command = [PROGRAM, "query", "--sampled", "--format=json", *options]
        return subprocess.run(command, capture_output=True, text=True, timeout=60)

    def read_answer(self, index, *options):
        def try_query():
            result = self.run_query(index, *options)
            assert result.returncode != 2, result.stderr
            return result.returncode == 0 and json.loads(result.stdout)

        answer = wait_until(try_query, 60, poll_seconds=0.2)
        return sorted(answer["rows"], key=str), answer["summary"]["sample"]

    def read_answers(self, index):
        return [self.read_answer(index, f"--group-by={keys}") for keys in KEYS]


@pytest.fixture
def cluster(tmp_path):
    with ExitStack() as stack:
        yield SampleCluster(tmp_path, stack)


def test_estimates_survive_compaction_and_a_wipe(cluster):
    [row], sample = cluster.read_answer(0, "--ingress-port=peer")
    assert (row["bytes"], sample["gaps"]) == (sum(cluster.peer_bytes), [])
    answers = cluster.read_answers(0)
    upload = [LOADER, "upload", cluster.collectors.get_config_path(), "1"]
    for epoch in range(cluster.get_part_epoch(1) - 1, cluster.get_part_epoch(1) + 2):
        subprocess.check_output([*upload, str(epoch), "1"], stdin=subprocess.DEVNULL)
    cluster.restart_replicas(range(6))
    for index in range(6):
        directory = cluster.collectors.get_data_directory(index)
        wait_until(lambda: len(list(directory.glob("runs/*.run"))) == 2, 90)
    assert cluster.read_answers(0) == answers

    # In the end, no replica has its original files.
    for indexes in ((0, 3), (1, 4), (2, 5)):
        for index in indexes:
            cluster.replicas[index].close()
            directory = cluster.collectors.get_data_directory(index)
            shutil.rmtree(directory)
            directory.with_suffix(".log").unlink()
        cluster.restart_replicas(indexes)
        for index in indexes:
            log_path = cluster.collectors.get_data_directory(index).with_suffix(".log")
            wait_until(lambda: "caught up" in log_path.read_text(), 60)
        assert cluster.read_answers(indexes[1]) == answers


def test_samples_of_an_unavailable_or_expired_shard_are_not_taken_for_zero(cluster):
    assert cluster.read_answer(0)[1]["gaps"] == []
    for index in (3, 4, 5):
        cluster.replicas[index].close()
    result = cluster.run_query(0)
    assert (result.returncode, result.stdout) == (1, "")

    cluster.restart_replicas((3, 4, 5), "--retention-bytes=1")
    epochs_directory = cluster.collectors.get_data_directory(3) / "epochs"
    wait_until(lambda: not (epochs_directory / str(cluster.get_part_epoch(1))).exists(), 60)
    for index in (0, 3):
        rows, sample = cluster.read_answer(index, "--ingress-port=peer")
        assert rows[0]["bytes"] <= cluster.peer_bytes[1]
        assert sample["observed_share"] <= rows[0]["bytes"] / sum(cluster.peer_bytes) + 0.01
        assert sample["gaps"][0]["start_us"] == sample["start_us"]
