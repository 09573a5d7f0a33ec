#!/usr/bin/python3
"""Q7, S14, M12: without `from`, an added shard's collector gives link loads of its own epochs only.

--control passes the same period with `from`.
"""

import json
import re

from storage_cluster import COLLECTOR_HOST, log, run_main, run_program


def run_scenario(cluster, is_control):
    cluster.initialize(epoch_seconds=2, epoch_count=14)
    output = run_program(
        "init",
        "--update",
        "--add-shard",
        *[COLLECTOR_HOST] * 3,
        "--shard-delay-seconds=22",
        "--output",
        cluster.config_path.parent,
    )
    end_epoch = int(re.search(r"from epoch (\d+)", output.stdout)[1]) + 2
    for index in range(6):
        cluster.start_collector(index)
    cluster.wait_until_healthy(*range(6))
    cluster.start_traffic()
    cluster.wait_until_complete(end_epoch - 1)
    period = {"to": 2 * end_epoch} | ({"from": 2 * (end_epoch - 15)} if is_control else {})
    expected = cluster.get_json(0, "/v1/links", **period)
    cluster.wait_until_healthy(3, 4, 5)
    status, body = cluster.request(3, "/v1/links", **period)
    assert status == 200 or "shard begins" in body, body
    log(f"expected status 503 or {expected[0]}; actual status {status}, {body[:200]}")
    return status == 200 and json.loads(body)[0]["epoch_count"] != expected[0]["epoch_count"]


run_main(run_scenario)
