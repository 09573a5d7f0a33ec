"""Clients while api.token is replaced on one collector after another."""

import shutil
import subprocess
from contextlib import ExitStack

from cluster_support import PROGRAM, run_flowstitch, wait_until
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


def test_an_export_exits_for_a_restart_only_if_its_token_file_has_changed(tmp_path):
    collectors = CollectorProcesses(tmp_path, 2)
    collectors.initialize_deployment()
    directory = collectors.get_config_path().parent
    former_token_path = shutil.copy(directory / "operator/api.token", tmp_path / "former.token")

    def build_command(name):
        options = [
            "--destination",
            tmp_path / f"{name}.ipfix",
            "--state-directory",
            tmp_path / name,
        ]
        return ["export", "--follow", *options, "--config", collectors.get_config_path()]

    with ExitStack() as stack:
        export = subprocess.Popen([PROGRAM, *build_command("a")], stderr=subprocess.PIPE, text=True)
        stack.enter_context(export)
        stack.callback(export.kill)
        assert any("no collector answered" in line for line in export.stderr)
        for path in directory.rglob("api.token"):
            path.write_text("a" * 64 + "\n")
        for index in range(3):
            stack.enter_context(collectors.run_replica(index))
        assert "its file has changed" in export.communicate(timeout=60)[1]
        assert export.returncode == 1
        run_flowstitch(*build_command("b"), "--token-file", former_token_path, expected_status=2)
