"""Scenarios with operator actions, and their translation into scenarios of the testbed.

A scenario may name several routers or collectors with `*`, and has further kinds of events:

    clock_step    node, duration, offset_seconds   Steps its system clock, and restarts it.
    revoke        node, duration                   Revokes its key, and restarts it afterwards.
    revoke_token                                   Revokes the token of the read-only client.
    add_shard     delay_seconds                    Publishes a further shard, and starts it.
    flip_bits     node, count                      Flips random bits of its stored files.
    repair        node                             Reads all its rows, which finds the flipped bits.
    tear_indexes  node                             Truncates index files, as a crash can.
    publish                                        Renews all certificates in a new revision.
    publish_copies                                 Publishes from two directories at once.
    require_run   node                             Ends the check unless it has compacted an hour.
"""

import csv
import fnmatch
import json
import tomllib
from collections.abc import Iterator
from pathlib import Path

from .history import REPLICAS_PER_SHARD, Row

RESTART_SECONDS = 0.2
OPERATOR_KINDS = "revoke_token add_shard flip_bits repair tear_indexes publish".split()
OPERATOR_KINDS += ["publish_copies", "require_run"]


def read_table(path: str) -> list[Row]:
    with open(path) as lines:
        return list(csv.DictReader(lines))


def list_routers(table_path: str) -> list[str]:
    return sorted({row[end] for row in read_table(table_path) for end in ("source", "target")})


def read_scenario(path: Path) -> Row:
    """The result has absolute file names, and events in time order that each name one node."""
    scenario = tomllib.loads(path.read_text())
    if "budgets" in scenario or "clock" in scenario:
        raise ValueError(f"{path}: the keys `budgets` and `clock` are unsupported")
    for key in ("topology", "demands"):
        scenario[key] = str((path.parent / scenario[key]).resolve())
    nodes = [f"router:{name}" for name in list_routers(scenario["topology"])]
    nodes += [f"collector:{index}" for index in range(REPLICAS_PER_SHARD)]
    events = []
    for event in sorted(scenario.get("event", []), key=lambda event: float(event["at"])):
        matches = fnmatch.filter(nodes, event.get("node", ""))
        events += [{**event, "node": node} for node in matches] or [event]
    return {"network": {}, "traffic": {}, **scenario, "event": events}


def translate_event(event: Row) -> Iterator[Row]:
    restart = {"kind": "kill", "node": event.get("node"), "duration": RESTART_SECONDS}
    if event["kind"] == "clock_step":
        yield {"at": event["at"], **restart}
    if event["kind"] in ("clock_step", "revoke"):
        yield {"at": event["at"] + event["duration"], **restart}
    elif event["kind"] not in OPERATOR_KINDS:
        yield event


def list_testbed_events(scenario: Row) -> list[Row]:
    events = [item for event in scenario["event"] for item in translate_event(event)]
    return sorted(events, key=lambda event: float(event["at"]))


def list_link_events(scenario: Row) -> list[Row]:
    return [event for event in scenario["event"] if event["kind"].startswith("link_")]


def write_testbed_scenario(path: Path, scenario: Row) -> None:
    def format_table(header: str, table: Row) -> str:
        return header + "".join(f"\n{key} = {json.dumps(table[key])}" for key in table) + "\n"

    settings = {key: scenario[key] for key in scenario.keys() - {"traffic", "network", "event"}}
    tables = [format_table("", settings)]
    tables += [format_table(f"[{name}]", scenario[name]) for name in ("traffic", "network")]
    tables += [format_table("[[event]]", event) for event in list_testbed_events(scenario)]
    path.write_text("".join(tables))
