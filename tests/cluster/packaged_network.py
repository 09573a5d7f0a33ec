"""Installs flowstitch on a ring of FRR routers as docs/tutorial.md does, with no table of its own.

The client is behind the first router, and the server behind the opposite one. FLOWSTITCH_PACKAGE
in the environment names a Debian package; otherwise the build directory is installed.
"""

import os
import re
import shlex
import shutil
import subprocess
from contextlib import ExitStack, contextmanager
from string import Template, ascii_lowercase

from cluster_support import REPOSITORY
from igp_network import IgpNetwork, Segment, get_loopback, get_number, get_system_id
from live_cluster import EPOCH_SECONDS, TRAFFIC_COMMAND, LiveCluster
from live_network import MANAGEMENT_ADDRESS, SERVER_ADDRESS, poll_until

RING_COST = 10
ALIAS_OPTION = "--port-alias=^customer:(.+)"


def install_programs(directory):
    """Returns the prefix."""
    if package := os.environ.get("FLOWSTITCH_PACKAGE"):
        subprocess.run(["dpkg-deb", "--extract", package, directory], check=True)
        return directory / "usr"
    command = ["cmake", "--install", REPOSITORY / "build", "--prefix", directory]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    return directory


class PackagedCluster(LiveCluster):
    def __init__(self, network, directory):
        super().__init__(network, directory, EPOCH_SECONDS)
        self.igp = network.igp
        self.first_router = network.routers[0]
        self.last_router = network.routers[len(network.routers) // 2]
        self.prefix = install_programs(directory / "package")
        self.program = self.prefix / "bin/flowstitch"
        self.socket_option = f"--{self.igp}-socket={network.frr_directory}/b/{self.igp}d.vty"
        self.pin_directory = directory / "pins"

    def get_name(self, router):
        return f"core-{router}" if self.igp == "isis" else get_loopback(router)

    def make_segment(self, routers, cost=RING_COST):
        return Segment(routers, cost, "level-2-only" if self.igp == "isis" else "0")

    def list_process_lines(self, router):
        if self.igp == "ospf":
            lines = ["router ospf", f" ospf router-id {get_loopback(router)}"]
            return [*lines, " timers throttle lsa all 100", " redistribute connected"]
        lines = [f"hostname core-{router}", "router isis core", " is-type level-2-only"]
        lines += [" lsp-gen-interval 1", f" net 49.0001.{get_system_id(router)}.00"]
        return [*lines, " redistribute ipv4 connected level-2"]

    def create_network(self):
        network = self.network
        network.create_routers()
        network.run_ip("management", f"address add {MANAGEMENT_ADDRESS}/32 dev lo")
        for router in network.routers:
            prefix = f"10.200.{get_number(router)}"
            network.connect_hosts("management", router, prefix)
            network.run_ip(router, f"route add {MANAGEMENT_ADDRESS} via {prefix}.1")
        for router, host, prefix in [
            (self.first_router, "client", "10.1.0"),
            (self.last_router, "server", "10.2.0"),
        ]:
            network.add_host(host)
            network.connect_hosts(router, host, prefix)
            network.run_ip(host, f"route add default via {prefix}.1")
        network.start_process("server", "server", *TRAFFIC_COMMAND, "serve", SERVER_ADDRESS)
        for router in network.routers:
            network.start_router(router, self.list_process_lines(router))
        for router in network.routers:
            poll_until(lambda: len(network.read_next_hops(router)) == len(network.routers) - 1)

    def run_init(self, *options):
        output = f"--output={self.directory}/deployment"
        return self.network.run_command("management", self.program, "init", output, *options)

    def copy_files(self, router):
        """Copies what the tutorial's archive holds. Returns the host's directory."""
        source, target = self.directory / "deployment", self.directory / f"etc-{router}"
        for node in [f"router-{self.get_name(router)}", *["feed-0"] * (router == "b")]:
            shutil.copytree(source / "nodes" / node, target / "nodes" / node)
        for pattern in ["*.toml", "*.crt", "*.csv"]:
            for path in source.glob(pattern):
                shutil.copy(path, target)
        return target

    def start_unit(self, router, unit, *options):
        """Runs the unit's command, with `options` as in /etc/default."""
        (path,) = (self.directory / "package").glob(f"**/systemd/system/flowstitch-{unit}.service")
        text = path.read_text().replace("%i", self.get_name(router))
        variables = dict(re.findall(r"^Environment=(\w+)=(.*)", text, re.MULTILINE))
        options += (f"--config={self.directory}/etc-{router}/deployment.toml",)
        variables |= {"STATE_DIRECTORY": "data", "OPTIONS": shlex.join(options)}
        line = re.search(r"^ExecStart=\S+/(.*)", text, re.MULTILINE)[1]
        program, *arguments = shlex.split(Template(line).substitute(variables))
        name = f"{unit.rstrip('@')}-{router}"
        capabilities = ["setpriv", "--bounding-set=-all,+bpf,+net_admin,+perfmon,+dac_override"]
        command = [*capabilities, self.prefix / "bin" / program, *arguments]
        self.processes[name] = self.network.start_process(router, name, *command)

    def start_nodes(self):
        self.topology_option = self.socket_option
        self.start_servers("--budget=20000")
        self.pin_directory.mkdir()
        subprocess.run(["mount", "-t", "bpf", "bpf", self.pin_directory], check=True)
        self.network.cleanup.callback(subprocess.call, ["umount", "--lazy", self.pin_directory])
        for router in self.network.routers:
            self.copy_files(router)
            options = [ALIAS_OPTION, "--trust-clock", "--capture-buffer-kib=4096"]
            options += [f"--frr-directory={self.network.frr_directory}/{router}"]
            options += [f"--pin-directory={self.pin_directory}"]
            self.start_unit(router, "router@", *options, f"--memory-directory={self.directory}")
        timers = ["--convergence-seconds=3", "--dead-interval-seconds=5"]
        self.start_unit("b", "feed", self.socket_option, *timers)
        self.wait_for_recording(self.network.routers)

    def read_router_log(self, router):
        return (self.directory / f"router-{router}/log").read_text()

    def wait_for_filters(self, router, interface):
        poll_until(lambda: f"capturing on interface {interface}\n" in self.read_router_log(router))

    def add_link_across_ring(self):
        """The link first has a prohibitive metric, so that the result does not depend on timing.

        Then only its ends route over it, because IS-IS loops while transit routers turn around.
        """
        network, routers = self.network, self.first_router + self.last_router
        segment = self.make_segment(routers, 10_000)
        network.create_segment(len(network.segments), segment)
        network.segments.append(segment)
        for router in routers:
            self.wait_for_filters(router, f"to-{routers}")
            lines = network.format_config(router, []).splitlines()
            network.run_vtysh(
                router, "configure terminal", *lines[lines.index(f"interface to-{routers}") :]
            )
        network.enable_segment(segment)
        poll_until(lambda: "cause topology" in (self.directory / "controller-0/log").read_text())
        self.wait_for_epochs(self.get_current_epoch())
        metric = f"isis metric {len(network.routers) // 2 * RING_COST - 5}"
        for router in routers:
            network.run_vtysh(router, "configure terminal", f"interface to-{routers}", metric)

    def run_ip_batch(self, host, lines):
        command = self.network.wrap_command(host, "ip", "-batch", "-")
        subprocess.run(command, input="\n".join(lines), text=True, check=True, timeout=300)

    def add_ports(self, count):
        """Port N is named pN. Its customer sends through the interface portN of one more host."""
        self.network.add_host("customers")
        router, namespace = self.first_router, self.network.get_namespace("customers")
        creations, own_settings, peer_settings = [], [], []
        for index in range(count):
            name, prefix = f"port{index}", f"10.{100 + index // 256}.{index % 256}"
            creations += [
                f"link add {name} address 02:00:00:00:00:01 type veth"
                f" peer name {name} netns {namespace}",
                f"link set {name} alias customer:p{index}",
            ]
            own_settings += [f"link set {name} up"]
            peer_settings += [
                f"address add {prefix}.2/24 dev {name}",
                f"link set {name} arp off up",
                f"neighbor add {SERVER_ADDRESS} lladdr 02:00:00:00:00:01 dev {name}",
            ]
        self.run_ip_batch(router, creations)
        for index in range(count):
            self.wait_for_filters(router, f"port{index}")
        # A final report shows that the router has checked its ports since.
        self.wait_for_epochs(self.get_current_epoch(), lambda report: report["is_final"])
        self.run_ip_batch(router, own_settings)
        self.run_ip_batch("customers", peer_settings)


@contextmanager
def start_packaged_cluster(directory, igp, router_count):
    with ExitStack() as cleanup:
        routers = ascii_lowercase[:router_count]
        pairs = ["".join(sorted(pair)) for pair in zip(routers, routers[1:] + routers[0])]
        network = IgpNetwork(cleanup, directory, igp, [Segment(pair, 0, "") for pair in pairs])
        cluster = PackagedCluster(network, directory)
        network.segments = list(map(cluster.make_segment, pairs))
        cluster.create_network()
        cluster.start_nodes()
        yield cluster
