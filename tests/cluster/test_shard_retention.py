import json
from contextlib import ExitStack

from cluster_support import wait_until
from stored_release import FIRST_EPOCH, restore_collectors


def test_query_claims_no_coverage_for_an_epoch_that_another_shard_lacks(tmp_path):
    collectors = restore_collectors(tmp_path, shard_count=2)
    with ExitStack() as stack:
        for index in range(6):
            stack.enter_context(collectors.run_replica(index, "--retention-days=36500"))
        options = ["query", f"--epoch={FIRST_EPOCH}", "--format=json"]
        answer = json.loads(wait_until(lambda: collectors.try_client(*options), 60))
    assert answer["rows"]
    assert answer["summary"]["coverage"]["min_coverage"] == 0
