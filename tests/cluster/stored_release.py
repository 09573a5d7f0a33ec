"""Restores the data set that release 0.1.0 stored. See tests/data/release-0.1.0/README.md."""

import shutil
import subprocess
import sys
import tomllib

from cluster_support import PROGRAM, REPOSITORY

sys.path.append(str(REPOSITORY / "bench/collector"))

from collectors import Collectors  # noqa: E402

DATA_DIRECTORY = REPOSITORY / "tests/data/release-0.1.0"
FIRST_EPOCH = int((DATA_DIRECTORY / "first-epoch.txt").read_text())


class RestoredCollectors(Collectors):
    def try_client(self, *arguments):
        """The output of a client command against collector 0; empty if it cannot answer yet."""
        config = tomllib.loads(self.get_config_path().read_text())
        url = "https://" + config["collector"][0]["api_address"]
        command = [PROGRAM, *arguments, "--config", self.get_config_path(), "--url", url]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=60).stdout


def restore_collectors(directory, shard_count=1):
    """Collector 0 gets the stored data, and the others start empty."""
    collectors = RestoredCollectors(directory, router_count=2)
    collectors.initialize_deployment("--collectors", *["127.0.0.1"] * 3 * shard_count)
    # The stored configuration, with the ports and certificates of the new one.
    new_text = collectors.get_config_path().read_text()
    stored_text = (DATA_DIRECTORY / "deployment.toml").read_text()
    collectors.get_config_path().write_text(
        stored_text[: stored_text.index("[[collector]]")]
        + new_text[new_text.index("[[collector]]") : new_text.index("[[router]]")]
        + stored_text[stored_text.index("[[router]]") :]
    )
    shutil.copy(DATA_DIRECTORY / "initial-topology.toml", collectors.get_config_path().parent)
    shutil.copytree(DATA_DIRECTORY / "collector", collectors.get_data_directory(0))
    return collectors
