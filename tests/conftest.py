"""Divides the tests among the workers of pytest-xdist."""

import os

import pytest

# With fewer cores, the tests of these modules run one at a time.
MIN_CORE_COUNT_FOR_CPU_BOUND_TESTS = 8
CPU_BOUND_MODULES = {
    "test_benchmark_suite",
    "test_collector_faults",
    "test_known_bugs",
    "test_live_billing",
    "test_live_cluster",
    "test_live_forwarding",
    "test_plan",
    "test_revisions",
    "test_scenarios",
    "test_web_history",
    "test_web_page",
}


def uses_module_fixture(item):
    definitions = item._fixtureinfo.name2fixturedefs.values()
    return any(overrides[-1].scope == "module" for overrides in definitions)


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """One worker runs the tests of a group, in order. Any worker may run any other test."""
    has_few_cores = len(os.sched_getaffinity(0)) < MIN_CORE_COUNT_FOR_CPU_BOUND_TESTS
    for item in items:
        if has_few_cores and item.path.stem in CPU_BOUND_MODULES:
            item.add_marker(pytest.mark.xdist_group("cpu_bound"))
        elif uses_module_fixture(item):
            item.add_marker(pytest.mark.xdist_group(item.path.stem))
