#!/usr/bin/python3
"""Q7, S1: clients exit with status 2 if the first collector is cut off and lacks their token.

--control cuts the collector off after access.toml is copied instead of before.
"""

import shutil
import signal
import time

from cluster import Cluster, run_main, wait_until


def shows_bug(is_control):
    with Cluster(
        [("a", "b", 1)], [("a", "b", 100)], 2, 2, 5000, has_partition_flags=True
    ) as cluster:
        for index in range(
            3
        ):  # Each collector gets its own deployment directory, as on separate hosts.
            node, copy_directory = f"collector:{index}", cluster.directory / f"copy-{index}"
            cluster.stop_node(node, signal.SIGTERM)
            shutil.copytree(cluster.deployment, copy_directory)
            cluster.commands[node] = [
                argument.replace(str(cluster.deployment), str(copy_directory))
                for argument in cluster.commands[node]
            ]
            cluster.start_node(node)
            cluster.get_text("/healthz", index)
        cluster.set_partition("collector:0", not is_control)
        token_path = cluster.directory / "analyst.token"
        cluster.token = cluster.run_command("token", "create", "analyst").stdout.strip()
        token_path.write_text(cluster.token)
        for index in range(0 if is_control else 1, 3):
            shutil.copy(cluster.deployment / "access.toml", cluster.directory / f"copy-{index}")
            wait_until(
                lambda: cluster.send_request("/v1/flows", index, total="true")[0] == 200,
                20,
                "the token",
            )
        cluster.set_partition("collector:0", True)
        time.sleep(3)
        print(
            "status by collector:",
            [cluster.send_request("/v1/flows", index, total="true")[0] for index in range(3)],
        )
        results = [
            cluster.run_command("query", "--total", "--token-file", token_path, check=False)
            for _ in range(5)
        ]
        print(
            "expected exit status 0, actual",
            [(result.returncode, result.stderr[:60]) for result in results],
        )
        return any(result.returncode == 2 for result in results)


run_main(shows_bug, __doc__)
