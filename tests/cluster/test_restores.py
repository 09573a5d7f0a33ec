"""Restores backups and revokes keys while the routers keep running."""

import itertools
import json
import shutil
import subprocess
import time
from contextlib import ExitStack, suppress

import pytest
from cluster_support import PROGRAM
from live_cluster import requires_namespaces
from live_network import MANAGEMENT_ADDRESS, LiveNetwork, poll_until
from published_cluster import PublishedCluster

pytestmark = requires_namespaces

COLLECTORS = ["collector-0", "collector-1", "collector-2"]
NODE_COUNT = 6
# By backup: its directory, and the nodes that stop while it is copied.
BACKUPS = {
    "directory": ("deployment", []),
    "shard": ("collector-0/data", COLLECTORS),
    "etcd": ("etcd/data", ["controller-0", "etcd"]),
}


class RestoredCluster(PublishedCluster):
    def start_all_nodes(self):
        self.write_inputs("ac", ["ac"])
        self.run_init(
            self.topology_option,
            f"--epoch-seconds={self.epoch_seconds}",
            f"--controllers={MANAGEMENT_ADDRESS}",
            f"--collectors={','.join([MANAGEMENT_ADDRESS] * 3)}",
        )
        for name in ["controller-0", *COLLECTORS]:
            role, index = name.split("-")
            self.start_node("management", name, PROGRAM, role, f"--index={index}")
        host_directory = self.get_host_directory("controller-0")
        text = (host_directory / "nodes/etcd-0/etcd.yaml").read_text()
        path = self.directory / "etcd.yaml"
        path.write_text(text.replace(str(self.directory / "deployment"), str(host_directory)))
        self.commands["etcd"] = ("management", "etcd", "etcd", f"--config-file={path}")
        self.restart_nodes(["etcd"])
        for name in "ac":
            self.start_router(name)
        self.wait_for_recording("ac")

    def kill_nodes(self, names):
        for name in names:
            self.processes[name].kill()
            self.processes[name].wait()

    def restart_nodes(self, names):
        for name in names:
            self.processes[name] = self.network.start_process(*self.commands[name])

    def take_backups(self, backup_names):
        for backup_name in backup_names:
            path, node_names = BACKUPS[backup_name]
            self.kill_nodes(node_names)
            command = ["cp", "-a", "--sparse=always", path, f"backup-{backup_name}"]
            subprocess.run(command, cwd=self.directory, check=True)
            self.restart_nodes(node_names)

    def restore_backups(self, backup_names):
        node_names = [name for backup_name in backup_names for name in BACKUPS[backup_name][1]]
        self.kill_nodes(node_names)
        for name in set(node_names) & set(COLLECTORS[1:]):
            shutil.rmtree(self.directory / name / "data")
        for backup_name in backup_names:
            path = self.directory / BACKUPS[backup_name][0]
            shutil.rmtree(path)
            command = ["cp", "-a", "--sparse=always", f"backup-{backup_name}", path]
            subprocess.run(command, cwd=self.directory, check=True)
        self.restart_nodes(node_names)

    def wait_for_hash_key(self, key_id):
        """Waits until all nodes report, and the routers hold the leader's only version.

        Returns the status at that time.
        """

        def is_in_force():
            try:
                self.run_client("drain", "a", "--return", "--timeout=1")  # Needs a version in etcd.
                status = self.read_status()
            except subprocess.CalledProcessError:
                return False
            leader = status["controller"]
            if not leader or len(leader["versions"]) != 1:
                return False
            version = leader["versions"][0]
            return (
                status["deployment"]["reporting_node_count"] == NODE_COUNT
                and all(replica["state"] == "healthy" for replica in status["replicas"])
                and {row["acknowledged_version"] for row in leader["routers"]}
                == {version["version"]}
                and leader["requested_hash_key_id"] == 0
                and leader["received_us"] > start_us
                and (version["next_hash_key"] or {"id": version["hash_key_id"]})["id"] == key_id
                and status
            )

        start_us = time.time() * 1e6
        return poll_until(is_in_force)


@pytest.fixture(name="cluster")
def start_two_router_cluster(tmp_path):
    with ExitStack() as cleanup:
        cleanup.callback(shutil.rmtree, tmp_path / "etcd/data", ignore_errors=True)
        cleanup.callback(shutil.rmtree, tmp_path / "backup-etcd", ignore_errors=True)
        network = LiveNetwork(cleanup, tmp_path)
        network.create_hosts(["a", "c"], [("a", "c")])
        cluster = RestoredCluster(network, tmp_path, epoch_seconds=1)
        cluster.start_all_nodes()
        yield cluster


def test_no_restore_undoes_a_rotation_a_revocation_or_a_renewal(cluster, tmp_path):
    token_path = tmp_path / "analyst.token"
    token_path.write_text(cluster.run_client("token", "create", "analyst"))
    cluster.run_client("publish")
    cluster.wait_for_hash_key(1)
    cluster.take_backups(BACKUPS)
    cluster.wait_for_hash_key(1)

    cluster.run_client("rotate-key")
    cluster.run_client("token", "revoke", "analyst")
    cluster.run_init("--renew-certificates")
    cluster.run_client("publish")
    before = cluster.wait_for_hash_key(2)["deployment"]
    keys_path = cluster.get_host_directory("router-a") / "nodes/router-a/hash.keys"
    keys = keys_path.read_text()

    for names in [names for size in (1, 2, 3) for names in itertools.combinations(BACKUPS, size)]:
        print("restoring", names)
        cluster.restore_backups(names)
        cluster.wait_for_hash_key(2)
        cluster.run_client("publish", "--force")
        after = cluster.wait_for_hash_key(2)["deployment"]
        assert after["revision"] > before["revision"]
        expiries = [state["next_certificate_expiry"]["time_us"] for state in (before, after)]
        assert expiries == sorted(expiries)
        assert keys_path.read_text() == keys
        assert (tmp_path / "deployment/authority/hash.keys").read_text() == keys
        assert not any(cluster.is_token_accepted(token_path, index) for index in range(3))
        before = after


