"""`publish` from several directories, and with collectors that are down or cannot write."""

import json
import shutil
import subprocess
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from cluster_support import PROGRAM, run_flowstitch, wait_until
from collector_processes import CollectorProcesses


class Shard:
    """An administration directory, and three collectors with their own copies of it."""

    def __init__(self, directory):
        self.source = CollectorProcesses(directory, 2)
        self.source.initialize_deployment()
        self.directory = self.source.get_config_path().parent
        run_in(self.directory, "token", "create", "analyst")
        self.hosts = [CollectorProcesses(directory / f"host-{index}", 2) for index in range(3)]
        self.stacks = [ExitStack() for _ in self.hosts]
        for index, host in enumerate(self.hosts):
            ignore = shutil.ignore_patterns("authority")
            shutil.copytree(self.directory, self.get_host_directory(index), ignore=ignore)
            self.start_collector(index)

    def get_host_directory(self, index):
        return self.hosts[index].get_config_path().parent

    def start_collector(self, index):
        self.stacks[index].enter_context(self.hosts[index].run_replica(index))

    def is_healthy(self, index):
        command = [PROGRAM, "status", "--format=json", *self.source.get_client_options(index)]
        output = subprocess.run(command, stdout=subprocess.PIPE, timeout=60).stdout
        status = json.loads(output) if output else None
        return (
            status
            and status["deployment"]["reporting_node_count"] == 3
            and all(replica["state"] == "healthy" for replica in status["replicas"])
        )

    def wait_for_tokens(self, names, indexes=range(3)):
        def read_names(index):
            access = tomllib.loads((self.get_host_directory(index) / "access.toml").read_text())
            return {token["name"] for token in access.get("token", [])}

        wait_until(lambda: all(read_names(index) == set(names) for index in indexes), 60)

    def copy_directory(self, name):
        return shutil.copytree(self.directory, self.directory.with_name(name))


def run_in(directory, *arguments, **options):
    return run_flowstitch(*arguments, f"--config={directory}/deployment.toml", **options)


def set_budget(directory, budget):
    path = directory / "deployment.toml"
    path.write_text(path.read_text().replace("record_budget = 150000", f"record_budget = {budget}"))


@pytest.fixture(name="shard")
def start_shard(tmp_path):
    shard = Shard(tmp_path)
    with shard.stacks[0], shard.stacks[1], shard.stacks[2]:
        wait_until(lambda: all(map(shard.is_healthy, range(3))), 60)
        yield shard


def test_revocation_reaches_every_collector_although_the_first_cannot_store_it(shard):
    (shard.hosts[0].get_data_directory(0) / "revision").mkdir()
    run_in(shard.directory, "token", "revoke", "analyst")
    assert "Published revision 1" in run_in(shard.directory, "publish").stderr
    shard.wait_for_tokens([])


def test_concurrent_publishers_get_consecutive_revisions_and_lose_no_token(shard):
    run_in(shard.directory, "publish")
    names = [f"auditor-{index}" for index in range(4)]
    directories = [shard.copy_directory(name) for name in names]
    for directory in directories:
        run_in(directory, "token", "create", directory.name)
    with ThreadPoolExecutor(len(names)) as executor:
        results = list(executor.map(lambda directory: run_in(directory, "publish"), directories))
    numbers = [result.stderr.split("Published revision ")[1].split(";")[0] for result in results]
    assert sorted(numbers) == ["2", "3", "4", "5"]
    shard.wait_for_tokens(["analyst", *names])


def test_only_one_of_two_conflicting_edits_wins(shard):
    run_in(shard.directory, "publish")
    directories = {budget: shard.copy_directory(str(budget)) for budget in (7000, 8000)}
    processes = {}
    for budget, directory in directories.items():
        set_budget(directory, budget)
        command = [PROGRAM, "publish", f"--config={directory}/deployment.toml"]
        processes[budget] = subprocess.Popen(command)
    budgets = {process.wait(timeout=120): budget for budget, process in processes.items()}
    assert budgets.keys() == {0, 2}
    run_in(directories[budgets[2]], "publish", "--force")
    for directory in [*directories.values(), *map(shard.get_host_directory, range(3))]:
        config = tomllib.loads((directory / "deployment.toml").read_text())
        assert config["router"][0]["record_budget"] == budgets[0]


def test_revision_that_is_copied_to_the_only_running_collector_spreads_and_stays(shard):
    run_in(shard.directory, "publish")
    backup = shard.copy_directory("backup")
    for stack in shard.stacks[1:]:
        stack.close()
    run_in(shard.directory, "token", "revoke", "analyst")
    run_in(shard.directory, "publish", "--offline")
    shutil.copy(shard.directory / "revision", shard.get_host_directory(0))
    shard.wait_for_tokens([], [0])
    for index in (1, 2):
        shard.start_collector(index)
    shard.wait_for_tokens([])
    wait_until(lambda: all(map(shard.is_healthy, range(3))), 60)
    run_in(backup, "token", "create", "auditor")
    assert "Published revision 3" in run_in(backup, "publish").stderr
    shard.wait_for_tokens(["auditor"])


def test_replaced_api_token_is_not_handed_out_again(shard):
    (shard.directory / "authority/api.token").write_text(40 * "7")
    result = run_in(shard.directory, "publish", expected_status=2)
    assert "authority/api.token differs" in result.stderr


def test_offline_revision_that_races_an_online_one_gets_advice_that_works(shard):
    run_in(shard.directory, "token", "create", "auditor")
    run_in(shard.directory, "publish")
    offline_directory = shard.copy_directory("offline")
    shard.stacks[0].close()
    run_in(offline_directory, "token", "revoke", "analyst")
    run_in(offline_directory, "publish", "--offline")
    shutil.copy(offline_directory / "revision", shard.get_host_directory(0))
    run_in(shard.directory, "token", "revoke", "auditor")
    run_in(shard.directory, "publish")
    shard.start_collector(0)
    shard.wait_for_tokens(["auditor"], [0])
    wait_until(lambda: all(map(shard.is_healthy, range(3))), 60)
    message = run_in(shard.directory, "publish", expected_status=2).stderr
    assert "another branch" in message and "copy the file" not in message
    run_in(shard.directory, "publish", "--override-nodes")
    shard.wait_for_tokens([])


def test_node_logs_that_it_ignores_an_offline_revision_from_an_outdated_directory(shard):
    run_in(shard.directory, "publish")
    backup = shard.copy_directory("backup")
    run_in(shard.directory, "token", "revoke", "analyst")
    run_in(shard.directory, "publish")
    run_in(backup, "publish", "--offline")
    shutil.copy(backup / "revision", shard.get_host_directory(0))
    (log_path,) = shard.get_host_directory(0).parent.glob("*.log")
    wait_until(lambda: "revision 2 is on another branch" in log_path.read_text(), 60)
    shard.wait_for_tokens([])


@pytest.mark.parametrize("host_count, names", [(1, ["analyst"]), (3, [])])
def test_backup_takes_a_revocation_that_was_only_copied_to_several_collectors(
    shard, host_count, names
):
    run_in(shard.directory, "publish")
    backup = shard.copy_directory("backup")
    run_in(shard.directory, "token", "revoke", "analyst")
    for index in range(host_count):
        shutil.copy(shard.directory / "access.toml", shard.get_host_directory(index))
    run_in(backup, "publish")
    assert run_in(backup, "token", "list").stdout.split()[2::2] == names
