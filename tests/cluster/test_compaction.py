"""Collectors that replace the batches of an earlier release by runs give the same answers."""

import fcntl
import json
import os
import shutil
import signal
import struct
import subprocess
from contextlib import ExitStack, contextmanager

import pytest
from cluster_support import PROGRAM, REPOSITORY, parse_json_lines, wait_until
from collectors import ApiConnection
from stored_release import read_first_epoch, restore_collectors

EPOCH_SECONDS = 4
REPLICAS = range(3)
HEADER_SIZE = 56
BATCH_KIND = 1
BACKUP_COMMAND = "flock -s epochs tar -cf {} --exclude=merge.overlay --ignore-failed-read ."


def read_segment_records(path):
    """Yields the kind, content size and bytes of each record of an object file."""
    data = path.read_bytes()
    while len(data) >= HEADER_SIZE:
        kind, size = struct.unpack_from("<5xB22xI", data)
        end = HEADER_SIZE + size + -size % 8
        yield kind, size, data[:end]
        data = data[end:]


class OldShard:
    def __init__(self, release, directory):
        self.release_directory = REPOSITORY / "tests/data" / release
        self.collectors = restore_collectors(self.release_directory, directory)
        self.first_epoch = read_first_epoch(self.release_directory)
        start_seconds = self.first_epoch * EPOCH_SECONDS
        self.period = [f"--from={start_seconds}", f"--to={start_seconds + 2 * EPOCH_SECONDS}"]
        self.stacks = [ExitStack() for _ in REPLICAS]
        self.process_ids = {}
        for index in REPLICAS:
            (self.get_directory(index) / "epochs").mkdir(parents=True, exist_ok=True)

    def get_directory(self, index):
        return self.collectors.get_data_directory(index)

    def restart_replicas(self, *indexes):
        for index in indexes:
            self.stacks[index].close()
            replica = self.collectors.run_replica(index, "--retention-days=36500")
            self.process_ids[index] = self.stacks[index].enter_context(replica)

    def kill_replica(self, index, is_wiped=False):
        os.kill(self.process_ids.pop(index), signal.SIGKILL)
        self.stacks[index].close()
        if is_wiped:
            shutil.rmtree(self.get_directory(index))

    @contextmanager
    def hold_backup_locks(self):
        with ExitStack() as stack:
            for index in REPLICAS:
                descriptor = os.open(self.get_directory(index) / "epochs", os.O_RDONLY)
                stack.callback(os.close, descriptor)
                fcntl.flock(descriptor, fcntl.LOCK_SH)
            yield

    def list_runs(self, index):
        return sorted(self.get_directory(index).glob("runs/*.run"))

    def count_batches(self, index):
        try:
            paths = self.get_directory(index).glob("epochs/*/*.objects")
            records = [record for path in paths for record in read_segment_records(path)]
        except FileNotFoundError:
            return self.count_batches(index)
        return sum(kind == BATCH_KIND and size > 0 for kind, size, _ in records)

    def wait_until_compacted(self, batch_count=0):
        for index in REPLICAS:
            wait_until(lambda: self.list_runs(index), 60)
            wait_until(lambda: self.count_batches(index) == batch_count, 60)

    def read_output(self, index, *arguments):
        command = [PROGRAM, *arguments, *self.collectors.get_client_options(index)]

        def run_client():
            result = subprocess.run(command, capture_output=True, timeout=60)
            assert result.returncode != 2, result.stderr
            return result.returncode == 0 and result

        return wait_until(run_client, 60, poll_seconds=0.2).stdout

    def read_rows(self, index, *options):
        return sorted(self.read_output(index, "query", *self.period, *options).splitlines())

    def read_followed_rows(self, index, row_count):
        options = ["--follow", self.period[0], "--format=jsonl"]
        command = [PROGRAM, "query", *options, *self.collectors.get_client_options(index)]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as follower:
            rows = sorted(follower.stdout.readline() for _ in range(row_count))
            follower.terminate()
        return rows

    def read_exported_records(self, index):
        """The sorted data records, whose order and division into messages are not promised."""
        data = self.read_output(index, "export", *self.period, "--destination=-")
        record_sizes, records = {}, []
        while data:
            [message_size] = struct.unpack_from(">2xH", data)
            sets, data = data[16:message_size], data[message_size:]
            while sets:
                set_id, set_size = struct.unpack_from(">HH", sets)
                body, sets = sets[4:set_size], sets[set_size:]
                while set_id == 2 and body:
                    template_id, field_count = struct.unpack_from(">HH", body)
                    fields = struct.unpack_from(f">4x{2 * field_count}H", body)
                    record_sizes[template_id] = sum(fields[1::2])
                    body = body[4 + 4 * field_count :]
                if size := record_sizes.get(set_id):
                    starts = range(0, len(body) - size + 1, size)
                    records += [body[start : start + size] for start in starts]
        return sorted(records)

    def read_answers(self, index):
        flows = self.read_rows(index, "--format=jsonl")
        answers = {
            "flows": flows,
            "records": self.read_rows(index, "--records", "--format=jsonl"),
            "search": self.read_rows(index, "--format=jsonl", "--dst-port=443"),
            "groups": self.read_rows(index, "--group-by=router,protocol", "--format=jsonl"),
            "followed": self.read_followed_rows(index, len(flows)),
            "exported": self.read_exported_records(index),
        }
        assert len(answers["exported"]) == len(flows) > len(answers["search"]) > 0
        for command in (["billing"], ["coverage"], ["matrix", "--links"]):
            answers[command[0]] = self.read_output(index, *command, *self.period, "--format=json")
        return answers

    def read_statuses(self):
        target = f"/v1/epochs?epoch={self.first_epoch}&epoch_count=2"
        connection = ApiConnection(self.collectors.get_config_path())
        return json.loads(connection.measure_request(target).output)


