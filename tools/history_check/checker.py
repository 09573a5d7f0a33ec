"""Applies every check to a history."""

from collections.abc import Callable
from dataclasses import dataclass

from . import content_checks, fault_checks, measurement_checks, order_checks, retention_checks
from . import traffic_checks
from .followers import check_exported_rows, check_followed_rows, check_hunted_rows
from .history import History
from .index_checks import check_period_totals, check_run_queries
from .publishers import check_publications
from .route_tables import check_route_tables, check_route_totals

CHECKS: tuple[Callable[[History], order_checks.Results], ...] = (
    order_checks.check_monotonic_rows,
    order_checks.check_monotonic_reports,
    order_checks.check_versions,
    order_checks.check_saved_batches,
    order_checks.check_claimed_records,
    order_checks.check_registrations,
    content_checks.check_equal_revisions,
    content_checks.check_merged_rows,
    content_checks.check_period_searches,
    content_checks.check_top_groups,
    content_checks.check_pruned_groups,
    content_checks.check_single_owner,
    content_checks.check_budgets,
    content_checks.check_billing,
    content_checks.check_true_counters,
    content_checks.check_claimed_coverage,
    content_checks.check_listed_paths,
    measurement_checks.check_measured_flows,
    measurement_checks.check_measured_bytes,
    fault_checks.check_report_times,
    fault_checks.check_refusals,
    fault_checks.check_gaps,
    fault_checks.check_overflow_gaps,
    fault_checks.check_resumed_epochs,
    fault_checks.check_port_counters,
    fault_checks.check_tokens,
    fault_checks.check_statuses,
    check_period_totals,
    check_run_queries,
    check_followed_rows,
    check_exported_rows,
    check_hunted_rows,
    check_route_tables,
    check_route_totals,
    check_publications,
    traffic_checks.check_saved_samples,
    traffic_checks.check_sampled_bytes,
    traffic_checks.check_long_term_totals,
    traffic_checks.check_live_gaps,
    retention_checks.check_final_rows,
    retention_checks.check_final_bills,
)


@dataclass
class Verdict:
    comparison_count: int  # 0 if the history did not exercise the promise.
    violations: list[str]


def check_history(history: History) -> dict[str, Verdict]:
    verdicts = {}
    retained = retention_checks.remove_expired_answers(history)
    inputs = dict.fromkeys(CHECKS, retained)
    inputs[retention_checks.check_deletion_order] = history
    for check, checked_history in inputs.items():
        results = list(check(checked_history))
        name = check.__name__.removeprefix("check_")
        verdicts[name] = Verdict(len(results), [result for result in results if result])
    return verdicts
