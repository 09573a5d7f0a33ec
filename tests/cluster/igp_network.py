"""FRR routers of any topology in network namespaces, and the paths that their kernels use."""

import json
import subprocess
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory

from cluster_support import PROGRAM
from live_network import LiveNetwork

EPOCH_SECONDS = 2


@dataclass
class Segment:
    """A point-to-point link, or a broadcast network if `routers` has more than two letters."""

    routers: str
    cost: int
    area: str  # An OSPF area, or an IS-IS circuit type.


def get_number(router):
    return ord(router) - ord("a") + 1


def get_loopback(router):
    return f"10.255.0.{get_number(router)}"


def get_system_id(router):
    return f"0000.0000.{get_number(router):04x}"


class IgpNetwork(LiveNetwork):
    """A router's interface on a segment is named after the segment's routers."""

    def __init__(self, cleanup, directory, igp, segments):
        super().__init__(cleanup, directory)
        self.igp = igp
        self.segments = segments
        self.routers = sorted({router for segment in segments for router in segment.routers})
        self.frr_directory = Path(cleanup.enter_context(TemporaryDirectory()))
        self.frr_directory.chmod(0o755)
        self.daemons = {}
        self.config_option = f"--config={directory}/deployment/deployment.toml"

    def create_routers(self):
        for host in ["management", *self.routers]:
            self.add_host(host)
        for router in self.routers:
            self.enable_forwarding(router)
            self.run_ip(router, f"address add {get_loopback(router)}/32 dev lo")
        for index, segment in enumerate(self.segments):
            self.create_segment(index, segment)
            self.enable_segment(segment)

    def create_segment(self, index, segment):
        name = f"to-{segment.routers}"
        if len(segment.routers) == 2:
            peer = f"peer name {name} netns {self.get_namespace(segment.routers[1])}"
            self.run_ip(segment.routers[0], f"link add {name} type veth {peer}")
        else:
            self.create_bridge(name, segment.routers)
        for router in segment.routers:
            self.run_ip(router, f"address add 10.0.{index}.{get_number(router)}/24 dev {name}")

    def enable_segment(self, segment):
        for router in segment.routers:
            self.run_ip(router, f"link set to-{segment.routers} up")

    def create_bridge(self, name, routers):
        self.run_ip("management", f"link add {name} up type bridge")
        for router in routers:
            peer = f"peer name {name} netns {self.get_namespace(router)}"
            self.run_ip("management", f"link add {name}-{router} up master {name} type veth {peer}")

    def format_config(self, router, process_lines):
        lines = list(process_lines)  # First, because isisd refuses wide metrics without them.
        for segment in self.segments:
            if router not in segment.routers:
                continue
            lines.append(f"interface to-{segment.routers}")
            if self.igp == "ospf":
                prefix = " ip ospf"
                options = [f"area {segment.area}", f"cost {segment.cost}", "dead-interval 5"]
            else:
                prefix = " isis"
                lines.append(" ip router isis core")
                options = [f"circuit-type {segment.area}", f"metric {segment.cost}"]
                options += ["hello-multiplier 5", "csnp-interval 2"]
            options += ["hello-interval 1"] + ["network point-to-point"] * (
                len(segment.routers) == 2
            )
            lines += [f"{prefix} {option}" for option in options]
        return "\n".join([*lines, ""])

    def start_router(self, router, process_lines):
        directory = self.frr_directory / router
        config = self.format_config(router, process_lines)
        self.daemons[router] = self.start_daemons(router, directory, f"{self.igp}d", config)

    def run_vtysh(self, router, *commands):
        options = [f"--vty_socket={self.frr_directory / router}", f"--daemon={self.igp}d"]
        return self.run_command(router, "vtysh", *options, *(f"-c{line}" for line in commands))

    def fail_router(self, router):
        self.daemons[router].kill()
        for segment in self.segments:
            if router in segment.routers:
                self.run_ip(router, f"link set to-{segment.routers} down")

    def start_servers(self):
        """The deployment knows every link, with wrong weights."""
        directory = self.log_directory
        rows = [f"{s.routers[0]},{other},1" for s in self.segments for other in s.routers[1:]]
        (directory / "links.csv").write_text("\n".join(["source,target,weight", *rows]))
        format_id, column = (
            (get_loopback, "router_id") if self.igp == "ospf" else (get_system_id, "system_id")
        )
        rows = [f"{router},{format_id(router)}" for router in self.routers]
        (directory / "routers.csv").write_text("\n".join([f"router,{column}", *rows]))
        options = [f"--topology={directory}/links.csv", f"--epoch-seconds={EPOCH_SECONDS}"]
        options += ["--controllers=127.0.0.1", f"--output={directory}/deployment"]
        self.run_command("management", PROGRAM, "init", *options)
        etcd_option = f"--config-file={directory}/deployment/nodes/etcd-0/etcd.yaml"
        self.start_process("management", "etcd", "etcd", etcd_option)
        for role, count in [("collector", 3), ("controller", 1)]:
            for index in range(count):
                self.start_node(f"{role}-{index}", role, f"--index={index}")

    def start_node(self, name, *arguments):
        options = [self.config_option, "--data-directory=data"]
        return self.start_process("management", name, PROGRAM, *arguments, *options)

    def start_feed(self, router):
        return self.start_node(
            f"feed-{router}",
            "feed",
            f"--{self.igp}-routers={self.log_directory}/routers.csv",
            f"--{self.igp}-socket={self.frr_directory}/{router}/{self.igp}d.vty",
            "--convergence-seconds=2",
            "--dead-interval-seconds=5",
        )

    def read_json(self, *arguments):
        """Empty if the client fails."""
        command = self.wrap_command("management", PROGRAM, *arguments, self.config_option)
        result = subprocess.run([*command, "--format=json"], capture_output=True, timeout=60)
        return json.loads(result.stdout or "{}")

    def read_next_hops(self, router):
        """By target, with None for the default route."""
        targets = {get_loopback(target): target for target in self.routers} | {"default": None}
        return {
            targets[route["dst"]]: {
                chr(ord("a") - 1 + int(hop["gateway"].split(".")[-1]))
                for hop in route.get("nexthops", [route])
                if "gateway" in hop
            }
            for route in json.loads(self.run_ip(router, "-json route"))
            if route["dst"] in targets
        }

    def list_kernel_paths(self):
        tables = {router: self.read_next_hops(router) for router in self.routers}

        def extend_path(path, target):
            if path[-1] == target:
                return {path}
            hops = tables[path[-1]].get(target) or tables[path[-1]].get(None, set())
            return {full for hop in hops - set(path) for full in extend_path(path + hop, target)}

        pairs = [(source, target) for source in self.routers for target in self.routers]
        return {path for pair in pairs for path in extend_path(*pair) if len(path) > 1}


@contextmanager
def start_igp_network(directory, igp, segments, list_process_lines):
    with ExitStack() as cleanup:
        network = IgpNetwork(cleanup, directory, igp, segments)
        network.create_routers()
        for router in network.routers:
            network.start_router(router, list_process_lines(router))
        network.start_servers()
        yield network