@pytest.fixture
def shard(request, tmp_path):
    old_shard = OldShard(getattr(request, "param", "release-0.6.0"), tmp_path)
    with old_shard.stacks[0], old_shard.stacks[1], old_shard.stacks[2]:
        yield old_shard


def start_and_compact(shard):
    """Returns the answers from the batches, which a running backup keeps."""
    batch_count = shard.count_batches(0)
    with shard.hold_backup_locks():
        shard.restart_replicas(*REPLICAS)
        answers = shard.read_answers(0)
        statuses = shard.read_statuses()
        shard.wait_until_compacted(batch_count)
    shard.wait_until_compacted()
    assert shard.read_statuses() == statuses
    expected = parse_json_lines((shard.release_directory / "flows.jsonl").read_text())
    assert len(answers["flows"]) == len(expected)
    return answers


def test_answers_survive_compaction_a_refill_and_a_handover(shard):
    answers = start_and_compact(shard)
    assert shard.read_answers(0) == answers
    shard.kill_replica(1, is_wiped=True)
    shard.restart_replicas(1)
    assert shard.read_answers(1) == answers
    assert shard.count_batches(1) == 0
    assert [path.read_bytes() for path in shard.list_runs(1)] == [
        path.read_bytes() for path in shard.list_runs(0)
    ]
    shard.kill_replica(2)
    shard.restart_replicas(0)
    assert shard.read_answers(0) == answers


def test_backup_of_a_compacted_replica_restores_the_shard(shard, tmp_path):
    answers = start_and_compact(shard)
    archive_path = tmp_path / "backup.tar"
    command = BACKUP_COMMAND.format(archive_path).split()
    assert subprocess.run(command, cwd=shard.get_directory(1)).returncode <= 1
    for index in REPLICAS:
        shard.kill_replica(index, is_wiped=True)
    shutil.unpack_archive(archive_path, shard.get_directory(2))
    shard.restart_replicas(*REPLICAS)
    shard.wait_until_compacted()
    assert shard.read_answers(0) == answers


@pytest.mark.parametrize("damage", ["overwrite", "truncate", "remove"])
def test_damaged_run_is_repaired_while_the_replica_runs(shard, damage):
    answers = start_and_compact(shard)
    [path] = shard.list_runs(0)
    original = path.read_bytes()
    if damage == "remove":
        path.unlink()
    else:
        with path.open("r+b") as run_file:
            run_file.write(b"damage") if damage == "overwrite" else run_file.truncate(8192)
    assert shard.read_answers(0) == answers
    wait_until(lambda: path.exists() and path.read_bytes() == original, 60)


