"""A query whose groups exceed the memory limit must be refused with a message and status 2.

Needs root: each collector gets a mount namespace in which its control group states a small limit,
so that 30,000 distinct values stand in for the tens of millions that exceed the default 512 MiB.
--control adds `--top 1` to the same query.
"""

from harness import IS_CONTROL, PROGRAM, run_check, run_program

LAUNCHER = f"""#!/bin/sh
exec unshare -m sh -c 'mount -t tmpfs none /sys/fs/cgroup && cd /sys/fs/cgroup && mkdir memory &&
  echo 2000000 | tee memory.max > memory/memory.limit_in_bytes && exec "$@"' sh "{PROGRAM}" "$@"
"""


def has_bug(cluster):
    cluster.create(
        "--ideal", "--packets-per-flow", 1, router_count=3, flow_count=5000, epoch_count=8
    )
    cluster.record_scenario()
    launcher_path = cluster.directory / "launcher"
    launcher_path.write_text(LAUNCHER)
    launcher_path.chmod(0o755)
    cluster.stop_collectors(range(3))
    cluster.start_collectors(range(3), program=launcher_path)
    cluster.wait_until_healthy(range(3))
    options = ["--top", 1] if IS_CONTROL else []
    result = run_program(
        "query", "--distinct", "src_addr", *options, "--config", cluster.config_path, check=False
    )
    print("expected: status 0, or status 2 and a message about the memory limit")
    print(f"actual: status {result.returncode}, {result.stderr}", end="")
    return result.returncode == 1


run_check(has_bug)
