"""A live cluster with static routes and named ports: client -- a -- c -- server."""

import subprocess
from contextlib import ExitStack, contextmanager

from live_cluster import EPOCH_SECONDS, LiveCluster
from live_network import LiveNetwork

ROUTERS = ["a", "c"]
METRICS_PORT = 9100


@contextmanager
def start_two_live_routers(directory, epoch_seconds=EPOCH_SECONDS):
    """Yields a LiveCluster once both routers record. They serve metrics on their loopback."""
    pin_directory = directory / "pins"
    pin_directory.mkdir()
    with ExitStack() as cleanup:
        subprocess.run(["mount", "-t", "bpf", "bpf", pin_directory], check=True)
        cleanup.callback(subprocess.call, ["umount", pin_directory])
        network = LiveNetwork(cleanup, directory)
        network.create_hosts(ROUTERS, [ROUTERS])
        network.run_ip("a", "route add 10.2.0.0/24 via 10.0.0.2")
        network.run_ip("c", "route add 10.1.0.0/24 via 10.0.0.1")
        cluster = LiveCluster(network, directory, epoch_seconds)
        cluster.write_inputs(ROUTERS, [ROUTERS])
        rows = [f"to-{name},{name}," for name in ROUTERS]
        rows += ["to-client,external,client", "to-server,external,server", "*,ignore,"]
        cluster.interfaces_option = cluster.write_input(
            "interfaces", ["interface,neighbor,port", *rows]
        )
        cluster.start_servers()
        for router in ROUTERS:
            cluster.start_router(
                router,
                f"--pin-directory={pin_directory}",
                f"--metrics-address=127.0.0.1:{METRICS_PORT}",
            )
        cluster.wait_for_recording(ROUTERS)
        yield cluster
