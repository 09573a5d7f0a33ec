"""Publishes from two copies of the administration directory at once, and checks the numbers."""

import re
import shutil
from concurrent.futures import ThreadPoolExecutor

from .commands import CommandRunner
from .history import History, Operation
from .order_checks import Results

PUBLISHER_COUNT = 2
PUBLISHED_PATTERN = re.compile(r"Published revision (\d+)")


def publish_concurrently(runner: CommandRunner) -> None:
    """Each copy lacks the other's revisions, as a restored backup does."""

    def publish_copy(index: int) -> None:
        directory = runner.directory / f"publisher-{index}"
        if not directory.exists():
            shutil.copytree(runner.config_path.parent, directory)
        config_path = directory / runner.config_path.name
        runner.run_command("publish", "publish", "--timeout=0", config_path=config_path)

    with ThreadPoolExecutor(PUBLISHER_COUNT) as pool:
        list(pool.map(publish_copy, range(PUBLISHER_COUNT)))


def check_publications(history: History) -> Results:
    """Confirmed numbers are unique and ascend in real time, and all nodes reach the last one."""
    publications: dict[int, Operation] = {}
    for operation in history.operations:
        if operation.kind == "publish" and (match := PUBLISHED_PATTERN.search(operation.body)):
            number = int(match[1])
            violations = (
                f"{operation} has revision {number}, but {other} had {other_number}"
                for other_number, other in publications.items()
                if other_number == number
                or (other_number > number and other.end_us < operation.start_us)
            )
            yield next(violations, None)
            publications[number] = operation
    answers = history.list_answers("revision")
    expected = max([*publications, *(answer.body["revision"] for answer in answers)], default=0)
    for answer in answers:
        is_current = answer.body["revision"] == expected and not answer.body["nodes_behind"]
        yield None if is_current else f"{answer} has {answer.body}, expected revision {expected}"
