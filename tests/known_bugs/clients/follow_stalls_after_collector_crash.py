#!/usr/bin/python3
"""Followers output no new epoch after a collector crashes beside a down one, although it is served.

Collector 2 is down, and collector 0 is killed and restarts. New epochs are then served, and earlier
ones get status 503. One follower has run from the start. Two others start after the restart, with a
--from that `query` answers in full. The control leaves out the crash of collector 0.
"""

import json

from harness import decode_ipfix, run_script, start_cluster, stop_process


def shows_bug(is_control):
    events = [{"at": 4, "kind": "kill", "node": "collector:2", "duration": 170}]
    if not is_control:
        events.append({"at": 8, "kind": "kill", "node": "collector:0", "duration": 1})
    with start_cluster(events=events) as cluster:
        first_epoch, last_epoch = cluster.first_epoch + 8, cluster.first_epoch + 10
        processes = [cluster.start_client("running", "query", "--follow", "--format=jsonl")]
        cluster.sleep_until_epoch(first_epoch + 1, 1)
        export_path = cluster.directory / "flows.ipfix"
        follow = ["--follow", "--from", cluster.get_start_seconds(first_epoch)]
        processes += [
            cluster.start_client("new", "query", *follow, "--format=jsonl"),
            cluster.start_client(
                "export",
                "export",
                *follow,
                "--destination",
                export_path,
                "--state-directory",
                cluster.directory / "state",
            ),
        ]
        cluster.sleep_until_epoch(last_epoch + 1, 25)
        print("exit statuses:", [stop_process(process) for process in processes])
        expected_count = len(cluster.query_flows(first_epoch, last_epoch))
        assert expected_count > 0
        counts = {"export": len(decode_ipfix(export_path.read_bytes()))}
        for name in ("running", "new"):
            rows = map(json.loads, cluster.read_text(f"{name}.out").splitlines())
            counts[name] = sum(first_epoch <= row["epoch"] <= last_epoch for row in rows)
        print(f"rows of three new epochs: expected {expected_count} (by `query`), actual {counts}")
        print("last output of the new follower:", cluster.read_text("new.err")[-500:])
        return min(counts.values()) == 0


run_script(shows_bug)
