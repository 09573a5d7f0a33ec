#!/usr/bin/python3
"""S16: the documented procedure does not bring back epochs that the third replica still holds.

Collectors 0 and 1 have a size limit that is too small. Each is then stopped, loses
first-retained-epoch/, and starts without the limit. With --control, only collector 0 has the limit.
"""

import shutil
import time

from storage_cluster import HarnessError, log, run_main


def run_scenario(cluster, is_control):
    cluster.initialize(epoch_seconds=2, epoch_count=8, flow_count=240)
    limited_indexes = (0,) if is_control else (0, 1)
    for index in range(3):
        cluster.start_collector(index, *["--retention-bytes", 50_000] * (index in limited_indexes))
    cluster.start_traffic()
    cluster.sleep_until_epoch(cluster.last_epoch + 1)
    epoch = cluster.first_epoch + 1
    if (cluster.get_data_directory(0) / f"epochs/{epoch}").exists():
        raise HarnessError(f"collector 0 has not deleted epoch {epoch}")
    for index in limited_indexes:
        cluster.stop_collector(index)
        shutil.rmtree(cluster.get_data_directory(index) / "first-retained-epoch")
        cluster.start_collector(index)
        cluster.wait_until_healthy(0, 1, 2)
    time.sleep(5)

    expected = cluster.count_saved_records(epoch)
    actual = [len(cluster.query_rows(index, epoch)[0]) for index in range(3)]
    is_stored = [(cluster.get_data_directory(i) / f"epochs/{epoch}").exists() for i in range(3)]
    log(f"records: expected {expected}, actual by collector {actual}; on disk {is_stored}")
    return actual != [expected] * 3


run_main(run_scenario)
