"""Collectors without a testbed, and clients that ask one of them."""

import subprocess
import tomllib

from cluster_support import PROGRAM
from collectors import Collectors


class CollectorProcesses(Collectors):
    def get_client_options(self, index):
        config = tomllib.loads(self.get_config_path().read_text())
        url = "https://" + config["collector"][index]["api_address"]
        return ["--config", self.get_config_path(), "--url", url]

    def try_client(self, *arguments):
        """The output of a client command against collector 0; empty if the command fails."""
        command = [PROGRAM, *arguments, *self.get_client_options(0)]
        result = subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=60)
        return result.stdout if result.returncode == 0 else ""
