"""Run scenario.toml and print the peak resident memory of its loaded router."""

import json
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
PROGRAM = DIRECTORY.parents[2] / "build" / "flowstitch"


def read_memory_mib(process_id: int) -> dict[str, float]:
    lines = Path(f"/proc/{process_id}/status").read_text().splitlines()
    rows = [line.split() for line in lines if line.endswith("kB")]
    return {name.rstrip(":"): int(size) / 1024 for name, size, _ in rows}


def print_results(output_directory: Path) -> None:
    summary = json.loads((output_directory / "summary.json").read_text())
    if summary["violations"]:
        raise SystemExit(f"the run has violations: {summary['violations']}")
    utilizations = [epoch["peak_table_utilization"] for epoch in summary["epochs"]]
    print("table utilization by epoch:", *(f"{value:.2f}" for value in utilizations))
    nodes = json.loads((output_directory / "cluster.json").read_text())["nodes"]
    for label, name in (("idle", "router:b"), ("loaded", "router:a")):
        memory = read_memory_mib(nodes[name]["process_id"])
        # The only shared memory is the testbed's packet ring.
        peak_mib = memory["VmHWM"] - memory["RssShmem"]
        print(f"{label} router: code {memory['RssFile']:.1f} MiB, peak {peak_mib:.1f} MiB resident")


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        output_directory = Path(directory) / "run"
        command = [str(PROGRAM), "testbed", str(DIRECTORY / "scenario.toml"), "--keep-running"]
        command += ["--output", str(output_directory), *sys.argv[1:]]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as testbed:
            try:
                while not (output_directory / "summary.json").exists():
                    if testbed.poll() is not None:
                        raise SystemExit(f"the testbed exited with status {testbed.returncode}")
                    time.sleep(0.2)
                print_results(output_directory)
            finally:
                testbed.send_signal(signal.SIGINT)


if __name__ == "__main__":
    main()
