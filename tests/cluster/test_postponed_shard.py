"""Added collectors that already run follow the first_epoch that is finally published."""

import json
import subprocess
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


def test_running_collectors_adopt_a_postponed_first_epoch_only_once(tmp_path):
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
        for index in range(3):
            stack.enter_context(collectors.run_replica(index))
        wait_for_logs(range(3), "caught up")
        options = ["--add-shard", *["127.0.0.1"] * 3, "--shard-delay-seconds=0"]
        run_flowstitch("init", "--update", *options, "--output", config_path.parent)
        for index in range(3, 6):
            stack.enter_context(collectors.run_replica(index))
        wait_for_logs(range(3, 6), "the store has")
        wait_until(lambda: count_reporting_nodes(collectors) == 3)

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
        assert "adding a shard requires two collectors of shard 0" in result.stderr
        assert not (collectors.get_data_directory(0) / "revision").exists()