def test_late_batch_stays_beside_the_run_and_completes_the_answers(shard, tmp_path):
    (tmp_path / "complete").mkdir()
    complete_shard = OldShard("release-0.6.0", tmp_path / "complete")
    with complete_shard.stacks[0], complete_shard.stacks[1], complete_shard.stacks[2]:
        answers = start_and_compact(complete_shard)
        statuses = complete_shard.read_statuses()

    directory = shard.get_directory(0) / f"epochs/{shard.first_epoch}"
    records = list(read_segment_records(directory / "0.objects"))
    late_record = max(records, key=lambda record: record[1] * (record[0] == BATCH_KIND))
    records.remove(late_record)
    (directory / "0.objects").write_bytes(b"".join(record[2] for record in records))
    shard.restart_replicas(*REPLICAS)
    shard.wait_until_compacted()
    assert len(shard.read_rows(0, "--format=jsonl")) < len(answers["flows"])
    runs = shard.list_runs(1)

    shard.stacks[0].close()
    (directory / "100.objects").write_bytes(late_record[2])
    shard.restart_replicas(0)
    shard.wait_until_compacted(batch_count=1)
    for index in (0, 1):
        assert shard.read_answers(index) == answers
    assert shard.read_statuses() == statuses
    run_path = shard.get_directory(1) / f"epochs/{shard.first_epoch}/cache/flows.run"
    wait_until(run_path.exists, 60)
    assert shard.list_runs(1) == runs


def test_runs_are_written_again_after_a_change_of_the_path_delay(shard, tmp_path):
    def raise_path_delay(old_shard):
        path = old_shard.collectors.get_config_path()
        path.write_text(path.read_text().replace("path_delay_ms = 150", "path_delay_ms = 900"))

    def read_run_names(old_shard):
        return [[path.name for path in old_shard.list_runs(index)] for index in REPLICAS]

    (tmp_path / "expected").mkdir()
    expected_shard = OldShard("release-0.6.0", tmp_path / "expected")
    raise_path_delay(expected_shard)
    with expected_shard.stacks[0], expected_shard.stacks[1], expected_shard.stacks[2]:
        answers = start_and_compact(expected_shard)
        statuses = expected_shard.read_statuses()

    start_and_compact(shard)
    assert shard.read_statuses() != statuses
    raise_path_delay(shard)
    for index in REPLICAS:
        shard.restart_replicas(index)
        assert shard.read_rows(index, "--format=jsonl") == answers["flows"]
    wait_until(lambda: read_run_names(shard) == read_run_names(expected_shard), 60)
    assert shard.read_rows(0, "--records", "--format=jsonl") == answers["records"]
    assert shard.read_statuses() == statuses


@pytest.mark.parametrize("shard", ["release-0.4.0"], indirect=True)
def test_backdated_customer_is_billed_from_the_run(shard, tmp_path):
    answers = start_and_compact(shard)
    flows = list(map(json.loads, answers["flows"]))
    address = max(flows, key=lambda flow: flow["bytes"])["dst_addr"]
    table_path = tmp_path / "customers.csv"
    table_path.write_text(f"customer,prefix,from\nlater,{address},2020-01-01\n")
    shard.read_output(0, "billing", "register", table_path)
    options = [*shard.period, "--customer=later", "--format=json"]
    [statement] = json.loads(shard.read_output(0, "billing", *options))
    expected_bytes = sum(flow["bytes"] for flow in flows if flow["dst_addr"] == address)
    assert statement["inbound_bytes"] == expected_bytes


@pytest.mark.parametrize("shard", ["release-0.3.0"], indirect=True)
def test_batches_without_ttls_are_kept(shard):
    batch_count = shard.count_batches(0)
    shard.restart_replicas(*REPLICAS)
    shard.wait_until_compacted(batch_count)
    rows = shard.read_rows(0, "--records", "--format=jsonl")
    shard.restart_replicas(0)
    assert shard.read_rows(0, "--records", "--format=jsonl") == rows
    assert shard.count_batches(0) == batch_count > 0
