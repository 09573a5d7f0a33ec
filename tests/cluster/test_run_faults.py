"""Compacted collectors that lose disks, pages or a part of their backup."""

import json
import os
import shutil

import pytest
from cluster_support import parse_json_lines, wait_until
from stored_release import RELEASE_DIRECTORIES
from test_compaction import REPLICAS, OldShard, start_and_compact

PAGE_SIZE = 4096


@pytest.fixture
def shard(request, tmp_path):
    old_shard = OldShard(getattr(request, "param", "release-0.6.0"), tmp_path)
    with old_shard.stacks[0], old_shard.stacks[1], old_shard.stacks[2]:
        yield old_shard


def overwrite_bytes(path, offset, content):
    with path.open("r+b") as run_file:
        run_file.seek(offset)
        run_file.write(content)


@pytest.mark.parametrize("shard", [path.name for path in RELEASE_DIRECTORIES], indirect=True)
def test_every_release_has_its_flows_after_compaction_and_a_refill(shard):
    has_ttls = shard.release_directory.name >= "release-0.4.0"
    batch_count = 0 if has_ttls else shard.count_batches(0)
    shard.restart_replicas(*REPLICAS)
    shard.wait_until_compacted(batch_count)
    shard.kill_replica(0, is_wiped=True)
    shard.restart_replicas(0)
    expected = parse_json_lines((shard.release_directory / "flows.jsonl").read_text())
    fields = list(expected[0])
    for options in ([], ["--address=0.0.0.0/0,::/0"]):
        rows = map(json.loads, shard.read_rows(0, "--format=jsonl", *options))
        assert sorted([row[field] for field in fields] for row in rows) == sorted(
            [row[field] for field in fields] for row in expected
        )


def test_disk_with_old_batches_returns_and_the_others_are_lost_in_turn(shard):
    answers = start_and_compact(shard)
    shard.kill_replica(0, is_wiped=True)
    shutil.copytree(shard.release_directory / "collector", shard.get_directory(0))
    for index in REPLICAS:
        if index > 0:
            shard.kill_replica(index, is_wiped=True)
        shard.restart_replicas(index)
        assert shard.read_answers(index) == answers
    shard.wait_until_compacted()
    assert shard.read_answers(0) == answers


def test_pages_of_another_run_and_a_truncation_are_repaired_from_the_third_replica(shard, tmp_path):
    (tmp_path / "other").mkdir()
    other_shard = OldShard("release-0.5.0", tmp_path / "other")
    with other_shard.stacks[0], other_shard.stacks[1], other_shard.stacks[2]:
        other_shard.restart_replicas(*REPLICAS)
        other_pages = wait_until(lambda: other_shard.list_runs(0), 60)[0].read_bytes()

    answers = start_and_compact(shard)
    paths = [shard.list_runs(index)[0] for index in REPLICAS]
    original = paths[2].read_bytes()
    overwrite_bytes(paths[0], 0, other_pages[: 2 * PAGE_SIZE])
    os.truncate(paths[1], 100)
    for index in (0, 1):
        assert shard.read_answers(index) == answers
        wait_until(lambda: paths[index].read_bytes() == original, 60)


def test_restore_of_an_archive_without_the_run_states_the_loss(shard):
    """A tar without the lock has read runs/ and the second epoch before the compaction."""
    answers = start_and_compact(shard)
    for index in REPLICAS:
        shard.kill_replica(index, is_wiped=index > 0)
    shutil.rmtree(shard.get_directory(0) / "runs")
    kept_epoch = shard.first_epoch + 1
    kept_directory = shard.get_directory(0) / f"epochs/{kept_epoch}"
    shutil.rmtree(kept_directory)
    shutil.copytree(shard.release_directory / f"collector/epochs/{kept_epoch}", kept_directory)
    shard.restart_replicas(*REPLICAS)

    epochs = [json.loads(row)["epoch"] for row in shard.read_rows(1, "--format=jsonl")]
    kept_count = sum(json.loads(row)["epoch"] == kept_epoch for row in answers["flows"])
    assert epochs == [kept_epoch] * kept_count
    options = [f"--epoch={shard.first_epoch}", "--format=json"]
    report = json.loads(shard.read_output(1, "coverage", *options))
    assert report["min_coverage"] == 0
    assert "missing_batch" in {gap["reason"] for gap in report["gaps"]}
    assert shard.read_output(1, "billing", *shard.period, "--format=json") == answers["billing"]
    log_text = shard.get_directory(0).with_suffix(".log").read_text()
    assert f"of epoch {shard.first_epoch} is missing" in log_text
