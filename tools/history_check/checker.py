"""Applies every check to a history."""

import multiprocessing
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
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


# Forked workers inherit these checks and their inputs, which are too large to send.
_pending_checks: list[tuple[Callable[[History], order_checks.Results], History]] = []


def run_pending_check(index: int) -> tuple[str, Verdict]:
    check, history = _pending_checks[index]
    results = list(check(history))
    verdict = Verdict(len(results), [result for result in results if result])
    return check.__name__.removeprefix("check_"), verdict


def check_history(history: History, worker_count: int = 1) -> dict[str, Verdict]:
    retained = retention_checks.remove_expired_answers(history)
    _pending_checks[:] = [(check, retained) for check in CHECKS]
    _pending_checks.append((retention_checks.check_deletion_order, history))
    indexes = range(len(_pending_checks))
    if worker_count == 1:
        return dict(map(run_pending_check, indexes))
    with ProcessPoolExecutor(worker_count, multiprocessing.get_context("fork")) as pool:
        return dict(pool.map(run_pending_check, indexes))
