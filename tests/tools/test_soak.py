"""The soak's evaluation tells a leak from a warm-up and from a short peak."""

import pytest
from run_soak import compute_trends


@pytest.mark.parametrize(
    "get_descriptor_count, is_flat",
    [
        (lambda minute: min(10 * minute, 100), True),
        (lambda minute: 1000 if minute == 55 else 50, True),
        (lambda minute: 50 + minute // 2, False),
    ],
)
def test_only_continued_growth_fails(get_descriptor_count, is_flat):
    samples = [
        dict(time=60 * minute, node="feed", descriptor_count=get_descriptor_count(minute))
        for minute in range(60)
    ]
    [trend] = compute_trends(samples)
    assert trend.is_flat() == is_flat


@pytest.mark.parametrize(
    "resource, get_value, early_lifetime, is_flat",
    [
        ("descriptor_count", lambda minute, age: 50 + 10 * age, 9, True),
        ("descriptor_count", lambda minute, age: 50 + 10 * age + minute, 9, False),
        ("descriptor_count", lambda minute, age: 50 + 10 * age, 3, False),
        ("disk_bytes", lambda minute, age: age << 20, 9, False),
    ],
)
def test_restarted_node_is_compared_at_equal_ages(resource, get_value, early_lifetime, is_flat):
    samples = []
    for minute in range(60):
        age = minute % (early_lifetime if minute < 45 else 15)
        process = dict(time=60 * minute, node="etcd:1", process_id=minute - age)
        samples.append(process | {resource: get_value(minute, age)})
    [trend] = compute_trends(samples)
    assert trend.is_flat() == is_flat
