"""A live cluster in which each node has its own copy of the deployment directory."""

import json
import shutil
import socket
import ssl
import subprocess
import sys
import tomllib

from live_cluster import LiveCluster
from live_network import poll_until

SHARED_FILES = [
    "deployment.toml",
    "initial-topology.toml",
    "ca.crt",
    "etcd-ca.crt",
    "access.toml",
    "revision",
]


class PublishedCluster(LiveCluster):
    def get_host_directory(self, name):
        return self.directory / name / "config"

    def start_node(self, host, name, *command):
        """Copies the files that docs/deployment.md lists. Only revisions change them afterwards."""
        source, target = self.directory / "deployment", self.get_host_directory(name)
        for node in {"feed": ["feed-0"], "controller-0": [name, "etcd-0"]}.get(name, [name]):
            shutil.copytree(source / "nodes" / node, target / "nodes" / node)
        for file_name in SHARED_FILES:
            if (source / file_name).exists():
                shutil.copy(source / file_name, target)
        options = [f"--config={target}/deployment.toml", "--data-directory=data"]
        if name == "controller-0":
            options.append("--fence-after-epochs=0")  # Three epochs are only seconds here.
        self.commands[name] = (host, name, *command, *options)
        self.processes[name] = self.network.start_process(*self.commands[name])

    def read_deployment(self):
        return tomllib.loads((self.directory / "deployment/deployment.toml").read_text())

    def read_status(self):
        return json.loads(self.run_client("status", "--format=json"))

    def list_nodes_behind(self):
        return [entry["node"] for entry in self.read_status()["deployment"]["nodes_behind"]]

    def wait_until_up_to_date(self):
        def is_up_to_date():
            status = self.read_status()
            states = {replica["state"] for replica in status["replicas"]}
            return states == {"healthy"} and not status["deployment"]["nodes_behind"]

        poll_until(is_up_to_date)

    def is_token_accepted(self, token_path, collector_index):
        address = self.read_deployment()["collector"][collector_index]["api_address"]
        try:
            self.run_client("status", f"--url={address}", f"--token-file={token_path}")
        except subprocess.CalledProcessError as error:
            assert error.returncode == 2
            return False
        return True

    def fetch_certificate(self, address):
        return self.network.run_command("management", sys.executable, __file__, address)


def print_server_certificate(address):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    with context.wrap_socket(socket.create_connection(address.split(":"), 30)) as stream:
        print(ssl.DER_cert_to_PEM_cert(stream.getpeercert(binary_form=True)), end="")


if __name__ == "__main__":
    print_server_certificate(sys.argv[1])
