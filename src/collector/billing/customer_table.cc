#include "collector/billing/customer_table.h"

#include <xxhash.h>

#include <algorithm>
#include <set>
#include <tuple>

namespace flowstitch::collector {
namespace {

constexpr __uint128_t kLastAddress = ~__uint128_t{0};

__uint128_t get_left_aligned_bits(const NumericAddress& address) {
  return __uint128_t{address.high} << 64 | address.low;
}

}  // namespace

CustomerTable::CustomerTable(std::vector<CustomerPrefix> prefixes) {
  std::set<std::string> names;
  for (const CustomerPrefix& prefix : prefixes) names.insert(prefix.customer);
  for (const std::string& name : names) {
    customers_.push_back({name, XXH3_64bits(name.data(), name.size())});
  }
  std::ranges::sort(prefixes, [](const CustomerPrefix& left, const CustomerPrefix& right) {
    return std::tie(left.range.first, right.range.last) <
           std::tie(right.range.first, left.range.last);  // A prefix precedes those inside it.
  });
  ipv4_partition_ = build_partition(prefixes, 4);
  ipv6_partition_ = build_partition(prefixes, 6);

  for (const Partition* partition : {&ipv4_partition_, &ipv6_partition_}) {
    const std::vector<__uint128_t>& starts = partition->starts;
    for (size_t index = 0; index < starts.size(); ++index) {
      if (partition->owners[index] == customers_.size()) continue;
      const std::array<__uint128_t, 3> range{partition == &ipv6_partition_, starts[index],
                                             starts[(index + 1) % starts.size()]};
      uint64_t& key = customers_[partition->owners[index]].key;
      key = XXH3_64bits_withSeed(&range, sizeof range, key);
    }
  }
}

size_t CustomerTable::find_customer(const NumericAddress& address) const {
  const Partition& partition = address.ip_version == 4 ? ipv4_partition_ : ipv6_partition_;
  const auto next_start =
      std::ranges::upper_bound(partition.starts, get_left_aligned_bits(address));
  return partition.owners[next_start - partition.starts.begin() - 1];
}

void CustomerTable::Partition::add_boundary(__uint128_t start, uint32_t owner) {
  if (!starts.empty() && starts.back() == start) {
    starts.pop_back();
    owners.pop_back();
  }
  if (!owners.empty() && owners.back() == owner) return;
  starts.push_back(start);
  owners.push_back(owner);
}

CustomerTable::Partition CustomerTable::build_partition(std::span<const CustomerPrefix> prefixes,
                                                        uint64_t ip_version) const {
  struct OpenPrefix {
    __uint128_t last;
    uint32_t owner;
  };
  std::vector<OpenPrefix> stack{{kLastAddress, static_cast<uint32_t>(customers_.size())}};
  Partition partition;
  partition.add_boundary(0, stack.back().owner);
  const auto close_prefixes_before = [&](__uint128_t address) {
    while (stack.back().last < address) {
      const __uint128_t end = stack.back().last + 1;
      stack.pop_back();
      partition.add_boundary(end, stack.back().owner);
    }
  };
  const __uint128_t unused_bits = ip_version == 4 ? kLastAddress >> 32 : 0;
  for (const auto& [range, name] : prefixes) {
    if (range.first.ip_version != ip_version) continue;
    const auto customer = std::ranges::lower_bound(customers_, name, {}, &Customer::name);
    close_prefixes_before(get_left_aligned_bits(range.first));
    stack.push_back({get_left_aligned_bits(range.last) | unused_bits,
                     static_cast<uint32_t>(customer - customers_.begin())});
    partition.add_boundary(get_left_aligned_bits(range.first), stack.back().owner);
  }
  close_prefixes_before(kLastAddress);
  return partition;
}

}  // namespace flowstitch::collector
