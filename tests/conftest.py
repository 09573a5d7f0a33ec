import pytest

CPU_BOUND_MODULES = {
    "test_benchmark_suite",
    "test_collector_faults",
    "test_live_billing",
    "test_live_cluster",
    "test_live_forwarding",
    "test_plan",
    "test_revisions",
    "test_scenarios",
    "test_web_history",
    "test_web_page",
}


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    for item in items:
        if item.path.stem in CPU_BOUND_MODULES:
            item.add_marker(pytest.mark.cpu_bound)
