"""Collector processes with damaged, outdated and full disks, under uploads from load_routers."""

import os
import resource
import shutil
import signal
import subprocess
import time
from contextlib import ExitStack

import pytest
from cluster_support import wait_until
from collector_processes import CollectorProcesses
from verify_saved import ROUTER_LOADER, parse_batches, read_batches

EPOCH_SECONDS = 4
ROUTER_COUNT = 2
# With SIGXFSZ ignored, a write beyond the file size limit fails as it does on a full disk.
IGNORE_SIZE_SIGNAL = ["env", "--ignore-signal=XFSZ"]


class Shard(CollectorProcesses):
    def __init__(self, directory):
        super().__init__(directory, ROUTER_COUNT)
        self.initialize_deployment("--epoch-seconds", EPOCH_SECONDS)
        self.epoch = int(time.time()) // EPOCH_SECONDS - 10
        self.stacks = [ExitStack() for _ in range(3)]
        self.process_ids = {}

    def start_replica(self, index, *options):
        replica = self.run_replica(index, *options, launcher=IGNORE_SIZE_SIGNAL)
        self.process_ids[index] = self.stacks[index].enter_context(replica)

    def kill_replica(self, index):
        os.kill(self.process_ids.pop(index), signal.SIGKILL)
        self.stacks[index].close()

    def wait_for_log(self, index, text, count=1):
        path = self.get_data_directory(index).with_suffix(".log")
        wait_until(lambda: path.read_text().count(text) >= count)

    def get_load_command(self, epoch, round_count):
        workload = [1, epoch, 0, ROUTER_COUNT, round_count]
        return [ROUTER_LOADER, self.get_config_path(), *map(str, workload)]

    def upload_batches(self, epoch, round_count=1):
        command = self.get_load_command(epoch, round_count)
        return parse_batches(subprocess.check_output(command, text=True, timeout=300))

    def read_replica(self, index, epoch):
        """The batches that one replica returns, or None if it refuses to answer."""
        try:
            return read_batches(epoch, self.get_client_options(index))
        except SystemExit:
            return None

    def wait_for_answer(self, index, epoch):
        return wait_until(lambda: self.read_replica(index, epoch))

    def list_segments(self, index, epoch):
        return sorted(self.get_data_directory(index).glob(f"epochs/{epoch}/*.objects"))

    def wait_for_three_copies(self, epoch):
        def get_size(index):
            return sum(path.stat().st_size for path in self.list_segments(index, epoch))

        wait_until(lambda: get_size(0) == get_size(1) == get_size(2))


@pytest.fixture
def shard(tmp_path):
    running_shard = Shard(tmp_path)
    with running_shard.stacks[0], running_shard.stacks[1], running_shard.stacks[2]:
        for index in range(3):
            running_shard.start_replica(index)
        for index in range(3):
            running_shard.wait_for_log(index, "caught up")
        yield running_shard


