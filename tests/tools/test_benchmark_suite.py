"""The benchmark suite's scenarios and its arithmetic, without running a cluster."""

import json
import subprocess
import tomllib

from cluster_support import PROGRAM, REPOSITORY

EPOCH = {
    "true_flow_count": 1000,
    "missing_flow_count": 0,
    "ingress_only_flow_count": 700,
    "true_byte_count": 5000,
    "merged_byte_count": 5000,
    "table_space_coverage": 1,
    "offline_coverage": 1,
    "offline_min_coverage": 1,
    "min_steady_coverage": 1,
    "min_listed_coverage": 1,
    "max_surge_factor": 1,
    "best_total_coverage": 1,
    "is_offline_plan_converged": True,
    "unavoidable_regret": 0,
    "down_router_share": 0,
    "extra_record_share": 0,
    "rerouted_record_share": 0,
    "gap_reasons": [],
    "report_delay_seconds": 1,
}


def run_suite(output_directory, *options):
    command = [REPOSITORY / "bench/testbed/suite/run", f"--program={PROGRAM}", "--only=rings-short"]
    command += [f"--output={output_directory}", *options]
    return subprocess.run(command, capture_output=True, text=True)


def report_epochs(output_directory, *changes):
    path = output_directory / "rings-short/run/summary.json"
    path.parent.mkdir(parents=True, exist_ok=True)
    summary = dict.fromkeys(
        ["worst_missing_flow_share", "missing_byte_share", "max_replay_lag_seconds"], 0
    )
    epochs = [EPOCH | change for change in changes]
    path.write_text(json.dumps(summary | {"violations": [], "epochs": epochs}))
    return run_suite(output_directory, "--report-only")


def test_scales_keep_the_proportions_and_seeds_change_the_network(tmp_path):
    networks = set()
    for options in (["--seed=1"], ["--seed=2"], ["--seed=2", "--set=reporting"]):
        scales = ["--flow-scale=0.001", "--time-scale=0.5"]
        assert run_suite(tmp_path, "--generate-only", *scales, *options).returncode == 0
        networks.add((tmp_path / "rings-short/links.csv").read_text())
    assert len(networks) == 3
    scenario = tomllib.loads((tmp_path / "rings-short/scenario.toml").read_text())
    assert (scenario["record_budget"], scenario["epoch_seconds"]) == (75, 30)
    assert scenario["network"]["assignment_delay_seconds"] == [0.5, 10]
    assert scenario["network"]["feed_time_error_seconds"] == 3


def test_three_losses_add_up_and_only_avoidable_regret_misses_a_target(tmp_path):
    loss = {"missing_flow_count": 200, "table_space_coverage": 0.95, "offline_coverage": 0.83}
    result = report_epochs(tmp_path, {}, loss)
    assert result.stdout.splitlines()[1].split()[1:5] == ["20.000%", "5.000%", "12.000%", "3.000%"]
    assert (result.returncode, result.stdout.count("MISSED")) == (1, 2)
    assert report_epochs(tmp_path, {}, loss | {"unavoidable_regret": 0.029}).returncode == 0
    assert report_epochs(tmp_path, {}, loss | {"down_router_share": 0.01}).returncode == 0


def test_only_a_large_surge_excuses_one_epoch_with_a_low_worst_path(tmp_path):
    shortfall = {"min_steady_coverage": 0.8, "max_surge_factor": 3}
    result = report_epochs(tmp_path, {}, {}, {}, shortfall)
    assert (result.returncode, result.stdout.count("MISSED")) == (1, 1)
    excused = shortfall | {"max_surge_factor": 4}
    assert report_epochs(tmp_path, {}, {}, {}, excused).returncode == 0
    assert report_epochs(tmp_path, {}, {}, excused, excused).returncode == 1
