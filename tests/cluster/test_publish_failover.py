"""`publish` while the first collector cannot write to its data directory."""

import json
import shutil
import subprocess
from contextlib import ExitStack

from cluster_support import PROGRAM, run_flowstitch, wait_until
from collector_processes import CollectorProcesses


def test_revocation_reaches_every_collector_although_the_first_cannot_store_it(tmp_path):
    source = CollectorProcesses(tmp_path, 2)
    source.initialize_deployment()
    config_option = f"--config={source.get_config_path()}"
    run_flowstitch("token", "create", "analyst", config_option)
    hosts = [CollectorProcesses(tmp_path / f"host-{index}", 2) for index in range(3)]

    def count_reporting_nodes(index):
        command = [PROGRAM, "status", "--format=json", *source.get_client_options(index)]
        output = subprocess.run(command, stdout=subprocess.PIPE, timeout=60).stdout
        return output and json.loads(output)["deployment"]["reporting_node_count"]

    with ExitStack() as stack:
        for index, host in enumerate(hosts):
            shutil.copytree(source.get_config_path().parent, host.get_config_path().parent)
            stack.enter_context(host.run_replica(index))
        wait_until(lambda: all(count_reporting_nodes(index) == 3 for index in range(3)))
        (hosts[0].get_data_directory(0) / "revision").mkdir()
        run_flowstitch("token", "revoke", "analyst", config_option)
        result = run_flowstitch("publish", "--timeout=1", config_option, expected_status=1)
        assert "Published revision 1" in result.stderr and "collector-0" in result.stdout
        paths = [host.get_config_path().with_name("access.toml") for host in hosts]
        wait_until(lambda: all("[[revoked_key]]" in path.read_text() for path in paths), 60)
