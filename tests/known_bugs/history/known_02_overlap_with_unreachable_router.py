#!/usr/bin/env python3
"""After a link event, a formerly unreachable router and another one record flows under one version.

Only the transit routers b, d and f of a ring have room. Router f is down when the link a-b fails,
so the version keeps the overlap of f and d. The controller then fails, and f restarts and gets that
version from the collectors. --control keeps f running.
"""

import itertools

from cluster import Cluster, group_records, list_versions, run_main, wait_until

EPOCH_SECONDS, EVENT_SECONDS = 4, 15.5
LINKS = [(source, target, 1) for source, target in itertools.pairwise("abcdefa")]
DEMANDS = [(source, target, 200) for source, target in itertools.permutations("ace", 2)]


def shows_bug(is_control):
    events = [{"at": EVENT_SECONDS, "kind": "link_down", "source": "a", "target": "b"}]
    with Cluster(
        LINKS, DEMANDS, EPOCH_SECONDS, 12, 2000, events=events, budgets=dict.fromkeys("ace", 20)
    ) as cluster:
        cluster.sleep_until(EVENT_SECONDS - 3)
        if not is_control:
            cluster.stop_node("router:f")
        cluster.sleep_until(EVENT_SECONDS + 2)
        wait_until(lambda: list_versions(cluster)[-1]["link_event_count"], 10, "topology version")
        cluster.stop_node("controller:0")
        if not is_control:
            cluster.start_node("router:f")
        index = int(cluster.get_elapsed_seconds() // EPOCH_SECONDS) + 1
        cluster.sleep_until((index + 1.6) * EPOCH_SECONDS)
        versions = {version["version"]: version for version in list_versions(cluster)}
        groups = group_records(cluster.get_rows("/v1/records", epoch=cluster.first_epoch + index))
    duplicate_count = 0
    for rows in groups.values():
        numbers = [row["version"] for row in rows if versions[row["version"]]["link_event_count"]]
        duplicate_count += len(numbers) > len(set(numbers))
    print(
        "versions:",
        [
            (number, version["cause"], version["unreachable_routers"])
            for number, version in versions.items()
        ],
    )
    print(
        f"flows recorded twice under one version on its routes: expected 0, actual "
        f"{duplicate_count} of {len(groups)}"
    )
    return duplicate_count > 0


run_main(shows_bug, __doc__)
