"""Print the start time, stop time and idle load of a live router with many named ports."""

import argparse
import subprocess
import tempfile
import time
from contextlib import ExitStack, chdir
from pathlib import Path

from collectors import read_cpu_seconds
from live_router import create_network, read_peak_mib, start_cluster, start_process

IDLE_SECONDS = 5
TIMEOUT_SECONDS = 300


def create_ports(count: int) -> None:
    commands = [f"link add port{index} up type veth peer name far{index}" for index in range(count)]
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
    rows = [f"port{index},external,customer-{index}" for index in range(count)]
    header, *former_rows = Path("interfaces.csv").read_text().splitlines()
    Path("interfaces.csv").write_text("\n".join([header, *rows, *former_rows]))


def read_main_thread_seconds(process_id: int) -> float:
    return int(Path(f"/proc/{process_id}/schedstat").read_text().split()[0]) / 1e9


def measure_process(cleanup: ExitStack, command: list[str], label: str) -> None:
    start_time = time.monotonic()
    router = start_process(cleanup, "router", *command)
    while "recording under" not in (log := Path("router.log").read_text()):
        if router.poll() is not None or time.monotonic() > start_time + TIMEOUT_SECONDS:
            raise SystemExit(f"the router did not start: {log[-500:]}")
        time.sleep(0.01)
    start_seconds = time.monotonic() - start_time
    time.sleep(1)
    cpu_seconds = read_cpu_seconds(router.pid)
    thread_seconds = read_main_thread_seconds(router.pid)
    time.sleep(IDLE_SECONDS)
    cpu_share = (read_cpu_seconds(router.pid) - cpu_seconds) / IDLE_SECONDS
    thread_share = (read_main_thread_seconds(router.pid) - thread_seconds) / IDLE_SECONDS
    peak_mib = read_peak_mib(router.pid)
    stop_time = time.monotonic()
    router.terminate()
    router.wait(TIMEOUT_SECONDS)
    print(
        f"{label}: start {start_seconds:.2f} s, stop {time.monotonic() - stop_time:.2f} s, idle"
        f" {cpu_share:.1%} of a core ({thread_share:.1%} in the main thread), {peak_mib:.0f} MiB",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ports", type=int, default=1000)
    parser.add_argument("--restarts", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, chdir(directory), ExitStack() as cleanup:
        create_network()
        router = start_cluster(cleanup, 60, keeps_controller=True, has_ports=True).router
        router.terminate()
        router.wait()
        create_ports(options.ports)
        assert isinstance(router.args, tuple)
        for index in range(options.restarts + 1):
            measure_process(cleanup, list(router.args), "restart" if index else "new ports")


if __name__ == "__main__":
    main()
