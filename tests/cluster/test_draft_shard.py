"""No node uses an added shard before a revision has fixed its first_epoch."""

import json
import subprocess
import time
import tomllib
from contextlib import ExitStack

from cluster_support import PROGRAM, run_flowstitch, wait_until
from collector_processes import CollectorProcesses


def count_reporting_nodes(collectors):
    try:
        answer = collectors.measure_request("/v1/revision")
    except ConnectionRefusedError:
        return 0
    return json.loads(answer.output)["reporting_node_count"]


def test_only_the_published_first_epoch_counts(tmp_path):
    collectors = CollectorProcesses(tmp_path, 2)
    collectors.initialize_deployment("--epoch-seconds", 4)
    config_path = collectors.get_config_path()

    def wait_for_logs(indexes, text):
        paths = [collectors.get_data_directory(index).with_suffix(".log") for index in indexes]
        wait_until(lambda: all(text in path.read_text() for path in paths))

    def postpone_shard():
        text = config_path.read_text()
        first_epoch = tomllib.loads(text)["collector"][3]["first_epoch"]
        config_path.write_text(text.replace(str(first_epoch), str(first_epoch + 100)))

    with ExitStack() as stack:
        for index in range(2):
            stack.enter_context(collectors.run_replica(index))
        options = ["--add-shard", *["127.0.0.1"] * 3, "--shard-delay-seconds=0"]
        run_flowstitch("init", "--update", *options, "--output", config_path.parent)
        for index in range(2, 6):  # Collector 2 starts with the changed file, as after a copy.
            stack.enter_context(collectors.run_replica(index))
        wait_for_logs(range(3), "caught up")
        wait_for_logs(range(3, 6), "waiting for `flowstitch publish`")
        wait_until(lambda: count_reporting_nodes(collectors) == 3)
        first_epoch = tomllib.loads(config_path.read_text())["collector"][3]["first_epoch"]
        wait_until(lambda: time.time() > 4 * first_epoch, 60)
        for index in range(3):
            run_flowstitch("query", "--total", *collectors.get_client_options(index))
        result = run_flowstitch("publish", "--config", config_path, expected_status=2)
        assert "raise it to at least" in result.stderr

        query = ["query", "--total", *collectors.get_client_options(3)]
        assert "no collector answered" in run_flowstitch(*query, expected_status=1).stderr

        postpone_shard()
        run_flowstitch("publish", "--config", config_path, "--timeout=30")
        wait_for_logs(range(6), "applied revision 1")
        assert list(collectors.get_data_directory(0).glob("epochs/0/*.objects"))
        wait_until(lambda: subprocess.run([PROGRAM, *query]).returncode == 0)

        postpone_shard()
        result = run_flowstitch("publish", "--config", config_path, expected_status=2)
        assert "first_epoch of collector 3 must stay" in result.stderr


def test_a_shard_is_not_published_through_a_collector_without_a_quorum(tmp_path):
    collectors = CollectorProcesses(tmp_path, 2)
    collectors.initialize_deployment("--epoch-seconds", 4)
    config_path = collectors.get_config_path()
    with collectors.run_replica(0):
        wait_until(lambda: count_reporting_nodes(collectors) == 1)
        options = ["--add-shard", *["127.0.0.1"] * 3]
        run_flowstitch("init", "--update", *options, "--output", config_path.parent)
        result = run_flowstitch("publish", "--config", config_path, expected_status=1)
        assert "Published" not in result.stderr and "draft = true" in config_path.read_text()
        assert not (collectors.get_data_directory(0) / "revision").exists()
