"""Runs the scripts of open_bugs.txt, each of which shows an open bug on real processes.

A script exits with 1 if its bug shows, and with 0 if not. `--control` leaves its trigger out.
"""

import os
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest
from cluster_support import REPOSITORY

DIRECTORY = Path(__file__).parent
TIMEOUT_SECONDS = 540


def list_cases():
    for line in (DIRECTORY / "open_bugs.txt").read_text().splitlines():
        if line.startswith("#"):
            continue
        bug_id, *command = line.split()
        marks = pytest.mark.xfail(reason=f"bug {bug_id}")
        yield pytest.param(command, marks=marks, id="-".join([bug_id, *command]))


@pytest.mark.known_bug
@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
@pytest.mark.parametrize("command", list_cases())
def test_script_does_not_show_its_bug(command):
    launcher = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    arguments = [*launcher, sys.executable, DIRECTORY / command[0], *command[1:]]
    options = {"cwd": REPOSITORY, "stdin": subprocess.DEVNULL, "start_new_session": True}
    with subprocess.Popen(arguments, **options) as process:
        try:
            assert process.wait(TIMEOUT_SECONDS) == 0
        finally:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
