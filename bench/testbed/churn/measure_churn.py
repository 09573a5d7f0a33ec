"""Runs 40 routers with ample tables through link events, once with the feed and once without."""

import argparse
import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

PROGRAM = Path(__file__).parents[3] / "build/flowstitch"
EPOCH_SECONDS = 4
LINK_CHANGES_PER_EPOCH = 2.8  # Five events, because most changes are a failure and its repair.


def measure_scenario(output_directory: Path, epoch_count: int, feed_state: str) -> str:
    directory = output_directory / f"feed-{feed_state}"
    options = ["--routers=40", "--flows=36000", "--budget=12000", "--realistic"]
    options += [f"--epochs={epoch_count}", f"--epoch-seconds={EPOCH_SECONDS}"]
    options += [f"--link-changes={round(epoch_count * LINK_CHANGES_PER_EPOCH)}"]
    subprocess.check_output([PROGRAM, "generate", f"--output={directory}", *options])
    if feed_state == "stopped":
        with (directory / "scenario.toml").open("a") as stream:
            stream.write('\n[[event]]\nat = 0\nkind = "kill"\nnode = "feed"\nduration = 1000000\n')
    with (directory / "testbed.log").open("w") as log:
        options = [f"{directory}/scenario.toml", f"--output={directory}/run"]
        subprocess.run([PROGRAM, "testbed", *options], stdout=log, stderr=log, check=True)
    summary = json.loads((directory / "run/summary.json").read_text())
    epochs = summary["epochs"]
    full_count = sum(epoch["min_coverage"] == 1 for epoch in epochs)
    byte_understatement = max(
        (epoch["merged_byte_count"] - epoch["reentering_byte_count"]) / epoch["true_byte_count"]
        - (epoch["byte_coverage"] or 0)
        for epoch in epochs
    )
    return (
        f"feed {feed_state}: min_coverage is 1 in {full_count} of {len(epochs)} epochs; "
        f"the worst epoch lacks {summary['worst_missing_flow_share']:.4%} of its flows; "
        f"merge gave up {summary['merge_loss_byte_share']:.4%} of the bytes; "
        f"byte_coverage is at most {100 * byte_understatement:.2f} points below the truth, "
        "apart from the re-entering share"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True, help="directory for the results")
    parser.add_argument("--epochs", type=int, default=100)
    arguments = parser.parse_args()
    measure = partial(measure_scenario, arguments.output, arguments.epochs)
    with ThreadPoolExecutor() as pool:
        for line in pool.map(measure, ("running", "stopped")):
            print(line)


if __name__ == "__main__":
    main()
