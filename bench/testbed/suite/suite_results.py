"""Divides the missing flows of testbed summaries into three losses, and checks the targets."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from statistics import median
from typing import Any

Summary = dict[str, Any]

COMPLETE_COVERAGE = 1 - 1e-6
MAX_MODERATE_LOAD = 2  # Flows offered to a router, as a multiple of its budget.
MAX_MODERATE_SURGE_FACTOR = 3
FIRST_SETTLED_EPOCH_INDEX = 2


class EpochResult:
    """Shares are of the epoch's counted flows, or of its bytes."""

    def __init__(self, index: int, fields: dict[str, Any]) -> None:
        self.index = index
        self.fields = fields
        flow_count = fields["true_flow_count"]
        self.missing_share: float = fields["missing_flow_count"] / flow_count
        self.missing_byte_share: float = 1 - fields["merged_byte_count"] / fields["true_byte_count"]
        self.ingress_only_loss: float = 1 - fields["ingress_only_flow_count"] / flow_count
        self.table_space_loss: float = 1 - fields["table_space_coverage"]
        self.context_loss: float = fields["table_space_coverage"] - fields["offline_coverage"]
        self.regret: float = self.missing_share - (1 - fields["offline_coverage"])
        self.unavoidable_regret: float = fields["unavoidable_regret"]
        self.avoidable_regret = self.regret - self.unavoidable_regret
        self.has_router_fault: bool = fields["down_router_share"] > 0
        self.has_complete_plan: bool = fields["offline_coverage"] >= COMPLETE_COVERAGE
        self.has_large_surge: bool = fields["max_surge_factor"] > MAX_MODERATE_SURGE_FACTOR
        # Null if the report's routing history is incomplete, which proves nothing about any path.
        self.min_steady_coverage: float = fields["min_steady_coverage"] or 0
        self.offline_min_coverage: float = fields["offline_min_coverage"]
        self.worst_path_shortfall = self.offline_min_coverage - self.min_steady_coverage


@dataclass(frozen=True)
class Target:
    description: str
    values: list[float]  # One per epoch to which the target applies.
    limit: float
    aggregate: Callable[[list[float]], float] = max
    number_format: str = ".3%"

    def is_missed(self) -> bool:
        return bool(self.values) and self.aggregate(self.values) > self.limit

    def format_row(self) -> str:
        if not self.values:
            return f"{self.description:<62} no such epoch"
        return (
            f"{self.description:<62} {self.aggregate(self.values):>9{self.number_format}}"
            f" {self.limit:>9{self.number_format}} {len(self.values):>7}"
            f"  {'MISSED' if self.is_missed() else 'met'}"
        )


def list_epochs(summaries: Iterable[Summary]) -> list[EpochResult]:
    return [
        EpochResult(index, fields)
        for summary in summaries
        for index, fields in enumerate(summary["epochs"])
    ]


def list_regret_targets(epochs: list[EpochResult]) -> list[Target]:
    complete = [epoch for epoch in epochs if epoch.has_complete_plan]
    missing_shares = [epoch.avoidable_regret for epoch in complete]
    byte_shares = [epoch.missing_byte_share - epoch.unavoidable_regret for epoch in complete]
    regrets = [epoch.avoidable_regret for epoch in epochs if not epoch.has_complete_plan]
    deficits = [epoch.missing_share - epoch.ingress_only_loss for epoch in epochs]
    return [
        Target("Missing flows where the offline plan is complete", missing_shares, 0.0001),
        Target("Missing bytes where the offline plan is complete", byte_shares, 0.0015),
        Target("Regret in other epochs, worst", regrets, 0.01),
        Target("Regret in other epochs, median", regrets, 0.002, median),
        Target("Missing flows beyond those of ingress-only recording", deficits, 0),
    ]


def list_worst_path_targets(epochs: list[EpochResult]) -> list[Target]:
    targets = []
    for name, is_complete in (("complete", True), ("incomplete", False)):
        group = [epoch for epoch in epochs if epoch.has_complete_plan == is_complete]
        shortfalls = [epoch.worst_path_shortfall for epoch in group]
        moderate = [epoch.worst_path_shortfall for epoch in group if not epoch.has_large_surge]
        prefix = f"Worst path's shortfall, {name} plan"
        targets += [
            Target(f"{prefix}, median", shortfalls, 0.05, median, ".3f"),
            Target(f"{prefix}, no large surge", moderate, 0.15, max, ".3f"),
        ]
    return targets


def list_extra_record_targets(epochs: list[EpochResult]) -> list[Target]:
    shares = [epoch.fields["extra_record_share"] for epoch in epochs]
    return [
        Target("Extra records, median", shares, 0.05, median),
        Target("Extra records, worst", shares, 0.2),
    ]


def list_steady_targets(epochs: list[EpochResult]) -> list[Target]:
    """For the scenarios without events."""
    epochs = [epoch for epoch in epochs if epoch.index >= FIRST_SETTLED_EPOCH_INDEX]
    shortfalls = [epoch.worst_path_shortfall for epoch in epochs]
    extra_shares = [epoch.fields["extra_record_share"] for epoch in epochs]
    return [
        Target("Worst path's shortfall", shortfalls, 0.03, max, ".3f"),
        Target("Regret", [epoch.regret for epoch in epochs], 0.01),
        Target("Extra records", extra_shares, 0.02),
    ]


