"""Runs client commands, and records each as an operation."""

import subprocess
from pathlib import Path

from .clients import read_clock_us
from .history import Operation

COMMAND_TIMEOUT_SECONDS = 120


class CommandRunner:
    """`directory` is for the commands' input files."""

    def __init__(self, program: Path, config_path: Path, operations: list[Operation]) -> None:
        self.config_path = config_path
        self.directory = config_path.parents[1]
        self._program = program
        self._operations = operations

    def run_command(self, kind: str, *arguments: str, config_path: Path | None = None) -> Operation:
        """The exit status 0 is recorded as 200, 1 as 503 and any other as 500."""
        command = [str(self._program), *arguments, f"--config={config_path or self.config_path}"]
        start_us = read_clock_us()
        result = subprocess.run(
            command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS
        )
        status = {0: 200, 1: 503}.get(result.returncode, 500)
        operation = Operation(kind, start_us, read_clock_us(), status, result.stderr)
        operation.request = " ".join(arguments)
        self._operations.append(operation)
        return operation
