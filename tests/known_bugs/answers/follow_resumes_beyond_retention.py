#!/usr/bin/python3
"""Q12, X3, G4: a follower and an export that resume after epochs have expired skip them silently.

Both stop, and resume from their state directories after the retention period. --control keeps the
default retention.
"""

import json
import signal

from cluster import Cluster, decode_ipfix, run_main, wait_until

EPOCH_SECONDS = 2
EPOCH_COUNT = 11


def shows_bug(is_control):
    options = {} if is_control else dict.fromkeys(range(3), [f"--retention-days={8 / 86400}"])
    with Cluster(
        [("a", "b", 1)],
        [("a", "b", 300)],
        EPOCH_SECONDS,
        EPOCH_COUNT,
        5000,
        collector_options=options,
    ) as cluster:
        directory, start = cluster.directory, int(cluster.start_seconds)
        export = [
            "export",
            "--from",
            start,
            "--destination",
            directory / "flows.ipfix",
            "--state-directory",
            directory / "export-state",
        ]

        def follow_until(epoch):
            cluster.start_client(
                "follow",
                "query",
                "--follow",
                "--from",
                start,
                "--format=jsonl",
                "--state-directory",
                directory / "follow-state",
            )
            wait_until(
                lambda: f'"epoch":{epoch}' in (directory / "follow.out").read_text(), 30, "rows"
            )
            return cluster.stop_node("follow", signal.SIGTERM)

        saved_count = 0
        for index in range(EPOCH_COUNT):
            cluster.sleep_until((index + 1.6) * EPOCH_SECONDS)
            epoch = cluster.first_epoch + index
            wait_until(
                lambda: cluster.get_json("/v1/coverage", epoch=epoch)["is_complete"], 20, "uploads"
            )
            saved_count += sum(
                row["packets"] > 0 for row in cluster.get_rows("/v1/flows", epoch=epoch)
            )
            if index == 0:
                cluster.run_command(*export)
                follow_until(epoch)
        result = cluster.run_command(*export, check=False)
        follow_status = follow_until(epoch)
        exported_count = len(decode_ipfix((directory / "flows.ipfix").read_bytes()))
        rows = [json.loads(line) for line in (directory / "follow.out").read_text().splitlines()]
        follow_errors = (directory / "follow.log").read_text()
    print(f"expected: {saved_count} flows, or a warning that names the expired epochs")
    print(f"export: {exported_count} flows, status {result.returncode}, stderr {result.stderr!r}")
    print(
        f"follower: {len(rows)} rows of the epoch indexes "
        f"{sorted({row['epoch'] - cluster.first_epoch for row in rows})}, status {follow_status}, "
        f"stderr {follow_errors!r}"
    )
    return (
        exported_count < saved_count
        and result.returncode == 0
        and "warn" not in result.stderr.lower()
    ) or (len(rows) < saved_count and not follow_errors)


run_main(shows_bug, __doc__)
