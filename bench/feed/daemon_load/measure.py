"""Measures the CPU time that a feed costs FRR's daemon, while links change and LSAs are refreshed.

Run it as root from the project's root, with `unshare --net`. The daemon's figure is that of the
task which serves commands, from `show thread cpu`, so it excludes flooding and route calculation.
"""

import argparse
import os
import random
import re
import subprocess
import time
import urllib.request
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory

from speakers import IsisSpeaker, Links, OspfSpeaker, Speaker

STEP_SECONDS = 0.05
METRICS_ADDRESS = "127.0.0.1:9999"


class Network:
    """A ring with random chords, about ten links per router."""

    def __init__(self, speaker: Speaker, router_count: int) -> None:
        self.speaker = speaker
        self.links: list[Links] = [{} for _ in range(router_count)]
        self.sequences = [0] * router_count
        self.change_count = 0
        self.set_cost(0, 1, 10)
        for router in range(2, router_count):
            self.set_cost(router, router - 1, 10)
            for other in random.sample(range(1, router_count), 4):
                if other != router:
                    self.set_cost(router, other, random.randint(10, 100))

    def set_cost(self, first: int, second: int, cost: int) -> None:
        self.links[first][second] = self.links[second][first] = cost

    def send_lsa(self, router: int) -> None:
        self.sequences[router] += 1
        self.speaker.send_lsa(router, self.sequences[router], self.links[router])

    def run_for(self, seconds: float, changes_per_hour: float = 0) -> None:
        for step in range(round(seconds / STEP_SECONDS)):
            if step % 10 == 0:
                self.speaker.keep_adjacency()
            router = random.randrange(2, len(self.links))
            if random.random() < STEP_SECONDS * changes_per_hour / 3600:
                neighbor = random.choice(list(self.links[router]))
                self.set_cost(router, neighbor, self.links[router][neighbor] + 1)
                self.send_lsa(router)
                self.send_lsa(neighbor)
                self.change_count += 1
            elif random.random() < STEP_SECONDS * len(self.links) / self.speaker.refresh_seconds:
                if self.sequences[router] > 0:
                    self.send_lsa(router)
            time.sleep(STEP_SECONDS)


def start_process(cleanup: ExitStack, log_path: Path, *command: object) -> int:
    log = cleanup.enter_context(log_path.open("ab"))
    process = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log)
    cleanup.enter_context(process)
    cleanup.callback(process.kill)
    return process.pid


def start_frr(cleanup: ExitStack, directory: Path, daemon: str, config: str) -> None:
    commands = ["link set lo up", "link add frr up type veth peer name peer", "link set peer up"]
    for command in [*commands, "address add 10.0.0.1/24 dev frr"]:
        subprocess.run(["ip", *command.split()], check=True)
    for name, text in [("zebra", ""), (daemon, config)]:
        (directory / f"{name}.conf").write_text(text)
        options = [f"--config_file={directory}/{name}.conf", f"--pid_file={directory}/{name}.pid"]
        options += [f"--socket={directory}/zserv.api", f"--vty_socket={directory}", "--vty_port=0"]
        start_process(cleanup, directory / "frr.log", f"/usr/lib/frr/{name}", *options)
        time.sleep(1)


def start_feed(
    cleanup: ExitStack, directory: Path, network: Network, options: argparse.Namespace
) -> int:
    routers = range(len(network.links))
    rows = [f"r{router},r{router - 1},10" for router in routers[1:]]
    (directory / "links.csv").write_text("\n".join(["source,target,weight", *rows]))
    rows = [f"r{router},{network.speaker.format_id(router)}" for router in routers]
    (directory / "routers.csv").write_text("\n".join(["router,router_id", *rows]))
    arguments = [f"--topology={directory}/links.csv", f"--output={directory}/deployment"]
    arguments.append("--controllers=127.0.0.1")
    subprocess.run([options.program, "init", *arguments], check=True, stdout=subprocess.DEVNULL)

    def start_node(name: str, *arguments: str) -> int:
        config = f"--config={directory}/deployment/deployment.toml"
        command = [options.program, *arguments, config, f"--data-directory={directory}/{name}"]
        return start_process(cleanup, directory / f"{name}.log", *command)

    for index in range(3):
        start_node(f"collector-{index}", "collector", f"--index={index}")
    arguments = [f"--{options.igp}-routers={directory}/routers.csv"]
    arguments += [f"--{options.igp}-socket={directory}/{options.igp}d.vty"]
    return start_node("feed", "feed", *arguments, f"--metrics-address={METRICS_ADDRESS}")


def read_counters(directory: Path, daemon: str, feed_pid: int) -> dict[str, float]:
    command = ["vtysh", f"--vty_socket={directory}", f"--daemon={daemon}", "-cshow thread cpu"]
    lines = subprocess.check_output(command, text=True).splitlines()
    with urllib.request.urlopen(f"http://{METRICS_ADDRESS}/metrics") as response:
        metrics = re.findall(r"^flowstitch_(feed_\w+) (\S+)$", response.read().decode(), re.M)
    ticks = Path(f"/proc/{feed_pid}/stat").read_text().split()[13:15]
    return {name: float(value) for name, value in metrics} | {
        "daemon": next(float(line.split()[1]) for line in lines if "vtysh_read" in line) / 1000,
        "feed": sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK"),
        "time": time.monotonic(),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("igp", choices=["ospf", "isis"])
    parser.add_argument("--routers", type=int, default=2000)
    parser.add_argument("--summaries", type=int, default=0, help="OSPF summary LSAs")
    parser.add_argument("--changes-per-hour", type=float, default=2000)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--program", default="build/flowstitch")
    options = parser.parse_args()
    with ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(TemporaryDirectory()))
        directory.chmod(0o777)
        speaker_class = OspfSpeaker if options.igp == "ospf" else IsisSpeaker
        daemon = f"{options.igp}d"
        start_frr(cleanup, directory, daemon, speaker_class.config)
        network = Network(speaker_class("peer"), options.routers)
        network.run_for(8)
        for number in range(1, options.routers + options.summaries):
            if number < options.routers:
                network.send_lsa(number)
            elif isinstance(network.speaker, OspfSpeaker):
                network.speaker.send_summary(number)
            if number % 100 == 0:
                network.run_for(0.3 if number < options.routers else STEP_SECONDS)
        feed_pid = start_feed(cleanup, directory, network, options)
        network.run_for(15)
        before = read_counters(directory, daemon, feed_pid)
        network.run_for(options.seconds, options.changes_per_hour)
        after = read_counters(directory, daemon, feed_pid)
        used = {name: after[name] - before[name] for name in after}
        print(
            f"{daemon} {used['daemon'] / used['time']:.2%} of a core, "
            f"feed {used['feed'] / used['time']:.1%}; {network.change_count} changes gave "
            f"{used['feed_event_count']:.0f} events and {used['feed_history_gaps_total']:.0f} gaps"
        )
        assert after["feed_observing"], (directory / "feed.log").read_text()


if __name__ == "__main__":
    main()
