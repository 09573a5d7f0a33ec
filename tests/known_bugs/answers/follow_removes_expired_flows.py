#!/usr/bin/python3
"""Q11: a follower prints `removed` for real flows after their epoch has expired on one shard.

Shard 1 retains less than shard 0, as with smaller disks. The follower stops after an epoch and
resumes once shard 1 has deleted it. --control gives both shards the default retention.
"""

import collections
import json
import signal

from cluster import Cluster, run_main, wait_until

EPOCH_SECONDS = 2
EPOCH_COUNT = 9


def shows_bug(is_control):
    options = {} if is_control else dict.fromkeys(range(3, 6), [f"--retention-days={8 / 86400}"])
    with Cluster(
        [("a", "b", 1)],
        [("a", "b", 300)],
        EPOCH_SECONDS,
        EPOCH_COUNT,
        5000,
        shard_count=2,
        collector_options=options,
    ) as cluster:
        output_path = cluster.directory / "follow.out"
        for index in (0, EPOCH_COUNT - 1):
            cluster.sleep_until((index + 1) * EPOCH_SECONDS)
            cluster.start_client(
                "follow",
                "query",
                "--follow",
                "--from",
                int(cluster.start_seconds),
                "--format=jsonl",
                "--state-directory",
                cluster.directory / "state",
            )
            wait_until(
                lambda: f'"epoch":{cluster.first_epoch + index}' in output_path.read_text(),
                30,
                "rows",
            )
            cluster.stop_node("follow", signal.SIGTERM)
        rows = [json.loads(line) for line in output_path.read_text().splitlines()]
        errors = (cluster.directory / "follow.log").read_text()
    changes = collections.Counter(
        row["change"] for row in rows if row["epoch"] == cluster.first_epoch
    )
    print(
        f"rows of the first epoch: expected no `removed`, actual {dict(changes)}; stderr {errors!r}"
    )
    return changes["removed"] > 0


run_main(shows_bug, __doc__)
