"""An epoch that the first shard holds and the second does not."""

import json

import pytest
from cluster_support import run_flowstitch, wait_until
from stored_release import RELEASE_DIRECTORIES, read_first_epoch, run_restored_collectors

RELEASE_DIRECTORY = RELEASE_DIRECTORIES[0]
FIRST_EPOCH = read_first_epoch(RELEASE_DIRECTORY)


@pytest.fixture(scope="module")
def collectors(tmp_path_factory):
    directory = tmp_path_factory.mktemp("shards")
    with run_restored_collectors(RELEASE_DIRECTORY, directory, shard_count=2) as processes:
        yield processes


def read_answer(collectors, command):
    options = [command, f"--epoch={FIRST_EPOCH}", "--format=json"]
    return json.loads(wait_until(lambda: collectors.try_client(*options), 60))


def test_query_claims_no_coverage(collectors):
    answer = read_answer(collectors, "query")
    assert answer["rows"]
    assert answer["summary"]["coverage"]["min_coverage"] == 0


def test_epoch_has_no_report(collectors):
    def is_unreported():
        coverage = read_answer(collectors, "status")["coverage"]
        return coverage and coverage["reported_epoch_count"] == 0

    wait_until(is_unreported, 60)
    options = [f"--epoch={FIRST_EPOCH}", *collectors.get_client_options(0)]
    result = run_flowstitch("coverage", *options, expected_status=1)
    assert "is not retained by every shard" in result.stderr
