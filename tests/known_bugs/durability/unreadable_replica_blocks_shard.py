#!/usr/bin/python3
"""G2, S6: one replica with read errors keeps both healthy ones from serving after a restart.

All collectors are killed and started. Reads of collector 0's segments fail from then on. With
--control, they succeed.
"""

import time

from cluster import COLLECTORS, DEMANDS, LINKS, Cluster, run_main


def shows_bug(is_control):
    with Cluster(LINKS, DEMANDS, 2, 3, 300) as cluster:
        epoch = cluster.first_epoch + 1
        cluster.sleep_until_epoch(epoch + 2.5)
        expected = cluster.count_served_records(epoch)
        for node in COLLECTORS:
            cluster.stop_node(node)
        cluster.set_fault(COLLECTORS[0], "has_read_error", not is_control)
        for node in COLLECTORS:
            cluster.start_node(node)
            time.sleep(1)
        time.sleep(12)
        statuses = []
        for index in (1, 2):
            status, text, _ = cluster.send_request("/v1/records", index, epoch=epoch)
            actual = len(text.splitlines()) if status == 200 else text
            print(f"collector {index}: expected {expected} records, actual {status} {actual}")
            statuses.append(status)
        print([cluster.send_request("/v1/replica", index)[1] for index in range(1)])
        print(cluster.run_command("status", check=False).stdout)
        return statuses != [200, 200]


run_main(shows_bug, __doc__)
