#!/usr/bin/python3
"""An etcd member whose controller is down accepts new connections with a revoked key.

All four steps of docs/security.md are followed for `revoke operator`.

--control keeps the controller running.
"""

import shutil
import subprocess

from operations_cluster import IS_CONTROL, run_scenario, wait_until


def check_scenario(cluster):
    cluster.start()
    shutil.copytree(cluster.admin_directory / "operator", cluster.directory / "revoked")
    if not IS_CONTROL:
        cluster.stop_nodes("controller-0")
    cluster.run_client("revoke", "operator")
    result = cluster.run_client("publish", check=False)
    print(f"publish exited with {result.returncode}:\n{result.stdout}")
    cluster.stop_nodes("etcd-0")
    cluster.start_node("etcd-0")

    def can_write(key_directory):
        address = cluster.read_deployment()["etcd"][0]["client_address"]
        options = [
            f"--endpoints=https://{address}",
            f"--cacert={cluster.admin_directory}/etcd-ca.crt",
        ]
        options += [f"--cert={key_directory}/etcd.crt", f"--key={key_directory}/etcd.key"]
        command = ["etcdctl", *options, "put", "/test", "1"]
        return subprocess.run(command, capture_output=True, env={}).returncode == 0

    wait_until(lambda: can_write(cluster.admin_directory / "operator"), "etcd with the new key")
    is_accepted = can_write(cluster.directory / "revoked")
    print(f"write with the revoked key succeeds: expected False, actual {is_accepted}")
    return is_accepted


run_scenario(check_scenario)
