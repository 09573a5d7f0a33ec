"""The recorded history of one run, and its file format."""

import gzip
import json
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

FORMAT_VERSION = 3
REPLICAS_PER_SHARD = 3
KEY_FIELDS = ("src_addr", "dst_addr", "src_port", "dst_port", "protocol")
TOP_GROUP_COUNT = 10
REVOCATION_DELAY_US = 2_000_000  # The documented second, and one for a busy host.
SAMPLE_CUSTOMER = "sample"  # Holds Setup.sample_prefix.
SERVER_CUSTOMER = "servers"  # Holds the prefix that operations of kind `total` filter by.

Row = dict[str, Any]
FlowKey = tuple[Any, ...]


def get_flow_key(row: Row) -> FlowKey:
    return tuple(row[name] for name in KEY_FIELDS)


def get_shard(collector: int) -> int:
    return collector // REPLICAS_PER_SHARD


@dataclass
class Operation:
    """One request with its response. Times are Unix microseconds by the recorder's clock."""

    kind: str
    start_us: int
    end_us: int
    status: int  # 0 without a complete response.
    body: Any
    epoch: int = 0  # 0 if the request names no epoch.
    collector: int = -1
    round_id: int = 0  # Equal for the sequential reads of one client in one epoch, else 0.
    argument: str = ""  # Searched addresses, registered customer, or "GROUP_BY,ORDER_BY".
    request: str = ""

    def __str__(self) -> str:
        return (
            f"{self.kind}(epoch={self.epoch}, collector={self.collector}, "
            f"start_us={self.start_us}, end_us={self.end_us}, status={self.status})"
        )


@dataclass
class Fault:
    """An interval throughout which a fault was in effect. The fault may have lasted longer."""

    kind: str
    node: str
    start_us: int
    end_us: int


@dataclass
class Setup:
    first_epoch: int
    epoch_count: int
    epoch_us: int
    clock_skew_us: int
    record_budget: int
    collector_count: int
    sample_prefix: str
    link_event_times_us: list[int]
    retention_us: int | None = None  # For how long after its end an epoch must be served.
    path_delay_us: int = 0
    convergence_us: int = 0  # The longest time that a router takes to adopt a link event.
    has_unplanned_paths: bool = False  # Some flows take detours or re-enter.

    def get_max_transit_us(self) -> int:
        """A packet may loop until the routes converge, between the two paths of a detour."""
        return self.convergence_us + 2 * self.path_delay_us

    def may_be_expired(self, operation: Operation) -> bool:
        age_us = operation.end_us + self.clock_skew_us - self.get_end_us(operation.epoch)
        return self.retention_us is not None and age_us >= self.retention_us

    def list_epochs(self) -> range:
        return range(self.first_epoch, self.first_epoch + self.epoch_count)

    def get_start_us(self, epoch: int) -> int:
        return epoch * self.epoch_us

    def get_end_us(self, epoch: int) -> int:
        return (epoch + 1) * self.epoch_us


@dataclass
class History:
    setup: Setup
    operations: list[Operation]
    faults: list[Fault]
    recovery_us: int  # Operations that start later follow all traffic and faults.
    true_flows: list[Row] = field(default_factory=list)  # In the sample prefix; needs --dump.
    true_epochs: list[Row] = field(default_factory=list)  # Totals, as in the testbed's summary.
    true_arrivals: list[Row] = field(default_factory=list)  # See read_true_arrivals; needs --dump.

    def list_answers(self, *kinds: str) -> list[Operation]:
        return [item for item in self.operations if item.kind in kinds and item.status == 200]

    def list_stable_rounds(self) -> Iterator[tuple[str, dict[str, Operation]]]:
        """Yields the revision and answers of each round that began and ended in one revision."""
        rounds: dict[int, dict[str, Operation]] = defaultdict(dict)
        revisions: dict[int, list[str]] = defaultdict(list)
        for operation in self.operations:
            if operation.round_id and operation.status == 200:
                rounds[operation.round_id][operation.kind] = operation
                if operation.kind == "epochs":
                    rows = operation.body["epochs"]
                    revisions[operation.round_id] += [row["revision"] for row in rows]
        for round_id, values in revisions.items():
            if len(values) == 2 and values[0] == values[1]:
                yield values[0], rounds[round_id]


def write_history(path: Path, history: History) -> None:
    header = {
        "format_version": FORMAT_VERSION,
        "setup": asdict(history.setup),
        "faults": [asdict(fault) for fault in history.faults],
        "recovery_us": history.recovery_us,
        "true_flows": history.true_flows,
        "true_epochs": history.true_epochs,
        "true_arrivals": history.true_arrivals,
    }
    with gzip.open(path, "wt", compresslevel=1) as output:
        for row in (header, *map(vars, history.operations)):
            output.write(json.dumps(row) + "\n")


def read_history(path: Path) -> History:
    with gzip.open(path, "rt") as lines:
        header = json.loads(next(lines))
        if header["format_version"] != FORMAT_VERSION:
            raise ValueError(f"{path}: format_version {header['format_version']} is unsupported")
        return History(
            Setup(**header["setup"]),
            [Operation(**json.loads(line)) for line in lines],
            [Fault(**fault) for fault in header["faults"]],
            header["recovery_us"],
            header["true_flows"],
            header["true_epochs"],
            header["true_arrivals"],
        )
