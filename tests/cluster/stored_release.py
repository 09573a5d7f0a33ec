"""Restores a data set that an earlier release stored. See tests/data/release-*/README.md."""

import shutil
from contextlib import ExitStack, contextmanager

from cluster_support import REPOSITORY
from collector_processes import CollectorProcesses

RELEASE_DIRECTORIES = sorted((REPOSITORY / "tests/data").glob("release-*"))


def read_first_epoch(release_directory):
    return int((release_directory / "first-epoch.txt").read_text())


def restore_collectors(release_directory, directory, shard_count=1):
    """Collector 0 gets the stored data, and the others start empty."""
    collectors = CollectorProcesses(directory, router_count=2)
    collectors.initialize_deployment("--collectors", *["127.0.0.1"] * 3 * shard_count)
    # The stored configuration, with the ports and certificates of the new one.
    new_text = collectors.get_config_path().read_text()
    stored_text = (release_directory / "deployment.toml").read_text()
    collectors.get_config_path().write_text(
        stored_text[: stored_text.index("[[collector]]")]
        + new_text[new_text.index("[[collector]]") : new_text.index("[[router]]")]
        + stored_text[stored_text.index("[[router]]") :]
    )
    shutil.copy(release_directory / "initial-topology.toml", collectors.get_config_path().parent)
    shutil.copytree(release_directory / "collector", collectors.get_data_directory(0))
    return collectors


@contextmanager
def run_restored_collectors(release_directory, directory, shard_count=1):
    collectors = restore_collectors(release_directory, directory, shard_count)
    with ExitStack() as stack:
        for index in range(3 * shard_count):
            stack.enter_context(collectors.run_replica(index, "--retention-days=36500"))
        yield collectors