def test_missed_revision_does_not_undo_a_copied_revocation(cluster, tmp_path):
    token_path = tmp_path / "analyst.token"
    token_path.write_text(cluster.run_client("token", "create", "analyst"))
    cluster.run_client("publish")
    cluster.kill_nodes(["collector-2"])
    cluster.run_client("publish")
    cluster.run_client("token", "revoke", "analyst")
    directory = cluster.get_host_directory("collector-2")
    shutil.copy(tmp_path / "deployment/access.toml", directory)
    cluster.restart_nodes(["collector-2"])
    marker = (tmp_path / "deployment/authority/revision.toml").read_text()
    poll_until(lambda: (directory / "nodes/collector-2/revision.toml").read_text() == marker)
    assert "[[token]]" not in (directory / "access.toml").read_text()


def test_restored_directory_does_not_reuse_a_hash_key_id(cluster):
    cluster.wait_for_hash_key(1)
    cluster.take_backups(["directory"])
    assert "hash key 2." in cluster.run_client("rotate-key")
    cluster.restore_backups(["directory"])
    assert "hash key 3." in cluster.run_client("rotate-key")


def test_rotation_after_restoring_the_directory_and_etcd_keeps_the_routers_keys(cluster, tmp_path):
    cluster.wait_for_hash_key(1)
    cluster.take_backups(["directory", "etcd"])
    cluster.wait_for_hash_key(1)
    cluster.run_client("rotate-key")
    cluster.run_client("publish")
    keys = (tmp_path / "deployment/authority/hash.keys").read_text()
    cluster.restore_backups(["directory", "etcd"])
    cluster.kill_nodes(["controller-0"])  # A leader would store the routers' key id in etcd.

    def try_rotation():
        with suppress(subprocess.CalledProcessError):
            return cluster.run_client("rotate-key")

    assert "hash key 3." in poll_until(try_rotation)
    assert (tmp_path / "deployment/nodes/router-a/hash.keys").read_text().startswith(keys)


@pytest.mark.parametrize("content", ["[[token", None])
def test_outgoing_connections_keep_the_revocations_of_a_broken_access_list(cluster, content):
    cluster.wait_for_hash_key(1)  # A new replica needs both peers to catch up.
    address = cluster.read_deployment()["collector"][0]["api_address"]
    cluster.run_client("revoke", "collector-2")
    path = cluster.get_host_directory("collector-0") / "access.toml"
    shutil.copy(cluster.directory / "deployment/access.toml", path)

    def is_only_collector_2_refused():
        try:
            output = cluster.run_client("status", "--format=json", f"--url={address}")
        except subprocess.CalledProcessError as error:
            output = error.stdout  # It lists the replicas even if the coverage is unavailable.
        states = [replica["state"] for replica in json.loads(output or "{}").get("replicas", [])]
        return [state == "unreachable" for state in states] == [False, False, True]

    poll_until(is_only_collector_2_refused)
    path.write_text(content) if content else path.unlink()
    poll_until(is_only_collector_2_refused)


def test_router_that_missed_a_change_of_all_collector_addresses_catches_up(cluster, tmp_path):
    cluster.kill_nodes(["router-a"])
    path = tmp_path / "deployment/deployment.toml"
    for index, collector in enumerate(cluster.read_deployment()["collector"]):
        address = f"{MANAGEMENT_ADDRESS}:{7500 + index}"
        path.write_text(path.read_text().replace(collector["address"], address))
    cluster.run_client("publish")
    cluster.restart_nodes(["router-a"])
    host_path = cluster.get_host_directory("router-a") / "deployment.toml"
    poll_until(lambda: host_path.read_text() == path.read_text())


def revoke_operator_without_controller(cluster):
    """Returns the result of `publish`. The backup of the directory keeps the revoked key."""
    cluster.wait_for_hash_key(1)
    cluster.take_backups(["directory"])
    cluster.kill_nodes(["controller-0"])
    cluster.run_client("publish")
    cluster.run_client("revoke", "operator")
    command = cluster.network.wrap_command("management", PROGRAM, "publish", cluster.config_option)
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


def test_publish_names_an_etcd_member_that_lacks_a_revocation(cluster):
    result = revoke_operator_without_controller(cluster)
    assert result.returncode == 1 and "etcd-0 may still accept" in result.stderr
    cluster.restart_nodes(["controller-0"])
    poll_until(lambda: cluster.list_nodes_behind() == ["feed-0"])  # No feed runs.
    cluster.run_client("publish")


@pytest.mark.xfail(
    raises=pytest.fail.Exception, reason="only a running controller installs etcd.crl"
)
def test_etcd_member_without_a_controller_refuses_a_revoked_key(cluster):
    revoke_operator_without_controller(cluster)
    cluster.restore_backups(["directory"])
    with pytest.raises(subprocess.CalledProcessError):
        cluster.run_client("drain", "a", "--return")
