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
