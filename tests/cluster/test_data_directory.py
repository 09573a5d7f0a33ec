"""A collector refuses the data directory of another shard or deployment."""

import subprocess

from cluster_support import PROGRAM, wait_until
from collector_processes import CollectorProcesses


def create_deployment(directory):
    directory.mkdir()
    collectors = CollectorProcesses(directory, 2)
    collectors.initialize_deployment("--collectors", ",".join(["127.0.0.1"] * 6))
    return collectors


def start_and_stop_replica(collectors, index):
    log_path = collectors.get_data_directory(index).with_suffix(".log")
    with collectors.run_replica(index):
        wait_until(lambda: "the store has" in log_path.read_text())


def test_only_replicas_of_the_same_shard_accept_a_data_directory(tmp_path):
    collectors = create_deployment(tmp_path / "own")
    start_and_stop_replica(collectors, 0)
    data_directory = collectors.get_data_directory(0)
    for deployment, index in ((collectors, 3), (create_deployment(tmp_path / "other"), 0)):
        paths = ["--config", deployment.get_config_path(), "--data-directory", data_directory]
        command = [PROGRAM, "collector", f"--index={index}", *paths]
        result = subprocess.run(command, capture_output=True, text=True, timeout=20)
        assert result.returncode == 2
        assert "belongs to another shard or deployment" in result.stderr
    data_directory.rename(collectors.get_data_directory(1))
    start_and_stop_replica(collectors, 1)
