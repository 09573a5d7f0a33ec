"""Two shards while api.token is replaced on one collector after another."""

import shutil
from contextlib import ExitStack

from cluster_support import run_flowstitch, wait_until
from collector_processes import CollectorProcesses


def test_a_token_that_another_shard_refuses_is_not_the_clients_error(tmp_path):
    source = CollectorProcesses(tmp_path, 2)
    source.initialize_deployment("--collectors", *["127.0.0.1"] * 6)
    other_host = CollectorProcesses(tmp_path / "other-host", 2)
    other_directory = other_host.get_config_path().parent
    shutil.copytree(source.get_config_path().parent, other_directory)
    for path in other_directory.rglob("api.token"):
        path.write_text("a" * 64 + "\n")

    with ExitStack() as stack:
        for index in range(6):
            stack.enter_context((source if index < 3 else other_host).run_replica(index))
        query = ["query", "--total", *source.get_client_options(0)]
        message = "shard 1 refuses the api.token of collector 0"
        wait_until(lambda: message in run_flowstitch(*query, expected_status=1).stderr, 60)