def list_surge_targets(summaries: dict[str, Summary], allows_overlap: bool) -> list[Target]:
    """For the `surges` set, whose names tell the hierarchies from the other networks."""
    hierarchies: list[EpochResult] = []
    others: list[EpochResult] = []
    for name, summary in summaries.items():
        (hierarchies if name.startswith("hierarchy") else others).extend(list_epochs([summary])[1:])
    epochs = hierarchies + others
    if allows_overlap:
        shares = [epoch.missing_share for epoch in epochs if epoch.has_complete_plan]
        return [Target("Missing flows where the offline plan is complete", shares, 0.0001)]
    complete = [epoch for epoch in hierarchies if epoch.has_complete_plan]
    path_losses = [epoch.worst_path_shortfall for epoch in complete]
    regrets = [epoch.regret for epoch in others]
    shortfalls = [epoch.worst_path_shortfall for epoch in others]
    extra_shares = [epoch.fields["extra_record_share"] for epoch in epochs]
    return [
        Target("Hierarchies: missing flows", [epoch.missing_share for epoch in complete], 0.001),
        Target("Hierarchies: worst path's shortfall, median", path_losses, 0.1, median, ".3f"),
        Target("Others: regret, median", regrets, 0, median),
        Target("Others: regret, worst", regrets, 0.01),
        Target("Others: worst path's shortfall, median", shortfalls, 0.15, median, ".3f"),
        Target("Extra records, median", extra_shares, 0.15, median),
    ]


def list_overflow_targets(epochs: list[EpochResult]) -> list[Target]:
    overflowing = [epoch for epoch in epochs if "overflow" in epoch.fields["gap_reasons"]]
    moderate = [
        epoch
        for epoch in overflowing
        if epoch.fields["gap_reasons"] == ["overflow"]
        and epoch.fields["peak_offered_load"] <= MAX_MODERATE_LOAD
        and epoch.missing_share > 0
    ]
    total_missing_share = sum(epoch.missing_share for epoch in moderate)
    return [
        Target(
            "Lost bytes per lost flows, overflow up to twice the budget",
            [epoch.missing_byte_share / total_missing_share for epoch in moderate],
            0.5,
            sum,
            ".2f",
        ),
        Target(
            "Extra records in tables that overflowed",
            [epoch.fields["displacing_record_share"] for epoch in overflowing],
            0.1,
        ),
    ]


def list_targets(
    summaries: Iterable[Summary], allows_overlap: bool, protects_worst_path: bool
) -> list[Target]:
    all_epochs = list_epochs(summaries)
    epochs = [epoch for epoch in all_epochs if epoch.index > 0 and not epoch.has_router_fault]
    delays = [epoch.fields["report_delay_seconds"] or float("inf") for epoch in all_epochs]
    targets = list_regret_targets(epochs)
    if protects_worst_path:
        targets += list_worst_path_targets(epochs)
    if not allows_overlap:
        targets += [*list_extra_record_targets(epochs), *list_overflow_targets(epochs)]
    return [*targets, Target("Seconds until the complete report", delays, 10, max, ".2f")]


def format_scenario_table(summaries: dict[str, Summary]) -> str:
    """Has one row per scenario, which describes the epoch that misses the most flows.

    The three minimums are medians over the epochs after the first.
    """
    titles = ["missing", "tables", "contexts", "regret", "unavoidable", "ingress only", "run bytes"]
    titles += ["steady min", "offline min", "listed min", "replay lag"]
    lines = [f"{'scenario':<20}" + "".join(f"{title:>13}" for title in titles)]
    for name, summary in summaries.items():
        epoch = max(list_epochs([summary]), key=lambda result: result.missing_share)
        shares = (
            epoch.missing_share,
            epoch.table_space_loss,
            epoch.context_loss,
            epoch.regret,
            epoch.unavoidable_regret,
            epoch.ingress_only_loss,
            summary["missing_byte_share"],
        )
        cells = "".join(f"{share:>13.3%}" for share in shares)
        later_epochs = list_epochs([summary])[1:] or [epoch]
        for key in ("min_steady_coverage", "offline_min_coverage", "min_listed_coverage"):
            cells += f"{median(result.fields[key] or 0 for result in later_epochs):>13.3f}"
        lines.append(f"{name:<20}{cells}{summary['max_replay_lag_seconds']:>11.2f} s")
    return "\n".join(lines)


def format_results(summaries: dict[str, Summary], targets: list[Target]) -> str:
    lines = [format_scenario_table(summaries), ""]
    for title, key in (
        ("Flows missing from the worst epoch", "worst_missing_flow_share"),
        ("Bytes missing from the run", "missing_byte_share"),
    ):
        shares = [summary[key] for summary in summaries.values()]
        lines.append(f"{title}: median {median(shares):.3%}, worst {max(shares):.3%}")
    epochs = list_epochs(summaries.values())
    bounds = [
        epoch.min_steady_coverage
        for epoch in epochs
        if epoch.index > 0 and not epoch.has_router_fault
    ]
    if bounds:
        lines.append(
            "Worst steady path, after the first epoch and without router faults: "
            f"median {median(bounds):.3f}, worst {min(bounds):.3f}"
        )
    for title, key in (
        ("Extra records in all tables", "extra_record_share"),
        ("Extra records that reroutes force", "rerouted_record_share"),
    ):
        shares = [epoch.fields[key] for epoch in epochs]
        lines.append(f"{title}: median {median(shares):.2%}, worst {max(shares):.2%}")
    converged_count = sum(epoch.fields["is_offline_plan_converged"] for epoch in epochs)
    lines.append(f"The offline plans converged in {converged_count} of {len(epochs)} epochs.")
    regrets = [
        epoch.missing_share - (1 - epoch.fields["best_total_coverage"])
        for epoch in epochs
        if not epoch.has_router_fault
    ]
    if regrets:
        lines.append(
            "Regret against the plan with the best total, without router faults: "
            f"median {median(regrets):.3%}, worst {max(regrets):.3%}"
        )
    lines += ["", f"{'target':<62} {'measured':>9} {'limit':>9} {'epochs':>7}"]
    return "\n".join(lines + [target.format_row() for target in targets])
