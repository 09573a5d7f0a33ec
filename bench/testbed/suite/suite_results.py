"""Divides the missing flows of testbed summaries into three losses, and checks the targets."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from statistics import median
from typing import Any

Summary = dict[str, Any]

COMPLETE_COVERAGE = 1 - 1e-6
MAX_MODERATE_LOAD = 2  # Flows offered to a router, as a multiple of its budget.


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
    others = [epoch for epoch in epochs if not epoch.has_complete_plan]
    missing_shares = [epoch.avoidable_regret for epoch in complete]
    byte_shares = [epoch.missing_byte_share - epoch.unavoidable_regret for epoch in complete]
    first_regrets = [epoch.avoidable_regret for epoch in others if epoch.index == 0]
    later_regrets = [epoch.avoidable_regret for epoch in others if epoch.index > 0]
    deficits = [epoch.missing_share - epoch.ingress_only_loss for epoch in epochs]
    return [
        Target("Missing flows where the offline plan is complete", missing_shares, 0.0001),
        Target("Missing bytes where the offline plan is complete", byte_shares, 0.0015),
        Target("Regret in other epochs, after the first", later_regrets, 0.01),
        Target("Regret in other epochs, median", first_regrets + later_regrets, 0.002, median),
        Target("Regret in other epochs, first epoch", first_regrets, 0.02),
        Target("Missing flows beyond those of ingress-only recording", deficits, 0),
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


def list_targets(summaries: Iterable[Summary], allows_overlap: bool) -> list[Target]:
    all_epochs = list_epochs(summaries)
    epochs = [epoch for epoch in all_epochs if not epoch.has_router_fault]
    delays = [epoch.fields["report_delay_seconds"] or float("inf") for epoch in all_epochs]
    delay_target = Target("Seconds until the complete report", delays, 10, max, ".2f")
    if not allows_overlap:
        return [*list_regret_targets(epochs), *list_overflow_targets(epochs), delay_target]
    excesses = [epoch.missing_share - epoch.table_space_loss for epoch in epochs]
    return [Target("Missing flows beyond the table space bound", excesses, 0.01), delay_target]


def format_scenario_table(summaries: dict[str, Summary]) -> str:
    """Has one row per scenario, which describes the epoch that misses the most flows."""
    titles = ("missing", "tables", "contexts", "regret", "unavoidable", "ingress only", "run bytes")
    lines = [f"{'scenario':<20}" + "".join(f"{title:>13}" for title in titles) + "  replay lag"]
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
        lines.append(f"{name:<20}{cells}{summary['max_replay_lag_seconds']:>10.2f} s")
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
    shares = [epoch.fields["extra_record_share"] for epoch in epochs]
    lines.append(
        f"Extra records in all tables: median {median(shares):.1%}, worst {max(shares):.1%}"
    )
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