def flip_bits(content):
    for offset in range(1000, len(content), len(content) // 5):
        content[offset] ^= 1
    return content


def tear_tail(content):
    return content[: len(content) // 2] + bytes(4096)


@pytest.mark.parametrize("damage_segment", [flip_bits, tear_tail])
def test_damaged_segment_is_restored_from_the_peers(shard, damage_segment):
    saved = shard.upload_batches(shard.epoch)
    shard.wait_for_three_copies(shard.epoch)
    (path,) = shard.list_segments(0, shard.epoch)
    wait_until(path.with_name("index").exists)
    shard.kill_replica(0)
    path.write_bytes(damage_segment(bytearray(path.read_bytes())))
    shard.start_replica(0)
    assert shard.wait_for_answer(0, shard.epoch) == saved
    shard.wait_for_log(0, "corrupt")


def test_segment_truncated_under_its_mapping_is_restored_without_a_restart(shard):
    saved = shard.upload_batches(shard.epoch)
    shard.wait_for_three_copies(shard.epoch)
    assert shard.wait_for_answer(0, shard.epoch) == saved
    (path,) = shard.list_segments(0, shard.epoch)
    os.truncate(path, path.stat().st_size // 3)
    assert shard.wait_for_answer(0, shard.epoch) == saved
    shard.wait_for_log(0, "corrupt")


def test_old_disk_answers_only_after_it_has_reached_both_peers(shard, tmp_path):
    shard.upload_batches(shard.epoch)
    shard.wait_for_three_copies(shard.epoch)
    recomputed_files = shutil.ignore_patterns("cache", "index")
    shutil.copytree(shard.get_data_directory(0), tmp_path / "backup", ignore=recomputed_files)
    shard.kill_replica(2)
    saved = shard.upload_batches(shard.epoch, round_count=2)
    shard.kill_replica(1)
    shard.kill_replica(0)
    shutil.rmtree(shard.get_data_directory(0))
    (tmp_path / "backup").rename(shard.get_data_directory(0))
    for index in (0, 2):
        shard.start_replica(index)
    time.sleep(1)
    assert shard.read_replica(0, shard.epoch) is None
    shard.start_replica(1)
    assert shard.wait_for_answer(0, shard.epoch) == saved


def test_full_disk_does_not_stop_the_shard_and_catches_up_afterwards(shard):
    unlimited = resource.RLIM_INFINITY
    resource.prlimit(shard.process_ids[0], resource.RLIMIT_FSIZE, (100_000, unlimited))
    saved = shard.upload_batches(shard.epoch)
    shard.wait_for_log(0, "acknowledging nothing")
    assert shard.wait_for_answer(1, shard.epoch) == saved
    resource.prlimit(shard.process_ids[0], resource.RLIMIT_FSIZE, (unlimited, unlimited))
    shard.kill_replica(1)
    assert shard.wait_for_answer(0, shard.epoch) == saved


def test_saved_batches_survive_a_wipe_of_each_replica_in_turn(shard):
    command = shard.get_load_command(shard.epoch, round_count=6)
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as loader:
        try:
            output = loader.stdout.readline() + loader.stdout.readline()
            for index in range(3):
                shard.kill_replica(index)
                shutil.rmtree(shard.get_data_directory(index))
                shard.start_replica(index)
                shard.wait_for_log(index, "caught up with both replicas", count=2)
            output += loader.stdout.read()
        finally:
            loader.kill()
    assert len(parse_batches(output)) == ROUTER_COUNT * 6 * 4
    assert shard.wait_for_answer(0, shard.epoch) == parse_batches(output)


def test_two_size_limits_delete_the_oldest_epoch_on_every_replica(shard):
    # The three epochs exceed the limit without their indexes, and the last two fit with them.
    # The oldest ends a block of 60 epochs, so it shares no index file with the others.
    shard.epoch = (shard.epoch - 1) // 60 * 60 + 1
    old_batches = {}
    for epoch, round_count in ((shard.epoch - 2, 9), (shard.epoch - 1, 1)):
        old_batches[epoch] = shard.upload_batches(epoch, round_count)
        shard.wait_for_three_copies(epoch)
    shard.kill_replica(0)
    shard.start_replica(0, "--retention-bytes", "50MB")
    saved = shard.upload_batches(shard.epoch)
    assert shard.wait_for_answer(0, shard.epoch - 2) == old_batches[shard.epoch - 2]
    shard.kill_replica(1)
    shard.start_replica(1, "--retention-bytes", "50MB")
    wait_until(lambda: not any(shard.list_segments(index, shard.epoch - 2) for index in range(3)))
    shard.kill_replica(0)
    shard.start_replica(0)
    assert shard.wait_for_answer(0, shard.epoch) == saved
    assert not shard.list_segments(0, shard.epoch - 2)
    # The next epoch is retained for its successor's merge, but is not served.
    assert shard.list_segments(0, shard.epoch - 1)
    assert not any(shard.read_replica(0, epoch) for epoch in old_batches)
