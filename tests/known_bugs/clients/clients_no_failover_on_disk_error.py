#!/usr/bin/python3
"""Clients exit with 1 instead of failing over when the first collector's disk returns I/O errors.

Collector 0 runs on an ext4 image in a private mount namespace (needs root). The file system is shut
down, so that every access gives EIO, as after a disk failure. Collectors 1 and 2 stay healthy. Each
command asks for a past period, first with all collectors and then with collector 1 only.
The control leaves out the disk failure. A run takes 5.5 minutes.
"""

import fcntl
import os
import struct
import subprocess
import sys
import time

from harness import run_script, start_cluster

FS_IOC_SHUTDOWN = 0x8004587D
SHUTDOWN_WITHOUT_FLUSH = 2


def shows_bug(is_control):
    events = [{"at": 0.1, "kind": "kill", "node": "collector:0", "duration": 6}]
    with start_cluster(events=events, flows=200, epoch_seconds=2, epochs=170) as cluster:
        data_directory = cluster.description["nodes"]["collector:0"]["data_directory"]
        image_path = cluster.directory / "disk.img"
        first = cluster.first_epoch
        cluster.sleep_until_epoch(first, 1.5)
        subprocess.run(
            ["mkfs.ext4", "-q", "-d", data_directory, image_path, "200m"],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        subprocess.run(["mount", "-o", "loop", image_path, data_directory], check=True)
        cluster.stack.callback(subprocess.run, ["umount", "-l", data_directory])
        cluster.sleep_until_epoch(first + 142)  # A collector keeps 128 epochs mapped.
        if not is_control:
            assert os.path.ismount(data_directory), "data_directory is not the image's mount point"
            descriptor = os.open(data_directory, os.O_RDONLY)
            fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_WITHOUT_FLUSH))
            os.close(descriptor)
        period = [
            "--from",
            cluster.get_start_seconds(first + 5),
            "--to",
            cluster.get_start_seconds(first + 9),
        ]
        commands = [
            ["query", *period, "--format=csv"],
            ["query", *period, "--group-by=protocol"],
            ["query", *period, "--records"],
            ["export", *period, "--destination=/dev/null"],
            ["coverage", "--epoch", first + 7],
            ["matrix", *period],
            ["billing", *period],
        ]
        failure_count = 0
        for round_index in range(2):
            time.sleep(5)
            for command in commands:
                cluster.run_client(*command, "--url", cluster.description["api_urls"][1])
                result = cluster.run_client(*command, check=False)
                if result.returncode != 0:
                    failure_count += 1
                    print(
                        f"round {round_index}, {command[0]} {command[-1]}: expected status 0, "
                        f"actual "
                        f"{result.returncode}: {result.stderr.splitlines()[-1][-110:]}"
                    )
        print(f"failed commands: expected 0, actual {failure_count} of {2 * len(commands)}")
        return failure_count > 0


if "IS_IN_MOUNT_NAMESPACE" not in os.environ:
    os.environ["IS_IN_MOUNT_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv])
run_script(shows_bug)
