#!/usr/bin/python3
"""X3, Q11: if the client's clock is two hours ahead, records that are 6 s late are never output.

Needs libfaketime. --control runs the export with the right clock.
"""

import glob
import os
import signal
import time
from unittest import mock

from cluster import Cluster, IpfixDecoder, run_main, wait_until


def shows_bug(is_control):
    with Cluster(
        [("a", "b", 1)],
        [("a", "b", 300), ("b", "a", 300)],
        3,
        2,
        5000,
        has_partition_flags=True,
        controller_options=["--fence-after-epochs=0"],
    ) as cluster:
        path = cluster.directory / "flows.ipfix"
        environment = {
            "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
            "FAKETIME": "+0h" if is_control else "+2h",
            "DONT_FAKE_MONOTONIC": "1",
        }
        cluster.sleep_until(4.5)
        with mock.patch.dict(os.environ, environment):
            cluster.start_client(
                "export",
                "export",
                "--follow",
                "--destination",
                path,
                "--state-directory",
                cluster.directory / "state",
            )
        cluster.set_partition("router:a", True)
        cluster.sleep_until(12)
        cluster.set_partition("router:a", False)
        wait_until(
            lambda: cluster.get_json("/v1/coverage", epoch=cluster.first_epoch, epoch_count=3)[
                "is_complete"
            ],
            30,
            "the late upload",
        )
        time.sleep(12)
        cluster.stop_node("export", signal.SIGTERM)
        expected = sum(row["bytes"] for row in cluster.get_rows("/v1/flows"))
        actual = sum(row["bytes"] for row in IpfixDecoder().decode_messages(path.read_bytes()))
        warnings = [line for line in (cluster.directory / "export.log").open() if "warning" in line]
        print(f"expected {expected} bytes, actual {actual}; {warnings}")
        return actual < expected


run_main(shows_bug, __doc__)
