"""Disjoint prefixes of the synthetic traffic, whose IPv4 clients are uniform in 64.0.0.0/3."""

import math
from functools import cache
from ipaddress import ip_address, ip_network

SERVER_PREFIX = "128.0.0.0/2"
CLIENT_PREFIX_LENGTH = 3
SAMPLE_FLOW_COUNT = 1000


def select_sample_prefix(flow_count: float) -> str:
    """Returns a prefix that matches at most about SAMPLE_FLOW_COUNT of `flow_count` flows."""
    extra_bits = math.ceil(math.log2(max(flow_count / SAMPLE_FLOW_COUNT, 2)))
    return f"64.0.0.0/{CLIENT_PREFIX_LENGTH + extra_bits}"


def get_customer_prefix(index: int) -> str:
    return f"{96 + index // 256}.{index % 256}.0.0/16"


@cache
def is_in_prefix(address: str, prefix: str) -> bool:
    return ip_address(address) in ip_network(prefix)
