"""Linux routers that run FRR's OSPF, in network namespaces that exist only for one test.

    client -- a --------- c -- server
               \\         /
                `-- b --'        b-c is a broadcast network; the others are point-to-point.

Every router also has a link to the management namespace.
"""

import os
import signal
import subprocess
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from cluster_support import wait_until

FRR_DIRECTORY = Path("/usr/lib/frr")
ROUTER_IDS = {"a": "10.255.0.1", "b": "10.255.0.2", "c": "10.255.0.3"}
# (source, target, cost, reverse cost, OSPF network type)
OSPF_LINKS = [
    ("a", "c", 10, 15, "point-to-point"),
    ("a", "b", 10, 10, "point-to-point"),
    ("b", "c", 10, 10, "broadcast"),
]
CLIENT_ADDRESS = "10.1.0.2"
SERVER_ADDRESS = "10.2.0.2"
MANAGEMENT_ADDRESS = "10.200.0.1"

# A poll usually starts a process.
poll_until = partial(wait_until, timeout_seconds=60, poll_seconds=0.2)


class LiveNetwork:
    """Registers every namespace and process with `cleanup`.

    If `is_batched`, interfaces receive in batches. BATCHED=0 or 1 in the environment overrides it.
    """

    def __init__(self, cleanup: ExitStack, log_directory: Path, is_batched: bool = False) -> None:
        self.is_batched = bool(int(os.environ.get("BATCHED", is_batched)))
        self.cleanup = cleanup
        self.log_directory = log_directory

    def get_namespace(self, host: str) -> str:
        return f"flowstitch-{os.getpid()}-{host}"

    def wrap_command(self, host: str, *arguments: object) -> list[str]:
        return ["ip", "netns", "exec", self.get_namespace(host), *map(str, arguments)]

    def run_command(self, host: str, *arguments: object) -> str:
        return subprocess.check_output(self.wrap_command(host, *arguments), text=True, timeout=60)

    def run_ip(self, host: str, arguments: str) -> str:
        return self.run_command(host, "ip", *arguments.split())

    def start_process(self, host: str, name: str, *arguments: object) -> subprocess.Popen[bytes]:
        """Start a process with its own working directory, which holds its log."""
        directory = self.log_directory / name
        directory.mkdir(exist_ok=True)
        with (directory / "log").open("ab") as log:
            process = subprocess.Popen(
                self.wrap_command(host, *arguments), cwd=directory, stdout=log, stderr=log
            )
        self.cleanup.callback(stop_process, process)
        return process

    def add_host(self, host: str) -> None:
        subprocess.run(["ip", "netns", "add", self.get_namespace(host)], check=True)
        self.cleanup.callback(subprocess.call, ["ip", "netns", "del", self.get_namespace(host)])
        self.run_ip(host, "link set lo up")

    def enable_forwarding(self, host: str) -> None:
        self.run_command(host, "sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward")

    def create_hosts(self, routers: list[str], links: list[tuple[str, str]]) -> None:
        """Link N has the prefix 10.0.N, in which its source is 1 and its target is 2."""
        for host in [*routers, "client", "server", "management"]:
            self.add_host(host)
        self.run_ip("management", f"address add {MANAGEMENT_ADDRESS}/32 dev lo")
        for index, router in enumerate(routers, 1):
            self.enable_forwarding(router)
            self.connect_hosts("management", router, f"10.200.{index}")
            self.run_ip(router, f"route add {MANAGEMENT_ADDRESS} via 10.200.{index}.1")
        for index, (source, target) in enumerate(links):
            self.connect_hosts(source, target, f"10.0.{index}")
        for router, host, prefix in [("a", "client", "10.1.0"), ("c", "server", "10.2.0")]:
            self.connect_hosts(router, host, prefix)
            self.run_ip(host, f"route add default via {prefix}.1")

    def connect_hosts(self, first: str, second: str, prefix: str) -> None:
        peer = f"peer name to-{first} netns {self.get_namespace(second)}"
        self.run_ip(first, f"link add to-{second} type veth {peer}")
        for number, (host, neighbor) in enumerate([(first, second), (second, first)], 1):
            self.run_ip(host, f"address add {prefix}.{number}/24 dev to-{neighbor}")
            self.run_ip(host, f"link set to-{neighbor} up")
            if self.is_batched and first != "management":
                self.enable_batching(host, f"to-{neighbor}")

    def enable_batching(self, host: str, interface: str) -> None:
        self.run_command(host, "ethtool", "-K", interface, "tso", "off")
        if host not in ("client", "server"):
            self.run_command(host, "ethtool", "-K", interface, "gro", "on")
            self.run_command(host, "sh", "-c", f"echo 1 >/sys/class/net/{interface}/threaded")

    def start_frr(self, router: str, directory: Path) -> None:
        self.start_daemons(router, directory, "ospfd", format_ospf_config(router))

    def start_daemons(
        self, router: str, directory: Path, igp_daemon: str, igp_config: str
    ) -> subprocess.Popen[bytes]:
        """Returns the IGP's daemon. The frr user must reach `directory`, which gets the sockets."""
        directory.mkdir()
        directory.chmod(0o777)
        for daemon, config in [("zebra", ""), (igp_daemon, igp_config)]:
            (directory / f"{daemon}.conf").write_text(config)
            process = self.start_process(
                router,
                f"{daemon}-{router}",
                FRR_DIRECTORY / daemon,
                f"--config_file={directory}/{daemon}.conf",
                f"--pid_file={directory}/{daemon}.pid",
                f"--socket={directory}/zserv.api",
                f"--vty_socket={directory}",
                "--vty_port=0",
            )
            poll_until((directory / f"{daemon}.vty").exists)
        return process

    def wait_for_route(self, routers: list[str]) -> None:
        """Wait until `routers` is the path from the client to the server, and back."""
        for first, second in zip(routers, routers[1:]):
            poll_until(lambda: f"to-{second}" in self.run_ip(first, "route show 10.2.0.0/24"))
            poll_until(lambda: f"to-{first}" in self.run_ip(second, "route show 10.1.0.0/24"))


def stop_process(process: subprocess.Popen[bytes]) -> None:
    process.terminate()
    process.send_signal(signal.SIGCONT)
    try:
        process.wait(timeout=2)
    except subprocess.TimeoutExpired:
        process.kill()
        process.wait()


def format_ospf_config(router: str) -> str:
    lines = []
    for source, target, cost, reverse_cost, network_type in OSPF_LINKS:
        if router in (source, target):
            lines += [
                f"interface to-{target if router == source else source}",
                f" ip ospf cost {cost if router == source else reverse_cost}",
                f" ip ospf network {network_type}",
                " ip ospf hello-interval 1",
                " ip ospf dead-interval 5",
            ]
    lines += ["router ospf", f" ospf router-id {ROUTER_IDS[router]}", " network 10.0.0.0/14 area 0"]
    return "\n".join(lines) + "\n"
